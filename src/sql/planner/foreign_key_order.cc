// Finds the steps of foreign keys whose events must fire in row order.

#include "common/planning_work.h"
#include "sql/planner/foreign_keys.h"

namespace snapshard::sql {
namespace {

bool HaveCommonColumn(std::span<const ColumnPosition> left, std::span<const ColumnPosition> right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

// Whether `action` can violate a constraint of `table`, other than a foreign key, when it assigns
// the columns at `positions`.
bool CanViolateConstraint(ReferentialAction action, const TableDefinition& table,
                          std::span<const ColumnPosition> positions) {
  bool is_constrained = false;
  const auto add_expression = [&](const ExpressionPtr& expression) {
    VisitExpression(*expression, [&](const Expression& part) {
      is_constrained |=
          part.kind == ExpressionKind::kColumn && std::ranges::count(positions, part.index) > 0;
    });
  };
  for (const CheckDefinition& check : table.checks) add_expression(check.condition);
  for (const ColumnDefinition& column : table.columns) {
    if (column.is_generated && column.default_value) add_expression(column.default_value);
  }
  for (const IndexDefinition& index : table.indexes)
    is_constrained |= index.is_unique && HaveCommonColumn(ListKeyPositions(index), positions);
  for (const ColumnPosition position : positions) {
    const ColumnDefinition& column = table.columns[position];
    is_constrained |=
        action != ReferentialAction::kCascade && (column.is_not_null || column.domain_id != 0);
  }
  return is_constrained;
}

}  // namespace

bool ForeignKeyPlanner::CanAffectStep(const Step& action, const Step& other) {
  if (action.kind != StepKind::kAction) return false;
  const auto changes_columns = [&](ObjectId table_id, std::span<const ColumnPosition> positions) {
    return table_id == action.key.table_id &&
           (action.DeletesRows() || HaveCommonColumn(action.key.columns, positions));
  };
  const bool changes_references = changes_columns(other.key.table_id, other.key.columns);
  const bool changes_keys =
      changes_columns(other.key.referenced_table_id, other.key.referenced_columns);
  const bool has_same_child = action.key.table_id == other.key.table_id;
  if (other.kind == StepKind::kIntermediateCheck) return has_same_child || changes_keys;
  if (action.HasSameTrigger(other)) return false;
  if (other.kind == StepKind::kRemovalCheck) {
    return changes_references || (changes_keys && !action.DeletesRows() &&
                                  other.GetAction() != ReferentialAction::kRestrict);
  }
  return has_same_child && !action.DeletesRows() &&
         (changes_references ||
          CanViolateConstraint(action.GetAction(), *action.child, action.key.columns));
}

bool ForeignKeyPlanner::CanLoseCascadedKey(const Step& cascade) const {
  return std::ranges::any_of(steps_, [&](const Step& action) {
    if (action.kind != StepKind::kAction || action.key.table_id != cascade.key.referenced_table_id)
      return false;
    // An action no longer finds a row in which one of its own columns has changed.
    const ColumnSet positions(action.key.columns.begin(), action.key.columns.end());
    return (action.DeletesRows() ||
            HaveCommonColumn(action.key.columns, cascade.key.referenced_columns)) &&
           !IsSubset(cascade.assigned_key_positions, positions);
  });
}

void ForeignKeyPlanner::FindConflicts() {
  std::vector<std::pair<const Step*, const Step*>> pending_pairs;
  const auto add_conflict = [&](Step& left, Step& right) {
    AddPlanningWork(1);
    if (!left.result.conflicting_queues.insert(right.result.queue_buffer).second) return;
    right.result.conflicting_queues.insert(left.result.queue_buffer);
    pending_pairs.emplace_back(&left, &right);
  };
  for (Step& action : steps_) {
    AddPlanningWork(steps_.size());
    for (Step& other : steps_) {
      if (other.result.is_ordered && CanAffectStep(action, other)) add_conflict(action, other);
    }
  }
  // The order of two actions is the order of the events that they queue. The events that one
  // action queues follow their own order keys.
  while (!pending_pairs.empty()) {
    const auto [left, right] = pending_pairs.back();
    pending_pairs.pop_back();
    for (Step* left_source : left->sources) {
      for (Step* right_source : right->sources) {
        if (left_source != right_source) add_conflict(*left_source, *right_source);
      }
    }
  }
  // The check of SET DEFAULT waits for its action, which need not wait for the check.
  for (Step& check : steps_) {
    if (check.kind != StepKind::kRemovalCheck || !check.result.is_ordered) continue;
    for (const Step& action : steps_) {
      if (action.kind == StepKind::kAction && action.HasSameTrigger(check))
        check.result.conflicting_queues.insert(action.result.queue_buffer);
    }
  }
}

PlanNode ForeignKeyPlanner::ExcludeDeletedReferences(const Step& check, PlanNode references,
                                                     const TableReference& child) {
  const BoundStatement& statement = builder_.GetAnalysis().GetStatement();
  for (const Step& cascade : steps_) {
    const auto can_hide_row = [&](const Step& other) {
      return other.kind == StepKind::kAction && !other.DeletesRows() &&
             other.key.table_id == cascade.key.table_id &&
             HaveCommonColumn(other.key.columns, cascade.key.columns);
    };
    if (check.is_update || !cascade.DeletesRows() || cascade.key.table_id != check.key.table_id ||
        cascade.parent->id != check.parent->id || std::ranges::any_of(steps_, can_hide_row))
      continue;
    Step event{.columns = cascade.columns, .result = {.input_buffer = cascade.result.input_buffer}};
    for (ColumnId& column : event.columns)
      column = builder_.AddColumn(statement.columns[column].name, statement.columns[column].type);
    Conjuncts conjuncts = {
        MakeComparison(cascade.key.id < check.key.id ? Comparison::kLessOrEqual : Comparison::kLess,
                       statement.MakeReference(event.columns.back()),
                       statement.MakeReference(check.columns.back()))};
    for (size_t index = 0; index < cascade.key.columns.size(); ++index) {
      conjuncts.push_back(MakeComparison(
          Comparison::kEqual, statement.MakeReference(child.columns[cascade.key.columns[index]]),
          statement.MakeReference(event.columns[index])));
    }
    references = MakeNode(Join{JoinKind::kAnti, MakeAnd(std::move(conjuncts))},
                          std::move(references), MakeQueueScan(event));
  }
  return references;
}

PhysicalNode ForeignKeyPlanner::BuildOrdering(const Step& step) {
  PlanNode events = MakeQueueScan(step);
  // An event that cannot fail is omitted, so that it does not split the runs of the actions.
  const bool is_filtered = step.kind == StepKind::kRemovalCheck;
  if (is_filtered) {
    const TableReference child = MakeTableReference(step.child);
    events = ExcludeDeletedReferences(
        step, MakeKeyJoin(step, JoinKind::kInner, std::move(events), child, step.key.columns),
        child);
  }
  Subplan plan = builder_.Build(events, {.columns = {step.columns.begin(), step.columns.end()}});
  builder_.ArrangeColumns(plan, step.columns);
  builder_.Gather(plan);
  const std::span<const ColumnId> order_key = std::span(step.columns).last(1);
  if (is_filtered) builder_.AddNode(plan, physical::Distinct{MakePositions(order_key)});
  AddSort(builder_, plan, MakeAscendingOrdering(order_key));
  return std::move(plan.node);
}

}  // namespace snapshard::sql
