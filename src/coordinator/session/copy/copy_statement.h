#pragma once

#include <cstdint>
#include <memory>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Runs COPY FROM STDIN or COPY TO STDOUT, and returns the row count. `copy` is the node of
// `statement`. Requires: session.block.HasSnapshot().
Task<Result<uint64_t>> RunCopy(SessionState& session, std::shared_ptr<ParsedStatement> statement,
                               const sql::ast::Copy& copy);

}  // namespace snapshard
