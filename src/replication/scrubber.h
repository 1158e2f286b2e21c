#pragma once

#include <memory>

#include "common/metrics.h"
#include "replication/log_repair.h"

namespace snapshard::replication {

// Reads a member's store and log from the disk at a limited rate, soon after its start and then
// periodically, and records the damage that it finds.
class Scrubber {
 public:
  Scrubber(NodeEnvironment& environment, const ScrubOptions& options, const Raft& raft,
           const LogStore& store, LogRepair& log_repair, ReplicatedStateMachine& state_machine);

  bool IsStoreDamaged() const { return is_store_damaged_; }
  // Another pass follows soon, because the damage may be transient.
  void RecordStoreDamage(const Status& damage);
  void RecordStoreReplacement();

  // Passes `extent` to the repair, unless `status` is OK or the segment has changed since the read.
  void RecordLogRead(const Extent& extent, const Status& status);
  // Returns whether a damaged state file has been found since the last call.
  bool TakeStateDamage() { return std::exchange(has_new_state_damage_, false); }

 private:
  void SchedulePass(Duration max_delay);
  void StartPass();
  void ScrubExtent(LogIndex first_index, LogIndex last_index);
  void ScrubStore();
  void RecordLogDamage(const Status& damage);

  EventLoop& loop_;
  const ScrubOptions options_;
  const uint64_t node_hash_;
  const Raft& raft_;
  const LogStore& store_;
  LogRepair& log_repair_;
  ReplicatedStateMachine& state_machine_;
  const LogDirectory directory_;

  bool is_running_ = false;
  bool is_store_damaged_ = false;
  uint64_t store_generation_ = 0;  // A result for an earlier one is ignored.
  bool has_new_state_damage_ = false;
  TimePoint completion_time_;  // Of the last pass, or the start of the process.
  Function<void()> next_step_;
  std::unique_ptr<Timer> timer_;  // Calls next_step_.
  GaugeSampler sampler_;
  std::unique_ptr<Worker> worker_;  // Last, because its jobs use the members above.
};

}  // namespace snapshard::replication
