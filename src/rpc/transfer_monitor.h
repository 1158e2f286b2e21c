#pragma once

#include <cstddef>
#include <utility>

#include "rpc/network.h"

namespace snapshard {

// Distinguishes a link that is slowly carrying a large message from one whose peer is silent.
class TransferMonitor {
 public:
  // Returns whether part of a large message has arrived or left since the previous call.
  // Less input than `min_input_size` does not count.
  bool PollProgress(const Link& link, size_t min_input_size = 1) {
    const size_t previous_input_size = std::exchange(input_size_, link.GetPartialInputSize());
    const size_t previous_queued_size = std::exchange(queued_size_, link.GetQueuedSize());
    const size_t new_input_size =
        input_size_ - (input_size_ >= previous_input_size ? previous_input_size : 0);
    return new_input_size >= min_input_size || queued_size_ + kMinSentSize <= previous_queued_size;
  }

 private:
  // Heartbeats and small requests also pass through the queue.
  static constexpr size_t kMinSentSize = size_t{32} << 10;

  size_t input_size_ = 0;
  size_t queued_size_ = 0;
};

}  // namespace snapshard
