#pragma once

// Divides the work of a fragment on one group by ranges of keys.

#include <optional>
#include <span>

#include "sql/executor/physical_plan.h"
#include "sql/planner/row_counts.h"

namespace snapshard::sql {

// Whether `scan` reads the table's own rows, without a key condition.
bool ReadsWholeTable(const physical::Scan& scan);

// Whether the result of `call` is the same for every order of its rows.
bool IgnoresRowOrder(const physical::Aggregate::Call& call);

// Whether `node`, which has one child, may run separately on any parts of its input, if the order
// of the whole result is irrelevant.
bool CommutesWithUnion(const PhysicalNode& node);

// Returns a position at which `node` yields the column `input_position` of its input row unchanged.
std::optional<Position> FindOutputPosition(const PhysicalNode& node, Position input_position);

// If the result of the fragment `root` is the union of its results for disjoint ranges of keys,
// gives its scans `task_range`, and returns the node that finds the bounds, without a range count.
// `needs_order` tells whether the consumer of `root` relies on the order of its rows.
std::optional<physical::SampleKeys> SplitScans(PhysicalNode& root, bool needs_order,
                                               const std::vector<ExpressionPtr>& task_range,
                                               const RowCounts& row_counts);

// Returns the size of the largest table that the fragment `root` reads whole, or 1.
double CountScannedRows(const PhysicalNode& root, const RowCounts& row_counts);

// Each task of a join may read a side of at most this size, if the other is much larger.
inline bool IsWorthRepeating(double row_count, double other_row_count) {
  constexpr double kMaxRowCount = 50'000;
  return row_count <= kMaxRowCount && 8 * row_count <= other_row_count;
}

}  // namespace snapshard::sql
