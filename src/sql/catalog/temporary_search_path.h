#pragma once

#include "sql/catalog/access.h"

namespace snapshard::sql {

bool IsTemporarySchemaName(std::string_view name);

// Whether the search path lists the temporary schema before any usable schema. It is then the
// schema of new objects, even if the session has no temporary object yet.
bool IsTemporarySchemaFirst(const Catalog& catalog, AccessContext access);

}  // namespace snapshard::sql
