#include "sql/planner/estimation.h"

#include "common/planning_work.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

constexpr double kUnknownRowCount = 100;
constexpr double kLargeRowCount = 1e6;
constexpr double kMaxRowCount = 1e15;
// Every node of a plan is estimated, so an unlimited depth would take cubic time.
constexpr size_t kMaxDepth = 16;

class Estimator {
 public:
  Estimator(const PlanNode& node, const Conjuncts& conjuncts, StatementAnalysis& analysis,
            size_t depth)
      : node_(node), conjuncts_(conjuncts), analysis_(analysis), depth_(depth) {}

  Estimate operator()(const TableScan& scan) const {
    const AccessPath path = ChooseAccessPath(scan.source, conjuncts_, {}, analysis_);
    const std::vector<Conjuncts> branches =
        SplitIndexedDisjunction(scan.source, conjuncts_, path, analysis_);
    Estimate total;
    for (const Conjuncts& branch : branches) {
      const Estimate part =
          ChooseAccessPath(scan.source, branch, {}, analysis_, /*is_branch=*/true).estimate;
      total = {total.row_count + part.row_count, total.cost + part.cost};
    }
    return branches.empty() ? path.estimate : total;
  }

  Estimate operator()(const Values& values) const {
    const auto row_count = static_cast<double>(values.rows.size());
    return {ApplySelectivity(row_count, conjuncts_), row_count};
  }

  Estimate operator()(const CommonTableScan& scan) const {
    const auto entry = analysis_.GetCommonTableRowCounts().find(scan.index);
    const double row_count =
        entry == analysis_.GetCommonTableRowCounts().end() ? kUnknownRowCount : entry->second;
    // The rows are already on the coordinator.
    return {ApplySelectivity(row_count, conjuncts_), row_count / 10};
  }

  Estimate operator()(const Filter& filter) const {
    Conjuncts conjuncts = SplitConjuncts(filter.condition);
    conjuncts.insert(conjuncts.end(), conjuncts_.begin(), conjuncts_.end());
    return EstimateSubtree(node_.children[0], conjuncts);
  }

  Estimate operator()(const FunctionScan&) const {
    const Estimate input = EstimateChild(0);
    const double row_count = std::min(input.row_count * kUnknownRowCount, kMaxRowCount);
    return {row_count, input.cost + row_count};
  }

  Estimate operator()(const Aggregate& aggregate) const {
    const Estimate input = EstimateChild(0);
    if (aggregate.keys.empty()) return {1, input.cost};
    std::vector<ExpressionPtr> keys;
    keys.reserve(aggregate.keys.size());
    for (const ComputedColumn& key : aggregate.keys) keys.push_back(key.expression);
    const double guessed_count = std::max(input.row_count / 10, 10.0);
    return {std::min(input.row_count, CountGroups(keys).value_or(guessed_count)), input.cost};
  }

  Estimate operator()(const Distinct& distinct) const {
    const Estimate input = EstimateChild(0);
    return {std::min(input.row_count, CountGroups(distinct.keys).value_or(kMaxRowCount)),
            input.cost};
  }

  Estimate operator()(const Limit& limit) const {
    Estimate result = EstimateSubtree(node_.children[0], {});
    if (!limit.count || !limit.tie_keys.empty()) return result;
    if (limit.count->kind != ExpressionKind::kConstant) {
      result.row_count = std::min(result.row_count, kUnknownRowCount);
    } else if (!limit.count->value.IsNull()) {
      result.row_count =
          std::min<double>(result.row_count, std::max<int64_t>(1, limit.count->value.AsInteger()));
    }
    return result;
  }

  Estimate operator()(const Window&) const { return EstimateSubtree(node_.children[0], {}); }

  Estimate operator()(const Join& join) const {
    if (join.kind == JoinKind::kFull) return EstimateBothChildren({}, {});
    const Estimate left = EstimateChild(0);
    Conjuncts conjuncts = SplitConjuncts(join.condition);
    const bool has_condition = !conjuncts.empty();
    const Estimate lookup = EstimateSubtree(node_.children[1], conjuncts);
    // The right side is estimated only once, which keeps nested joins from taking exponential time.
    const Estimate whole{std::max(lookup.row_count, left.row_count),
                         std::max(lookup.cost, kLargeRowCount)};
    const bool is_sampled = HasSampledMatches(node_.children[1], analysis_);
    Estimate result = EstimateJoin(left, whole, lookup, has_condition && !is_sampled);
    if (join.kind == JoinKind::kLeft && is_sampled)
      result.row_count = std::max(result.row_count, left.row_count);
    if (join.kind == JoinKind::kAnti || join.kind == JoinKind::kSemi) {
      result.row_count = join.kind == JoinKind::kSemi && is_sampled
                             ? std::min(result.row_count, left.row_count)
                             : left.row_count;
    }
    return result;
  }

