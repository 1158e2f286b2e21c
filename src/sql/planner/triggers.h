#pragma once

#include "sql/planner/row_changes.h"

namespace snapshard::sql {

// Whether AddTriggers() needs all columns of the old and the new row.
bool HasAfterRowTriggers(const RowChange& change);

// Adds the statement triggers of `change` to the plan, and queues the events of its AFTER row
// triggers. The binder adds BEFORE row triggers.
void AddTriggers(PlanBuilder& builder, Subplan& plan, const RowChange& change);

// Fails with 0A000 if a referential action on `key` would have to fire any but an AFTER row
// trigger.
Status CheckActionTriggers(const TableDefinition& child, const ForeignKeyDefinition& key,
                           bool is_deletion);

}  // namespace snapshard::sql
