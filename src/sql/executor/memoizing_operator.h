#pragma once

// Reuses the rows of a subplan that runs once for each row, when its parameter values repeat.

#include <cstddef>
#include <cstdint>
#include <vector>

#include "sql/executor/operator.h"

namespace snapshard::sql {

// A shorter loop does not pay for the inspection of its subplan.
inline constexpr uint64_t kRunCountBeforeMemoization = 4;

// Returns null unless `node` groups or sorts rows, and its result depends only on the parameters.
// Each Restart() of the operator succeeds. Requires: only `parameter_indexes` change between its
// runs, and each run is read to its end or, if `needs_only_first_row`, to its first row.
OperatorPtr TryCreateMemoizingOperator(const PhysicalNode& node,
                                       std::vector<uint32_t> parameter_indexes,
                                       bool needs_only_first_row, ExecutionState& state);

}  // namespace snapshard::sql
