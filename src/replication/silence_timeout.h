#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "runtime/event_loop.h"

namespace snapshard::replication {

inline constexpr Duration kMinElectionTimeout = std::chrono::milliseconds(700);
// The upper limit of a SilenceTimeout, and the time that an election or a handover may take.
inline constexpr Duration kElectionTimeout = std::chrono::milliseconds(1400);

// How long a standby may hear nothing before it campaigns, and a primary before it steps down:
// twice the longest recent silence that ended by itself, within the limits above. Failovers are
// therefore fast on steady machines, and rare on overloaded ones.
class SilenceTimeout {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(30);

  // A message has arrived at `now`, `silence` after the previous one.
  void RecordSilence(Duration now, Duration silence) {
    if (now >= period_end_) {
      previous_max_silence_ = std::exchange(max_silence_, {});
      period_end_ = now + kPeriod;
    }
    // A longer one was a fault, which no timeout would have covered.
    if (silence < kElectionTimeout) max_silence_ = std::max(max_silence_, silence);
  }

  Duration GetDuration() const {
    return std::clamp(2 * std::max(max_silence_, previous_max_silence_), kMinElectionTimeout,
                      kElectionTimeout);
  }

 private:
  Duration period_end_{};
  Duration max_silence_{};
  Duration previous_max_silence_{};
};

}  // namespace snapshard::replication
