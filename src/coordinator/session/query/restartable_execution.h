#pragma once

#include <memory>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

using ExecutionStarter = Function<std::unique_ptr<sql::Execution>(const PlannedStatement&)>;
using RestartPlanner = Function<Task<Result<std::shared_ptr<const PlannedStatement>>>()>;

// Returns the execution of a READ COMMITTED statement that acquires locks. Its first read takes all
// of them, and restarts the statement until its result counts. `plan_restart` precedes each
// `start_execution` but the first. The rows have the columns of `plan`: if DDL has removed one of
// them, a restart fails with 40001. Requires: no other statement runs before that read.
std::unique_ptr<sql::Execution> StartRestartableExecution(
    SessionState& session, std::shared_ptr<const PlannedStatement> plan,
    ExecutionStarter start_execution, RestartPlanner plan_restart);

}  // namespace snapshard
