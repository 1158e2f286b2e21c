#pragma once

#include "sql/plan/plan.h"

namespace snapshard::sql {

// Whether running the tree can change what the session or another transaction observes later: it
// locks rows, or calls a function such as nextval(). It does not look into subqueries.
bool HasLastingEffects(const PlanNode& node);

// An uncorrelated subquery normally runs before its statement, so that data nodes can use its
// value. This makes one with lasting effects run when an expression first needs it, unless the
// statement always does, or the value can select a range of an index.
void MakeSubqueriesLazy(BoundStatement& statement);

}  // namespace snapshard::sql
