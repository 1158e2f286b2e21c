#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "runtime/event_loop.h"

namespace snapshard {

// The stages add up to the time that a transaction spends in the coordinator, retries included.
enum LatencyStage : uint8_t {
  kQueueStage,      // Admission control.
  kSnapshotStage,   // Waiting for the manager's ID and snapshot.
  kLockStage,       // In the lock queues of data nodes.
  kStatementStage,  // The remainder: planning, execution, and round trips to data nodes.
  kPrepareStage,    // Waiting for the votes.
  kDecisionStage,   // Waiting for the manager to record the commit.
  kLatencyStageCount,
};

using StageDurations = std::array<Duration, kLatencyStageCount>;

// The sums over some transactions.
struct StageTotals {
  void Add(const StageTotals& other, double weight = 1);

  double transaction_count = 0;
  std::array<double, kLatencyStageCount> seconds{};
};

// A histogram of transactions by latency whose buckets also sum each stage. A percentile of one
// stage would not say where the slow transactions spent their time.
class LatencyBreakdown {
 public:
  void AddTransaction(const StageDurations& durations);
  // Returns the sums over the slowest `fraction` of the transactions. The bucket at the boundary,
  // which is at most 25% wide, counts in proportion.
  StageTotals SumSlowest(double fraction) const;
  bool IsEmpty() const { return buckets_.empty(); }

 private:
  std::vector<StageTotals> buckets_;
};

// Collects one loop's transactions, and adds them to the metrics at the end of each window.
class LatencyRecorder {
 public:
  static constexpr Duration kWindow = std::chrono::seconds(5);

  explicit LatencyRecorder(EventLoop& loop);

  void RecordTransaction(const StageDurations& durations, bool has_locks);

 private:
  void PublishWindow();

  std::array<LatencyBreakdown, 2> breakdowns_;  // By `has_locks`.
  std::unique_ptr<Timer> window_timer_;
};

}  // namespace snapshard
