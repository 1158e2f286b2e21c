#include "net/polling_policy.h"
#include "common/knobs.h"

#include <algorithm>
#include <cstdint>
#include <fstream>

namespace snapshard {

size_t CountRunnableThreads() {
  std::ifstream file("/proc/loadavg");
  double load_average = 0;
  size_t runnable_count = 0;
  file >> load_average >> load_average >> load_average >> runnable_count;
  return file ? runnable_count : SIZE_MAX;
}

void PollingPolicy::ExtendDeadline(TimePoint deadline, TimePoint now) {
  deadline_ = std::max(deadline_, std::min(deadline, now + kMaxDuration));
}

bool PollingPolicy::ShouldPoll(TimePoint now) {
  if (now >= deadline_) {
    deadline_ = {};
    return false;
  }
  if (core_count_ > 0 && now >= next_load_check_time_) {
    next_load_check_time_ = now + kLoadCheckInterval;
    // The count includes the other loops that poll.
    has_spare_cores_ = count_runnable_threads_() <= core_count_ * 3 / 4;
  }
  return GetKnob(12) == 1 ? core_count_ > 0 : GetKnob(12) == 2 ? is_manager_process : has_spare_cores_;
}

}  // namespace snapshard
