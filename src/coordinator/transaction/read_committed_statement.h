#pragma once

#include <memory>
#include <optional>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/transaction_locks.h"

namespace snapshard::coordinator {

// Keeps a scope on the attempt's stack during each execution of a statement, and carries out the
// verdicts of ValidateReads().
class ReadCommittedStatement final : public RestartableStatement {
 public:
  // `roll_back` undoes all executions so far. Its argument is as in
  // data_protocol::RollBackToCommand. They have `first_command_id` and later commands.
  ReadCommittedStatement(const ClusterAccess& cluster, Attempt& attempt, WaitContext& context,
                         TransactionLocks& locks, CommandId first_command_id,
                         Function<Status(uint32_t repetition_number)> roll_back);
  ~ReadCommittedStatement() override;

  void StartExecution(bool needs_confirmation) override;
  Task<Result<bool>> FinishExecution(
      Status outcome, std::optional<DefinitionVersions> irreversible_definitions) override;

 private:
  // Waits for the lock at which the last execution has lost a deadlock. Returns false if that wait
  // loses one too, which therefore passes through a lock of an earlier statement.
  Task<bool> WaitAfterDeadlock(AwaitedLock lock);
  // A snapshot shows which primaries have been replaced before it was requested.
  void RequestConfirmation();
  Task<> ReceiveConfirmation();
  Task<Status> WaitForConfirmation();
  bool IsOutermost() const { return depth_ == 1; }

  const ClusterAccess& cluster_;
  Attempt& attempt_;
  WaitContext& context_;
  TransactionLocks& locks_;
  const CommandId first_command_id_;
  Function<Status(uint32_t)> roll_back_;
  const size_t depth_ = attempt_.scopes.GetDepth();  // Without its own scope.
  std::optional<uint64_t> scope_id_;                 // Of the last execution.
  StatementHistory history_{.has_earlier_locks = !attempt_.participants.empty()};
  uint32_t deadlock_count_ = 0;
  uint32_t restart_count_ = 0;                 // Of those that keep the locks.
  std::optional<Status> confirmation_status_;  // Empty while a confirmation is outstanding.
  Task<> confirmation_task_;
};

}  // namespace snapshard::coordinator
