#include "coordinator/transaction/distributed_transaction.h"

#include <algorithm>

#include "common/cluster_version.h"
#include "common/metrics.h"
#include "coordinator/transaction/contended_requests.h"
#include "coordinator/transaction/fragment_stream.h"
#include "coordinator/transaction/read_committed_statement.h"
#include "txn/call_access.h"

namespace snapshard::coordinator {
namespace {

using RetentionEvent = RetainedLocks::Event;

// Afterwards each query of the call takes its own snapshot, which no other commit can outdate.
constexpr uint32_t kMaxOutdatedCallCount = 16;

Counter client_retry_counter("coordinator_client_retries_total",
                             "Transactions that a client repeated after a conflict.");
Counter provisional_retry_counter(
    "coordinator_provisional_client_retries_total",
    "Such transactions whose first statement started beside their reservation.");

}  // namespace

DistributedTransaction::DistributedTransaction(const ClusterAccess& cluster, TransactionId age)
    : cluster_(cluster),
      attempt_(age, RetryPlan(), cluster.proxy.GetTableUses()),
      probe_forwarder_(cluster.probe_forwarders, age, attempt_, context_, retained_locks_) {}

DistributedTransaction::DistributedTransaction(const ClusterAccess& cluster, TransactionStart start)
    : DistributedTransaction(cluster, start.id) {
  StartAttempt(std::move(start));
}

DistributedTransaction::DistributedTransaction(const ClusterAccess& cluster,
                                               const ConflictHistory& history)
    : DistributedTransaction(cluster, history.age) {
  for (const ContendedRow& row : history.rows) retained_locks_.AddContendedRow(row);
}

std::shared_ptr<const BucketMap> DistributedTransaction::GetBucketMap(
    const RetainedSnapshot* retained_snapshot) const {
  return retained_snapshot == nullptr
             ? attempt_.scopes.GetShared().bucket_map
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
  if (request.acquires_locks && !attempt_.HasFailed() &&
      std::ranges::any_of(attempt_.participants, &Participant::ForbidsFurtherLocks)) {
    // Waiting for a lock now could close a cycle of commits that wait for each other.
    std::ignore =
        attempt_.Fail(AbortCause::kOther,
                      MakeError(sql_state::kSerializationFailure,
                                "a lock was requested after the transaction's final request"));
  }
  GroupClient& client = *cluster_.groups.at(request.group);
  request.is_final &= attempt_.mode != AttemptMode::kDryRun;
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

void DistributedTransaction::MarkOneShot() {
  attempt_.mode = attempt_.plan.mode;
  attempt_.was_marked_one_shot = true;
  if (attempt_.mode == AttemptMode::kInteractive) return;
  if (IsSnapshotExpired())
    attempt_.scopes.Start(cluster_.proxy.ShareCachedSnapshot(), /*is_provisional=*/true);
  attempt_.scopes.MarkOneShot(/*validates_tables=*/attempt_.plan.history.used_table_count == 0);
}

bool DistributedTransaction::ShouldResumeOneShot() const {
  // Only a first attempt does, so whatever then fails it cannot fail its retry.
  return attempt_.scopes.CanResumeOneShot() && attempt_.mode == AttemptMode::kEarlyRelease &&
         attempt_.id == attempt_.age && !attempt_.is_id_exposed && !attempt_.HasFailed() &&
         !locks_.HasExplicitLocks() &&
         attempt_.map_version == cluster_.snapshots.GetBucketMap().version;
}

void DistributedTransaction::AdvanceRequests() {
  if (!commit_.IsActive() || attempt_.HasFailed()) return;
  commit_.HandleWaiterReports();
  commit_.PrepareAfterFinalRequest();
  ResumePausedRequests(attempt_, context_);
  sequencer_.SendHeldRequests();
}

bool DistributedTransaction::MayHaveDependents() const {
  if (!commit_.IsActive() || attempt_.HasFailed()) return false;
  return attempt_.has_ordered_increments ||
         (attempt_.scopes.IsOneShot() && attempt_.request_failure.IsOk() &&
          MayHavePassedLocksOn(attempt_));
}

Task<Status> DistributedTransaction::WaitForPredecessors() {
  while (const auto id = attempt_.scopes.FindUndecidedPredecessor()) {
    CO_RETURN_IF_ERROR(attempt_.Fail(AbortCause::kOther, co_await cluster_.proxy.WaitForPredecessor(
                                                             *id, context_.lock_timeout)));
    attempt_.scopes.RecordPredecessorCommit(*id);
  }
  co_return Status();
}

Task<Status> DistributedTransaction::WaitForLockingRequests() {
  if (attempt_.mode == AttemptMode::kDryRun)
    co_return attempt_.Fail(AbortCause::kOther, MakeDryRunError());
  CO_RETURN_IF_ERROR(co_await WaitForOutstandingLocks());
  if (!attempt_.conflict) co_return Status();
  // Its statement has started early, and would report the conflict when it is too late for a retry.
  co_return attempt_.Fail(AbortCause::kOther,
                          MakeError(sql_state::kSerializationFailure,
                                    "could not serialize access due to concurrent update"));
}

Task<Status> DistributedTransaction::WaitForOutstandingLocks() {
  while (!attempt_.HasFailed() && attempt_.HasOutstandingLockingRequest()) {
    co_await context_.progress.Wait();
  }
  co_return attempt_.GetStatus();
}

Task<Status> DistributedTransaction::MoveSnapshot(bool keeps_catalog, CatalogLoader load_catalog) {
  std::shared_ptr<const SharedSnapshot> snapshot;
  ScopeStack::RenewalEpoch epoch{};
  SnapshotVersion holder_version = 0;
  // The new snapshot must follow all locks of a one-shot transaction, and a statement that was
  // started early can request more of them meanwhile.
  do {
    if (attempt_.scopes.IsOneShot()) CO_RETURN_IF_ERROR(co_await WaitForOutstandingLocks());
    EndFailedAttempt(attempt_, context_);
    CO_RETURN_IF_ERROR(attempt_.GetStatus());
    CO_RETURN_IF_ERROR(CheckReads());
    epoch = attempt_.scopes.GetRenewalEpoch();
    CO_RETURN_IF_ERROR(co_await WaitForPredecessors());
    auto result = co_await cluster_.proxy.TakeSnapshot();
    // The session must not wait a second time in order to report this timeout.
    if (!result.IsOk() && attempt_.scopes.IsOneShot() && !IsSnapshotConfirmed())
      co_return attempt_.Fail(AbortCause::kOther, result.GetStatus());
    CO_ASSIGN_OR_RETURN(snapshot, std::move(result));
    if (load_catalog) CO_RETURN_IF_ERROR(co_await load_catalog(snapshot->catalog));
    holder_version =
        retained_locks_.LacksGuessedRow() ? co_await retained_locks_.WaitForTrialReservation() : 0;
  } while (epoch != attempt_.scopes.GetRenewalEpoch() ||
           snapshot->snapshot.GetVersion() < holder_version);
  // The provisional results hold if their locks were held until this snapshot. A primary keeps them
  // until the ID has finished or its term has ended, and the snapshot would show either.
  CO_RETURN_IF_ERROR(CheckAlive());
  CO_RETURN_IF_ERROR(CheckReads());
  if (keeps_catalog) CO_RETURN_IF_ERROR(CheckCatalogIsUnchanged(*snapshot));
  attempt_.scopes.ReplaceSnapshot(std::move(snapshot), epoch);
  co_return Status();
}

Task<Status> DistributedTransaction::TakeLatestSnapshot() {
  CO_RETURN_IF_ERROR(co_await WaitForPredecessors());
  CO_ASSIGN_OR_RETURN(auto snapshot, co_await cluster_.proxy.TakeSnapshot(&context_.interrupt));
  attempt_.scopes.SetLatestSnapshot(std::move(snapshot));
  // As in Execute(), a transaction that has only read outlives its manager session.
  if (attempt_.participants.empty() && !locks_.HasExplicitLocks()) co_return attempt_.GetStatus();
  co_return CheckAlive();
}

void DistributedTransaction::ImportSnapshot(Snapshot snapshot,
                                            std::shared_ptr<const CatalogImage> catalog) {
  auto bucket_map = cluster_.snapshots.ShareBucketMap(snapshot.GetVersion());
  attempt_.scopes.ImportSnapshot(std::move(snapshot), std::move(catalog), std::move(bucket_map));
  cluster_.proxy.PinImportedSnapshot({GetSnapshot().GetVersion(), GetSnapshot().GetXmax()},
                                     RetainSnapshot());
}

Status DistributedTransaction::CheckCatalogIsUnchanged(const SharedSnapshot& snapshot) {
  if (snapshot.catalog->version == GetCatalog()->version) return {};
  return attempt_.Fail(AbortCause::kOutdatedCatalog, MakeConcurrentSchemaChangeError());
}

void DistributedTransaction::SetIdle(bool is_idle) {
  if (is_idle) retained_locks_.HandleEvent(RetentionEvent::kClientWait);
  locks_.SetIdle(is_idle);
}

Status DistributedTransaction::RollBackToCommand(CommandId command_id) {
  // A transaction is no longer one-shot once it reports an error or waits for its client.
  if (!IsOneShot()) {
    retained_locks_.HandleEvent(Computation::GetCurrent() == nullptr
                                    ? RetentionEvent::kSavepointRollback
                                    : RetentionEvent::kRoutineRollback);
  }
  RETURN_IF_ERROR(attempt_.GetStatus());
  locks_.RollBackToCommand(command_id);
  attempt_.scopes.ForgetWaits(command_id);
  return RollBackOnGroups(command_id, /*repetition_number=*/0);
}

Status DistributedTransaction::RollBackOnGroups(CommandId command_id, uint32_t repetition_number) {
  commit_.WithdrawEarlyPrepares();
  for (const Participant& participant : attempt_.participants) {
    if (participant.IsPrepareRequested() || participant.HasLostState()) {
      return attempt_.Fail(
          AbortCause::kOther,
          MakeError(sql_state::kSerializationFailure,
                    "the transaction's state on group {} cannot be rolled back in part",
                    participant.client->GetRoute().group));
    }
    participant.client->Send(
        data_protocol::RollBackToCommand{GetId(), command_id, repetition_number});
  }
  attempt_.RecordRollback(command_id);
  return {};
}

bool DistributedTransaction::MayDelegateCall() const {
  // Any other retry may retain locks, or have a mode that only ordinary requests follow.
  const RetryHistory& history = attempt_.plan.history;
  return IsOneShot() && attempt_.scopes.GetIsolation() == Isolation::kReadCommitted &&
         attempt_.participants.empty() && !attempt_.HasOutstandingLockingRequest() &&
         !attempt_.scopes.HasUnlockedRead() && !locks_.HasExplicitLocks() &&
         history.retry_count == history.CountAborts(AbortCause::kOutdatedCall) &&
         history.retry_count <= kMaxOutdatedCallCount;
}

Status DistributedTransaction::AbandonCall(const Status& error) {
  return attempt_.Fail(
      error.HasCode(kOutdatedCall) ? AbortCause::kOutdatedCall : AbortCause::kDeclinedCall,
      MakeError(sql_state::kSerializationFailure, "could not serialize access: {}",
                error.GetError().message));
}

std::vector<GroupId> DistributedTransaction::ListParticipants() const {
  std::vector<GroupId> groups;
  for (const Participant& participant : attempt_.participants)
    groups.push_back(participant.client->GetRoute().group);
  return groups;
}

std::shared_ptr<const RetainedSnapshot> DistributedTransaction::StartProvisionalRead() {
  if (GetActiveClusterVersion() < 6 || !cluster_.proxy.IsConnected() ||
      cluster_.snapshots.GetCatalog()->version != GetCatalog()->version)
    return nullptr;
  auto snapshot = cluster_.proxy.ShareCachedSnapshot();
  attempt_.scopes.StartProvisionalRead(snapshot);
  return snapshot;
}

std::unique_ptr<RestartableStatement> DistributedTransaction::StartRestartableStatement() {
  const CommandId command_id = StartCommand();
  auto roll_back = [this, command_id](uint32_t repetition_number) {
    if (repetition_number == 0) retained_locks_.HandleEvent(RetentionEvent::kStatementRelease);
    return RollBackOnGroups(command_id, repetition_number);
  };
  return std::make_unique<ReadCommittedStatement>(cluster_, attempt_, context_, locks_, command_id,
                                                  roll_back);
}

void DistributedTransaction::EndStatement() {
  attempt_.scopes.EndStatement();
  attempt_.has_overlapping_requests &= attempt_.scopes.GetDepth() > 1;
}

Task<Status> DistributedTransaction::WaitForTables(const TableAccessSet& accesses) {
  retained_locks_.HandleEvent(RetentionEvent::kTableCheck);
  while (const auto version = attempt_.scopes.FindUncheckedCatalogVersion()) {
    CO_ASSIGN_OR_RETURN(const auto snapshot, co_await cluster_.proxy.TakeSnapshot());
    CO_RETURN_IF_ERROR(CheckCatalogIsUnchanged(*snapshot));
    attempt_.scopes.RecordCatalogCheck(*version);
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
  return locks_.AcquireSessionLock(std::move(request), StartCommand(), std::move(on_loss));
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
  if (NeedsConfirmationToCommit() || attempt_.key_accesses.HasKind(KeyAccess::Kind::kRead))
    return WaitAndCommit();
  return commit_.Commit(catalog_change_);
}

// Without votes, nothing else shows that the catalog of a provisional snapshot is current.
bool DistributedTransaction::NeedsConfirmationToCommit() const {
  return commit_.IsActive() && attempt_.scopes.IsProvisional() && attempt_.participants.empty();
}

Task<Status> DistributedTransaction::WaitAndCommit() {
  if (NeedsConfirmationToCommit()) CO_RETURN_IF_ERROR(co_await ConfirmSnapshotAndCatalog());
  // The manager validates reads when their commit arrives, so it must not defer that commit.
  CO_RETURN_IF_ERROR(co_await WaitForPredecessors());
  co_return co_await commit_.Commit(catalog_change_);
}

Task<Status> DistributedTransaction::Retry() {
  CO_ASSIGN_OR_RETURN(const RetryPlan plan, co_await retries_.EndAttempt());
  CO_RETURN_IF_ERROR(co_await BeginNextAttempt(plan));
  CO_ASSIGN_OR_RETURN(const bool needs_new_snapshot, co_await retries_.PrepareAttempt());
  co_return needs_new_snapshot ? co_await ConfirmSnapshot() : Status();
}

ConflictHistory DistributedTransaction::GetConflictHistory() const {
  ConflictHistory history{.age = attempt_.age, .rows = retained_locks_.GetContendedRows()};
  std::ranges::reverse(history.rows);
  if (attempt_.conflict) history.rows.push_back(attempt_.conflict->row);
  return history;
}

Task<Status> DistributedTransaction::BeginClientRetry(std::chrono::milliseconds lock_timeout) {
  client_retry_counter.Increment();
  co_await retained_locks_.ReserveGuessedRows(lock_timeout);
  co_return co_await BeginNextAttempt(RetryPlan());
}

void DistributedTransaction::BeginClientRetryProvisionally(TransactionStart start) {
  provisional_retry_counter.Increment();
  retained_locks_.StartTrialReservation();
  StartAttempt(std::move(start));
}

void DistributedTransaction::StartAttempt(TransactionStart start) {
  attempt_.id = start.id;
  attempt_.scopes.Start(std::move(start.shared_snapshot), start.is_provisional);
  locks_.StartAttempt();
  commit_.StartAttempt();
}

Task<Status> DistributedTransaction::BeginNextAttempt(RetryPlan plan) {
  Result<TransactionStart> start = co_await cluster_.proxy.Begin();
  if (!start.IsOk()) {
    retained_locks_.HandleEvent(RetentionEvent::kTransactionEnd);
    co_return start.GetStatus();
  }
  const Isolation isolation = attempt_.scopes.GetIsolation();
  attempt_ = Attempt(attempt_.age, plan, cluster_.proxy.GetTableUses());
  attempt_.scopes.SetIsolation(isolation);
  StartAttempt(*std::move(start));
  last_command_id_ = 0;
  locks_.ReleaseAll();
  catalog_change_.reset();
  co_return context_.interrupt;
}

}  // namespace snapshard::coordinator
