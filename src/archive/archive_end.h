#pragma once

// The groups upload independently, so their logs end at slightly different steps. A log that ends
// much earlier than that of the managers lacks entries.

#include <span>

#include "archive/layout.h"
#include "manager/command.h"

namespace snapshard::archive {

// For how long the managers' log may continue after a commit whose writes are not archived, in
// addition to the interval between two uploads.
inline constexpr std::chrono::seconds kMaxUploadDelay{5};

// Nothing if the step's primary had no archive.
std::optional<Timestamp> FindStepTime(std::span<const manager::Command> commands);

// The first of the managers' `steps` needs `missing_range` of `group_archive`. Returns XX001,
// unless each commit among `steps` is near their end. Requires: the last of `steps` was listed
// before the group's log. Blocks.
Status CheckIsArchiveEnd(const GroupArchive& group_archive, IndexRange missing_range,
                         IndexRange steps);

}  // namespace snapshard::archive
