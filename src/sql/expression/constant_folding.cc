#include <algorithm>

#include "common/planning_work.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/call_cost.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

bool IsConstant(const ExpressionPtr& node) { return node->kind == kConstant; }

// A plan is cached and sent whole, so planning leaves an expensive call to the execution. A
// cast costs about as much as the parsing of its literal, unless it pads or its operand is no
// literal. Requires: the operands are constants.
bool IsTooExpensiveToPlan(const Expression& node, bool has_folded_operand) {
  constexpr size_t kMaxCost = 4096;
  if (node.kind == kCast) {
    constexpr size_t kMaxFoldedOperandSize = 256;
    if (has_folded_operand && node.arguments[0]->value.GetMemorySize() > kMaxFoldedOperandSize)
      return true;
    const int32_t max_length = node.type.is_array ? 64 : kMaxCost;
    return node.type.id == TypeId::kBpchar && node.type.modifier > max_length;
  }
  if (node.function.definition == nullptr) return false;
  if (HashesPassword(*node.function.definition)) return true;
  Row arguments;
  for (const ExpressionPtr& argument : node.arguments) arguments.push_back(argument->value);
  return EstimateCallCost(*node.function.definition, arguments) > kMaxCost ||
         UsesRegularExpression(*node.function.definition, arguments);
}

class ConstantFolder {
 public:
  // A node with any of `blocking_properties` is not evaluated.
  ConstantFolder(const EvaluationContext& context, unsigned blocking_properties)
      : context_(context),
        blocking_properties_(blocking_properties | Expression::kUsesColumns |
                             Expression::kVolatile | Expression::kCoordinatorOnly |
                             Expression::kUsesLetValue) {}

  ExpressionPtr Fold(const ExpressionPtr& original) const {
    AddPlanningWork(kNodeVisitCost);
    if (IsConstant(original)) return original;
    std::vector<ExpressionPtr> arguments = original->arguments;
    for (ExpressionPtr& argument : arguments) argument = Fold(argument);
    ExpressionPtr node = Simplify(ReplaceArguments(original, std::move(arguments)));
    // An operand that is still not constant has failed, and would fail again at every level.
    const bool is_foldable = node->kind == kLet ? IsConstant(node->arguments[0])
                                                : std::ranges::all_of(node->arguments, IsConstant);
    if (IsConstant(node) || !is_foldable || node->Has(blocking_properties_)) return node;
    if ((Computation::GetCurrent() == nullptr || IsPlanning()) &&
        IsTooExpensiveToPlan(*node, node != original))
      return node;
    Result<Value> value = Evaluate(*node, {}, context_);
    return value.IsOk() ? MakeConstant(*std::move(value), node->type) : node;
  }

 private:
  static ExpressionPtr Simplify(const ExpressionPtr& node) {
    switch (node->kind) {
      case kAnd:
      case kOr:
        return SimplifyConnective(*node);
      case kCase:
        return SimplifyCase(node);
      case kCoalesce:
        return SimplifyCoalesce(node);
      default:
        return node;
    }
  }

  static ExpressionPtr SimplifyConnective(const Expression& node) {
    std::vector<ExpressionPtr> operands;
    for (const ExpressionPtr& operand : node.arguments) {
      if (!IsConstant(operand) || operand->value.IsNull()) {
        operands.push_back(operand);
      } else if (operand->value.AsBool() == (node.kind == kOr)) {
        return operand;
      }
    }
    return node.kind == kOr ? MakeOr(std::move(operands)) : MakeAnd(std::move(operands));
  }

  // Keeps the type of `node`, whose modifier may differ from that of its only remaining operand.
  static ExpressionPtr KeepOperands(const ExpressionPtr& node,
                                    std::vector<ExpressionPtr> operands) {
    if (operands.size() == 1 && operands[0]->type == node->type) return operands[0];
    return ReplaceArguments(node, std::move(operands));
  }

  static ExpressionPtr SimplifyCase(const ExpressionPtr& node) {
    std::vector<ExpressionPtr> operands;
    ExpressionPtr else_result = node->arguments.back();
    for (size_t index = 0; index + 1 < node->arguments.size(); index += 2) {
      const ExpressionPtr& condition = node->arguments[index];
      if (!IsConstant(condition)) {
        operands.insert(operands.end(), {condition, node->arguments[index + 1]});
      } else if (condition->value.IsTrue()) {
        else_result = node->arguments[index + 1];
        break;
      }
    }
    operands.push_back(else_result);
    return KeepOperands(node, std::move(operands));
  }

  static ExpressionPtr SimplifyCoalesce(const ExpressionPtr& node) {
    std::vector<ExpressionPtr> operands;
    for (const ExpressionPtr& operand : node->arguments) {
      if (IsConstant(operand) && operand->value.IsNull()) continue;
      operands.push_back(operand);
      if (IsConstant(operand)) break;
    }
    return operands.empty() ? node : KeepOperands(node, std::move(operands));
  }

  const EvaluationContext& context_;
  unsigned blocking_properties_;
};

}  // namespace

ExpressionPtr FoldConstants(const ExpressionPtr& expression) {
  return ConstantFolder({}, Expression::kUsesParameters | Expression::kUsesSettings)
      .Fold(expression);
}

ExpressionPtr FoldConstants(const ExpressionPtr& expression, const EvaluationContext& context) {
  return ConstantFolder(context, 0).Fold(expression);
}

}  // namespace snapshard::sql
