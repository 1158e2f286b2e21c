#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "cluster/config.h"

namespace snapshard::cluster {

struct Topology {
  int group_count = 2;
  int coordinator_count = 2;
  uint16_t first_port = 7432;
  // One loopback host takes every node, for development. Otherwise there must be at least three.
  std::vector<std::string> hosts;
  // If they are not empty, these take the managers and the coordinators in place of `hosts`.
  std::vector<std::string> manager_hosts;
  std::vector<std::string> coordinator_hosts;
  HostZones host_zones;      // Empty, or must have every host.
  std::string primary_zone;  // If it is not empty, it gets member 0 of every group.
};

// Spreads the nodes, and the first primaries (member 0), evenly over the hosts, with the members of
// a group on different hosts and in different zones. The coordinators are spread over the zones.
// Each host uses consecutive ports from first_port, SQL ports first.
Result<std::map<NodeId, NodeConfig>> PlaceNodes(const Topology& topology);

// Returns a node on `host` with the lowest ports from `first_port` that `config` leaves free there.
Result<NodeConfig> PlaceNode(const Config& config, NodeRole role, const std::string& host,
                             uint16_t first_port);

}  // namespace snapshard::cluster
