#pragma once

// What the planner and DDL share for the checks of DEFERRABLE constraints.

#include <optional>

#include "sql/plan/plan.h"

namespace snapshard::sql {

// Returns the foreign key `id`. The deferrable unique constraint with the index `id` is described
// as a key from its columns to themselves.
std::optional<ForeignKeyDefinition> FindCheckedKey(const TableDefinition& table, ObjectId id);
inline bool IsUniqueKey(const ForeignKeyDefinition& key) {
  return key.id == key.referenced_index_id;
}

// Yields the values of `keys` that several of `rows` have.
PlanNode MakeDuplicateSearch(BoundStatement& statement, PlanNode rows,
                             std::span<const ColumnId> keys);

}  // namespace snapshard::sql
