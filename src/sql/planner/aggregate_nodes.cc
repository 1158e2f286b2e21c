// Builds aggregates and windows.

#include "sql/executor/row_keys.h"
#include "sql/planner/outer_join_split.h"
#include "sql/planner/pagination.h"
#include "sql/planner/plan_builder.h"

namespace snapshard::sql {
namespace {

// Whether the rows of `plan` that are equal in `keys` are adjacent on each node.
bool IsGroupedBy(const Subplan& plan, const std::vector<ColumnId>& keys) {
  ColumnSet missing_keys(keys.begin(), keys.end());
  for (const ColumnId column : plan.constant_columns) missing_keys.erase(column);
  for (const OrderedColumn& key : plan.order) {
    if (std::ranges::count(keys, key.column) == 0 && !plan.constant_columns.contains(key.column))
      break;
    missing_keys.erase(key.column);
  }
  return missing_keys.empty();
}

// Returns an input that yields only the row that a lone min() or max() needs, if an index has it.
std::optional<PlanNode> MakeExtremeRowInput(const Aggregate& aggregate, const PlanNode& child,
                                            StatementAnalysis& analysis) {
  if (!aggregate.keys.empty() || aggregate.calls.size() != 1) return std::nullopt;
  const AggregateCall& call = aggregate.calls[0];
  const std::string& name = call.function.definition->name;
  if ((name != "min" && name != "max") || call.filter || !call.order.empty()) return std::nullopt;
  const auto* filter = std::get_if<Filter>(&child.operation);
  const auto* scan =
      std::get_if<TableScan>(&(filter != nullptr ? child.children[0] : child).operation);
  const std::optional<ColumnId> column = GetColumn(call.arguments[0]);
  if (scan == nullptr || !column) return std::nullopt;

  const Conjuncts conjuncts = SplitConjuncts(filter != nullptr ? filter->condition : nullptr);
  for (const bool is_nulls_first : {false, true}) {
    const Ordering order = {{*column, {name == "max", is_nulls_first}}};
    const AccessPath path = ChooseAccessPath(scan->source, conjuncts, {order, true}, analysis);
    if (!SatisfiesOrder(path.order, path.constant_columns, order)) continue;
    return MakeNode(Limit{.count = MakeBigint(1)},
                    MakeNode(Sort{{{call.arguments[0], order[0].order}}},
                             MakeFilter({MakeIsNotNull(call.arguments[0])}, child)));
  }
  return std::nullopt;
}

// Returns one aggregate per call, if there are several and an index answers each of them.
std::vector<PlanNode> SplitExtremes(const Aggregate& aggregate, const PlanNode& child,
                                    StatementAnalysis& analysis) {
  if (!aggregate.keys.empty() || aggregate.calls.size() < 2) return {};
  std::vector<PlanNode> parts;
  for (const AggregateCall& call : aggregate.calls) {
    const Aggregate part{.calls = {call}};
    if (!MakeExtremeRowInput(part, child, analysis) || HasSideEffects(child)) return {};
    parts.push_back(MakeNode(part, child));
  }
  return parts;
}

// Assigns columns to expressions, and computes all of them in one projection.
class InputColumns {
 public:
  InputColumns(PlanBuilder& builder, const Subplan& plan) : builder_(builder), plan_(plan) {}

  ColumnId Add(const ExpressionPtr& expression) {
    const std::optional<ColumnId> column = GetColumn(expression);
    if (column && plan_.HasColumn(*column)) return *columns_.insert(*column).first;
    for (const ComputedColumn& entry : computed_) {
      if (!expression->Has(Expression::kVolatile) && *entry.expression == *expression)
        return entry.column;
    }
    computed_.push_back({builder_.AddColumn("", expression->type), expression});
    return *columns_.insert(computed_.back().column).first;
  }
  // An argument must not be evaluated for the rows that `filter` excludes: it can fail.
  ColumnId AddArgument(const ExpressionPtr& argument, const ExpressionPtr& filter) {
    const std::optional<ColumnId> column = GetColumn(argument);
    if (!filter || (column && plan_.HasColumn(*column))) return Add(argument);
    return Add(MakeConditional(filter, argument, MakeConstant({}, argument->type)));
  }
  std::optional<Position> AddOptional(const ExpressionPtr& expression) {
    return expression ? std::optional<Position>(Add(expression)) : std::nullopt;
  }
  std::vector<ColumnId> AddAll(const std::vector<ExpressionPtr>& expressions) {
    std::vector<ColumnId> columns;
    columns.reserve(expressions.size());
    for (const ExpressionPtr& expression : expressions) columns.push_back(Add(expression));
    return columns;
  }
  Ordering AddAll(const std::vector<SortKey>& keys) {
    Ordering order;
    for (const SortKey& key : keys) order.push_back({Add(key.expression), key.order});
    return order;
  }

  const ColumnSet& GetColumns() const { return columns_; }
  const std::vector<ComputedColumn>& GetComputedColumns() const { return computed_; }

