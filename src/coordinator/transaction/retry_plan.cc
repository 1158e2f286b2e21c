#include "coordinator/transaction/retry_plan.h"

#include <algorithm>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/contended_requests.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;
using enum AbortCause;

// A retry that retains nothing waits for a random time of up to this much per earlier retry.
constexpr Duration kRetryBackoffStep = 2ms;
constexpr Duration kMaxRetryBackoff = 100ms;
// A session repeats attempts for 20 s, so a longer backoff only delays its error.
constexpr Duration kMaxLossBackoff = 10s;
constexpr Duration kMinGlobalLockTimeout = 50ms;
// A retry that takes its table locks before its rows can abort the holders of those rows. So that
// follows only this many failures.
constexpr uint32_t kMaxFailureCountWithoutTableLocks = 3;

constexpr uint32_t kMinDdlConflictCount = 3;
constexpr Duration kMinCatalogLockTimeout = 100ms;
// Half of the time for which a session retries the DDL that yields.
constexpr Duration kMaxCatalogLockTimeout = 10s;

bool IsOrdered(const Attempt& attempt) {
  return std::ranges::any_of(attempt.participants, &Participant::IsOrdered);
}

// Whether another one-shot attempt at READ COMMITTED would probably have an outdated read too. A
// provisional snapshot fails a read that a confirmed one accepts if its table stays unused.
bool NeedsStatementSnapshots(const ScopeStack& scopes, const TableUseHistory& table_uses) {
  const StatementScope& scope = scopes.GetTop();
  return scopes.IsOneShot() && scopes.GetIsolation() == Isolation::kReadCommitted &&
         !scope.IsConfirmed() &&
         ((scopes.HasUnlockedRead() && !scopes.IsProvisional()) ||
          !AreTablesUnused(scope.reads.unlocked_table_ids, scope.GetVersion(), table_uses));
}

AttemptMode ChooseMode(const Attempt& failed, AbortCause cause, const TableUseHistory& table_uses) {
  if (failed.plan.mode == AttemptMode::kInteractive || cause == kContendedIncrement ||
      NeedsStatementSnapshots(failed.scopes, table_uses))
    return AttemptMode::kInteractive;
  if (failed.GetAbortCause() == kErrorInChain) return AttemptMode::kDryRun;
  if (cause == kLockInversion && failed.mode == AttemptMode::kKeepLocks)
    return AttemptMode::kKeepLocks;
  // The rows of an ordered attempt cannot be inherited. But one DDL commit fails every transaction
  // of a hot row, and if all their first retries kept their locks, they would commit one at a time.
  const bool keeps_locks =
      IsOrdered(failed) ? failed.id != failed.age && (failed.GetAbortCause() == kOutdatedCatalog ||
                                                      failed.scopes.GetTop().HasOutdatedRead())
                        : cause == kOutdatedCatalog;
  return keeps_locks ? AttemptMode::kKeepLocks : AttemptMode::kEarlyRelease;
}

// For a snapshot that has missed the previous holder of a global lock.
GlobalLockRetention ChooseLocksAfterMissedHolder(const Attempt& failed,
                                                 const GlobalLockUse& locks) {
  using enum GlobalLockRetention;
  const RetryHistory& history = failed.plan.history;
  const uint32_t earlier_count = history.CountAborts(kMissedLockHolder);
  const bool has_rows = !failed.participants.empty();
  // The retention would end at the same ROLLBACK TO.
  if (locks.rolled_back_lock_count > 0) return kNone;
  // An attempt that waits for rows while it holds later locks can abort the rows' holders, so that
  // is only the remedy for a repeated failure.
  if (locks.table_lock_count == 0) return has_rows && earlier_count == 0 ? kNone : kAdvisoryLocks;
  if (earlier_count == 0 || history.rolled_back_lock_count > 0) return kNone;
  if (!has_rows || earlier_count >= kMaxFailureCountWithoutTableLocks) return kAllLocks;
  return locks.advisory_lock_count > 0 ? kAdvisoryLocks : kNone;
}

