#include "routing/topology.h"

#include <algorithm>
#include <string_view>

namespace snapshard::routing {
namespace {

constexpr size_t kRandomForwarderCount = 3;

}  // namespace

Topology::Topology(const std::map<NodeId, std::string>& hosts) {
  std::map<std::string_view, size_t> indexes;
  for (const auto& [node_id, host] : hosts) {
    const size_t index = indexes.try_emplace(host, indexes.size()).first->second;
    nodes_by_host_.resize(indexes.size());
    nodes_by_host_[index].push_back(node_id);
    host_indexes_[node_id] = index;
  }
}

bool Topology::AreOnDifferentHosts(NodeId left, NodeId right) const {
  return host_indexes_.contains(left) && host_indexes_.contains(right) &&
         host_indexes_.at(left) != host_indexes_.at(right);
}

NodeId Topology::GetFirstNodeOfHost(NodeId node) const {
  const auto entry = host_indexes_.find(node);
  return entry == host_indexes_.end() ? node : nodes_by_host_[entry->second].front();
}

std::vector<Route> Topology::GetRoutes(NodeId source, NodeId destination) const {
  if (!AreOnDifferentHosts(source, destination)) return {{RouteKind::kDirect}};
  std::vector<Route> routes;
  for (const RouteKind kind : {RouteKind::kFirstRelays, RouteKind::kSecondRelays}) {
    Route route{kind};
    for (const NodeId end : {source, destination}) {
      const std::vector<NodeId>& nodes = nodes_by_host_[host_indexes_.at(end)];
      // A host with a single event loop has nothing to share.
      if (nodes.size() == 1 && end.role != NodeRole::kCoordinator) continue;
      route.relays.push_back(nodes[std::min(static_cast<size_t>(kind), nodes.size() - 1)]);
    }
    if (!route.relays.empty() && (routes.empty() || routes.back().relays != route.relays)) {
      routes.push_back(std::move(route));
    }
  }
  routes.push_back({RouteKind::kDirect});
  return routes;
}

std::vector<Route> Topology::GetForwardedRoutes(NodeId source, NodeId destination, uint64_t random,
                                                bool includes_members) const {
  std::vector<Route> routes;
  const auto add_forwarder = [&](NodeId forwarder) {
    Route route{RouteKind::kForwarded, {forwarder}};
    if (AreOnDifferentHosts(forwarder, source) && AreOnDifferentHosts(forwarder, destination) &&
        std::ranges::count(routes, route) == 0) {
      routes.push_back(std::move(route));
    }
  };
  for (NodeId member : {destination, source}) {
    if (!includes_members || member.role == NodeRole::kCoordinator) continue;
    for (member.index = 0; member.index < kMemberCount; ++member.index) add_forwarder(member);
  }
  const size_t route_count = routes.size() + kRandomForwarderCount;
  const size_t host_count = nodes_by_host_.size();
  for (size_t offset = 0; offset < host_count && routes.size() < route_count; ++offset) {
    const std::vector<NodeId>& nodes = nodes_by_host_[(random % host_count + offset) % host_count];
    add_forwarder(nodes[random / host_count % nodes.size()]);
  }
  return routes;
}

}  // namespace snapshard::routing
