#pragma once

#include "sql/planner/analysis.h"

namespace snapshard::sql {

// Returns the equivalent of a Filter of `conjuncts` above `node`, in which every condition is as
// close to its scan as possible, inner joins are ordered, and IN and EXISTS conditions are joins.
// If only the first rows of the result are read, `order_columns` are those that it is sorted by.
PlanNode PushDownPredicates(PlanNode node, Conjuncts conjuncts, StatementAnalysis& analysis,
                            const ColumnSet& order_columns = {});

// Adds `b = value` for each `a = b` and `a = value`, where `value` references none of `columns`.
// The equalities between columns are in `equalities`, and the results go to `derived`.
void DeriveConstantConditions(const Conjuncts& conjuncts, const Conjuncts& equalities,
                              const ColumnSet& columns, StatementAnalysis& analysis,
                              Conjuncts& derived);

}  // namespace snapshard::sql
