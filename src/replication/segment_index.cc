#include "replication/segment_index.h"

#include <algorithm>

#include "common/check.h"

namespace snapshard::replication {

void SegmentIndex::AddFrame(const Segment& segment, uint64_t offset, uint64_t size,
                            LogIndex previous_index, LogIndex last_index) {
  if (IsEmpty() || GetLastSegment().number != segment.number) {
    segments_.push_back({segment, previous_index});
  }
  segments_.back().end_offset = offset + size;

  while (!extents_.empty() && extents_.back().first_index > previous_index) extents_.pop_back();
  if (!extents_.empty()) {
    Extent& extent = extents_.back();
    if (extent.segment.number == segment.number && extent.offset + extent.size == offset &&
        extent.last_index == previous_index && extent.size < max_extent_size_) {
      extent.size += size;
      extent.last_index = last_index;
      return;
    }
    extent.last_index = std::min(extent.last_index, previous_index);
  }
  extents_.push_back({segment, offset, size, previous_index + 1, last_index});
}

const Extent& SegmentIndex::FindExtent(LogIndex index) const {
  const auto extent = std::ranges::lower_bound(extents_, index, {}, &Extent::last_index);
  CHECK(extent != extents_.end() && extent->first_index <= index);
  return *extent;
}

uint64_t SegmentIndex::GetSizeAfter(LogIndex index) const {
  uint64_t size = 0;
  for (auto segment = segments_.rbegin(); segment != segments_.rend(); ++segment) {
    size += segment->end_offset;
    if (segment->previous_index <= index) break;
  }
  return size;
}

std::optional<LogIndex> SegmentIndex::GetFirstSegmentEnd() const {
  if (segments_.size() < 2) return std::nullopt;
  return segments_[1].previous_index;
}

Segment SegmentIndex::RemoveFirstSegment() {
  const Segment segment = segments_.front().segment;
  segments_.pop_front();
  while (!extents_.empty() && extents_.front().segment.number == segment.number) {
    extents_.pop_front();
  }
  return segment;
}

}  // namespace snapshard::replication
