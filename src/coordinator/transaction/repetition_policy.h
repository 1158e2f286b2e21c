#pragma once

#include <chrono>
#include <cstdint>

#include "common/status.h"

namespace snapshard::coordinator {

// Decides what follows each run of one READ COMMITTED statement. A state machine without I/O.
class RepetitionPolicy {
 public:
  // A conflict that recurs this often is not caused by the statement's snapshot or its lock order.
  static constexpr uint32_t kMaxConflictCount = 32;

  // A run keeps no lock on a row that it has only probed, so each one can wait for it again.
  static constexpr uint32_t kMaxWaitCount = 8;

  enum class Action : uint8_t { kAccept, kRepeatWithLocks, kRepeatWithoutLocks };

  struct RunReport {
    bool has_outdated_read = false;
    // It has lost a deadlock that locking in the order of the rows may not have had.
    bool has_reordered_locks = false;
    // A row or the catalog has changed, so a newer snapshot can prevent a 40001.
    bool has_concurrent_change = false;
    // Its reads may lack the commit of a transaction for which it has waited.
    bool may_miss_awaited_holder = false;
  };

  explicit RepetitionPolicy(bool has_earlier_locks) : has_earlier_locks_(has_earlier_locks) {}

  Action ChooseAction(const Status& outcome, const RunReport& report);
  // The victim of a deadlock stays without its locks until the other holders of a shared one have
  // lost theirs too. Returns the timeout of its wait for the row at which it has lost.
  std::chrono::milliseconds RecordDeadlock();
  // Returns data_protocol::RollBackToCommand::repetition_number.
  uint32_t RecordRepetition(Action action) {
    return action == Action::kRepeatWithLocks ? ++repetition_count_ : 0;
  }

 private:
  const bool has_earlier_locks_;
  uint32_t conflict_count_ = 0;
  uint32_t deadlock_count_ = 0;
  uint32_t wait_count_ = 0;        // Of the runs that were repeated only because they have waited.
  uint32_t repetition_count_ = 0;  // Of those that keep the locks.
};

}  // namespace snapshard::coordinator
