#include "routing/channel.h"

#include <algorithm>
#include <limits>

#include "common/metrics.h"
#include "routing/routing_network.h"

namespace snapshard::routing {
namespace {

using namespace std::chrono_literals;

// How long a probe may stay unanswered before all other routes are probed too.
constexpr Duration kProbeTimeout = 100ms;
constexpr Duration kRefusalTimeout = 300ms;
constexpr Duration kSearchInterval = 500ms;
constexpr Duration kImprovementInterval = 1s;
// A route without an acknowledgement for this long is replaced well before an election timeout.
constexpr int kStalledTickLimit = 500ms / Channel::kTickInterval;
// After this long, the other relays are probed, which needs no connection of this event loop.
constexpr int kSlowTickLimit = 300ms / Channel::kTickInterval;
// A throttled relay answers at once while it runs, and one run can include the answer to a probe
// and the next tick. So a channel returns to a relay only after this many further answers.
constexpr int kConfirmationCount = 2;

// A channel that carries this much in one tick moves to a connection of its own for a while, so
// that a scan or a COPY does not queue ahead of other channels' votes.
constexpr size_t kBulkSizePerTick = size_t{512} << 10;
constexpr int kBulkTickCount = 3s / Channel::kTickInterval;
constexpr size_t kSharedWindowSize = size_t{256} << 10;
constexpr size_t kDirectWindowSize = size_t{4} << 20;

Counter route_change_counter("node_route_changes_total",
                             "Moves of an outgoing link to another route.");

// The number of such channels is the product of the numbers of event loops and groups, and the
// close of one aborts transactions.
bool AreCoordinatorAndDataNode(NodeRole left, NodeRole right) {
  return left != right && left != NodeRole::kManager && right != NodeRole::kManager;
}

}  // namespace

Channel::Channel(RoutingNetwork& network, uint64_t id, NodeId peer)
    : network_(network),
      id_(id),
      peer_(peer),
      carries_transactions_(
          AreCoordinatorAndDataNode(network.environment_.node_id.role, peer.role)),
      delays_acknowledgements_(carries_transactions_ &&
                               network.environment_.get_topology()->IsLarge()),
      send_call_(network.environment_.loop, TurnPhase::kOutput, [this] { SendSegments(); }) {
  network_.Register(id, *this);
}

Channel::~Channel() {
  SendSegments();
  if (circuit_) Send(Close());
  network_.channels_.erase(id_);
}

void Channel::Connect(bool allows_forwarding) {
  allows_forwarding_ = allows_forwarding;
  search_timer_ = network_.environment_.loop.CreateTimer([this] { Search(); });
  search_timer_->Start(kProbeTimeout);
  StartProbe(network_.GetRoutes(peer_).front());
}

void Channel::AcceptCircuit(const Select& select, std::unique_ptr<Circuit> circuit) {
  if (select.generation <= generation_) return;
  generation_ = select.generation;
  allows_forwarding_ = select.allows_forwarding;
  circuit->SetHandler(*this);
  probes_.clear();
  UseCircuit(select.route, std::move(circuit));
}

Channel::StreamSizes Channel::AdvanceDueSizes() {
  const StreamSizes sizes{window_.GetAcknowledgedSize() + window_.GetUnacknowledgedSize(),
                          window_.GetReceivedSize()};
  if (!delays_acknowledgements_) return sizes;
  return std::exchange(sizes_at_ticks_, {sizes, sizes_at_ticks_.front()}).back();
}

void Channel::Tick() {
  const StreamSizes due_sizes = AdvanceDueSizes();
  window_.RequestAcknowledgement(due_sizes.received_size);
  SendSegments();
  window_sizer_.Tick(window_);
  for (Probe& probe : probes_) ++probe.tick_count;
  if (!search_timer_) return;

  const uint64_t acknowledged_size = window_.GetAcknowledgedSize() - acknowledged_size_at_tick_;
  acknowledged_size_at_tick_ += acknowledged_size;
  const uint64_t received_size = window_.GetReceivedSize() - received_size_at_tick_;
  received_size_at_tick_ += received_size;
  if (acknowledged_size + received_size > 0 && route_.IsShared()) network_.RecordSharedInput(peer_);
  const bool was_bulk = remaining_bulk_tick_count_ > 0;
  remaining_bulk_tick_count_ = acknowledged_size + received_size >= kBulkSizePerTick
                                   ? kBulkTickCount
                                   : std::max(remaining_bulk_tick_count_ - 1, 0);
  const bool is_stalled =
      acknowledged_size == 0 && window_.GetAcknowledgedSize() < due_sizes.written_size;
  const bool was_progressing = IsProgressing();
  stalled_tick_count_ = is_stalled ? stalled_tick_count_ + 1 : 0;
  if (!was_progressing && IsProgressing()) {
    network_.RecordLateAnswer(peer_);
    CancelWorseProbes();
  }
  if (auto probe = std::exchange(unconfirmed_probe_, std::nullopt))
    StartProbe(std::move(probe->route), probe->previous_count + 1);
  if (stalled_tick_count_ == kSlowTickLimit) ProbeRelayedRoutes();
  if (stalled_tick_count_ == kStalledTickLimit || was_bulk != (remaining_bulk_tick_count_ > 0)) {
    Search();
  }
}

std::optional<NodeId> Channel::GetForwarder() const {
  if (route_.kind != RouteKind::kForwarded) return std::nullopt;
  const RoutingEnvironment& environment = network_.environment_;
  for (const NodeId relay : route_.relays) {
    if (environment.get_topology()->IsOnThirdHost(relay, environment.node_id, peer_)) return relay;
  }
  return std::nullopt;
}

void Channel::Write(std::string_view bytes) {
  window_.Append(bytes);
  send_call_.Schedule();
}

void Channel::HandlePayload(Circuit& circuit, std::string_view payload) {
  const Result<Packet> packet = Decode<Packet>(payload);
  if (!packet.IsOk()) return ReportClose("malformed packet");
  std::visit(Overloaded{[&](const Segment& segment) { HandleSegment(segment); },
                        [&](const Opened&) { HandleOpened(circuit); },
                        [&](const Select&) { ReportClose("repeated selection of a circuit"); },
                        [&](const Close&) { ReportClose("closed by the peer"); }},
             *packet);
}

void Channel::HandleSegment(const Segment& segment) {
  const std::optional<std::string_view> bytes = window_.Receive(segment);
  if (!bytes) return ReportClose("segment outside the window");
  window_sizer_.RecordInput(window_, network_.environment_.loop);
  send_call_.Schedule();
  if (!bytes->empty()) handler_->HandleInput(*bytes);
}

void Channel::HandleOpened(const Circuit& circuit) {
  if (!search_timer_) return refusal_timer_.reset();  // The connector will select a route.
  std::optional<Probe> probe = TakeProbe(circuit);
  if (!probe) return;
  if (probe->route.IsShared()) network_.RecordSharedInput(peer_);
  if (probe->tick_count >= kStalledTickLimit) network_.RecordLateAnswer(peer_);
  if (!IsProgressing()) return SelectRoute(*std::move(probe));
  const bool is_relayed = !probe->route.relays.empty();
  if (!IsPreferredToCurrentRoute(probe->route.kind)) {
    const bool is_faster = stalled_tick_count_ >= kSlowTickLimit && probe->tick_count == 0 &&
                           window_.GetAcknowledgedSize() == acknowledged_size_at_tick_;
    if (is_faster) SelectRoute(*std::move(probe));
    return;
  }
  if (!is_relayed) return SelectRoute(*std::move(probe));
  if (probe->previous_count > 0 && probe->tick_count >= kSlowTickLimit + route_probe_tick_count_)
    return;
  if (probe->previous_count == kConfirmationCount) return SelectRoute(*std::move(probe));
  probe->circuit.reset();
  if (!unconfirmed_probe_ || probe->route.kind < unconfirmed_probe_->route.kind)
    unconfirmed_probe_ = std::move(probe);
}

void Channel::SelectRoute(Probe probe) {
  if (generation_ > 0) route_change_counter.Increment();
  previous_circuit_ = std::move(circuit_);
  route_probe_tick_count_ = probe.tick_count;
  UseCircuit(std::move(probe.route), std::move(probe.circuit));
  Send(Select{id_, ++generation_, network_.environment_.node_id, route_, allows_forwarding_});
  CancelWorseProbes();
  search_timer_->Start(kImprovementInterval);
}

// A reset does not say whether a relay or the peer has failed. Refused probes do, so the
// acceptor sends them too. The direct route is last, because each event loop at either end would
// open its own connection for each peer.
void Channel::HandleReset(Circuit& circuit) {
  if (&circuit == previous_circuit_.get()) return previous_circuit_.reset();
  if (&circuit != circuit_.get()) return HandleProbeFailure(*TakeProbe(circuit));
  circuit_.reset();
  if (search_timer_) search_timer_->Start(kProbeTimeout);
  StartProbe(network_.GetRoutes(peer_).front());
  ProbeRelayedRoutes();
  if (route_.kind == RouteKind::kDirect) StartLimitedProbe(route_);
}

void Channel::HandleProbeFailure(const Probe& probe) {
  if (circuit_) return;
  const RouteKind kind = probe.route.kind;
  if (kind < RouteKind::kDirect) {
    // A trunk can also time out or be replaced. Only a refusal is immediate twice in a row.
    const bool is_immediate = probe.tick_count < kSlowTickLimit;
    if (is_immediate && probe.previous_count > 0) return ProbeRouteAfter(kind);
    return StartProbe(probe.route, /*previous_count=*/is_immediate ? 1 : 0);
  }
  const bool awaits_all_forwarders = carries_transactions_ && generation_ > 0;
  if (kind == RouteKind::kDirect) {
    // The peer has most likely crashed, which the link's owner must learn at once. But a router or
    // a firewall can also refuse, so the forwarders get a short time to reach it. Transactions wait
    // for every forwarder, up to the link's own timeout: the manager reports a crash to them
    // anyway.
    if (!allows_forwarding_ || (!awaits_all_forwarders && network_.HasForwardingFailed(peer_)))
      return ReportClose("refused");
    if (!refusal_timer_) {
      refusal_timer_ =
          network_.environment_.loop.CreateTimer([this] { ReportForwardingFailure(); });
      if (!awaits_all_forwarders) refusal_timer_->Start(kRefusalTimeout);
      if (generation_ > 0 && probe.tick_count < kSlowTickLimit) ProbeAllThirdHosts();
    }
    ProbeForwardedRoutes();
  }
  if (probes_.empty()) ReportForwardingFailure();
}

void Channel::ReportForwardingFailure() {
  network_.RecordForwardingFailure(peer_);
  ReportClose("refused");
}

void Channel::ReportClose(std::string_view reason) {
  handler_->HandleClose(
      MakeError(sql_state::kConnectionFailure, "connection with {}: {}", peer_.GetName(), reason));
}

void Channel::Search() {
  if (!IsProgressing()) ProbeSharedForwarders();
  bool has_candidate = false;  // Even if its probe is not admitted yet.
  for (Route& route : network_.GetRoutes(peer_)) {
    if (IsProgressing() && !IsPreferredToCurrentRoute(route.kind)) continue;
    has_candidate = true;
    if (route.kind != RouteKind::kDirect || !allows_forwarding_ || remaining_bulk_tick_count_ > 0) {
      StartLimitedProbe(std::move(route));
    } else if (network_.AdmitDirectProbe(peer_, /*is_urgent=*/!IsProgressing())) {
      StartProbe(std::move(route));
    }
  }
  if (!IsProgressing()) {
    ProbeForwardedRoutes();
    search_timer_->Start(kSearchInterval);
  } else if (has_candidate) {
    search_timer_->Start(kImprovementInterval);
  }
  failed_search_count_ = IsProgressing() ? 0 : failed_search_count_ + 1;
}

bool Channel::HasCircuitOn(const Route& route) const {
  return (circuit_ && route == route_) || std::ranges::count(probes_, route, &Probe::route) > 0;
}

void Channel::StartProbe(Route route, int previous_count) {
  if (HasCircuitOn(route)) return;
  std::unique_ptr<Circuit> circuit = network_.trunks_.OpenCircuit({route.relays, peer_}, *this);
  probes_.push_back({std::move(route), std::move(circuit), 0, previous_count});
}

void Channel::StartLimitedProbe(Route route) {
  if (HasCircuitOn(route)) return;
  // A member has only two channels without forwarding, and the direct route is their last.
  if (route.kind < RouteKind::kDirect || !allows_forwarding_ ||
      network_.AdmitProbe({route.relays, peer_}, /*is_urgent=*/!IsProgressing())) {
    StartProbe(std::move(route));
  }
}

// After the last route, which is the direct one, it probes that again.
void Channel::ProbeRouteAfter(RouteKind kind) {
  std::vector<Route> routes = network_.GetRoutes(peer_);
  StartProbe(*std::find_if(routes.begin(), routes.end() - 1,
                           [&](const Route& route) { return route.kind > kind; }));
}

void Channel::ProbeRelayedRoutes() {
  for (Route& route : network_.GetRoutes(peer_)) {
    if (route.kind < RouteKind::kDirect) StartProbe(std::move(route));
  }
}

// A congested path can also fail. So an established channel gets one forwarder per stall period.
void Channel::ProbeSharedForwarders() {
  if (!allows_forwarding_) return;
  const int waited_tick_count =
      circuit_ || probes_.empty() ? stalled_tick_count_ : probes_.front().tick_count;
  int exempt_count = generation_ > 0 ? waited_tick_count / kStalledTickLimit : 0;
  for (Route& route : network_.GetSharedForwardedRoutes(peer_)) {
    if (exempt_count-- > 0 || refusal_timer_ ||
        network_.AdmitProbeUnderCongestion({route.relays, peer_}))
      StartProbe(std::move(route));
  }
}

void Channel::ProbeForwardedRoutes() {
  if (!allows_forwarding_) return;
  ProbeSharedForwarders();
  const RoutingEnvironment& environment = network_.environment_;
  const auto topology = environment.get_topology();
  // Another channel's route to that host needs no new connection, so no limit applies.
  const auto known_route = network_.forwarded_routes_.find(topology->GetFirstNodeOfHost(peer_));
  if (known_route != network_.forwarded_routes_.end()) StartProbe(known_route->second);
  const std::vector<NodeId> forwarders = topology->ChooseForwarders(
      environment.node_id, peer_, environment.loop.GenerateRandom(), /*includes_members=*/true);
  for (Route& route : topology->GetForwardedRoutes(environment.node_id, peer_, forwarders)) {
    StartLimitedProbe(std::move(route));
  }
  // One more with each search. The first search of a new channel is too early to show a failure.
  const int candidate_count = refusal_timer_ ? std::numeric_limits<int>::max()
                                             : failed_search_count_ + (generation_ > 0 ? 1 : 0);
  for (Route& route : network_.AdmitFallbackRoutes(peer_, candidate_count))
    StartProbe(std::move(route));
}

// Each crash causes this too, so it probes only one of the two routes through each host.
void Channel::ProbeAllThirdHosts() {
  const NodeId source = network_.environment_.node_id;
  const auto topology = network_.environment_.get_topology();
  for (const NodeId forwarder : topology->ListThirdHosts(source, peer_)) {
    const std::vector<Route> routes = topology->GetForwardedRoutes(source, peer_, {forwarder});
    StartProbe(route_.kind == RouteKind::kSecondRelays ? routes.back() : routes.front());
  }
}

std::optional<Channel::Probe> Channel::TakeProbe(const Circuit& circuit) {
  const auto position =
      std::ranges::find_if(probes_, [&](Probe& probe) { return probe.circuit.get() == &circuit; });
  if (position == probes_.end()) return std::nullopt;
  Probe probe = std::move(*position);
  probes_.erase(position);
  return probe;
}

void Channel::CancelWorseProbes() {
  probes_.remove_if([&](Probe& probe) { return !IsPreferredToCurrentRoute(probe.route.kind); });
}

bool Channel::IsProgressing() const { return circuit_ && stalled_tick_count_ < kStalledTickLimit; }

bool Channel::IsPreferredToCurrentRoute(RouteKind kind) const {
  const auto get_rank = [&](RouteKind ranked) {
    const bool is_exclusive = ranked == RouteKind::kDirect && remaining_bulk_tick_count_ > 0;
    return is_exclusive ? -1 : static_cast<int>(ranked);
  };
  return get_rank(kind) < get_rank(route_.kind);
}

void Channel::UseCircuit(Route route, std::unique_ptr<Circuit> circuit) {
  route_ = std::move(route);
  circuit_ = std::move(circuit);
  stalled_tick_count_ = 0;
  failed_search_count_ = 0;
  refusal_timer_.reset();
  window_.Rewind();
  send_call_.Schedule();
}

void Channel::SendSegments() {
  if (!circuit_) return;
  const size_t size =
      std::min<uint64_t>(window_sizer_.GetSize(window_),
                         route_.kind == RouteKind::kDirect ? kDirectWindowSize : kSharedWindowSize);
  while (const std::optional<Segment> segment = window_.TakeSegment(size)) {
    Send(*segment);
    if (!segment->bytes.empty()) window_sizer_.RecordOutput(window_, network_.environment_.loop);
  }
}

void Channel::Send(const Packet& packet) {
  std::string& buffer = network_.encoding_buffer_;
  buffer.clear();
  Encoder(buffer).Write(packet);
  circuit_->Send(buffer);
}

}  // namespace snapshard::routing
