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

// Whether `conjunct` is not TRUE when all of `columns` are NULL.
bool RejectsNulls(const Expression& conjunct, const ColumnSet& columns);

// Whether a condition has the same result for all values of the type that compare equal. It does
// not for 1.0 and 1.00, unless it only compares them.
bool IsUniformWithinGroups(const Expression& conjunct);

}  // namespace snapshard::sql
