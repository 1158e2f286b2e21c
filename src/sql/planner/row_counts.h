#pragma once

#include <map>

#include "common/node_id.h"
#include "txn/identifiers.h"
#include "txn/row_size_limits.h"

namespace snapshard::sql {

// The approximate sizes of some tables. They may be outdated.
using RowCounts = std::map<StorageId, double>;

// A smaller table counts as this large, because it can grow before its next measurement.
inline constexpr double kMinTableRowCount = 1000;

struct PlannerOptions {
  // Whether statistics choose the indexes of a table. A small one can grow before its next sample,
  // so it keeps those that the guesses choose.
  bool IsLarge(double row_count) const {
    return row_count > kMinTableRowCount ||
           (min_parallel_row_count > 0 && row_count >= min_parallel_row_count);
  }

  GroupId group_count = 1;
  // A query runs in parallel only if it scans a table of this size. 0 disables that.
  uint32_t min_parallel_row_count = 0;
  int64_t max_write_count = kMaxBufferedRowCount;  // That a group accepts from a transaction.
};

}  // namespace snapshard::sql
