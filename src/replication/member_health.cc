#include "replication/member_health.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <utility>

namespace snapshard::replication {
namespace {

// A median is slow from `factor` times the baseline, plus `margin`, plus `cpu_wait_count` times the
// peers' CPU wait. On contended CPUs, the primary's role alone makes a member wait longer.
struct Rule {
  std::string_view name;
  std::string_view unit;
  double unit_size;
  bool is_of_link;
  double factor;
  int64_t margin;
  int cpu_wait_count;
};

// In the order of Signal. journal/primary-placement.md has the measurements behind the numbers.
constexpr std::array<Rule, 4> kRules = {{{"flush time", "ms", 1000, false, 1.5, 5000, 10},
                                         {"wait for a CPU", "ms", 1000, false, 3, 2000, 0},
                                         {"round trip", "ms", 1000, true, 1.25, 8000, 10},
                                         {"packet loss", "%", 10'000, true, 1.5, 15'000, 0}}};

constexpr size_t kMaxSampleCountPerWindow = 64;

std::optional<int64_t> ComputePercentile(std::vector<int64_t> samples, size_t percent) {
  if (samples.empty()) return std::nullopt;
  const auto position = samples.begin() + (samples.size() - 1) * percent / 100;
  std::ranges::nth_element(samples, position);
  return *position;
}

}  // namespace

void MemberHealth::Series::Add(int64_t value) {
  if (samples_.size() < kMaxSampleCountPerWindow) samples_.emplace_back();
  samples_[added_count_++ % kMaxSampleCountPerWindow] = value;
}

void MemberHealth::Series::EndWindow() {
  median_ = ComputePercentile(samples_, 50);
  if (windows_.size() == kWindowCount) windows_.pop_front();
  windows_.push_back(std::exchange(samples_, {}));
  added_count_ = 0;
  std::vector<int64_t> history;
  for (const auto& window : windows_) history.insert(history.end(), window.begin(), window.end());
  baseline_ = ComputePercentile(std::move(history), 90);
}

void MemberHealth::RecordMemberSample(Signal signal, MemberIndex member_index, int64_t value) {
  series_[static_cast<size_t>(signal)][member_index].Add(value);
}

void MemberHealth::RecordLinkSample(MemberIndex first, MemberIndex second,
                                    const LinkSample& sample) {
  RecordMemberSample(Signal::kRoundTrip, GetThirdMember(first, second), sample.round_trip_us);
  RecordMemberSample(Signal::kLossPpm, GetThirdMember(first, second), sample.loss_ppm);
}

void MemberHealth::EndWindow(std::optional<MemberIndex> exempt_index) {
  for (auto& series_by_member : series_) {
    for (Series& series : series_by_member) series.EndWindow();
  }
  for (MemberIndex index = 0; index < kMemberCount; ++index) {
    bool is_slow = false;
    for (size_t signal = 0; signal < kSignalCount && !is_slow && index != exempt_index; ++signal) {
      is_slow = CompareWithPeers(static_cast<Signal>(signal), index);
    }
    (slow_windows_[index] <<= 1).set(0, is_slow);
  }
}

bool MemberHealth::CompareWithPeers(Signal signal, MemberIndex member_index) {
  // Retransmission timeouts delay more of a busy link's probes than of the standbys' idle one.
  const Series& peer_loss = series_[static_cast<size_t>(Signal::kLossPpm)][member_index];
  if (signal == Signal::kRoundTrip && peer_loss.GetMedian().value_or(0) > 0) return false;
  const Rule& rule = kRules[static_cast<size_t>(signal)];
  const auto& series = series_[static_cast<size_t>(signal)];
  std::optional<int64_t> median;
  std::optional<int64_t> baseline;
  for (MemberIndex peer_index = 0; peer_index < kMemberCount; ++peer_index) {
    if (peer_index == member_index) continue;
    median = series[rule.is_of_link ? peer_index : member_index].GetMedian();
    baseline = series[rule.is_of_link ? member_index : peer_index].GetBaseline();
    if (!median || !baseline) return false;
    const int64_t cpu_wait =
        series_[static_cast<size_t>(Signal::kCpuWait)][peer_index].GetBaseline().value_or(0);
    if (*median < rule.factor * *baseline + rule.margin + rule.cpu_wait_count * cpu_wait)
      return false;
  }
  reasons_[member_index] =
      fmt::format("its {} is {:.1f} {}, against {:.1f} {} for its peers", rule.name,
                  *median / rule.unit_size, rule.unit, *baseline / rule.unit_size, rule.unit);
  return true;
}

}  // namespace snapshard::replication
