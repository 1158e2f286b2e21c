#pragma once

// Decides how often, and in which order, the volatile calls of a statement are evaluated.

#include "sql/plan/plan.h"

namespace snapshard::sql {

// Whether a call can read session state that another call of the statement changes, as currval()
// reads what nextval() draws.
bool HasDependentCalls(const BoundStatement& statement);

// Moves the plan of each subquery with a volatile call into a WITH query, so that it runs once for
// each row of the innermost query whose columns it reads, whatever the physical plan. Marks the
// references to a result that can differ for equal outer columns as volatile.
void IsolateVolatileSubqueries(BoundStatement& statement);

}  // namespace snapshard::sql
