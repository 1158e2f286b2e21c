#pragma once

#include "common/status.h"
#include "common/task.h"
#include "coordinator/session/host/session_host.h"
#include "coordinator/session/variables/login_counts.h"
#include "sql/catalog/definitions.h"

namespace snapshard {

// Counts a new session of `role`. Fails with 53300 if the coordinators that can be reached already
// have as many as its connection limit allows. A superuser has no limit.
Task<Result<CountedLogin>> AdmitLogin(SessionHost& host, const sql::RoleDefinition& role);

}  // namespace snapshard
