#include "coordinator/transaction/group_metrics.h"

#include <array>
#include <atomic>

#include "common/check.h"
#include "common/metrics.h"

namespace snapshard::coordinator {
namespace {

// The sum and the count of durations, for group 0 and each other one that has any.
class GroupSummary final : public Metric {
 public:
  GroupSummary(std::string_view name, std::string_view help) : Metric(name, "summary", help) {}

  void Record(GroupId group, Duration duration) {
    CHECK_LT(group, totals_.size());
    totals_[group].sum_ns.fetch_add(duration.count(), std::memory_order_relaxed);
    totals_[group].count.fetch_add(1, std::memory_order_relaxed);
  }

 private:
  struct alignas(64) Totals {
    std::atomic<int64_t> sum_ns;
    std::atomic<uint64_t> count;
  };

  void AppendSamples(std::string_view full_name, std::string& output) const override {
    for (size_t group = 0; group < totals_.size(); ++group) {
      const uint64_t count = totals_[group].count.load(std::memory_order_relaxed);
      if (count == 0 && group > 0) continue;
      const std::chrono::duration<double> sum =
          Duration(totals_[group].sum_ns.load(std::memory_order_relaxed));
      output +=
          fmt::format("{0}_sum{{data_group=\"{1}\"}} {2}\n{0}_count{{data_group=\"{1}\"}} {3}\n",
                      full_name, group, sum.count(), count);
    }
  }

  std::array<Totals, 1024> totals_;  // A cluster has at most this many groups.
};

GroupSummary delay_summary(
    "coordinator_group_delay_seconds",
    "Time from a sampled request until the group answered it or a later one.");
GroupSummary wait_summary("coordinator_group_admission_wait_seconds",
                          "Time before their first request, of the transactions that had to wait "
                          "for the group.");

}  // namespace

void RecordGroupDelay(GroupId group, Duration delay) { delay_summary.Record(group, delay); }

void RecordGroupAdmissionWait(GroupId group, Duration wait_time) {
  wait_summary.Record(group, wait_time);
}

}  // namespace snapshard::coordinator
