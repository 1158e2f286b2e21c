#pragma once

#include "cluster/config.h"
#include "runtime/event_loop.h"

namespace snapshard::verify {

// Checks the stored data of each database under one snapshot, and prints what differs. Returns
// XX001 if anything does, or if a member has not answered for `timeout`.
Status VerifyCluster(const cluster::Config& config, Duration timeout);

}  // namespace snapshard::verify
