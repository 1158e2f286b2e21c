#pragma once

#include <optional>
#include <string>

#include "common/task.h"
#include "replication/log_store.h"
#include "replication/raft.h"

namespace snapshard::replication {

// Removes old entries and the values that they have made obsolete from one member's files. None of
// its state is durable: the primary repeats its request until every member has reported completion.
class Eraser {
 public:
  Eraser(NodeEnvironment& environment, Raft& raft, LogStore& store,
         ReplicatedStateMachine& state_machine)
      : environment_(environment), raft_(raft), store_(store), state_machine_(state_machine) {}

  // As in ReplicatedLog.
  std::optional<std::string> EraseThrough(LogIndex index);
  // Called periodically. `log_holder` keeps the first segment.
  void Poll(std::optional<LogHolder> log_holder, bool is_store_damaged);
  // Precedes the replacement of the state machine's contents, during which Poll() is not called.
  void Reset();

 private:
  void StartErasure(LogIndex index);
  Task<> RunErasure(LogIndex index);
  Task<> WaitUntilDurable(LogIndex index);
  Task<Status> EraseState();
  Task<> WaitForTransfers();
  Task<> ReportAndSleep(ErasureProgress::Obstacle obstacle);

  NodeEnvironment& environment_;
  Raft& raft_;
  LogStore& store_;
  ReplicatedStateMachine& state_machine_;
  LogIndex erased_index_ = 0;
  LogIndex started_index_ = 0;  // It exceeds erased_index_ while `task_` runs.
  std::optional<LogHolder> log_holder_;
  bool is_store_damaged_ = false;
  TimePoint request_time_;  // Of the last EraseThrough().
  Task<> task_;
};

}  // namespace snapshard::replication
