#include "sql/executor/range_reader.h"

#include <algorithm>

#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

// Skipping more rows costs more than a new cursor.
constexpr size_t kMaxSkippedRowCount = 128;

}  // namespace

void RangeReader::StartRange(KeyRange range) {
  const bool is_ascending = !range.is_reverse && range.begin >= previous_end_ &&
                            (!is_shared_ || range.begin.compare(0, sizeof(StorageId), range_.begin,
                                                                0, sizeof(StorageId)) == 0);
  if (is_shared_ && !is_ascending) StopSharing();
  ascending_range_count_ = is_ascending ? ascending_range_count_ + 1 : 0;
  // A single range is the common case, and needs no copy of its end.
  if (cursor_) previous_end_ = range.end;
  if (ascending_range_count_ < required_range_count_ || shard_.RecordsReads()) {
    cursor_ = shard_.OpenCursor(std::move(range));
    return;
  }
  if (!std::exchange(is_shared_, true)) {
    cursor_ =
        shard_.OpenCursor({range.begin, range.begin.substr(0, sizeof(StorageId)) + kKeyUpperBound});
    rows_ = {};
    is_at_end_ = false;
  }
  range_ = std::move(range);
  skipped_row_count_ = 0;
}

void RangeReader::StopSharing() {
  is_shared_ = false;
  ascending_range_count_ = 0;
  // The rows that were read ahead were wasted, so each attempt waits longer.
  required_range_count_ *= 2;
}

Task<Result<std::span<const KeyValue>>> RangeReader::ReadSharedRows(size_t max_row_count) {
  const auto count_rows_before = [this](std::string_view key) -> size_t {
    return std::ranges::find_if(rows_, [&](const KeyValue& row) { return row.key >= key; }) -
           rows_.begin();
  };
  while (true) {
    const size_t skipped_row_count = count_rows_before(range_.begin);
    rows_ = rows_.subspan(skipped_row_count);
    skipped_row_count_ += skipped_row_count;
    if (!rows_.empty() || is_at_end_) break;
    if (skipped_row_count_ >= kMaxSkippedRowCount) {
      // No row of the range has been passed on: skipping ends at its first row.
      StopSharing();
      cursor_ = shard_.OpenCursor(range_);
      co_return co_await cursor_->ReadRows(max_row_count);
    }
    CO_ASSIGN_OR_RETURN(rows_, co_await cursor_->ReadRows(kMaxSkippedRowCount));
    is_at_end_ = rows_.empty();
  }
  skipped_row_count_ = 0;
  const std::span<const KeyValue> result =
      rows_.first(std::min(max_row_count, count_rows_before(range_.end)));
  rows_ = rows_.subspan(result.size());
  co_return result;
}

}  // namespace snapshard::sql
