#pragma once

#include <memory>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

using RunStarter = Function<std::unique_ptr<sql::Execution>(const PlannedStatement&)>;
using RunPlanner = Function<Task<Result<std::shared_ptr<const PlannedStatement>>>()>;

// Returns the execution of a READ COMMITTED statement that acquires locks. Its first read takes all
// of them, and repeats the statement until a run counts. `plan_next_run` precedes each `start_run`
// but the first. The rows have the columns of `plan`: if DDL has removed one of them, a repetition
// fails with 40001. Requires: no other statement runs before that read.
std::unique_ptr<sql::Execution> StartRepeatableExecution(
    SessionState& session, std::shared_ptr<const PlannedStatement> plan, RunStarter start_run,
    RunPlanner plan_next_run);

}  // namespace snapshard
