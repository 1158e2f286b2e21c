#pragma once

#include <optional>

#include "sql/plan/plan.h"

namespace snapshard::sql {

// `x NOT IN (subquery)` runs on the coordinator, which receives every row for it. If `statement`
// only filters one table that way, returns a copy in which each subquery is a kSmallArray, so that
// the groups can test their rows. The copy is valid only if none of those arrays is NULL.
// Requires: `statement` is normalized.
std::optional<BoundStatement> BroadcastNotInLists(const BoundStatement& statement);

}  // namespace snapshard::sql
