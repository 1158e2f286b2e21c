#pragma once

#include <map>
#include <memory>
#include <optional>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/repetition_policy.h"
#include "coordinator/transaction/transaction_locks.h"

namespace snapshard::coordinator {

// Does the waiting between the runs of a statement. SnapshotValidity and RepetitionPolicy decide.
class ReadCommittedStatement final : public RepeatableStatement {
 public:
  // `roll_back` undoes all runs so far. Its argument is as in data_protocol::RollBackToCommand.
  // The runs have `first_command_id` and later commands.
  ReadCommittedStatement(const ClusterAccess& cluster, Attempt& attempt, WaitContext& context,
                         TransactionLocks& locks, CommandId first_command_id,
                         Function<Status(uint32_t repetition_number)> roll_back);
  ~ReadCommittedStatement() override;

  void StartRun(SnapshotSource source) override;
  void RecordIrreversibleEffect(std::map<ObjectId, SnapshotVersion> definitions) override {
    is_repeatable_ = false;
    used_definitions_ = std::move(definitions);
  }
  bool MayShareRun() const override { return may_share_run_; }
  Task<Result<bool>> FinishRun(Status outcome) override;

 private:
  // Waits for the lock at which the last run has lost a deadlock. Returns false if that wait loses
  // one too, which therefore passes through a lock of an earlier statement.
  Task<bool> WaitAfterDeadlock(AwaitedLock lock);
  // A snapshot shows which primaries have been replaced before it was requested.
  void RequestConfirmation();
  Task<> ReceiveConfirmation();
  Task<Status> WaitForConfirmation();
  // Also true after a change of the BucketMap.
  bool HasCatalogChanged() const;
  bool HasUsedDefinitionChanged() const;

  const ClusterAccess& cluster_;
  Attempt& attempt_;
  WaitContext& context_;
  TransactionLocks& locks_;
  const CommandId first_command_id_;
  Function<Status(uint32_t)> roll_back_;
  const bool has_earlier_locks_ = !attempt_.participants.empty();
  const bool is_nested_ = attempt_.snapshot.HasSuspendedRun();
  RepetitionPolicy policy_{has_earlier_locks_};
  std::optional<Status> confirmation_status_;  // Empty while a confirmation is outstanding.
  Task<> confirmation_task_;
  std::map<ObjectId, SnapshotVersion> used_definitions_;  // Empty while `is_repeatable_`.
  bool uses_cached_snapshot_ = false;
  bool may_share_run_ = true;
  bool is_repeatable_ = true;
  bool is_running_ = false;
};

}  // namespace snapshard::coordinator
