#include "coordinator/transaction/distributed_transaction.h"

#include <algorithm>

#include "common/metrics.h"
#include "coordinator/transaction/contended_requests.h"
#include "coordinator/transaction/fragment_stream.h"
#include "coordinator/transaction/read_committed_statement.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

// A client's retry may not touch the contended rows again. So it waits no longer than this for
// one, and keeps an unused reservation no longer.
constexpr std::chrono::milliseconds kClientRetryTimeout = 1s;

Counter retry_counter("coordinator_retries_total", "Attempts that the coordinator repeated.");
Counter client_retry_counter("coordinator_client_retries_total",
                             "Transactions that a client repeated after a conflict.");

}  // namespace

DistributedTransaction::DistributedTransaction(const ClusterAccess& cluster, TransactionId age)
    : cluster_(cluster),
      attempt_{.age = age, .snapshot = SnapshotValidity(cluster.proxy.GetTableUses())},
      probe_forwarder_(cluster.probe_forwarders, age, attempt_, context_, reservations_) {}

DistributedTransaction::DistributedTransaction(const ClusterAccess& cluster, TransactionStart start)
    : DistributedTransaction(cluster, start.id) {
  StartAttempt(std::move(start));
}

DistributedTransaction::DistributedTransaction(const ClusterAccess& cluster,
                                               const ConflictHistory& history)
    : DistributedTransaction(cluster, history.age) {
  context_.lock_timeout = history.lock_timeout.count() > 0
                              ? std::min(history.lock_timeout, kClientRetryTimeout)
                              : kClientRetryTimeout;
  for (const ContendedRow& row : history.rows) reservations_.AddRow(row);
}

std::shared_ptr<const BucketMap> DistributedTransaction::GetBucketMap(
    const RetainedSnapshot* retained_snapshot) const {
  return retained_snapshot == nullptr
             ? attempt_.snapshot.GetShared().bucket_map
             : static_cast<const SharedSnapshot*>(retained_snapshot)->bucket_map;
}

std::shared_ptr<const BucketMap> DistributedTransaction::FindPreviousBucketMap(
    const BucketMap& map) const {
  const BucketLayout& layout = cluster_.snapshots.GetLayout();
  if (!layout.IsInPhase(ResizePhase::kSwitched) || map.version != layout.map.version)
    return nullptr;
  return cluster_.snapshots.ShareBucketMap(layout.resize->old_map.version);
}

GroupId DistributedTransaction::ChooseReplicaGroup(GroupId group_count) const {
  // The attempt depends on its participants anyway. The first one also has all the locks that
  // earlier requests took on a single replica.
  for (const Participant& participant : attempt_.participants) {
    const GroupId group = participant.client->GetRoute().group;
    if (group < group_count) return group;
  }
  // A new group may still await the replicated rows.
  if (const BucketLayout& layout = cluster_.snapshots.GetLayout();
      layout.IsInPhase(ResizePhase::kSwitched))
    group_count = std::min(group_count, layout.resize->old_map.group_count);
  const GroupId default_group = Transaction::ChooseReplicaGroup(group_count);
  for (GroupId offset = 0; offset < group_count; ++offset) {
    const GroupId group = (default_group + offset) % group_count;
    if (cluster_.groups[group]->IsOpen()) return group;
  }
  return default_group;
}

std::unique_ptr<ResultStream> DistributedTransaction::Execute(FragmentRequest request) {
  // A transaction that has only read carries on after its session has expired.
  if (request.acquires_locks) std::ignore = CheckAlive();
  if (request.acquires_locks && attempt_.fatal_status.IsOk() &&
      std::ranges::any_of(attempt_.participants, &Participant::ForbidsFurtherLocks)) {
    // Waiting for a lock now could close a cycle of commits that wait for each other.
    attempt_.fatal_status = MakeError(sql_state::kSerializationFailure,
                                      "a lock was requested after the transaction's final request");
  }
  GroupClient& client = *cluster_.groups.at(request.group);
  request.is_final &= !attempt_.is_dry_run;
  const GroupId replica_count =
      request.accepts_any_replica ? GetBucketMap(request.retained_snapshot.get())->group_count : 0;
  auto stream = std::make_unique<FragmentStream>(client, std::move(request), attempt_, context_,
                                                 cluster_.proxy);
  if (replica_count > 0) {
    stream->SetReplicaChooser([this, replica_count]() -> GroupClient& {
      return *cluster_.groups[ChooseReplicaGroup(replica_count)];
    });
  }
  sequencer_.SubmitRequest(*stream);
  return stream;
}

