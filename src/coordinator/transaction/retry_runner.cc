#include "coordinator/transaction/retry_runner.h"

#include <algorithm>

#include "common/metrics.h"
#include "common/scoped_value.h"
#include "runtime/backoff.h"

namespace snapshard::coordinator {
namespace {

using session_protocol::LockState;
using Request = GlobalLockClient::Request;
using WaitKind = TransactionLocks::WaitKind;

constexpr Duration kMaxBackoff = std::chrono::milliseconds(500);
// A table that other clients lock in turn is never free.
constexpr Duration kMaxTotalBackoff = std::chrono::seconds(5);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);

Counter retry_counter("coordinator_retries_total", "Attempts that the coordinator repeated.");

Duration DrawDelay(EventLoop& loop, Duration max_delay) {
  return ComputeJitter(max_delay, loop.GenerateRandom());
}

}  // namespace

bool RetryRunner::CanRetry(const Status& error) const {
  const bool is_deadlocked_again = has_session_lock_deadlock_ && attempt_.failed_wait != nullptr &&
                                   attempt_.failed_wait->deadlocked_request;
  return IsConflict(error) && !attempt_.is_id_exposed && !commit_.IsDeciding() &&
         !is_deadlocked_again;
}

Task<Result<RetryPlan>> RetryRunner::EndAttempt() {
  CHECK(!attempt_.is_id_exposed && !commit_.IsDeciding());
  const AbortCause cause = attempt_.GetAbortCause();
  const size_t contended_row_count = retained_locks_.GetContendedRows().size();
  const RetryPlan plan =
      PlanRetry(attempt_, locks_.DescribeUse(), contended_row_count, cluster_.proxy.GetTableUses());
  // From the second row on, a routine's queries lock first, and find rows without a conflict.
  if (contended_row_count > 1) {
    for (ContendedRow& row : attempt_.changed_rows) retained_locks_.AddContendedRow(std::move(row));
  }
  conflicting_request_hash_.reset();
  if (attempt_.conflict) {
    retained_locks_.AddContendedRow(attempt_.conflict->row);
    conflicting_request_hash_ = attempt_.conflict->request_hash;
  }
  failed_wait_ = std::move(attempt_.failed_wait);

  missing_locks_ =
      retained_locks_.ApplyPlan(plan, locks_.GetHeldLocks(), locks_.TakeSessionLocks());
  // The abort would otherwise grant those locks to their waiters.
  if (!retained_locks_.AreGlobalLocksAnswered()) {
    const Request barrier(cluster_.locks, {});
    co_await WaitForAnswer(barrier);
  }
  commit_.AbortAttempt(/*reserves_rows=*/plan.InheritsRows());

  if (plan.delay > Duration::zero()) co_await Sleep(cluster_.loop, plan.delay);
  if (cause == AbortCause::kBlockedByTableLock) {
    CO_RETURN_IF_ERROR(co_await WaitForTableLocks(*failed_wait_));
  } else if (cause == AbortCause::kBlockedByAdvisoryLock) {
    co_await WaitForRowWaiters(failed_wait_->row_waiter_ids);
  }
  if (plan.rows == RowRetention::kContendedRows && missing_locks_.empty())
    CO_RETURN_IF_ERROR(co_await ReserveContendedRows());
  if (plan.max_random_delay > Duration::zero() && !retained_locks_.HasGlobalLocks())
    co_await Sleep(cluster_.loop, DrawDelay(cluster_.loop, plan.max_random_delay));
  locks_.RestartClock();
  retry_counter.Increment();
  co_return plan;
}

Task<Result<bool>> RetryRunner::PrepareAttempt() {
  has_session_lock_deadlock_ = false;
  if (const auto wait = std::move(failed_wait_); wait != nullptr && wait->deadlocked_request)
    has_session_lock_deadlock_ = co_await DetectSessionLockDeadlock(*wait->deadlocked_request);
  if (missing_locks_.empty()) co_return false;
  CO_RETURN_IF_ERROR(co_await AcquireGlobalLocks(std::exchange(missing_locks_, {})));
  if (attempt_.plan.rows == RowRetention::kContendedRows)
    CO_RETURN_IF_ERROR(co_await ReserveContendedRows());
  co_return true;
}

Task<Status> RetryRunner::ReserveContendedRows() {
  const Status status = co_await retained_locks_.ReserveContendedRows();
  // Only the statement that waits for the row reports a timeout, since it may have a handler.
  const bool is_timed_out = status.HasCode(sql_state::kLockNotAvailable);
  context_.timed_out_request_hash = is_timed_out ? conflicting_request_hash_ : std::nullopt;
  co_return is_timed_out ? Status() : status;
}

