#include "net/preemption_monitor.h"

#include <sched.h>
#include <sys/resource.h>

#include <thread>
#include <utility>

namespace snapshard {
namespace {

constexpr int64_t kMinPreemptionCount = 4;
// Shorter than a time slice, so that sharing a CPU with another busy thread does not count.
constexpr Duration kMaxMeanPreemptionInterval = std::chrono::milliseconds(1);

}  // namespace

int64_t CountThreadPreemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

void MigrateThread() {
  cpu_set_t allowed_cpus = {};
  sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
  cpu_set_t other_cpus = allowed_cpus;
  CPU_CLR(sched_getcpu(), &other_cpus);
  if (sched_setaffinity(0, sizeof(other_cpus), &other_cpus) != 0) return;
  // The new CPU may be busy. A wake-up selects an idle one.
  std::this_thread::sleep_for(std::chrono::microseconds(1));
  sched_setaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
}

bool PreemptionMonitor::ShouldMigrate(TimePoint start_time, TimePoint end_time) {
  if (end_time - start_time < kMinTurnDuration) return false;
  const int64_t previous_count = std::exchange(sampled_count_, count_preemptions_());
  const int64_t preemption_count = sampled_count_ - previous_count;
  const Duration elapsed = end_time - std::exchange(sample_time_, end_time);
  if (preemption_count < kMinPreemptionCount ||
      elapsed >= preemption_count * kMaxMeanPreemptionInterval ||
      end_time - migration_time_ < kMinMigrationInterval) {
    return false;
  }
  migration_time_ = end_time;
  return true;
}

}  // namespace snapshard
