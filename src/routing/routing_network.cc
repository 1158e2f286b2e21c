#include "routing/routing_network.h"

#include "common/metrics.h"
#include "routing/channel.h"

namespace snapshard::routing {
namespace {

constexpr Duration kForwardingAttemptInterval = std::chrono::milliseconds(500);
constexpr Duration kProbeConnectionInterval = std::chrono::milliseconds(500);
constexpr int kProbeBurstCount = 12;
constexpr int kMaxPendingTrunksPerHost = 2;
constexpr Duration kMinCongestionDuration = std::chrono::seconds(3);
constexpr Duration kMaxCongestionDuration = std::chrono::seconds(8);
// Late answers within this time have one cause, such as the end of a pause.
constexpr Duration kMinLateAnswerGap = std::chrono::milliseconds(500);
constexpr Duration kMaxSilenceAfterLateAnswer = std::chrono::milliseconds(300);
constexpr Duration kMaxCongestedSilence = std::chrono::milliseconds(1300);
constexpr Duration kSharedForwarderInterval = std::chrono::seconds(2);
constexpr Duration kRelayedForwarderInterval = std::chrono::milliseconds(450);
// A trunk that has closed sooner was refused or reset.
constexpr Duration kMinTrunkTimeout =
    StreamNetwork::kHeartbeatInterval * StreamNetwork::kSilentIntervalLimit;
constexpr Duration kFallbackForwarderInterval = std::chrono::seconds(5);
constexpr Duration kDirectProbeInterval = std::chrono::seconds(2);

Gauge forwarded_peer_gauge("node_forwarded_peers",
                           "Nodes that are reached only through a third host, per event loop.");

}  // namespace

RoutingNetwork::RoutingNetwork(RoutingEnvironment environment, LinkCredentials credentials)
    : environment_(std::move(environment)),
      trunks_(environment_, /*is_relay=*/false,
              [this](std::unique_ptr<Circuit> circuit, const Destination&) {
                AcceptCircuit(std::move(circuit));
              }),
      tick_timer_(environment_.loop.CreateTimer([this] { Tick(); })),
      channel_links_(environment_.loop, std::move(credentials), /*open_stream=*/nullptr) {}

RoutingNetwork::~RoutingNetwork() = default;

std::unique_ptr<Link> RoutingNetwork::Connect(NodeId peer, Service service, LinkHandler& handler) {
  if (service == Service::kCheckpoint ||
      !environment_.get_topology()->AreOnDifferentHosts(environment_.node_id, peer)) {
    return environment_.direct_network.Connect(peer, service, handler);
  }
  auto channel = std::make_unique<Channel>(*this, environment_.loop.GenerateRandom(), peer);
  // A group elects a primary that reaches a majority without help.
  channel->Connect(/*allows_forwarding=*/service != Service::kReplication);
  return channel_links_.ConnectOver({std::move(channel)}, peer, service, handler);
}

void RoutingNetwork::Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) {
  const auto accept_link = [shared = std::make_shared<decltype(accept)>(std::move(accept))](
                               std::unique_ptr<Link> link) { (*shared)(std::move(link)); };
  channel_links_.Listen(service, accept_link);
  environment_.direct_network.Listen(service, accept_link);
}

std::optional<NodeId> RoutingNetwork::FindForwarder(NodeId peer) const {
  const auto entry = forwarders_.find(peer);
  return entry == forwarders_.end() ? std::nullopt : std::optional(entry->second);
}

void RoutingNetwork::Register(uint64_t channel_id, Channel& channel) {
  channels_.emplace(channel_id, &channel);
  if (!std::exchange(is_ticking_, true)) tick_timer_->Start(Channel::kTickInterval);
}

// Channels count ticks and not time, so a process that was paused does not blame its routes.
void RoutingNetwork::Tick() {
  const auto previous_count = static_cast<double>(forwarders_.size());
  forwarders_.clear();
  forwarded_routes_.clear();
  for (const auto& [id, channel] : channels_) {
    channel->Tick();
    const std::optional<NodeId> forwarder = channel->GetForwarder();
    if (!forwarder) continue;
    const NodeId peer = channel->GetPeer();
    forwarders_[peer] = *forwarder;
    if (const Route* route = channel->FindProgressingRoute())
      forwarded_routes_[environment_.get_topology()->GetFirstNodeOfHost(peer)] = *route;
  }
  if (std::exchange(has_late_answer_, false)) {
    trunks_.CloseAbandonedTrunks();
    for (auto& [candidate, attempt] : fallback_.attempts) attempt.second.reset();
  }
  forwarded_peer_gauge.Add(static_cast<double>(forwarders_.size()) - previous_count);
  is_ticking_ = !channels_.empty();
  if (is_ticking_) tick_timer_->Start(Channel::kTickInterval);
}

