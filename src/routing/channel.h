#pragma once

#include <array>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "net/byte_stream.h"
#include "routing/sliding_window.h"
#include "routing/trunk.h"
#include "routing/window_sizer.h"

namespace snapshard::routing {

class RoutingNetwork;

// A byte stream between two nodes that outlives the circuit that carries it. The connector chooses
// the route, and changes it when it fails or a better one works. The link on top of the channel
// has the heartbeats, and closes it when no route has worked for their timeout.
class Channel final : public LinkStream, private CircuitHandler {
 public:
  static constexpr Duration kTickInterval = WindowSizer::kTickInterval;

  Channel(RoutingNetwork& network, uint64_t id, NodeId peer);
  ~Channel() override;

  // Makes this end the connector.
  void Connect(bool allows_forwarding);
  // Handles a Select at the acceptor.
  void AcceptCircuit(const Select& select, std::unique_ptr<Circuit> circuit);
  void Tick();

  NodeId GetPeer() const { return peer_; }
  std::optional<NodeId> GetForwarder() const;
  // Returns null while the channel is stalled.
  const Route* FindProgressingRoute() const { return IsProgressing() ? &route_ : nullptr; }

  void SetHandler(ByteStreamHandler& handler) override { handler_ = &handler; }
  void Write(std::string_view bytes) override;
  size_t GetQueuedSize() const override { return window_.GetUnacknowledgedSize(); }
  std::string GetPeerAddress() const override { return peer_.GetName(); }

 private:
  struct Probe {
    Route route;
    std::unique_ptr<Circuit> circuit;
    int tick_count = 0;      // Since it was sent.
    int previous_count = 0;  // The probes of this route whose result it confirms.
  };

  struct StreamSizes {
    uint64_t written_size = 0;
    uint64_t received_size = 0;
  };

  // Returns the prefixes of both directions whose acknowledgements are due at this tick.
  StreamSizes AdvanceDueSizes();
  void HandlePayload(Circuit& circuit, std::string_view payload) override;
  void HandleReset(Circuit& circuit) override;
  // These four may destroy the channel.
  void HandleSegment(const Segment& segment);
  void HandleProbeFailure(const Probe& probe);
  void ReportForwardingFailure();
  void ReportClose(std::string_view reason);

  void HandleOpened(const Circuit& circuit);
  void SelectRoute(Probe probe);
  void Search();
  bool HasCircuitOn(const Route& route) const;
  void StartProbe(Route route, int previous_count = 0);
  void StartLimitedProbe(Route route);
  void ProbeRouteAfter(RouteKind kind);
  void ProbeRelayedRoutes();
  void ProbeSharedForwarders();
  void ProbeForwardedRoutes();
  void ProbeAllThirdHosts();
  std::optional<Probe> TakeProbe(const Circuit& circuit);
  void CancelWorseProbes();
  bool IsProgressing() const;
  bool IsPreferredToCurrentRoute(RouteKind kind) const;
  void UseCircuit(Route route, std::unique_ptr<Circuit> circuit);
  void SendSegments();
  void Send(const Packet& packet);

  RoutingNetwork& network_;
  const uint64_t id_;
  const NodeId peer_;
  const bool carries_transactions_;
  const bool delays_acknowledgements_;
  std::array<StreamSizes, 2> sizes_at_ticks_;  // The latest first.
  ByteStreamHandler* handler_ = nullptr;
  SlidingWindow window_;
  WindowSizer window_sizer_;
  DeferredCall send_call_;

  uint64_t generation_ = 0;
  Route route_;
  std::unique_ptr<Circuit> circuit_;  // Null between a reset and the next Select.
  // The acceptor resets it on a Select. A reset from this end could arrive before that Select.
  std::unique_ptr<Circuit> previous_circuit_;
  std::list<Probe> probes_;
  std::optional<Probe> unconfirmed_probe_;  // Of a better route, which the next tick probes again.
  int route_probe_tick_count_ = 0;          // Of the probe that found route_.

  std::unique_ptr<Timer> search_timer_;   // Null at the acceptor.
  std::unique_ptr<Timer> refusal_timer_;  // Set from a refused direct probe until an answer.
  bool allows_forwarding_ = false;
  uint64_t acknowledged_size_at_tick_ = 0;
  uint64_t received_size_at_tick_ = 0;
  int stalled_tick_count_ = 0;
  int failed_search_count_ = 0;  // Consecutive searches without progress.
  int remaining_bulk_tick_count_ = 0;
};

}  // namespace snapshard::routing
