#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/config.h"
#include "common/group_view.h"
#include "net/system_event_loop.h"

namespace snapshard::cluster {

// A group's member is kPrimary, kStandby or kRecovering. A coordinator is kUp. A node that does
// not answer is kDown.
enum class NodeState : uint8_t { kDown, kRecovering, kStandby, kPrimary, kUp };

std::string_view GetStateName(NodeState state);

struct NodeStatus {
  NodeState state = NodeState::kDown;
  std::optional<pid_t> pid;
  // A member has recovered and is current, or a coordinator reaches the manager and is not slow,
  // and it is not shutting down. One failed data group must not make a load balancer drop every
  // coordinator.
  bool is_ready = false;
  std::optional<GroupView> group_view;  // Of a member, unless it runs release 0.5.0.
  bool reaches_all_groups = false;      // Of a coordinator.
  uint64_t reload_count = 0;            // The handled SIGHUP signals.
  std::string reload_error;             // Empty unless the last reload has failed.
  // The active one, and the highest that its binary supports. 0 if the node reports none.
  ClusterVersion cluster_version = 0;
  ClusterVersion max_cluster_version = 0;
};

using ClusterStatus = std::map<NodeId, NodeStatus>;

// The body of a node's /status.
std::string FormatNodeStatus(uint64_t cluster_id, NodeId node_id, const NodeStatus& status);

// Asks all the nodes in parallel, and waits 1.5 s at most.
Task<ClusterStatus> QueryStatus(SystemEventLoop& loop, const Config& config,
                                std::vector<NodeId> node_ids);
// The same for a command, which blocks. It also finds the processes of this machine that do not
// answer.
ClusterStatus QueryStatus(const Config& config, const std::vector<NodeId>& node_ids);

// Returns the primary of the group of `member`. Requires: `status` includes all its members.
std::optional<NodeId> FindPrimary(const ClusterStatus& status, NodeId member);

// The output of `snapshard cluster status`.
std::string FormatStatusJson(const Config& config, const ClusterStatus& status);
std::string FormatStatusTable(const Config& config, const ClusterStatus& status);

// Returns a file for Prometheus's file_sd_configs, with the labels node, role, group and zone.
std::string FormatPrometheusTargets(const Config& config);

}  // namespace snapshard::cluster
