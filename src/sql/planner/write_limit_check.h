#pragma once

#include "sql/planner/plan_builder.h"

namespace snapshard::sql {

// `rows` is the input of `modification`, an Update or a Delete of `target`. If it scans a range
// that by the statistics may exceed the writes of a transaction on a group, makes each group first
// count its rows without locks, and fail with 54000 if they do. An estimate alone fails no
// statement.
void AddWriteLimitCheck(PlanBuilder& builder, const PlanNode& modification,
                        const TableDefinition& target, Subplan& rows);

}  // namespace snapshard::sql
