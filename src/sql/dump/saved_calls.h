#pragma once

// A check, an index or a generated column stores the body of a function as it was bound under the
// DateStyle, the search path and the names of that time. A restore would bind it under others.

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

// Returns `table` only for printing: each inlined call that a restore would bind differently is
// within a call of kSavedCallFunctionName.
TableDefinition SaveInlinedBodies(const Catalog& catalog, const TableDefinition& table);

}  // namespace snapshard::sql
