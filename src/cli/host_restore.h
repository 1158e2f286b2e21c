#pragma once

#include <vector>

#include "archive/restore_plan.h"
#include "cluster/config.h"

namespace snapshard::cli {

// Creates the data directories of the members among `node_ids`, in parallel. It refuses a member
// that has a store or a log, and gives none of them one unless all are complete. It completes
// a call that was interrupted.
Status RestoreMembers(const cluster::Config& config, const std::vector<NodeId>& node_ids,
                      archive::ObjectStore& store, const archive::RestorePlan& plan);

}  // namespace snapshard::cli
