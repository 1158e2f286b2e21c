#pragma once

#include <memory>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Returns the execution of a READ COMMITTED statement that acquires locks. Its first read takes all
// of them, and repeats the statement until a run counts. `refresh_plan` precedes each `start_run`
// but the first. Requires: no other statement runs before that read.
std::unique_ptr<sql::Execution> StartRepeatableExecution(
    SessionState& session, Function<std::unique_ptr<sql::Execution>()> start_run,
    Function<Task<Status>()> refresh_plan);

}  // namespace snapshard
