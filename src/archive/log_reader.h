#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "archive/layout.h"

namespace snapshard::archive {

// Reads one group's archived entries in order. Its calls block.
class LogReader {
 public:
  // The first entry is the one after `previous_index`. Later uploads are not read.
  static Result<LogReader> Open(const GroupArchive& archive, LogIndex previous_index);

  // Of the last entry that was read.
  LogIndex GetIndex() const { return index_; }
  // Of the last entry before the first gap, or before the end of the log.
  LogIndex GetEndIndex() const { return end_index_; }
  // Returns XX001 with the missing indexes, unless the log ends at GetEndIndex().
  const Status& GetGap() const { return gap_; }

  // Returns whether the object with `index`, or one that continues it, has an accepted HistoryId.
  // Requires: GetIndex() < `index`.
  Result<bool> HasHistoryIdFrom(LogIndex index,
                                absl::FunctionRef<bool(HistoryId)> is_accepted) const;

  // Fails at GetEndIndex(). The payload is valid until the next call.
  Result<std::string_view> ReadEntry();

 private:
  LogReader(const GroupArchive& archive, LogIndex index)
      : archive_(archive), index_(index), end_index_(index) {}

  Status LoadNextObject();

  GroupArchive archive_;
  LogIndex index_;
  LogIndex end_index_;
  Status gap_;
  std::vector<IndexRange> ranges_;  // Each continues or overlaps the previous one.
  size_t loaded_count_ = 0;
  LogObject object_;  // Of ranges_[loaded_count_ - 1].
};

}  // namespace snapshard::archive
