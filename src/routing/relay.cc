#include "routing/relay.h"

namespace snapshard::routing {

struct Relay::CircuitPair final : CircuitHandler {
  explicit CircuitPair(Relay& relay) : relay(relay) {}

  void HandlePayload(Circuit& circuit, std::string_view payload) override {
    (&circuit == incoming.get() ? outgoing : incoming)->Send(payload);
  }
  void HandleReset(Circuit& /*circuit*/) override { relay.pairs_.erase(position); }

  Relay& relay;
  std::list<CircuitPair>::iterator position;
  std::unique_ptr<Circuit> incoming;
  std::unique_ptr<Circuit> outgoing;
};

Relay::Relay(RoutingEnvironment environment)
    : environment_(std::move(environment)),
      trunks_(environment_, /*is_relay=*/true, std::bind_front(&Relay::AcceptCircuit, this)) {}

Relay::~Relay() = default;

void Relay::AcceptCircuit(std::unique_ptr<Circuit> circuit, Destination destination) {
  CircuitPair& pair = pairs_.emplace_front(*this);
  pair.position = pairs_.begin();
  pair.incoming = std::move(circuit);
  pair.incoming->SetHandler(pair);
  pair.outgoing = trunks_.OpenCircuit(std::move(destination), pair);
}

}  // namespace snapshard::routing
