#pragma once

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Runs or resumes the job of `portal`, whose statement is an ast::RunJob. Requires: the session is
// in an implicit transaction that has a snapshot and no other statement.
Task<Status> RunBatchJob(SessionState& session, Portal& portal);

}  // namespace snapshard
