#include "coordinator/transaction/read_committed_statement.h"

#include <algorithm>

#include "common/metrics.h"
#include "coordinator/transaction/probe_forwarder.h"
#include "coordinator/transaction/retained_locks.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

// The victim of a deadlock stays without its locks until the other holders of a shared one have
// lost theirs too. These bound its first, second and later waits.
constexpr std::chrono::milliseconds kLostLockTimeouts[] = {1s, 4s, 16s};

Counter restart_counter("coordinator_statement_retries_total",
                        "Restarts of READ COMMITTED statements.");

}  // namespace

ReadCommittedStatement::ReadCommittedStatement(const ClusterAccess& cluster, Attempt& attempt,
                                               WaitContext& context, TransactionLocks& locks,
                                               CommandId first_command_id,
                                               Function<Status(uint32_t)> roll_back)
    : cluster_(cluster),
      attempt_(attempt),
      context_(context),
      locks_(locks),
      first_command_id_(first_command_id),
      roll_back_(std::move(roll_back)) {
  if (IsOutermost())
    cluster_.probe_forwarders.at(attempt_.age)->StartStatement(history_.has_earlier_locks);
}

ReadCommittedStatement::~ReadCommittedStatement() {
  // A computation that fails at a checkpoint resumes none of its coroutines.
  if (attempt_.scopes.GetTop().id == scope_id_) attempt_.scopes.PopStatement();
  if (IsOutermost()) cluster_.probe_forwarders.at(attempt_.age)->EndStatement();
}

void ReadCommittedStatement::StartExecution(bool needs_confirmation) {
  ScopeStack& scopes = attempt_.scopes;
  const bool is_cached = scopes.GetTop().snapshot_state == StatementScope::SnapshotState::kExpired;
  confirmation_status_ = Status();
  if (is_cached && (needs_confirmation || scopes.HasUnconfirmedVersion())) RequestConfirmation();
  scope_id_ =
      scopes.PushStatement(is_cached ? cluster_.proxy.ShareCachedSnapshot() : nullptr, history_);
}

Task<Result<bool>> ReadCommittedStatement::FinishExecution(
    Status outcome, std::optional<DefinitionVersions> irreversible_definitions) {
  StatementScope scope = attempt_.scopes.PopStatement();
  scope.outcome = std::move(outcome);
  scope.irreversible_definitions = std::move(irreversible_definitions);
  scope.reads.has_conflict |= attempt_.conflict.has_value();
  // No restart revives the locks of a replaced map.
  if (attempt_.map_version && *attempt_.map_version != cluster_.snapshots.GetBucketMap().version)
    co_return attempt_.CheckAlive(cluster_.snapshots);
  CO_RETURN_IF_ERROR(attempt_.GetStatus());
  CO_RETURN_IF_ERROR(context_.interrupt);

  Verdict verdict = ValidateReads(scope, cluster_.GetLatestState(), /*follows_reads=*/false);
  if (verdict == Verdict::kAccept || verdict == Verdict::kConfirm) {
    // Otherwise it awaits only the confirmation that StartExecution() may have requested.
    const bool follows_reads = verdict == Verdict::kConfirm;
    if (follows_reads) RequestConfirmation();
    CO_RETURN_IF_ERROR(co_await WaitForConfirmation());
    verdict = ValidateReads(scope, cluster_.GetLatestState(), follows_reads);
  }
  if (verdict == Verdict::kAccept) {
    if (scope.outcome.IsOk())
      CO_RETURN_IF_ERROR(co_await locks_.ReleaseUndoneLocks(first_command_id_));
    co_return true;
  }

  history_ = RecordRestart(scope);
  confirmation_task_ = {};
  restart_counter.Increment();
  // The next execution takes its remaining locks after those that this one keeps.
  const bool keeps_locks = verdict == Verdict::kRestartStatement;
  attempt_.has_overlapping_requests =
      keeps_locks || (attempt_.has_overlapping_requests && !IsOutermost());
  CO_RETURN_IF_ERROR(roll_back_(keeps_locks ? ++restart_count_ : 0));
  locks_.MarkLocksUndone(first_command_id_);
  if (!scope.reads.lost_lock || !scope.outcome.HasCode(sql_state::kDeadlockDetected))
    co_return false;
  co_return !co_await WaitAfterDeadlock(*std::move(scope.reads.lost_lock));
}

Task<bool> ReadCommittedStatement::WaitAfterDeadlock(AwaitedLock lock) {
  RetainedLocks wait(cluster_, context_, attempt_.age);
  const Status status =
      co_await wait.WaitForRow(lock, kLostLockTimeouts[std::min(deadlock_count_++, 2U)]);
  if (!history_.has_earlier_locks || !status.HasCode(sql_state::kDeadlockDetected)) co_return true;
  attempt_.conflict = {std::move(lock.row)};
  co_return false;
}

void ReadCommittedStatement::RequestConfirmation() {
  confirmation_status_.reset();
  confirmation_task_ = ReceiveConfirmation();
  confirmation_task_.Start();
}

Task<> ReadCommittedStatement::ReceiveConfirmation() {
  confirmation_status_ = (co_await cluster_.proxy.TakeSnapshot()).GetStatus();
  context_.progress.NotifyAll();
}

Task<Status> ReadCommittedStatement::WaitForConfirmation() {
  while (!confirmation_status_ && context_.interrupt.IsOk()) co_await context_.progress.Wait();
  CO_RETURN_IF_ERROR(confirmation_status_.value_or(context_.interrupt));
  co_return attempt_.CheckAlive(cluster_.snapshots);
}

}  // namespace snapshard::coordinator
