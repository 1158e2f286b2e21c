#pragma once

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Runs a function, a procedure or a DO block. `call` is as in sql/catalog/routine_calls.h.
Task<Result<sql::Value>> CallRoutine(SessionState& session, const sql::FunctionCall& call);

}  // namespace snapshard
