#pragma once

#include "cli/cluster_commands.h"

namespace snapshard::cli {

// `snapshard cluster recover-group`.
Status RecoverGroup(const ClusterOptions& options);

}  // namespace snapshard::cli
