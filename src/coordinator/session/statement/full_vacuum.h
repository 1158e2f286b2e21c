#pragma once

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Runs VACUUM FULL, which commits the session's implicit transaction and starts another one.
// Requires: session.block.HasSnapshot(), and the transaction has no other statement.
Task<Status> RunFullVacuum(SessionState& session, const sql::ast::Maintenance& statement,
                           Function<Task<Status>(const sql::ast::Ddl&)> run_ddl);

}  // namespace snapshard
