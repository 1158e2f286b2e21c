#pragma once

// The actions of `snapshard cluster` on a whole host.

#include "cli/cluster_commands.h"

namespace snapshard::cli {

Status RunAgent(const ClusterOptions& options);
Status DrainHost(const ClusterOptions& options);
Status DeclareHostLost(const ClusterOptions& options);
Status ActivateHost(const ClusterOptions& options);

}  // namespace snapshard::cli
