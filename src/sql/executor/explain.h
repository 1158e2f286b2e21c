#pragma once

#include <string>
#include <vector>

#include "sql/executor/operator.h"

namespace snapshard::sql {

// Describes the plan of a coordinator's execution, with its statistics if it collects them.
std::vector<std::string> ExplainPlan(const ExecutionState& state);

}  // namespace snapshard::sql
