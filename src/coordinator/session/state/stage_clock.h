#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "coordinator/session/host/latency_breakdown.h"
#include "txn/transaction.h"

namespace snapshard {

// Divides the time of a session's statements among the stages of their transaction.
class StageClock {
 public:
  // `transaction` is the session's pointer, which is null between transactions.
  StageClock(EventLoop& loop, LatencyRecorder& recorder,
             const std::unique_ptr<Transaction>& transaction)
      : loop_(loop), recorder_(recorder), transaction_(transaction) {}

  // Adds the lifetime of the result to `stage`, less the waits that the transaction reports
  // meanwhile.
  [[nodiscard]] auto MeasureStage(LatencyStage stage) {
    const auto get_net_time = [this] {
      const WaitTimes waits = transaction_ != nullptr ? transaction_->GetWaitTimes() : WaitTimes();
      return loop_.GetTime() - waits.lock - waits.decision;
    };
    return absl::Cleanup([this, stage, get_net_time, start_time = get_net_time()] {
      durations_[stage] += std::max(get_net_time() - start_time, Duration::zero());
    });
  }
  void RecordLockingStatement() { has_locks_ = true; }
  // Is called when the transaction has ended, within its last statement.
  void RecordEnd() {
    const WaitTimes waits = transaction_->GetWaitTimes();
    durations_[kLockStage] += waits.lock;
    durations_[kDecisionStage] += waits.decision;
    has_transaction_ended_ = true;
  }
  // `is_in_transaction` is the session's state after the statement.
  void RecordStatement(Duration duration, bool is_in_transaction) {
    total_duration_ += duration;
    if (is_in_transaction && !has_transaction_ended_) return;
    if (has_transaction_ended_) {
      // Requests to several groups can wait for their locks at the same time.
      for (const LatencyStage stage :
           {kQueueStage, kSnapshotStage, kPrepareStage, kDecisionStage, kLockStage}) {
        durations_[stage] = std::min(durations_[stage], total_duration_);
        total_duration_ -= durations_[stage];
      }
      durations_[kStatementStage] = total_duration_;
      recorder_.RecordTransaction(durations_, has_locks_);
    }
    durations_ = {};
    total_duration_ = {};
    has_locks_ = has_transaction_ended_ = false;
  }

 private:
  EventLoop& loop_;
  LatencyRecorder& recorder_;
  const std::unique_ptr<Transaction>& transaction_;
  StageDurations durations_{};
  Duration total_duration_{};
  bool has_locks_ = false;
  bool has_transaction_ended_ = false;
};

}  // namespace snapshard
