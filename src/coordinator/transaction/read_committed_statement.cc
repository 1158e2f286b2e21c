#include "coordinator/transaction/read_committed_statement.h"

#include <algorithm>

#include "common/metrics.h"
#include "coordinator/transaction/probe_forwarder.h"
#include "coordinator/transaction/row_reservations.h"

namespace snapshard::coordinator {
namespace {

Counter repetition_counter("coordinator_statement_retries_total",
                           "Runs of READ COMMITTED statements that the coordinator repeated.");

bool MayDependOnRows(const Status& outcome) {
  return !outcome.IsOk() && !outcome.HasCode(sql_state::kLockNotAvailable) &&
         !outcome.GetError().code.GetText().starts_with("40");
}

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
  if (!is_nested_) cluster_.probe_forwarders.at(attempt_.age)->StartStatement(has_earlier_locks_);
}

ReadCommittedStatement::~ReadCommittedStatement() {
  // A computation that fails at a checkpoint resumes none of its coroutines.
  if (is_running_) attempt_.snapshot.EndRun();
  if (!is_nested_) cluster_.probe_forwarders.at(attempt_.age)->EndStatement();
}

void ReadCommittedStatement::StartRun(SnapshotSource source) {
  uses_cached_snapshot_ = source != SnapshotSource::kTransaction;
  confirmation_status_ = Status();
  is_running_ = true;
  if (source == SnapshotSource::kUnconfirmedCache ||
      (uses_cached_snapshot_ && attempt_.snapshot.HasUnconfirmedVersion())) {
    RequestConfirmation();
  }
  attempt_.snapshot.StartRun(uses_cached_snapshot_ ? cluster_.proxy.ShareCachedSnapshot()
                                                   : nullptr);
}

Task<Result<bool>> ReadCommittedStatement::FinishRun(Status outcome) {
  SnapshotValidity::RunSummary run = attempt_.snapshot.EndRun();
  is_running_ = false;
  // No repetition revives the locks of a replaced map.
  if (attempt_.map_version && *attempt_.map_version != cluster_.snapshots.GetBucketMap().version)
    co_return attempt_.CheckAlive(cluster_.snapshots);
  CO_RETURN_IF_ERROR(attempt_.fatal_status);
  CO_RETURN_IF_ERROR(context_.interrupt);
  RepetitionPolicy::Action action = policy_.ChooseAction(
      outcome, {.has_outdated_read = run.has_outdated_read,
                .has_reordered_locks = run.lost_lock.has_value(),
                .has_concurrent_change = context_.retry_policy.GetContendedRow() ||
                                         run.has_missed_lock_holder || HasCatalogChanged(),
                .may_miss_awaited_holder = run.may_miss_awaited_holder && is_repeatable_});
  if (action == RepetitionPolicy::Action::kAccept) {
    // A failed online build is removed without a table lock. Newer versions can violate its
    // constraints, and lack its index entries. The manager checks only a run that commits.
    // The writer of a newer version may also have replaced a routine or a view.
    const bool needs_current_catalog =
        run.has_newer_version &&
        (MayDependOnRows(outcome) || (run.has_read_catalog && is_repeatable_));
    const bool needs_current_definitions = !used_definitions_.empty() && run.has_newer_version;
    const bool may_miss_holder =
        !run.shared_read_table_ids.empty() && is_repeatable_ && may_share_run_ && outcome.IsOk();
    if (run.needs_later_snapshot || needs_current_catalog || needs_current_definitions ||
        may_miss_holder)
      RequestConfirmation();
    CO_RETURN_IF_ERROR(co_await WaitForConfirmation());
    if ((needs_current_definitions && HasUsedDefinitionChanged()) ||
        ((uses_cached_snapshot_ || needs_current_catalog) && HasCatalogChanged())) {
      // Under a cached snapshot, which only the first run has, its names may denote other tables.
      // Otherwise it keeps its locks, or each further run could meet a newer version and more DDL.
      action = uses_cached_snapshot_ || !is_repeatable_
                   ? RepetitionPolicy::Action::kRepeatWithoutLocks
                   : RepetitionPolicy::Action::kRepeatWithLocks;
    } else {
      if (!may_miss_holder || attempt_.snapshot.AreTablesUnused(run.shared_read_table_ids)) {
        if (outcome.IsOk())
          CO_RETURN_IF_ERROR(co_await locks_.ReleaseUndoneLocks(first_command_id_));
        co_return true;
      }
      action = RepetitionPolicy::Action::kRepeatWithLocks;
    }
  }
  // The next run can lock other rows, so its snapshot may precede their holders too.
  may_share_run_ &= run.shared_read_table_ids.empty();
  confirmation_task_ = {};
  repetition_counter.Increment();
  // The next run takes its remaining locks after those that this one keeps.
  attempt_.has_overlapping_requests &= is_nested_;
  attempt_.has_overlapping_requests |= action == RepetitionPolicy::Action::kRepeatWithLocks;
  CO_RETURN_IF_ERROR(roll_back_(policy_.RecordRepetition(action)));
  locks_.MarkLocksUndone(first_command_id_);
  if (!run.lost_lock || !outcome.HasCode(sql_state::kDeadlockDetected)) co_return false;
  co_return !co_await WaitAfterDeadlock(*std::move(run.lost_lock));
}

Task<bool> ReadCommittedStatement::WaitAfterDeadlock(AwaitedLock lock) {
  RowReservations reservations(cluster_, context_);
  const Status status =
      co_await reservations.WaitForLock(attempt_.age, lock, policy_.RecordDeadlock());
  if (!has_earlier_locks_ || !status.HasCode(sql_state::kDeadlockDetected)) co_return true;
  context_.retry_policy.RecordContendedRow(std::move(lock.row));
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

bool ReadCommittedStatement::HasCatalogChanged() const {
  return cluster_.snapshots.GetCatalog()->version != attempt_.snapshot.GetCatalogVersion() ||
         cluster_.snapshots.GetBucketMap().version !=
             attempt_.snapshot.GetShared().bucket_map->version;
}

bool ReadCommittedStatement::HasUsedDefinitionChanged() const {
  return std::ranges::any_of(used_definitions_, [&](const auto& use) {
    return cluster_.snapshots.GetCatalog()->HasChangedSince(use.first, use.second);
  });
}

}  // namespace snapshard::coordinator
