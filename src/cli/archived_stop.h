#pragma once

#include "cluster/config.h"

namespace snapshard::cli {

// Stops the nodes of this machine. Fails, also when it is repeated, while the archive may lack a
// commit that their members have acknowledged.
Status StopArchivedCluster(const cluster::Config& config);

}  // namespace snapshard::cli
