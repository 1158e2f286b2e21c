#pragma once

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Precedes the `outcome` that tells the client that its locks have ended. Returns OK once other
// sessions find them free. If that is not confirmed within 5 s, it closes the connection with
// 57P01, because a lost connection promises nothing about its locks.
Task<Status> ConfirmLockReleases(SessionState& session, Status outcome);

}  // namespace snapshard
