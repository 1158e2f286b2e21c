#include "sql/planner/relation_profile.h"

#include <algorithm>

#include "sql/planner/estimation.h"

namespace snapshard::sql {
namespace {

void DescribeTable(const TableReference& source, RelationProfile& profile) {
  const TableDefinition& table = *source.table;
  profile.placement = table.IsReplicated() ? Placement::kReplicated : Placement::kPartitioned;
  if (!table.IsReplicated())
    profile.distribution_columns = {source.columns[*table.distribution_column]};
  for (const IndexDefinition& index : table.indexes) {
    ColumnSet key;
    for (const IndexKey& part : index.keys) {
      if (const auto position = part.GetColumn()) key.insert(source.columns[*position]);
    }
    if (index.is_unique && !index.predicate && key.size() == index.keys.size())
      profile.unique_keys.push_back(std::move(key));
  }
}

// `keys` pairs each output column with the input column that it copies, if there is one.
void DescribeGrouping(const std::vector<std::pair<ColumnId, std::optional<ColumnId>>>& keys,
                      RelationProfile& profile) {
  const ColumnSet input_columns = std::exchange(profile.distribution_columns, {});
  profile.unique_keys.assign(1, {});
  for (const auto& [output, input] : keys) {
    profile.unique_keys[0].insert(output);
    if (input && input_columns.contains(*input)) profile.distribution_columns.insert(output);
  }
  if (profile.placement == Placement::kPartitioned && profile.distribution_columns.empty())
    profile.placement = Placement::kCoordinator;
}

// Sets the keys and the placement.
void DescribeNode(const PlanNode& node, RelationProfile& profile) {
  const auto& operation = node.operation;
  if (const auto* scan = std::get_if<TableScan>(&operation))
    return DescribeTable(scan->source, profile);
  if (std::holds_alternative<Values>(operation)) profile.placement = Placement::kReplicated;
  if (node.children.empty() || std::holds_alternative<SetOperation>(operation)) return;
  DescribeNode(node.children[0], profile);
  std::vector<std::pair<ColumnId, std::optional<ColumnId>>> keys;
  if (const auto* aggregate = std::get_if<Aggregate>(&operation)) {
    for (const ComputedColumn& key : aggregate->keys)
      keys.emplace_back(key.column, GetColumn(key.expression));
    DescribeGrouping(keys, profile);
  } else if (const auto* distinct = std::get_if<Distinct>(&operation)) {
    for (const ExpressionPtr& key : distinct->keys) {
      if (const auto column = GetColumn(key)) keys.emplace_back(*column, column);
    }
    DescribeGrouping(keys, profile);
  } else if (std::holds_alternative<FunctionScan>(operation)) {
    profile.unique_keys.clear();
  } else if (std::holds_alternative<Limit>(operation) &&
             profile.placement == Placement::kPartitioned) {
    profile.placement = Placement::kCoordinator;
    profile.distribution_columns.clear();
  }
}

}  // namespace

double RelationProfile::GetDomainSize(const ColumnSet& columns, StatementAnalysis& analysis) const {
  Conjuncts other_filters = filters;
  std::erase_if(other_filters, [&](const ExpressionPtr& filter) {
    return filter->comparison == Comparison::kEqual &&
           Intersects(analysis.GetReferences(filter), columns);
  });
  if (other_filters.size() == filters.size()) return table_row_count;
  return std::min(row_count / GetSelectivity(other_filters), table_row_count);
}

RelationProfile ProfileRelation(const PlanNode& node, Estimate estimate,
                                StatementAnalysis& analysis) {
  RelationProfile profile{.row_count = std::max(estimate.row_count, 1.0)};
  profile.table_row_count = profile.row_count;
  DescribeNode(node, profile);
  if (const auto* join = std::get_if<Join>(&node.operation))
    profile.table_row_count = std::max(profile.row_count, join->unfiltered_row_count.value_or(0));
  const TableScan* scan = FindFilteredScan(node);
  if (scan == nullptr) return profile;
  if (const auto* filter = std::get_if<Filter>(&node.operation))
    profile.filters = SplitConjuncts(filter->condition);
  profile.constant_columns =
      ChooseAccessPath(scan->source, profile.filters, {}, analysis).constant_columns;
  profile.table_row_count = EstimateTableRowCount(*scan->source.table, analysis);
  profile.row_count =
      std::clamp(profile.table_row_count * GetSelectivity(profile.filters), 1.0, profile.row_count);
  return profile;
}

bool IsMeasured(const PlanNode& node, const StatementAnalysis& analysis) {
  bool is_measured = true;
  VisitNodes(node, [&](const PlanNode& part) {
    if (const auto* scan = std::get_if<TableScan>(&part.operation))
      is_measured &= analysis.GetRowCounts().GetRowCount(scan->source.table->storage_id) > 0;
  });
  return is_measured;
}

bool AllowsBroadcast(const PlanNode& node, StatementAnalysis& analysis) {
  // The number of groups is a guess, and a side that proves too large is computed twice.
  constexpr double kMaxGroupedRowCount = 100'000;
  bool is_allowed = analysis.AllowsBroadcasts() && analysis.GetOuterColumns(node).empty();
  VisitNodes(node, [&](const PlanNode& part) {
    if (is_allowed && std::holds_alternative<Aggregate>(part.operation))
      is_allowed = EstimatePlan(part.children[0], {}, analysis).row_count <= kMaxGroupedRowCount;
  });
  return is_allowed;
}

}  // namespace snapshard::sql
