#include "cluster/placement.h"

#include <algorithm>
#include <set>
#include <tuple>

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

Status CheckHosts(const std::vector<std::string>& hosts, const HostZones& host_zones) {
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
    if (!host_zones.empty() && !host_zones.contains(host)) {
      return MakeError(sql_state::kInvalidParameterValue,
                       "host {0} has no zone, but other hosts have one: expected {0}@ZONE", host);
    }
  }
  return {};
}

Status CheckMemberZones(const Topology& topology, const std::vector<std::string>& hosts,
                        std::string_view description) {
  if (hosts.empty()) return {};
  std::set<std::string_view> zones;
  if (!topology.host_zones.empty()) {
    for (const std::string& host : hosts) zones.insert(topology.host_zones.at(host));
    if (zones.size() < kMemberCount) {
      return MakeError(sql_state::kInvalidParameterValue,
                       "each member of a group needs its own zone: expected {} in at least {} "
                       "zones, but they are in {}",
                       description, kMemberCount, zones.size());
    }
  }
  if (topology.primary_zone.empty() || zones.contains(topology.primary_zone)) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "the primary zone {:?} has none of the {}: expected HOST@ZONE with that zone",
                   topology.primary_zone, description);
}

Status CheckTopology(const Topology& topology) {
  for (const auto* hosts :
       {&topology.hosts, &topology.manager_hosts, &topology.coordinator_hosts}) {
    RETURN_IF_ERROR(CheckHosts(*hosts, topology.host_zones));
  }
  RETURN_IF_ERROR(CheckMemberZones(topology, topology.hosts, "hosts"));
  RETURN_IF_ERROR(CheckMemberZones(topology, topology.manager_hosts, "manager hosts"));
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

  const std::string& TakeCoordinatorHost() { return hosts_[position_++ % hosts_.size()]; }

 private:
  const std::vector<std::string>& hosts_;
  size_t position_ = 0;
};

// Assigns each node to the least loaded host among the zones that it may use.
class ZoneDistribution {
 public:
  ZoneDistribution(const std::vector<std::string>& hosts, const Topology& topology)
      : primary_zone_(topology.primary_zone) {
    std::map<std::string, int> host_counts;
    for (const std::string& host : hosts) {
      const std::string& zone = topology.host_zones.at(host);
      hosts_.push_back({.name = host, .zone = zone, .index_in_zone = host_counts[zone]++});
    }
  }

  void PlaceGroup(NodeId group, std::map<NodeId, NodeConfig>& nodes) {
    std::vector<Host*> group_hosts;
    std::set<std::string_view> used_zones;
    while (group_hosts.size() < kMemberCount) {
      group_hosts.push_back(&TakeHost([&](const Host& host) {
        return used_zones.empty() ? host.zone != primary_zone_ : used_zones.contains(host.zone);
      }));
      used_zones.insert(group_hosts.back()->zone);
    }
    if (primary_zone_.empty()) {
      std::ranges::rotate(group_hosts,
                          std::ranges::min_element(group_hosts, {}, &Host::primary_count));
    }
    ++group_hosts.front()->primary_count;
    for (const NodeId member : GetGroupMembers(group)) {
      nodes[member].host = group_hosts[member.index]->name;
    }
  }

  const std::string& TakeCoordinatorHost() {
    Host& selected_host = TakeHost([&](const Host& host) {
      return std::pair(zone_coordinator_counts_[host.zone], host.coordinator_count);
    });
    ++zone_coordinator_counts_[selected_host.zone];
    ++selected_host.coordinator_count;
    return selected_host.name;
  }

 private:
  struct Host {
    std::string name;
    std::string zone;
    int index_in_zone = 0;
    int node_count = 0;
    int primary_count = 0;
    int coordinator_count = 0;
  };

  // Selects among the hosts with the lowest get_cost(host).
  Host& TakeHost(auto get_cost) {
    Host& selected_host = *std::ranges::min_element(hosts_, {}, [&](const Host& host) {
      return std::make_tuple(get_cost(host), host.node_count, host.index_in_zone);
    });
    ++selected_host.node_count;
    return selected_host;
  }

  std::string primary_zone_;
  std::vector<Host> hosts_;
  std::map<std::string, int> zone_coordinator_counts_;
};

// `create_policy` returns a HostRotation or a ZoneDistribution for a list of hosts.
std::map<NodeId, NodeConfig> AssignHosts(const Topology& topology, auto create_policy) {
  std::map<NodeId, NodeConfig> nodes;
  auto shared_hosts = create_policy(topology.hosts);
  auto manager_hosts = create_policy(topology.manager_hosts);
  auto coordinator_hosts = create_policy(topology.coordinator_hosts);
  (topology.manager_hosts.empty() ? shared_hosts : manager_hosts)
      .PlaceGroup({.role = NodeRole::kManager}, nodes);
  for (int group = 0; group < topology.group_count; ++group) {
    shared_hosts.PlaceGroup({.role = NodeRole::kData, .group = static_cast<GroupId>(group)}, nodes);
  }
  for (int index = 0; index < topology.coordinator_count; ++index) {
    nodes[{.role = NodeRole::kCoordinator, .index = static_cast<uint16_t>(index)}].host =
        (topology.coordinator_hosts.empty() ? shared_hosts : coordinator_hosts).TakeCoordinatorHost();
  }
  return nodes;
}

}  // namespace

Result<std::map<NodeId, NodeConfig>> PlaceNodes(const Topology& topology) {
  RETURN_IF_ERROR(CheckTopology(topology));
  std::map<NodeId, NodeConfig> nodes =
      topology.host_zones.empty()
          ? AssignHosts(topology, [](const auto& hosts) { return HostRotation(hosts); })
          : AssignHosts(topology, [&](const auto& hosts) { return ZoneDistribution(hosts, topology); });
  PortAllocator ports(topology.first_port);
  for (auto& [node_id, node] : nodes) {
    if (node_id.role != NodeRole::kCoordinator) continue;
    ASSIGN_OR_RETURN(node.sql_port, ports.Allocate(node.host));
  }
  for (auto& [node_id, node] : nodes) RETURN_IF_ERROR(ports.AllocateNodePorts(node));
  return nodes;
}

Result<NodeConfig> PlaceNode(const Config& config, NodeRole role, const std::string& host,
                             uint16_t first_port) {
  RETURN_IF_ERROR(CheckHosts({host}, config.host_zones));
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
