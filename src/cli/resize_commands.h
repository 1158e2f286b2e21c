#pragma once

// The actions of `snapshard cluster` that change the number of data groups.

#include "cli/cluster_commands.h"

namespace snapshard::cli {

Status AddGroups(const ClusterOptions& options);
Status RemoveGroups(const ClusterOptions& options);
// Without options.group_count, it only prints the progress.
Status ResizeCluster(const ClusterOptions& options);
Status CancelResize(const ClusterOptions& options);

}  // namespace snapshard::cli