void DistributedTransaction::MarkWhole() {
  attempt_.snapshot.MarkWhole();
  attempt_.is_dry_run |= std::exchange(needs_dry_run_, false);
}

void DistributedTransaction::AdvanceRequests() {
  if (!commit_.IsActive() || !attempt_.fatal_status.IsOk()) return;
  commit_.PrepareAfterFinalRequest();
  ResumePausedRequests(attempt_, context_);
  sequencer_.SendHeldRequests();
}

bool DistributedTransaction::MayHaveDependents() const {
  return commit_.IsActive() && attempt_.snapshot.IsWhole() && attempt_.fatal_status.IsOk() &&
         attempt_.request_failure.IsOk() && MayHavePassedLocksOn(attempt_);
}

Task<Status> DistributedTransaction::WaitForPredecessors() {
  while (const auto id = attempt_.snapshot.FindUndecidedPredecessor()) {
    CO_RETURN_IF_ERROR(attempt_.FailOnError(
        co_await cluster_.proxy.WaitForPredecessor(*id, context_.lock_timeout)));
    attempt_.snapshot.RecordPredecessorCommit(*id);
  }
  co_return Status();
}

Task<Status> DistributedTransaction::WaitForLockingRequests() {
  if (attempt_.is_dry_run) co_return attempt_.fatal_status = MakeDryRunError();
  CO_RETURN_IF_ERROR(co_await WaitForOutstandingLocks());
  if (!context_.retry_policy.GetContendedRow()) co_return Status();
  // Its statement has started early, and would report the conflict when it is too late for a retry.
  co_return attempt_.fatal_status = MakeError(
      sql_state::kSerializationFailure, "could not serialize access due to concurrent update");
}

Task<Status> DistributedTransaction::WaitForOutstandingLocks() {
  while (attempt_.fatal_status.IsOk() && attempt_.HasOutstandingLockingRequest()) {
    co_await context_.progress.Wait();
  }
  co_return attempt_.fatal_status;
}

Task<Status> DistributedTransaction::MoveSnapshot(bool keeps_catalog, CatalogLoader load_catalog) {
  std::shared_ptr<const SharedSnapshot> snapshot;
  SnapshotValidity::RenewalEpoch epoch{};
  // The new snapshot must follow all locks of a whole transaction, and a statement that was started
  // early can request more of them meanwhile.
  do {
    if (attempt_.snapshot.IsWhole()) CO_RETURN_IF_ERROR(co_await WaitForOutstandingLocks());
    EndFailedAttempt(attempt_, context_);
    CO_RETURN_IF_ERROR(attempt_.fatal_status);
    CO_RETURN_IF_ERROR(CheckReads());
    epoch = attempt_.snapshot.GetRenewalEpoch();
    CO_RETURN_IF_ERROR(co_await WaitForPredecessors());
    auto result = co_await cluster_.proxy.TakeSnapshot();
    // The session must not wait a second time in order to report this timeout.
    if (!result.IsOk() && attempt_.snapshot.IsWhole() && !IsSnapshotConfirmed())
      attempt_.fatal_status = result.GetStatus();
    CO_ASSIGN_OR_RETURN(snapshot, std::move(result));
    if (load_catalog) CO_RETURN_IF_ERROR(co_await load_catalog(snapshot->catalog));
  } while (epoch != attempt_.snapshot.GetRenewalEpoch());
  // The provisional results hold if their locks were held until this snapshot. A primary keeps them
  // until the ID has finished or its term has ended, and the snapshot would show either.
  CO_RETURN_IF_ERROR(CheckAlive());
  CO_RETURN_IF_ERROR(CheckReads());
  if (keeps_catalog) CO_RETURN_IF_ERROR(CheckCatalogIsUnchanged(*snapshot));
  attempt_.snapshot.ReplaceSnapshot(std::move(snapshot), epoch);
  co_return Status();
}

