#pragma once

#include <algorithm>
#include <chrono>
#include <vector>

#include "runtime/event_loop.h"

namespace snapshard::routing {

// Limits the write rate of a connection, so that a busy one carries many messages in each packet.
// The interval is a fraction of the round trip, and a connection that has been idle does not wait.
class WritePacer {
 public:
  // Round trips far above the shortest show queues, which fewer packets shorten
  // (journal/tail-latency.md).
  void RecordRoundTrip(Duration round_trip) {
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    if (recent_round_trips_.size() == kSampleCount)
      recent_round_trips_.erase(recent_round_trips_.begin());
    recent_round_trips_.push_back(round_trip);
    std::vector<Duration> samples = recent_round_trips_;
    std::ranges::sort(samples);
    const Duration median = samples[(samples.size() - 1) / 2];
    interval_ =
        std::min(std::clamp(median / 3, min_round_trip_ / 2, 2 * min_round_trip_), kMaxInterval);
    if (min_round_trip_ / 2 < kMinInterval) interval_ = Duration::zero();
  }

  // Zero or negative if a write is allowed at `now`.
  Duration GetDelay(TimePoint now) const { return next_time_ - (kBurstSize - 1) * interval_ - now; }
  void RecordWrite(TimePoint now) { next_time_ = std::max(next_time_, now) + interval_; }

 private:
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(2);
  // A shorter wait would cost more in timers than it saves in packets.
  static constexpr Duration kMinInterval = std::chrono::microseconds(150);
  static constexpr int kBurstSize = 2;
  static constexpr size_t kSampleCount = 5;

  Duration min_round_trip_ = Duration::max();
  std::vector<Duration> recent_round_trips_;
  Duration interval_{};
  TimePoint next_time_;
};

}  // namespace snapshard::routing
