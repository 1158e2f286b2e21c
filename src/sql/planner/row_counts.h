#pragma once

#include <map>

#include "common/node_id.h"
#include "txn/identifiers.h"

namespace snapshard::sql {

// The approximate sizes of some tables. They may be outdated.
using RowCounts = std::map<StorageId, double>;

// A smaller table counts as this large, because it can grow before its next measurement.
inline constexpr double kMinTableRowCount = 1000;

struct PlannerOptions {
  GroupId group_count = 1;
  // A query runs in parallel only if it scans a table of this size. 0 disables that.
  uint32_t min_parallel_row_count = 0;
};

}  // namespace snapshard::sql
