#pragma once

#include <cstddef>
#include <utility>

#include "rpc/network.h"

namespace snapshard {

// Distinguishes a link that is slowly carrying a large message from one whose peer is silent.
class TransferMonitor {
 public:
  // Returns whether part of a large message has arrived or left since the previous call.
  bool PollProgress(const Link& link) {
    const size_t previous_input_size = std::exchange(input_size_, link.GetPartialInputSize());
    const size_t previous_queued_size = std::exchange(queued_size_, link.GetQueuedSize());
    return (input_size_ != 0 && input_size_ != previous_input_size) ||
           queued_size_ + kMinSentSize <= previous_queued_size;
  }

 private:
  // Heartbeats and small requests also pass through the queue.
  static constexpr size_t kMinSentSize = size_t{32} << 10;

  size_t input_size_ = 0;
  size_t queued_size_ = 0;
};

}  // namespace snapshard