std::vector<Route> RoutingNetwork::GetRoutes(NodeId peer) const {
  return environment_.get_topology()->GetRoutes(environment_.node_id, peer);
}

bool RoutingNetwork::HasForwardingFailed(NodeId peer) const {
  const auto entry = next_forwarding_times_.find(peer);
  return entry != next_forwarding_times_.end() && environment_.loop.GetTime() < entry->second;
}

void RoutingNetwork::RecordForwardingFailure(NodeId peer) {
  next_forwarding_times_[peer] = environment_.loop.GetTime() + kForwardingAttemptInterval;
}

void RoutingNetwork::RecordLateAnswer(NodeId peer) {
  const TimePoint now = environment_.loop.GetTime();
  Congestion& congestion = congestions_[environment_.get_topology()->GetFirstNodeOfHost(peer)];
  if (now >= congestion.end_time + kMinCongestionDuration) congestion.start_time = now;
  // Heavy congestion also makes late answers rare.
  congestion.end_time = now + std::clamp(2 * (now - congestion.start_time), kMinCongestionDuration,
                                         kMaxCongestionDuration);
  has_late_answer_ = true;
  uncongested_input_time_.reset();
}

void RoutingNetwork::RecordSharedInput(NodeId peer) {
  const TimePoint now = environment_.loop.GetTime();
  Congestion& congestion = congestions_[environment_.get_topology()->GetFirstNodeOfHost(peer)];
  congestion.shared_input_time = now;
  if (now >= congestion.end_time) uncongested_input_time_ = now;
}

bool RoutingNetwork::AreSharedRoutesSlow(NodeId peer) {
  const TimePoint now = environment_.loop.GetTime();
  const Congestion& congestion =
      congestions_[environment_.get_topology()->GetFirstNodeOfHost(peer)];
  const bool is_repeated =
      congestion.end_time - congestion.start_time > kMinCongestionDuration + kMinLateAnswerGap;
  return now < congestion.end_time &&
         now - congestion.shared_input_time <
             (is_repeated ? kMaxCongestedSilence : kMaxSilenceAfterLateAnswer);
}

bool RoutingNetwork::IsNodeFailureLikely() const {
  if (uncongested_input_time_ &&
      environment_.loop.GetTime() - *uncongested_input_time_ < kRelayedForwarderInterval) {
    return true;
  }
  return environment_.get_topology()->HasRelays(environment_.node_id) &&
         trunks_.ListResponsiveRelays(environment_.node_id).empty();
}

bool RoutingNetwork::AdmitProbeUnderCongestion(const Destination& destination) {
  const TimePoint now = environment_.loop.GetTime();
  const NodeId host = environment_.get_topology()->GetFirstNodeOfHost(destination.node);
  return trunks_.HasRemoteTrunk(destination) || now >= congestions_[host].end_time;
}

bool RoutingNetwork::AdmitProbe(const Destination& destination, bool is_urgent) {
  if (trunks_.HasRemoteTrunk(destination)) return true;
  if (trunks_.CountPendingTrunks(destination) >= kMaxPendingTrunksPerHost ||
      !AdmitProbeUnderCongestion(destination)) {
    return false;
  }
  const TimePoint now = environment_.loop.GetTime();
  const TimePoint refill_time = std::max(probe_refill_time_, now) + kProbeConnectionInterval;
  if (refill_time - now > kProbeConnectionInterval * kProbeBurstCount / (is_urgent ? 1 : 2))
    return false;
  probe_refill_time_ = refill_time;
  return true;
}

std::vector<Route> RoutingNetwork::GetSharedForwardedRoutes(NodeId peer) {
  const auto topology = environment_.get_topology();
  const NodeId source = environment_.node_id;
  if (const TimePoint now = environment_.loop.GetTime(); now >= next_seed_time_) {
    // Through a relay of this host, a further forwarder needs no connection of this loop.
    next_seed_time_ =
        now + (topology->HasRelays(source) ? kRelayedForwarderInterval : kSharedForwarderInterval);
    shared_forwarder_seed_ = shared_forwarder_seed_ == 0
                                 ? environment_.loop.GenerateRandom()
                                 : shared_forwarder_seed_ + Topology::kRandomForwarderCount;
  }
  std::vector<NodeId> forwarders =
      topology->ChooseForwarders(source, peer, shared_forwarder_seed_, /*includes_members=*/false);
  for (const auto& [other_peer, forwarder] : forwarders_) {
    if (!topology->IsOnThirdHost(forwarder, source, peer)) continue;
    forwarders.push_back(forwarder);
    break;
  }
  return topology->GetForwardedRoutes(source, peer, forwarders);
}

