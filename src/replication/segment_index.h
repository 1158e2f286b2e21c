#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "replication/log_format.h"

namespace snapshard::replication {

// Consecutive frames of one segment. Their entries after `last_index` have been overwritten.
// One of size 0 is a gap: a start has found no valid frame with its entries.
struct Extent {
  Segment segment;
  uint64_t offset = 0;
  uint64_t size = 0;
  LogIndex first_index = 0;
  LogIndex last_index = 0;
};

// A frame without its entries.
struct FrameBounds {
  static FrameBounds FromWrite(uint64_t number, const LogWrite& write) {
    return {number, write.is_reset, write.previous, write.GetLastPosition()};
  }

  uint64_t number = 0;
  bool is_reset = false;
  LogPosition previous;
  LogPosition last;
};

// What a file must hold to replace a segment.
struct SegmentOutline {
  Segment segment;
  uint64_t first_frame_number = 0;
  uint64_t frame_count = 0;
  LogIndex first_index = 0;  // It exceeds last.index if all entries have been overwritten.
  LogPosition last;
};

// Maps log indexes to the durable frames that hold them, with one element per extent.
class SegmentIndex {
 public:
  // An extent ends with the frame that reaches `max_extent_size` bytes.
  explicit SegmentIndex(size_t max_extent_size) : max_extent_size_(max_extent_size) {}

  // Records a frame of `size` bytes at `offset`. It follows the previous one, or starts `segment`.
  void AddFrame(const Segment& segment, uint64_t offset, uint64_t size, const FrameBounds& frame);
  // Records that `segment` should continue with the entries of `frame`, but has lost them.
  void AddGap(const Segment& segment, const FrameBounds& frame) { AddFrame(segment, 0, 0, frame); }
  std::vector<Extent> ListGaps() const;
  // Requires: the entry at `index` is in a frame.
  const Extent& FindExtent(LogIndex index) const;

  // Each later entry is in an extent. An empty log returns the highest index.
  LogIndex GetBaseIndex() const { return base_index_; }
  void DiscardThrough(LogIndex index) { base_index_ = std::max(base_index_, index); }

  // Whether `segment` has been neither removed nor replaced.
  bool HasSegment(const Segment& segment) const;
  // Returns the first segment from that of the entry at `index` on whose last entry no later frame
  // has overwritten. Returns nothing if that is the last segment.
  std::optional<SegmentOutline> FindReplaceableSegment(LogIndex index) const;
  // `replacement` has one segment, which matches its outline.
  void ReplaceSegment(const SegmentIndex& replacement);
  // The lowest number after that of the segment before `number`. Unreadable files may lie between.
  uint64_t FindFirstNumberBefore(uint64_t number) const;
  // Records that a start has failed to read a block of file `number`, and of no earlier one.
  void SetFirstUnreadableNumber(uint64_t number) { first_unreadable_number_ = number; }
  // Whether the files may have the entries of a gap after all.
  bool HasUnreadableFiles() const { return first_unreadable_number_ != UINT64_MAX; }

  // Describes the segments that end at or before `last_index`, which must be committed. It omits
  // those with a gap, an overwritten entry, or a change of the term or the voters in `log`.
  std::vector<SegmentSummary> SummarizeSegments(const RaftLog& log, LogIndex last_index) const;

  bool IsEmpty() const { return segments_.empty(); }
  // These require !IsEmpty().
  const Segment& GetFirstSegment() const { return segments_.front().segment; }
  const Segment& GetLastSegment() const { return segments_.back().segment; }
  uint64_t GetEndOffset() const { return segments_.back().end_offset; }

  uint64_t GetTotalSize() const { return total_size_; }
  // The size of the segments that may hold an entry after `index`.
  uint64_t GetSizeAfter(LogIndex index) const;
  // The highest index that the first segment may hold. Nothing if that is also the last segment.
  std::optional<LogIndex> GetFirstSegmentEnd() const;
  // Requires: GetFirstSegmentEnd() has a value.
  Segment RemoveFirstSegment();

 private:
  struct UsedSegment {
    Segment segment;
    // The first frame replaced everything after this position.
    LogPosition previous;
    uint64_t first_frame_number = 0;
    uint64_t end_offset = kSegmentHeaderSize;
  };

  // These return the first element whose segment has at least this number.
  std::deque<UsedSegment>::const_iterator FindSegment(uint64_t number) const;
  std::deque<Extent>::const_iterator FindFirstExtent(uint64_t number) const;

  size_t max_extent_size_;
  LogIndex base_index_ = UINT64_MAX;
  uint64_t first_unreadable_number_ = UINT64_MAX;
  uint64_t total_size_ = 0;  // The sum of the end offsets of segments_.
  std::deque<UsedSegment> segments_;
  std::deque<Extent> extents_;
};

}  // namespace snapshard::replication
