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

// Sends the requests of the started `portal` if later statements can overlap it. Returns whether
// the next one may start now.
bool StartRequests(SessionState& session, Portal& portal);

// Starts `portal`, whose predecessor has sent its last request, unless its plan does not allow that
// or it fails. Returns whether the next one may start now.
bool StartEarly(SessionState& session, Portal& portal, bool is_last_statement);

// Returns true once `session.sending_statement` has sent its last request, so that the next one may
// start. Returns false if it fails, or as soon as the current `portal` has its result.
Task<bool> WaitForLastRequest(SessionState& session, const Portal& portal);

}  // namespace snapshard
