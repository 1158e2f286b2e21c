#pragma once

// A statement's generic plan holds for all parameter values, and is the one on whose properties a
// session acts. A variant is planned with statistics and with the values of one execution. It runs
// in place of the generic plan in each execution with similar values.

#include <memory>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Returns the plan to run for `prepared` with `parameters`: a stored variant, a new one, or the
// generic plan. Requires: `prepared.plan` is valid.
Task<Result<std::shared_ptr<const sql::ExecutablePlan>>> ChoosePlanVariant(
    SessionState& session, const PreparedStatement& prepared, sql::RowView parameters);

// ANALYZE of the tables with `storage_ids`, or of all tables if it is empty.
Task<Status> DiscardStatistics(SessionState& session, std::vector<StorageId> storage_ids);

}  // namespace snapshard
