#include "sql/planner/scan_splitting.h"

#include <set>

#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

// Describes a tree whose rows are divided among tasks.
struct Split {
  physical::SampleKeys sample;
  // The rows that are equal in one of these belong to one task, if `sample` keeps its first column.
  std::set<uint32_t> key_positions;
  bool needs_first_column = false;
};

bool IsUnfilteredScan(const PhysicalNode& node) {
  return std::holds_alternative<physical::Project>(node.operation)
             ? IsUnfilteredScan(node.children[0])
             : std::holds_alternative<physical::Scan>(node.operation);
}

bool ReadsOnlyWholeTables(const PhysicalNode& node) {
  const auto* scan = std::get_if<physical::Scan>(&node.operation);
  return (scan == nullptr || ReadsWholeTable(*scan)) &&
         std::ranges::all_of(node.children, ReadsOnlyWholeTables);
}

// Whether the result of `node`, which has one child, can depend on the order of that child's rows.
// `needs_order` tells whether the consumer of `node` relies on the order of its result.
bool NeedsInputOrder(const PhysicalNode& node, bool needs_order) {
  if (const auto* aggregate = std::get_if<physical::Aggregate>(&node.operation)) {
    return (aggregate->is_input_sorted && !aggregate->keys.empty()) ||
           !std::ranges::all_of(aggregate->calls, IgnoresRowOrder);
  }
  return needs_order || !(std::holds_alternative<physical::Filter>(node.operation) ||
                          std::holds_alternative<physical::Project>(node.operation));
}

class ScanSplitter {
 public:
  ScanSplitter(const std::vector<ExpressionPtr>& task_range, const RowCounts& row_counts)
      : task_range_(task_range), row_counts_(row_counts) {}

  // After a failure, `node` must be discarded. With `needs_order`, each task yields its rows in the
  // order that `node` had.
  std::optional<Split> SplitNode(PhysicalNode& node, bool needs_order) const {
    if (auto* scan = std::get_if<physical::Scan>(&node.operation)) return SplitScan(*scan);
    if (std::holds_alternative<physical::AdaptiveJoin>(node.operation))
      return SplitAdaptiveJoin(node, needs_order);
    if (std::holds_alternative<physical::Join>(node.operation)) return SplitJoin(node);
    if (node.children.size() != 1) return std::nullopt;
    std::optional<Split> split = SplitNode(node.children[0], NeedsInputOrder(node, needs_order));
    if (!split) return std::nullopt;
    if (!CommutesWithUnion(node)) {
      const auto is_split_key = [&](Position key) { return split->key_positions.contains(key); };
      if (std::ranges::none_of(GetGroupingKeys(node), is_split_key)) return std::nullopt;
      split->needs_first_column = true;
    }
    MapKeyPositions(node, *split);
    return split;
  }

 private:
  static std::span<const Position> GetGroupingKeys(const PhysicalNode& node) {
    if (const auto* aggregate = std::get_if<physical::Aggregate>(&node.operation))
      return aggregate->keys;
    if (const auto* distinct = std::get_if<physical::Distinct>(&node.operation))
      return distinct->keys;
    if (const auto* window = std::get_if<physical::Window>(&node.operation))
      return window->partition;
    return {};
  }

  static void MapKeyPositions(const PhysicalNode& node, Split& split) {
    for (const uint32_t position : std::exchange(split.key_positions, {})) {
      if (const auto output = FindOutputPosition(node, position))
        split.key_positions.insert(*output);
    }
  }

  std::optional<Split> SplitScan(physical::Scan& scan) const {
    if (!ReadsWholeTable(scan) || !row_counts_.contains(scan.storage_id)) return std::nullopt;
    scan.task_range = task_range_;
    Split split{.sample = {.partitions = scan.partitions, .storage_id = scan.storage_id}};
    const auto first_column =
        scan.index == nullptr ? std::nullopt : scan.index->keys[0].GetColumn();
    if (!first_column) return split;
    split.sample.first_column = ColumnReader::ForTable(*scan.table, {&*first_column, 1});
    split.sample.first_column_order = scan.key_orders[0];
    for (uint32_t position = 0; position < scan.columns.GetColumnCount(); ++position) {
      if (scan.columns.GetColumns()[position].position == *first_column)
        split.key_positions.insert(position);
    }
    return split;
  }

  // Look-ups run on the event loop, so they gain nothing from tasks. They stay if a condition may
  // leave few left rows, and the right side is the larger one.
  std::optional<Split> SplitAdaptiveJoin(PhysicalNode& node, bool needs_order) const {
    constexpr double kMaxRowCountPerLookup = 1000;
    PhysicalNode& left = node.children[0];
    const double max_row_count =
        CountScannedRows(left, row_counts_) * (IsUnfilteredScan(left) ? kMaxRowCountPerLookup : 1);
    if (CountScannedRows(node.children[2].children[1], row_counts_) > max_row_count)
      return std::nullopt;
    // A hash join reorders its left rows if it spills. The adaptive join uses look-ups instead.
    if (needs_order && !std::get<physical::Join>(node.children[2].operation).is_input_sorted)
      return SplitNode(left, needs_order);
    PhysicalNode join = std::move(node.children[2]);
    join.children[0] = std::move(left);
    node = std::move(join);
    return SplitJoin(node);
  }

