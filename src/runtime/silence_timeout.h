#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace snapshard {

// How long a peer may be silent before it counts as failed. The timeout is shorter while the peer
// sends many messages without long gaps: a silence is then better evidence of a failure, and each
// millisecond of it delays many transactions. journal/failover-timing.md has the measurements.
class SilenceTimeout {
 public:
  static constexpr Duration kReduction = std::chrono::milliseconds(500);

  explicit SilenceTimeout(Duration max_duration) : max_duration_(max_duration) {}

  // `now` is a monotonic time with any origin.
  void RecordMessage(Duration now) {
    const std::optional<Duration> previous_time = std::exchange(message_time_, now);
    if (!previous_time) return;
    const Duration gap = now - *previous_time;
    mean_gap_ += (std::min(gap, kIdleGap) - mean_gap_) / kAveragedGapCount;
    if (gap >= kMinStall && gap <= kMaxStall) stall_time_ = now;
  }

  Duration GetDuration() const {
    const bool has_stalled = stall_time_ && *message_time_ - *stall_time_ < kStallRetention;
    return mean_gap_ < kBusyGap && !has_stalled ? max_duration_ - kReduction : max_duration_;
  }

 private:
  static constexpr Duration kBusyGap = std::chrono::milliseconds(10);
  static constexpr Duration kIdleGap = std::chrono::milliseconds(250);
  static constexpr int kAveragedGapCount = 64;
  // A shorter gap can be a heartbeat interval, and no timeout would have tolerated a longer one.
  static constexpr Duration kMinStall = std::chrono::milliseconds(400);
  static constexpr Duration kMaxStall = std::chrono::seconds(2);
  static constexpr Duration kStallRetention = std::chrono::minutes(5);

  Duration max_duration_;
  Duration mean_gap_ = kIdleGap;
  std::optional<Duration> message_time_;
  std::optional<Duration> stall_time_;
};

}  // namespace snapshard
