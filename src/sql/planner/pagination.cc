#include "sql/planner/pagination.h"

#include "common/cluster_version.h"
#include "sql/expression/evaluator.h"
#include "sql/planner/estimation.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

// Reading the rows of a group in order costs up to this many times as much as hashing them.
constexpr double kOrderedGroupCost = 20;
constexpr double kMinPagedGroupCount = 500;

// Whether the result of `call` for a row depends only on the rows up to it, or with
// `includes_peers` also on its later peers.
bool ReadsOnlyEarlierRows(const WindowCall& call, bool includes_peers) {
  const std::string& name = call.function.definition->name;
  if (name == "row_number" || name == "rank" || name == "dense_rank") return true;
  if (name == "lag") return call.arguments.size() == 1;  // An offset can be negative.
  const WindowFrame& frame = call.frame;
  const bool ends_at_row =
      frame.end.kind == FrameBoundKind::kCurrentRow || frame.end.kind == FrameBoundKind::kPreceding;
  return call.function.definition->IsAggregate() && ends_at_row &&
         (frame.mode == FrameMode::kRows || includes_peers);
}

// Returns the order in which `window` yields its rows, or nothing unless its keys are columns.
std::optional<std::vector<SortKey>> GetWindowOrder(const Window& window) {
  std::vector<SortKey> keys;
  keys.reserve(window.partition.size() + window.order.size());
  for (const ExpressionPtr& key : window.partition) keys.push_back({key});
  keys.insert(keys.end(), window.order.begin(), window.order.end());
  const auto is_column = [](const SortKey& key) {
    return key.expression->kind == ExpressionKind::kColumn && !key.expression->is_volatile_column;
  };
  return std::ranges::all_of(keys, is_column) ? std::optional(keys) : std::nullopt;
}

// Makes `node`, a Window, read only its first `count` rows, and with `needs_ties` their peers.
void AddInputLimit(PlanNode& node, const ExpressionPtr& count, bool needs_ties,
                   bool counts_peer_groups = false) {
  const Window& window = std::get<Window>(node.operation);
  const auto reads_earlier_rows = [&](bool includes_peers) {
    return std::ranges::all_of(window.calls, [&](const WindowCall& call) {
      return ReadsOnlyEarlierRows(call, includes_peers);
    });
  };
  needs_ties |= !reads_earlier_rows(/*includes_peers=*/false);
  const std::optional<std::vector<SortKey>> keys = GetWindowOrder(window);
  PlanNode& input = node.children[0];
  if (!keys || (needs_ties && keys->empty()) || !reads_earlier_rows(/*includes_peers=*/true) ||
      std::holds_alternative<Limit>(input.operation) || HasSideEffects(node))
    return;
  if (!keys->empty()) input = MakeNode(Sort{*keys}, std::move(input));
  input = MakeNode(Limit{.count = FoldConstants(count),
                         .tie_keys = needs_ties ? *keys : std::vector<SortKey>(),
                         .counts_peer_groups = counts_peer_groups},
                   std::move(input));
}

}  // namespace

bool HasManyGroups(const ColumnSet& columns, const StatementAnalysis& analysis) {
  const Statistics* statistics = analysis.GetStatistics();
  double group_count = 1;
  for (const ColumnId column : columns) {
    const std::optional<double> count =
        statistics == nullptr ? std::nullopt
                              : statistics->CountDistinctValues(analysis.MakeReference(column));
    if (!count) return false;
    group_count *= *count;
  }
  return group_count >= kMinPagedGroupCount;
}

