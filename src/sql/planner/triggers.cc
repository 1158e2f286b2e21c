#include "sql/planner/triggers.h"

#include "sql/catalog/triggers.h"
#include "sql/planner/foreign_keys.h"

namespace snapshard::sql {
namespace {

using Trigger = TriggerDefinition;

std::vector<Trigger::Flag> ListEvents(const RowChange& change) {
  if (change.is_update) return {Trigger::kInsert, Trigger::kUpdate};
  return {!change.old_row   ? Trigger::kInsert
          : !change.new_row ? Trigger::kDelete
                            : Trigger::kUpdate};
}

std::vector<const Trigger*> ListFiredTriggers(const RowChange& change, unsigned timing,
                                              Trigger::Flag event) {
  return ListTriggers(
      *change.table, timing, event,
      change.written_positions.empty() ? change.assigned_positions : change.written_positions);
}

}  // namespace

bool HasAfterRowTriggers(const RowChange& change) {
  return !change.table->triggers.empty() &&
         std::ranges::any_of(ListEvents(change), [&](Trigger::Flag event) {
           return !ListFiredTriggers(change, Trigger::kRow, event).empty();
         });
}

void AddTriggers(PlanBuilder& builder, Subplan& plan, const RowChange& change) {
  const TableDefinition& table = *change.table;
  const Catalog& catalog = builder.GetForeignKeyPlanner().GetCatalog();
  TriggerPlan& triggers = builder.GetPlan().triggers;
  const auto make_row = [&](const std::optional<RowImage>& row) {
    return row ? MakeTriggerRow(table,
                                builder.GetAnalysis().GetStatement().MakeReferences(row->columns))
               : MakeConstant({}, TypeId::kRecord);
  };
  const ExpressionPtr old_row = make_row(change.old_row);
  const ExpressionPtr new_row = make_row(change.new_row);
  const size_t first_after_index = triggers.after_statement.size();
  std::vector<ExpressionPtr> call_indexes;
  for (const Trigger::Flag event : ListEvents(change)) {
    // Several parts of a statement fire a statement trigger only once.
    const auto add_call = [&](const Trigger& trigger, std::vector<ExpressionPtr>& calls,
                              size_t index) {
      const ExpressionPtr call = MakeTriggerCall(catalog, table, trigger, event, nullptr, nullptr);
      if (std::ranges::any_of(calls, [&](const ExpressionPtr& other) { return *other == *call; }))
        return false;
      calls.insert(calls.begin() + index, call);
      return true;
    };
    for (const Trigger* trigger : ListFiredTriggers(change, Trigger::kBefore, event))
      add_call(*trigger, triggers.before_statement, triggers.before_statement.size());
    // After an upsert, those of UPDATE come first.
    for (size_t index = first_after_index;
         const Trigger* trigger : ListFiredTriggers(change, 0, event)) {
      if (add_call(*trigger, triggers.after_statement, index)) ++index;
    }
    for (const Trigger* trigger : ListFiredTriggers(change, Trigger::kRow, event)) {
      const ExpressionPtr no_index = MakeConstant({}, TypeId::kInt8);
      ExpressionPtr index = MakeConditional(MakeTriggerCondition(table, *trigger, old_row, new_row),
                                            MakeBigint(std::ssize(triggers.after_row)), no_index);
      if (change.is_update)
        index = MakeConditional(
            event == Trigger::kUpdate ? change.is_update : MakeNot(change.is_update), index,
            no_index);
      call_indexes.push_back(std::move(index));
      RowTrigger& added = triggers.after_row.emplace_back();
      added.call =
          MakeTriggerCall(catalog, table, *trigger, event,
                          event == Trigger::kInsert ? nullptr : MakeColumn(0, TypeId::kRecord),
                          MakeColumn(1, TypeId::kRecord));
      if (trigger->is_deferrable)
        added.check = {.table_id = table.id,
                       .key_id = trigger->id,
                       .is_initially_deferred = trigger->is_initially_deferred};
    }
  }
  if (call_indexes.empty()) return;
  if (!triggers.event_buffer) triggers.event_buffer = builder.AddBuffer("trigger events");
  builder.Gather(plan);
  physical::Enqueue enqueue;
  enqueue.buffer = *triggers.event_buffer;
  enqueue.condition = MakeBoolConstant(true);
  enqueue.values = MakePositions(
      builder.ComputeColumns(plan, std::array{old_row, new_row, MakeRow(std::move(call_indexes))}));
  builder.AddNode(plan, std::move(enqueue));
}

Status CheckActionTriggers(const TableDefinition& child, const ForeignKeyDefinition& key,
                           bool is_deletion) {
  for (const unsigned timing :
       std::array<unsigned, 3>{0, Trigger::kBefore, Trigger::kBefore | Trigger::kRow}) {
    const auto triggers =
        ListTriggers(child, timing, is_deletion ? Trigger::kDelete : Trigger::kUpdate, key.columns);
    if (!triggers.empty()) {
      return MakeError(
          sql_state::kFeatureNotSupported,
          R"(a referential action cannot fire trigger "{}", which is not an AFTER row trigger)",
          triggers[0]->name);
    }
  }
  return {};
}

}  // namespace snapshard::sql
