#include "simulation/environment/simulated_network.h"

#include <deque>
#include <optional>
#include <string>

#include "rpc/stream_network.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinRetransmissionDelay = milliseconds(20);
constexpr Duration kMaxRetransmissionDelay = milliseconds(250);

enum class PacketType : uint8_t { kOpen, kMessage, kClose };

struct Packet {
  PacketType type = PacketType::kMessage;
  Duration arrival_time{};
  std::string bytes;
};

}  // namespace

// One end of a connection, with the packets that travel toward it.
class SimulatedNetwork::Endpoint : public std::enable_shared_from_this<Endpoint> {
 public:
  Endpoint(SimulatedNetwork& network, Service service, const Host* host, const Host* peer_host)
      : network(network), service(service), host(host), peer_host(peer_host) {}

  void Enqueue(PacketType type, std::string_view bytes = {});
  void Close();
  void CloseAndNotify(std::string_view reason);
  void CheckHeartbeat();
  void Reset();

  SimulatedNetwork& network;
  const Service service;
  const Host* const host;
  const Host* const peer_host;
  std::shared_ptr<Endpoint> peer;    // Null once this end has closed.
  std::shared_ptr<Process> process;  // Null until the connection has been accepted.
  LinkHandler* handler = nullptr;

 private:
  void ScheduleDelivery(Duration delay);
  void Deliver();
  void Accept();
  void DropIncomingSuffix();
  bool IsPathBlocked() const { return peer_host->blocked_receivers.contains(host); }

  std::deque<Packet> incoming_;
  std::optional<Duration> last_send_time_;  // Of an incoming packet.
  bool is_delivery_scheduled_ = false;
  int silent_interval_count_ = 0;
  Duration last_check_time_ = network.scheduler_.GetTime();
};

class SimulatedNetwork::SimulatedLink final : public Link {
 public:
  explicit SimulatedLink(std::shared_ptr<Endpoint> endpoint) : endpoint_(std::move(endpoint)) {}
  ~SimulatedLink() override { endpoint_->Close(); }

  void SendBytes(std::string_view message) override {
    CHECK_LE(message.size(), kMaxLinkMessageSize);
    if (endpoint_->peer == nullptr || !endpoint_->process->is_alive) return;
    endpoint_->peer->Enqueue(PacketType::kMessage, message);
  }

  NodeId GetPeer() const override { return endpoint_->peer_host->node_id; }
  void SetHandler(LinkHandler& handler) override { endpoint_->handler = &handler; }

 private:
  std::shared_ptr<Endpoint> endpoint_;
};

class SimulatedNetwork::ProcessNetwork final : public Network {
 public:
  ProcessNetwork(SimulatedNetwork& network, const Host& host, std::shared_ptr<Process> process)
      : network(network), host(host), process(std::move(process)) {
    network.attachments_[&host] = this;
    ScheduleHeartbeatCheck();
  }

  ~ProcessNetwork() override {
    if (network.attachments_[&host] == this) network.attachments_[&host] = nullptr;
  }

  std::unique_ptr<Link> Connect(NodeId peer, Service service, LinkHandler& handler) override {
    const Host*& peer_host = network.addresses_[peer];
    if (peer_host == nullptr) peer_host = &network.absent_hosts_.emplace_back(Host{peer});
    auto endpoint = std::make_shared<Endpoint>(network, service, &host, peer_host);
    endpoint->handler = &handler;
    endpoint->peer = std::make_shared<Endpoint>(network, service, peer_host, &host);
    endpoint->peer->peer = endpoint;
    if (process->is_alive) endpoint->peer->Enqueue(PacketType::kOpen);
    return CreateLink(std::move(endpoint));
  }

  void Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) override {
    acceptors[service] = std::move(accept);
  }

  std::unique_ptr<Link> CreateLink(std::shared_ptr<Endpoint> endpoint) {
    endpoint->process = process;
    endpoints.push_back(endpoint);
    return std::make_unique<SimulatedLink>(std::move(endpoint));
  }

  SimulatedNetwork& network;
  const Host& host;
  const std::shared_ptr<Process> process;
  std::map<Service, Function<void(std::unique_ptr<Link>)>> acceptors;
  std::vector<std::shared_ptr<Endpoint>> endpoints;

 private:
  void ScheduleHeartbeatCheck() {
    network.scheduler_.Schedule(
        StreamNetwork::kHeartbeatInterval,
        [this] {
          std::erase_if(endpoints, [](const auto& endpoint) { return endpoint->peer == nullptr; });
          // A handler may open further links.
          for (const auto& endpoint : std::vector(endpoints)) endpoint->CheckHeartbeat();
          ScheduleHeartbeatCheck();
        },
        process);
  }
};

void SimulatedNetwork::Endpoint::Enqueue(PacketType type, std::string_view bytes) {
  if (peer == nullptr) return;
  Scheduler& scheduler = network.scheduler_;
  const Duration delay =
      network.packet_delay_.Generate(scheduler.GetRandom()) + peer_host->extra_delay;
  const bool is_same_instant =
      std::exchange(last_send_time_, scheduler.GetTime()) == scheduler.GetTime();
  if (network.packet_observer_)
    network.packet_observer_({peer_host->node_id, host->node_id, bytes.size(), is_same_instant});
  incoming_.push_back({type, scheduler.GetTime() + delay, std::string(bytes)});
  ScheduleDelivery(delay);
}

