#pragma once

// In format 1, pg_user and the views of information_schema had IDs that were one lower. A directory
// can hold both kinds of ID, so these functions tell them apart by the name that is stored with
// each.

#include "sql/catalog/definitions.h"

namespace snapshard::sql {

void UpgradeSystemViewIds(ViewDefinition& view);
void UpgradeSystemViewIds(TableDefinition& table);  // In the regclass literals of its defaults.

}  // namespace snapshard::sql
