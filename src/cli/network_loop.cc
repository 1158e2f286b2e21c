#include "cli/network_loop.h"

namespace snapshard::cli {
namespace {

// A coordinator that the configuration lacks gets a stream that fails.
PeerStream ConnectToNode(SystemEventLoop& loop, const cluster::Config& config,
                         std::string_view own_host, NodeId peer) {
  const auto entry = config.nodes.find(peer);
  const Address address = entry != config.nodes.end() ? entry->second.GetLinkAddress() : Address();
  if (address.host == own_host) return {.stream = loop.ConnectLocally(address)};
  return {.stream = loop.Connect(address), .is_encrypted = config.encrypt_node_links};
}

}  // namespace

NetworkLoop::NetworkLoop(const SharedConfig& config, const LinkCredentials& credentials)
    : direct_network(*loop, credentials,
                     [this, &config, host = config.Get()->nodes.at(credentials.node_id).host](
                         NodeId peer) { return ConnectToNode(*loop, *config.Get(), host, peer); }),
      routing_environment{.loop = *loop,
                          .direct_network = direct_network,
                          .node_id = credentials.node_id,
                          .get_topology = [&config] { return config.GetTopology(); }} {}

}  // namespace snapshard::cli
