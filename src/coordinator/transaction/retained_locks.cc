#include "coordinator/transaction/retained_locks.h"

#include <algorithm>

#include "common/scoped_value.h"

namespace snapshard::coordinator {
namespace {

constexpr Duration kManagerCheckInterval = std::chrono::milliseconds(500);
// A client's retry may not touch the contended rows again. So it waits no longer than this for
// one, and keeps an unused reservation no longer.
constexpr std::chrono::milliseconds kGuessedRowTimeout{1000};

LockName GetName(const GlobalLockRequest& request) { return {request.keys[0], request.mode}; }

data_protocol::ReserveRow BuildReservation(TransactionId age, const ContendedRow& row,
                                           bool is_revocable) {
  return {.age = age,
          .key = row.key,
          .is_revocable = is_revocable,
          .may_wait = row.may_wait,
          .mode = row.excludes_key_share ? LockMode::kUpdate : LockMode::kNoKeyUpdate};
}

}  // namespace

void RetainedLocks::AddContendedRow(ContendedRow row) {
  std::erase_if(contended_rows_, [&](const ContendedRow& other) {
    return other.group == row.group && other.key == row.key;
  });
  if (contended_rows_.size() == kMaxRowCount) contended_rows_.pop_back();
  contended_rows_.insert(contended_rows_.begin(), std::move(row));
}

void RetainedLocks::AddGroup(GroupClient& client) {
  if (std::ranges::count(clients_, &client) == 0) clients_.push_back(&client);
  if (manager_check_timer_ != nullptr) return;
  manager_check_timer_ = cluster_.loop.CreateTimer([this] { ReleaseIfManagerIsUnreachable(); });
  manager_check_timer_->Start(kManagerCheckInterval);
}

void RetainedLocks::ReleaseIfManagerIsUnreachable() {
  if (cluster_.proxy.IsConnected()) return manager_check_timer_->Start(kManagerCheckInterval);
  if (pending_call_ != nullptr) {
    pending_call_->Complete(
        MakeError(sql_state::kSerializationFailure, "the transaction manager is unreachable"));
  }
  ReleaseRows();
}

Task<Status> RetainedLocks::ReserveRows(bool is_revocable) {
  std::erase_if(contended_rows_, [&](const ContendedRow& row) {
    return row.group >= cluster_.snapshots.GetBucketMap().group_count;
  });
  for (size_t index = 0; index < contended_rows_.size();) {
    GroupClient& client = *cluster_.groups.at(contended_rows_[index].group);
    // Added first, so that a reservation that crosses a cancellation is released too.
    AddGroup(client);
    const Status status =
        co_await ReserveRow(client, BuildReservation(age_, contended_rows_[index], is_revocable));
    if (status.IsOk()) {
      ++index;
      continue;
    }
    ReleaseRows();
    if (status.HasCode(sql_state::kDeadlockDetected)) {
      AddContendedRow(
          contended_rows_[index]);  // The wait for the first row cannot be part of a cycle.
      index = 0;
    } else if (status.HasCode(sql_state::kSerializationFailure)) {
      break;  // A peer is unreachable. The next attempt finds out what holds the rows.
    } else {
      co_return status;
    }
  }
  co_return Status();
}

Task<> RetainedLocks::ReserveGuessedRows(std::chrono::milliseconds lock_timeout) {
  const ScopedValue timeout(context_.lock_timeout, lock_timeout.count() > 0
                                                       ? std::min(lock_timeout, kGuessedRowTimeout)
                                                       : kGuessedRowTimeout);
  // After a failure the attempt runs without reservations.
  std::ignore = co_await ReserveRows(/*is_revocable=*/true);
  StartGuessedRowTimeout();
}

void RetainedLocks::StartTrialReservation() {
  CHECK_EQ(contended_rows_.size(), 1U);
  GroupClient& client = *cluster_.groups.at(contended_rows_[0].group);
  AddGroup(client);
  data_protocol::ReserveRow message =
      BuildReservation(age_, contended_rows_[0], /*is_revocable=*/true);
  message.may_wait = false;
  trial_ = std::make_unique<ControlCall>(client, message, context_);
  StartGuessedRowTimeout();
}

Task<SnapshotVersion> RetainedLocks::WaitForTrialReservation() {
  if (trial_ == nullptr || !(co_await trial_->Wait()).IsOk()) co_return 0;
  const SnapshotVersion version = trial_->GetRequiredVersion();
  if (version > 0) trial_.reset();
  co_return version;
}

Task<Status> RetainedLocks::WaitForRow(const AwaitedLock& lock, std::chrono::milliseconds timeout) {
  if (context_.lock_timeout.count() > 0) timeout = std::min(timeout, context_.lock_timeout);
  const ScopedValue lock_timeout(context_.lock_timeout, timeout);
  GroupClient& client = *cluster_.groups.at(lock.row.group);
  AddGroup(client);
  Status status = co_await ReserveRow(
      client, {.age = age_, .key = lock.row.key, .is_revocable = true, .mode = lock.mode});
  ReleaseRows();
  co_return status;
}

void RetainedLocks::ReleaseRows() {
  if (trial_ != nullptr) {
    trial_->Complete(MakeError(sql_state::kQueryCanceled, "the reservation has been released"));
  }
  for (GroupClient* client : clients_) {
    client->Send(data_protocol::ReleaseRows{age_});
  }
  clients_.clear();
  guessed_row_timer_.reset();
  manager_check_timer_.reset();
}

void RetainedLocks::StartGuessedRowTimeout() {
  guessed_row_timer_ = cluster_.loop.CreateTimer([this] { ReleaseRows(); });
  guessed_row_timer_->Start(kGuessedRowTimeout);
}

Task<Status> RetainedLocks::ReserveRow(GroupClient& client, data_protocol::ReserveRow message) {
  ControlCall call(client, message, context_);
  const ScopedValue pending_call(pending_call_, &call);
  const ScopedValue reserving_client(context_.reserving_client, &client);
  const auto timer = cluster_.loop.CreateTimer([&] {
    call.Complete(
        MakeError(sql_state::kLockNotAvailable, "canceling statement due to lock timeout"));
  });
  if (context_.lock_timeout.count() > 0) timer->Start(context_.lock_timeout);
  const TimePoint start_time = cluster_.loop.GetTime();
  Status status = co_await call.Wait();
  context_.wait_times.lock += cluster_.loop.GetTime() - start_time;
  co_return status;
}

std::vector<HeldLock> RetainedLocks::ApplyPlan(
    const RetryPlan& plan, std::span<const HeldLock> locks,
    std::vector<std::unique_ptr<Request>> session_locks) {
  using enum GlobalLockRetention;
  if (!plan.InheritsRows()) ReleaseRows();
  guessed_row_timer_.reset();  // The next attempt is certain.
  std::vector<HeldLock> missing_locks;
  if (plan.global_locks == kNone) return missing_locks;
  // The locks that the failed attempt has not requested yet keep their timeout.
  if (global_locks_.empty()) global_lock_timer_.reset();
  const bool includes_late_locks =
      plan.global_locks == kAdvisoryLocks || plan.global_locks == kAllLocks;
  for (const HeldLock& lock : locks) {
    if (!includes_late_locks && !lock.precedes_row_locks) continue;
    if (plan.global_locks >= kLocksBeforeRows) {
      missing_locks.push_back({.parameters = lock.parameters, .lock_timeout = lock.lock_timeout});
    } else if (!IsTableLock(lock.parameters) && !global_locks_.contains(GetName(lock.parameters))) {
      AddGlobalLock(std::make_unique<Request>(cluster_.locks,
                                              session_protocol::AcquireLock{lock.parameters}));
    }
  }
  for (std::unique_ptr<Request>& request : session_locks) AddGlobalLock(std::move(request));
  if (missing_locks.empty()) StartGlobalLockTimeout(plan);
  return missing_locks;
}

void RetainedLocks::AddGlobalLock(std::unique_ptr<Request> request) {
  const LockName name = GetName(request->GetLock().request);
  global_locks_[name] = std::move(request);
}

bool RetainedLocks::AreGlobalLocksAnswered() const {
  return std::ranges::all_of(global_locks_,
                             [](const auto& entry) { return entry.second->IsAnswered(); });
}

void RetainedLocks::ReleaseGlobalLocks() {
  global_locks_.clear();
  global_lock_timer_.reset();
}

void RetainedLocks::StartGlobalLockTimeout(const RetryPlan& plan) {
  if (!plan.global_lock_timeout) return;
  global_lock_timer_ = cluster_.loop.CreateTimer([this] { ReleaseGlobalLocks(); });
  global_lock_timer_->Start(*plan.global_lock_timeout);
}

void RetainedLocks::RetainCatalogLock(std::unique_ptr<Request> request, Duration timeout) {
  catalog_lock_ = std::move(request);
  catalog_lock_timer_ = cluster_.loop.CreateTimer([this] { catalog_lock_.reset(); });
  catalog_lock_timer_->Start(timeout);
}

bool RetainedLocks::MayOutlastRequest(const GlobalLockRequest& request) const {
  return IsTableLock(request) && global_lock_timer_ != nullptr;
}

void RetainedLocks::HandleEvent(Event event) {
  switch (event) {
    case Event::kClientWait:
    case Event::kSavepointRollback:
      // A client's retry is interactive, and its rows have their own timeout.
      if (guessed_row_timer_ == nullptr) ReleaseRows();
      return ReleaseGlobalLocks();
    case Event::kRoutineRollback:  // The statement may need the rows again.
    case Event::kTableLockWait:
    case Event::kRowWaiterWait:
    case Event::kReacquisition:
      return ReleaseGlobalLocks();
    case Event::kStatementRelease:  // Its deadlock can pass through a reserved row.
    case Event::kDeadlockProbe:
    case Event::kTableCheck:  // The holder of a global lock may need a reserved row.
    case Event::kTransactionEnd:
      return ReleaseRows();
  }
}

void RetainedLocks::HandleLockRequest(const GlobalLockRequest& request) {
  if (!request.keys.empty() && !global_locks_.contains(GetName(request)) &&
      !MayOutlastRequest(request))
    ReleaseGlobalLocks();
}

void RetainedLocks::HandleLockWait(const GlobalLockRequest& request) {
  ReleaseRows();
  if (MayOutlastRequest(request)) ReleaseGlobalLocks();
}

void RetainedLocks::HandleLockGrant(const GlobalLockRequest& request) {
  for (const GlobalLockKey& key : request.keys) global_locks_.erase({key, request.mode});
}

void RetainedLocks::HandleAttemptEnd() {
  catalog_lock_.reset();
  std::erase_if(global_locks_, [](const auto& entry) {
    return entry.second->GetLock().transaction_id != kInvalidTransactionId;
  });
}

}  // namespace snapshard::coordinator
