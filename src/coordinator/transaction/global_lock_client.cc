#include "coordinator/transaction/global_lock_client.h"

#include <set>

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {
namespace {

using session_protocol::LockOperation;
using session_protocol::LockOperationId;
using session_protocol::LockState;

// PostgreSQL's default deadlock_timeout.
constexpr Duration kDetectionInterval = std::chrono::seconds(1);

}  // namespace

GlobalLockClient::Request::Request(GlobalLockClient& client, session_protocol::AcquireLock lock)
    : client_(client), id_(client.Send(std::move(lock))) {
  client_.requests_[id_] = this;
}

void GlobalLockClient::Request::SendRelease() {
  if (client_.requests_.erase(id_) > 0) client_.Send(session_protocol::ReleaseLock{id_});
}

Task<> GlobalLockClient::Request::Release() {
  SendRelease();
  const LockOperationId release_id = client_.last_sent_id_;
  while (client_.last_applied_id_ < release_id) co_await client_.view_changed_.Wait();
}

session_protocol::LockStatus GlobalLockClient::Request::GetStatus() const {
  if (!client_.requests_.contains(id_)) return {LockState::kRefused};
  if (client_.last_applied_id_ < id_) return {LockState::kQueued};
  const auto status = client_.statuses_.find(id_);
  return status == client_.statuses_.end() ? session_protocol::LockStatus() : status->second;
}

GlobalLockClient::GlobalLockClient(EventLoop& loop, TransactionService& service,
                                   Function<void(LockOperation)> send)
    : loop_(loop),
      service_(service),
      send_(std::move(send)),
      implicit_locks_([this](session_protocol::AcknowledgeLock action) { Send(action); }),
      view_changed_(loop),
      detection_task_(DetectBlockedRowsPeriodically()) {
  detection_task_.Start();
}

LockOperationId GlobalLockClient::Send(decltype(LockOperation::action) action) {
  send_({++last_sent_id_, std::move(action)});
  return last_sent_id_;
}

void GlobalLockClient::HandleView(session_protocol::LockView view) {
  // A new session reports 0 until its first operation.
  last_applied_id_ = std::max(last_applied_id_, view.last_operation_id);
  statuses_ = std::move(view.statuses);
  implicit_locks_.SetTableLocks(std::move(view.table_locks), view.version);
  view_changed_.NotifyAll();
  for (Waiters* waiters : {&old_waiters_, &new_waiters_}) {
    for (const Waiter& waiter : *waiters) waiter.progress->NotifyAll();
  }
}

void GlobalLockClient::HandleSessionExpiry() {
  while (!requests_.empty()) {
    Request& request = *requests_.extract(requests_.begin()).mapped();
    if (request.on_loss) request.on_loss();
  }
  HandleView({.last_operation_id = last_sent_id_});
}

Task<> GlobalLockClient::DetectBlockedRowsPeriodically() {
  while (true) {
    old_waiters_.splice(old_waiters_.end(), new_waiters_);
    co_await Sleep(loop_, kDetectionInterval);
    std::set<GroupId> groups;
    for (const Waiter& waiter : old_waiters_) {
      if (waiter.attempt == nullptr) continue;
      for (const Participant& participant : waiter.attempt->participants) {
        groups.insert(participant.client->GetRoute().group);
      }
    }
    std::set<TransactionId> blocking_ids;
    for (const GroupId group : groups) {
      const Result<GroupActivity> activity = co_await service_.GetGroupActivity(group);
      if (!activity.IsOk()) continue;  // Its locks are lost with its primary.
      for (const auto& wait : activity->lock_waits) blocking_ids.insert(wait.holder_id);
    }
    for (Waiter& waiter : old_waiters_) {
      waiter.is_blocking_row =
          waiter.attempt != nullptr && blocking_ids.contains(waiter.attempt->start.id);
      if (waiter.is_blocking_row) waiter.progress->NotifyAll();
    }
  }
}

}  // namespace snapshard::coordinator
