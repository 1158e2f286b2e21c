#pragma once

#include "sql/planner/plan_builder.h"

namespace snapshard::sql {

// Adds the result of `subquery` to the rows of `plan` for which `guard`, which may be null, is
// true. `add_apply` does that with one run per row. If each run would cost round trips, and the
// subquery is a chain of joins, its tables are instead joined to batches of rows, one table after
// another.
void AddCorrelatedSubquery(PlanBuilder& builder, Subplan& plan, const Subquery& subquery,
                           const ExpressionPtr& guard, absl::FunctionRef<void(Subplan&)> add_apply);

// Adds a semi or anti join with `right`, which has the join's conditions, if that is a chain of
// joins whose every run would cost round trips. Otherwise it has no effect, and returns false.
// `add_apply` adds the join with one run for each row.
bool TryAddBatchedSemiJoin(PlanBuilder& builder, Subplan& plan, const PlanNode& right, bool is_anti,
                           absl::FunctionRef<void(Subplan&)> add_apply);

}  // namespace snapshard::sql
