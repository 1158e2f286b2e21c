#include "sql/executor/triggers.h"

#include "sql/catalog/triggers.h"
#include "sql/executor/operator.h"
#include "sql/expression/evaluator.h"
#include "txn/catalog_image.h"

namespace snapshard::sql {

Task<Status> TriggerRunner::FireBeforeTriggers(std::optional<uint32_t> action_queue) {
  for (const TriggerPlan::StatementTrigger& trigger : plan_.statement_triggers) {
    if (trigger.action_queue != action_queue || !scheduled_calls_.insert(trigger.call_index).second)
      continue;
    if (trigger.is_before) {
      CO_RETURN_IF_ERROR(co_await FireTrigger(plan_.calls[trigger.call_index], {}, {}));
    } else {
      after_statement_calls_.push_back(trigger.call_index);
    }
  }
  co_return Status();
}

Task<Status> TriggerRunner::FireAfterTriggers(std::unique_ptr<PendingChecks>* pending_checks) {
  RowBuffer events;
  if (plan_.event_buffer) events = std::exchange(state_.GetBuffer(*plan_.event_buffer).rows, {});
  for (size_t event_index = 0; event_index < events.GetRowCount(); ++event_index) {
    state_.AddWork(1);
    CO_ASSIGN_OR_RETURN(const RowView event, events.GetRow(event_index));
    for (const Value& index : event[2].AsRecord().fields) {
      if (index.IsNull()) continue;
      const TriggerCall& call = plan_.calls[index.AsInteger()];
      if (call.check && pending_checks != nullptr) {
        if (*pending_checks == nullptr) *pending_checks = std::make_unique<PendingChecks>();
        if ((*pending_checks)->IsDeferred(*call.check)) {
          (*pending_checks)->AddEvent({call, {event[0], event[1]}});
          continue;
        }
      }
      CO_RETURN_IF_ERROR(co_await FireTrigger(call, event[0], event[1]));
    }
  }
  for (const uint32_t index : after_statement_calls_)
    CO_RETURN_IF_ERROR(co_await FireTrigger(plan_.calls[index], {}, {}));
  co_return Status();
}

Task<Status> TriggerRunner::FireTrigger(const TriggerCall& call, Value old_row, Value new_row) {
  std::array<Value, kTriggerInputCount> inputs = {std::move(old_row), std::move(new_row)};
  if (call.transition_buffer) {
    auto& [old_table, new_table] = transition_tables_[*call.transition_buffer];
    if (old_table.IsNull()) {
      RowBuffer changes = std::exchange(state_.GetBuffer(*call.transition_buffer).rows, {});
      Row old_rows;
      Row new_rows;
      for (size_t index = 0; index < changes.GetRowCount(); ++index) {
        state_.AddWork(1);
        CO_ASSIGN_OR_RETURN(const RowView change, changes.GetRow(index));
        old_rows.push_back(change[0]);
        new_rows.push_back(change[1]);
      }
      old_table = Value::FromArray(std::move(old_rows));
      new_table = Value::FromArray(std::move(new_rows));
    }
    inputs[kOldTableInput] = old_table;
    inputs[kNewTableInput] = new_table;
  }
  co_return (co_await EvaluateAsync(*call.expression, inputs, state_.context)).GetStatus();
}

Task<Status> FirePendingTriggers(PendingChecks& checks, bool is_commit,
                                 const std::shared_ptr<const Catalog>& catalog,
                                 Function<Task<Status>()> update_catalog,
                                 EvaluationContext context) {
  for (size_t index = 0; index < checks.GetEventCount(); ++index) {
    AddWork(sizeof(TriggerEvent));
    const std::optional<TriggerEvent> event = checks.TakeEventIfDue(index, is_commit);
    if (!event) continue;
    CO_RETURN_IF_ERROR(co_await update_catalog());
    const DeferrableCheck& check = *event->trigger.check;
    const auto* table = catalog->Find<TableDefinition>(check.table_id);
    if (table == nullptr ||
        std::ranges::count(table->triggers, check.key_id, &TriggerDefinition::id) == 0) {
      // Only the transaction's own DDL cancels an event. Otherwise `catalog` precedes the trigger.
      if (catalog->HasUncommittedChange()) continue;
      co_return MakeConcurrentSchemaChangeError();
    }
    CO_RETURN_IF_ERROR(
        (co_await EvaluateAsync(*event->trigger.expression, event->rows, context)).GetStatus());
  }
  co_return Status();
}

}  // namespace snapshard::sql
