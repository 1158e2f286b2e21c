#include "cli/host_load_sampler.h"

#include <sched.h>
#include <sys/times.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <fstream>
#include <numeric>
#include <sstream>
#include <string>
#include <utility>

#include "common/cluster_version.h"

namespace snapshard::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kMinSampleInterval = std::chrono::milliseconds(500);

// Of the CPUs in the process's affinity mask.
struct TickCounts {
  std::string cpu_names;
  uint16_t cpu_count = 0;
  int64_t total = 0;
  int64_t stolen = 0;
  int64_t busy = 0;
  int64_t process = 0;
  int64_t used = 0;
};

TickCounts ReadTickCounts() {
  // The first fields of a line of /proc/stat, from proc(5).
  enum : uint8_t { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kFieldCount };
  cpu_set_t affinity{};
  sched_getaffinity(getpid(), sizeof(affinity), &affinity);
  TickCounts counts;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum of all CPUs.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream stream(line.substr(3));
    size_t cpu_index = 0;
    stream >> cpu_index;
    if (!CPU_ISSET(cpu_index, &affinity)) continue;
    std::array<int64_t, kFieldCount> fields{};
    for (int64_t& field : fields) stream >> field;
    const int64_t total = std::reduce(fields.begin(), fields.end());
    counts.cpu_names += line.substr(0, line.find(' '));
    ++counts.cpu_count;
    counts.total += total;
    counts.stolen += fields[kSteal];
    counts.busy += total - fields[kNice] - fields[kIdle] - fields[kIoWait];
    counts.used += total - fields[kIdle] - fields[kIoWait];
  }
  tms process_times{};
  times(&process_times);
  counts.process = process_times.tms_utime + process_times.tms_stime;
  return counts;
}

uint64_t ComputeCpuSetId(const TickCounts& counts) {
  static const std::string boot_id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text;
  }();
  if (boot_id.empty() || counts.cpu_count == 0) return 0;
  const std::string text = boot_id + counts.cpu_names;
  return XXH3_64bits(text.data(), text.size()) | 1;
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
  thread_local TickCounts counts = ReadTickCounts();
  thread_local Clock::time_point sample_time = Clock::now();
  thread_local std::chrono::nanoseconds cpu_wait_time = ReadCpuWaitTime();
  thread_local HostLoad load;
  const std::chrono::nanoseconds interval = Clock::now() - sample_time;
  if (interval < kMinSampleInterval) return load;
  sample_time += interval;
  const std::chrono::nanoseconds previous_wait_time =
      std::exchange(cpu_wait_time, ReadCpuWaitTime());
  const TickCounts previous_counts = std::exchange(counts, ReadTickCounts());
  if (counts.cpu_names != previous_counts.cpu_names) return load = {};
  const int64_t total = std::max<int64_t>(counts.total - previous_counts.total, 1);
  const auto compute_percent = [&](int64_t TickCounts::* field) {
    return ComputePercent(counts.*field - previous_counts.*field, total);
  };
  load = {compute_percent(&TickCounts::stolen), compute_percent(&TickCounts::busy),
          compute_percent(&TickCounts::process), compute_percent(&TickCounts::used),
          ComputePercent((cpu_wait_time - previous_wait_time).count(), interval.count())};
  if (GetActiveClusterVersion() >= 6) {
    load.cpu_set_id = ComputeCpuSetId(counts);
    load.cpu_count = counts.cpu_count;
    load.process_millicores = static_cast<uint32_t>((counts.process - previous_counts.process) *
                                                    1000 * counts.cpu_count / total);
  }
  return load;
}

}  // namespace snapshard::cli
