#pragma once

// Decides when a modification inserts its new unique keys.

#include "sql/planner/plan_builder.h"

namespace snapshard::sql {

// A new key is inserted only after every removal that could free it, so a duplicate at that time is
// a duplicate at the end of the statement.
enum class InsertionTime : uint8_t { kWithRow, kAfterModification, kAfterRoot };

// `modification` is an Insert or an Update that `builder` is building.
InsertionTime ChooseInsertionTime(const PlanBuilder& builder, const PlanNode& modification,
                                  const TableDefinition& table);

// Makes the keys that earlier WITH queries have queued for `table` visible to the ON CONFLICT DO
// NOTHING that `builder` is building: their insertions become initial steps.
void InsertQueuedKeys(PlanBuilder& builder, const TableDefinition& table);

// Whether a node of `tree` other than `ignored_node` can remove a unique key from `table`.
bool CanRemoveKeys(const PlanNode& tree, const TableDefinition& table,
                   const PlanNode* ignored_node = nullptr);

}  // namespace snapshard::sql
