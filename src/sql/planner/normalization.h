#pragma once

#include "common/status.h"
#include "sql/plan/plan.h"

namespace snapshard::sql {

// Applies the rewrites that need no estimates. Afterwards there is no right join, INTERSECT, EXCEPT
// or column that only renames another, constants are folded, and WITH queries that are read once
// are inlined. Fails with 54001 if the plan is too deep.
Status NormalizeStatement(BoundStatement& statement);

}  // namespace snapshard::sql
