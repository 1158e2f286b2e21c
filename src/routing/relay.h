#pragma once

#include <list>
#include <memory>

#include "routing/trunk_pool.h"

namespace snapshard::routing {

// Joins each incoming circuit to an outgoing one on the next trunk of its route. Every node has a
// relay; the routes decide which ones are used. It keeps no state that a channel depends on, and
// the channels' windows bound what it buffers.
class Relay {
 public:
  explicit Relay(RoutingEnvironment environment);
  ~Relay();

 private:
  struct CircuitPair;

  void AcceptCircuit(std::unique_ptr<Circuit> circuit, Destination destination);

  RoutingEnvironment environment_;
  TrunkPool trunks_;
  std::list<CircuitPair> pairs_;
};

}  // namespace snapshard::routing
