#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "routing/topology.h"
#include "routing/trunk.h"

namespace snapshard::routing {

// What the routing code of one event loop uses. The references outlive that code.
struct RoutingEnvironment {
  EventLoop& loop;
  PacingPolicy& pacing_policy;
  Network& direct_network;
  NodeId node_id;
  std::function<std::shared_ptr<const Topology>()> get_topology;
};

// The trunks of one event loop. It opens them on demand, and closes those that stay unused.
class TrunkPool final : private TrunkHandler {
 public:
  using AcceptCircuit = Function<void(std::unique_ptr<Circuit>, Destination)>;

  TrunkPool(const RoutingEnvironment& environment, bool is_relay, AcceptCircuit accept_circuit);

  // Returns at once. A failure is reported as a reset.
  std::unique_ptr<Circuit> OpenCircuit(Destination destination, CircuitHandler& handler);
  // Whether OpenCircuit() would leave this host over an existing connection of this event loop.
  bool HasRemoteTrunk(const Destination& destination) const {
    const auto next_hop = next_hops_.find(GetKey(destination));
    return next_hop != next_hops_.end() && next_hop->second->trunk.IsRemote();
  }
  // Counts the unanswered trunks to the host of the first hop of `destination`.
  int CountPendingTrunks(const Destination& destination) const;
  // The answers distinguish a paused relay of this host from a failure further along a route.
  void PingLocalRelays();
  // Returns the nodes on the host of `node` whose relays have answered on an open trunk, and have
  // no overdue ping. A relay of this host needs no answer unless its previous trunk has failed.
  std::vector<NodeId> ListResponsiveRelays(NodeId node) const;
  // Closes the trunks to other hosts that have no circuits. Must not be called from a
  // trunk's callback.
  void CloseAbandonedTrunks();

 private:
  using Key = std::pair<NodeId, Service>;

  struct Entry {
    Entry(TrunkPool& pool, Key key, bool is_outgoing);

    Key key;
    bool is_outgoing;
    bool was_used = true;  // Since the last check for unused trunks.
    Trunk trunk;
  };

  Key GetKey(const Destination& destination) const;
  void AcceptTrunk(Service service, std::unique_ptr<Link> link);
  void CloseUnusedTrunks();
  void HandleCircuit(std::unique_ptr<Circuit> circuit, Destination destination) override;
  void HandleClose(Trunk& trunk) override;

  const RoutingEnvironment& environment_;
  const bool is_relay_;
  AcceptCircuit accept_circuit_;
  std::list<Entry> entries_;
  std::map<Key, Entry*> next_hops_;  // The trunks on which this end opens circuits.
  std::set<Key> failed_keys_;        // Their last trunk closed while it had circuits.
  std::unique_ptr<Timer> usage_timer_;
};

}  // namespace snapshard::routing
