#include "sql/planner/unique_keys.h"

#include "common/planning_work.h"
#include "sql/catalog/triggers.h"
#include "sql/planner/triggers.h"

namespace snapshard::sql {
namespace {

bool AssignsUniqueKey(const TableDefinition& table, std::span<const Assignment> assignments) {
  std::vector<ColumnPosition> positions = ListPositions(assignments);
  std::ranges::copy(ListTriggerAssignedPositions(table, positions), std::back_inserter(positions));
  return std::ranges::any_of(table.indexes, [&](const IndexDefinition& index) {
    return index.is_unique &&
           std::ranges::find_first_of(positions, ListKeyPositions(index)) != positions.end();
  });
}

bool IsKeyRemoval(const PlanNode& node, const TableDefinition& table) {
  if (const auto* deletion = std::get_if<Delete>(&node.operation))
    return deletion->target.table->id == table.id;
  if (const auto* update = std::get_if<Update>(&node.operation))
    return update->target.table->id == table.id && AssignsUniqueKey(table, update->assignments);
  const auto* insert = std::get_if<Insert>(&node.operation);
  return insert != nullptr && insert->target.table->id == table.id && insert->on_conflict &&
         AssignsUniqueKey(table, insert->on_conflict->assignments);
}

bool HasAtMostOneRow(const PlanNode& node, StatementAnalysis& analysis) {
  if (const auto* values = std::get_if<Values>(&node.operation)) return values->rows.size() <= 1;
  const auto* filter = std::get_if<Filter>(&node.operation);
  if (filter == nullptr && !std::holds_alternative<Project>(node.operation)) return false;
  const auto* scan = std::get_if<TableScan>(&node.children[0].operation);
  if (filter == nullptr || scan == nullptr) return HasAtMostOneRow(node.children[0], analysis);
  const AccessPath path =
      ChooseAccessPath(scan->source, SplitConjuncts(filter->condition), {}, analysis);
  return path.scan.is_point && !path.scan.array_index;
}

}  // namespace

InsertionTime ChooseInsertionTime(const PlanBuilder& builder, const PlanNode& modification,
                                  const TableDefinition& table) {
  for (const PlanNode* tree : builder.GetUnfinishedTrees()) {
    if (CanRemoveKeys(*tree, table, &modification)) return InsertionTime::kAfterRoot;
  }
  return IsKeyRemoval(modification, table) &&
                 !HasAtMostOneRow(modification.children[0], builder.GetAnalysis())
             ? InsertionTime::kAfterModification
             : InsertionTime::kWithRow;
}

void InsertQueuedKeys(PlanBuilder& builder, const TableDefinition& table) {
  ExecutablePlan& plan = builder.GetPlan();
  for (InsertionStep& step : std::exchange(plan.insertion_steps, {})) {
    if (step.table_id == table.id && step.follows_root) {
      plan.initial_steps.push_back({.node = std::move(step.node), .buffer = step.buffer});
    } else {
      plan.insertion_steps.push_back(std::move(step));
    }
  }
}

bool CanRemoveKeys(const PlanNode& tree, const TableDefinition& table,
                   const PlanNode* ignored_node) {
  bool is_found = false;
  VisitNodes(tree, [&](const PlanNode& node) {
    AddPlanningWork(1);
    is_found |= &node != ignored_node && IsKeyRemoval(node, table);
  });
  return is_found;
}

}  // namespace snapshard::sql