Task<Status> DistributedTransaction::TakeLatestSnapshot() {
  CO_RETURN_IF_ERROR(co_await WaitForPredecessors());
  CO_ASSIGN_OR_RETURN(auto snapshot, co_await cluster_.proxy.TakeSnapshot(&context_.interrupt));
  attempt_.snapshot.SetLatest(std::move(snapshot));
  // As in Execute(), a transaction that has only read outlives its manager session.
  if (attempt_.participants.empty() && !locks_.HasExplicitLocks()) co_return attempt_.fatal_status;
  co_return CheckAlive();
}

void DistributedTransaction::ImportSnapshot(Snapshot snapshot) {
  auto bucket_map = cluster_.snapshots.ShareBucketMap(snapshot.GetVersion());
  attempt_.snapshot.ImportSnapshot(std::move(snapshot), std::move(bucket_map));
  cluster_.proxy.PinImportedSnapshot({GetSnapshot().GetVersion(), GetSnapshot().GetXmax()},
                                     RetainSnapshot());
}

Status DistributedTransaction::CheckCatalogIsUnchanged(const SharedSnapshot& snapshot) {
  if (snapshot.catalog->version == GetCatalog()->version) return {};
  context_.retry_policy.RecordOutdatedCatalog();
  return attempt_.fatal_status = MakeConcurrentSchemaChangeError();
}

void DistributedTransaction::ReleaseRetryReservations() {
  if (context_.retry_policy.HasRetried()) reservations_.Release();
  locks_.ReleaseReservedLocks();
}

void DistributedTransaction::SetIdle(bool is_idle) {
  if (is_idle) ReleaseRetryReservations();
  locks_.SetIdle(is_idle);
}

Status DistributedTransaction::RollBackToCommand(CommandId command_id) {
  // A transaction is no longer whole once it reports an error or waits for its client.
  if (!attempt_.snapshot.IsWhole()) {
    // Within a computation, it is a routine's rollback, and the statement may need the rows again.
    Computation::GetCurrent() == nullptr ? ReleaseRetryReservations()
                                         : locks_.ReleaseReservedLocks();
  }
  RETURN_IF_ERROR(attempt_.fatal_status);
  locks_.RollBackToCommand(command_id);
  attempt_.snapshot.ForgetNestedWaits(command_id);
  return RollBackOnGroups(command_id, /*repetition_number=*/0);
}

Status DistributedTransaction::RollBackOnGroups(CommandId command_id, uint32_t repetition_number) {
  commit_.WithdrawEarlyPrepares();
  for (const Participant& participant : attempt_.participants) {
    if (participant.is_prepare_requested || participant.HasLostState()) {
      return attempt_.fatal_status =
                 MakeError(sql_state::kSerializationFailure,
                           "the transaction's state on group {} cannot be rolled back in part",
                           participant.client->GetRoute().group);
    }
    participant.client->Send(
        data_protocol::RollBackToCommand{GetId(), command_id, repetition_number});
  }
  attempt_.snapshot.RecordRollback(command_id);
  attempt_.key_accesses.RecordRollback(command_id);
  attempt_.request_failure = {};
  context_.retry_policy.ClearContendedRow();
  return {};
}

std::unique_ptr<RepeatableStatement> DistributedTransaction::StartRepeatableStatement() {
  const CommandId command_id = StartCommand();
  auto roll_back = [this, command_id](uint32_t repetition_number) {
    // A deadlock can pass through a row that an earlier attempt has reserved.
    if (repetition_number == 0) reservations_.Release();
    return RollBackOnGroups(command_id, repetition_number);
  };
  return std::make_unique<ReadCommittedStatement>(cluster_, attempt_, context_, locks_, command_id,
                                                  roll_back);
}

void DistributedTransaction::EndStatement() {
  attempt_.snapshot.EndStatement();
  attempt_.has_overlapping_requests &= attempt_.snapshot.HasSuspendedRun();
}

