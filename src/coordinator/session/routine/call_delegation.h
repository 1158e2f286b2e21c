#pragma once

// The coordinator's side of a delegated call. datanode/calls.md has the rules.

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Returns null unless `call` is all that its transaction does, and so may be delegated.
std::shared_ptr<CallProfile> FindCallProfile(SessionState& session, CompiledRoutine& routine,
                                             const sql::FunctionCall& call);

// Returns nothing, and has sent no request, if the call must run on the coordinator. If the data
// node declines it, the attempt fails, and the next one runs it there.
Task<Result<std::optional<sql::Value>>> TryDelegateCall(SessionState& session, ObjectId routine_id,
                                                        CallProfile& profile,
                                                        const sql::FunctionCall& call);

// Follows a call that has run on the coordinator.
void RecordCoordinatorCall(SessionState& session, CallProfile& profile, const CallTrace& trace,
                           sql::RowView inputs, const Status& outcome);

}  // namespace snapshard
