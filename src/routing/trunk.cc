#include "routing/trunk.h"

#include <variant>

#include "common/cluster_version.h"
#include "common/metrics.h"

namespace snapshard::routing {
namespace {

// A link message is a sequence of these frames.
struct Payload {
  uint64_t circuit_id = 0;
  std::string_view bytes;
  SNAPSHARD_FIELDS(circuit_id, bytes)
};
struct Open {
  uint64_t circuit_id = 0;
  Destination destination;
  SNAPSHARD_FIELDS(circuit_id, destination)
};
struct Reset {
  uint64_t circuit_id = 0;
  SNAPSHARD_FIELDS(circuit_id)
};
struct Ping {};
struct Pong {};
// A coordinator of the sender's host requests the grid, or vetoes it (see PacingPolicy).
struct GridHint {
  bool is_veto = false;
  SNAPSHARD_ADDED_IN(6)
  SNAPSHARD_FIELDS(is_veto)
};
using Frame = std::variant<Payload, Open, Reset, Ping, Pong, GridHint>;

constexpr Duration kGridHintInterval = PacingPolicy::kGridDuration / 4;

// This much output fills its packets, so it is written without pacing.
constexpr size_t kMaxOutputSize = size_t{32} << 10;
constexpr Duration kPingInterval = std::chrono::milliseconds(500);
// A pong is a packet of its own, and pacing hardly affects a trunk with few writes. So after the
// first samples, a trunk also needs this many writes between two pings.
constexpr uint64_t kMinWritesPerPing = 200;
constexpr uint64_t kInitialPingCount = 20;

Counter remote_write_counter("node_remote_writes_total",
                             "Writes to the shared connections with other hosts.");

}  // namespace

Circuit::Circuit(Trunk& trunk, uint64_t id) : trunk_(&trunk), id_(id) {
  trunk.circuits_.emplace(id, this);
}

Circuit::~Circuit() {
  if (trunk_ == nullptr) return;
  trunk_->circuits_.erase(id_);
  trunk_->Send(Reset{id_});
}

void Circuit::Send(std::string_view payload) {
  if (trunk_ != nullptr) trunk_->Send(Payload{id_, payload});
}

Trunk::Trunk(EventLoop& loop, PacingPolicy& pacing_policy, TrunkHandler& handler, bool is_remote)
    : loop_(loop),
      pacing_policy_(pacing_policy),
      handler_(handler),
      is_remote_(is_remote),
      write_call_(loop, TurnPhase::kOutput, [this] { WriteWhenAllowed(); }),
      write_timer_(loop.CreateTimer([this] { write_call_.Schedule(); })) {}

Trunk::~Trunk() {
  for (const auto& [id, circuit] : circuits_) circuit->trunk_ = nullptr;
}

void Trunk::Connect(Network& network, NodeId peer, Service service) {
  link_ = network.Connect(peer, service, *this);
  is_to_fallback_forwarder_ = is_remote_ && service == Service::kRelay;
}

void Trunk::Accept(std::unique_ptr<Link> link) {
  link_ = std::move(link);
  link_->SetHandler(*this);
  next_circuit_id_ = 1;
}

std::unique_ptr<Circuit> Trunk::OpenCircuit(Destination destination) {
  const uint64_t id = std::exchange(next_circuit_id_, next_circuit_id_ + 2);
  Send(Open{id, std::move(destination)});
  return std::make_unique<Circuit>(*this, id);
}

void Trunk::SendPing() {
  if (ping_time_) return;
  ping_time_ = loop_.GetTime();
  Send(Ping());
}

void Trunk::ResetCircuits() {
  std::vector<uint64_t> ids;  // A handler may destroy any circuit.
  ids.reserve(circuits_.size());
  for (const auto& [id, circuit] : circuits_) ids.push_back(id);
  for (const uint64_t id : ids) ResetCircuit(id);
}

void Trunk::ResetCircuit(uint64_t id) {
  const auto entry = circuits_.find(id);
  if (entry == circuits_.end()) return;
  Circuit& circuit = *entry->second;
  circuits_.erase(entry);
  circuit.trunk_ = nullptr;
  circuit.handler_->HandleReset(circuit);
}

void Trunk::HandleMessage(std::string_view message) {
  has_received_message_ = true;
  const Overloaded handle_frame{
      [this](Payload& payload) {
        const auto entry = circuits_.find(payload.circuit_id);
        if (entry == circuits_.end()) return;
        entry->second->handler_->HandlePayload(*entry->second, payload.bytes);
      },
      [this](Open& open) {
        ResetCircuit(open.circuit_id);
        handler_.HandleCircuit(std::make_unique<Circuit>(*this, open.circuit_id),
                               std::move(open.destination));
      },
      [this](Reset& reset) { ResetCircuit(reset.circuit_id); },
      [this](GridHint& hint) {
        PacingHints hints;
        (hint.is_veto ? hints.remote_grid.veto : hints.remote_grid.request) = TimePoint::max();
        pacing_policy_.RecordPeerHints(hints, loop_.GetTime());
      },
      [this](Ping&) {
        Send(Pong());
        Write();
      },
      [this](Pong&) {
        if (ping_time_) pacer_.RecordRoundTrip(loop_.GetTime() - *std::exchange(ping_time_, {}));
      }};
  for (Decoder decoder(message); !decoder.IsAtEnd();) {
    auto frame = decoder.Read<Frame>();
    if (decoder.HasFailed()) return handler_.HandleClose(*this);
    std::visit(handle_frame, frame);
  }
}

void Trunk::HandleClose(const Status& /*reason*/) { handler_.HandleClose(*this); }

void Trunk::Send(const auto& frame) {
  Encoder(output_).Write(Frame(frame));
  if (output_.size() >= kMaxOutputSize) return Write();
  if (!std::exchange(is_write_pending_, true)) write_call_.Schedule();
}

void Trunk::WriteWhenAllowed() {
  if (is_remote_ && !output_.empty()) {
    const TimePoint now = loop_.GetTime();
    if (const Duration delay = pacer_.GetDelay(now); delay > Duration::zero()) {
      return write_timer_->Start(delay);
    }
    pacer_.RecordWrite(now);
    SendGridHint(now);
    ++write_count_since_ping_;
    if (!ping_time_ && now >= next_ping_time_ &&
        (ping_count_ < kInitialPingCount || write_count_since_ping_ >= kMinWritesPerPing ||
         is_to_fallback_forwarder_)) {
      ++ping_count_;
      write_count_since_ping_ = 0;
      next_ping_time_ = now + kPingInterval;
      SendPing();
    }
  }
  is_write_pending_ = false;
  Write();
}

// A remote deadline is not passed on, or two hosts would extend each other's forever.
void Trunk::SendGridHint(TimePoint now) {
  const GridDeadlines& deadlines = pacing_policy_.GetHints().local_grid;
  if (now >= std::max(deadlines.request, deadlines.veto) || now < next_grid_hint_time_ ||
      GetActiveClusterVersion() < GridHint::kAddedInVersion) {
    return;
  }
  next_grid_hint_time_ = now + kGridHintInterval;
  Send(GridHint{.is_veto = now < deadlines.veto});
}

void Trunk::Write() {
  if (output_.empty()) return;
  if (is_remote_) remote_write_counter.Increment();
  link_->SendBytes(output_);
  output_.clear();
}

}  // namespace snapshard::routing
