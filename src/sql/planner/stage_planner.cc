#include "sql/planner/stage_planner.h"

#include <set>

#include "common/planning_work.h"
#include "sql/executor/row_keys.h"
#include "sql/planner/analysis.h"
#include "sql/planner/fragment_builder.h"
#include "sql/planner/scan_splitting.h"

namespace snapshard::sql {
namespace {

using Call = physical::Aggregate::Call;
using Operation = PhysicalNode::Operation;

// Tasks join this many right rows in the time of one look-up by the coordinator.
constexpr double kRowCountPerLookup = 64;
constexpr double kEstimateErrorFactor =
    16;  // By which statistics are assumed to be too low at most.

void AddNode(StagePlan& stage, Operation operation, std::vector<ColumnId> columns) {
  PhysicalNode node{.operation = std::move(operation), .columns = std::move(columns)};
  node.children.push_back(std::move(stage.node));
  stage.node = std::move(node);
  for (Position& key : stage.partition_keys) {
    const std::optional<Position> output = FindOutputPosition(stage.node, key);
    if (!output) return stage.partition_keys.clear();
    key = *output;
  }
}

void AddNode(StagePlan& stage, Operation operation) {
  AddNode(stage, std::move(operation), stage.node.columns);
}

// Ends `stage`, and replaces it by one that reads its rows.
void AddExchange(StagePlan& stage, const std::vector<Position>& keys, bool is_broadcast = false) {
  StagePlan producer{.node = std::exchange(stage.node, {.operation = physical::ExchangeScan{}}),
                     .route = std::exchange(stage.route, {}),
                     .sample = std::exchange(stage.sample, {}),
                     .inputs = std::exchange(stage.inputs, {})};
  stage.node.columns = producer.node.columns;
  stage.inputs.push_back({std::move(producer), keys, is_broadcast});
  stage.partition_keys = keys;
  stage.is_worthwhile = true;
}

bool IsPartitionedBy(const StagePlan& stage, const std::vector<Position>& keys) {
  return !stage.partition_keys.empty() &&
         std::ranges::all_of(stage.partition_keys,
                             [&](Position key) { return std::ranges::count(keys, key) > 0; });
}

// Returns `keys`, followed by those of `further_keys` that can break their ties.
std::vector<OrderedPosition> ExtendOrder(std::vector<OrderedPosition> keys,
                                         const std::vector<OrderedPosition>& further_keys) {
  for (const OrderedPosition& key : further_keys) {
    if (std::ranges::count(keys, key.position, &OrderedPosition::position) == 0)
      keys.push_back(key);
  }
  return keys;
}

// Converts `keys` from the input of `node` to its output. Returns false if it has removed one.
bool MapOrder(const PhysicalNode& node, std::vector<OrderedPosition>& keys) {
  const size_t key_count = keys.size();
  for (const OrderedPosition& key : std::exchange(keys, {})) {
    if (const auto output = FindOutputPosition(node, key.position))
      keys.push_back({*output, key.order});
  }
  return keys.size() == key_count;
}

template <typename... Operations>
bool HasAnyNode(const PhysicalNode& node) {
  return (std::holds_alternative<Operations>(node.operation) || ...) ||
         std::ranges::any_of(node.children, HasAnyNode<Operations...>);
}

// Each task aggregates its rows, and the states of a group meet in one task of the next stage.
void AddTwoStepAggregate(StagePlan& stage, physical::Aggregate aggregate,
                         const std::vector<ColumnId>& columns) {
  physical::Aggregate final_step{.step = AggregateStep::kFinal};
  for (uint32_t position = 0; position < columns.size(); ++position) {
    if (position < aggregate.keys.size()) {
      final_step.keys.emplace_back(position);
    } else {
      const Call& call = aggregate.calls[position - aggregate.keys.size()];
      final_step.calls.push_back({.function = call.function, .arguments = {position}});
    }
  }
  aggregate.step = AggregateStep::kPartial;
  aggregate.flushes_full_table = true;
  AddNode(stage, std::move(aggregate), columns);
  AddExchange(stage, final_step.keys);
  AddNode(stage, std::move(final_step));
}

// If all DISTINCT calls have the same arguments, divides the rows by those too. So a few large
// groups use all tasks. Requires: no call depends on the order of rows, and one has DISTINCT.
bool TryAddDistinctAggregate(StagePlan& stage, physical::Aggregate aggregate,
                             const std::vector<ColumnId>& columns) {
  const std::vector<Position> arguments =
      std::ranges::find_if(aggregate.calls, &Call::is_distinct)->arguments;
  if (std::ranges::any_of(aggregate.calls, [&](const Call& call) {
        return call.is_distinct && call.arguments != arguments;
      }))
    return false;
  std::vector<Position> keys = aggregate.keys;
  keys.insert(keys.end(), arguments.begin(), arguments.end());
  if (std::ranges::all_of(aggregate.calls,
                          [](const Call& call) { return call.is_distinct && !call.filter; })) {
    AddNode(stage, physical::Distinct{keys, /*is_partial=*/true});
    AddExchange(stage, keys);
    AddNode(stage, physical::Distinct{keys});
    for (Call& call : aggregate.calls) call = {call.function, arguments};
  } else {
    AddExchange(stage, keys);
    if (!aggregate.keys.empty()) AddNode(stage, physical::Sort{MakeAscendingOrder(aggregate.keys)});
    aggregate.is_input_sorted = true;
  }
  AddTwoStepAggregate(stage, std::move(aggregate), columns);
  return true;
}

class StagePlanner {
 public:
  explicit StagePlanner(const StagePlanningContext& context) : context_(context) {}

