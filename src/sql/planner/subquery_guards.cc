// Adds the subqueries of an expression to its input, each for the rows on which the expression
// would evaluate it.

#include <map>
#include <vector>

#include "sql/planner/plan_builder.h"
#include "sql/planner/subquery_batching.h"

namespace snapshard::sql {
namespace {

// A longer guard is computed as a column, since each later subquery evaluates it.
constexpr size_t kMaxGuardConditionCount = 100;
// In a larger expression, a subquery with several uses runs for every row.
constexpr size_t kMaxSearchedNodeCount = 10'000;

// Replaces the kLetValue nodes that refer to the kLet whose body is `body`.
ExpressionPtr ReplaceLetValue(const ExpressionPtr& body, const ExpressionPtr& value) {
  return RewriteExpression(body, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->kind == ExpressionKind::kLetValue) return value;
    if (node->kind != ExpressionKind::kLet) return nullptr;
    return ReplaceArguments(node, {ReplaceLetValue(node->arguments[0], value), node->arguments[1]});
  });
}

// Returns the condition under which the evaluation of a `kind` continues after `operand`.
ExpressionPtr MakeContinuationTest(ExpressionKind kind, const ExpressionPtr& operand) {
  if (kind != ExpressionKind::kCoalesce)
    return MakeNot(MakeBooleanTest(operand, kind != ExpressionKind::kAnd));
  // IS NULL also holds for a record whose fields are NULL.
  return operand->type.Is(TypeId::kRecord) ? MakeBoolConstant(true) : MakeIsNull(operand);
}

}  // namespace

void PlanBuilder::AddSubqueries(Subplan& plan, ExpressionPtr& expression) {
  if (!subquery_use_counts_.empty()) expression = AddGuardedSubqueries(plan, expression, nullptr);
}

std::optional<uint32_t> PlanBuilder::PlanInitialConditional(const ExpressionPtr& expression,
                                                            std::span<const ColumnId> input) {
  // A kLet supplies the operand of a simple CASE.
  if (!has_lazy_subquery_ ||
      (!IsConditional(*expression) && expression->kind != ExpressionKind::kLet) ||
      expression->Has(Expression::kVolatile | Expression::kAsync | Expression::kUsesLetValue) ||
      !GetAnalysis().GetReferences(expression).empty()) {
    return std::nullopt;
  }
  if (!HasPendingApply({.node = {.columns = {input.begin(), input.end()}}}, *expression))
    return std::nullopt;
  for (const auto& [planned, parameter] : conditional_parameters_) {
    if (*planned == *expression) return parameter;
  }
  const uint32_t parameter =
      PlanInitialSubquery({.result = AddColumn("conditional", expression->type),
                           .plan = MakeNode(Values{.rows = {{}}}),
                           .value = expression});
  conditional_parameters_.emplace_back(expression, parameter);
  return parameter;
}

bool PlanBuilder::GuardsLazySubquery(const Expression& expression) {
  // A kLet supplies the operand of a simple CASE.
  if (!has_lazy_subquery_ ||
      (!IsConditional(expression) && expression.kind != ExpressionKind::kLet))
    return false;
  bool is_found = false;
  for (const ExpressionPtr& branch : std::span(expression.arguments).subspan(1)) {
    VisitExpression(*branch, [&](const Expression& part) {
      const Subquery* subquery =
          part.kind == ExpressionKind::kColumn ? GetAnalysis().FindSubquery(part.index) : nullptr;
      is_found |= subquery != nullptr && subquery->is_lazy;
    });
  }
  return is_found;
}

