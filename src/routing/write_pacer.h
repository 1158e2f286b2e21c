#pragma once

#include <algorithm>
#include <chrono>

#include "runtime/event_loop.h"

namespace snapshard::routing {

// Limits the write rate of a connection, so that a busy one carries many messages in each packet.
// The interval is a fraction of the round trip, and a connection that has been idle does not wait.
class WritePacer {
 public:
  // Only the shortest sample counts, because pacing itself lengthens the others.
  void RecordRoundTrip(Duration round_trip) {
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    interval_ = std::min(min_round_trip_ / 2, kMaxInterval);
    if (interval_ < kMinInterval) interval_ = Duration::zero();
  }

  // Zero or negative if a write is allowed at `now`.
  Duration GetDelay(TimePoint now) const { return next_time_ - (kBurstSize - 1) * interval_ - now; }
  void RecordWrite(TimePoint now) { next_time_ = std::max(next_time_, now) + interval_; }

 private:
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(2);
  // A shorter wait would cost more in timers than it saves in packets.
  static constexpr Duration kMinInterval = std::chrono::microseconds(150);
  static constexpr int kBurstSize = 2;

  Duration min_round_trip_ = Duration::max();
  Duration interval_{};
  TimePoint next_time_;
};

}  // namespace snapshard::routing
