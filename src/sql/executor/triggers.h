#pragma once

#include "sql/executor/pending_checks.h"

namespace snapshard::sql {

class Catalog;
struct ExecutionState;

// The triggers that an execution fires before and after its writes.
struct TriggerPlan {
  bool IsEmpty() const {
    return before_statement.empty() && after_row.empty() && after_statement.empty();
  }

  std::vector<ExpressionPtr> before_statement;
  std::vector<RowTrigger> after_row;
  std::vector<ExpressionPtr> after_statement;
  // Its rows have the old row, the new row, and a record of indexes in `after_row` and NULLs.
  std::optional<uint32_t> event_buffer;
};

Task<Status> FireStatementTriggers(std::span<const ExpressionPtr> calls,
                                   const EvaluationContext& context);

// Moves the deferred events to `pending_checks`, which it creates on demand.
Task<Status> FireAfterTriggers(const TriggerPlan& plan, ExecutionState& state,
                               std::unique_ptr<PendingChecks>& pending_checks);

// Fires the events that are no longer deferred, or with `is_commit` all, including those that they
// add.
Task<Status> FirePendingTriggers(PendingChecks& checks, bool is_commit,
                                 const std::shared_ptr<const Catalog>& catalog,
                                 EvaluationContext context);

}  // namespace snapshard::sql