std::optional<Subplan> PlanBuilder::BuildWithConditionalKeys(const PlanNode& node,
                                                             const Request& request) {
  if (!has_lazy_subquery_) return std::nullopt;
  const ColumnSet own_columns = GetDefinedColumns(node);
  std::vector<ComputedColumn> keys;
  const auto extract_key = [&](const ExpressionPtr& part) -> ExpressionPtr {
    if (part->kind == ExpressionKind::kAnd || part->kind == ExpressionKind::kOr ||
        !GuardsLazySubquery(*part))
      return nullptr;
    const ColumnSet references = GetAnalysis().GetReferences(part);
    if (references.empty() || Intersects(references, own_columns) ||
        part->Has(Expression::kVolatile | Expression::kAsync | Expression::kUsesLetValue))
      return part;
    keys.push_back({AddColumn("key", part->type), part});
    return MakeColumn(keys.back().column, part->type);
  };
  const Filter filter{RewriteExpression(std::get<Filter>(node.operation).condition, extract_key)};
  if (keys.empty()) return std::nullopt;
  Subplan plan = MakeSingleRow();
  AddProjection(plan, keys, nullptr);
  AddApply(plan, physical::ApplyKind::kInner, nullptr,
           [&] { return Build(MakeNode(filter, node.children[0]), request); });
  return plan;
}

ColumnId PlanBuilder::AddSubquery(Subplan& plan, const Subquery& subquery,
                                  const ExpressionPtr& guard) {
  if (plan.HasColumn(subquery.result)) return subquery.result;
  // An uncorrelated subquery runs before the statement, unless that could be needless.
  if (!GetAnalysis().NeedsApply(subquery) && (!guard || plan.site == Site::kDataNodes))
    return subquery.result;
  AddCorrelatedSubquery(*this, plan, subquery, guard, [&](Subplan& left) {
    AddApply(left, physical::ApplyKind::kLeft, guard, [&] { return BuildSubquery(subquery); });
  });
  if (!guard) return subquery.result;
  // The result is NULL in the rows that fail `guard`, so no other use of the subquery may find it.
  const PlanColumn result = GetAnalysis().GetStatement().columns[subquery.result];
  const ColumnId guarded_result = AddColumn(result.name, result.type);
  std::ranges::replace(plan.node.columns, subquery.result, guarded_result);
  return guarded_result;
}

// Adds the subqueries, such as an operand of BETWEEN, for which `expression` is the smallest part
// that has all of several uses.
ExpressionPtr PlanBuilder::AddSharedSubqueries(Subplan& plan, ExpressionPtr expression,
                                               const ExpressionPtr& guard) {
  if (expression->arguments.size() < 2 || expression->node_count > kMaxSearchedNodeCount)
    return expression;
  std::map<ColumnId, std::vector<size_t>> argument_indexes;  // Of each use.
  for (size_t index = 0; index < expression->arguments.size(); ++index) {
    VisitExpression(*expression->arguments[index], [&](const Expression& part) {
      if (part.kind == ExpressionKind::kColumn && subquery_use_counts_.contains(part.index))
        argument_indexes[part.index].push_back(index);
    });
  }
  for (const auto& [column, indexes] : argument_indexes) {
    if (indexes.size() != subquery_use_counts_[column] || indexes.front() == indexes.back())
      continue;
    const ColumnId result = AddSubquery(plan, *GetAnalysis().FindSubquery(column), guard);
    if (result != column) expression = RenameColumns(expression, {&column, 1}, {&result, 1});
  }
  return expression;
}

ExpressionPtr PlanBuilder::AddGuardedColumn(Subplan& plan, const ExpressionPtr& value,
                                            const ExpressionPtr& guard) {
  const ColumnId column = AddColumn("operand", value->type);
  AddProjection(
      plan,
      {{column, guard ? MakeConditional(guard, value, MakeConstant({}, value->type)) : value}},
      nullptr);
  return MakeColumn(column, value->type);
}

