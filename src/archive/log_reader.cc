#include "archive/log_reader.h"

#include <algorithm>

namespace snapshard::archive {

Result<LogReader> LogReader::Open(const GroupArchive& archive, LogIndex previous_index) {
  LogReader reader(archive, previous_index);
  RETURN_IF_ERROR(reader.FindNewObjects());
  return reader;
}

Status LogReader::FindNewObjects() {
  // The head is read first, so that the list has each object that it covers.
  std::optional<LogHead> head;
  if (needs_head_) {
    auto stored_head = FindObject<LogHead>(archive_.GetStore(), archive_.GetHeadKey());
    if (IsDamage(stored_head.GetStatus())) stored_head = std::nullopt;
    ASSIGN_OR_RETURN(head, stored_head);
  }
  ASSIGN_OR_RETURN(const std::optional<LogIndex> next_index, AddListedRanges());
  last_missing_index_ = head ? head->last_index : 0;
  // Beyond the head, a list may omit an object that was written during the call.
  if (next_index && needs_head_)
    last_missing_index_ = std::min(head ? head->last_index : UINT64_MAX, *next_index - 1);
  gap_ = {};
  if (last_missing_index_ > end_index_)
    gap_ = archive_.MakeGapError({end_index_ + 1, last_missing_index_});
  needs_head_ = next_index || !gap_.IsOk();
  return {};
}

Status LogReader::FindNewObjectsAndGap() {
  needs_head_ = true;
  return FindNewObjects();
}

Result<std::optional<LogIndex>> LogReader::AddListedRanges() {
  ASSIGN_OR_RETURN(std::vector<IndexRange> ranges, archive_.ListLogRanges(end_index_));
  std::ranges::sort(ranges, {}, &IndexRange::first_index);
  for (; loaded_count_ > 1; --loaded_count_) ranges_.pop_front();
  for (const IndexRange range : ranges) {
    if (range.last_index <= end_index_) continue;
    if (range.first_index > end_index_ + 1) return std::optional(range.first_index);
    ranges_.push_back(range);
    end_index_ = range.last_index;
  }
  return std::optional<LogIndex>();
}

Result<bool> LogReader::ConfirmHistoryFrom(LogIndex index, SnapshotVersion version,
                                           const manager::ManagerState& state) {
  if (confirmed_version_ >= version) return true;
  LogReader reader(archive_, index - 1);
  reader.ranges_.assign(std::ranges::lower_bound(ranges_, index, {}, &IndexRange::last_index),
                        ranges_.end());
  for (const IndexRange range : reader.ranges_) {
    RETURN_IF_ERROR(reader.LoadNextObject());
    // An ID that `state` lacks is a later one.
    const SnapshotVersion last_version =
        state.FindLastVersion(reader.object_.history_id).value_or(state.GetVersion());
    if (last_version >= version) {
      confirmed_version_ = last_version;
      return true;
    }
    reader.index_ = range.last_index;
  }
  return false;
}

Result<std::string_view> LogReader::ReadEntry() {
  if (index_ == end_index_) {
    RETURN_IF_ERROR(gap_);
    return MakeError(sql_state::kDataCorrupted, "the archived log of {} ends at index {}",
                     archive_.GetName(), index_);
  }
  if (loaded_count_ == 0 || index_ == ranges_[loaded_count_ - 1].last_index)
    RETURN_IF_ERROR(LoadNextObject());
  return std::string_view(
      object_.entries[++index_ - ranges_[loaded_count_ - 1].first_index].payload);
}

Status LogReader::SkipDefect() {
  const bool is_at_gap = index_ == end_index_;
  index_ = is_at_gap ? last_missing_index_ : ranges_[loaded_count_].last_index;
  while (!ranges_.empty() && ranges_.front().last_index <= index_) ranges_.pop_front();
  loaded_count_ = 0;
  if (!is_at_gap) return {};
  end_index_ = index_;
  return FindNewObjectsAndGap();
}

Status LogReader::LoadNextObject() {
  const IndexRange range = ranges_[loaded_count_];
  const std::string key = archive_.GetLogKey(range);
  ASSIGN_OR_RETURN(LogObject object, ReadObject<LogObject>(archive_.GetStore(), key));
  CHECK_EQ(object.entries.size(), range.last_index - range.first_index + 1);
  const uint64_t checksum = index_ < range.first_index
                                ? object.previous_checksum
                                : ComputeEntryChecksum(object.entries[index_ - range.first_index]);
  if (loaded_count_ > 0 && checksum != 0 &&
      checksum != ComputeEntryChecksum(object_.entries.back())) {
    return MakeError(
        sql_state::kDataCorrupted,
        "archive object {} belongs to another history than the log of {} up to index {}", key,
        archive_.GetName(), index_);
  }
  object_ = std::move(object);
  ++loaded_count_;
  return {};
}

Status CheckLogFollowsCheckpoint(const GroupArchive& archive, const Manifest& manifest) {
  ASSIGN_OR_RETURN(const LogReader reader, LogReader::Open(archive, manifest.index));
  return reader.GetGap();
}

}  // namespace snapshard::archive