  std::optional<StagePlan> PlanTree(const PhysicalNode& node) const {
    AddPlanningWork(kNodeCreationCost);
    if (!std::holds_alternative<physical::Remote>(node.operation) && !IsShippable(node.operation))
      return std::nullopt;
    return std::visit([&](const auto& operation) { return PlanOperation(operation, node); },
                      node.operation);
  }

 private:
  using Plan = std::optional<StagePlan>;

  template <typename T>
  Plan PlanOperation(const T& operation, const PhysicalNode& node) const {
    constexpr bool kIsFilter = std::is_same_v<T, physical::Filter>;
    if (!kIsFilter && !std::is_same_v<T, physical::Project> &&
        !std::is_same_v<T, physical::FunctionScan>)
      return std::nullopt;
    Plan stage = PlanTree(node.children[0]);
    if (!stage) return std::nullopt;
    AddNode(*stage, operation, node.columns);
    // Between a sort and a LIMIT, an expression must not fail for a row that is never read.
    stage->reads_all_input &= stage->order.keys.empty();
    stage->order.is_merged &= !kIsFilter;
    stage->order.is_lost |= !MapOrder(node, stage->order.keys);
    return stage;
  }

  Plan PlanOperation(const physical::Values& values, const PhysicalNode& node) const {
    return StagePlan{.node = node,
                     .route = {RouteKind::kAnyReplica},
                     .order = {.is_lost = true, .is_required = true},
                     .row_count = static_cast<double>(values.rows.size())};
  }

  Plan PlanOperation(const physical::Remote& remote, const PhysicalNode& node) const {
    return PlanFragment(remote, node.children[0]);
  }

  Plan PlanFragment(const physical::Remote& remote, const PhysicalNode& root) const {
    const bool is_merged = !remote.merge_keys.empty();
    const RouteKind route_kind = remote.call.route.kind;
    const bool is_on_one_group =
        route_kind != RouteKind::kAllGroups && route_kind != RouteKind::kKeyArray;
    StagePlan stage{.node = is_merged ? SkipSort(root) : root,
                    .route = remote.call.route,
                    .order = {.keys = remote.merge_keys,
                              .is_lost = is_on_one_group,
                              .is_required = is_merged || is_on_one_group,
                              .is_merged = is_merged && !HasAnyNode<physical::Limit>(root)}};
    for (const PhysicalNode* node = &root; !node->children.empty(); node = node->children.data())
      stage.reads_all_input |= ReadsAllInputFirst(*node);
    if (route_kind == RouteKind::kAllGroups)
      stage.sample = SplitScans(stage.node, /*needs_order=*/is_merged, context_.task_range,
                                context_.row_counts);
    stage.row_count = stage.max_table_row_count = CountScannedRows(stage.node, context_.row_counts);
    stage.is_worthwhile =
        stage.sample && HasAnyNode<physical::Aggregate, physical::Filter, physical::Limit>(root);
    VisitNodes(stage.node, [](PhysicalNode& node) {
      if (auto* aggregate = std::get_if<physical::Aggregate>(&node.operation))
        aggregate->flushes_full_table = aggregate->step == AggregateStep::kPartial;
    });
    return stage;
  }

