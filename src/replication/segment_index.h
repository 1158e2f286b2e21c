#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "replication/log_format.h"

namespace snapshard::replication {

// Consecutive frames of one segment. Their entries after `last_index` have been overwritten.
struct Extent {
  Segment segment;
  uint64_t offset = 0;
  uint64_t size = 0;
  LogIndex first_index = 0;
  LogIndex last_index = 0;
};

// Maps log indexes to the durable frames that hold them, with one element per extent.
class SegmentIndex {
 public:
  // An extent ends with the frame that reaches `max_extent_size` bytes.
  explicit SegmentIndex(size_t max_extent_size) : max_extent_size_(max_extent_size) {}

  // Records a frame of `size` bytes at `offset`. It follows the previous one, or starts `segment`.
  void AddFrame(const Segment& segment, uint64_t offset, uint64_t size, LogIndex previous_index,
                LogIndex last_index);
  // Requires: the entry at `index` is in a frame.
  const Extent& FindExtent(LogIndex index) const;

  bool IsEmpty() const { return segments_.empty(); }
  // These require !IsEmpty().
  const Segment& GetFirstSegment() const { return segments_.front().segment; }
  const Segment& GetLastSegment() const { return segments_.back().segment; }
  uint64_t GetEndOffset() const { return segments_.back().end_offset; }

  // The size of the segments that may hold an entry after `index`.
  uint64_t GetSizeAfter(LogIndex index) const;
  // The highest index that the first segment may hold. Nothing if that is also the last segment.
  std::optional<LogIndex> GetFirstSegmentEnd() const;
  // Requires: GetFirstSegmentEnd() has a value.
  Segment RemoveFirstSegment();

 private:
  struct UsedSegment {
    Segment segment;
    // The first frame replaced everything after this index.
    LogIndex previous_index = 0;
    uint64_t end_offset = kSegmentHeaderSize;
  };

  size_t max_extent_size_;
  std::deque<UsedSegment> segments_;
  std::deque<Extent> extents_;
};

}  // namespace snapshard::replication
