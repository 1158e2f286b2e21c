#pragma once

#include <vector>

#include "archive/layout.h"

namespace snapshard::archive {

// Reads every object of one group that a restore from `backups` can need, and returns each defect.
// `backups` are manifests of the managers. Blocks.
std::vector<Status> CheckGroupArchive(const GroupArchive& archive,
                                      const std::vector<Manifest>& backups);

}  // namespace snapshard::archive
