#pragma once

// The defaults that divide this machine between the nodes that the configuration places on it.

#include <cstddef>
#include <cstdint>

#include "cluster/config.h"

namespace snapshard::cluster {

// Those that the affinity mask and the CPU quota of this process allow.
size_t CountCores();
uint16_t ChooseEventLoopCount(const Config& config, NodeId coordinator);
// For each loop. Clients must not take the descriptors that links and status requests need.
// Each loop also accepts up to `excess_connection_count` connections that are not sessions.
size_t ChooseMaxSessionCount(const Config& config, uint16_t loop_count,
                             size_t excess_connection_count);
// Lowers the priority of this thread, and of those that it starts later, if it is a data node on a
// host with a coordinator and far more data nodes than cores. With equal shares of the CPU the data
// nodes would run for each message, and starve the coordinators.
void YieldCpuIfOversubscribed(const Config& config, NodeId node_id);
int ChooseScanThreadCount(const Config& config, NodeId member);
// In bytes.
size_t ChooseCacheSize(const Config& config, NodeId member);
size_t ChooseQueryMemorySize(const Config& config, NodeId node_id);

}  // namespace snapshard::cluster
