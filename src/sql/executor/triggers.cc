#include "sql/executor/triggers.h"

#include "sql/catalog/catalog.h"
#include "sql/executor/operator.h"
#include "sql/expression/evaluator.h"

namespace snapshard::sql {

Task<Status> FireStatementTriggers(std::span<const ExpressionPtr> calls,
                                   const EvaluationContext& context) {
  for (const ExpressionPtr& call : calls)
    CO_RETURN_IF_ERROR((co_await EvaluateAsync(*call, {}, context)).GetStatus());
  co_return Status();
}

Task<Status> FireAfterTriggers(const TriggerPlan& plan, ExecutionState& state,
                               std::unique_ptr<PendingChecks>& pending_checks) {
  RowBuffer events;
  if (plan.event_buffer) events = std::exchange(state.GetBuffer(*plan.event_buffer).rows, {});
  for (size_t event_index = 0; event_index < events.GetRowCount(); ++event_index) {
    state.AddWork(1);
    CO_ASSIGN_OR_RETURN(const RowView event, events.GetRow(event_index));
    for (const Value& index : event[2].AsRecord().fields) {
      if (index.IsNull()) continue;
      const RowTrigger& trigger = plan.after_row[index.AsInteger()];
      if (trigger.check && pending_checks == nullptr)
        pending_checks = std::make_unique<PendingChecks>();
      if (trigger.check && pending_checks->IsDeferred(*trigger.check)) {
        pending_checks->AddEvent({trigger, {event[0], event[1]}});
      } else {
        CO_RETURN_IF_ERROR(
            (co_await EvaluateAsync(*trigger.call, event, state.context)).GetStatus());
      }
    }
  }
  co_return co_await FireStatementTriggers(plan.after_statement, state.context);
}

Task<Status> FirePendingTriggers(PendingChecks& checks, bool is_commit,
                                 const std::shared_ptr<const Catalog>& catalog,
                                 EvaluationContext context) {
  for (size_t index = 0; index < checks.GetEventCount(); ++index) {
    AddWork(sizeof(TriggerEvent));
    const std::optional<TriggerEvent> event = checks.TakeEventIfDue(index, is_commit);
    if (!event) continue;
    const DeferrableCheck& check = *event->trigger.check;
    const auto* table = catalog->Find<TableDefinition>(check.table_id);
    if (table == nullptr ||
        std::ranges::count(table->triggers, check.key_id, &TriggerDefinition::id) == 0)
      continue;
    CO_RETURN_IF_ERROR(
        (co_await EvaluateAsync(*event->trigger.call, event->rows, context)).GetStatus());
  }
  co_return Status();
}

}  // namespace snapshard::sql
