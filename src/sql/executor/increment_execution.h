#pragma once

#include <memory>

#include "sql/executor/increment_plan.h"
#include "sql/executor/operator.h"

namespace snapshard::sql {

// Attempts one run of the fragment of `plan` as increments. If it returns false, the fragment's
// operators must run, for all rows but those of ExecutionState::incremented_keys.
Task<Result<bool>> TryIncrement(std::shared_ptr<const IncrementPlan> plan, IncrementAccess& access,
                                ExecutionState& state);

}  // namespace snapshard::sql
