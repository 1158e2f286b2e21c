#include "routing/topology.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <string_view>

namespace snapshard::routing {
namespace {

constexpr std::array kRelayKinds = {RouteKind::kFirstRelays, RouteKind::kSecondRelays};
constexpr size_t kCoordinatorCandidateCount = 6;
constexpr size_t kSpreadCandidateCount = 6;

}  // namespace

Topology::Topology(const std::map<NodeId, std::string>& hosts) {
  std::map<std::string_view, size_t> indexes;
  for (const auto& [node_id, host] : hosts) {
    const size_t index = indexes.try_emplace(host, indexes.size()).first->second;
    nodes_by_host_.resize(indexes.size());
    nodes_by_host_[index].push_back(node_id);
    host_indexes_[node_id] = index;
  }
  for (size_t index = 0; index < nodes_by_host_.size(); ++index) {
    if (std::ranges::count(nodes_by_host_[index], NodeRole::kCoordinator, &NodeId::role) > 0)
      coordinator_host_indexes_.push_back(index);
  }
}

bool Topology::AreOnDifferentHosts(NodeId left, NodeId right) const {
  return host_indexes_.contains(left) && host_indexes_.contains(right) &&
         host_indexes_.at(left) != host_indexes_.at(right);
}

std::span<const NodeId> Topology::GetNodesOfHost(const NodeId& node) const {
  const auto entry = host_indexes_.find(node);
  if (entry == host_indexes_.end()) return {&node, 1};
  return nodes_by_host_[entry->second];
}

NodeId Topology::GetFirstNodeOfHost(NodeId node) const { return GetNodesOfHost(node).front(); }

std::vector<Route> Topology::GetRoutes(NodeId source, NodeId destination) const {
  if (!AreOnDifferentHosts(source, destination) ||
      (IsLoneManager(source) && IsLoneManager(destination)))
    return {{RouteKind::kDirect}};
  std::vector<Route> routes;
  for (const RouteKind kind : kRelayKinds) {
    Route route{kind};
    AppendRelay(source, kind, route);
    AppendRelay(destination, kind, route);
    if (!route.relays.empty() && (routes.empty() || routes.back().relays != route.relays)) {
      routes.push_back(std::move(route));
    }
  }
  routes.push_back({RouteKind::kDirect});
  return routes;
}

std::vector<Route> Topology::GetForwardedRoutes(NodeId source, NodeId destination,
                                                const std::vector<NodeId>& forwarders) const {
  std::vector<Route> routes;
  for (const NodeId forwarder : forwarders) {
    for (const RouteKind kind : kRelayKinds) {
      Route route{RouteKind::kForwarded};
      AppendRelay(source, kind, route);
      route.relays.push_back(GetRelay(forwarder, kind));
      AppendRelay(destination, kind, route);
      if (std::ranges::count(routes, route) == 0) routes.push_back(std::move(route));
    }
  }
  return routes;
}

std::vector<NodeId> Topology::ChooseForwarders(NodeId source, NodeId destination, uint64_t random,
                                               bool includes_members) const {
  std::vector<NodeId> forwarders;
  const auto add_forwarder = [&](NodeId forwarder) {
    if (IsOnThirdHost(forwarder, source, destination) &&
        std::ranges::count(forwarders, forwarder) == 0) {
      forwarders.push_back(forwarder);
    }
  };
  for (NodeId member : {destination, source}) {
    if (!includes_members || member.role == NodeRole::kCoordinator) continue;
    for (member.index = 0; member.index < kMemberCount; ++member.index) add_forwarder(member);
  }
  const size_t max_count = forwarders.size() + kRandomForwarderCount;
  const std::vector<size_t> candidates =
      includes_members ? ListSpreadCandidates(destination) : ListSourceCandidates(source);
  const size_t host_count = candidates.size();
  for (size_t offset = 0; offset < host_count && forwarders.size() < max_count; ++offset) {
    const std::vector<NodeId>& nodes =
        nodes_by_host_[candidates[(random % host_count + offset) % host_count]];
    add_forwarder(nodes[random / host_count % nodes.size()]);
  }
  return forwarders;
}

std::vector<NodeId> Topology::ListThirdHosts(NodeId source, NodeId destination) const {
  std::vector<NodeId> first_nodes;
  for (const size_t index : ListSourceCandidates(source)) {
    const NodeId node = nodes_by_host_[index].front();
    if (IsOnThirdHost(node, source, destination)) first_nodes.push_back(node);
  }
  return first_nodes;
}

// A coordinator's host already has a connection to each primary.
std::vector<size_t> Topology::ListSourceCandidates(NodeId source) const {
  const size_t count = coordinator_host_indexes_.size();
  if (!IsLarge() || count < kCoordinatorCandidateCount || !host_indexes_.contains(source))
    return ListSpreadCandidates(source);
  std::vector<size_t> candidates(kCoordinatorCandidateCount);
  for (size_t offset = 0; offset < candidates.size(); ++offset)
    candidates[offset] = coordinator_host_indexes_[(host_indexes_.at(source) + offset) % count];
  return candidates;
}

// Hosts with adjacent indexes are more likely to fail together.
std::vector<size_t> Topology::ListSpreadCandidates(NodeId node) const {
  const size_t host_count = nodes_by_host_.size();
  std::vector<size_t> candidates(IsLarge() ? kSpreadCandidateCount : host_count);
  std::iota(candidates.begin(), candidates.end(), 0);
  if (!IsLarge() || !host_indexes_.contains(node)) return candidates;
  const size_t stride = host_count / (kSpreadCandidateCount + 1);
  for (size_t& index : candidates)
    index = (host_indexes_.at(node) + (index + 1) * stride) % host_count;
  return candidates;
}

NodeId Topology::GetNextNodeOfHost(NodeId node) const {
  const std::span<const NodeId> nodes = GetNodesOfHost(node);
  const auto next = std::ranges::upper_bound(nodes, node);
  return next == nodes.end() ? nodes.front() : *next;
}

NodeId Topology::SkipRelaysOfHost(NodeId node) const {
  const std::span<const NodeId> nodes = GetNodesOfHost(node);
  return nodes.size() > kRelayKinds.size() ? std::max(node, nodes[kRelayKinds.size()]) : node;
}

NodeId Topology::GetRelay(NodeId node, RouteKind kind) const {
  const std::span<const NodeId> nodes = GetNodesOfHost(node);
  return nodes[std::min(static_cast<size_t>(kind), nodes.size() - 1)];
}

void Topology::AppendRelay(NodeId end, RouteKind kind, Route& route) const {
  if (HasRelays(end)) route.relays.push_back(GetRelay(end, kind));
}

bool Topology::DoHostsShareGroup(NodeId left, NodeId right) const {
  return std::ranges::any_of(GetNodesOfHost(left), [&](NodeId member) {
    return std::ranges::any_of(GetNodesOfHost(right), [&](NodeId other) {
      return member.role != NodeRole::kCoordinator && member.role == other.role &&
             member.group == other.group;
    });
  });
}

bool Topology::HasRelays(NodeId node) const {
  // A host with a single event loop has nothing to share. But a relay also runs TLS and the socket
  // calls, which would be half of a manager's work.
  const auto entry = host_indexes_.find(node);
  return entry != host_indexes_.end() &&
         (nodes_by_host_[entry->second].size() > 1 || node.role == NodeRole::kCoordinator ||
          (node.role == NodeRole::kManager && HasManyCoordinatorHosts()));
}

}  // namespace snapshard::routing
