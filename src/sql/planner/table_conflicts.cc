#include "sql/planner/table_conflicts.h"

#include "common/planning_work.h"
#include "sql/planner/row_changes.h"

namespace snapshard::sql {

bool AssignsUniqueKey(const Update& update) {
  RowChange change{.table = update.target.table};
  for (const Assignment& assignment : update.assignments)
    change.assigned_positions.push_back(assignment.position);
  return AssignsUniqueKey(change);
}

const TableDefinition* FindOverwrittenTable(const PlanNode& node) {
  if (const auto* update = std::get_if<Update>(&node.operation)) return update->target.table.get();
  if (const auto* deletion = std::get_if<Delete>(&node.operation))
    return deletion->target.table.get();
  const auto* insert = std::get_if<Insert>(&node.operation);
  const bool is_upsert =
      insert != nullptr && insert->on_conflict && !insert->on_conflict->assignments.empty();
  return is_upsert ? insert->target.table.get() : nullptr;
}

bool IsLockingNode(const PlanNode& node) {
  return std::holds_alternative<LockRows>(node.operation) ||
         std::holds_alternative<Insert>(node.operation) || FindOverwrittenTable(node) != nullptr;
}

bool TableConflicts::TableUse::ConflictsWith(const TableUse& other) const {
  const auto affects = [](const TableUse& writer, const TableUse& reader) {
    return reader.locks_old_rows &&
           (writer.overwrites_rows || (writer.changes_keys && reader.changes_keys));
  };
  return node != other.node && table_id == other.table_id &&
         (affects(*this, other) || affects(other, *this));
}

TableConflicts::TableConflicts(BoundStatement& statement) {
  VisitTrees(statement, [&](const PlanNode& tree) {
    std::ranges::copy(ListTableUses(tree), std::back_inserter(uses_));
    has_conflict_ = has_conflict_ || HasPendingConflict(tree);
  });
}

bool TableConflicts::SharesTable(const PlanNode& tree) const {
  return std::ranges::any_of(ListTableUses(tree), [&](const TableUse& use) {
    AddPlanningWork(uses_.size());
    return std::ranges::count(uses_, use.table_id, &TableUse::table_id) > 1;
  });
}

bool TableConflicts::HasPendingConflict(const PlanNode& tree, const PlanNode* ignored_node) const {
  return std::ranges::any_of(ListTableUses(tree), [&](const TableUse& use) {
    AddPlanningWork(uses_.size());
    return std::ranges::any_of(uses_, [&](const TableUse& other) {
      return other.node != ignored_node && use.ConflictsWith(other) &&
             !finished_nodes_.contains(other.node);
    });
  });
}

void TableConflicts::MarkFinished(const PlanNode& tree) {
  for (const TableUse& use : ListTableUses(tree)) finished_nodes_.insert(use.node);
}

std::vector<TableConflicts::TableUse> TableConflicts::ListTableUses(const PlanNode& tree) {
  std::vector<TableUse> uses;
  VisitNodes(tree, [&](const PlanNode& node) {
    const TableDefinition* overwritten_table = FindOverwrittenTable(node);
    if (const auto* locks = std::get_if<LockRows>(&node.operation)) {
      for (const LockRows::Target& target : locks->targets)
        uses.push_back({.node = &node, .table_id = target.table.table->id, .locks_old_rows = true});
    } else if (const auto* insert = std::get_if<Insert>(&node.operation)) {
      uses.push_back({.node = &node,
                      .table_id = insert->target.table->id,
                      .locks_old_rows = insert->on_conflict.has_value(),
                      .overwrites_rows = overwritten_table != nullptr,
                      .changes_keys = true});
    } else if (overwritten_table != nullptr) {
      const auto* update = std::get_if<Update>(&node.operation);
      uses.push_back({.node = &node,
                      .table_id = overwritten_table->id,
                      .locks_old_rows = true,
                      .overwrites_rows = true,
                      .changes_keys = update == nullptr || AssignsUniqueKey(*update)});
    }
  });
  return uses;
}

}  // namespace snapshard::sql