  std::optional<Split> SplitJoin(PhysicalNode& node) const {
    const auto& join = std::get<physical::Join>(node.operation);
    std::optional<Split> split = SplitNode(node.children[0], join.is_input_sorted);
    if (!split || join.kind == JoinKind::kFull) return std::nullopt;
    PhysicalNode right = node.children[1];
    const std::optional<Split> right_split = SplitNode(right, join.is_input_sorted);
    const uint32_t left_column_count = node.children[0].columns.size();
    bool joins_split_keys = false;
    for (size_t index = 0; right_split && index < join.left_keys.size(); ++index) {
      joins_split_keys |=
          split->key_positions.contains(join.left_keys[index]) &&
          right_split->key_positions.contains(join.right_keys[index] - left_column_count);
    }
    if (!joins_split_keys ||
        split->sample.first_column_order != right_split->sample.first_column_order) {
      const bool repeats_right = ReadsOnlyWholeTables(node.children[1]) &&
                                 IsWorthRepeating(CountScannedRows(node.children[1], row_counts_),
                                                  CountScannedRows(node.children[0], row_counts_));
      return repeats_right ? split : std::nullopt;
    }
    node.children[1] = std::move(right);
    split->needs_first_column = true;
    if (row_counts_.at(right_split->sample.storage_id) > row_counts_.at(split->sample.storage_id))
      split->sample = right_split->sample;
    for (const uint32_t position : right_split->key_positions) {
      if (join.kind == JoinKind::kInner) split->key_positions.insert(left_column_count + position);
    }
    MapKeyPositions(node, *split);
    return split;
  }

  const std::vector<ExpressionPtr>& task_range_;
  const RowCounts& row_counts_;
};

}  // namespace

bool ReadsWholeTable(const physical::Scan& scan) {
  return (scan.index == nullptr || scan.index->is_clustered) && !scan.row_key &&
         !scan.HasKeyCondition();
}

bool IgnoresRowOrder(const physical::Aggregate::Call& call) {
  constexpr std::string_view kNames[] = {"avg",   "bool_and", "bool_or", "count",
                                         "every", "max",      "min",     "sum"};
  return std::ranges::count(kNames, call.function.definition->name) > 0 &&
         (call.is_distinct || call.order.empty());
}

bool CommutesWithUnion(const PhysicalNode& node) {
  return std::visit(Overloaded{
                        [](const physical::Filter&) { return true; },
                        [](const physical::Project&) { return true; },
                        [](const physical::FunctionScan&) { return true; },
                        [](const physical::Sort&) { return true; },
                        [](const physical::Limit& limit) { return limit.is_partial; },
                        [](const physical::Distinct& distinct) { return distinct.is_partial; },
                        [](const physical::Aggregate& aggregate) {
                          return aggregate.step == AggregateStep::kPartial &&
                                 std::ranges::none_of(aggregate.calls,
                                                      &physical::Aggregate::Call::is_distinct);
                        },
                        [](const auto&) { return false; },
                    },
                    node.operation);
}

std::optional<Position> FindOutputPosition(const PhysicalNode& node, Position input_position) {
  size_t position = input_position;
  if (const auto* project = std::get_if<physical::Project>(&node.operation)) {
    const auto is_copy = [&](const ExpressionPtr& entry) {
      return entry->kind == ExpressionKind::kColumn && entry->index == input_position;
    };
    position = std::ranges::find_if(project->expressions, is_copy) - project->expressions.begin();
  } else if (const auto* aggregate = std::get_if<physical::Aggregate>(&node.operation)) {
    position = std::ranges::find(aggregate->keys, input_position.index, &Position::index) -
               aggregate->keys.begin();
    if (position == aggregate->keys.size()) return std::nullopt;
  }
  return position < node.columns.size() ? std::optional(Position(position)) : std::nullopt;
}

std::optional<physical::SampleKeys> SplitScans(PhysicalNode& root, bool needs_order,
                                               const std::vector<ExpressionPtr>& task_range,
                                               const RowCounts& row_counts) {
  PhysicalNode copy = root;
  std::optional<Split> split = ScanSplitter(task_range, row_counts).SplitNode(copy, needs_order);
  if (!split) return std::nullopt;
  root = std::move(copy);
  if (!split->needs_first_column) split->sample.first_column = {};
  return std::move(split->sample);
}

double CountScannedRows(const PhysicalNode& root, const RowCounts& row_counts) {
  if (const auto* scan = std::get_if<physical::Scan>(&root.operation)) {
    const auto entry = row_counts.find(scan->storage_id);
    return entry != row_counts.end() && ReadsWholeTable(*scan) ? std::max(entry->second, 1.0) : 1;
  }
  if (std::holds_alternative<physical::Limit>(root.operation)) {
    const auto* sort = std::get_if<physical::Sort>(&root.children[0].operation);
    if (sort == nullptr || sort->presorted_key_count > 0) return 1;
  }
  const bool uses_lookups = std::holds_alternative<physical::Apply>(root.operation) ||
                            std::holds_alternative<physical::AdaptiveJoin>(root.operation);
  double row_count = 1;
  for (const PhysicalNode& child :
       std::span(root.children).first(uses_lookups ? 1 : root.children.size()))
    row_count = std::max(row_count, CountScannedRows(child, row_counts));
  return row_count;
}

}  // namespace snapshard::sql
