#include "common/metrics.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <mutex>
#include <vector>

#include "common/check.h"

namespace snapshard {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string_view, const Metric*> metrics;
  std::vector<Function<void()>*> samplers;
};

Registry& GetRegistry() {
  static Registry registry;
  return registry;
}

}  // namespace

Metric::Metric(std::string_view name, std::string_view type, std::string_view help)
    : type_(type), help_(help) {
  const std::lock_guard lock(GetRegistry().mutex);
  CHECK(GetRegistry().metrics.emplace(name, this).second);
}

void Counter::AppendSamples(std::string_view full_name, std::string& output) const {
  uint64_t total = 0;
  for (const Shard& shard : shards_) total += shard.value;
  output += fmt::format("{} {}\n", full_name, total);
}

void Gauge::AppendSamples(std::string_view full_name, std::string& output) const {
  output += fmt::format("{} {}\n", full_name, value_.load());
}

void Histogram::Record(std::chrono::nanoseconds duration) {
  const auto duration_ns = static_cast<uint64_t>(std::max<int64_t>(duration.count(), 1));
  const auto index = static_cast<int>(std::bit_width((duration_ns - 1) >> kFirstBoundExponent));
  Shard& shard = shards_[GetShardIndex()];
  shard.sum_ns.fetch_add(duration_ns, std::memory_order_relaxed);
  shard.counts[std::min(index, kBoundCount)].fetch_add(1, std::memory_order_relaxed);
}

void Histogram::AppendSamples(std::string_view full_name, std::string& output) const {
  uint64_t count = 0;
  for (int index = 0; index <= kBoundCount; ++index) {
    for (const Shard& shard : shards_) count += shard.counts[index];
    const double bound = std::ldexp(1e-9, kFirstBoundExponent + index);
    output += fmt::format("{}_bucket{{le=\"{}\"}} {}\n", full_name,
                          index < kBoundCount ? fmt::format("{:.11g}", bound) : "+Inf", count);
  }
  double sum = 0;
  for (const Shard& shard : shards_) sum += static_cast<double>(shard.sum_ns) / 1e9;
  output += fmt::format("{0}_sum {1}\n{0}_count {2}\n", full_name, sum, count);
}

GaugeSampler::GaugeSampler(Function<void()> sample) : sample_(std::move(sample)) {
  const std::lock_guard lock(GetRegistry().mutex);
  GetRegistry().samplers.push_back(&sample_);
}

GaugeSampler::~GaugeSampler() {
  const std::lock_guard lock(GetRegistry().mutex);
  std::erase(GetRegistry().samplers, &sample_);
}

std::string FormatMetrics(std::span<const std::string_view> subsystems) {
  const std::lock_guard lock(GetRegistry().mutex);
  for (Function<void()>* sample : GetRegistry().samplers) (*sample)();
  std::string output;
  for (const auto& [name, metric] : GetRegistry().metrics) {
    if (std::ranges::count(subsystems, name.substr(0, name.find('_'))) == 0) continue;
    const std::string full_name = fmt::format("snapshard_{}", name);
    output +=
        fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", full_name, metric->help_, metric->type_);
    metric->AppendSamples(full_name, output);
  }
  return output;
}

}  // namespace snapshard
