#pragma once

#include <memory>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/group_client.h"
#include "coordinator/transaction/manager_proxy.h"
#include "coordinator/transaction/probe_forwarder.h"
#include "coordinator/transaction/request_sequencer.h"
#include "coordinator/transaction/retained_locks.h"
#include "coordinator/transaction/retry_runner.h"
#include "coordinator/transaction/transaction_locks.h"
#include "coordinator/transaction/two_phase_commit.h"
#include "runtime/loop_computation.h"
#include "txn/bucket_map.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

// A transaction across groups, and its two-phase commit.
class DistributedTransaction final : public Transaction {
 public:
  DistributedTransaction(const ClusterAccess& cluster, TransactionStart start);
  // Has no attempt until BeginClientRetry() has succeeded, or its provisional form.
  DistributedTransaction(const ClusterAccess& cluster, const ConflictHistory& history);
  ~DistributedTransaction() override { Abort(); }

  const Snapshot& GetSnapshot() const override { return attempt_.scopes.GetShared().snapshot; }
  const std::shared_ptr<const CatalogImage>& GetCatalog() const override {
    return attempt_.scopes.GetShared().catalog;
  }
  TransactionId GetId() const override { return attempt_.id; }
  void ExposeId() override {
    CHECK(!attempt_.scopes.IsOneShot());
    attempt_.is_id_exposed = true;
  }

  std::shared_ptr<const BucketMap> GetBucketMap(
      const RetainedSnapshot* retained_snapshot) const override;
  std::shared_ptr<const BucketMap> FindPreviousBucketMap(const BucketMap& map) const override;
  GroupId ChooseReplicaGroup(GroupId group_count) const override;

  CommandId StartCommand() override { return ++last_command_id_; }
  std::unique_ptr<ResultStream> Execute(FragmentRequest request) override;
  size_t GetQueuedRequestSize(GroupId group) const override {
    return cluster_.groups.at(group)->GetQueuedSize();
  }
  void MarkOneShot() override;
  bool ShouldResumeOneShot() const override;
  bool IsOneShot() const override { return attempt_.scopes.IsOneShot(); }
  bool NeedsSequentialAttempt() const override {
    return IsChangeOfStrategy(attempt_.GetAbortCause());
  }
  bool MayHaveDependents() const override;
  Status EndOneShot() override {
    return attempt_.Fail(AbortCause::kOutdatedRead, attempt_.scopes.EndOneShot());
  }
  bool HasConflictedOnSeveralRows() const override {
    return retained_locks_.GetContendedRows().size() > 1;
  }
  void FreezeSnapshot() override { attempt_.scopes.FreezeSnapshot(); }
  Task<Status> WaitForLockingRequests() override;
  void RecordCatalogRead() override { attempt_.scopes.RecordCatalogRead(); }
  bool IsSnapshotConfirmed() const override { return attempt_.scopes.GetTop().IsConfirmed(); }
  bool HasOutdatedRead() const override { return attempt_.scopes.GetTop().HasOutdatedRead(); }
  Task<Status> ConfirmSnapshot(CatalogLoader load_catalog = nullptr) override {
    return MoveSnapshot(/*keeps_catalog=*/false, std::move(load_catalog));
  }
  Task<Status> ConfirmSnapshotAndCatalog() override { return MoveSnapshot(/*keeps_catalog=*/true); }
  Task<Status> TakeLatestSnapshot() override;
  void ImportSnapshot(Snapshot snapshot, std::shared_ptr<const CatalogImage> catalog) override;
  Status RollBackToCommand(CommandId command_id) override;

  bool MayDelegateCall() const override;
  Status AbandonCall(const Status& error) override;
  std::vector<GroupId> ListParticipants() const override;

  std::shared_ptr<const RetainedSnapshot> StartProvisionalRead() override;
  bool IsProvisionalReadValid() const override {
    return ValidateProvisionalRead(attempt_.scopes.GetTop().reads.provisional_read,
                                   attempt_.scopes.GetShared());
  }

  std::unique_ptr<RestartableStatement> StartRestartableStatement() override;
  std::shared_ptr<const RetainedSnapshot> RetainSnapshot() const override {
    return attempt_.scopes.GetTop().snapshot;
  }
  void EndStatement() override;
  bool IsSnapshotExpired() const override {
    return attempt_.scopes.GetTop().snapshot_state == StatementScope::SnapshotState::kExpired;
  }
  bool IsInStatementScope() const override { return attempt_.scopes.IsInStatement(); }
  bool AcceptsRoutineWrites() const override {
    return attempt_.scopes.GetTop().history.accepts_routine_writes;
  }
  void PushRoutineScope() override { attempt_.scopes.PushRoutine(); }
  void PopRoutineScope() override { attempt_.scopes.PopRoutine(); }

