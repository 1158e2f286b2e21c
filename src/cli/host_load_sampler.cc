#include "cli/host_load_sampler.h"

#include <sys/times.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <fstream>
#include <numeric>
#include <string>

namespace snapshard::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kMinSampleInterval = std::chrono::milliseconds(500);

struct TickCounts {
  int64_t total = 0;
  int64_t stolen = 0;
  int64_t busy = 0;
  int64_t process = 0;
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
          .process = process_times.tms_utime + process_times.tms_stime};
}

}  // namespace

HostLoad SampleHostLoad() {
  thread_local TickCounts previous_counts = ReadTickCounts();
  thread_local Clock::time_point sample_time = Clock::now();
  thread_local HostLoad load;
  if (Clock::now() - sample_time < kMinSampleInterval) return load;
  sample_time = Clock::now();
  const TickCounts counts = ReadTickCounts();
  const auto compute_percent = [&](int64_t TickCounts::* field) {
    const int64_t total = std::max<int64_t>(counts.total - previous_counts.total, 1);
    return static_cast<uint8_t>(
        std::clamp<int64_t>(100 * (counts.*field - previous_counts.*field) / total, 0, 100));
  };
  load = {compute_percent(&TickCounts::stolen), compute_percent(&TickCounts::busy),
          compute_percent(&TickCounts::process)};
  previous_counts = counts;
  return load;
}

}  // namespace snapshard::cli
