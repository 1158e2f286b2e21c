#pragma once

#include <cstdint>

namespace snapshard {

// Reads the retransmission counters of one TCP socket.
class LossMeter {
 public:
  // Returns the necessary retransmissions per million segments with data since the previous call,
  // or 0 if `socket` is not a TCP socket.
  uint32_t MeasureLossPpm(int socket);

 private:
  uint32_t sent_count_ = 0;
  uint32_t total_lost_count_ = 0;
};

}  // namespace snapshard
