#pragma once

#include <map>

#include "migrate/migration.h"

namespace snapshard::migrate {

// Copies each table that has no complete copy, in parallel and from one new snapshot. A table that
// the source truncates meanwhile is copied again from a later one. Requires: `migration` has the
// ownership and its tables.
Status CopyTables(Migration& migration);

// Returns the position of each complete copy's snapshot, by Table::id.
Result<std::map<uint32_t, Lsn>> ReadCopyPositions(Connection& target);

}  // namespace snapshard::migrate
