#pragma once

#include <functional>
#include <memory>

#include "routing/relay.h"
#include "routing/routing_network.h"
#include "simulation/environment/simulated_network.h"

namespace snapshard::simulation {

// The production link layer and relay of one process, over the simulated network. It reports each
// message that the process sends to SimulatedNetwork::ObserveMessage().
class NodeNetwork final : public Network {
 public:
  NodeNetwork(SimulatedNetwork& network, const Host& host, std::shared_ptr<Process> process,
              EventLoop& loop,
              std::function<std::shared_ptr<const routing::Topology>()> get_topology);

  std::unique_ptr<Link> Connect(NodeId peer, Service service, LinkHandler& handler) override;
  void Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) override;
  std::optional<NodeId> FindForwarder(NodeId peer) const override {
    return routing_network_.FindForwarder(peer);
  }
  size_t GetCoordinatorHostCount() const override {
    return routing_network_.GetCoordinatorHostCount();
  }
  // Shared by the links and the relay. It only holds hints, since no turn is reported to it.
  PacingPolicy& GetPacingPolicy() { return pacing_policy_; }

 private:
  class ObservedLink;

  SimulatedNetwork& network_;
  std::shared_ptr<Process> process_;
  std::unique_ptr<Network> direct_network_;
  PacingPolicy pacing_policy_;
  routing::RoutingEnvironment environment_;
  routing::RoutingNetwork routing_network_;
  routing::Relay relay_;
};

}  // namespace snapshard::simulation
