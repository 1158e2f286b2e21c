#pragma once

#include "sql/planner/statistics.h"

namespace snapshard::sql {

// Resolves the branches that parameters select in the conditions and sort keys of `statement`, as
// in
// `$1 IS NULL OR id = $1` and `id = coalesce($1, id)`, so that the remaining ones can use indexes.
void ResolveOptionalFilters(BoundStatement& statement, Specialization& specialization);

}  // namespace snapshard::sql
