#include "coordinator/transaction/two_phase_commit.h"

#include <algorithm>
#include <list>

#include "common/metrics.h"
#include "coordinator/transaction/commit_request.h"
#include "coordinator/transaction/contended_requests.h"
#include "coordinator/transaction/control_call.h"
#include "coordinator/transaction/increment_order.h"
#include "coordinator/transaction/release_confirmation.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

// A prepared transaction keeps its groups from truncating their logs, so an idle one withdraws.
constexpr Duration kEarlyPrepareTimeout = 500ms;
// The same once it blocks an increment. A client that does not pause commits within this time.
constexpr Duration kBlockingPrepareTimeout = 10ms;

Counter commit_counter("coordinator_commits_total",
                       "Transactions that committed, read-only ones included.");
Counter abort_counter("coordinator_aborts_total", "Transaction attempts that aborted.");
Counter unknown_outcome_counter("coordinator_unknown_outcomes_total",
                                "Commits that were answered with 08007.");
Histogram commit_histogram("coordinator_commit_seconds", "Time for the prepare and the decision.");

// Returns the newest catalog version under which a table of `accesses` was first locked or written.
SnapshotVersion FindNewestCatalogVersion(const TableAccessSet& accesses) {
  SnapshotVersion version = 0;
  for (const TableAccess& access : accesses.GetAccesses()) {
    if (access.DependsOnDefinition()) version = std::max(version, access.catalog_version);
  }
  return version;
}

}  // namespace

void TwoPhaseCommit::StartAttempt() {
  CHECK(state_ == State::kFinished);
  early_prepares_.Clear();
  state_ = State::kActive;
}

void TwoPhaseCommit::PrepareEarly(GroupClient& client, uint64_t fragment_id) {
  const Participant* participant = attempt_.FindParticipant(client);
  if (participant == nullptr) return early_prepares_.HandleQueuedRequest(client);
  if (participant->HasLostState() || participant->has_contended_increments || attempt_.HasFailed())
    return;
  if (!early_prepares_.HandleLockingRequest(*participant, fragment_id)) return;
  if (early_prepare_timer_ != nullptr) return;
  early_prepare_timer_ = cluster_.loop.CreateTimer([this] { HandleEarlyPrepareTimeout(); });
  early_prepare_timer_->Start(kEarlyPrepareTimeout);
}

void TwoPhaseCommit::HandleWaiterReports() {
  if (early_prepare_timer_ == nullptr || attempt_.scopes.IsOneShot()) return;
  for (Participant& participant : attempt_.participants) {
    if (std::exchange(participant.has_reported_waiter, false))
      early_prepare_timer_->Start(kBlockingPrepareTimeout);
  }
}

// A withdrawal is lost with its link, and then only an abort removes the prepare.
void TwoPhaseCommit::HandleEarlyPrepareTimeout() {
  early_prepares_.WithdrawAll();
  if (!attempt_.CheckAlive(cluster_.snapshots).IsOk()) {
    if (!locks_.HasExplicitLocks()) return Abort();
    // An abort at the manager would release locks on which the client relies until its next error.
    for (const Participant& participant : attempt_.participants) {
      participant.client->SendDecision(
          {.transaction_id = attempt_.id, .version = cluster_.snapshots.GetLatest().GetVersion()});
    }
  }
  early_prepare_timer_->Start(kEarlyPrepareTimeout);
}

void TwoPhaseCommit::PrepareAfterFinalRequest() {
  FinalRequestState& state = attempt_.final_request_state;
  if (!attempt_.HasSentFinalRequest() &&
      std::ranges::any_of(attempt_.participants, &Participant::IsPrepareRequested)) {
    state = FinalRequestState::kSent;
    early_prepare_timer_.reset();
  }
  // A request that is queued for a new primary needs its prepare too. Without one it would hold its
  // row for a round trip, and so would each one of the backlog behind it.
  if (attempt_.unsent_request_count > 0 || state != FinalRequestState::kSent) return;
  state = FinalRequestState::kOthersPrepared;
  early_prepares_.PrepareAll();
  RequestEarlyProposals(attempt_);
}

