#pragma once

#include <set>

#include "common/functional.h"
#include "sql/executor/pending_checks.h"

namespace snapshard::sql {

class Catalog;
class ExecutionState;

// The triggers that an execution fires before and after its writes.
struct TriggerPlan {
  struct StatementTrigger {
    uint32_t call_index = 0;
    bool is_before = false;
    // If it is set, the trigger fires only if the DeferredStep with this `queue_buffer` runs.
    std::optional<uint32_t> action_queue;
    int merge_rank = 0;  // For a clause of MERGE: those with a lower rank fire first.
  };

  std::vector<TriggerCall> calls;
  std::vector<StatementTrigger> statement_triggers;
  // Its rows have the old row, the new row, and a record of indexes in `calls` and NULLs.
  std::optional<uint32_t> event_buffer;
  // A BEFORE row trigger may depend on the writes or calls for the earlier rows.
  bool observes_earlier_rows = false;

  // These are by an ID and a TriggerDefinition::Flag.
  std::map<std::pair<ObjectId, uint8_t>, uint32_t> call_indexes;  // By trigger and event.
  // By table and event. Their rows have the old row and the new row.
  std::map<std::pair<ObjectId, uint8_t>, uint32_t> transition_buffers;
};

// Fires the TriggerPlan of one execution.
class TriggerRunner {
 public:
  TriggerRunner(const TriggerPlan& plan, ExecutionState& state) : plan_(plan), state_(state) {}

  // Fires the BEFORE statement triggers of the statement or of a referential action, and schedules
  // its AFTER statement triggers. Each fires once per execution.
  Task<Status> FireBeforeTriggers(std::optional<uint32_t> action_queue);
  // Moves the deferred events to `pending_checks`, which it creates on demand.
  Task<Status> FireAfterTriggers(std::unique_ptr<PendingChecks>* pending_checks);

 private:
  Task<Status> FireTrigger(const TriggerCall& call, Value old_row, Value new_row);

  const TriggerPlan& plan_;
  ExecutionState& state_;
  std::set<uint32_t> scheduled_calls_;
  std::vector<uint32_t> after_statement_calls_;
  std::map<uint32_t, std::pair<Value, Value>> transition_tables_;  // Old and new, by buffer.
};

// Fires the events that are no longer deferred, or with `is_commit` all, including those that they
// add. `update_catalog` precedes each event, and may replace `catalog`: a routine can have added
// the event under a later catalog than that of its calling statement.
Task<Status> FirePendingTriggers(PendingChecks& checks, bool is_commit,
                                 const std::shared_ptr<const Catalog>& catalog,
                                 Function<Task<Status>()> update_catalog,
                                 EvaluationContext context);

}  // namespace snapshard::sql
