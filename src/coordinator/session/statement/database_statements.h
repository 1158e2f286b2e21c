#pragma once

#include "coordinator/session/statement/utility_statements.h"

namespace snapshard {

// Fails unless a CREATE or DROP DATABASE is the only statement of its transaction. For the latter,
// it waits for the end of that database's sessions. Has no effect for other statements.
Task<Status> PrepareDatabaseChange(SessionState& session, const sql::ast::Ddl& statement,
                                   StatementPosition position);

}  // namespace snapshard
