#pragma once

// Applies snapshard.max_query_memory to the computations of a session's transaction.

#include "coordinator/session/state/session_state.h"

namespace snapshard {

inline bool HasMemoryLimit(const SessionState& session) {
  return session.variables.GetValues().max_query_memory_bytes > 0;
}

// Precedes a statement's execution. Requires: the transaction has a snapshot.
Task<Status> ApplyMemoryLimit(SessionState& session);

}  // namespace snapshard
