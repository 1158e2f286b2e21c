#include "cli/network_loop.h"

#include "cluster/machine_share.h"

namespace snapshard::cli {
namespace {

// An unknown coordinator gets a stream that fails.
PeerStream ConnectToNode(SystemEventLoop& loop, const NodeLinkPolicy& policy, NodeId peer) {
  const Address address = policy.GetLinkAddress(peer);
  if (policy.IsOnSameHost(peer))
    return {.stream = loop.ConnectLocally(address), .address = address};
  return {.stream = loop.Connect(address),
          .is_encrypted = policy.RequiresEncryption(peer),
          .address = address};
}

// A coordinator's loop polls only for its own client (see SerialClientDetector).
EventLoopOptions ChooseLoopOptions(NodeRole role) {
  return {.defers_acknowledgements = true,
          .polling_core_count = role == NodeRole::kCoordinator ? 0 : cluster::CountCores()};
}

}  // namespace

NetworkLoop::NetworkLoop(const SharedConfig& config, const NodeLinkPolicy& policy,
                         const LinkCredentials& credentials)
    : loop(SystemEventLoop::Create(ChooseLoopOptions(credentials.node_id.role))),
      direct_network(*loop, credentials,
                     [this, &policy](NodeId peer) { return ConnectToNode(*loop, policy, peer); }),
      routing_environment{.loop = *loop,
                          .pacing_policy = loop->GetPacingPolicy(),
                          .direct_network = direct_network,
                          .node_id = credentials.node_id,
                          .get_topology = [&config] { return config.GetTopology(); }},
      network(routing_environment, credentials) {
  direct_network.SetRoutedNetwork(&network);
}

void NetworkLoop::AddSocket(AcceptedSocket socket) {
  loop->Post([this, socket = std::move(socket)]() mutable {
    direct_network.AddStream(loop->AdoptLink(std::move(socket)));
  });
}

}  // namespace snapshard::cli
