#pragma once

#include <memory>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/group_client.h"
#include "coordinator/transaction/manager_proxy.h"
#include "coordinator/transaction/probe_forwarder.h"
#include "coordinator/transaction/request_sequencer.h"
#include "coordinator/transaction/row_reservations.h"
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
  // Has no attempt until BeginClientRetry() has succeeded.
  DistributedTransaction(const ClusterAccess& cluster, const ConflictHistory& history);
  ~DistributedTransaction() override { Abort(); }

  const Snapshot& GetSnapshot() const override { return attempt_.snapshot.GetShared().snapshot; }
  const std::shared_ptr<const CatalogImage>& GetCatalog() const override {
    return attempt_.snapshot.GetShared().catalog;
  }
  TransactionId GetId() const override { return attempt_.id; }
  void ExposeId() override {
    CHECK(!attempt_.snapshot.IsWhole());
    context_.retry_policy.ExposeId();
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
  void MarkWhole() override;
  bool NeedsSequentialAttempt() const override { return context_.retry_policy.HasLockInversion(); }
  bool MayHaveDependents() const override;
  void SetContentionHandler(Function<void()> handler) override {
    context_.handle_contention = std::move(handler);
  }
  Status EndWhole() override { return attempt_.FailOnError(attempt_.snapshot.EndWhole()); }
  bool HasConflictedOnSeveralRows() const override { return reservations_.GetRows().size() > 1; }
  void FixSnapshot() override { attempt_.snapshot.FixSnapshot(); }
  Task<Status> WaitForLockingRequests() override;
  void RecordCatalogRead() override { attempt_.snapshot.RecordCatalogRead(); }
  bool IsSnapshotConfirmed() const override { return attempt_.snapshot.IsConfirmed(); }
  Task<Status> ConfirmSnapshot(CatalogLoader load_catalog = nullptr) override {
    return MoveSnapshot(/*keeps_catalog=*/false, std::move(load_catalog));
  }
  Task<Status> ConfirmSnapshotAndCatalog() override { return MoveSnapshot(/*keeps_catalog=*/true); }
  Task<Status> TakeLatestSnapshot() override;
  void ImportSnapshot(Snapshot snapshot) override;
  Status RollBackToCommand(CommandId command_id) override;

  std::unique_ptr<RepeatableStatement> StartRepeatableStatement() override;
  std::shared_ptr<const RetainedSnapshot> RetainSnapshot() const override {
    return attempt_.snapshot.RetainSnapshot();
  }
  void EndStatement() override;
  void SuspendRun() override { attempt_.snapshot.SuspendRun(); }
  void ResumeRun() override { attempt_.snapshot.ResumeRun(); }

  bool CanAccessTables(const TableAccessSet& accesses) override {
    return !attempt_.snapshot.FindUncheckedCatalogVersion() && locks_.CanAccessTables(accesses);
  }
  Task<Status> WaitForTables(const TableAccessSet& accesses) override;
  void RecordTableAccess(const TableAccess& access) override { locks_.RecordTableAccess(access); }
  bool HasWrittenTable(ObjectId table_id) const override {
    return locks_.GetTableAccesses().HasWrite(table_id);
  }
  Task<Status> AcquireTransactionLock(GlobalLockRequest request) override;
  Task<Result<std::unique_ptr<SessionLock>>> AcquireSessionLock(GlobalLockRequest request,
                                                                Function<void()> on_loss) override;
  void UndoSessionLocks(std::vector<std::unique_ptr<SessionLock>> locks,
                        bool has_other_session_locks) override {
    locks_.UndoSessionLocks(std::move(locks), has_other_session_locks);
  }
  void RecordSessionLocks(uint32_t client_id) override { locks_.RecordSessionLocks(client_id); }
  void SetIdle(bool is_idle) override;
  std::vector<GlobalLockDescription> ListGlobalLocks(uint32_t client_id) const override {
    return locks_.ListGlobalLocks(client_id);
  }
  void SetCatalogChange(CatalogChange change) override;

  void SetSerializable(bool is_serializable) override {
    context_.is_serializable = is_serializable;
  }
  void SetReadCommitted(bool is_read_committed) override {
    attempt_.snapshot.SetReadCommitted(is_read_committed);
  }
  bool NeedsStatementSnapshots() const override {
    return attempt_.snapshot.NeedsStatementSnapshots();
  }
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

  bool CanRetry(const Status& error) const override;
  Task<Status> Retry() override;
  void RecordContendedRow(const ContendedRow& row) override {
    context_.retry_policy.RecordContendedRow(row);
  }
  ConflictHistory GetConflictHistory() const override;
  WaitTimes GetWaitTimes() const override { return context_.wait_times; }
  Task<Status> BeginClientRetry();

 private:
  DistributedTransaction(const ClusterAccess& cluster, TransactionId age);

  Status CheckAlive() { return attempt_.CheckAlive(cluster_.snapshots); }
  Status CheckReads() { return attempt_.FailOnError(attempt_.snapshot.CheckReads()); }
  // Fails the attempt if `snapshot` has another catalog than its own snapshot.
  Status CheckCatalogIsUnchanged(const SharedSnapshot& snapshot);
  Task<Status> MoveSnapshot(bool keeps_catalog, CatalogLoader load_catalog = nullptr);
  // As in data_protocol::RollBackToCommand.
  Status RollBackOnGroups(CommandId command_id, uint32_t repetition_number);
  void AdvanceRequests();
  Task<Status> WaitForOutstandingLocks();
  // Fails the attempt unless they commit.
  Task<Status> WaitForPredecessors();
  Task<Status> ConfirmAndCommit();
  Task<Status> CommitAfterPredecessors();
  // Releases what Retry() has reserved. The rows of a client's retry have their own timeout.
  void ReleaseRetryReservations();
  void StartAttempt(TransactionStart start);
  Task<Status> BeginNextAttempt();

  const ClusterAccess& cluster_;
  Attempt attempt_;
  WaitContext context_{cluster_.loop, [this] { AdvanceRequests(); }};
  RowReservations reservations_{cluster_, context_};
  ProbeForwarder probe_forwarder_;
  CommandId last_command_id_ = 0;
  TransactionLocks locks_{cluster_, attempt_, context_, reservations_};
  TwoPhaseCommit commit_{cluster_, attempt_, context_, reservations_, locks_};
  RequestSequencer sequencer_{attempt_, commit_};
  // The attempt has the rows that its predecessor had locked when it failed.
  bool has_inherited_rows_ = false;
  bool needs_dry_run_ = false;  // The current attempt is one if it is whole.
  std::shared_ptr<const CatalogChange> catalog_change_;
  ComputationContext computations_{cluster_.loop};
};

}  // namespace snapshard::coordinator
