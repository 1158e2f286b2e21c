#pragma once

// Private to src/net.

#include <cstdint>

#include "common/functional.h"
#include "runtime/event_loop.h"

namespace snapshard {

// The involuntary context switches of the calling thread.
int64_t CountThreadPreemptions();
// Continues the calling thread on another CPU of its affinity mask, if there is one, and keeps the
// mask.
void MigrateThread();

// Detects that a busy loop runs on a CPU that also handles a device's interrupts, whose workers
// preempt it. The kernel chooses a CPU when a thread wakes, so a loop that has fallen behind there,
// and no longer sleeps, would stay (journal/waiting-policy.md).
class PreemptionMonitor {
 public:
  static constexpr Duration kMinTurnDuration = std::chrono::milliseconds(2);
  static constexpr Duration kMinMigrationInterval = std::chrono::milliseconds(30);

  explicit PreemptionMonitor(Function<int64_t()> count_preemptions)
      : count_preemptions_(std::move(count_preemptions)) {}

  // Is called after each turn. Counts the preemptions only after one of kMinTurnDuration or more.
  bool ShouldMigrate(TimePoint start_time, TimePoint end_time);

 private:
  Function<int64_t()> count_preemptions_;
  TimePoint sample_time_;
  int64_t sampled_count_ = 0;
  TimePoint migration_time_;
};

}  // namespace snapshard
