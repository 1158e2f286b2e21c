#include "archive/archive_end.h"

#include <algorithm>

#include "archive/log_reader.h"

namespace snapshard::archive {
namespace {

constexpr int kSampledObjectCount = 2;
// The limit of archive_interval_ms. A longer object has the backlog of an outage.
constexpr Duration kMaxUploadInterval = std::chrono::seconds(60);

bool HasCommit(std::span<const manager::Command> commands) {
  return std::ranges::any_of(commands, [](const manager::Command& command) {
    const auto* batch = std::get_if<manager::Batch>(&command);
    return batch != nullptr && !batch->commits.empty();
  });
}

// Returns the time from the first to the last step of one of the managers' objects.
Result<Duration> ReadObjectDuration(const GroupArchive& archive, IndexRange range) {
  ASSIGN_OR_RETURN(const auto object,
                   ReadObject<LogObject>(archive.GetStore(), archive.GetLogKey(range)));
  StepStopwatch stopwatch;
  for (const LogEntry& entry : object.entries) {
    if (const auto time = FindStepTime(manager::DecodeStep(entry.payload)))
      stopwatch.AddStep(*time);
  }
  return stopwatch.GetElapsedTime();
}

// Before cluster version 5, only the last objects of `steps` show it.
Result<Duration> ReadUploadInterval(const GroupArchive& archive, IndexRange steps) {
  const Result<LogHead> head = ReadObject<LogHead>(archive.GetStore(), archive.GetHeadKey());
  if (head.IsOk() && head->upload_interval_ms != 0)
    return Duration(std::chrono::milliseconds(head->upload_interval_ms));
  if (!IsDamageOrLoss(head.GetStatus())) RETURN_IF_ERROR(head.GetStatus());
  ASSIGN_OR_RETURN(auto ranges, archive.ListLogRanges(steps.first_index - 1));
  std::erase_if(ranges, [&](IndexRange range) { return range.first_index > steps.last_index; });
  Duration interval{};
  for (int count = 0; count < kSampledObjectCount && !ranges.empty(); ++count, ranges.pop_back()) {
    ASSIGN_OR_RETURN(const Duration duration, ReadObjectDuration(archive, ranges.back()));
    interval = std::max(interval, duration);
  }
  return std::min(interval, kMaxUploadInterval);
}

}  // namespace

std::optional<Timestamp> FindStepTime(std::span<const manager::Command> commands) {
  if (commands.empty()) return std::nullopt;
  const auto* bounds = std::get_if<manager::RecordRestoreBounds>(&commands.front());
  return bounds != nullptr ? std::optional(bounds->time_us) : std::nullopt;
}

void StepStopwatch::AddStep(Timestamp time) {
  if (last_time_ && time > *last_time_)
    elapsed_time_ += std::chrono::microseconds(time - *last_time_);
  last_time_ = time;
}

Status CheckIsArchiveEnd(const GroupArchive& group_archive, IndexRange missing_range,
                         IndexRange steps) {
  const GroupArchive manager_archive = group_archive.GetManagerArchive();
  ASSIGN_OR_RETURN(const Duration upload_interval, ReadUploadInterval(manager_archive, steps));
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(manager_archive, steps.first_index - 1));
  std::optional<Timestamp> commit_time;
  StepStopwatch stopwatch;
  while (reader.GetIndex() < steps.last_index) {
    ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
    const std::vector<manager::Command> commands = manager::DecodeStep(payload);
    const std::optional<Timestamp> time = FindStepTime(commands);
    if (!commit_time && HasCommit(commands)) commit_time = time;
    if (time && commit_time) stopwatch.AddStep(*time);
    if (!time || !commit_time || stopwatch.GetElapsedTime() <= kMaxUploadDelay + upload_interval)
      continue;
    Error error = group_archive.MakeGapError(missing_range);
    error.message += fmt::format(", which a commit at {} needs", FormatTimestamp(*commit_time));
    return error;
  }
  return {};
}

Result<SnapshotVersion> ReadOverdueVersion(const GroupArchive& group_archive) {
  const auto head = ReadObject<LogHead>(group_archive.GetStore(), group_archive.GetHeadKey());
  if (IsDamageOrLoss(head.GetStatus())) return SnapshotVersion{0};
  RETURN_IF_ERROR(head.GetStatus());
  return head->version;
}

Status CheckHasOverdueVersion(SnapshotVersion overdue_version, LogIndex last_index,
                              SnapshotVersion last_version) {
  if (last_version >= overdue_version) return {};
  return MakeError(sql_state::kDataCorrupted,
                   "the archive has a gap: the log of manager lacks the commits after index {}, "
                   "which the data groups have known for over {} s",
                   last_index, kMaxUploadDelay.count());
}

}  // namespace snapshard::archive
