#pragma once

// The groups upload independently, so their logs end at slightly different steps. A log that ends
// much earlier than another one lacks entries.

#include <span>

#include "archive/layout.h"
#include "manager/command.h"

namespace snapshard::archive {

// For how long the managers' log may continue after a commit whose writes are not archived, in
// addition to the interval between two uploads.
inline constexpr std::chrono::seconds kMaxUploadDelay{5};

// Nothing if the step's primary had no archive.
std::optional<Timestamp> FindStepTime(std::span<const manager::Command> commands);

// Measures the time that consecutive steps span. A clock that is set back does not reduce it.
class StepStopwatch {
 public:
  void AddStep(Timestamp time);
  Duration GetElapsedTime() const { return elapsed_time_; }

 private:
  std::optional<Timestamp> last_time_;
  Duration elapsed_time_{};
};

// The first of the managers' `steps` needs `missing_range` of `group_archive`. Returns XX001,
// unless each commit among `steps` is near their end. Requires: the last of `steps` was listed
// before the group's log. Blocks.
Status CheckIsArchiveEnd(const GroupArchive& group_archive, IndexRange missing_range,
                         IndexRange steps);

// Returns the version of a commit that the archive must have by now, according to the head of a
// data group, or 0. Blocks.
Result<SnapshotVersion> ReadOverdueVersion(const GroupArchive& group_archive);
// Returns XX001 if the steps up to the end of the archive, at `last_index` and `last_version`, lack
// that commit. Requires: `overdue_version` was read before the logs were listed.
Status CheckHasOverdueVersion(SnapshotVersion overdue_version, LogIndex last_index,
                              SnapshotVersion last_version);

}  // namespace snapshard::archive
