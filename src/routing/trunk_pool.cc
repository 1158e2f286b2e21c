#include "routing/trunk_pool.h"

#include <algorithm>

namespace snapshard::routing {
namespace {

constexpr Duration kUsageCheckInterval = std::chrono::seconds(5);
constexpr Duration kPingTimeout = std::chrono::milliseconds(450);

}  // namespace

TrunkPool::Entry::Entry(TrunkPool& pool, Key key, bool is_outgoing)
    : key(key),
      is_outgoing(is_outgoing),
      trunk(pool.environment_.loop, pool.environment_.pacing_policy, pool,
            pool.environment_.get_topology()->AreOnDifferentHosts(pool.environment_.node_id,
                                                                  key.first)) {}

TrunkPool::TrunkPool(const RoutingEnvironment& environment, bool is_relay,
                     AcceptCircuit accept_circuit)
    : environment_(environment),
      is_relay_(is_relay),
      accept_circuit_(std::move(accept_circuit)),
      usage_timer_(environment.loop.CreateTimer([this] { CloseUnusedTrunks(); })) {
  for (const Service service : is_relay ? std::vector{Service::kRelay, Service::kPeerRelay}
                                        : std::vector{Service::kChannel}) {
    environment.direct_network.Listen(service, [this, service](std::unique_ptr<Link> link) {
      AcceptTrunk(service, std::move(link));
    });
  }
  usage_timer_->Start(kUsageCheckInterval);
}

TrunkPool::Key TrunkPool::GetKey(const Destination& destination) const {
  if (destination.relays.empty()) return {destination.node, Service::kChannel};
  return {destination.relays.front(), is_relay_ ? Service::kPeerRelay : Service::kRelay};
}

std::unique_ptr<Circuit> TrunkPool::OpenCircuit(Destination destination, CircuitHandler& handler) {
  const Key key = GetKey(destination);
  if (!destination.relays.empty()) destination.relays.erase(destination.relays.begin());
  Entry*& entry = next_hops_[key];
  if (entry == nullptr) {
    entry = &entries_.emplace_back(*this, key, /*is_outgoing=*/true);
    entry->trunk.Connect(environment_.direct_network, key.first, key.second);
  }
  entry->was_used = true;
  std::unique_ptr<Circuit> circuit = entry->trunk.OpenCircuit(std::move(destination));
  circuit->SetHandler(handler);
  return circuit;
}

int TrunkPool::CountPendingTrunks(const Destination& destination) const {
  const auto topology = environment_.get_topology();
  const NodeId host = topology->GetFirstNodeOfHost(GetKey(destination).first);
  return std::ranges::count_if(entries_, [&](const Entry& entry) {
    return entry.is_outgoing && !entry.trunk.HasReceivedMessage() &&
           topology->GetFirstNodeOfHost(entry.key.first) == host;
  });
}

void TrunkPool::PingLocalRelays() {
  for (const auto& [key, entry] : next_hops_) {
    if (key.second == Service::kRelay && !entry->trunk.IsRemote()) entry->trunk.SendPing();
  }
}

std::vector<NodeId> TrunkPool::ListResponsiveRelays(NodeId node) const {
  const auto topology = environment_.get_topology();
  const TimePoint overdue_time = environment_.loop.GetTime() - kPingTimeout;
  std::vector<NodeId> relays;
  for (const auto& [key, entry] : next_hops_) {
    if (key.second != Service::kRelay || topology->AreOnDifferentHosts(key.first, node)) continue;
    const Trunk& trunk = entry->trunk;
    const bool requires_answer = trunk.IsRemote() || failed_keys_.contains(key);
    if ((trunk.HasReceivedMessage() || !requires_answer) &&
        !trunk.HasUnansweredPingBefore(overdue_time)) {
      relays.push_back(key.first);
    }
  }
  return relays;
}

void TrunkPool::CloseAbandonedTrunks() {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = *position++;
    if (entry.is_outgoing && entry.trunk.IsRemote() && !entry.trunk.HasCircuits())
      HandleClose(entry.trunk);
  }
}

void TrunkPool::AcceptTrunk(Service service, std::unique_ptr<Link> link) {
  const Key key(link->GetPeer(), service);
  Entry& entry = entries_.emplace_back(*this, key, /*is_outgoing=*/false);
  entry.trunk.Accept(std::move(link));
  if (service != Service::kPeerRelay) return;
  // Two relays use one trunk for both directions. If each has connected, the lesser one's remains.
  Entry*& next_hop = next_hops_[key];
  const bool has_connected = next_hop != nullptr && next_hop->is_outgoing;
  if (has_connected && environment_.node_id < key.first) return;
  Entry* const replaced = std::exchange(next_hop, &entry);
  if (has_connected) HandleClose(replaced->trunk);
}

void TrunkPool::CloseUnusedTrunks() {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = *position++;
    const bool was_used = std::exchange(entry.was_used, entry.trunk.HasCircuits());
    if (entry.is_outgoing && !was_used && !entry.was_used) HandleClose(entry.trunk);
  }
  usage_timer_->Start(kUsageCheckInterval);
}

void TrunkPool::HandleCircuit(std::unique_ptr<Circuit> circuit, Destination destination) {
  accept_circuit_(std::move(circuit), std::move(destination));
}

void TrunkPool::HandleClose(Trunk& trunk) {
  const auto entry =
      std::ranges::find_if(entries_, [&](const Entry& other) { return &other.trunk == &trunk; });
  const auto next_hop = next_hops_.find(entry->key);
  if (next_hop != next_hops_.end() && next_hop->second == &*entry) next_hops_.erase(next_hop);
  if (trunk.HasCircuits()) {
    failed_keys_.insert(entry->key);
  } else {
    failed_keys_.erase(entry->key);
  }
  trunk.ResetCircuits();
  entries_.erase(entry);
}

}  // namespace snapshard::routing
