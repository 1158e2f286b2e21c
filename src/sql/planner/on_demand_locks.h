#pragma once

// Analyses for a cursor or portal that locks each row when it is fetched.

#include "sql/executor/executable_plan.h"

namespace snapshard::sql {

// Whether one run of `node` yields at most one row, on all groups together.
bool YieldsAtMostOneRow(const PhysicalNode& node);

// Stops the operators between the locks and the result from reading ahead. If one must, sets
// ExecutablePlan::buffers_locked_rows.
void PreventReadAhead(ExecutablePlan& plan);

}  // namespace snapshard::sql
