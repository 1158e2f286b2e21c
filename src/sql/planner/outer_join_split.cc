#include "sql/planner/outer_join_split.h"

#include "sql/planner/estimation.h"
#include "sql/planner/predicate_pushdown.h"

namespace snapshard::sql {
namespace {

// Both trees are planned, and can contain further splits.
constexpr size_t kMaxNodeCount = 32;
// Fewer right rows are cheaper to send than to scan a second time.
constexpr double kMinRightRowCount = 5000;

// Whether `node` handles each row of its first child by itself.
bool IsPerRow(const PlanNode& node) {
  if (const auto* join = std::get_if<Join>(&node.operation))
    return join->kind != JoinKind::kRight && join->kind != JoinKind::kFull;
  return std::holds_alternative<Filter>(node.operation) ||
         std::holds_alternative<Project>(node.operation);
}

bool IsReplicated(const PlanNode& root) {
  bool is_replicated = true;
  VisitNodes(root, [&](const PlanNode& node) {
    const auto* scan = std::get_if<TableScan>(&node.operation);
    is_replicated &= scan != nullptr
                         ? scan->source.table->IsReplicated()
                         : IsPerRow(node) || std::holds_alternative<Values>(node.operation);
  });
  return is_replicated;
}

// Returns the columns of the right side of the join `node` that its condition references.
ColumnSet GetRightKeys(const PlanNode& node, StatementAnalysis& analysis) {
  const ColumnSet right_columns = GetDefinedColumns(node.children[1]);
  ColumnSet keys;
  for (const ColumnId column : analysis.GetReferences(std::get<Join>(node.operation).condition)) {
    if (right_columns.contains(column)) keys.insert(column);
  }
  return keys;
}

bool IsSplittable(const PlanNode& node, StatementAnalysis& analysis) {
  const auto* join = std::get_if<Join>(&node.operation);
  if (join == nullptr || join->kind != JoinKind::kLeft || !join->condition ||
      analysis.HasCorrelatedSubquery(join->condition) || !IsReplicated(node.children[0])) {
    return false;
  }
  const PlanNode& right = node.children[1];
  const Conjuncts conjuncts = SplitConjuncts(join->condition);
  const Estimate whole = EstimatePlan(right, {}, analysis);
  return whole.row_count >= kMinRightRowCount && !IsReplicated(right) &&
         !IsIndexLookup(whole, EstimatePlan(right, conjuncts, analysis)) &&
         !Intersects(analysis.GetOuterColumns(right), GetDefinedColumns(node.children[0])) &&
         !GetRightKeys(node, analysis).empty() &&
         std::ranges::all_of(
             conjuncts, [](const ExpressionPtr& entry) { return IsUniformWithinGroups(*entry); });
}

// Returns `input` with NULL for the columns of `right`, and adds those to `null_columns`.
PlanNode PadRows(PlanNode input, const PlanNode& right, ColumnSet& null_columns,
                 StatementAnalysis& analysis) {
  Project padding;
  for (const ColumnId column : GetDefinedColumns(right)) {
    padding.columns.push_back({column, MakeConstant({}, analysis.MakeReference(column)->type)});
    null_columns.insert(column);
  }
  return MakeNode(std::move(padding), std::move(input));
}

// Returns the rows of `node` that stem from the unmatched rows of `join_node`, which is below it.
// `null_columns` receives columns that are NULL in all of them.
PlanNode MakeUnmatchedRows(const PlanNode& node, const PlanNode& join_node, ColumnSet& null_columns,
                           StatementAnalysis& analysis) {
  const auto* join = std::get_if<Join>(&node.operation);
  if (&node == &join_node) {
    Aggregate distinct_keys;
    for (const ColumnId column : GetRightKeys(node, analysis))
      distinct_keys.keys.push_back({column, analysis.MakeReference(column)});
    return PadRows(MakeNode(Join{JoinKind::kAnti, join->condition}, node.children[0],
                            MakeNode(std::move(distinct_keys), node.children[1])),
                   node.children[1], null_columns, analysis);
  }
  PlanNode input = MakeUnmatchedRows(node.children[0], join_node, null_columns, analysis);
  if (join == nullptr) return MakeNode(node.operation, std::move(input));
  if (join->kind == JoinKind::kLeft && join->condition &&
      RejectsNulls(*join->condition, null_columns)) {
    return PadRows(std::move(input), node.children[1], null_columns, analysis);
  }
  return MakeNode(*join, std::move(input), node.children[1]);
}

}  // namespace

std::vector<PlanNode> SplitReplicatedOuterJoin(const PlanNode& input, StatementAnalysis& analysis) {
  const PlanNode* join_node = &input;
  size_t depth = 0;
  for (; !IsSplittable(*join_node, analysis); join_node = &join_node->children[0]) {
    if (!IsPerRow(*join_node) || ++depth == kMaxNodeCount) return {};
  }
  size_t node_count = 0;
  VisitNodes(input, [&](const PlanNode&) { ++node_count; });
  if (node_count > kMaxNodeCount || HasSideEffects(input) || DependsOnRowOrder(input)) return {};

  ColumnSet null_columns;
  std::vector<PlanNode> parts = {input,
                                 MakeUnmatchedRows(input, *join_node, null_columns, analysis)};
  PlanNode* matched = &parts[0];
  for (; depth > 0; --depth) matched = &matched->children[0];
  std::get<Join>(matched->operation).kind = JoinKind::kInner;
  return parts;
}

}  // namespace snapshard::sql
