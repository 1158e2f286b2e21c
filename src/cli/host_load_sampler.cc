#include "cli/host_load_sampler.h"

#include <sys/times.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

#include "common/cluster_version.h"

namespace snapshard::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kMinSampleInterval = std::chrono::milliseconds(500);

struct TickCounts {
  int64_t total = 0;
  int64_t stolen = 0;
  int64_t busy = 0;
  int64_t process = 0;
  int64_t used = 0;
};

TickCounts ReadTickCounts() {
  // The first fields of /proc/stat, from proc(5).
  enum : uint8_t { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kFieldCount };
  std::array<int64_t, kFieldCount> fields{};
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  for (int64_t& field : fields) file >> field;
  const int64_t total = std::reduce(fields.begin(), fields.end());
  tms process_times{};
  times(&process_times);
  return {.total = total,
          .stolen = fields[kSteal],
          .busy = total - fields[kNice] - fields[kIdle] - fields[kIoWait],
          .process = process_times.tms_utime + process_times.tms_stime,
          .used = total - fields[kIdle] - fields[kIoWait]};
}

// Returns the calling thread's cumulative time in run queues (the kernel's sched-stats.rst).
std::chrono::nanoseconds ReadCpuWaitTime() {
  int64_t run_time_ns = 0;
  int64_t wait_time_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_time_ns >> wait_time_ns;
  return std::chrono::nanoseconds(wait_time_ns);
}

uint8_t ComputePercent(int64_t part, int64_t total) {
  return static_cast<uint8_t>(
      std::clamp<int64_t>(100 * part / std::max<int64_t>(total, 1), 0, 100));
}

}  // namespace

HostLoad SampleHostLoad() {
  thread_local TickCounts previous_counts = ReadTickCounts();
  thread_local Clock::time_point sample_time = Clock::now();
  thread_local std::chrono::nanoseconds cpu_wait_time = ReadCpuWaitTime();
  thread_local HostLoad load;
  const std::chrono::nanoseconds interval = Clock::now() - sample_time;
  if (interval < kMinSampleInterval) return load;
  sample_time += interval;
  const std::chrono::nanoseconds previous_wait_time =
      std::exchange(cpu_wait_time, ReadCpuWaitTime());
  const TickCounts counts = ReadTickCounts();
  const auto compute_percent = [&](int64_t TickCounts::* field) {
    return ComputePercent(counts.*field - previous_counts.*field,
                          counts.total - previous_counts.total);
  };
  load = {compute_percent(&TickCounts::stolen), compute_percent(&TickCounts::busy),
          compute_percent(&TickCounts::process)};
  if (GetActiveClusterVersion() >= 5) {
    load.used_percent = compute_percent(&TickCounts::used);
    load.cpu_wait_percent =
        ComputePercent((cpu_wait_time - previous_wait_time).count(), interval.count());
  }
  previous_counts = counts;
  return load;
}

}  // namespace snapshard::cli
