#pragma once

#include "sql/plan/plan.h"

namespace snapshard::sql {

// Keeps expressions that can fail from rows for which PostgreSQL does not evaluate them. It moves
// the computed columns of a derived table above the joins and into the expressions that read them,
// and guards a subquery's keys by its conditions on the outer row.
void DelayEvaluation(BoundStatement& statement);

}  // namespace snapshard::sql
