#pragma once

#include <memory>

#include "sql/executor/increment_plan.h"
#include "sql/executor/operator.h"

namespace snapshard::sql {

// Attempts one run of the fragment of `plan` as an increment. If it returns false, it has had no
// effect, and the fragment's operators must run.
Task<Result<bool>> TryIncrement(std::shared_ptr<const IncrementPlan> plan, IncrementAccess& access,
                                ExecutionState& state);

}  // namespace snapshard::sql