void SimulatedNetwork::Endpoint::Close() {
  const std::shared_ptr<Endpoint> other_end = std::exchange(peer, nullptr);
  if (other_end == nullptr) return;
  incoming_.clear();
  if (process != nullptr && !process->is_alive) other_end->DropIncomingSuffix();
  if (process == nullptr || !process->has_lost_power) other_end->Enqueue(PacketType::kClose);
}

void SimulatedNetwork::Endpoint::CloseAndNotify(std::string_view reason) {
  Close();
  handler->HandleClose(MakeError(sql_state::kConnectionFailure, "link to {}: {}",
                                 peer_host->node_id.GetName(), reason));
}

void SimulatedNetwork::Endpoint::CheckHeartbeat() {
  if (peer == nullptr || !process->is_alive) return;
  bool is_peer_sending =
      peer->peer != nullptr && peer->process != nullptr && peer->process->is_alive;
  if (is_peer_sending && peer->process->is_paused) {
    // A process also sends its heartbeat between two pauses.
    is_peer_sending = peer->process->resume_time > last_check_time_;
  }
  last_check_time_ = network.scheduler_.GetTime();
  if (is_peer_sending && !IsPathBlocked()) silent_interval_count_ = 0;
  if (++silent_interval_count_ > StreamNetwork::kSilentIntervalLimit) CloseAndNotify("timeout");
}

void SimulatedNetwork::Endpoint::Reset() {
  DropIncomingSuffix();
  Enqueue(PacketType::kClose);
}

void SimulatedNetwork::Endpoint::ScheduleDelivery(Duration delay) {
  if (std::exchange(is_delivery_scheduled_, true)) return;
  network.scheduler_.Schedule(delay, [self = shared_from_this()] { self->Deliver(); }, process);
}

// Delivers the packets that have arrived in one turn, as one read from a socket does.
void SimulatedNetwork::Endpoint::Deliver() {
  Scheduler& scheduler = network.scheduler_;
  const bool is_blocked = IsPathBlocked();
  while (!is_blocked && !incoming_.empty() &&
         incoming_.front().arrival_time <= scheduler.GetTime()) {
    if (incoming_.front().type == PacketType::kOpen) return Accept();
    if (process == nullptr) return Close();
    if (!process->is_alive) return;
    const Packet packet = std::move(incoming_.front());
    incoming_.pop_front();
    if (packet.type == PacketType::kClose) return CloseAndNotify("closed by the peer");
    handler->HandleMessage(packet.bytes);
  }
  is_delivery_scheduled_ = false;
  if (incoming_.empty()) return;
  ScheduleDelivery(is_blocked ? scheduler.GetRandom().GenerateDuration(kMinRetransmissionDelay,
                                                                       kMaxRetransmissionDelay)
                              : incoming_.front().arrival_time - scheduler.GetTime());
}

// The handshake needs a running process at both ends, and both directions of the path.
void SimulatedNetwork::Endpoint::Accept() {
  is_delivery_scheduled_ = false;
  if (peer->peer == nullptr) return Close();
  ProcessNetwork* const target = network.attachments_[host];
  const bool is_listening = target != nullptr && target->process->is_alive;
  if (!host->has_power || host->blocked_receivers.contains(peer_host) ||
      (is_listening && target->process->is_paused) || peer->process->is_paused) {
    return ScheduleDelivery(kMaxRetransmissionDelay);
  }
  if (!is_listening || !target->acceptors.contains(service)) return Close();
  if (host->refused_connectors.contains(peer_host)) return Close();
  incoming_.pop_front();
  target->acceptors[service](target->CreateLink(shared_from_this()));
  ScheduleDelivery(Duration::zero());
}

void SimulatedNetwork::Endpoint::DropIncomingSuffix() {
  const size_t kept_count = network.scheduler_.GetRandom().GenerateBetween(0, incoming_.size());
  while (incoming_.size() > kept_count) {
    incoming_.pop_back();
  }
}

std::unique_ptr<Network> SimulatedNetwork::Attach(const Host& host,
                                                  std::shared_ptr<Process> process) {
  return std::make_unique<ProcessNetwork>(*this, host, std::move(process));
}

void SimulatedNetwork::ObserveMessage(const ObservedMessage& message) {
  scheduler_.AddToTrace(message.bytes);
  if (observer_) observer_(message);
}

void SimulatedNetwork::BreakLinks(const Host& host, uint64_t period) {
  BreakLinksIf(host, [&](const Endpoint&) { return scheduler_.GetRandom().IsOneIn(period); });
}

void SimulatedNetwork::BreakLinksBetween(const Host& host, const Host& peer_host) {
  BreakLinksIf(host, [&](const Endpoint& endpoint) { return endpoint.peer_host == &peer_host; });
}

void SimulatedNetwork::BreakLinksIf(const Host& host, Function<bool(const Endpoint&)> is_selected) {
  const ProcessNetwork* const attachment = attachments_[&host];
  if (attachment == nullptr) return;
  for (const std::shared_ptr<Endpoint>& endpoint : attachment->endpoints) {
    if (endpoint->peer == nullptr || !is_selected(*endpoint)) continue;
    endpoint->peer->Reset();
    endpoint->Reset();
  }
}

}  // namespace snapshard::simulation
