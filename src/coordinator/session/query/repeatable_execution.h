#pragma once

#include <memory>

#include "common/functional.h"
#include "coordinator/session/state/session_state.h"
#include "sql/executor/execution.h"

namespace snapshard {

// Starts a READ COMMITTED statement that acquires locks. Such a statement does all its work before
// it yields a row, so the first ReadBatch() repeats it until one run's outcome is valid.
// `wait_for_tables` precedes each further `start_run`. Requires: block.HasStatementSnapshot().
Result<std::unique_ptr<sql::Execution>> StartRepeatableExecution(
    SessionState& session, Function<Result<std::unique_ptr<sql::Execution>>()> start_run,
    Function<Task<Status>()> wait_for_tables);

}  // namespace snapshard
