#pragma once

#include "sql/planner/analysis.h"

namespace snapshard::sql {

// Whether OrderJoins() must place `conjunct`: it has a correlated subquery, or is an IN condition.
bool IsSubqueryCondition(const ExpressionPtr& conjunct, StatementAnalysis& analysis);

// Flattens the inner joins at the root of `node`, if there are any, and returns them as a left-deep
// tree in the order of the lowest estimated cost, with `conjuncts` applied.
PlanNode OrderJoins(PlanNode node, Conjuncts conjuncts, StatementAnalysis& analysis,
                    const ColumnSet& order_columns);

}  // namespace snapshard::sql