GlobalLockRetention ChooseGlobalLocks(const Attempt& failed, AbortCause cause,
                                      const GlobalLockUse& locks, RowRetention rows) {
  using enum GlobalLockRetention;
  if (cause >= kGlobalDeadlock) return kNone;
  const GlobalLockRetention retention =
      cause == kMissedLockHolder ? ChooseLocksAfterMissedHolder(failed, locks) : kNone;
  if (retention != kNone) return retention;
  // The next attempt's request for any other lock would end the retention of these.
  if (locks.session_lock_count > 0) return kAdvisoryLocks;
  // A wait for a global lock releases the retained rows, so the locks before them are retained too.
  if (rows == RowRetention::kNone || locks.early_lock_count == 0 ||
      locks.rolled_back_lock_count > 0)
    return kNone;
  if (rows != RowRetention::kContendedRows)
    return locks.table_lock_count == 0 && failed.scopes.IsOneShot() ? kAdvisoryLocksBeforeRows
                                                                    : kNone;
  if (locks.table_lock_count == 0) return kAdvisoryLocksBeforeRows;
  return failed.plan.history.retry_count >= kMaxFailureCountWithoutTableLocks ? kLocksBeforeRows
                                                                              : kNone;
}

}  // namespace

RetryPlan PlanRetry(const Attempt& failed, const GlobalLockUse& locks, size_t contended_row_count,
                    const TableUseHistory& table_uses) {
  const StatementScope& scope = failed.scopes.GetTop();
  AbortCause cause = failed.GetAbortCause();
  RetryPlan plan{.history = failed.plan.history};
  RetryHistory& history = plan.history;
  ++history.retry_count;
  ++history.abort_counts[static_cast<size_t>(cause)];
  history.rolled_back_lock_count += locks.rolled_back_lock_count;
  if (!AreTablesUnused(scope.reads.validated_table_ids, scope.GetVersion(), table_uses))
    ++history.used_table_count;

  history.lock_order = std::max(history.lock_order, failed.required_lock_order);
  const bool would_invert_locks = scope.HasOutdatedRead() && WouldReserveInvertedRows(failed);
  if (would_invert_locks) cause = std::max(cause, kLockInversion);
  // The victim of a deadlock must not close the same cycle with parallel requests again.
  if (would_invert_locks || (failed.conflict && failed.has_overlapping_requests))
    history.lock_order = std::max(history.lock_order, LockOrder::kSequentialClaims);
  plan.mode = ChooseMode(failed, cause, table_uses);

  // The victim of a deadlock must release its rows, as must an attempt whose successor waits.
  const bool may_inherit = cause < kErrorInChain && !failed.conflict && !failed.loss_backoff;
  const RowRetention inherited_rows =
      MayHaveSkippedRows(failed) ? RowRetention::kSomeLockedRows : RowRetention::kLockedRows;
  if (may_inherit && (scope.HasOutdatedRead() || cause == kOutdatedCatalog)) {
    plan.rows = inherited_rows;
  } else if (failed.conflict || (cause == kRejectedCommit && contended_row_count > 1)) {
    plan.rows = RowRetention::kContendedRows;
  }

  plan.global_locks = ChooseGlobalLocks(failed, cause, locks, plan.rows);
  const bool retains_late_locks =
      !failed.participants.empty() &&
      (plan.global_locks == GlobalLockRetention::kAllLocks ||
       (plan.global_locks == GlobalLockRetention::kAdvisoryLocks && locks.late_lock_count > 0));
  if (retains_late_locks) {
    plan.global_lock_timeout = kMinGlobalLockTimeout + 2 * locks.time_to_last_request;
    // Without the rows, the next attempt would reverse the order of its locks.
    if (may_inherit && cause == kMissedLockHolder &&
        plan.global_locks == GlobalLockRetention::kAdvisoryLocks)
      plan.rows = inherited_rows;
  }

  if (locks.ddl_conflict_duration && ++history.ddl_conflict_count >= kMinDdlConflictCount) {
    plan.catalog_lock_timeout =
        std::min(kMinCatalogLockTimeout + 2 * *locks.ddl_conflict_duration, kMaxCatalogLockTimeout);
  }

  plan.lock_order = plan.rows == RowRetention::kLockedRows ? ChooseOrderWithInheritedRows(failed)
                                                           : history.lock_order;
  plan.delay = std::min(failed.loss_backoff.value_or(Duration::zero()), kMaxLossBackoff);
  if (plan.rows == RowRetention::kNone && cause != kErrorInChain && !IsChangeOfStrategy(cause)) {
    plan.max_random_delay =
        std::min<Duration>(kRetryBackoffStep * failed.plan.history.retry_count, kMaxRetryBackoff);
  }
  return plan;
}

}  // namespace snapshard::coordinator
