// Builds the nodes that sort rows.

#include "common/cluster_version.h"
#include "sql/planner/plan_builder.h"

namespace snapshard::sql {
namespace {

// Returns the number of leading keys of `order` by which `plan` is sorted, or 0 if all of those are
// constant.
uint32_t CountPresortedKeys(const Subplan& plan, const Ordering& order) {
  Ordering prefix;
  uint32_t count = 0;
  for (const OrderedColumn& key : order) {
    prefix.push_back(key);
    if (!SatisfiesOrder(plan.order, plan.constant_columns, prefix)) break;
    if (!plan.constant_columns.contains(key.column)) count = prefix.size();
  }
  return count;
}

bool HasColumns(const Subplan& plan, std::span<const OrderedColumn> keys) {
  return std::ranges::all_of(keys,
                             [&](const OrderedColumn& key) { return plan.HasColumn(key.column); });
}

bool IsProjectedJoin(const PlanNode& node) {
  return std::holds_alternative<Project>(node.operation)
             ? IsProjectedJoin(node.children[0])
             : std::holds_alternative<Join>(node.operation);
}

// Returns the first rows of each operand of `node`, a UNION, in the order of `sort`. Returns
// nothing unless they include the first rows of the whole union.
std::optional<Subplan> BuildLimitedUnion(PlanBuilder& builder, const Sort& sort,
                                         const PlanNode& node, const Request& request) {
  const auto* operation = std::get_if<SetOperation>(&node.operation);
  if (operation == nullptr || !request.limit || HasSideEffects(node) ||
      !std::ranges::all_of(sort.keys, [&](const SortKey& key) {
        return std::ranges::count(operation->columns, GetColumn(key.expression)) > 0;
      }))
    return std::nullopt;
  const auto select_used = [&](const std::vector<ColumnId>& columns) {
    return SelectUsedColumns(*operation, columns, request.columns);
  };
  std::vector<Subplan> inputs;
  for (const size_t index : {0, 1}) {
    const std::vector<ColumnId>& columns =
        index == 0 ? operation->left_columns : operation->right_columns;
    PlanNode input = node.children[index];
    if (!operation->keeps_duplicates) {
      input = MakeNode(Distinct{builder.GetAnalysis().GetStatement().MakeReferences(columns)},
                       std::move(input));
    }
    Sort input_sort = sort;
    for (SortKey& key : input_sort.keys)
      key.expression = RenameColumns(key.expression, operation->columns, columns);
    const std::vector<ColumnId> used_columns = select_used(columns);
    Request input_request = request;
    input_request.columns = {used_columns.begin(), used_columns.end()};
    Subplan& plan = inputs.emplace_back(
        builder.Build(MakeNode(std::move(input_sort), std::move(input)), input_request));
    builder.AddNode(plan, physical::Limit{.limit = *request.limit, .is_partial = true});
    plan.ForgetOrder();
    builder.ArrangeColumns(plan, used_columns);
  }
  Subplan plan = BuildAppend(builder, std::move(inputs), select_used(operation->columns));
  if (!operation->keeps_duplicates) AddDistinct(builder, plan, operation->columns, {});
  return plan;
}

}  // namespace

std::vector<OrderedPosition> MakePositions(const Ordering& order) {
  std::vector<OrderedPosition> positions;
  for (const OrderedColumn& key : order) positions.push_back({key.column, key.order});
  return positions;
}

Ordering MakeAscendingOrdering(std::span<const ColumnId> columns) {
  Ordering order;
  for (const ColumnId column : columns) order.push_back({.column = column});
  return order;
}

Ordering ComputeOrdering(PlanBuilder& builder, Subplan& plan, const std::vector<SortKey>& keys) {
  std::vector<ExpressionPtr> expressions;
  expressions.reserve(keys.size());
  for (const SortKey& key : keys) expressions.push_back(key.expression);
  Ordering order = MakeAscendingOrdering(builder.ComputeColumns(plan, expressions));
  for (size_t index = 0; index < keys.size(); ++index) order[index].order = keys[index].order;
  return order;
}

void AddSort(PlanBuilder& builder, Subplan& plan, const Ordering& order,
             const std::optional<RowLimit>& limit) {
  if (!SatisfiesOrder(plan.order, plan.constant_columns, order)) {
    builder.AddNode(plan, physical::Sort{MakePositions(order), limit});
  } else if (plan.is_order_required) {
    return;  // The further keys of a subquery's ORDER BY still decide the ties of `order`.
  }
  plan.order = order;
  plan.is_order_required = true;
}

uint32_t RequirePresortedKeys(Subplan& plan, const Ordering& order) {
  const std::span prefix(order.begin(), CountPresortedKeys(plan, order));
  if (prefix.empty() || !HasColumns(plan, prefix)) return 0;
  plan.order.assign(prefix.begin(), prefix.end());
  plan.is_order_required = true;
  return prefix.size();
}

bool TryKeepOrder(PlanBuilder& builder, Subplan& plan, const Ordering& order,
                  const std::optional<RowLimit>& limit) {
  if (!SatisfiesOrder(plan.order, plan.constant_columns, order)) {
    if (!HasColumns(plan, order)) return false;
    // If the sort moves to the coordinator, it must get the groups' rows in their order.
    const uint32_t presorted_key_count = RequirePresortedKeys(plan, order);
    if (presorted_key_count == 0) return false;
    builder.AddNode(plan, physical::Sort{MakePositions(order), limit, presorted_key_count});
    plan.order = order;
  }
  AddSort(builder, plan, order);
  return true;
}

Subplan BuildNode(const Sort& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  Request child_request{.columns = builder.AddReferences(node, request.columns)};
  OrderPreference& preference = child_request.preference;
  Ordering order;
  for (const SortKey& key : operation.keys) {
    std::optional<ColumnId> column = GetColumn(key.expression);
    if (!column) {
      column = builder.AddColumn("", key.expression->type);
      preference.computed_keys.push_back({*column, key.expression});
    }
    order.push_back({*column, key.order});
  }
  // An index on an expression, or on the first keys, is worth its fetches only for a page.
  const bool reads_page = request.preference.has_limit && !HasSideEffects(node) &&
                          !builder.GetPlan().locks_on_demand && GetActiveClusterVersion() >= 6;
  if (preference.computed_keys.empty() || reads_page) {
    preference.order = order;
    preference.has_limit = request.preference.has_limit;
    preference.limit_row_count = request.preference.limit_row_count;
    preference.accepts_order_prefix = reads_page;
  }
  if (reads_page && IsProjectedJoin(node.children[0])) child_request.sorted_limit = request.limit;
  std::optional<Subplan> union_plan = BuildLimitedUnion(
      builder, operation, node.children[0],
      {.columns = child_request.columns, .preference = request.preference, .limit = request.limit});
  Subplan plan =
      union_plan ? *std::move(union_plan) : builder.Build(node.children[0], child_request);

  // An outer column needs a projection too.
  std::vector<ComputedColumn> computed = preference.computed_keys;
  for (OrderedColumn& key : order) {
    if (plan.HasColumn(key.column) ||
        std::ranges::count(computed, key.column, &ComputedColumn::column) > 0)
      continue;
    const ExpressionPtr value = builder.GetAnalysis().MakeReference(key.column);
    key.column = computed.emplace_back(builder.AddColumn("", value->type), value).column;
  }
  builder.AddProjection(plan, computed, nullptr);
  if (!SatisfiesOrder(plan.order, plan.constant_columns, order)) {
    ColumnSet columns = request.columns;
    for (const OrderedColumn& key : order) columns.insert(key.column);
    if (!reads_page || CountPresortedKeys(plan, order) == 0) plan.ForgetOrder();
    builder.KeepColumns(plan, columns);
    if (TryKeepOrder(builder, plan, order, request.limit)) return plan;
  }
  AddSort(builder, plan, order, request.limit);
  return plan;
}

}  // namespace snapshard::sql
