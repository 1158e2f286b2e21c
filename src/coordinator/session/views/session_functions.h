#pragma once

namespace snapshard {

// Registers the SQL functions that read or change the session, its transaction or other sessions.
// Idempotent and thread-safe.
void RegisterSessionFunctions();

}  // namespace snapshard