Task<Status> TwoPhaseCommit::Commit(std::shared_ptr<const CatalogChange> catalog_change) {
  if (state_ != State::kActive) {
    CHECK(attempt_.HasFailed());
    co_return attempt_.GetStatus();
  }
  CHECK(!attempt_.scopes.IsProvisional() ||
        (attempt_.scopes.IsOneShot() && !attempt_.participants.empty()));
  if (attempt_.mode == AttemptMode::kDryRun)
    co_return attempt_.Fail(AbortCause::kOther, MakeDryRunError());
  CO_RETURN_IF_ERROR(attempt_.Fail(AbortCause::kOutdatedRead,
                                   attempt_.scopes.CheckReads(cluster_.GetLatestState())));
  if (catalog_change != nullptr && attempt_.scopes.IsOneShot())
    CO_RETURN_IF_ERROR(attempt_.Fail(AbortCause::kOther, locks_.CheckCatalogIsUnreserved()));
  // The manager's reply to a commit also confirms the release of the locks that were rolled back.
  if (attempt_.participants.empty() && catalog_change == nullptr && !attempt_.is_id_exposed &&
      !locks_.HasExplicitLocks() && !locks_.HasUnconfirmedRollback() && !attempt_.HasFailed()) {
    state_ = State::kFinished;
    retained_locks_.HandleEvent(RetainedLocks::Event::kTransactionEnd);
    locks_.ReleaseAll();
    cluster_.proxy.CommitReadOnly(attempt_.id);
    commit_counter.Increment();
    co_return Status();
  }
  const TimePoint start_time = cluster_.loop.GetTime();
  if (Status status = co_await PrepareParticipants(); !status.IsOk()) {
    Abort();
    co_return status;
  }

  // A read-only transaction is serialized at its snapshot. It has participants if a statement that
  // locks has matched no row.
  if (!attempt_.key_accesses.HasLockedOrWritten() && catalog_change == nullptr)
    attempt_.key_accesses = {};
  const TimePoint decision_start_time = cluster_.loop.GetTime();
  Status status = co_await cluster_.proxy.Commit(
      StartDecision(catalog_change.get()), context_.lock_timeout, attempt_.is_urgent,
      {attempt_.id, attempt_.scopes.GetVersion(), attempt_.key_accesses.TakeAccesses()});
  context_.wait_times.decision += cluster_.loop.GetTime() - decision_start_time;
  commit_histogram.Record(cluster_.loop.GetTime() - start_time);
  HandleOutcome(status);
  CO_RETURN_IF_ERROR(status);
  for (const Participant& participant : attempt_.participants) {
    CopyTracker& tracker = participant.client->GetCopyTracker();
    if (!tracker.HasCopies(participant.vote_index))
      co_await tracker.WaitForCopies(participant.vote_index);
  }
  co_return status;
}

session_protocol::Commit TwoPhaseCommit::StartDecision(const CatalogChange* catalog_change) {
  state_ = State::kDeciding;
  attempt_.RequestPolling(cluster_.loop);
  retained_locks_.HandleEvent(RetainedLocks::Event::kTransactionEnd);
  const TableAccessSet& accesses = locks_.GetTableAccesses();
  session_protocol::Commit request =
      BuildCommitRequest(attempt_.id, attempt_.scopes.GetShared(), accesses, catalog_change);
  // At READ COMMITTED, a routine's queries can use a later catalog than the last statement does.
  if (const SnapshotVersion version = FindNewestCatalogVersion(accesses);
      attempt_.scopes.UsesStatementSnapshots() && catalog_change == nullptr &&
      version > attempt_.scopes.GetVersion()) {
    const auto latest = cluster_.proxy.ShareCachedSnapshot();
    request = BuildCommitRequest(attempt_.id, *latest, accesses, /*change=*/nullptr);
    request.base_version = std::min(request.base_version, version);
  }
  attempt_.scopes.AddCommitConditions(request);
  request.map_version = attempt_.map_version;
  // After DDL, the writers of a row that it has read may use other keys.
  request.is_provisional |= attempt_.key_accesses.HasKind(KeyAccess::Kind::kRead);
  // A scan whose partitions are all pruned reads no key, but DDL can add a partition to its range.
  const auto is_scanned = [](const TableAccess& access) {
    return (access.kinds & TableAccess::kPlainRead) != 0;
  };
  request.is_provisional |=
      attempt_.scopes.GetIsolation() == Isolation::kSerializable &&
      !attempt_.participants.empty() &&
      (attempt_.key_accesses.HasLockedOrWritten() || catalog_change != nullptr) &&
      std::ranges::any_of(accesses.GetAccesses(), is_scanned);
  for (Participant& participant : attempt_.participants) {
    participant.vote_index = participant.client->GetCopyTracker().GetVoteIndex();
    if (participant.write_position.index != 0)
      request.write_positions.push_back(participant.write_position);
  }
  return request;
}

void TwoPhaseCommit::HandleOutcome(const Status& outcome) {
  const SnapshotVersion catalog_version = cluster_.snapshots.GetCatalog()->version;
  if (outcome.HasCode(sql_state::kTransactionResolutionUnknown)) {
    unknown_outcome_counter.Increment();
    return attempt_.scopes.RecordUnknownOutcome(catalog_version);
  }
  if (outcome.IsOk()) return SendDecision({.is_committed = true});
  const bool has_outdated_catalog =
      IsConflict(outcome) && catalog_version != attempt_.scopes.GetCatalogVersion();
  std::ignore = attempt_.Fail(
      has_outdated_catalog ? AbortCause::kOutdatedCatalog : AbortCause::kRejectedCommit, outcome);
  // The participants cannot wait for the retry. Only that of a one-shot attempt is certain.
  SendDecision(
      {.reserves_rows = attempt_.scopes.IsOneShot() &&
                        PlanRetry(attempt_, {}, 0, cluster_.proxy.GetTableUses()).InheritsRows()});
}