ExpressionPtr PlanBuilder::AddGuardedSubqueries(Subplan& plan, ExpressionPtr expression,
                                                const ExpressionPtr& guard) {
  if (!expression->Has(Expression::kUsesColumns)) return expression;
  if (expression->kind == ExpressionKind::kColumn) {
    const Subquery* subquery = GetAnalysis().FindSubquery(expression->index);
    if (subquery == nullptr) return expression;
    const ColumnId result =
        AddSubquery(plan, *subquery, subquery_use_counts_[subquery->result] == 1 ? guard : nullptr);
    return result == subquery->result ? expression : MakeColumn(result, expression->type);
  }
  if (guard) expression = AddSharedSubqueries(plan, std::move(expression), guard);
  if (IsConditional(*expression)) return AddConditionalSubqueries(plan, expression, guard);
  std::vector<ExpressionPtr> arguments = expression->arguments;
  if (expression->kind == ExpressionKind::kLet && !arguments[0]->Has(Expression::kUsesLetValue) &&
      HasPendingApply(plan, *arguments[1])) {
    // The guards of the body read its value.
    const ExpressionPtr value =
        AddGuardedColumn(plan, AddGuardedSubqueries(plan, arguments[0], guard), guard);
    return AddGuardedSubqueries(plan, ReplaceLetValue(arguments[1], value), guard);
  }
  for (ExpressionPtr& argument : arguments) argument = AddGuardedSubqueries(plan, argument, guard);
  return ReplaceArguments(expression, std::move(arguments));
}

bool PlanBuilder::HasPendingApply(const Subplan& plan, const Expression& expression) {
  bool is_found = false;
  VisitExpression(expression, [&](const Expression& part) {
    const Subquery* subquery =
        part.kind == ExpressionKind::kColumn ? GetAnalysis().FindSubquery(part.index) : nullptr;
    is_found |=
        subquery != nullptr && !plan.HasColumn(part.index) && GetAnalysis().NeedsApply(*subquery);
  });
  return is_found;
}

ExpressionPtr PlanBuilder::AddConditionalSubqueries(Subplan& plan, const ExpressionPtr& expression,
                                                    const ExpressionPtr& guard) {
  std::vector<ExpressionPtr> arguments = expression->arguments;
  size_t end_index = arguments.size();  // After the last argument with a correlated subquery.
  while (end_index > 0 && !HasPendingApply(plan, *arguments[end_index - 1])) --end_index;
  const bool is_case = expression->kind == ExpressionKind::kCase;
  // An uncorrelated subquery in AND or OR is usually needed, and better runs before the statement.
  const bool guards_all = is_case || expression->kind == ExpressionKind::kCoalesce;
  Conjuncts reached = SplitConjuncts(guard);
  const auto make_guard = [&] {
    return reached.empty() || reached.size() > kMaxGuardConditionCount + 1 ? guard
                                                                           : MakeAnd(reached);
  };
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (reached.size() > kMaxGuardConditionCount && index < end_index)
      reached = {AddGuardedColumn(plan, MakeAnd(reached), nullptr)};
    ExpressionPtr& operand = arguments[index];
    operand =
        AddGuardedSubqueries(plan, operand, guards_all || index < end_index ? make_guard() : guard);
    if (index + 1 == arguments.size()) break;
    // A guard evaluates the operand a second time.
    const bool has_let_value = operand->Has(Expression::kUsesLetValue);
    if (operand->Has(Expression::kVolatile | Expression::kAsync) && !has_let_value &&
        index + 1 < end_index) {
      operand = AddGuardedColumn(plan, operand, make_guard());
    }
    const bool is_repeatable =
        !has_let_value && !operand->Has(Expression::kVolatile | Expression::kAsync);
    if (is_case) {
      if (is_repeatable) reached.push_back(MakeBooleanTest(operand, true));
      ++index;
      arguments[index] = AddGuardedSubqueries(plan, arguments[index], make_guard());
      if (is_repeatable) reached.pop_back();
    }
    if (is_repeatable) reached.push_back(MakeContinuationTest(expression->kind, operand));
  }
  return ReplaceArguments(expression, std::move(arguments));
}

}  // namespace snapshard::sql
