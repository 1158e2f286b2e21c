#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_map.h"
#include "routing/write_pacer.h"
#include "rpc/network.h"
#include "runtime/pacing_policy.h"

namespace snapshard::routing {

class Circuit;
class Trunk;

// Callbacks never run inside a call to the circuit, and may destroy it.
class CircuitHandler {
 public:
  // `payload` is valid only during the call.
  virtual void HandlePayload(Circuit& circuit, std::string_view payload) = 0;
  // The last callback: the other end has destroyed the circuit, or the trunk has closed.
  virtual void HandleReset(Circuit& circuit) = 0;

 protected:
  ~CircuitHandler() = default;
};

// What remains of a circuit's route after the peer of a trunk.
struct Destination {
  std::vector<NodeId> relays;
  NodeId node;

  SNAPSHARD_FIELDS(relays, node)
};

// One ordered conversation on a trunk. Destroying it resets the other end.
class Circuit {
 public:
  Circuit(Trunk& trunk, uint64_t id);
  Circuit(const Circuit&) = delete;
  Circuit& operator=(const Circuit&) = delete;
  ~Circuit();

  void SetHandler(CircuitHandler& handler) { handler_ = &handler; }
  // Ignored after a reset.
  void Send(std::string_view payload);

 private:
  friend class Trunk;

  Trunk* trunk_;  // Null after a reset.
  uint64_t id_;
  CircuitHandler* handler_ = nullptr;
};

class TrunkHandler {
 public:
  // Calls SetHandler() on `circuit`, or destroys it.
  virtual void HandleCircuit(std::unique_ptr<Circuit> circuit, Destination destination) = 0;
  // Calls ResetCircuits() on `trunk`, and destroys it.
  virtual void HandleClose(Trunk& trunk) = 0;

 protected:
  ~TrunkHandler() = default;
};

// Multiplexes circuits over one link. Both ends may open them.
class Trunk final : private LinkHandler {
 public:
  Trunk(EventLoop& loop, PacingPolicy& pacing_policy, TrunkHandler& handler, bool is_remote);
  ~Trunk();

  // Exactly one of the two follows the constructor.
  void Connect(Network& network, NodeId peer, Service service);
  void Accept(std::unique_ptr<Link> link);

  std::unique_ptr<Circuit> OpenCircuit(Destination destination);
  bool IsRemote() const { return is_remote_; }
  bool HasCircuits() const { return !circuits_.empty(); }
  bool HasReceivedMessage() const { return has_received_message_; }
  // Has no effect while a ping is unanswered.
  void SendPing();
  bool HasUnansweredPingBefore(TimePoint time) const { return ping_time_ && *ping_time_ < time; }
  void ResetCircuits();

 private:
  friend class Circuit;

  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& reason) override;
  void ResetCircuit(uint64_t id);
  void Send(const auto& frame);
  void WriteWhenAllowed();
  void SendGridHint(TimePoint now);
  void Write();

  EventLoop& loop_;
  PacingPolicy& pacing_policy_;
  TrunkHandler& handler_;
  const bool is_remote_;
  std::unique_ptr<Link> link_;
  HashMap<uint64_t, Circuit*> circuits_;
  uint64_t next_circuit_id_ = 0;  // Even for the connector, and odd for the acceptor.
  std::string output_;
  DeferredCall write_call_;
  std::unique_ptr<Timer> write_timer_;
  bool is_write_pending_ = false;
  bool has_received_message_ = false;
  WritePacer pacer_;
  std::optional<TimePoint> ping_time_;  // Set while a ping is unanswered.
  TimePoint next_ping_time_;
  TimePoint next_grid_hint_time_;
  uint64_t ping_count_ = 0;
  uint64_t write_count_since_ping_ = 0;
  bool is_to_fallback_forwarder_ = false;  // Its pings also show whether the forwarder responds.
};

}  // namespace snapshard::routing
