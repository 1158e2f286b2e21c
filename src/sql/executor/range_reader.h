#pragma once

#include <memory>
#include <span>
#include <string>

#include "txn/shard_access.h"

namespace snapshard::sql {

// Reads one range after another from one table or index. While the ranges ascend and lie close
// together, as for a look-up per row of a table in the same order, one cursor serves all of them,
// unless ShardAccess::RecordsReads().
class RangeReader {
 public:
  explicit RangeReader(ShardAccess& shard) : shard_(shard) {}

  void StartRange(KeyRange range);
  // Reads from `cursor` instead of a range.
  void StartCursor(std::unique_ptr<RowCursor> cursor) {
    is_shared_ = false;
    cursor_ = std::move(cursor);
  }
  // As RowCursor::ReadRows(), for the current range.
  Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) {
    return is_shared_ ? ReadSharedRows(max_row_count) : cursor_->ReadRows(max_row_count);
  }

 private:
  static constexpr size_t kMinAscendingRangeCount = 8;

  Task<Result<std::span<const KeyValue>>> ReadSharedRows(size_t max_row_count);
  void StopSharing();

  ShardAccess& shard_;
  std::unique_ptr<RowCursor> cursor_;
  std::string previous_end_;
  size_t ascending_range_count_ = 0;
  size_t required_range_count_ = kMinAscendingRangeCount;

  // These are for a shared cursor, which runs to the end of the table.
  bool is_shared_ = false;
  KeyRange range_;
  std::span<const KeyValue> rows_;  // That it has returned, and that follow the rows passed on.
  bool is_at_end_ = false;
  size_t skipped_row_count_ = 0;  // Before the current range.
};

}  // namespace snapshard::sql
