#include "routing/topology.h"

#include <algorithm>
#include <string_view>

namespace snapshard::routing {
namespace {

constexpr size_t kMaxDirectCoordinatorCount = 16;
constexpr size_t kRandomForwarderCount = 3;
constexpr size_t kMaxHostCountForAnyForwarder = 32;
constexpr size_t kNeighborHostCount = 8;

}  // namespace

Topology::Topology(const std::map<NodeId, std::string>& hosts) {
  std::map<std::string_view, size_t> indexes;
  for (const auto& [node_id, host] : hosts) {
    const size_t index = indexes.try_emplace(host, indexes.size()).first->second;
    nodes_by_host_.resize(indexes.size());
    nodes_by_host_[index].push_back(node_id);
    host_indexes_[node_id] = index;
    if (node_id.role == NodeRole::kCoordinator) ++coordinator_count_;
  }
  for (size_t index = 0; index < nodes_by_host_.size(); ++index) {
    const bool has_coordinator =
        std::ranges::count(nodes_by_host_[index], NodeRole::kCoordinator, &NodeId::role) > 0;
    (has_coordinator ? coordinator_host_indexes_ : other_host_indexes_).push_back(index);
    all_host_indexes_.push_back(index);
  }
}

bool Topology::AreOnDifferentHosts(NodeId left, NodeId right) const {
  return host_indexes_.contains(left) && host_indexes_.contains(right) &&
         host_indexes_.at(left) != host_indexes_.at(right);
}

NodeId Topology::GetRelay(NodeId node, RouteKind relay_kind) const {
  const std::vector<NodeId>& nodes = nodes_by_host_[host_indexes_.at(node)];
  return nodes[std::min(static_cast<size_t>(relay_kind), nodes.size() - 1)];
}

void Topology::AppendRelayOfEnd(NodeId end, NodeId other_end, RouteKind relay_kind,
                                Route& route) const {
  // A host with a single event loop has nothing to share. But a manager's loop would spend most of
  // its time on the connections of many coordinators, which its relay thread can serve instead.
  const bool is_busy_manager = end.role == NodeRole::kManager && other_end.role != end.role &&
                               coordinator_count_ > kMaxDirectCoordinatorCount;
  if (nodes_by_host_[host_indexes_.at(end)].size() > 1 || end.role == NodeRole::kCoordinator ||
      is_busy_manager)
    route.relays.push_back(GetRelay(end, relay_kind));
}

std::vector<Route> Topology::GetRoutes(NodeId source, NodeId destination) const {
  if (!AreOnDifferentHosts(source, destination)) return {{RouteKind::kDirect}};
  std::vector<Route> routes;
  for (const RouteKind kind : {RouteKind::kFirstRelays, RouteKind::kSecondRelays}) {
    Route route{kind};
    AppendRelayOfEnd(source, destination, kind, route);
    AppendRelayOfEnd(destination, source, kind, route);
    if (!route.relays.empty() && (routes.empty() || routes.back().relays != route.relays)) {
      routes.push_back(std::move(route));
    }
  }
  routes.push_back({RouteKind::kDirect});
  return routes;
}

std::vector<Route> Topology::GetForwardedRoutes(NodeId source, NodeId destination,
                                                uint64_t random) const {
  std::vector<Route> routes;
  const auto add_forwarder = [&](NodeId forwarder) {
    Route route{RouteKind::kForwarded, {forwarder}, forwarder};
    if (AreOnDifferentHosts(forwarder, source) && AreOnDifferentHosts(forwarder, destination) &&
        std::ranges::count(routes, route) == 0) {
      routes.push_back(std::move(route));
    }
  };
  for (NodeId member : {destination, source}) {
    if (member.role == NodeRole::kCoordinator) continue;
    for (member.index = 0; member.index < kMemberCount; ++member.index) add_forwarder(member);
  }
  const auto add_forwarders = [&](const std::vector<size_t>& hosts, size_t first, size_t count) {
    const size_t route_count = routes.size() + count;
    for (size_t offset = 0; offset < hosts.size() && routes.size() < route_count; ++offset) {
      const std::vector<NodeId>& nodes = nodes_by_host_[hosts[(first + offset) % hosts.size()]];
      add_forwarder(nodes[random / hosts.size() % nodes.size()]);
    }
  };
  const size_t host_count = nodes_by_host_.size();
  if (host_count <= kMaxHostCountForAnyForwarder) {
    add_forwarders(all_host_indexes_, random % host_count, kRandomForwarderCount);
    return routes;
  }
  // Here a random host has no trunk to the destination, so each probe would cost a slow host one
  // more handshake. The coordinators' hosts have trunks to all others.
  add_forwarders(coordinator_host_indexes_, random % host_count, kRandomForwarderCount - 1);
  if (source.role != NodeRole::kCoordinator || !host_indexes_.contains(destination)) return routes;
  // The destination may be cut off from all of them, so they share a few other hosts.
  const size_t stride = other_host_indexes_.size() / kNeighborHostCount + 1;
  add_forwarders(other_host_indexes_,
                 host_indexes_.at(destination) + stride * (random % kNeighborHostCount), 1);
  return routes;
}

Route Topology::GetSharedRoute(NodeId source, NodeId destination, const Route& forwarded_route,
                               RouteKind relay_kind) const {
  Route route{RouteKind::kForwarded, {}, forwarded_route.forwarder};
  AppendRelayOfEnd(source, destination, relay_kind, route);
  route.relays.push_back(GetRelay(forwarded_route.relays.front(), relay_kind));
  AppendRelayOfEnd(destination, source, relay_kind, route);
  return route;
}

}  // namespace snapshard::routing
