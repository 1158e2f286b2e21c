#pragma once

#include "coordinator/session/views/system_views.h"

namespace snapshard {

SystemView DefineStatementView();

// pg_stat_statements_reset().
Task<Result<sql::Value>> ResetStatementStatistics(const sql::FunctionCall& call);

}  // namespace snapshard
