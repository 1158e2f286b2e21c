#pragma once

#include "common/task.h"
#include "sql/expression/expression.h"

namespace snapshard::sql {

// These require !expression.Has(Expression::kAsync). A column or parameter index that is out of
// range, or a coordinator-only function without context.host, gives XX000.
Result<Value> Evaluate(const Expression& expression, RowView row, const EvaluationContext& context);
// The faster form, for loops. `result` must not be an element of `row`.
Status EvaluateInto(const Expression& expression, RowView row, const EvaluationContext& context,
                    Value& result);
// Whether `predicate` is TRUE, as opposed to FALSE or NULL.
Result<bool> EvaluatePredicate(const Expression& predicate, RowView row,
                               const EvaluationContext& context);

// Evaluates any expression. The arguments outlive the task.
Task<Result<Value>> EvaluateAsync(const Expression& expression, RowView row,
                                  const EvaluationContext& context);

// Replaces immutable subtrees without columns and parameters by their values, and simplifies AND,
// OR, CASE and COALESCE. A subtree that fails is kept, so that it fails only if it is evaluated.
ExpressionPtr FoldConstants(const ExpressionPtr& expression);
// Also folds parameters and stable functions. The result is valid for one execution; it is worth
// computing before a scan of many rows.
ExpressionPtr FoldConstants(const ExpressionPtr& expression, const EvaluationContext& context);

}  // namespace snapshard::sql
