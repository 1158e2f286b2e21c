#pragma once

#include "sql/planner/row_changes.h"

namespace snapshard::sql {

// The BEFORE row triggers of a modification: the row that the first one receives, and the result of
// each. Empty without such triggers.
using TriggerChain = std::vector<ComputedColumn>;

// These make `values` and `assignments` read the last row of the chain. A row for which `guard` is
// not true passes it without a call.
TriggerChain PlanBeforeInsertTriggers(PlanBuilder& builder, const TableDefinition& table,
                                      std::vector<ExpressionPtr>& values);
TriggerChain PlanBeforeUpdateTriggers(PlanBuilder& builder, const TableDefinition& table,
                                      std::span<const ColumnId> old_columns,
                                      std::vector<Assignment>& assignments,
                                      const ExpressionPtr& guard = nullptr);
TriggerChain PlanBeforeDeleteTriggers(PlanBuilder& builder, const TableReference& target);
// Calls the triggers, and drops the rows for which one returns NULL.
void AddTriggerChain(PlanBuilder& builder, Subplan& plan, const TriggerChain& chain);

std::vector<ColumnPosition> ListPositions(std::span<const Assignment> assignments);

// Whether AddTriggerEvents() needs all columns of the old and the new row.
bool HasTriggerEvents(const RowChange& change);
// Adds the statement triggers of `change` to the plan, and queues its rows for its AFTER row
// triggers and transition tables.
void AddTriggerEvents(PlanBuilder& builder, Subplan& plan, const RowChange& change);

}  // namespace snapshard::sql