  static const PhysicalNode& SkipSort(const PhysicalNode& node) {
    const auto* sort = std::get_if<physical::Sort>(&node.operation);
    return sort != nullptr && !sort->limit ? node.children[0] : node;
  }

  // For a consumer that ignores duplicates: omits their removal on each group, which needs all of
  // the group's rows in one task.
  Plan PlanWithDuplicates(const PhysicalNode& node) const {
    const auto* remote = std::get_if<physical::Remote>(&node.operation);
    if (remote == nullptr) return PlanTree(node);
    const PhysicalNode& root = SkipSort(node.children[0]);
    const auto* distinct = std::get_if<physical::Distinct>(&root.operation);
    const bool has_only_keys =
        distinct != nullptr &&
        std::set<uint32_t>(distinct->keys.begin(), distinct->keys.end()).size() ==
            root.columns.size();
    return has_only_keys ? PlanFragment(*remote, root.children[0]) : PlanTree(node);
  }

  Plan PlanOperation(const physical::Sort& sort, const PhysicalNode& node) const {
    if (sort.presorted_key_count > 0) return std::nullopt;
    Plan stage = PlanTree(node.children[0]);
    if (!stage || (stage->order.is_lost && stage->order.is_required)) return std::nullopt;
    stage->order = {.keys = ExtendOrder(sort.keys, stage->order.keys), .is_required = true};
    stage->reads_all_input = true;
    if (sort.limit) {
      AddNode(*stage, physical::Sort{stage->order.keys, sort.limit});
      AddNode(*stage, physical::Limit{.limit = *sort.limit, .is_partial = true});
    }
    return stage;
  }

  Plan PlanOperation(const physical::Distinct& distinct, const PhysicalNode& node) const {
    Plan stage = PlanWithDuplicates(node.children[0]);
    if (!stage || stage->order.is_lost || distinct.keys.empty()) return std::nullopt;
    const auto add_distinct = [&](bool is_partial) {
      if (!stage->order.keys.empty()) AddNode(*stage, physical::Sort{stage->order.keys});
      AddNode(*stage, physical::Distinct{distinct.keys, is_partial});
    };
    if (!IsPartitionedBy(*stage, distinct.keys)) {
      add_distinct(/*is_partial=*/true);
      AddExchange(*stage, distinct.keys);
    }
    add_distinct(/*is_partial=*/false);
    stage->order.is_merged = false;
    return stage;
  }

  Plan PlanOperation(const physical::Window& window, const PhysicalNode& node) const {
    Plan stage = PlanTree(node.children[0]);
    if (!stage || stage->order.is_lost || window.partition.empty()) return std::nullopt;
    SortGroups(*stage, window.partition, ExtendOrder(window.order, stage->order.keys));
    AddNode(*stage, window, node.columns);
    stage->order.is_required = false;
    return stage;
  }

  Plan PlanOperation(const physical::Aggregate& operation, const PhysicalNode& node) const {
    const std::vector<Call>& calls = operation.calls;
    Plan stage = std::ranges::all_of(calls, &Call::is_distinct)
                     ? PlanWithDuplicates(node.children[0])
                     : PlanTree(node.children[0]);
    if (!stage || !TryAddAggregate(*stage, operation, node.columns)) return std::nullopt;
    if (ReadsAllInputFirst(node)) {
      stage->order = {};
      stage->reads_all_input = true;
    } else {
      MapOrder(node, stage->order.keys);
      stage->order.is_required = stage->order.is_merged = false;
    }
    if (operation.keys.empty()) stage->row_count = 1;
    return stage;
  }

