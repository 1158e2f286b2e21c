#pragma once

// The defaults that divide this machine between the nodes that the configuration places on it.

#include <cstddef>
#include <cstdint>

#include "cluster/config.h"

namespace snapshard::cluster {

uint16_t ChooseEventLoopCount(const Config& config, NodeId coordinator);
// In bytes.
size_t ChooseCacheSize(const Config& config, NodeId member);

}  // namespace snapshard::cluster
