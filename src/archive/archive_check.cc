#include "archive/archive_check.h"

#include <algorithm>
#include <ranges>

#include "archive/log_reader.h"
#include "archive/member_restore.h"

namespace snapshard::archive {
namespace {

// Checks the log from the backup on, up to just after `checked_index`, which it then lowers.
Status CheckBackup(const GroupArchive& archive, BackupNumber number, LogIndex& checked_index) {
  ASSIGN_OR_RETURN(const auto manifest,
                   ReadObject<Manifest>(archive.GetStore(), archive.GetManifestKey(number)));
  RETURN_IF_ERROR(
      VisitChunks(archive, manifest, [](const auto&... /*chunk*/) { return Status(); }));
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, manifest.index));
  const LogIndex last_index = std::exchange(checked_index, manifest.index);
  while (reader.GetIndex() <= last_index) {
    if (reader.GetIndex() == reader.GetEndIndex()) return reader.GetGap();
    RETURN_IF_ERROR(reader.ReadEntry().GetStatus());
  }
  return {};
}

}  // namespace

std::vector<Status> CheckGroupArchive(const GroupArchive& archive,
                                      const std::vector<Manifest>& backups) {
  std::vector<Status> defects;
  LogIndex checked_index = UINT64_MAX;
  for (const Manifest& backup : backups | std::views::reverse) {
    const Status status = CheckBackup(archive, backup.number, checked_index);
    if (status.IsOk()) continue;
    defects.emplace_back(MakeError(status.GetError().code, "from base backup {}: {}", backup.number,
                                   status.GetError().message));
  }
  return defects;
}

}  // namespace snapshard::archive
