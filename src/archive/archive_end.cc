#include "archive/archive_end.h"

#include <algorithm>

#include "archive/archive_options.h"
#include "archive/log_reader.h"

namespace snapshard::archive {
namespace {

bool HasCommit(std::span<const manager::Command> commands) {
  return std::ranges::any_of(commands, [](const manager::Command& command) {
    const auto* batch = std::get_if<manager::Batch>(&command);
    return batch != nullptr && !batch->commits.empty();
  });
}

Result<Duration> ReadUploadInterval(const GroupArchive& archive) {
  const Result<LogHead> head = ReadObject<LogHead>(archive.GetStore(), archive.GetHeadKey());
  if (head.IsOk() && head->upload_interval_ms != 0)
    return Duration(std::chrono::milliseconds(head->upload_interval_ms));
  if (!IsDamageOrLoss(head.GetStatus())) RETURN_IF_ERROR(head.GetStatus());
  return ArchiveOptions().upload_interval;
}

}  // namespace

std::optional<Timestamp> FindStepTime(std::span<const manager::Command> commands) {
  if (commands.empty()) return std::nullopt;
  const auto* bounds = std::get_if<manager::RecordRestoreBounds>(&commands.front());
  return bounds != nullptr ? std::optional(bounds->time_us) : std::nullopt;
}

Status CheckIsArchiveEnd(const GroupArchive& group_archive, IndexRange missing_range,
                         IndexRange steps) {
  const GroupArchive manager_archive = group_archive.GetManagerArchive();
  ASSIGN_OR_RETURN(const Duration upload_interval, ReadUploadInterval(manager_archive));
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(manager_archive, steps.first_index - 1));
  std::optional<Timestamp> commit_time;
  while (reader.GetIndex() < steps.last_index) {
    ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
    const std::vector<manager::Command> commands = manager::DecodeStep(payload);
    const std::optional<Timestamp> time = FindStepTime(commands);
    if (!commit_time && HasCommit(commands)) commit_time = time;
    if (!time || !commit_time ||
        std::chrono::microseconds(*time - *commit_time) <= kMaxUploadDelay + upload_interval)
      continue;
    Error error = group_archive.MakeGapError(missing_range);
    error.message += fmt::format(", which a commit at {} needs", FormatTimestamp(*commit_time));
    return error;
  }
  return {};
}

}  // namespace snapshard::archive
