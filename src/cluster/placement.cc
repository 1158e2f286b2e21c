#include "cluster/placement.h"

#include <set>

namespace snapshard::cluster {
namespace {

class PortAllocator {
 public:
  explicit PortAllocator(uint16_t first_port) : first_port_(first_port) {}

  void Reserve(const NodeConfig& node) {
    for (const uint16_t port : node.GetPorts()) reserved_addresses_.insert({node.host, port});
  }

  Result<uint16_t> Allocate(const std::string& host) {
    int& port = next_ports_.try_emplace(host, first_port_).first->second;
    for (; port <= UINT16_MAX; ++port) {
      if (!reserved_addresses_.contains({host, static_cast<uint16_t>(port)})) return port++;
    }
    return MakeError(sql_state::kInvalidParameterValue,
                     "the nodes of host {} need more ports than {} to 65535", host, first_port_);
  }

  Status AllocateNodePorts(NodeConfig& node) {
    ASSIGN_OR_RETURN(node.port, Allocate(node.host));
    ASSIGN_OR_RETURN(node.metrics_port, Allocate(node.host));
    return {};
  }

 private:
  uint16_t first_port_;
  std::map<std::string, int> next_ports_;
  std::set<Address> reserved_addresses_;
};

Status CheckHosts(const std::vector<std::string>& hosts) {
  std::set<std::string_view> distinct_hosts;
  for (const std::string& host : hosts) {
    if (!IsValidHost(host)) {
      return MakeError(sql_state::kInvalidParameterValue,
                       "invalid host {:?}: expected a host name or an IP address, without a port",
                       host);
    }
    if (!distinct_hosts.insert(host).second) {
      return MakeError(sql_state::kInvalidParameterValue, "host {} is listed twice", host);
    }
  }
  return {};
}

Status CheckTopology(const Topology& topology) {
  for (const auto* hosts :
       {&topology.hosts, &topology.manager_hosts, &topology.coordinator_hosts}) {
    RETURN_IF_ERROR(CheckHosts(*hosts));
  }
  const bool is_local = topology.hosts.size() == 1 && IsLoopbackHost(topology.hosts.front());
  if ((topology.hosts.size() >= kMemberCount || is_local) &&
      (topology.manager_hosts.empty() || topology.manager_hosts.size() == kMemberCount)) {
    return {};
  }
  return MakeError(sql_state::kInvalidParameterValue,
                   "each member of a group needs its own host: expected at least {0} hosts, and "
                   "none or {0} manager hosts",
                   kMemberCount);
}

// Assigns the members of consecutive groups to consecutive hosts.
class HostRotation {
 public:
  explicit HostRotation(const std::vector<std::string>& hosts) : hosts_(hosts) {}

  void PlaceGroup(NodeId group, std::map<NodeId, NodeConfig>& nodes) {
    // When the host count is a multiple of three, every round starts its groups on the same
    // hosts, so the members are rotated to move member 0.
    const size_t shift = hosts_.size() % kMemberCount == 0 ? position_ / hosts_.size() : 0;
    for (const NodeId member : GetGroupMembers(group)) {
      nodes[member].host =
          hosts_[(position_ + (member.index + shift) % kMemberCount) % hosts_.size()];
    }
    position_ += kMemberCount;
  }

  const std::string& TakeHost() { return hosts_[position_++ % hosts_.size()]; }

 private:
  const std::vector<std::string>& hosts_;
  size_t position_ = 0;
};

}  // namespace

Result<std::map<NodeId, NodeConfig>> PlaceNodes(const Topology& topology) {
  RETURN_IF_ERROR(CheckTopology(topology));
  std::map<NodeId, NodeConfig> nodes;
  HostRotation shared_hosts(topology.hosts);
  HostRotation manager_hosts(topology.manager_hosts);
  HostRotation coordinator_hosts(topology.coordinator_hosts);
  (topology.manager_hosts.empty() ? shared_hosts : manager_hosts)
      .PlaceGroup({.role = NodeRole::kManager}, nodes);
  for (int group = 0; group < topology.group_count; ++group) {
    shared_hosts.PlaceGroup({.role = NodeRole::kData, .group = static_cast<GroupId>(group)}, nodes);
  }
  PortAllocator ports(topology.first_port);
  for (int index = 0; index < topology.coordinator_count; ++index) {
    NodeConfig& node =
        nodes[{.role = NodeRole::kCoordinator, .index = static_cast<uint16_t>(index)}];
    node.host = (topology.coordinator_hosts.empty() ? shared_hosts : coordinator_hosts).TakeHost();
    ASSIGN_OR_RETURN(node.sql_port, ports.Allocate(node.host));
  }
  for (auto& [node_id, node] : nodes) RETURN_IF_ERROR(ports.AllocateNodePorts(node));
  return nodes;
}

Result<NodeConfig> PlaceNode(const Config& config, NodeRole role, const std::string& host,
                             uint16_t first_port) {
  RETURN_IF_ERROR(CheckHosts({host}));
  PortAllocator ports(first_port);
  for (const auto& [node_id, other_node] : config.nodes) ports.Reserve(other_node);
  NodeConfig node = {.host = host};
  if (role == NodeRole::kCoordinator) {
    ASSIGN_OR_RETURN(node.sql_port, ports.Allocate(host));
  }
  RETURN_IF_ERROR(ports.AllocateNodePorts(node));
  return node;
}

}  // namespace snapshard::cluster
