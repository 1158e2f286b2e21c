// Awaits the operands that need it, replaces them by constants, and leaves the rest to Evaluate().

#include <algorithm>

#include "sql/expression/evaluator.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

// Whether `value`, the latest operand, makes the remaining operands irrelevant.
bool IsDecisive(ExpressionKind kind, const Value& value) {
  if (value.IsNull()) return false;
  return kind == kCoalesce || (kind == kOr && value.AsBool()) || (kind == kAnd && !value.AsBool());
}

Task<Result<Value>> EvaluateCase(const Expression& node, RowView row,
                                 const EvaluationContext& context) {
  size_t index = 0;
  for (; index + 1 < node.arguments.size(); index += 2) {
    CO_ASSIGN_OR_RETURN(const Value condition,
                        co_await EvaluateAsync(*node.arguments[index], row, context));
    if (condition.IsTrue()) {
      ++index;
      break;
    }
  }
  co_return co_await EvaluateAsync(*node.arguments[index], row, context);
}

Task<Result<Value>> EvaluateLet(const Expression& node, RowView row,
                                const EvaluationContext& context) {
  CO_ASSIGN_OR_RETURN(const Value value, co_await EvaluateAsync(*node.arguments[0], row, context));
  const ExpressionPtr body = SubstituteLetValue(node.arguments[1], value);
  co_return co_await EvaluateAsync(*body, row, context);
}

}  // namespace

Task<Result<Value>> EvaluateAsync(const Expression& expression, RowView row,
                                  const EvaluationContext& context) {
  if (!expression.Has(Expression::kAsync)) co_return Evaluate(expression, row, context);
  if (expression.kind == kCase) co_return co_await EvaluateCase(expression, row, context);
  if (expression.kind == kLet) co_return co_await EvaluateLet(expression, row, context);
  Row values;
  for (const ExpressionPtr& argument : expression.arguments) {
    CO_ASSIGN_OR_RETURN(values.emplace_back(), co_await EvaluateAsync(*argument, row, context));
    if (IsDecisive(expression.kind, values.back())) co_return values.back();
  }
  const BoundFunction& function = expression.function;
  const auto* async_function =
      function.definition == nullptr
          ? nullptr
          : std::get_if<AsyncFunction>(&function.definition->implementation);
  if (async_function != nullptr && context.host != nullptr) {
    if (function.definition->is_strict && std::ranges::any_of(values, &Value::IsNull)) {
      co_return Value();
    }
    const FunctionCall call{values, function.argument_types, function.result_type, context};
    co_return co_await (*async_function)(call);
  }
  Expression node = expression;
  for (size_t index = 0; index < values.size(); ++index) {
    node.arguments[index] = MakeConstant(std::move(values[index]), node.arguments[index]->type);
  }
  co_return Evaluate(node, row, context);
}

}  // namespace snapshard::sql
