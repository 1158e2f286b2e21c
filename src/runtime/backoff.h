#pragma once

// The delays between retries. No I/O: the caller waits, and supplies the random values.

#include <algorithm>
#include <cstdint>

#include "runtime/event_loop.h"

namespace snapshard {

// A delay that doubles after each use, from `min_delay` to `max_delay`.
class ExponentialBackoff {
 public:
  constexpr ExponentialBackoff(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  // Returns the current delay, and doubles the next one.
  constexpr Duration TakeDelay() {
    const Duration delay = delay_;
    delay_ = std::min(2 * delay_, max_delay_);
    return delay;
  }

  constexpr void Reset() { delay_ = min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_;
};

// Maps `random_value` to a duration in [0, limit), so that concurrent retries do not coincide.
// Requires: limit > 0.
constexpr Duration ComputeJitter(Duration limit, uint64_t random_value) {
  return Duration(random_value % limit.count());
}

}  // namespace snapshard
