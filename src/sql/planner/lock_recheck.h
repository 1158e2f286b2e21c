#pragma once

// Plans a cursor that locks all of its rows before it returns the first one.

#include "sql/planner/plan_builder.h"

namespace snapshard::sql {

// Returns the LockRows node below the Project and Limit nodes at `root`, or null.
const PlanNode* FindOutermostLocks(const PlanNode& root);

// Whether `statement` writes nothing, and has one LockRows node, whose rows reach the result
// through projections, filters, limits and WITH queries with one reader.
bool StreamsLockedRows(const BoundStatement& statement);
// Replaces the scans of those WITH queries by their plans. It must follow the predicate pushdown,
// which would change which rows are locked. Requires: StreamsLockedRows().
void InlineLockingQueries(BoundStatement& statement);
// False if the nodes above the locks have both a limit and a volatile condition, which must not run
// twice. Requires: InlineLockingQueries() has run.
bool CanRecheckRows(StatementAnalysis& analysis);

// Whether a second run of `input` yields the same rows, and ContinueAfterLimit recognizes them.
bool CanRepeatInput(const PlanBuilder& builder, const PlanNode& input, const ColumnSet& columns);
// Builds the input of a LockRows node on the coordinator. It reads beyond `request.limit`
// only to replace omitted rows.
Subplan BuildContinuableInput(PlanBuilder& builder, const PlanNode& node, const Request& request);

// Returns the root of a plan with ExecutablePlan::recheck_parameter, and adds the initial step that
// locks its rows. Requires: CanRecheckRows().
PhysicalNode BuildRecheckingRoot(PlanBuilder& builder);
// Makes `locked_rows` the producer of ExecutablePlan::locked_rows_buffer, and reads that buffer.
Subplan BuildRecheckBelowLimit(PlanBuilder& builder, Subplan locked_rows, const LockRows& locks);

}  // namespace snapshard::sql
