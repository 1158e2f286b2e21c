#pragma once

#include <algorithm>
#include <chrono>

#include "runtime/event_loop.h"

namespace snapshard::routing {

// Limits the write rate of a connection, so that a busy one carries many messages in each packet.
// The interval is a fraction of the smoothed round trip, so a congested path gets fewer packets. A
// connection that has been idle does not wait.
class WritePacer {
 public:
  // `round_trip` must exclude the pacing of both ends, or the interval would lengthen itself.
  void RecordRoundTrip(Duration round_trip) {
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    const Duration sample = std::min(round_trip - min_round_trip_, kMaxQueueingDelay);
    queueing_delay_ += (sample - queueing_delay_) / kAveragedSampleCount;
    interval_ = (std::min(min_round_trip_, kMaxBaseRoundTrip) + queueing_delay_) * 2 / 5;
    if (min_round_trip_ < kMinPacedRoundTrip) interval_ = Duration::zero();
  }

  // Zero or negative if a write is allowed at `now`.
  Duration GetDelay(TimePoint now) const { return next_time_ - (kBurstSize - 1) * interval_ - now; }
  void RecordWrite(TimePoint now) { next_time_ = std::max(next_time_, now) + interval_; }

 private:
  // The rest of a longer minimum is distance, which fewer packets would not shorten.
  static constexpr Duration kMaxBaseRoundTrip = std::chrono::milliseconds(5);
  static constexpr Duration kMaxQueueingDelay = std::chrono::milliseconds(20);
  static constexpr int kAveragedSampleCount = 8;
  // On a faster path, waiting would cost more in timers than it saves in packets.
  static constexpr Duration kMinPacedRoundTrip = std::chrono::microseconds(300);
  static constexpr int kBurstSize = 2;

  Duration min_round_trip_ = Duration::max();
  Duration queueing_delay_{};
  Duration interval_{};
  TimePoint next_time_;
};

}  // namespace snapshard::routing
