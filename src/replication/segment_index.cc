#include "replication/segment_index.h"

#include <algorithm>
#include <iterator>

#include "common/check.h"

namespace snapshard::replication {

void SegmentIndex::AddFrame(const Segment& segment, uint64_t offset, uint64_t size,
                            const FrameBounds& frame) {
  const LogIndex previous_index = frame.previous.index;
  const LogIndex last_index = frame.last.index;
  if (frame.is_reset || previous_index < base_index_) base_index_ = previous_index;
  if (IsEmpty() || GetLastSegment().number != segment.number) {
    segments_.push_back({segment, frame.previous, frame.number});
    total_size_ += segments_.back().end_offset;
  }
  total_size_ += offset + size - segments_.back().end_offset;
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

std::vector<Extent> SegmentIndex::ListGaps() const {
  std::vector<Extent> gaps;
  std::ranges::copy_if(extents_, std::back_inserter(gaps), [](const Extent& extent) {
    return extent.size == 0 && extent.first_index <= extent.last_index;
  });
  return gaps;
}

std::deque<SegmentIndex::UsedSegment>::const_iterator SegmentIndex::FindSegment(
    uint64_t number) const {
  return std::ranges::lower_bound(segments_, number, {},
                                  [](const UsedSegment& used) { return used.segment.number; });
}

std::deque<Extent>::const_iterator SegmentIndex::FindFirstExtent(uint64_t number) const {
  return std::ranges::lower_bound(extents_, number, {},
                                  [](const Extent& extent) { return extent.segment.number; });
}

bool SegmentIndex::HasSegment(const Segment& segment) const {
  const auto used = FindSegment(segment.number);
  return used != segments_.end() && used->segment.salt == segment.salt;
}

std::optional<SegmentOutline> SegmentIndex::FindReplaceableSegment(LogIndex index) const {
  for (auto used = FindSegment(FindExtent(index).segment.number); used + 1 != segments_.end();
       ++used) {
    const UsedSegment& next = used[1];
    if (FindFirstExtent(next.segment.number)->first_index != next.previous.index + 1) continue;
    return SegmentOutline{
        .segment = used->segment,
        .first_frame_number = used->first_frame_number,
        .frame_count = std::max(next.first_frame_number, used->first_frame_number + 1) -
                       used->first_frame_number,
        .first_index =
            std::max(FindFirstExtent(used->segment.number)->first_index, base_index_ + 1),
        .last = next.previous};
  }
  return std::nullopt;
}

void SegmentIndex::ReplaceSegment(const SegmentIndex& replacement) {
  const uint64_t number = replacement.GetFirstSegment().number;
  UsedSegment& replaced = segments_[FindSegment(number) - segments_.cbegin()];
  total_size_ += replacement.total_size_ - replaced.end_offset;
  replaced = replacement.segments_.front();
  extents_.insert(extents_.erase(FindFirstExtent(number), FindFirstExtent(number + 1)),
                  replacement.extents_.begin(), replacement.extents_.end());
}

uint64_t SegmentIndex::FindFirstNumberBefore(uint64_t number) const {
  const auto used = FindSegment(number);
  return used == segments_.begin() ? std::min(number, first_unreadable_number_)
                                   : std::prev(used)->segment.number + 1;
}

std::vector<SegmentSummary> SegmentIndex::SummarizeSegments(const RaftLog& log,
                                                            LogIndex last_index) const {
  std::vector<SegmentSummary> summaries;
  for (size_t position = 0; position + 1 < segments_.size(); ++position) {
    const UsedSegment& used = segments_[position];
    const UsedSegment& next = segments_[position + 1];
    if (next.previous.index > last_index || next.previous.index <= used.previous.index ||
        !log.Contains(next.previous) ||
        log.GetRunStartIndex(next.previous.index) > used.previous.index) {
      continue;
    }
    SegmentSummary summary{used.segment.number, used.segment.salt, used.first_frame_number,
                           next.first_frame_number - 1, used.previous};
    uint64_t offset = kSegmentHeaderSize;
    LogIndex index = used.previous.index;
    for (auto extent = FindFirstExtent(summary.number);
         extent != extents_.end() && extent->segment.number == summary.number &&
         extent->offset == offset && extent->first_index == index + 1;
         ++extent) {
      summary.extents.emplace_back(extent->size, extent->last_index);
      offset += extent->size;
      index = extent->last_index;
      // AddFrame() would merge it with a next one, which follows an overwritten entry.
      if (extent->size < max_extent_size_) break;
    }
    if (offset == used.end_offset && index == next.previous.index && log.Contains(used.previous))
      summaries.push_back(std::move(summary));
  }
  return summaries;
}

uint64_t SegmentIndex::GetSizeAfter(LogIndex index) const {
  uint64_t size = 0;
  for (auto segment = segments_.rbegin(); segment != segments_.rend(); ++segment) {
    size += segment->end_offset;
    if (segment->previous.index <= index) break;
  }
  return size;
}

std::optional<LogIndex> SegmentIndex::GetFirstSegmentEnd() const {
  if (segments_.size() < 2) return std::nullopt;
  return segments_[1].previous.index;
}

Segment SegmentIndex::RemoveFirstSegment() {
  const Segment segment = segments_.front().segment;
  total_size_ -= segments_.front().end_offset;
  segments_.pop_front();
  DiscardThrough(segments_.front().previous.index);
  first_unreadable_number_ = std::max(first_unreadable_number_, GetFirstSegment().number);
  while (!extents_.empty() && extents_.front().segment.number == segment.number) {
    extents_.pop_front();
  }
  return segment;
}

}  // namespace snapshard::replication
