#pragma once

#include "sql/plan/plan.h"

namespace snapshard::sql {

// Orders the modifying WITH queries and the locking clauses by their first reads. Sets
// `preceding_modifications`, `following_modifications`, and each `on_demand_prerequisites`,
// `precedes_modification` and `follows_update`, and marks the scans whose rows are interleaved.
// The two lists also have the locking WITH queries that must run between two modifications.
// Requires: right joins have become left joins.
void OrderModifications(BoundStatement& statement);

}  // namespace snapshard::sql
