#pragma once

// LOCK TABLE, and the advisory lock functions.

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Requires: session.block.HasSnapshot().
Task<Status> RunLockTables(SessionState& session, const sql::ast::LockTables& statement);

// Releases the session-level advisory locks.
Task<Status> UnlockAllAdvisoryLocks(SessionState& session);

void RegisterAdvisoryLockFunctions();

}  // namespace snapshard
