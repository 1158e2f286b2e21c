#include "coordinator/transaction/distributed_transaction.h"

#include <algorithm>
#include <list>

#include "common/metrics.h"
#include "common/scoped_value.h"
#include "coordinator/transaction/commit_request.h"
#include "coordinator/transaction/contended_requests.h"
#include "coordinator/transaction/control_call.h"
#include "coordinator/transaction/fragment_stream.h"
#include "coordinator/transaction/release_confirmation.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

// A prepared transaction keeps its groups from truncating their logs, so an idle one withdraws.
constexpr Duration kEarlyPrepareTimeout = 500ms;
// A retry without reserved rows waits for a random time of up to this much per earlier retry.
constexpr Duration kRetryBackoffStep = 2ms;
constexpr Duration kMaxRetryBackoff = 100ms;
// A session repeats attempts for 20 s, so a longer Attempt::loss_backoff only delays its error.
constexpr Duration kMaxLossBackoff = 10s;
// A client's retry may not touch the contended rows again. So it waits no longer than this for
// one, and keeps an unused reservation no longer.
constexpr std::chrono::milliseconds kClientRetryTimeout = 1s;

Counter commit_counter("coordinator_commits_total",
                       "Transactions that committed, read-only ones included.");
Counter abort_counter("coordinator_aborts_total", "Transaction attempts that aborted.");
Counter retry_counter("coordinator_retries_total", "Attempts that the coordinator repeated.");
Counter client_retry_counter("coordinator_client_retries_total",
                             "Transactions that a client repeated after a conflict.");
Counter unknown_outcome_counter("coordinator_unknown_outcomes_total",
                                "Commits that were answered with 08007.");
Histogram commit_histogram("coordinator_commit_seconds", "Time for the prepare and the decision.");

}  // namespace

DistributedTransaction::DistributedTransaction(const ClusterAccess& cluster, TransactionStart start)
    : cluster_(cluster),

      early_prepares_(cluster.predictor, attempt_, context_),
      probe_forwarder_(cluster.probe_forwarders, start.id, attempt_, context_) {
  attempt_.age = start.id;
  attempt_.start = std::move(start);
}

DistributedTransaction::DistributedTransaction(const ClusterAccess& cluster,
                                               const ConflictHistory& history)
    : cluster_(cluster),

      early_prepares_(cluster.predictor, attempt_, context_),
      probe_forwarder_(cluster.probe_forwarders, history.age, attempt_, context_),
      state_(State::kFinished) {
  attempt_.age = history.age;
  context_.lock_timeout = history.lock_timeout.count() > 0
                              ? std::min(history.lock_timeout, kClientRetryTimeout)
                              : kClientRetryTimeout;
  for (const ContendedRow& row : history.rows) reservations_.AddRow(row);
}

GroupId DistributedTransaction::ChooseReplicaGroup() const {
  // The attempt depends on its participants anyway. The first one also has all the locks that
  // earlier requests took on a single replica.
  if (!attempt_.participants.empty()) return attempt_.participants[0].client->GetRoute().group;
  const GroupId default_group = Transaction::ChooseReplicaGroup();
  for (GroupId offset = 0; offset < GetGroupCount(); ++offset) {
    const GroupId group = (default_group + offset) % GetGroupCount();
    if (cluster_.groups[group]->IsOpen()) return group;
  }
  return default_group;
}

std::unique_ptr<ResultStream> DistributedTransaction::Execute(FragmentRequest request) {
  CHECK(!attempt_.start.is_provisional || context_.is_whole ||
        (request.acquires_locks && !request.is_final));
  // A transaction that has only read carries on after its session has expired.
  if (request.acquires_locks) std::ignore = CheckAlive();
  if (request.acquires_locks && attempt_.fatal_status.IsOk() &&
      std::ranges::any_of(attempt_.participants, &Participant::ReleasesLocksEarly)) {
    // Waiting for a lock now could close a cycle of commits that wait for each other.
    attempt_.fatal_status = MakeError(sql_state::kSerializationFailure,
                                      "a lock was requested after the transaction's final request");
  }
  GroupClient& client = *cluster_.groups.at(request.group);
  early_prepares_.Withdraw(client);
  const bool acquires_locks = request.acquires_locks;
  const bool accepts_any_replica = request.accepts_any_replica;
  const uint64_t fragment_id = request.code->id;
  auto stream = std::make_unique<FragmentStream>(client, std::move(request), attempt_, context_,
                                                 cluster_.proxy);
  if (accepts_any_replica) {
    stream->SetReplicaChooser(
        [this]() -> GroupClient& { return *cluster_.groups[ChooseReplicaGroup()]; });
  }
  if (acquires_locks) PrepareEarly(client, fragment_id);
  return stream;
}