  bool CanAccessTables(const TableAccessSet& accesses) override {
    return !attempt_.scopes.FindUncheckedCatalogVersion() && locks_.CanAccessTables(accesses);
  }
  Task<Status> WaitForTables(const TableAccessSet& accesses) override;
  void RecordTableAccess(const TableAccess& access) override { locks_.RecordTableAccess(access); }
  bool HasWrittenTable(ObjectId table_id) const override {
    return locks_.GetTableAccesses().HasWrite(table_id);
  }
  Task<Status> AcquireTransactionLock(GlobalLockRequest request) override;
  Task<Result<std::unique_ptr<SessionLock>>> AcquireSessionLock(GlobalLockRequest request,
                                                                Function<void()> on_loss) override;
  void UndoSessionLock(std::unique_ptr<SessionLock> lock, bool has_other_session_locks) override {
    locks_.UndoSessionLock(std::move(lock), has_other_session_locks);
  }
  void RecordSessionLocks(uint32_t client_id) override { locks_.RecordSessionLocks(client_id); }
  void SetIdle(bool is_idle) override;
  std::vector<GlobalLockDescription> ListGlobalLocks(uint32_t client_id) const override {
    return locks_.ListGlobalLocks(client_id);
  }
  void SetCatalogChange(CatalogChange change) override;

  void SetIsolation(Isolation isolation) override { attempt_.scopes.SetIsolation(isolation); }
  void SetLockTimeout(std::chrono::milliseconds timeout) override {
    context_.lock_timeout = locks_.LimitLockTimeout(timeout);
  }
  void Interrupt(Status reason) override;
  void ClearInterrupt() override;
  Task<Status> RunComputation(Task<Status> task) override {
    return computations_.Run(std::move(task));
  }

  Task<Status> Commit() override;
  void Abort() override { commit_.Abort(); }
  std::unique_ptr<RowLockRelease> TrackRowLockRelease() override {
    return commit_.TrackRowLockRelease();
  }

  bool CanRetry(const Status& error) const override { return retries_.CanRetry(error); }
  Task<Status> Retry() override;
  void RecordContendedRow(const ContendedRow& row) override { attempt_.conflict = {row}; }
  ConflictHistory GetConflictHistory() const override;
  WaitTimes GetWaitTimes() const override { return context_.wait_times; }
  Task<Status> BeginClientRetry(std::chrono::milliseconds lock_timeout);
  // Requires: the history has one row.
  void BeginClientRetryProvisionally(TransactionStart start);
  bool LacksReservation() const override { return retained_locks_.LacksGuessedRow(); }

 private:
  DistributedTransaction(const ClusterAccess& cluster, TransactionId age);

  Status CheckAlive() { return attempt_.CheckAlive(cluster_.snapshots); }
  Status CheckReads() {
    return attempt_.Fail(AbortCause::kOutdatedRead,
                         attempt_.scopes.CheckReads(cluster_.GetLatestState()));
  }
  // Fails the attempt if `snapshot` has another catalog than its own snapshot.
  Status CheckCatalogIsUnchanged(const SharedSnapshot& snapshot);
  Task<Status> MoveSnapshot(bool keeps_catalog, CatalogLoader load_catalog = nullptr);
  // As in data_protocol::RollBackToCommand.
  Status RollBackOnGroups(CommandId command_id, uint32_t repetition_number);
  void AdvanceRequests();
  Task<Status> WaitForOutstandingLocks();
  // Fails the attempt unless they commit.
  Task<Status> WaitForPredecessors();
  bool NeedsConfirmationToCommit() const;
  Task<Status> WaitAndCommit();
  void StartAttempt(TransactionStart start);
  Task<Status> BeginNextAttempt(RetryPlan plan);

  const ClusterAccess& cluster_;
  Attempt attempt_;
  WaitContext context_{cluster_.loop, [this] { AdvanceRequests(); }};
  RetainedLocks retained_locks_{cluster_, context_, attempt_.age};
  ProbeForwarder probe_forwarder_;
  CommandId last_command_id_ = 0;
  TransactionLocks locks_{cluster_, attempt_, context_, retained_locks_};
  TwoPhaseCommit commit_{cluster_, attempt_, context_, retained_locks_, locks_};
  RequestSequencer sequencer_{attempt_, commit_};
  RetryRunner retries_{cluster_, attempt_, context_, retained_locks_, locks_, commit_};
  std::shared_ptr<const CatalogChange> catalog_change_;
  ComputationContext computations_{cluster_.loop};
};

}  // namespace snapshard::coordinator
