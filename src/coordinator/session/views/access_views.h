#pragma once

// The views of the scans and writes of each table and index.

#include "coordinator/session/views/system_views.h"

namespace snapshard {

SystemView DefineTableAccessView();
SystemView DefineIndexAccessView();

// pg_stat_reset().
Task<Result<sql::Value>> ResetAccessCounts(const sql::FunctionCall& call);

}  // namespace snapshard