void DistributedTransaction::PrepareEarly(const GroupClient& client, uint64_t fragment_id) {
  const Participant* participant = attempt_.FindParticipant(client);
  if (participant == nullptr || participant->HasLostState() || !attempt_.fatal_status.IsOk())
    return;
  if (!early_prepares_.HandleLockingRequest(*participant, fragment_id)) return;
  if (early_prepare_timer_ != nullptr) return;
  early_prepare_timer_ = cluster_.loop.CreateTimer([this] { HandleEarlyPrepareTimeout(); });
  early_prepare_timer_->Start(kEarlyPrepareTimeout);
}

// A withdrawal is lost with its link, and then only an abort removes the prepare.
void DistributedTransaction::HandleEarlyPrepareTimeout() {
  early_prepares_.WithdrawAll();
  if (!CheckAlive().IsOk()) {
    if (!locks_.HasExplicitLocks()) return Abort();
    // An abort at the manager would release locks on which the client relies until its next error.
    for (const Participant& participant : attempt_.participants) {
      participant.client->SendDecision(
          {.transaction_id = GetId(), .version = cluster_.snapshots.GetLatest().GetVersion()});
    }
  }
  early_prepare_timer_->Start(kEarlyPrepareTimeout);
}

void DistributedTransaction::AdvanceRequests() {
  if (state_ != State::kActive || !attempt_.fatal_status.IsOk()) return;
  if (!attempt_.has_sent_final_request &&
      std::ranges::any_of(attempt_.participants, &Participant::is_prepare_requested)) {
    attempt_.has_sent_final_request = true;
    early_prepare_timer_.reset();
    early_prepares_.PrepareAll();
  }
  ResumePausedRequests(attempt_);
}

Task<Status> DistributedTransaction::WaitForPredecessors() {
  size_t& index = attempt_.committed_predecessor_count;
  for (; index < attempt_.predecessor_ids.size(); ++index) {
    const TransactionOutcome outcome =
        co_await cluster_.proxy.WaitForOutcome(attempt_.predecessor_ids[index]);
    if (outcome != TransactionOutcome::kCommitted) {
      co_return attempt_.fatal_status = MakePredecessorError();
    }
  }
  co_return Status();
}

Task<Status> DistributedTransaction::WaitForLockingRequests() {
  while (attempt_.fatal_status.IsOk() && attempt_.HasOutstandingLockingRequest()) {
    co_await context_.progress.Wait();
  }
  co_return attempt_.fatal_status;
}

Task<Status> DistributedTransaction::MoveSnapshot(bool keeps_catalog, CatalogLoader load_catalog) {
  std::shared_ptr<const SharedSnapshot> snapshot;
  uint64_t newer_response_count = 0;
  // The new snapshot must follow all locks of a whole transaction, and a statement that was started
  // early can request more of them meanwhile.
  do {
    if (context_.is_whole) CO_RETURN_IF_ERROR(co_await WaitForLockingRequests());
    CO_RETURN_IF_ERROR(attempt_.fatal_status);
    CO_RETURN_IF_ERROR(CheckReads());
    newer_response_count = attempt_.newer_response_count;
    CO_RETURN_IF_ERROR(co_await WaitForPredecessors());
    auto result = co_await cluster_.proxy.TakeSnapshot();
    // The session must not wait a second time in order to report this timeout.
    if (!result.IsOk() && context_.is_whole && !IsSnapshotConfirmed())
      attempt_.fatal_status = result.GetStatus();
    CO_ASSIGN_OR_RETURN(snapshot, std::move(result));
    if (load_catalog) CO_RETURN_IF_ERROR(co_await load_catalog(snapshot->catalog));
  } while (newer_response_count != attempt_.newer_response_count);
  // The provisional results hold if their locks were held until this snapshot. A primary keeps them
  // until the ID has finished or its term has ended, and the snapshot would show either.
  CO_RETURN_IF_ERROR(CheckAlive());
  CO_RETURN_IF_ERROR(CheckReads());
  if (keeps_catalog) CO_RETURN_IF_ERROR(CheckCatalogIsUnchanged(*snapshot));
  attempt_.start = {.id = GetId(), .shared_snapshot = std::move(snapshot)};
  attempt_.needs_new_snapshot = false;
  co_return Status();
}

