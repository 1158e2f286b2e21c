#pragma once

// Sends the writes of a pipeline or of a simple query before their turn, so that they share one
// round trip to the data nodes.
//
// The session still handles every message in order, and finds such a statement's portal already
// started, so results and errors keep their order. Any error rolls the transaction back, and with
// it the statements that were started early.

#include <cstddef>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Every reply wakes every waiting execution of its transaction, so the cost is quadratic in this.
inline constexpr size_t kMaxEarlyStatementCount = 64;

// Returns whether the statements after the started `portal` may start now. If so, the portal's
// requests have been sent.
bool SendRequestsAtOnce(SessionState& session, Portal& portal);

// Starts `portal`, whose predecessor has sent its requests, unless its plan does not allow that or
// it fails. Returns whether another one may follow.
bool StartEarly(SessionState& session, Portal& portal, bool is_last_statement);

}  // namespace snapshard
