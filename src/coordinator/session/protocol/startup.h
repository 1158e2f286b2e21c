#pragma once

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Negotiates TLS, authenticates the client and applies its parameters, up to but not including
// ReadyForQuery. For a cancel request it returns OK without setting identity.is_authenticated. The
// caller reports an error as FATAL. `admit_session` is called before the authentication.
Task<Status> RunStartup(SessionState& session, Function<Status()> admit_session);

}  // namespace snapshard