// The holder of a global lock may need a reserved row, so a wait for one gives them up.
Task<Status> DistributedTransaction::WaitForTables(const TableAccessSet& accesses) {
  reservations_.Release();
  while (const auto version = attempt_.snapshot.FindUncheckedCatalogVersion()) {
    CO_ASSIGN_OR_RETURN(const auto snapshot, co_await cluster_.proxy.TakeSnapshot());
    CO_RETURN_IF_ERROR(CheckCatalogIsUnchanged(*snapshot));
    attempt_.snapshot.RecordCatalogCheck(*version);
  }
  Status status = co_await locks_.WaitForTables(accesses);
  context_.progress
      .NotifyAll();  // An earlier statement may be waiting, and must notice a fatal error.
  co_return status;
}

Task<Status> DistributedTransaction::AcquireTransactionLock(GlobalLockRequest request) {
  return locks_.AcquireTransactionLock(std::move(request), StartCommand());
}

Task<Result<std::unique_ptr<SessionLock>>> DistributedTransaction::AcquireSessionLock(
    GlobalLockRequest request, Function<void()> on_loss) {
  return locks_.AcquireSessionLock(std::move(request), std::move(on_loss));
}

void DistributedTransaction::SetCatalogChange(CatalogChange change) {
  catalog_change_ = change.definitions.empty() && change.dropped_storage_ids.empty()
                        ? nullptr
                        : std::make_shared<const CatalogChange>(std::move(change));
}

void DistributedTransaction::Interrupt(Status reason) {
  computations_.Interrupt(reason);
  context_.interrupt = std::move(reason);
  context_.progress.NotifyAll();
}

void DistributedTransaction::ClearInterrupt() {
  context_.interrupt = {};
  computations_.ClearInterrupt();
}

Task<Status> DistributedTransaction::Commit() {
  // Without votes, nothing else shows that the catalog of a provisional snapshot is current.
  if (commit_.IsActive() && attempt_.snapshot.IsProvisional() && attempt_.participants.empty())
    return ConfirmAndCommit();
  if (attempt_.key_accesses.HasKind(KeyAccess::Kind::kRead)) return CommitAfterPredecessors();
  return commit_.Commit(catalog_change_);
}

// The manager validates reads when their commit arrives, so it must not defer that commit.
Task<Status> DistributedTransaction::CommitAfterPredecessors() {
  CO_RETURN_IF_ERROR(co_await WaitForPredecessors());
  co_return co_await commit_.Commit(catalog_change_);
}

Task<Status> DistributedTransaction::ConfirmAndCommit() {
  CHECK(attempt_.snapshot.IsWhole());
  CO_RETURN_IF_ERROR(CheckReads());
  CO_RETURN_IF_ERROR(co_await ConfirmSnapshotAndCatalog());
  co_return co_await commit_.Commit(catalog_change_);
}

bool DistributedTransaction::CanRetry(const Status& error) const {
  return context_.retry_policy.CanRetry(error) && !commit_.IsDeciding() &&
         !locks_.IsDeadlockedBySessionLock();
}