Task<Status> DistributedTransaction::TakeLatestSnapshot() {
  CO_RETURN_IF_ERROR(co_await WaitForPredecessors());
  CO_ASSIGN_OR_RETURN(attempt_.latest_snapshot,
                      co_await cluster_.proxy.TakeSnapshot(&context_.interrupt));
  // As in Execute(), a transaction that has only read outlives its manager session.
  if (attempt_.participants.empty() && !locks_.HasExplicitLocks()) co_return attempt_.fatal_status;
  co_return CheckAlive();
}

void DistributedTransaction::ImportSnapshot(Snapshot snapshot) {
  ExposeId();
  auto imported = std::make_shared<SharedSnapshot>();
  imported->snapshot = std::move(snapshot);
  imported->catalog = GetCatalog();
  attempt_.start.shared_snapshot = std::move(imported);
}

Status DistributedTransaction::EndWhole() {
  if (!IsSnapshotConfirmed() || !attempt_.stable_table_ids.empty())
    attempt_.RecordUnlockedRead(attempt_.GetSnapshotVersion());
  if (!IsSnapshotConfirmed()) return CheckReads();
  context_.is_whole = false;
  return {};
}

Status DistributedTransaction::CheckCatalogIsUnchanged(const SharedSnapshot& snapshot) {
  if (snapshot.catalog->version == GetCatalog()->version) return {};
  attempt_.has_outdated_catalog = true;
  return attempt_.fatal_status = MakeConcurrentSchemaChangeError();
}

bool DistributedTransaction::AreStableTablesUnused() const {
  return std::ranges::all_of(attempt_.stable_table_ids, [&](ObjectId table_id) {
    return cluster_.proxy.GetTableUses().IsUnusedSince(table_id, attempt_.GetSnapshotVersion());
  });
}

Status DistributedTransaction::CheckReads() {
  if (!AreStableTablesUnused()) attempt_.RecordUnlockedRead(attempt_.GetSnapshotVersion());
  if (!attempt_.HasOutdatedRead()) return {};
  return attempt_.fatal_status = Attempt::MakeOutdatedReadError();
}

Status DistributedTransaction::CheckAlive() {
  if (attempt_.fatal_status.IsOk() && cluster_.snapshots.GetLatest().IsVisible(GetId())) {
    attempt_.fatal_status = MakeError(
        sql_state::kSerializationFailure,
        "transaction {} was aborted when the coordinator's manager session expired", GetId());
  }
  const auto lost = std::ranges::find_if(attempt_.participants, &Participant::HasLostState);
  if (attempt_.fatal_status.IsOk() && lost != attempt_.participants.end()) {
    attempt_.fatal_status = lost->MakeLostStateError();
  }
  return attempt_.fatal_status;
}

void DistributedTransaction::ReleaseRetryReservations() {
  if (retry_count_ > 0) reservations_.Release();
  locks_.ReleaseReservedLocks();
}

void DistributedTransaction::SetIdle(bool is_idle) {
  if (is_idle) ReleaseRetryReservations();
  locks_.SetIdle(is_idle);
}

Status DistributedTransaction::RollBackToCommand(CommandId command_id) {
  // A transaction is no longer whole once it reports an error or waits for its client.
  if (!context_.is_whole) ReleaseRetryReservations();
  RETURN_IF_ERROR(attempt_.fatal_status);
  early_prepares_.WithdrawAll();
  locks_.RollBackToCommand(command_id);
  for (const Participant& participant : attempt_.participants) {
    if (participant.is_prepare_requested || participant.HasLostState()) {
      return attempt_.fatal_status =
                 MakeError(sql_state::kSerializationFailure,
                           "the transaction's state on group {} cannot be rolled back in part",
                           participant.client->GetRoute().group);
    }
    participant.client->Send(data_protocol::RollBackToCommand{GetId(), command_id});
  }
  attempt_.has_released_read |= attempt_.last_locking_command_id >= command_id;
  attempt_.has_failed_request = false;
  attempt_.contended_row.reset();
  return {};
}

