#pragma once

#include <vector>

#include "archive/layout.h"

namespace snapshard::archive {

// Reads every object that a restore from a retained base backup can need, and plans those restores.
// Returns each defect. Objects that expire meanwhile are none. Blocks.
Result<std::vector<Status>> FindDefects(const GroupArchive& manager_archive);

}  // namespace snapshard::archive
