#pragma once

#include "sql/expression/expression.h"

namespace snapshard::sql {

// Evaluate() for a caller that cannot be preempted, such as the binder or DDL. Returns 54000
// instead of working for more than some tens of milliseconds. An expression with crypt() is
// instead part of the current computation, which it may suspend.
Result<Value> EvaluateWithBoundedCost(const Expression& expression, RowView row,
                                      const EvaluationContext& context);

}  // namespace snapshard::sql
