#pragma once

#include "common/task.h"
#include "replication/replicated_log.h"

namespace snapshard::cli {

// Logs the peers for which the member waits, once it has had no primary for 5 s, and then every
// minute and whenever they change. It never ends.
Task<> LogPeerWaits(NodeEnvironment& environment, const ReplicatedLog& log);

}  // namespace snapshard::cli
