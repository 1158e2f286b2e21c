#include "coordinator/transaction/row_reservations.h"

#include <algorithm>

#include "common/scoped_value.h"

namespace snapshard::coordinator {
namespace {

constexpr Duration kManagerCheckInterval = std::chrono::milliseconds(500);

}  // namespace

void RowReservations::AddRow(ContendedRow row) {
  std::erase_if(rows_, [&](const ContendedRow& other) {
    return other.group == row.group && other.key == row.key;
  });
  if (rows_.size() == kMaxRowCount) rows_.pop_back();
  rows_.insert(rows_.begin(), std::move(row));
}

void RowReservations::AddGroup(TransactionId age, GroupClient& client) {
  age_ = age;
  if (std::ranges::count(clients_, &client) == 0) clients_.push_back(&client);
  if (manager_check_timer_ != nullptr) return;
  manager_check_timer_ = cluster_.loop.CreateTimer([this] { ReleaseIfManagerIsUnreachable(); });
  manager_check_timer_->Start(kManagerCheckInterval);
}

void RowReservations::ReleaseIfManagerIsUnreachable() {
  if (cluster_.proxy.IsConnected()) return manager_check_timer_->Start(kManagerCheckInterval);
  if (pending_call_ != nullptr) {
    pending_call_->Complete(
        MakeError(sql_state::kSerializationFailure, "the transaction manager is unreachable"));
  }
  Release();
}

Task<Status> RowReservations::Acquire(TransactionId age, bool is_revocable) {
  std::erase_if(rows_, [&](const ContendedRow& row) {
    return row.group >= cluster_.snapshots.GetBucketMap().group_count;
  });
  for (size_t index = 0; index < rows_.size();) {
    GroupClient& client = *cluster_.groups.at(rows_[index].group);
    // Added first, so that a reservation that crosses a cancellation is released too.
    AddGroup(age, client);
    const LockMode mode =
        rows_[index].excludes_key_share ? LockMode::kUpdate : LockMode::kNoKeyUpdate;
    const Status status = co_await ReserveRow(client, {.age = age,
                                                       .key = rows_[index].key,
                                                       .is_revocable = is_revocable,
                                                       .may_wait = rows_[index].may_wait,
                                                       .mode = mode});
    if (status.IsOk()) {
      ++index;
      continue;
    }
    Release();
    if (status.HasCode(sql_state::kDeadlockDetected)) {
      AddRow(rows_[index]);  // The wait for the first row cannot be part of a cycle.
      index = 0;
    } else if (status.HasCode(sql_state::kSerializationFailure)) {
      break;  // A peer is unreachable. The next attempt finds out what holds the rows.
    } else {
      co_return status;
    }
  }
  co_return Status();
}

Task<Status> RowReservations::WaitForLock(TransactionId age, const AwaitedLock& lock,
                                          std::chrono::milliseconds timeout) {
  if (context_.lock_timeout.count() > 0) timeout = std::min(timeout, context_.lock_timeout);
  const ScopedValue lock_timeout(context_.lock_timeout, timeout);
  GroupClient& client = *cluster_.groups.at(lock.row.group);
  AddGroup(age, client);
  Status status = co_await ReserveRow(
      client, {.age = age, .key = lock.row.key, .is_revocable = true, .mode = lock.mode});
  Release();
  co_return status;
}

void RowReservations::Release() {
  for (GroupClient* client : clients_) {
    client->Send(data_protocol::ReleaseRows{age_});
  }
  clients_.clear();
  release_timer_.reset();
  manager_check_timer_.reset();
}

void RowReservations::ReleaseAfter(Duration delay) {
  release_timer_ = cluster_.loop.CreateTimer([this] { Release(); });
  release_timer_->Start(delay);
}

Task<Status> RowReservations::ReserveRow(GroupClient& client, data_protocol::ReserveRow message) {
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

}  // namespace snapshard::coordinator
