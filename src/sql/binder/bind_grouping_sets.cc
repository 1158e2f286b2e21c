// ROLLUP, CUBE and GROUPING SETS, as one aggregation over a join with the list of sets. Where
// the calls allow it, the join multiplies the partial states of the finest groups, not the rows.

#include <algorithm>

#include "sql/binder/statement_binder.h"

namespace snapshard::sql {
namespace {

using ExpressionResult = Result<ExpressionPtr>;
using GroupingSet = std::vector<bool>;

constexpr size_t kMaxMaskKeyCount = 31;

// Returns get_value(sets[set_number - 1]) as an expression of `type`.
ExpressionResult SelectBySet(const std::vector<GroupingSet>& sets, const ExpressionPtr& set_number,
                             Type type, absl::FunctionRef<Value(const GroupingSet&)> get_value) {
  std::vector<Value> values;
  std::ranges::transform(sets, std::back_inserter(values), get_value);
  return ExpressionResolver().ResolveSubscript(
      MakeConstant(Value::FromArray(std::move(values)), Type::ArrayOf(type)), set_number);
}

bool KeepsColumnId(const ComputedColumn& key) {
  return key.expression->kind == ExpressionKind::kColumn && key.expression->index == key.column;
}

bool IsEmptySet(const GroupingSet& set) { return std::ranges::count(set, true) == 0; }

}  // namespace

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::GroupingMask& node) {
  if (node.keys.size() > kMaxMaskKeyCount) {
    return MakeError(sql_state::kProgramLimitExceeded, "GROUPING must have at most {} arguments",
                     kMaxMaskKeyCount);
  }
  const BindingStart start{references_.size(), columns_.size()};
  ASSIGN_OR_RETURN(Expressions keys, BindList(scope, node.keys));
  ASSIGN_OR_RETURN(Scope * owner, AssignAggregateScope(scope, keys, start, "grouping operations"));
  RETURN_IF_ERROR(CheckOutputCount(owner->grouping_masks.size()));
  for (const PendingGroupingMask& other : owner->grouping_masks) {
    if (AreEqual(other.keys, keys)) return UseAggregate(other.column);
  }
  const ColumnId result =
      AddColumn(*owner, "grouping", TypeId::kInt4, ColumnKind::kAggregate)->index;
  owner->grouping_masks.push_back({result, std::move(keys)});
  return UseAggregate(result);
}

void StatementBinder::AddPartialAggregate(const Scope& scope, Aggregate& aggregate,
                                          PlanNode& plan) {
  Aggregate partial_step{.step = AggregateStep::kPartial};
  for (ComputedColumn& key : aggregate.keys) {
    const ExpressionPtr column =
        KeepsColumnId(key) ? key.expression : AddColumn(scope, "key", key.expression->type);
    partial_step.keys.push_back({column->index, std::exchange(key.expression, column)});
  }
  for (AggregateCall& call : aggregate.calls) {
    const ExpressionPtr state = AddColumn(scope, call.function.definition->name, TypeId::kInternal);
    partial_step.calls.push_back(call);
    partial_step.calls.back().column = state->index;
    call.arguments = {state};
    call.filter = nullptr;
  }
  aggregate.step = AggregateStep::kFinal;
  AddParent(plan, std::move(partial_step));
}

ExpressionResult StatementBinder::ExpandGroupingSets(Scope& scope, const SelectClauses& clauses,
                                                     Aggregate& aggregate, PlanNode& plan) {
  const std::vector<GroupingSet>& sets = clauses.grouping_sets;
  ExpressionPtr set_number = AddColumn(scope, "grouping_set", TypeId::kInt4);
  Values numbers{.columns = {set_number->index}};
  for (size_t number = 1; number <= sets.size(); ++number) {
    numbers.rows.push_back({MakeConstant(Value::FromInteger(number), TypeId::kInt4)});
  }
  if (!aggregate.keys.empty() && aggregate.HasPartialStates())
    AddPartialAggregate(scope, aggregate, plan);
  // A volatile key has one value per input row.
  Project inputs;
  for (size_t index = 0; index < clauses.group_keys.size(); ++index) {
    if (KeepsColumnId(aggregate.keys[index])) continue;  // It is in every set.
    ExpressionPtr& key = aggregate.keys[index].expression;
    if (key->Has(Expression::kVolatile)) key = AddProjection(scope, "?column?", key, inputs);
    ASSIGN_OR_RETURN(ExpressionPtr is_in_set,
                     SelectBySet(sets, set_number, TypeId::kBool, [&](const GroupingSet& set) {
                       return Value::FromBool(set[index]);
                     }));
    ASSIGN_OR_RETURN(key, resolver_.ResolveCase(nullptr, {std::move(is_in_set), key}, nullptr));
  }
  aggregate.keys.push_back({set_number->index, set_number});
  const ExpressionPtr is_input_row =
      AddProjection(scope, "is_input_row", MakeBoolConstant(true), inputs);
  AddParent(plan, std::move(inputs));
  const bool has_empty_set = std::ranges::any_of(sets, IsEmptySet);
  AddParent(plan, {std::move(numbers)}, Join{has_empty_set ? JoinKind::kRight : JoinKind::kInner});
  if (!has_empty_set) return set_number;

  // An empty set has a group even without input: that of the join's padding, which no call reads.
  ASSIGN_OR_RETURN(ExpressionPtr is_empty_set,
                   SelectBySet(sets, set_number, TypeId::kBool, [](const GroupingSet& set) {
                     return Value::FromBool(IsEmptySet(set));
                   }));
  AddParent(plan, Filter{MakeOr({is_input_row, std::move(is_empty_set)})});
  for (AggregateCall& call : aggregate.calls) {
    call.filter = call.filter == nullptr ? is_input_row : MakeAnd({is_input_row, call.filter});
  }
  return set_number;
}

// `set_number` is null without grouping sets.
Status StatementBinder::AddGroupingMasks(const Scope& scope, const SelectClauses& clauses,
                                         const ExpressionPtr& set_number, PlanNode& plan) {
  Project project;
  for (const PendingGroupingMask& mask : scope.grouping_masks) {
    std::vector<size_t> indexes;
    for (const ExpressionPtr& key : mask.keys) {
      const Expressions& keys = clauses.written_group_keys;
      const auto matches = [&](const ExpressionPtr& other) {
        return MatchesKey(scope, other, key);
      };
      indexes.push_back(std::ranges::find_if(keys, matches) - keys.begin());
      if (indexes.back() < clauses.group_keys.size()) continue;
      return MakeError(
          sql_state::kGroupingError,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    const auto compute_mask = [&](const GroupingSet& set) {
      int64_t bits = 0;
      for (const size_t index : indexes) bits = bits * 2 + (set[index] ? 0 : 1);
      return Value::FromInteger(bits);
    };
    ASSIGN_OR_RETURN(ExpressionPtr value, set_number == nullptr
                                              ? MakeConstant(Value::FromInteger(0), TypeId::kInt4)
                                              : SelectBySet(clauses.grouping_sets, set_number,
                                                            TypeId::kInt4, compute_mask));
    project.columns.push_back({mask.column, std::move(value)});
  }
  if (!project.columns.empty()) AddParent(plan, std::move(project));
  return {};
}

}  // namespace snapshard::sql