Task<Status> TwoPhaseCommit::PrepareParticipants() {
  CO_RETURN_IF_ERROR(attempt_.CheckAlive(cluster_.snapshots));
  early_prepare_timer_.reset();
  early_prepares_.RecordCommit();
  PassContendedLocksOn(attempt_);
  std::list<ControlCall> calls;
  const auto send_prepare = [&](const Participant& participant) -> Status {
    if (participant.HasLostState()) return participant.MakeLostStateError();
    if (participant.has_contended_increments) return {};
    calls.emplace_back(
        *participant.client,
        data_protocol::Prepare{.transaction_id = attempt_.id,
                               .locking_request_count = participant.locking_request_count,
                               .is_urgent = attempt_.is_urgent},
        context_);
    return {};
  };
  for (const Participant& participant : attempt_.participants) {
    if (participant.vote_state == VoteState::kReceived ||
        early_prepares_.FindPrepare(*participant.client))
      continue;
    CO_RETURN_IF_ERROR(send_prepare(participant));
  }
  for (const Participant& participant : attempt_.participants) {
    ControlCall* early_prepare = early_prepares_.FindPrepare(*participant.client);
    if (early_prepare == nullptr || participant.has_contended_increments) continue;
    if (!(co_await early_prepare->Wait()).IsOk()) CO_RETURN_IF_ERROR(send_prepare(participant));
    early_prepare->RecordVote(attempt_);
  }
  for (ControlCall& call : calls) {
    const Status status = co_await call.Wait();
    if (status.HasCode(data_protocol::kIncrementOrderRequired)) {
      attempt_.FindParticipant(call.GetClient())->has_contended_increments = true;
      continue;
    }
    CO_RETURN_IF_ERROR(status);
    call.RecordVote(attempt_);
  }
  if (std::ranges::any_of(attempt_.participants, &Participant::has_contended_increments))
    CO_RETURN_IF_ERROR(co_await PrepareContendedIncrements(attempt_, context_));
  // Abort() may have been called while the votes were awaited.
  co_return attempt_.GetStatus();
}

void TwoPhaseCommit::Abort() {
  retained_locks_.HandleEvent(RetainedLocks::Event::kTransactionEnd);
  AbortAttempt(/*reserves_rows=*/false);
}

std::unique_ptr<RowLockRelease> TwoPhaseCommit::TrackRowLockRelease() const {
  std::map<GroupId, TransactionId> aborted_ids = aborted_ids_;
  if (state_ == State::kActive) {
    for (const Participant& participant : attempt_.participants)
      aborted_ids.emplace(participant.client->GetRoute().group, kInvalidTransactionId);
  }
  if (aborted_ids.empty()) return nullptr;
  return std::make_unique<ReleaseConfirmation>(cluster_, aborted_ids);
}

void TwoPhaseCommit::AbortAttempt(bool reserves_rows) {
  if (state_ != State::kActive) return;
  early_prepare_timer_.reset();
  std::ignore = attempt_.Fail(
      AbortCause::kOther, MakeError(sql_state::kInFailedSqlTransaction, "transaction is aborted"));
  context_.progress.NotifyAll();
  // No commit was sent, so none can be recorded, and the participants need not wait for the
  // manager.
  cluster_.proxy.Abort(attempt_.id);
  SendDecision({.reserves_rows = reserves_rows});
}

void TwoPhaseCommit::SendDecision(data_protocol::Decide decision) {
  state_ = State::kFinished;
  locks_.ReleaseAll();
  attempt_.RequestPolling(cluster_.loop);
  (decision.is_committed ? commit_counter : abort_counter).Increment();
  decision.transaction_id = attempt_.id;
  decision.version = cluster_.snapshots.GetLatest().GetVersion();
  if (decision.is_committed && !attempt_.participants.empty()) {
    const auto finish_version = cluster_.snapshots.FindFinishVersion(attempt_.id);
    decision.version = finish_version.value_or(decision.version);
    decision.is_version_exact = finish_version.has_value();
  }
  for (const Participant& participant : attempt_.participants) {
    participant.client->SendDecision(decision);
    if (!decision.is_committed) aborted_ids_[participant.client->GetRoute().group] = attempt_.id;
    if (decision.reserves_rows) retained_locks_.AddGroup(*participant.client);
  }
}

}  // namespace snapshard::coordinator
