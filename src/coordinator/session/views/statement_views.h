#pragma once

#include "coordinator/session/views/system_views.h"

namespace snapshard {

SystemView DefineStatementView();

// pg_stat_statements_reset().
Task<Result<sql::Value>> ResetStatementStatistics(const sql::FunctionCall& call);

// Warns of each unreachable coordinator, and of the `consequence`.
Task<Result<SessionReply>> QueryAllCoordinators(SessionState& session, SessionRequest::Kind kind,
                                                std::string_view consequence);

}  // namespace snapshard