bool RoutingNetwork::AdmitDirectProbe(NodeId peer, bool is_urgent) {
  if (AreSharedRoutesSlow(peer)) return false;
  const Destination destination{.node = peer};
  if (trunks_.HasRemoteTrunk(destination)) return true;
  if (GetRoutes(peer).size() == 1 || ListFallbackForwarders(peer).empty())
    return AdmitProbe(destination, is_urgent);
  const TimePoint now = environment_.loop.GetTime();
  if (now < next_direct_probe_time_ || !AdmitProbe(destination, is_urgent)) return false;
  next_direct_probe_time_ = now + kDirectProbeInterval;
  return true;
}

std::vector<NodeId> RoutingNetwork::ListFallbackForwarders(NodeId peer) const {
  return environment_.get_topology()->ChooseForwarders(environment_.node_id, peer, fallback_.seed,
                                                       /*includes_members=*/false);
}

std::vector<Route> RoutingNetwork::AdmitFallbackRoutes(NodeId peer, int candidate_count) {
  trunks_.PingLocalRelays();
  if (AreSharedRoutesSlow(peer)) return {};
  const TimePoint now = environment_.loop.GetTime();
  const bool is_node_failure_likely = IsNodeFailureLikely();
  // A link to a manager is abandoned before its second search.
  if (is_node_failure_likely) candidate_count = std::max(candidate_count, 1);
  if (candidate_count > 0 && now >= fallback_.end_time) {
    fallback_ = {now + kFallbackForwarderInterval, environment_.loop.GenerateRandom(),
                 fallback_.interval_count + 1};
  }
  const auto topology = environment_.get_topology();
  std::vector<Route> routes;
  for (const NodeId candidate : ListFallbackForwarders(peer)) {
    // The other forwarded routes cover the host's first two nodes, unless an end's relays fail too.
    const NodeId first_choice =
        fallback_.interval_count % 3 == 0 ? candidate : topology->SkipRelaysOfHost(candidate);
    auto& [forwarder, connect_time] =
        fallback_.attempts.try_emplace(candidate, first_choice, std::nullopt).first->second;
    // A reload can have removed it.
    if (!topology->IsOnThirdHost(forwarder, environment_.node_id, peer)) forwarder = first_choice;
    const bool may_connect = candidate_count-- > 0;
    if (may_connect && is_node_failure_likely && !AreSharedRoutesSlow(forwarder)) {
      if (!connect_time) connect_time = now;
      const std::vector<NodeId> relays = trunks_.ListResponsiveRelays(forwarder);
      if (now - *connect_time >= kRelayedForwarderInterval &&
          std::ranges::count(relays, forwarder) == 0) {
        forwarder = relays.empty() ? topology->GetNextNodeOfHost(forwarder) : relays.front();
        connect_time = now;
      }
    } else if (!trunks_.HasRemoteTrunk({{forwarder}, peer})) {
      if (!may_connect) continue;
      if (connect_time) {
        const Duration age = now - *connect_time;
        if (age < kRelayedForwarderInterval || age >= kMinTrunkTimeout) continue;
        forwarder = topology->GetNextNodeOfHost(forwarder);
      }
      connect_time = now;
    }
    routes.push_back({RouteKind::kForwarded, {forwarder}});
  }
  if (!is_node_failure_likely) return routes;
  // The fallback forwarder of other peers also reaches the nodes of its own host.
  for (const NodeId relay : trunks_.ListResponsiveRelays(peer))
    routes.push_back({RouteKind::kForwarded, {relay}});
  return routes;
}

void RoutingNetwork::AcceptCircuit(std::unique_ptr<Circuit> circuit) {
  circuit->SetHandler(*this);
  circuit->Send(Encode(Packet(Opened())));
  Circuit* const key = circuit.get();
  unselected_circuits_.emplace(key, std::move(circuit));
}

void RoutingNetwork::HandlePayload(Circuit& circuit, std::string_view payload) {
  std::unique_ptr<Circuit> selected = std::move(unselected_circuits_.extract(&circuit).mapped());
  const Result<Packet> packet = Decode<Packet>(payload);
  const auto* select = packet.IsOk() ? std::get_if<Select>(&*packet) : nullptr;
  if (select == nullptr) return;
  if (const auto entry = channels_.find(select->channel_id); entry != channels_.end()) {
    return entry->second->AcceptCircuit(*select, std::move(selected));
  }
  if (select->generation != 1) return selected->Send(Encode(Packet(Close())));
  auto channel = std::make_unique<Channel>(*this, select->channel_id, select->connector);
  channel->AcceptCircuit(*select, std::move(selected));
  channel_links_.AddStream(std::move(channel));
}

}  // namespace snapshard::routing
