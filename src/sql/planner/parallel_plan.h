#pragma once

#include "sql/executor/executable_plan.h"
#include "sql/planner/row_counts.h"

namespace snapshard::sql {

// Puts a physical::Parallel above each largest subtree of `plan` that can run in tasks, and that
// reads a large table. It does not change a plan that acquires locks.
void ParallelizePlan(ExecutablePlan& plan, const RowCounts& row_counts,
                     const PlannerOptions& options);

}  // namespace snapshard::sql
