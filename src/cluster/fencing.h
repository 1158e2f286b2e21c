#pragma once

// Keeps a command from replacing one of only two voters. See "Voters" in replication/README.md.

#include <vector>

#include "cluster/config.h"
#include "runtime/event_loop.h"

namespace snapshard::cluster {

// Makes both peers of each of `members` refuse its earlier generations. `config` has the
// successors. Fences nobody unless, within `timeout`, all those peers show that none of `members`
// is one of only two voters. Does nothing below cluster version 6, which removes no voter.
Status FenceReplacedMembers(const Config& config, const std::vector<NodeId>& members,
                            Duration timeout);

}  // namespace snapshard::cluster
