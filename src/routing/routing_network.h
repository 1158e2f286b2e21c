#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "routing/trunk_pool.h"
#include "rpc/stream_network.h"

namespace snapshard::routing {

class Channel;

// The links of one event loop. Those to other hosts run over channels; the others, and those of
// checkpoints, are links of the direct network. It must outlive them.
class RoutingNetwork final : public Network, private CircuitHandler {
 public:
  RoutingNetwork(RoutingEnvironment environment, LinkCredentials credentials);
  ~RoutingNetwork() override;

  std::unique_ptr<Link> Connect(NodeId peer, Service service, LinkHandler& handler) override;
  void Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) override;
  std::optional<NodeId> FindForwarder(NodeId peer) const override;
  size_t GetCoordinatorHostCount() const override {
    return environment_.get_topology()->GetCoordinatorHostCount();
  }
  uint64_t GetLargeMessageSize() const override {
    return channel_links_.GetLargeMessageSize() + environment_.direct_network.GetLargeMessageSize();
  }

 private:
  friend class Channel;

  struct Congestion {
    TimePoint start_time;
    TimePoint end_time;
    TimePoint shared_input_time;
  };

  struct FallbackForwarders {
    TimePoint end_time;
    uint64_t seed = 0;
    uint64_t interval_count = 0;
    // For each node that `seed` selects, the forwarder on its host and when the loop connected.
    std::map<NodeId, std::pair<NodeId, std::optional<TimePoint>>> attempts;
  };

  void Register(uint64_t channel_id, Channel& channel);
  void Tick();
  std::vector<Route> GetRoutes(NodeId peer) const;
  // True for a short interval after RecordForwardingFailure().
  bool HasForwardingFailed(NodeId peer) const;
  void RecordForwardingFailure(NodeId peer);
  // A route to the host of `peer` has answered after a timeout. So that path is congested and has
  // not failed, and further connections would displace its packets.
  void RecordLateAnswer(NodeId peer);
  // Input has arrived from `peer` on a shared route.
  void RecordSharedInput(NodeId peer);
  // Whether the path to the host of `peer` is congested, but its shared routes still deliver.
  bool AreSharedRoutesSlow(NodeId peer);
  // Whether a timeout is more likely a node's than that of this host's network: no relay of this
  // host answers, or a shared route delivers without congestion.
  bool IsNodeFailureLikely() const;
  // Returns false if the probe needs a connection that the congestion of the path forbids.
  bool AdmitProbeUnderCongestion(const Destination& destination);
  // Limits the rate of the connections that probes open. Half of a burst is reserved for urgent
  // ones.
  bool AdmitProbe(const Destination& destination, bool is_urgent);
  // Returns the routes that all channels probe for a while: through a few hosts, which rotate
  // through all hosts, and through that of a forwarder in use.
  std::vector<Route> GetSharedForwardedRoutes(NodeId peer);
  // For a search. If the hosts have relays and a fallback forwarder, whose trunks serve all peers
  // at once, it is stricter than AdmitProbe().
  bool AdmitDirectProbe(NodeId peer, bool is_urgent);
  std::vector<NodeId> ListFallbackForwarders(NodeId peer) const;
  // Returns forwarded routes that bypass the relays of both ends. It may connect to the first
  // `candidate_count` forwarders, to each at most once per interval. One that refuses is replaced.
  // If IsNodeFailureLikely(), so is a silent one, and `candidate_count` is at least 1.
  std::vector<Route> AdmitFallbackRoutes(NodeId peer, int candidate_count);

  // For incoming circuits that no channel has selected.
  void AcceptCircuit(std::unique_ptr<Circuit> circuit);
  void HandlePayload(Circuit& circuit, std::string_view payload) override;
  void HandleReset(Circuit& circuit) override { unselected_circuits_.erase(&circuit); }

  RoutingEnvironment environment_;
  std::map<Circuit*, std::unique_ptr<Circuit>> unselected_circuits_;  // Never iterated.
  TrunkPool trunks_;
  std::map<uint64_t, Channel*> channels_;
  std::unique_ptr<Timer> tick_timer_;
  bool is_ticking_ = false;
  std::map<NodeId, NodeId> forwarders_;  // By peer, as of the last tick.
  // By the first node of a host: a forwarded route to it, on which a channel progresses.
  std::map<NodeId, Route> forwarded_routes_;
  std::map<NodeId, TimePoint> next_forwarding_times_;
  TimePoint probe_refill_time_;               // When a whole burst is available again.
  std::map<NodeId, Congestion> congestions_;  // By the first node of a host.
  bool has_late_answer_ = false;              // Since the last tick.
  std::optional<TimePoint> uncongested_input_time_;
  uint64_t shared_forwarder_seed_ = 0;
  TimePoint next_seed_time_;
  FallbackForwarders fallback_;
  TimePoint next_direct_probe_time_;
  std::string encoding_buffer_;
  StreamNetwork channel_links_;
};

}  // namespace snapshard::routing
