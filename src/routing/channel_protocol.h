#pragma once

// The payloads of a circuit, which only its two ends read:
//
//   the connector opens it    acceptor: Opened    connector: Select    both: Segment ...    Close
//
// Until Select, a circuit has no effect on any channel, so a connector may probe many at once.

#include <cstdint>
#include <string_view>
#include <variant>

#include "common/fields.h"
#include "routing/topology.h"

namespace snapshard::routing {

struct Segment {
  uint64_t offset = 0;         // Of `bytes` in the sender's stream.
  uint64_t received_size = 0;  // Acknowledges a prefix of the other direction.
  std::string_view bytes;
  bool is_window_full = false;  // The sender waits for the acknowledgement.

  SNAPSHARD_FIELDS(offset, received_size, bytes, is_window_full)
};

struct Opened {};

// Moves a channel to this circuit, unless the acceptor has seen a higher generation. Generation 1
// creates the channel.
struct Select {
  uint64_t channel_id = 0;  // Random.
  uint64_t generation = 0;
  NodeId connector;
  Route route;
  bool allows_forwarding = false;

  SNAPSHARD_FIELDS(channel_id, generation, connector, route, allows_forwarding)
};

struct Close {};

using Packet = std::variant<Segment, Opened, Select, Close>;

}  // namespace snapshard::routing
