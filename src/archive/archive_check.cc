#include "archive/archive_check.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "archive/checkpoint_verifier.h"
#include "archive/log_reader.h"
#include "archive/member_restore.h"

namespace snapshard::archive {
namespace {

class ArchiveChecker {
 public:
  explicit ArchiveChecker(const GroupArchive& manager_archive) : archive_(manager_archive) {}

  Result<std::vector<Status>> FindDefects() {
    std::vector<Status> statuses;
    ASSIGN_OR_RETURN(const auto backups, archive_.ListManifests(&statuses));
    LogIndex next_index = UINT64_MAX;
    // A defect is thus assigned to the last base backup that it affects.
    for (const Manifest& backup : backups | std::views::reverse) {
      number_ = backup.number;
      const size_t previous_count = defects_.size();
      RETURN_IF_ERROR(Record(CheckPart(archive_)));
      for (GroupId group = 0; group < backup.group_count; ++group) {
        RETURN_IF_ERROR(
            Record(CheckPart(archive_.GetDataArchive(group, backup.group_incarnations[group]))));
      }
      if (defects_.size() == previous_count) RETURN_IF_ERROR(Record(CheckSteps(next_index)));
      next_index = backup.index;
    }
    // The managers' manifest is the first object of a base backup to expire.
    ASSIGN_OR_RETURN(const auto retained, archive_.ListManifests());
    for (const auto& [number, error] : defects_) {
      if (retained.empty() || number >= retained.front().number)
        statuses.emplace_back(
            MakeError(error.code, "from base backup {}: {}", number, error.message));
    }
    return statuses;
  }

 private:
  // Returns only the errors that show no state of the archive, such as a failed connection.
  Status Record(const Status& status) {
    if (!IsDamageOrLoss(status) && !status.HasCode(sql_state::kObjectNotInPrerequisiteState))
      return status;
    if (messages_.insert(status.GetError().message).second)
      defects_.emplace_back(number_, status.GetError());
    return {};
  }
  Status CheckObject(const std::string& key) {
    return Record(ReadObjectBody(archive_.GetStore(), key).GetStatus());
  }

  Status CheckPart(const GroupArchive& archive) {
    ASSIGN_OR_RETURN(const auto part,
                     ReadObject<Manifest>(archive.GetStore(), archive.GetManifestKey(number_)));
    RETURN_IF_ERROR(CheckChunks(archive, part));
    return CheckLogAfter(archive, part);
  }

  Status CheckSteps(LogIndex last_index) {
    ASSIGN_OR_RETURN(const auto groups, CheckStepsAreRestorable(archive_, number_, last_index));
    for (const auto& [archive, first_part] : groups) {
      RETURN_IF_ERROR(CheckLogAfter(archive, first_part));
      if (first_part.number == 0) continue;
      // A later cut can follow a later part.
      ASSIGN_OR_RETURN(const auto parts, archive.ListManifests());
      for (const Manifest& part : parts) {
        if (part.number >= first_part.number && part.number <= std::max(number_, first_part.number))
          RETURN_IF_ERROR(CheckChunks(archive, part));
      }
    }
    return {};
  }

  Status CheckLogAfter(const GroupArchive& archive, const Manifest& part) {
    LogIndex& checked_index =
        checked_indexes_.try_emplace(archive.GetName(), UINT64_MAX).first->second;
    const IndexRange range{part.index + 1, checked_index};
    checked_index = std::min(checked_index, part.index);
    RETURN_IF_ERROR(CheckLog(archive, range));
    return CheckOverlappingObjects(archive, range);
  }

  Status CheckChunks(const GroupArchive& archive, const Manifest& part) {
    if (archive.IsManagerArchive()) RETURN_IF_ERROR(CheckObject(archive.GetChunkKey(part, 0)));
    CheckpointVerifier verifier;
    std::vector<std::string> chunk_keys;
    const Status status = VisitChunks(archive, part, [&](const StoredChunk& chunk) {
      verifier.AddFile(chunk.file_name);
      if (chunk.bytes.empty()) return Status();
      verifier.AddChunk(chunk.file_name, {chunk_keys.size(), chunk.offset, chunk.bytes.size(),
                                          CheckpointVerifier::ComputeChecksum(chunk.bytes)});
      chunk_keys.push_back(chunk.key);
      return Status();
    });
    if (status.IsOk()) return Record(CheckFiles(archive, chunk_keys, verifier));
    RETURN_IF_ERROR(Record(status));
    // Only the size of that chunk would tell how many follow it.
    ASSIGN_OR_RETURN(const auto keys, archive.ListChunkKeys(part.number));
    for (const std::string& key : keys) {
      if (key.starts_with(archive.GetChunkPrefix(part))) RETURN_IF_ERROR(CheckObject(key));
    }
    return {};
  }

  static Status CheckFiles(const GroupArchive& archive, const std::vector<std::string>& chunk_keys,
                           const CheckpointVerifier& verifier) {
    Status status = verifier.VerifyFiles(
        [&](const std::string& /*file_name*/, const CheckpointVerifier::Chunk& chunk) {
          return ReadObjectBody(archive.GetStore(), chunk_keys[chunk.index]);
        });
    if (!IsDamage(status)) return status;
    return MakeError(sql_state::kDataCorrupted, "the checkpoint of {} is damaged: {}",
                     archive.GetName(), status.GetError().message);
  }

  // It also reads the entry after `range`, which compares the objects on both sides of its end.
  Status CheckLog(const GroupArchive& archive, IndexRange range) {
    ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, range.first_index - 1));
    while (reader.GetIndex() <= range.last_index &&
           (reader.GetIndex() < reader.GetEndIndex() || !reader.GetGap().IsOk())) {
      const Status status = reader.ReadEntry().GetStatus();
      if (status.IsOk()) continue;
      RETURN_IF_ERROR(Record(status));
      RETURN_IF_ERROR(reader.SkipDefect());
    }
    return {};
  }

  // A reader that starts at another index can choose other ones than CheckLog().
  Status CheckOverlappingObjects(const GroupArchive& archive, IndexRange range) {
    ASSIGN_OR_RETURN(const auto objects, archive.ListLogRanges(range.first_index - 1));
    LogIndex min_later_index = UINT64_MAX;
    for (size_t index = objects.size(); index-- > 0;) {
      const IndexRange object = objects[index];
      const bool overlaps = min_later_index <= object.last_index ||
                            (index > 0 && objects[index - 1].last_index >= object.first_index);
      min_later_index = std::min(min_later_index, object.first_index);
      if (overlaps && object.first_index <= range.last_index)
        RETURN_IF_ERROR(CheckObject(archive.GetLogKey(object)));
    }
    return {};
  }

  const GroupArchive archive_;
  BackupNumber number_ = 0;                          // That is being checked.
  std::map<std::string, LogIndex> checked_indexes_;  // By group. Its later log has been read.
  std::vector<std::pair<BackupNumber, Error>> defects_;
  std::set<std::string> messages_;  // Of `defects_`.
};

}  // namespace

Result<std::vector<Status>> FindDefects(const GroupArchive& manager_archive) {
  return ArchiveChecker(manager_archive).FindDefects();
}

}  // namespace snapshard::archive
