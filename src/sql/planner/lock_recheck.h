#pragma once

// Plans a cursor that locks all of its rows before it returns the first one.

#include "sql/planner/plan_builder.h"

namespace snapshard::sql {

// Returns the LockRows node below the Project and Limit nodes at `root`, or null.
const PlanNode* FindOutermostLocks(const PlanNode& root);

// Whether a LIMIT with a count applies to that node. Requires: it exists.
bool HasLimitAboveLocks(const PlanNode& root);

// Builds the input of a rechecked LockRows node on the coordinator. It reads beyond `request.limit`
// only to replace omitted rows.
Subplan BuildContinuableInput(PlanBuilder& builder, const PlanNode& node, const Request& request);

// A plan with ExecutablePlan::recheck_parameter uses one of these.

// Without a LIMIT: returns the root, which reads the stored result of the whole statement.
PhysicalNode BuildRecheckingRoot(PlanBuilder& builder);
// Reads `locked_rows` up to `limit` in an initial step, and beyond it only to replace omitted rows.
Subplan BuildRecheckBelowLimit(PlanBuilder& builder, Subplan locked_rows, const LockRows& locks,
                               const RowLimit& limit);

}  // namespace snapshard::sql