Task<Status> DistributedTransaction::Retry() {
  RetryPolicy& policy = context_.retry_policy;
  CHECK(!policy.IsIdExposed() && !commit_.IsDeciding());
  if (attempt_.snapshot.HasOutdatedRead() &&
      std::ranges::any_of(attempt_.participants, &Participant::IsOrdered))
    policy.RecordOutdatedOrderedRun();
  if (attempt_.snapshot.HasOutdatedRead() && WouldReserveInvertedRows(attempt_))
    policy.RecordLockInversion(LockOrder::kSequentialClaims);
  const bool reserves_rows = policy.ShouldReserveLockedRows(
      {.has_outdated_read = attempt_.snapshot.HasOutdatedRead(),
       .needs_reserved_rows = locks_.NeedsReservedRows(),
       .was_aborted_by_global_lock =
           locks_.WasAbortedByTableLock() || locks_.WasAbortedByAdvisoryLock()});
  // The victim of a deadlock must not close the same cycle with parallel requests again.
  if (policy.GetContendedRow() && attempt_.has_overlapping_requests)
    policy.RaiseLockOrder(LockOrder::kSequentialClaims);
  has_inherited_rows_ = reserves_rows;
  if (!reserves_rows) reservations_.Release();
  if (reserves_rows && attempt_.snapshot.IsWhole()) locks_.ReserveLocksThatPrecedeRows();
  co_await locks_.ConfirmReservedLocks();
  commit_.AbortAttempt(reserves_rows);
  if (const auto backoff = policy.GetLossBackoff()) co_await Sleep(cluster_.loop, *backoff);
  if (locks_.WasAbortedByTableLock())
    CO_RETURN_IF_ERROR(co_await locks_.WaitForBlockingTableLocks());
  if (locks_.WasAbortedByAdvisoryLock()) co_await locks_.WaitForRowWaiters();
  const Duration max_backoff =
      policy.GetMaxRandomBackoff(reserves_rows || locks_.HasReservedLocks());
  if (policy.GetContendedRow()) {
    reservations_.AddRow(*policy.GetContendedRow());
    policy.ClearContendedRow();
    const Status status = co_await reservations_.Acquire(attempt_.age, /*is_revocable=*/false);
    // Only the statement that waits for the row reports a timeout, since it may have a handler.
    if (!status.HasCode(sql_state::kLockNotAvailable)) CO_RETURN_IF_ERROR(status);
    if (!status.IsOk()) policy.RecordReservationTimeout();
  } else if (max_backoff > Duration::zero()) {
    co_await Sleep(cluster_.loop, Duration(cluster_.loop.GenerateRandom() % max_backoff.count()));
  }
  locks_.RecordRetryStart();
  policy.RecordRetry();
  retry_counter.Increment();
  CO_RETURN_IF_ERROR(co_await BeginNextAttempt());
  co_await locks_.DetectSessionLockDeadlock();
  if (!locks_.HasPendingReservations()) co_return Status();
  CO_RETURN_IF_ERROR(co_await locks_.AcquirePendingReservations());
  co_return co_await ConfirmSnapshot();
}

ConflictHistory DistributedTransaction::GetConflictHistory() const {
  ConflictHistory history{.age = attempt_.age, .rows = reservations_.GetRows()};
  std::ranges::reverse(history.rows);
  if (const auto& row = context_.retry_policy.GetContendedRow()) history.rows.push_back(*row);
  return history;
}

Task<Status> DistributedTransaction::BeginClientRetry() {
  client_retry_counter.Increment();
  // After a failure the attempt runs without reservations.
  std::ignore = co_await reservations_.Acquire(attempt_.age, /*is_revocable=*/true);
  context_.lock_timeout = {};
  reservations_.ReleaseAfter(kClientRetryTimeout);
  co_return co_await BeginNextAttempt();
}

void DistributedTransaction::StartAttempt(TransactionStart start) {
  attempt_.id = start.id;
  attempt_.snapshot.StartAttempt(std::move(start.shared_snapshot), start.is_provisional);
  needs_dry_run_ = context_.retry_policy.NeedsDryRun();
  context_.retry_policy.StartAttempt();
  commit_.StartAttempt();
}

Task<Status> DistributedTransaction::BeginNextAttempt() {
  Result<TransactionStart> start = co_await cluster_.proxy.Begin();
  if (!start.IsOk()) {
    reservations_.Release();
    co_return start.GetStatus();
  }
  // One DDL commit fails every transaction of a hot row. If all their retries kept their locks,
  // they would commit one at a time.
  const bool stays_ordered = attempt_.id == attempt_.age &&
                             std::ranges::any_of(attempt_.participants, &Participant::IsOrdered);
  const RetryPolicy& policy = context_.retry_policy;
  const bool keeps_locks = (policy.ShouldKeepLocks() && !stays_ordered) ||
                           (policy.HasLockInversion() && attempt_.keeps_locks);
  const bool inherits_rows = has_inherited_rows_ && !MayHaveSkippedRows(attempt_);
  const LockOrder lock_order =
      inherits_rows ? ChooseOrderWithInheritedRows(attempt_) : policy.GetLockOrder();
  attempt_ = {.age = attempt_.age,
              .snapshot = std::move(attempt_.snapshot),
              .lock_order = lock_order,
              .keeps_locks = keeps_locks,
              .has_inherited_rows = inherits_rows};
  StartAttempt(*std::move(start));
  last_command_id_ = 0;
  locks_.ReleaseAll();
  catalog_change_.reset();
  co_return context_.interrupt;
}

}  // namespace snapshard::coordinator
