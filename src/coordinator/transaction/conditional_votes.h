#pragma once

#include "common/status.h"
#include "common/task.h"
#include "coordinator/transaction/attempt.h"
#include "txn/session_protocol.h"

namespace snapshard::coordinator {

// Each function requires that all participants of `attempt` have voted.

// Whether the attempt has taken over or passed on a lock.
bool IsInChain(const Attempt& attempt);
// Returns the conditions of the votes whose prepares are not known to be replicated.
session_protocol::VoteConditions ListVoteConditions(const Attempt& attempt);
// Returns OK once there is none, or fails after an interrupt or the loss of such a vote's link.
Task<Status> WaitForVoteConditions(const Attempt& attempt, WaitContext& context);

}  // namespace snapshard::coordinator