 private:
  PlanBuilder& builder_;
  const Subplan& plan_;
  ColumnSet columns_;
  std::vector<ComputedColumn> computed_;
};

physical::Aggregate::Call MakeCall(const AggregateCall& call, InputColumns& inputs) {
  physical::Aggregate::Call result{.function = call.function,
                                   .filter = inputs.AddOptional(call.filter),
                                   .is_distinct = call.is_distinct};
  for (const ExpressionPtr& argument : call.arguments)
    result.arguments.emplace_back(inputs.AddArgument(argument, call.filter));
  for (const SortKey& key : call.order)
    result.order.push_back({inputs.AddArgument(key.expression, call.filter), key.order});
  if (call.is_distinct)
    std::ranges::move(MakeAscendingOrder(result.arguments), std::back_inserter(result.order));
  return result;
}

// Sets the properties of `plan`, whose root has become an aggregate of `keys`.
void SetAggregateProperties(Subplan& plan, const std::vector<ColumnId>& keys,
                            const std::vector<ColumnId>& columns, bool is_input_sorted) {
  const auto rename = [&](const ColumnSet& input_columns) {
    ColumnSet result;
    for (size_t index = 0; index < keys.size(); ++index) {
      if (input_columns.contains(keys[index])) result.insert(columns[index]);
    }
    return result;
  };
  Ordering order;
  for (const OrderedColumn& key : plan.order) {
    if (plan.constant_columns.contains(key.column)) continue;
    const size_t index = std::ranges::find(keys, key.column) - keys.begin();
    if (!is_input_sorted || index == keys.size()) break;
    order.push_back({columns[index], key.order});
  }
  plan.order = std::move(order);
  plan.is_order_required = false;
  plan.distribution_columns = rename(plan.distribution_columns);
  plan.constant_columns = rename(plan.constant_columns);
}

// Combines the partial states of `operation`, which `plan` yields, on the coordinator. With
// `merges_groups`, the equal keys of `plan` are adjacent in its order, which the result keeps.
void AddFinalStep(PlanBuilder& builder, Subplan& plan, const Aggregate& operation,
                  bool merges_groups = false) {
  physical::Aggregate final_step{.step = AggregateStep::kFinal, .is_input_sorted = merges_groups};
  for (const ComputedColumn& key : operation.keys) final_step.keys.emplace_back(key.column);
  for (const AggregateCall& call : operation.calls)
    final_step.calls.push_back({.function = call.function, .arguments = {call.column}});
  plan.is_order_required = merges_groups;
  if (!merges_groups) plan.ForgetOrder();
  builder.Gather(plan);
  plan.is_order_required = false;
  if (!merges_groups) plan.constant_columns.clear();
  builder.AddReplacingNode(plan, std::move(final_step), plan.node.columns);
}

// Aggregates the parts of an outer join's rows separately, each where they are.
std::optional<Subplan> BuildSplitAggregate(const Aggregate& operation, const PlanNode& child,
                                           PlanBuilder& builder) {
  if (operation.step == AggregateStep::kFinal || !operation.HasPartialStates()) return std::nullopt;
  Aggregate partial_step = operation;
  partial_step.step = AggregateStep::kPartial;
  std::vector<Subplan> parts;
  for (PlanNode& input : SplitReplicatedOuterJoin(child, builder.GetAnalysis()))
    parts.push_back(builder.Build(MakeNode(partial_step, std::move(input)), {}));
  if (parts.empty()) return std::nullopt;
  std::vector<ColumnId> columns = parts[0].node.columns;
  Subplan plan = BuildAppend(builder, std::move(parts), std::move(columns));
  if (operation.step == AggregateStep::kComplete) AddFinalStep(builder, plan, operation);
  return plan;
}

}  // namespace

void AddSortedAggregate(PlanBuilder& builder, Subplan& plan, const std::vector<ColumnId>& keys,
                        const std::vector<AggregateCall>& calls) {
  InputColumns inputs(builder, plan);
  physical::Aggregate aggregate;
  aggregate.keys = MakePositions(keys);
  aggregate.is_input_sorted = true;
  std::vector<ColumnId> columns = keys;
  for (const AggregateCall& call : calls) {
    aggregate.calls.push_back(MakeCall(call, inputs));
    columns.push_back(call.column);
  }
  builder.AddProjection(plan, inputs.GetComputedColumns(), nullptr);
  builder.AddReplacingNode(plan, std::move(aggregate), std::move(columns));
}

Subplan BuildNode(const Aggregate& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  if (const std::vector<PlanNode> parts =
          SplitExtremes(operation, node.children[0], builder.GetAnalysis());
      !parts.empty()) {
    Subplan plan = builder.Build(parts[0], {});
    for (const PlanNode& part : std::span(parts).subspan(1)) {
      builder.AddApply(plan, physical::ApplyKind::kInner, nullptr,
                       [&] { return builder.Build(part, {}); });
    }
    return plan;
  }
  if (std::optional<Subplan> plan = BuildSplitAggregate(operation, node.children[0], builder))
    return *std::move(plan);
  const std::optional<PlanNode> extreme_row =
      MakeExtremeRowInput(operation, node.children[0], builder.GetAnalysis());
  const std::optional<OrderPreference> page = PreferPageOrder(builder, node, request.preference);
  Subplan plan = builder.Build(
      extreme_row ? *extreme_row : node.children[0],
      {.columns = builder.AddReferences(node, {}), .preference = page.value_or(OrderPreference())});
  const bool reads_page = page && TryKeepOrder(builder, plan, page->order);
  if (reads_page) plan.is_order_required = false;

  InputColumns inputs(builder, plan);
  physical::Aggregate aggregate{.step = operation.step};
  std::vector<ColumnId> keys;
  std::vector<ColumnId> columns;
  for (const ComputedColumn& key : operation.keys) {
    keys.push_back(inputs.Add(key.expression));
    columns.push_back(key.column);
  }
  for (const AggregateCall& call : operation.calls) {
    aggregate.calls.push_back(MakeCall(call, inputs));
    columns.push_back(call.column);
  }
  aggregate.keys = MakePositions(keys);
  const bool has_ordered_call =
      std::ranges::any_of(aggregate.calls, [](const auto& call) { return !call.order.empty(); });
  // An aggregate such as string_agg() depends on the order of a sorted subquery.
  const bool needs_all_rows =
      !plan.IsPartitionedBy(keys) && (has_ordered_call || plan.is_order_required);
  if (!inputs.GetComputedColumns().empty() || has_ordered_call || needs_all_rows) {
    builder.AddProjection(plan, inputs.GetComputedColumns(), &inputs.GetColumns());
  }
  if (has_ordered_call && !plan.IsPartitionedBy(keys) &&
      std::ranges::all_of(operation.calls, &AggregateCall::is_distinct)) {
    builder.AddNode(plan, physical::Distinct{MakePositions(plan.node.columns)});
  }
  if (plan.is_order_required && needs_all_rows) builder.Gather(plan);
  if (has_ordered_call && !keys.empty() &&
      (!IsGroupedBy(plan, keys) || !plan.IsPartitionedBy(keys))) {
    AddSort(builder, plan, MakeAscendingOrdering(keys));
  }
  if (needs_all_rows || operation.step == AggregateStep::kFinal) builder.Gather(plan);

  const bool is_input_sorted = aggregate.is_input_sorted = IsGroupedBy(plan, keys);
  const bool needs_final_step =
      operation.step == AggregateStep::kComplete && !plan.IsPartitionedBy(keys);
  if (needs_final_step) aggregate.step = AggregateStep::kPartial;
  builder.AddReplacingNode(plan, std::move(aggregate), columns);
  SetAggregateProperties(plan, keys, columns, is_input_sorted);
  if (needs_final_step) AddFinalStep(builder, plan, operation, reads_page && is_input_sorted);
  return plan;
}

Subplan BuildNode(const Window& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  Request child_request{.columns = builder.AddReferences(node, request.columns)};
  for (const ExpressionPtr& key : operation.partition) {
    if (const auto column = GetColumn(key))
      child_request.preference.order.push_back({.column = *column});
  }
  for (const SortKey& key : operation.order) {
    if (const auto column = GetColumn(key.expression))
      child_request.preference.order.push_back({*column, key.order});
  }
  Subplan plan = builder.Build(node.children[0], child_request);

  InputColumns inputs(builder, plan);
  const std::vector<ColumnId> partition = inputs.AddAll(operation.partition);
  const Ordering order = inputs.AddAll(operation.order);
  physical::Window window{.partition = MakePositions(partition), .order = MakePositions(order)};
  std::vector<ColumnId> added_columns;
  for (const WindowCall& call : operation.calls) {
    const WindowFrame& frame = call.frame;
    std::vector<Position> call_arguments;
    call_arguments.reserve(call.arguments.size());
    for (const ExpressionPtr& argument : call.arguments)
      call_arguments.emplace_back(inputs.AddArgument(argument, call.filter));
    window.calls.push_back({.function = call.function,
                            .arguments = std::move(call_arguments),
                            .filter = inputs.AddOptional(call.filter),
                            .mode = frame.mode,
                            .start = {frame.start.kind, inputs.AddOptional(frame.start.offset)},
                            .end = {frame.end.kind, inputs.AddOptional(frame.end.offset)},
                            .exclusion = frame.exclusion});
    added_columns.push_back(call.column);
  }
  ColumnSet columns = request.columns;
  AddColumns(inputs.GetColumns(), columns);
  builder.AddProjection(plan, inputs.GetComputedColumns(), &columns);

  Ordering input_order = MakeAscendingOrdering(partition);
  input_order.insert(input_order.end(), order.begin(), order.end());
  if (!input_order.empty()) AddSort(builder, plan, input_order);
  if (!plan.IsPartitionedBy(partition)) builder.Gather(plan);
  builder.AddNode(plan, std::move(window), added_columns);
  if (!input_order.empty()) plan.is_order_required = false;
  return plan;
}

}  // namespace snapshard::sql
