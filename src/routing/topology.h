#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/fields.h"
#include "common/node_id.h"

namespace snapshard::routing {

// In the order of preference.
enum class RouteKind : uint8_t {
  kFirstRelays,   // Through the relay of the first node on each of the two hosts.
  kSecondRelays,  // The same with each host's second node.
  kDirect,
  kForwarded,  // Through the relay of a node on a third host.
};

struct Route {
  RouteKind kind = RouteKind::kDirect;
  std::vector<NodeId> relays;

  // False for the direct and the fallback routes, which need a connection of the event loop.
  bool IsShared() const { return relays.size() > (kind == RouteKind::kForwarded ? 1 : 0); }
  bool operator==(const Route&) const = default;
  SNAPSHARD_FIELDS(kind, relays)
};

// Which nodes share a host, and the routes that follow from that. Immutable.
class Topology {
 public:
  static constexpr size_t kRandomForwarderCount = 3;
  static constexpr size_t kMaxSmallHostCount = 64;
  static constexpr size_t kMaxFewCoordinatorHostCount = 32;

  explicit Topology(const std::map<NodeId, std::string>& hosts);

  // In a large cluster, most pairs of hosts have no connection, and most connections carry too few
  // messages to share packets.
  bool IsLarge() const { return nodes_by_host_.size() > kMaxSmallHostCount; }
  size_t GetCoordinatorHostCount() const { return coordinator_host_indexes_.size(); }
  bool HasManyCoordinatorHosts() const {
    return GetCoordinatorHostCount() > kMaxFewCoordinatorHostCount;
  }

  // False also if one of the nodes is unknown.
  bool AreOnDifferentHosts(NodeId left, NodeId right) const;
  bool IsOnThirdHost(NodeId node, NodeId source, NodeId destination) const {
    return AreOnDifferentHosts(node, source) && AreOnDifferentHosts(node, destination);
  }

  // Whether one group has members on both nodes' hosts.
  bool DoHostsShareGroup(NodeId left, NodeId right) const;

  // Whether `node` is a manager, and the only node of its host.
  bool IsLoneManager(NodeId node) const {
    return node.role == NodeRole::kManager && GetNextNodeOfHost(node) == node;
  }
  // Whether the routes of `node` use the relays of its host.
  bool HasRelays(NodeId node) const;

  // Identifies the host of `node`. An unknown node is returned itself.
  NodeId GetFirstNodeOfHost(NodeId node) const;

  // Returns distinct routes in the order of preference; the last one is direct.
  std::vector<Route> GetRoutes(NodeId source, NodeId destination) const;
  // Returns one node of each of kRandomForwarderCount consecutive candidate hosts, from the index
  // `random`. With `includes_members`, the other members of both nodes' groups come first, and the
  // candidates of a large cluster are those of `destination` instead of `source`.
  std::vector<NodeId> ChooseForwarders(NodeId source, NodeId destination, uint64_t random,
                                       bool includes_members) const;
  // Returns the first node of each third host that is a candidate of `source`.
  std::vector<NodeId> ListThirdHosts(NodeId source, NodeId destination) const;
  // Returns the routes through the hosts of `forwarders`: along the first relays of all three
  // hosts, and along their second relays.
  std::vector<Route> GetForwardedRoutes(NodeId source, NodeId destination,
                                        const std::vector<NodeId>& forwarders) const;
  // Returns the node after `node` on its host, in cyclic order.
  NodeId GetNextNodeOfHost(NodeId node) const;
  // Returns `node`, or the third node of its host if it is one of the first two.
  NodeId SkipRelaysOfHost(NodeId node) const;

 private:
  // A caller can hold a node that a reload has removed. Such a node is alone on its host, so the
  // result is `node` itself, and must not outlive it.
  std::span<const NodeId> GetNodesOfHost(const NodeId& node) const;
  // `kind` selects the first or the second relay of the node's host.
  NodeId GetRelay(NodeId node, RouteKind kind) const;
  void AppendRelay(NodeId end, RouteKind kind, Route& route) const;
  // These return the indexes of the hosts that may forward: all hosts, unless IsLarge().
  std::vector<size_t> ListSourceCandidates(NodeId source) const;
  std::vector<size_t> ListSpreadCandidates(NodeId node) const;

  std::map<NodeId, size_t> host_indexes_;
  std::vector<size_t> coordinator_host_indexes_;
  std::vector<std::vector<NodeId>> nodes_by_host_;
};

}  // namespace snapshard::routing