  bool TryAddAggregate(StagePlan& stage, physical::Aggregate aggregate,
                       const std::vector<ColumnId>& columns) const {
    const bool ignores_order = std::ranges::all_of(aggregate.calls, IgnoresRowOrder);
    const bool has_ordered_call =
        std::ranges::any_of(aggregate.calls, [](const Call& call) { return !call.order.empty(); });
    if (!ignores_order && stage.order.is_lost) return false;
    const bool is_partitioned = IsPartitionedBy(stage, aggregate.keys);
    aggregate.is_input_sorted = false;
    if (has_ordered_call && ignores_order && !is_partitioned &&
        TryAddDistinctAggregate(stage, aggregate, columns))
      return true;
    if (has_ordered_call || (!ignores_order && !stage.order.keys.empty())) {
      if (aggregate.keys.empty()) return false;
      SortGroups(stage, aggregate.keys, stage.order.keys);
      aggregate.is_input_sorted = true;
    } else if (aggregate.step == AggregateStep::kPartial) {
      aggregate.flushes_full_table = stage.is_worthwhile = true;
    } else if (!is_partitioned && aggregate.step == AggregateStep::kFinal) {
      AddExchange(stage, aggregate.keys);
    } else if (!is_partitioned) {
      AddTwoStepAggregate(stage, std::move(aggregate), columns);
      return true;
    }
    AddNode(stage, std::move(aggregate), columns);
    return true;
  }

  // Makes the rows that are equal in `keys` adjacent in one task, and sorts them by `order`.
  void SortGroups(StagePlan& stage, const std::vector<Position>& keys,
                  const std::vector<OrderedPosition>& order) const {
    // Constants, such as the fraction of a percentile, are neither sent nor sorted.
    physical::Project constants;
    if (const auto* project = std::get_if<physical::Project>(&stage.node.operation)) {
      constants = *project;
      for (uint32_t position = 0; position < constants.expressions.size(); ++position) {
        ExpressionPtr& entry = constants.expressions[position];
        if (entry->kind != ExpressionKind::kConstant) entry = MakeColumn(position, entry->type);
      }
    }
    if (!IsPartitionedBy(stage, keys)) AddExchange(stage, keys);
    AddNode(stage, physical::Sort{ExtendOrder(MakeAscendingOrder(keys), order)});
    if (std::ranges::count(constants.expressions, ExpressionKind::kConstant, &Expression::kind) > 0)
      AddNode(stage, std::move(constants));
  }

  Plan PlanOperation(const physical::Join& join, const PhysicalNode& node) const {
    if (join.is_input_sorted) return std::nullopt;
    return PlanJoin(node.children[0], node, /*has_lookups=*/false);
  }

  Plan PlanOperation(const physical::AdaptiveJoin& adaptive, const PhysicalNode& node) const {
    if (!adaptive.may_spill || !IsShippable(node.children[2].operation)) return std::nullopt;
    return PlanJoin(node.children[0], node.children[2], /*has_lookups=*/true);
  }

