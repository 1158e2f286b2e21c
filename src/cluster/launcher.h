#pragma once

// Starts and stops the nodes of this machine as background processes.

#include <vector>

#include "cluster/config.h"
#include "cluster/process.h"
#include "common/functional.h"
#include "runtime/event_loop.h"

namespace snapshard::cluster {

// Returns an error if a port of `node_ids` is in use, or their host is not this machine.
Status CheckPorts(const Config& config, const std::vector<NodeId>& node_ids);

// Creates the data directories of a new cluster's nodes.
Status PrepareNodes(const Config& config, const std::vector<NodeId>& node_ids);

// Starts one node, without a wait. Requires: the log directory exists.
Result<Process> StartNodeProcess(const Config& config, NodeId node_id);
// Has no effect unless the node runs on this machine.
Status SignalNode(const Config& config, NodeId node_id, int signal_number);
// Sends SIGHUP to the data nodes of this machine that `config` lacks.
Status SignalRemovedMembers(const Config& config);

// Starts those of `node_ids` that are not running, and returns when each answers or has exited. An
// exit is an error. If a node's address is not available to it, the started nodes are stopped
// again.
Status StartNodes(const Config& config, const std::vector<NodeId>& node_ids);

// Returns when CheckReadiness() succeeds.
Status WaitUntilServing(const Config& config, Duration timeout, bool needs_all_members);

// Sends `signal_number`, and SIGKILL to a node that is still running after the drain timeout.
// Returns when all have exited, with an error if a member has not finished its uploads.
Status StopNodes(const Config& config, const std::vector<NodeId>& node_ids, int signal_number);
// Drains the coordinators, then stops the other nodes: at once, unless they have an archive.
Status StopAllNodes(const Config& config);

// Sends SIGHUP to those of `node_ids` that run on this machine, and returns their number once each
// has accepted the configuration.
Result<size_t> ReloadLocalNodes(const Config& config, std::vector<NodeId> node_ids);

// Calls `check` until it returns OK, and returns its last error after `timeout`.
Status PollUntilOk(Duration timeout, Function<Status()> check);

}  // namespace snapshard::cluster
