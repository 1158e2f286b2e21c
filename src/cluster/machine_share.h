#pragma once

// The defaults that divide this machine between the nodes that the configuration places on it.

#include <cstddef>
#include <cstdint>

#include "cluster/config.h"

namespace snapshard::cluster {

uint16_t ChooseEventLoopCount(const Config& config, NodeId coordinator);
// For each loop. Clients must not take the descriptors that links and status requests need.
size_t ChooseMaxSessionCount(const Config& config, uint16_t loop_count);
// In bytes.
size_t ChooseCacheSize(const Config& config, NodeId member);

}  // namespace snapshard::cluster