// The holder of a global lock may need a reserved row, so a wait for one gives them up.
Task<Status> DistributedTransaction::WaitForTables(const TableAccessSet& accesses) {
  reservations_.Release();
  const ScopedValue is_waiting(is_waiting_for_tables_, true);
  while (attempt_.HasUncheckedCatalogRead()) {
    const SnapshotVersion required_version = attempt_.required_version;
    CO_ASSIGN_OR_RETURN(const auto snapshot, co_await cluster_.proxy.TakeSnapshot());
    CO_RETURN_IF_ERROR(CheckCatalogIsUnchanged(*snapshot));
    attempt_.catalog_checked_version = required_version;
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
  reservations_.Release();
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
  if (state_ != State::kActive) {
    CHECK(!attempt_.fatal_status.IsOk());
    co_return attempt_.fatal_status;
  }
  CHECK(!attempt_.start.is_provisional || context_.is_whole);
  CO_RETURN_IF_ERROR(CheckReads());
  if (attempt_.start.is_provisional && attempt_.participants.empty()) {
    CO_RETURN_IF_ERROR(co_await ConfirmSnapshotAndCatalog());
  }
  if (attempt_.participants.empty() && catalog_change_ == nullptr && !is_id_exposed_ &&
      !locks_.HasExplicitLocks() && attempt_.fatal_status.IsOk()) {
    state_ = State::kFinished;
    reservations_.Release();
    locks_.ReleaseAll();
    cluster_.proxy.CommitReadOnly(GetId());
    commit_counter.Increment();
    co_return Status();
  }
  const TimePoint start_time = cluster_.loop.GetTime();
  if (Status status = co_await PrepareParticipants(); !status.IsOk()) {
    Abort();
    co_return status;
  }

  for (Participant& participant : attempt_.participants) {
    participant.vote_index = participant.client->GetCopyTracker().GetVoteIndex();
  }
  state_ = State::kDeciding;
  reservations_.Release();
  const TimePoint decision_start_time = cluster_.loop.GetTime();
  session_protocol::Commit request = BuildCommitRequest(
      GetId(), *attempt_.start.shared_snapshot, locks_.GetTableAccesses(), catalog_change_.get());
  request.is_provisional = !IsSnapshotConfirmed() || attempt_.HasUncheckedCatalogRead();
  request.predecessor_ids = attempt_.predecessor_ids;
  for (const Participant& participant : attempt_.participants) {
    if (participant.write_position.index == 0) continue;
    request.write_positions.push_back(participant.write_position);
  }
  if (!IsSnapshotConfirmed()) request.read_table_ids = attempt_.stable_table_ids;
  Status status = co_await cluster_.proxy.Commit(std::move(request));
  context_.wait_times.decision += cluster_.loop.GetTime() - decision_start_time;
  commit_histogram.Record(cluster_.loop.GetTime() - start_time);
  if (status.HasCode(sql_state::kTransactionResolutionUnknown)) {
    unknown_outcome_counter.Increment();
    // The votes have shown that the locked rows are current.
    if (attempt_.committed_predecessor_count == attempt_.predecessor_ids.size() &&
        attempt_.stable_table_ids.empty() && !attempt_.has_read_catalog &&
        cluster_.snapshots.GetCatalog()->version == GetCatalog()->version) {
      attempt_.start.is_provisional = attempt_.needs_new_snapshot = false;
    }
  } else {
    attempt_.has_outdated_catalog =
        IsConflict(status) && cluster_.snapshots.GetCatalog()->version != GetCatalog()->version;
    SendDecision({.is_committed = status.IsOk(),
                  .reserves_rows = attempt_.has_outdated_catalog && context_.is_whole});
  }
  CO_RETURN_IF_ERROR(status);
  for (const Participant& participant : attempt_.participants) {
    CopyTracker& tracker = participant.client->GetCopyTracker();
    if (!tracker.HasCopies(participant.vote_index))
      co_await tracker.WaitForCopies(participant.vote_index);
  }
  co_return status;
}

Task<Status> DistributedTransaction::PrepareParticipants() {
  CO_RETURN_IF_ERROR(CheckAlive());
  early_prepare_timer_.reset();
  early_prepares_.RecordCommit();
  PassContendedLocksOn(attempt_);
  std::list<ControlCall> calls;
  const auto send_prepare = [&](const Participant& participant) -> Status {
    if (participant.HasLostState()) return participant.MakeLostStateError();
    calls.emplace_back(
        *participant.client,
        data_protocol::Prepare{.transaction_id = GetId(),
                               .locking_request_count = participant.locking_request_count},
        context_);
    return {};
  };
  for (const Participant& participant : attempt_.participants) {
    if (participant.is_prepared || early_prepares_.FindPrepare(*participant.client)) continue;
    CO_RETURN_IF_ERROR(send_prepare(participant));
  }
  for (const Participant& participant : attempt_.participants) {
    ControlCall* early_prepare = early_prepares_.FindPrepare(*participant.client);
    if (early_prepare == nullptr) continue;
    if (!(co_await early_prepare->Wait()).IsOk()) CO_RETURN_IF_ERROR(send_prepare(participant));
    early_prepare->RecordVote(attempt_);
  }
  for (ControlCall& call : calls) CO_RETURN_IF_ERROR(co_await call.Wait());
  for (ControlCall& call : calls) call.RecordVote(attempt_);
  // Abort() may have been called while the votes were awaited.
  co_return attempt_.fatal_status;
}

void DistributedTransaction::Abort() {
  reservations_.Release();
  AbortAttempt(/*reserves_rows=*/false);
}

std::unique_ptr<RowLockRelease> DistributedTransaction::TrackRowLockRelease() {
  std::map<GroupId, TransactionId> aborted_ids = aborted_ids_;
  if (state_ == State::kActive) {
    for (const Participant& participant : attempt_.participants)
      aborted_ids.emplace(participant.client->GetRoute().group, kInvalidTransactionId);
  }
  if (aborted_ids.empty()) return nullptr;
  return std::make_unique<ReleaseConfirmation>(cluster_, aborted_ids);
}

void DistributedTransaction::AbortAttempt(bool reserves_rows) {
  if (state_ != State::kActive) return;
  early_prepare_timer_.reset();
  if (attempt_.fatal_status.IsOk()) {
    attempt_.fatal_status = MakeError(sql_state::kInFailedSqlTransaction, "transaction is aborted");
  }
  context_.progress.NotifyAll();
  // No commit was sent, so none can be recorded, and the participants need not wait for the
  // manager.
  cluster_.proxy.Abort(GetId());
  SendDecision({.reserves_rows = reserves_rows});
}

void DistributedTransaction::SendDecision(data_protocol::Decide decision) {
  state_ = State::kFinished;
  locks_.ReleaseAll();
  (decision.is_committed ? commit_counter : abort_counter).Increment();
  decision.transaction_id = GetId();
  decision.version = cluster_.snapshots.GetLatest().GetVersion();
  for (const Participant& participant : attempt_.participants) {
    participant.client->SendDecision(decision);
    if (!decision.is_committed) aborted_ids_[participant.client->GetRoute().group] = GetId();
    if (decision.reserves_rows) reservations_.AddGroup(attempt_.age, *participant.client);
  }
}

bool DistributedTransaction::CanRetry(const Status& error) const {
  return IsConflict(error) && !is_id_exposed_ && state_ != State::kDeciding &&
         !locks_.IsDeadlockedBySessionLock();
}

Task<Status> DistributedTransaction::Retry() {
  CHECK(!is_id_exposed_ && state_ != State::kDeciding);
  // The victim of a deadlock must release its locks.
  const bool reserves_rows =
      (attempt_.HasOutdatedRead() || attempt_.has_outdated_catalog || locks_.NeedsReservedRows()) &&
      !attempt_.contended_row && !locks_.WasAbortedByTableLock() &&
      !locks_.WasAbortedByAdvisoryLock() && !attempt_.loss_backoff;
  if (!reserves_rows) reservations_.Release();
  if (reserves_rows && context_.is_whole) co_await locks_.ReserveLocksThatPrecedeRows();
  AbortAttempt(reserves_rows);
  if (attempt_.loss_backoff)
    co_await Sleep(cluster_.loop, std::min(*attempt_.loss_backoff, kMaxLossBackoff));
  if (locks_.WasAbortedByTableLock())
    CO_RETURN_IF_ERROR(co_await locks_.WaitForBlockingTableLocks());
  if (locks_.WasAbortedByAdvisoryLock()) co_await locks_.WaitForRowWaiters();
  if (attempt_.contended_row) {
    reservations_.AddRow(*std::exchange(attempt_.contended_row, std::nullopt));
    CO_RETURN_IF_ERROR(co_await reservations_.Acquire(attempt_.age, /*is_revocable=*/false));
  } else if (!reserves_rows && !locks_.HasReservedLocks() && retry_count_ > 0) {
    const Duration limit = std::min<Duration>(kRetryBackoffStep * retry_count_, kMaxRetryBackoff);
    co_await Sleep(cluster_.loop, Duration(cluster_.loop.GenerateRandom() % limit.count()));
  }
  locks_.RecordRetryStart();
  ++retry_count_;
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
  if (attempt_.contended_row) history.rows.push_back(*attempt_.contended_row);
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

Task<Status> DistributedTransaction::BeginNextAttempt() {
  Result<TransactionStart> start = co_await cluster_.proxy.Begin();
  if (!start.IsOk()) {
    reservations_.Release();
    co_return start.GetStatus();
  }
  early_prepares_.Clear();
  attempt_ = {.start = *std::move(start),
              .age = attempt_.age,
              .keeps_locks = attempt_.has_outdated_catalog,
              .allows_stable_reads = attempt_.allows_stable_reads && AreStableTablesUnused()};
  context_.is_whole = false;
  state_ = State::kActive;
  last_command_id_ = 0;
  locks_.ReleaseAll();
  catalog_change_.reset();
  co_return context_.interrupt;
}

}  // namespace snapshard::coordinator
