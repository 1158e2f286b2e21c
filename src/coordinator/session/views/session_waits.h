#pragma once

// For which lock, and for whom, each session waits.

#include <map>
#include <set>
#include <span>

#include "coordinator/session/state/session_state.h"
#include "sql/functions/function.h"

namespace snapshard {

struct SessionWait {
  std::string_view event;  // As pg_stat_activity.wait_event, for the type Lock.
  std::set<int32_t> blocker_process_ids;
};

// Returns the waits by process ID. It omits the row locks of a group that takes over 1 s to answer.
Task<Result<std::map<int32_t, SessionWait>>> CollectWaits(
    SessionState& session, std::span<const SessionActivity> activities);

// pg_blocking_pids().
Task<Result<sql::Value>> ListBlockingProcesses(const sql::FunctionCall& call);

}  // namespace snapshard
