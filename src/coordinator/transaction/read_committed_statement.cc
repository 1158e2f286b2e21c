#include "coordinator/transaction/read_committed_statement.h"

#include "common/metrics.h"
#include "coordinator/transaction/probe_forwarder.h"
#include "coordinator/transaction/row_reservations.h"

namespace snapshard::coordinator {
namespace {

Counter repetition_counter("coordinator_statement_retries_total",
                           "Runs of READ COMMITTED statements that the coordinator repeated.");

}  // namespace

ReadCommittedStatement::ReadCommittedStatement(const ClusterAccess& cluster, Attempt& attempt,
                                               WaitContext& context,
                                               Function<Status(uint32_t)> roll_back)
    : cluster_(cluster),
      attempt_(attempt),
      context_(context),
      roll_back_(std::move(roll_back)),
      policy_(/*has_earlier_locks=*/!attempt.participants.empty()) {
  SetCycleBreaker([this] { return BreakCycle(); });
}

ReadCommittedStatement::~ReadCommittedStatement() { SetCycleBreaker(nullptr); }

void ReadCommittedStatement::SetCycleBreaker(Function<bool()> break_cycle) {
  cluster_.probe_forwarders.at(attempt_.age)->SetCycleBreaker(std::move(break_cycle));
}

bool ReadCommittedStatement::BreakCycle() {
  if (!attempt_.HasOutstandingLockingRequest() || !context_.interrupt.IsOk() ||
      !policy_.TryBreakCycle())
    return false;
  has_broken_cycle_ = true;
  context_.interrupt = MakeError(sql_state::kDeadlockDetected, "deadlock detected");
  context_.progress.NotifyAll();
  return true;
}

void ReadCommittedStatement::StartRun(SnapshotSource source) {
  uses_cached_snapshot_ = source != SnapshotSource::kTransaction;
  confirmation_status_ = Status();
  if (source == SnapshotSource::kUnconfirmedCache ||
      (uses_cached_snapshot_ && attempt_.snapshot.HasUnconfirmedVersion())) {
    RequestConfirmation();
  }
  attempt_.snapshot.StartRun(uses_cached_snapshot_ ? cluster_.proxy.ShareCachedSnapshot()
                                                   : nullptr);
}

Task<Result<bool>> ReadCommittedStatement::FinishRun(Status outcome) {
  SnapshotValidity::RunSummary run = attempt_.snapshot.EndRun();
  if (cluster_.probe_forwarders.at(attempt_.age)->IsVictimOfPersistentCycle())
    policy_.RecordPersistentCycle();
  // A cancellation may have replaced that interrupt.
  if (std::exchange(has_broken_cycle_, false) &&
      context_.interrupt.HasCode(sql_state::kDeadlockDetected)) {
    context_.interrupt = {};
    run.has_reordered_locks = true;
  }
  CO_RETURN_IF_ERROR(attempt_.fatal_status);
  CO_RETURN_IF_ERROR(context_.interrupt);
  RepetitionPolicy::Action action = policy_.ChooseAction(
      outcome,
      {.has_outdated_read = run.has_outdated_read,
       .has_reordered_locks = run.has_reordered_locks,
       .has_concurrent_change = context_.retry_policy.GetContendedRow() || HasCatalogChanged()});
  if (action == RepetitionPolicy::Action::kAccept) {
    if (run.needs_later_snapshot) RequestConfirmation();
    CO_RETURN_IF_ERROR(co_await WaitForConfirmation());
    if (!uses_cached_snapshot_ || !HasCatalogChanged()) co_return true;
    action = RepetitionPolicy::Action::kRepeatWithoutLocks;  // Its names may denote other tables.
  }
  confirmation_task_ = {};
  repetition_counter.Increment();
  // The next run takes its remaining locks after those that this one keeps.
  attempt_.has_overlapping_requests = action == RepetitionPolicy::Action::kRepeatWithLocks;
  std::optional<ContendedRow> row = context_.retry_policy.GetContendedRow();
  CO_RETURN_IF_ERROR(roll_back_(policy_.RecordRepetition(action)));
  if (action == RepetitionPolicy::Action::kRepeatWithoutLocks)
    co_await WaitAfterDeadlock(std::move(row));
  co_return false;
}

Task<> ReadCommittedStatement::WaitAfterDeadlock(std::optional<ContendedRow> row) {
  const std::chrono::milliseconds backoff = policy_.RecordDeadlock(row.has_value());
  if (backoff.count() == 0) co_return;
  if (!row) co_return co_await Sleep(cluster_.loop, backoff);
  RowReservations reservations(cluster_, context_);
  co_await reservations.WaitForRow(attempt_.age, *row, backoff);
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

bool ReadCommittedStatement::HasCatalogChanged() const {
  return cluster_.snapshots.GetCatalog()->version != attempt_.snapshot.GetCatalogVersion() ||
         cluster_.snapshots.GetBucketMap().version !=
             attempt_.snapshot.GetShared().bucket_map->version;
}

}  // namespace snapshard::coordinator