std::optional<OrderPreference> PreferPageOrder(PlanBuilder& builder, const PlanNode& node,
                                               const OrderPreference& preference) {
  const auto* aggregate = std::get_if<Aggregate>(&node.operation);
  const PlanNode& input = node.children[0];
  if (!preference.has_limit || HasSideEffects(node) || builder.GetPlan().locks_on_demand)
    return std::nullopt;
  std::vector<ColumnId> keys;
  if (aggregate != nullptr) {
    // The order of a sorted subquery can decide the result of a call.
    bool has_sort = false;
    VisitNodes(input, [&](const PlanNode& part) {
      has_sort |= std::holds_alternative<Sort>(part.operation);
    });
    if (has_sort || aggregate->step != AggregateStep::kComplete) return std::nullopt;
    for (const ComputedColumn& key : aggregate->keys) {
      if (GetColumn(key.expression) != key.column) return std::nullopt;
      keys.push_back(key.column);
    }
  } else {
    for (const ExpressionPtr& key : std::get<Distinct>(node.operation).keys) {
      if (const std::optional<ColumnId> column = GetColumn(key)) keys.push_back(*column);
    }
  }
  OrderPreference result{.has_limit = true, .accepts_order_prefix = true};
  ColumnSet ordered_columns;
  const ColumnSet input_columns = GetDefinedColumns(input);
  for (const OrderedColumn& key : preference.order) {
    if (std::ranges::count(keys, key.column) == 0) break;
    result.order.push_back(key);
    ordered_columns.insert(key.column);
  }
  if (keys.empty() || !IsSubset({keys.begin(), keys.end()}, input_columns) ||
      (result.order.empty() && !preference.order.empty()) ||
      (result.order.size() < preference.order.size() && !preference.accepts_order_prefix))
    return std::nullopt;
  builder.GetPlan().depends_on_statistics = true;
  StatementAnalysis& analysis = builder.GetAnalysis();
  if (analysis.GetStatistics() == nullptr) return std::nullopt;
  const double group_count = EstimatePlan(node, {}, analysis).row_count;
  if (preference.limit_row_count * kOrderedGroupCost > group_count ||
      (!ordered_columns.empty() && !HasManyGroups(ordered_columns, analysis)))
    return std::nullopt;
  result.limit_row_count =
      preference.limit_row_count * EstimatePlan(input, {}, analysis).row_count / group_count;
  if (aggregate == nullptr) return result;
  for (const ColumnId key : keys) {
    if (ordered_columns.insert(key).second) result.order.push_back({.column = key});
  }
  return result;
}

void LimitNumberedRows(PlanNode& node, const Conjuncts& conjuncts) {
  const Window& window = std::get<Window>(node.operation);
  if (!window.partition.empty()) return;
  for (const ExpressionPtr& conjunct : conjuncts) {
    for (size_t side = 0; side < 2 && conjunct->kind == ExpressionKind::kComparison; ++side) {
      const Comparison comparison =
          side == 0 ? conjunct->comparison : CommuteComparison(conjunct->comparison);
      const ExpressionPtr& bound = SkipRelabeling(conjunct->arguments[1 - side]);
      const auto call = std::ranges::find(window.calls, GetColumn(conjunct->arguments[side]),
                                          &WindowCall::column);
      // The evaluation of any other bound could fail although there is no row.
      const bool is_plain_bound =
          bound->kind == ExpressionKind::kConstant || bound->kind == ExpressionKind::kParameter;
      if (call == window.calls.end() || !is_plain_bound || comparison > Comparison::kLessOrEqual ||
          comparison == Comparison::kNotEqual)
        continue;
      const std::string& name = call->function.definition->name;
      const bool is_dense = name == "dense_rank" && GetActiveClusterVersion() >= 6;
      if (name != "row_number" && name != "rank" && !is_dense) continue;
      return AddInputLimit(node, MakeBuiltinCall("greatest", {bound, MakeBigint(0)}),
                           /*needs_ties=*/name != "row_number", /*counts_peer_groups=*/is_dense);
    }
  }
}

void LimitWindowInput(PlanNode& node) {
  const Limit& limit = std::get<Limit>(node.operation);
  const auto skip_projections = [](PlanNode* part) {
    while (std::holds_alternative<Project>(part->operation)) part = part->children.data();
    return part;
  };
  PlanNode* input = skip_projections(node.children.data());
  const auto* sort = std::get_if<Sort>(&input->operation);
  if (sort != nullptr) input = skip_projections(input->children.data());
  const auto* window = std::get_if<Window>(&input->operation);
  if (window == nullptr || !limit.count || !IsKnownAtStart(*limit.count) ||
      (limit.offset && !IsKnownAtStart(*limit.offset)) || !limit.tie_keys.empty() ||
      HasSideEffects(node))
    return;
  const std::optional<std::vector<SortKey>> keys = GetWindowOrder(*window);
  if (!keys) return;
  const std::vector<SortKey> sort_keys = sort == nullptr ? std::vector<SortKey>() : sort->keys;
  const auto is_same = [](const SortKey& left, const SortKey& right) {
    return GetColumn(left.expression) == GetColumn(right.expression) && left.order == right.order;
  };
  const auto [key, sort_key] = std::ranges::mismatch(*keys, sort_keys, is_same);
  if (key != keys->end() && sort_key != sort_keys.end()) return;
  // least() ignores NULL, which is no limit. The outer Limit has already refused a negative value.
  const auto prevent_overflow = [](const ExpressionPtr& count) {
    return MakeBuiltinCall("least", {count, MakeBigint(INT64_MAX / 2)});
  };
  ExpressionPtr count = limit.count;
  if (limit.offset) {
    const ExpressionPtr offset = MakeBuiltinCall("greatest", {limit.offset, MakeBigint(0)});
    count = MakeBuiltinCall("+", {prevent_overflow(count), prevent_overflow(offset)});
  }
  AddInputLimit(*input, count, /*needs_ties=*/sort_key != sort_keys.end());
}

}  // namespace snapshard::sql
