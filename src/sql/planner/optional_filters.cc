#include "sql/planner/optional_filters.h"

#include "sql/expression/evaluator.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

ExpressionPtr ResolveBranches(const ExpressionPtr& node, Specialization& specialization) {
  if (!node->Has(Expression::kUsesParameters) || !node->Has(Expression::kUsesColumns)) return node;
  std::vector<ExpressionPtr> arguments = node->arguments;
  for (size_t index = 0; index < arguments.size(); ++index) {
    ExpressionPtr& argument = arguments[index];
    const bool is_condition =
        node->kind == kAnd || node->kind == kOr ||
        (node->kind == kCase && index % 2 == 0 && index + 1 < arguments.size());
    if (!IsParameterExpression(*argument)) {
      argument = ResolveBranches(argument, specialization);
    } else if (is_condition) {
      const TruthTest::Outcome outcome = specialization.EvaluateCondition(argument);
      if (outcome == TruthTest::kNull) argument = MakeConstant({}, TypeId::kBool);
      if (outcome <= TruthTest::kTrue) argument = MakeBoolConstant(outcome == TruthTest::kTrue);
    } else if (node->kind == kCoalesce && index == 0 && !node->type.Is(TypeId::kRecord)) {
      // IS NULL of a record would test its fields.
      const TruthTest::Outcome outcome = specialization.EvaluateCondition(MakeIsNull(argument));
      if (outcome == TruthTest::kFalse) return argument;
      if (outcome == TruthTest::kTrue) argument = MakeConstant({}, argument->type);
    }
  }
  return ReplaceArguments(node, std::move(arguments));
}

// `keys` computes the keys of `sort` that are not plain columns.
void ResolveSortKeys(Sort& sort, Project& keys, Specialization& specialization) {
  for (ComputedColumn& key : keys.columns) {
    if (key.expression->Has(Expression::kVolatile)) continue;
    const ExpressionPtr resolved = ResolveBranches(key.expression, specialization);
    if (resolved == key.expression) continue;
    key.expression = FoldConstants(resolved);
    const auto is_key = [&](const SortKey& entry) {
      return GetColumn(entry.expression) == key.column;
    };
    if (key.expression->kind == kConstant && !std::ranges::all_of(sort.keys, is_key))
      std::erase_if(sort.keys, is_key);
  }
}

}  // namespace

void ResolveOptionalFilters(BoundStatement& statement, Specialization& specialization) {
  const auto resolve_node = [&](PlanNode& node) {
    if (auto* sort = std::get_if<Sort>(&node.operation)) {
      if (auto* keys = std::get_if<Project>(&node.children[0].operation))
        ResolveSortKeys(*sort, *keys, specialization);
    }
    auto* filter = std::get_if<Filter>(&node.operation);
    auto* join = std::get_if<Join>(&node.operation);
    if (filter == nullptr && join == nullptr) return;
    ExpressionPtr& condition = filter != nullptr ? filter->condition : join->condition;
    if (condition == nullptr || condition->Has(Expression::kVolatile)) return;
    const ExpressionPtr resolved = ResolveBranches(condition, specialization);
    if (resolved != condition) condition = FoldConstants(resolved);
  };
  VisitTrees(statement, [&](PlanNode& root) { VisitNodes(root, resolve_node); });
}

}  // namespace snapshard::sql
