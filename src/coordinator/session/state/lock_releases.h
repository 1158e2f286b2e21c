#pragma once

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Precedes the `outcome` that tells the client that its locks have ended. Returns OK once other
// sessions find them free. If that is not confirmed within 5 s, it closes the connection with
// 57P01, because a lost connection promises nothing about its locks. An OK `outcome` becomes 40001
// if the open transaction had to be aborted, because it has lost a link.
Task<Status> ConfirmLockReleases(SessionState& session, Status outcome);

}  // namespace snapshard
