#pragma once

#include <cstdint>

#include "common/functional.h"
#include "common/node_id.h"
#include "common/status.h"
#include "files/file_system.h"
#include "rpc/network.h"
#include "runtime/event_loop.h"

namespace snapshard {

// Everything outside a node that its code may use. The binary supplies sockets, threads and files;
// the simulator supplies deterministic replacements. It outlives the node.
struct NodeEnvironment {
  EventLoop& loop;
  Network& network;
  FileSystem& file_system;
  NodeId node_id;
  uint64_t cluster_id = 0;
  GroupId group_count = 0;
  Path data_directory;
  // Ends the process after a disk error. May return, so the caller must not act afterwards.
  Function<void(const Status&)> stop_node;
};

}  // namespace snapshard
