#pragma once

#include <memory>

#include "cli/node_link_policy.h"
#include "cli/shared_config.h"
#include "net/system_event_loop.h"
#include "routing/routing_network.h"
#include "rpc/stream_network.h"

namespace snapshard::cli {

// An event loop of a node, with links over sockets to the addresses of `config`.
struct NetworkLoop {
  NetworkLoop(const SharedConfig& config, const NodeLinkPolicy& policy,
              const LinkCredentials& credentials);
  ~NetworkLoop() { direct_network.SetRoutedNetwork(nullptr); }

  // Takes an incoming connection. Thread-safe.
  void AddSocket(AcceptedSocket socket);

  std::unique_ptr<SystemEventLoop> loop;
  StreamNetwork direct_network;
  routing::RoutingEnvironment routing_environment;
  routing::RoutingNetwork network;
};

}  // namespace snapshard::cli