  Plan PlanJoin(const PhysicalNode& left_node, const PhysicalNode& node, bool has_lookups) const {
    physical::Join join = std::get<physical::Join>(node.operation);
    join.is_input_sorted = false;
    Plan left = PlanTree(left_node);
    Plan right = left ? PlanTree(node.children[1]) : std::nullopt;
    if (!right || (has_lookups && left->row_count * kRowCountPerLookup < right->row_count))
      return std::nullopt;
    const double estimated_left_count = left_node.GetEstimatedRowCount();
    if (has_lookups && estimated_left_count >= 0 &&
        estimated_left_count * kEstimateErrorFactor * kRowCountPerLookup < right->row_count)
      return std::nullopt;
    // A condition may leave so few left rows that reading them again for look-ups is cheaper.
    const bool counts_left_rows =
        has_lookups && left->inputs.empty() && left->row_count <= 2 * right->row_count;
    // The right side is the one that is held in memory, and that cannot be divided.
    const bool swaps_sides = join.kind == JoinKind::kInner && left->row_count < right->row_count;
    const uint32_t left_column_count = left->node.columns.size();
    const uint32_t right_column_count = right->node.columns.size();
    const auto swap_position = [&](uint32_t position) {
      return (position + right_column_count) % (left_column_count + right_column_count);
    };
    if (swaps_sides) {
      std::swap(join.left_keys, join.right_keys);
      VisitFields<Position>(join, [&](Position& key) { key = swap_position(key); });
      VisitFields<ExpressionPtr>(join, [&](ExpressionPtr& condition) {
        condition = ReplaceColumns(condition, [&](const Expression& column) {
          return MakeColumn(swap_position(column.index), column.type);
        });
      });
    }
    StagePlan& probe = swaps_sides ? *right : *left;
    StagePlan& build = swaps_sides ? *left : *right;
    if (!TryExchangeJoinSides(probe, build, join)) return std::nullopt;
    if (counts_left_rows && !left->inputs.empty())
      left->inputs[0].min_row_count = static_cast<uint64_t>(right->row_count / kRowCountPerLookup);

    std::vector<ColumnId> columns = probe.node.columns;
    columns.insert(columns.end(), build.node.columns.begin(), build.node.columns.end());
    AddJoin(probe, std::move(build), std::move(join), swaps_sides ? columns : node.columns);
    if (swaps_sides) {
      physical::Project project;
      for (uint32_t position = 0; position < node.columns.size(); ++position) {
        project.expressions.push_back(
            MakeColumn(swap_position(position), context_.columns[node.columns[position]].type));
      }
      AddNode(probe, std::move(project), node.columns);
    }
    return std::move(probe);
  }

  // Brings each row of `right` to the tasks that have its matches in `left`.
  static bool TryExchangeJoinSides(StagePlan& left, StagePlan& right, const physical::Join& join) {
    std::vector<Position> right_keys;
    right_keys.reserve(join.right_keys.size());
    for (const Position key : join.right_keys)
      right_keys.emplace_back(key - left.node.columns.size());
    if ((join.kind == JoinKind::kSemi || join.kind == JoinKind::kAnti) && !join.condition)
      AddNode(right, physical::Distinct{right_keys, /*is_partial=*/true});
    if (join.kind != JoinKind::kFull && IsWorthRepeating(right.row_count, left.row_count)) {
      AddExchange(right, {}, /*is_broadcast=*/true);
      return true;
    }
    if (right_keys.empty()) return false;
    if (left.partition_keys != join.left_keys) AddExchange(left, join.left_keys);
    if (right.partition_keys != right_keys) AddExchange(right, right_keys);
    return true;
  }

  static void AddJoin(StagePlan& left, StagePlan right, physical::Join join,
                      const std::vector<ColumnId>& columns) {
    if (join.kind == JoinKind::kFull) left.partition_keys.clear();
    AddNode(left, std::move(join), columns);
    left.node.children.push_back(std::move(right.node));
    std::ranges::move(right.inputs, std::back_inserter(left.inputs));
    left.order = {};
    left.row_count = std::max(left.row_count, right.row_count);
    left.max_table_row_count = std::max(left.max_table_row_count, right.max_table_row_count);
    left.is_worthwhile = true;
    left.reads_all_input = false;
  }

  const StagePlanningContext& context_;
};

}  // namespace

bool ReadsAllInputFirst(const PhysicalNode& node) {
  const auto* aggregate = std::get_if<physical::Aggregate>(&node.operation);
  const auto* sort = std::get_if<physical::Sort>(&node.operation);
  return aggregate != nullptr ? aggregate->keys.empty() || !aggregate->is_input_sorted
                              : sort != nullptr && sort->presorted_key_count == 0;
}

std::optional<StagePlan> PlanStages(const PhysicalNode& root, const StagePlanningContext& context) {
  return StagePlanner(context).PlanTree(root);
}

}  // namespace snapshard::sql
