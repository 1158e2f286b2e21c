#include "coordinator/session/host/latency_breakdown.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <numeric>
#include <ranges>

#include "common/metrics.h"

namespace snapshard {
namespace {

constexpr std::array<std::string_view, kLatencyStageCount> kStageNames = {
    "queue", "snapshot", "lock", "statement", "prepare", "decision"};

struct Series {
  bool has_locks = false;
  double fraction = 1;
  std::string_view labels;
};

constexpr Series kSeries[] = {{false, 1, R"(kind="read",subset="all")"},
                              {false, 0.01, R"(kind="read",subset="slowest")"},
                              {true, 1, R"(kind="write",subset="all")"},
                              {true, 0.01, R"(kind="write",subset="slowest")"}};

std::mutex totals_mutex;
std::array<StageTotals, std::size(kSeries)> published_totals;

// Exports either the seconds of each stage or the transaction counts of `published_totals`.
class TotalsMetric final : public Metric {
 public:
  TotalsMetric(std::string_view name, std::string_view help, bool is_by_stage)
      : Metric(name, "counter", help), is_by_stage_(is_by_stage) {}

 private:
  void AppendSamples(std::string_view full_name, std::string& output) const override {
    const std::lock_guard lock(totals_mutex);
    for (size_t index = 0; index < std::size(kSeries); ++index) {
      const StageTotals& totals = published_totals[index];
      const std::string prefix = fmt::format("{}{{{}", full_name, kSeries[index].labels);
      if (!is_by_stage_) output += fmt::format("{}}} {}\n", prefix, totals.transaction_count);
      for (size_t stage = 0; is_by_stage_ && stage < kLatencyStageCount; ++stage) {
        output += fmt::format("{},stage=\"{}\"}} {}\n", prefix, kStageNames[stage],
                              totals.seconds[stage]);
      }
    }
  }

  bool is_by_stage_;
};

TotalsMetric stage_seconds_metric("coordinator_stage_seconds_total",
                                  "Time in each stage, of all transactions and of the slowest 1%.",
                                  /*is_by_stage=*/true);
TotalsMetric stage_transactions_metric("coordinator_stage_transactions_total",
                                       "The transactions whose stages were summed.",
                                       /*is_by_stage=*/false);

// Four buckets for each power of two, in units of 1,024 ns.
size_t GetBucketIndex(Duration latency) {
  const uint64_t value = (static_cast<uint64_t>(latency.count()) >> 10) + 4;
  const int shift = std::bit_width(value) - 3;
  return 4 * static_cast<size_t>(shift) + (value >> shift) - 4;
}

}  // namespace

void StageTotals::Add(const StageTotals& other, double weight) {
  transaction_count += weight * other.transaction_count;
  for (size_t stage = 0; stage < kLatencyStageCount; ++stage)
    seconds[stage] += weight * other.seconds[stage];
}

void LatencyBreakdown::AddTransaction(const StageDurations& durations) {
  const size_t index = GetBucketIndex(std::reduce(durations.begin(), durations.end()));
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  ++buckets_[index].transaction_count;
  for (size_t stage = 0; stage < kLatencyStageCount; ++stage) {
    buckets_[index].seconds[stage] += std::chrono::duration<double>(durations[stage]).count();
  }
}

StageTotals LatencyBreakdown::SumSlowest(double fraction) const {
  double missing_count = 0;
  for (const StageTotals& bucket : buckets_) missing_count += fraction * bucket.transaction_count;
  StageTotals totals;
  for (const StageTotals& bucket : std::views::reverse(buckets_)) {
    const double count = std::min(missing_count, bucket.transaction_count);
    if (count > 0) totals.Add(bucket, count / bucket.transaction_count);
    missing_count -= count;
  }
  return totals;
}

LatencyRecorder::LatencyRecorder(EventLoop& loop)
    : window_timer_(loop.CreateTimer([this] { PublishWindow(); })) {}

void LatencyRecorder::RecordTransaction(const StageDurations& durations, bool has_locks) {
  if (std::ranges::all_of(breakdowns_, &LatencyBreakdown::IsEmpty)) window_timer_->Start(kWindow);
  breakdowns_[has_locks ? 1 : 0].AddTransaction(durations);
}

void LatencyRecorder::PublishWindow() {
  const std::lock_guard lock(totals_mutex);
  for (size_t index = 0; index < std::size(kSeries); ++index) {
    const Series& series = kSeries[index];
    published_totals[index].Add(breakdowns_[series.has_locks ? 1 : 0].SumSlowest(series.fraction));
  }
  breakdowns_ = {};
}

}  // namespace snapshard
