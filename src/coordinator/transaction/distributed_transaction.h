#pragma once

#include <map>
#include <memory>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/early_prepares.h"
#include "coordinator/transaction/group_client.h"
#include "coordinator/transaction/manager_proxy.h"
#include "coordinator/transaction/probe_forwarder.h"
#include "coordinator/transaction/row_reservations.h"
#include "coordinator/transaction/transaction_locks.h"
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

  const Snapshot& GetSnapshot() const override { return attempt_.start.shared_snapshot->snapshot; }
  const std::shared_ptr<const CatalogImage>& GetCatalog() const override {
    return attempt_.start.shared_snapshot->catalog;
  }
  TransactionId GetId() const override { return attempt_.start.id; }
  void ExposeId() override {
    CHECK(!context_.is_whole);
    is_id_exposed_ = true;
  }

  GroupId GetGroupCount() const override { return cluster_.groups.size(); }
  GroupId GetGroupOfBucket(BucketId bucket) const override {
    return snapshard::GetGroupOfBucket(bucket, GetGroupCount());
  }
  GroupId ChooseReplicaGroup() const override;

  CommandId StartCommand() override { return ++last_command_id_; }
  std::unique_ptr<ResultStream> Execute(FragmentRequest request) override;
  size_t GetQueuedRequestSize(GroupId group) const override {
    return cluster_.groups.at(group)->GetQueuedSize();
  }
  void MarkWhole() override { context_.is_whole = true; }
  Status EndWhole() override;
  Task<Status> WaitForLockingRequests() override;
  void RecordCatalogRead() override { attempt_.has_read_catalog = true; }
  bool IsSnapshotConfirmed() const override { return attempt_.IsSnapshotConfirmed(); }
  Task<Status> ConfirmSnapshot(CatalogLoader load_catalog = nullptr) override {
    return MoveSnapshot(/*keeps_catalog=*/false, std::move(load_catalog));
  }
  Task<Status> ConfirmSnapshotAndCatalog() override { return MoveSnapshot(/*keeps_catalog=*/true); }
  Task<Status> TakeLatestSnapshot() override;
  void ImportSnapshot(Snapshot snapshot) override;
  Status RollBackToCommand(CommandId command_id) override;

  bool CanAccessTables(const TableAccessSet& accesses) override {
    return !attempt_.HasUncheckedCatalogRead() && locks_.CanAccessTables(accesses);
  }
  Task<Status> WaitForTables(const TableAccessSet& accesses) override;
  void RecordTableAccess(const TableAccess& access) override { locks_.RecordTableAccess(access); }
  Task<Status> AcquireTransactionLock(GlobalLockRequest request) override;
  Task<Result<std::unique_ptr<SessionLock>>> AcquireSessionLock(GlobalLockRequest request,
                                                                Function<void()> on_loss) override;
  void RecordSessionLocks(uint32_t client_id) override { locks_.RecordSessionLocks(client_id); }
  void SetIdle(bool is_idle) override;
  std::vector<GlobalLockDescription> ListGlobalLocks(uint32_t client_id) const override {
    return locks_.ListGlobalLocks(client_id);
  }
  void SetCatalogChange(CatalogChange change) override;

  void SetLockTimeout(std::chrono::milliseconds timeout) override {
    context_.lock_timeout = timeout;
  }
  void Interrupt(Status reason) override;
  void ClearInterrupt() override;
  Task<Status> RunComputation(Task<Status> task) override {
    return computations_.Run(std::move(task));
  }
  bool IsPreempted() const override {
    return is_waiting_for_tables_ || computations_.IsPreempted();
  }

  Task<Status> Commit() override;
  void Abort() override;
  std::unique_ptr<RowLockRelease> TrackRowLockRelease() override;

  bool CanRetry(const Status& error) const override;
  Task<Status> Retry() override;
  void RecordContendedRow(const ContendedRow& row) override { attempt_.contended_row = row; }
  ConflictHistory GetConflictHistory() const override;
  WaitTimes GetWaitTimes() const override { return context_.wait_times; }
  Task<Status> BeginClientRetry();

 private:
  enum class State : uint8_t {
    kActive,
    // The commit has gone to the proxy. Only the manager's record can end this state; without it,
    // the participants ask the manager themselves.
    kDeciding,
    kFinished,
  };

  // Returns the error that has aborted the attempt as a whole, if there is one.
  Status CheckAlive();
  // Fails the attempt if a new snapshot is needed, and could change what it has read.
  Status CheckReads();
  bool AreStableTablesUnused() const;
  // Fails the attempt if `snapshot` has another catalog than its own snapshot.
  Status CheckCatalogIsUnchanged(const SharedSnapshot& snapshot);
  Task<Status> MoveSnapshot(bool keeps_catalog, CatalogLoader load_catalog = nullptr);
  void PrepareEarly(const GroupClient& client, uint64_t fragment_id);
  void HandleEarlyPrepareTimeout();
  void AdvanceRequests();
  // Fails the attempt unless they commit.
  Task<Status> WaitForPredecessors();
  Task<Status> PrepareParticipants();
  // Releases what Retry() has reserved. The rows of a client's retry have their own timeout.
  void ReleaseRetryReservations();
  void AbortAttempt(bool reserves_rows);
  void SendDecision(data_protocol::Decide decision);
  Task<Status> BeginNextAttempt();

  const ClusterAccess& cluster_;
  Attempt attempt_;
  WaitContext context_{cluster_.loop, [this] { AdvanceRequests(); }};
  EarlyPrepares early_prepares_;
  ProbeForwarder probe_forwarder_;
  std::unique_ptr<Timer> early_prepare_timer_;  // From the first early prepare until the commit.
  RowReservations reservations_{cluster_, context_};
  std::map<GroupId, TransactionId> aborted_ids_;  // The last aborted attempt on each group.
  State state_ = State::kActive;
  bool is_id_exposed_ = false;
  uint32_t retry_count_ = 0;
  CommandId last_command_id_ = 0;
  TransactionLocks locks_{cluster_, attempt_, context_, reservations_};
  bool is_waiting_for_tables_ = false;
  std::shared_ptr<const CatalogChange> catalog_change_;
  ComputationContext computations_{cluster_.loop};
};

}  // namespace snapshard::coordinator
