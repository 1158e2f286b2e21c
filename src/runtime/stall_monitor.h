#pragma once

#include <memory>

#include "runtime/event_loop.h"

namespace snapshard {

// Measures how much of the recent time an event loop has spent in stalls: intervals of 40 ms or
// more in which it handled no event, because its process did not run or a turn was that long.
class StallMonitor {
 public:
  explicit StallMonitor(EventLoop& loop);

  // A moving average over about 2 s. One stall raises it by 40 at most, however long it is.
  uint8_t GetStalledPercent() const { return static_cast<uint8_t>(100 * stalled_fraction_); }
  // The same for the stalls of 150 ms or more.
  uint8_t GetLongStallPercent() const { return static_cast<uint8_t>(100 * long_stall_fraction_); }

 private:
  void StartSample();
  void FinishSample();

  EventLoop& loop_;
  std::unique_ptr<Timer> timer_;
  TimePoint start_time_;
  Duration interval_{};
  double stalled_fraction_ = 0;
  double long_stall_fraction_ = 0;
};

}  // namespace snapshard
