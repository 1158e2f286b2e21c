#pragma once

#include "cluster/config.h"
#include "common/cluster_version.h"
#include "runtime/event_loop.h"

namespace snapshard::cluster {

// Activates kMaxClusterVersion on the manager primary, and waits until every node has it. Changes
// nothing unless every node runs and supports that version. It can be repeated after any failure.
Status RaiseClusterVersion(const Config& config, Duration timeout);

}  // namespace snapshard::cluster