Task<Status> RetryRunner::AcquireGlobalLocks(std::vector<HeldLock> locks) {
  retained_locks_.HandleEvent(RetainedLocks::Event::kReacquisition);
  for (HeldLock& lock : locks) {
    lock.parameters.protects_all_reads = false;  // Its release must not outdate any snapshot.
    const ScopedValue lock_timeout(context_.lock_timeout, lock.lock_timeout);
    session_protocol::AcquireLock message{.request = lock.parameters,
                                          .transaction_id = attempt_.id,
                                          .snapshot_version = attempt_.scopes.GetVersion(),
                                          .obeys_queue_order = true};
    Result<std::unique_ptr<Request>> request = co_await locks_.SendRequest(std::move(message));
    if (request.GetStatus().HasCode(sql_state::kLockNotAvailable)) {
      locks_.RecordTimeout({lock.parameters.keys[0], lock.parameters.mode});
    } else {
      CO_RETURN_IF_ERROR(request.GetStatus());
    }
    // The attempt's own request reports a timeout, a refusal or a deadlock.
    if (!request.IsOk() || (*request)->GetStatus().state != LockState::kGranted) {
      retained_locks_.HandleEvent(RetainedLocks::Event::kReacquisition);
      co_return Status();
    }
    retained_locks_.AddGlobalLock(*std::move(request));
  }
  // The wait for these locks must not extend the next timeout.
  if (attempt_.plan.global_lock_timeout) locks_.RestartClock();
  retained_locks_.StartGlobalLockTimeout(attempt_.plan);
  co_return Status();
}

Task<Status> RetryRunner::WaitForTableLocks(const FailedLockWait& wait) {
  const TimePoint deadline = cluster_.loop.GetTime() + kMaxTotalBackoff;
  const auto is_done = [&] {
    return cluster_.loop.GetTime() >= deadline ||
           (!cluster_.locks.GetImplicitLocks().HasConflictingLock(*wait.table_request) &&
            std::ranges::all_of(wait.row_waiter_ids, [&](auto id) { return HasFinished(id); }));
  };
  while (wait.table_request) {
    co_await Sleep(cluster_.loop, DrawDelay(cluster_.loop, kMaxBackoff));
    if (is_done() || locks_.HasSessionLocks()) break;
    CO_RETURN_IF_ERROR(co_await PollUntil({*wait.table_request}, is_done));
  }
  // The table's holder may wait for a session-level lock, and the manager does not see this wait.
  if (locks_.HasSessionLocks()) co_return Status();
  co_return co_await locks_.WaitForTablesAfterAbort(wait.accesses);
}

Task<> RetryRunner::WaitForRowWaiters(std::vector<TransactionId> waiter_ids) {
  // They may need a session-level or retained lock, and the manager does not see this wait.
  if (locks_.HasSessionLocks()) co_return;
  retained_locks_.HandleEvent(RetainedLocks::Event::kRowWaiterWait);
  TimePoint progress_time = cluster_.loop.GetTime();
  const auto is_done = [&] {
    if (std::erase_if(waiter_ids, [&](TransactionId id) { return HasFinished(id); }) > 0)
      progress_time = cluster_.loop.GetTime();
    return waiter_ids.empty() || cluster_.loop.GetTime() - progress_time >= kMaxTotalBackoff;
  };
  // The advisory lock may be free by then, so the lock timeout only ends this wait.
  locks_.SetLockTimeoutSpent(
      (co_await PollUntil({}, is_done)).HasCode(sql_state::kLockNotAvailable));
}

Task<bool> RetryRunner::DetectSessionLockDeadlock(GlobalLockRequest request) {
  if (!locks_.HasSessionLocks() || retained_locks_.HasGlobalLocks()) co_return false;
  request.protects_all_reads = false;  // Its release must not outdate any snapshot.
  const Request probe(
      cluster_.locks,
      {.request = std::move(request), .transaction_id = attempt_.id, .obeys_queue_order = true});
  co_await WaitForAnswer(probe);
  co_return probe.GetStatus().state == LockState::kDeadlocked;
}

Task<Status> RetryRunner::PollUntil(std::vector<GlobalLockRequest> awaited_locks,
                                    absl::FunctionRef<bool()> is_done) {
  const std::unique_ptr<Timer> poll_timer = cluster_.loop.CreateTimer([&] {
    poll_timer->Start(kPollInterval);
    context_.progress.NotifyAll();
  });
  poll_timer->Start(kPollInterval);
  co_return co_await locks_.WaitUntil(std::move(awaited_locks), is_done, WaitKind::kAfterAbort);
}

Task<> RetryRunner::WaitForAnswer(const Request& request) {
  const TimePoint deadline = cluster_.loop.GetTime() + kMaxBackoff;
  std::ignore = co_await PollUntil(
      {}, [&] { return request.IsAnswered() || cluster_.loop.GetTime() >= deadline; });
}

}  // namespace snapshard::coordinator