  Estimate operator()(const SetOperation& operation) const {
    const auto rename = [&](const std::vector<ColumnId>& targets) {
      Conjuncts conjuncts;
      for (const ExpressionPtr& conjunct : conjuncts_) {
        conjuncts.push_back(RenameColumns(conjunct, operation.columns, targets));
      }
      return conjuncts;
    };
    return EstimateBothChildren(rename(operation.left_columns), rename(operation.right_columns));
  }

  Estimate operator()(const auto&) const {
    if (node_.children.empty())
      return {ApplySelectivity(kUnknownRowCount, conjuncts_), kUnknownRowCount};
    return EstimateChild(0);
  }

 private:
  // Returns nothing unless statistics describe all of `keys`.
  std::optional<double> CountGroups(const std::vector<ExpressionPtr>& keys) const {
    const Statistics* statistics = analysis_.GetStatistics();
    double group_count = 1;
    for (const ExpressionPtr& key : keys) {
      const std::optional<double> count =
          statistics == nullptr ? std::nullopt : statistics->CountDistinctValues(key);
      if (!count) return std::nullopt;
      group_count *= *count;
    }
    return group_count;
  }

  Estimate EstimateSubtree(const PlanNode& node, const Conjuncts& conjuncts) const {
    if (depth_ == kMaxDepth) return {kLargeRowCount, kLargeRowCount};
    return std::visit(Estimator(node, conjuncts, analysis_, depth_ + 1), node.operation);
  }

  // Uses the conjuncts that reference only the child and outer columns.
  Estimate EstimateChild(size_t index) const {
    const PlanNode& child = node_.children[index];
    if (conjuncts_.empty()) return EstimateSubtree(child, {});
    ColumnSet other_columns = GetDefinedColumns(node_);
    for (const ColumnId column : GetDefinedColumns(child)) other_columns.erase(column);
    Conjuncts usable;
    Conjuncts others;
    for (const ExpressionPtr& conjunct : conjuncts_) {
      (Intersects(analysis_.GetReferences(conjunct), other_columns) ? others : usable)
          .push_back(conjunct);
    }
    const Estimate result = EstimateSubtree(child, usable);
    return {ApplySelectivity(result.row_count, others), result.cost};
  }

  Estimate EstimateBothChildren(const Conjuncts& left_conjuncts,
                                const Conjuncts& right_conjuncts) const {
    const Estimate left = EstimateSubtree(node_.children[0], left_conjuncts);
    const Estimate right = EstimateSubtree(node_.children[1], right_conjuncts);
    return {left.row_count + right.row_count, left.cost + right.cost};
  }

  const PlanNode& node_;
  const Conjuncts& conjuncts_;
  StatementAnalysis& analysis_;
  size_t depth_;
};

}  // namespace

Estimate EstimatePlan(const PlanNode& node, const Conjuncts& conjuncts,
                      StatementAnalysis& analysis) {
  AddPlanningWork(kNodeCreationCost);
  return std::visit(Estimator(node, conjuncts, analysis, 0), node.operation);
}

Estimate EstimateJoin(Estimate left, Estimate whole, Estimate lookup, bool has_guessed_matches) {
  left.row_count = std::max(left.row_count, 1.0);
  double row_count = std::min(left.row_count * lookup.row_count, kMaxRowCount);
  if (has_guessed_matches)
    row_count = std::min(row_count, std::max(left.row_count, whole.row_count));
  double cost = std::min(left.row_count * lookup.cost, whole.cost + left.row_count);
  // With an index, the cost stays low if the left side turns out to be small.
  if (IsIndexLookup(whole, lookup)) cost /= 2;
  return {row_count, left.cost + cost + row_count};
}

bool IsIndexLookup(Estimate whole, Estimate lookup) {
  constexpr double kMaxLookupCost = 2000;
  constexpr double kMaxLookupCostShare = 0.005;
  return lookup.cost < whole.cost &&
         lookup.cost <= std::max(kMaxLookupCost, whole.cost * kMaxLookupCostShare);
}

const TableReference* FindScannedTable(const PlanNode& node) {
  const bool is_filter = std::holds_alternative<Filter>(node.operation);
  const auto* scan = std::get_if<TableScan>(&(is_filter ? node.children[0] : node).operation);
  return scan == nullptr ? nullptr : &scan->source;
}

bool HasSampledMatches(const PlanNode& node, const StatementAnalysis& analysis) {
  const TableReference* source = FindScannedTable(node);
  const Statistics* statistics = analysis.GetStatistics();
  return source != nullptr && statistics != nullptr && statistics->FindSample(*source) != nullptr;
}

}  // namespace snapshard::sql
