#include "sql/planner/triggers.h"

#include <ranges>

#include "sql/catalog/partitions.h"
#include "sql/catalog/triggers.h"
#include "sql/planner/foreign_keys.h"
#include "sql/routine/validation.h"

namespace snapshard::sql {
namespace {

using enum TriggerDefinition::Flag;
using Event = TriggerDefinition::Flag;
using Expressions = std::vector<ExpressionPtr>;

ExpressionPtr MakeTableRow(const PlanBuilder& builder, const TableDefinition& table,
                           std::span<const ColumnId> columns) {
  return MakeTriggerRow(table, builder.GetAnalysis().GetStatement().MakeReferences(columns));
}

ExpressionPtr ApplyGuard(const ExpressionPtr& guard, const ExpressionPtr& value,
                         const ExpressionPtr& alternative) {
  return guard == nullptr ? value : MakeConditional(guard, value, alternative);
}

// Returns the row of `values`, one per position, with NULL in the generated columns.
ExpressionPtr MakeUngeneratedRow(const TableDefinition& table, Expressions values) {
  for (ColumnPosition position = 0; position < values.size(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (column.is_generated) values[position] = MakeConstant({}, column.type);
  }
  return MakeTriggerRow(table, values);
}

// `new_values` has one element per position, or none for a deletion.
TriggerChain PlanChain(PlanBuilder& builder, const TableDefinition& table, Event event,
                       std::span<const ColumnPosition> written_positions,
                       std::span<const ColumnId> old_columns, Expressions& new_values,
                       const ExpressionPtr& guard) {
  const auto triggers = ListTriggers(table, kBefore | kRow, event, written_positions);
  if (triggers.empty()) return {};
  TriggerChain chain;
  const auto add_row = [&](ExpressionPtr value) {
    chain.push_back({builder.AddColumn("trigger_row", TypeId::kRecord), std::move(value)});
    return MakeColumn(chain.back().column, TypeId::kRecord);
  };
  const ExpressionPtr old_row =
      event == kInsert ? nullptr : MakeTableRow(builder, table, old_columns);
  ExpressionPtr row =
      add_row(event == kDelete ? old_row
                               : ApplyGuard(guard, MakeUngeneratedRow(table, new_values), old_row));
  for (const TriggerDefinition* trigger : triggers) {
    const Catalog& catalog = builder.GetCatalog();
    builder.GetPlan().triggers.observes_earlier_rows |=
        (trigger->condition != nullptr && trigger->condition->Has(Expression::kCoordinatorOnly)) ||
        !program::IsSelfContained(catalog, *catalog.Find<RoutineDefinition>(trigger->routine_id));
    ExpressionPtr new_row = event == kDelete ? nullptr : row;
    // As in PostgreSQL, only in an insertion does a trigger see assigned generated columns.
    if (event == kUpdate && trigger != triggers.front() &&
        std::ranges::any_of(table.columns, &ColumnDefinition::is_generated))
      new_row = MakeUngeneratedRow(table, ListTriggerRowValues(table, row));
    const ExpressionPtr condition = ApplyGuard(
        guard, MakeTriggerCondition(table, *trigger, old_row, new_row), MakeBoolConstant(false));
    row = add_row(MakeConditional(
        condition, MakeTriggerCall(builder.GetCatalog(), table, *trigger, event, old_row, new_row),
        row));
  }
  if (event == kDelete) return chain;
  new_values = ListTriggerRowValues(table, row);
  for (ColumnPosition position = 0; position < new_values.size(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (!column.is_generated || column.is_dropped) continue;
    new_values[position] = ReplaceColumns(
        column.default_value, [&](const Expression& input) { return new_values[input.index]; });
  }
  return chain;
}

std::vector<Event> ListEvents(const RowChange& change) {
  if (change.is_update) return {kInsert, kUpdate};
  if (!change.old_row) return {kInsert};
  return {change.new_row ? kUpdate : kDelete};
}

bool HasTransitionTable(const TableDefinition& table, Event event) {
  return std::ranges::any_of(table.triggers, [&](const TriggerDefinition& trigger) {
    return trigger.IsEnabled() && trigger.Has(event) && trigger.HasTransitionTable();
  });
}

// Plans the triggers of one modification, other than its BEFORE row triggers.
class EventPlanner {
 public:
  EventPlanner(PlanBuilder& builder, Subplan& plan, const RowChange& change)
      : builder_(builder),
        plan_(plan),
        change_(change),
        table_(*change.table),
        triggers_(builder.GetPlan().triggers),
        old_row_(MakeRowValue(change.old_row)),
        new_row_(MakeRowValue(change.new_row)) {}

  void AddTriggers() {
    if (table_.IsPartitioned()) RefusePartitionChange();
    const std::vector<Event> events = ListEvents(change_);
    for (const Event event : events) {
      AddTransitionRows(event);
      AddStatementTriggers(kBefore, event);
    }
    for (const Event event : std::views::reverse(events)) AddStatementTriggers(0, event);
    Expressions call_indexes;
    const ExpressionPtr no_index = MakeConstant({}, TypeId::kInt8);
    for (const Event event : events) {
      for (const TriggerDefinition* trigger :
           ListTriggers(table_, kRow, event, change_.written_positions)) {
        const ExpressionPtr index =
            MakeConditional(MakeTriggerCondition(table_, *trigger, old_row_, new_row_),
                            MakeBigint(AddCall(*trigger, event)), no_index);
        call_indexes.push_back(ApplyGuard(MakeEventGuard(event), index, no_index));
      }
    }
    if (call_indexes.empty()) return;
    if (!triggers_.event_buffer) triggers_.event_buffer = builder_.AddBuffer("trigger events");
    Enqueue(*triggers_.event_buffer, nullptr,
            {old_row_, new_row_, MakeRow(std::move(call_indexes))});
  }

 private:
  ExpressionPtr MakeRowValue(const std::optional<RowImage>& row) const {
    return row ? MakeTableRow(builder_, table_, row->columns) : MakeConstant({}, TypeId::kRecord);
  }

  // Returns null if all rows have that event.
  ExpressionPtr MakeEventGuard(Event event) const {
    return change_.is_update && event == kInsert ? MakeNot(change_.is_update) : change_.is_update;
  }

  void Enqueue(uint32_t buffer, const ExpressionPtr& guard, const Expressions& values) {
    builder_.Gather(plan_);
    physical::Enqueue enqueue;
    enqueue.buffer = buffer;
    enqueue.condition = guard != nullptr ? guard : MakeBoolConstant(true);
    enqueue.values = MakePositions(builder_.ComputeColumns(plan_, values));
    builder_.AddNode(plan_, std::move(enqueue));
  }

  // PostgreSQL fires the row triggers of a deletion and an insertion for such a row.
  void RefusePartitionChange() {
    const ColumnPosition position = *table_.partition_column;
    if (std::ranges::count(change_.assigned_positions, position) == 0 ||
        std::ranges::none_of(table_.triggers, [](const TriggerDefinition& trigger) {
          return trigger.IsEnabled() && trigger.Has(kRow) &&
                 trigger.flags != (kRow | kBefore | kUpdate);
        }))
      return;
    const auto make_partition_id = [&](const RowImage& row) {
      return MakePartitionAttribute(
          table_, builder_.GetAnalysis().MakeReference(row.columns[position]), TypeId::kInt8,
          [](const TableDefinition& table) { return Value::FromInteger(table.id); });
    };
    const ExpressionPtr is_moved =
        MakeComparison(Comparison::kNotEqual, make_partition_id(*change_.old_row),
                       make_partition_id(*change_.new_row));
    builder_.AddApply(
        plan_, physical::ApplyKind::kLeft,
        ApplyGuard(change_.is_update, is_moved, MakeBoolConstant(false)), [&] {
          Subplan row = builder_.MakeSingleRow();
          builder_.AddNode(
              row,
              physical::RaiseError{
                  .error = MakeError(
                      sql_state::kFeatureNotSupported,
                      R"(moving a row to another partition is not supported, because table "{}" has row triggers)",
                      table_.name)});
          return row;
        });
  }

  void AddTransitionRows(Event event) {
    if (!HasTransitionTable(table_, event)) return;
    const auto [entry, is_new] = triggers_.transition_buffers.try_emplace({table_.id, event});
    if (is_new) entry->second = builder_.AddBuffer("transition rows of " + table_.name);
    Enqueue(entry->second, MakeEventGuard(event), {old_row_, new_row_});
  }

  void AddStatementTriggers(unsigned timing, Event event) {
    TriggerPlan::StatementTrigger entry{
        .is_before = timing == kBefore,
        .action_queue = builder_.GetForeignKeyPlanner().FindCurrentActionQueue()};
    // As in PostgreSQL: INSERT, UPDATE and DELETE before the statement, and the reverse after it.
    if (!entry.action_queue && table_.id == builder_.GetAnalysis().GetStatement().merge_table_id)
      entry.merge_rank = (event == kInsert   ? 1
                          : event == kUpdate ? 2
                                             : 3) *
                         (entry.is_before ? 1 : -1);
    const auto fires_later = [&](const TriggerPlan::StatementTrigger& other) {
      return entry.merge_rank != 0 && other.merge_rank != 0 && other.is_before == entry.is_before &&
             other.merge_rank > entry.merge_rank;
    };
    auto& entries = triggers_.statement_triggers;
    for (const TriggerDefinition* trigger :
         ListTriggers(table_, timing, event, change_.written_positions)) {
      entry.call_index = AddCall(*trigger, event);
      entries.insert(std::ranges::find_if(entries, fires_later), entry);
    }
  }

  // Returns an index in TriggerPlan::calls.
  uint32_t AddCall(const TriggerDefinition& trigger, Event event) {
    const auto [entry, is_new] =
        triggers_.call_indexes.try_emplace({trigger.id, event}, triggers_.calls.size());
    if (!is_new) return entry->second;
    TriggerCall& call = triggers_.calls.emplace_back();
    call.expression =
        MakeTriggerCall(builder_.GetCatalog(), table_, trigger, event,
                        event == kInsert ? nullptr : MakeColumn(kOldRowInput, TypeId::kRecord),
                        MakeColumn(kNewRowInput, TypeId::kRecord));
    if (trigger.HasTransitionTable())
      call.transition_buffer = triggers_.transition_buffers.at({table_.id, event});
    if (trigger.is_deferrable)
      call.check = {.table_id = table_.id,
                    .key_id = trigger.id,
                    .is_initially_deferred = trigger.is_initially_deferred};
    return entry->second;
  }

  PlanBuilder& builder_;
  Subplan& plan_;
  const RowChange& change_;
  const TableDefinition& table_;
  TriggerPlan& triggers_;
  ExpressionPtr old_row_;
  ExpressionPtr new_row_;
};

}  // namespace

TriggerChain PlanBeforeInsertTriggers(PlanBuilder& builder, const TableDefinition& table,
                                      std::vector<ExpressionPtr>& values) {
  return PlanChain(builder, table, kInsert, {}, {}, values, nullptr);
}

TriggerChain PlanBeforeUpdateTriggers(PlanBuilder& builder, const TableDefinition& table,
                                      std::span<const ColumnId> old_columns,
                                      std::vector<Assignment>& assignments,
                                      const ExpressionPtr& guard) {
  if (table.triggers.empty()) return {};
  const std::vector<ColumnPosition> written_positions = ListPositions(assignments);
  Expressions values = builder.GetAnalysis().GetStatement().MakeReferences(old_columns);
  for (const Assignment& assignment : assignments) values[assignment.position] = assignment.value;
  TriggerChain chain =
      PlanChain(builder, table, kUpdate, written_positions, old_columns, values, guard);
  if (chain.empty()) return chain;
  assignments.clear();
  for (const ColumnPosition position : ListTriggerAssignedPositions(table, written_positions))
    assignments.push_back({position, values[position]});
  return chain;
}

TriggerChain PlanBeforeDeleteTriggers(PlanBuilder& builder, const TableReference& target) {
  Expressions no_values;
  return PlanChain(builder, *target.table, kDelete, {}, target.columns, no_values, nullptr);
}

void AddTriggerChain(PlanBuilder& builder, Subplan& plan, const TriggerChain& chain) {
  if (chain.empty()) return;
  builder.Gather(plan);
  builder.AddProjection(plan, {chain[0]}, nullptr);
  for (const ComputedColumn& row : std::span(chain).subspan(1)) {
    builder.AddProjection(plan, {row}, nullptr);
    // IS NOT NULL would test the fields.
    builder.AddFilter(plan, {MakeExpression({.kind = ExpressionKind::kIsDistinct,
                                             .type = TypeId::kBool,
                                             .arguments = {MakeColumn(row.column, TypeId::kRecord),
                                                           MakeConstant({}, TypeId::kRecord)}})});
  }
}

std::vector<ColumnPosition> ListPositions(std::span<const Assignment> assignments) {
  const auto positions = std::views::transform(assignments, &Assignment::position);
  return {positions.begin(), positions.end()};
}

bool HasTriggerEvents(const RowChange& change) {
  return !change.table->triggers.empty() &&
         std::ranges::any_of(ListEvents(change), [&](Event event) {
           return !ListTriggers(*change.table, kRow, event, change.written_positions).empty() ||
                  HasTransitionTable(*change.table, event);
         });
}

void AddTriggerEvents(PlanBuilder& builder, Subplan& plan, const RowChange& change) {
  EventPlanner(builder, plan, change).AddTriggers();
}

}  // namespace snapshard::sql
