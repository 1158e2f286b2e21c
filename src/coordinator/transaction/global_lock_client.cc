#include "coordinator/transaction/global_lock_client.h"

#include <set>

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {
namespace {

// A table lock blocks no new writers while it awaits one that has been idle for this long.
constexpr Duration kMaxIdleTime = std::chrono::seconds(8);
constexpr Duration kIdleCheckInterval = std::chrono::milliseconds(100);
// No session has it, so none waits for the release of temporary IDs.
constexpr uint32_t kTemporaryIdClientId = UINT32_MAX;

}  // namespace

using session_protocol::LockOperation;
using session_protocol::LockOperationId;
using session_protocol::LockState;

GlobalLockClient::Request::Request(GlobalLockClient& client, session_protocol::AcquireLock lock)
    : client_(client), lock_(std::move(lock)), id_(client.Send(lock_)) {
  client_.request_ids_by_client_.emplace(lock_.request.client_id, id_);
  client_.requests_[id_] = this;
  client_.key_count_ += lock_.request.keys.size();
}

GlobalLockClient::Request::~Request() {
  SendRelease();
  if (client_.requests_.erase(id_) > 0) client_.key_count_ -= lock_.request.keys.size();
  client_.request_ids_by_client_.erase({lock_.request.client_id, id_});
}

void GlobalLockClient::Request::SendRelease() {
  if (!client_.requests_.contains(id_) || std::exchange(is_release_sent_, true)) return;
  const LockOperationId release_id =
      client_.Send(session_protocol::ReleaseLock{.lock_id = id_, .is_unused = !is_used});
  if (!lock_.request.keys.empty())
    client_.pending_release_ids_[lock_.request.client_id] = release_id;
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
      waiter_added_(loop),
      idle_timer_(loop.CreateTimer([this] { DetectIdleHolders(); })),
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
  std::erase_if(pending_release_ids_,
                [&](const auto& entry) { return entry.second <= last_applied_id_; });
  statuses_ = std::move(view.statuses);
  implicit_locks_.SetTableLocks(std::move(view.table_locks), view.version, loop_.GetTime());
  DetectIdleHolders();
  view_changed_.NotifyAll();
  for (const Waiter& waiter : waiters_) waiter.progress->NotifyAll();
}

void GlobalLockClient::DetectIdleHolders() {
  if (implicit_locks_.RefuseLocksOfIdleHolders(loop_.GetTime() - kMaxIdleTime))
    idle_timer_->Start(kIdleCheckInterval);
}

std::vector<GlobalLockDescription> GlobalLockClient::ListOtherLocks(
    uint32_t client_id, TransactionId transaction_id) const {
  std::vector<GlobalLockDescription> locks;
  for (auto entry = request_ids_by_client_.lower_bound({client_id, 0});
       entry != request_ids_by_client_.end() && entry->first == client_id; ++entry) {
    const Request& request = *requests_.at(entry->second);
    const session_protocol::AcquireLock& lock = request.GetLock();
    if (lock.transaction_id == transaction_id || lock.transaction_id == kInvalidTransactionId)
      continue;
    const bool is_granted = request.GetStatus().state == LockState::kGranted;
    for (const GlobalLockKey& key : lock.request.keys)
      locks.push_back({key, lock.request.mode, is_granted});
  }
  return locks;
}

void GlobalLockClient::AddWaiter(Waiter& waiter) {
  waiter.check_time = loop_.GetTime() + waiter.check_interval;
  waiters_.push_back(waiter);
  waiter_added_.NotifyAll();
}

Task<Result<std::unique_ptr<SessionLock>>> GlobalLockClient::TryLockTemporaryIds(
    ObjectId first_id, uint32_t id_count, Function<void()> on_loss) {
  // The other half remains for table locks and advisory locks.
  if (requests_.size() >= kMaxRequestCount / 2 || key_count_ + id_count > kMaxKeyCount / 2) {
    co_return MakeError(sql_state::kOutOfMemory,
                        "the sessions of one event loop can have at most {} temporary tables and "
                        "locks, with {} IDs",
                        kMaxRequestCount / 2, kMaxKeyCount / 2);
  }
  session_protocol::AcquireLock lock{
      .request = {.client_id = kTemporaryIdClientId, .is_nowait = true},
      .snapshot_version = UINT64_MAX};
  for (ObjectId id = first_id; id < first_id + id_count; ++id)
    lock.request.keys.push_back({GlobalLockKey::Kind::kTemporaryId, id});
  auto request = std::make_unique<Request>(*this, std::move(lock));
  while (request->GetStatus().state < LockState::kGranted) co_await view_changed_.Wait();
  if (request->GetStatus().state != LockState::kGranted) co_return nullptr;
  request->on_loss = std::move(on_loss);
  co_return std::move(request);
}

Task<bool> GlobalLockClient::WaitForLockReleases(uint32_t client_id, Duration timeout) {
  if (!pending_release_ids_.contains(client_id)) co_return true;
  bool is_timed_out = false;
  const auto timer = loop_.CreateTimer([&] {
    is_timed_out = true;
    view_changed_.NotifyAll();
  });
  timer->Start(timeout);
  while (pending_release_ids_.contains(client_id) && !is_timed_out) co_await view_changed_.Wait();
  co_return !pending_release_ids_.contains(client_id);
}

void GlobalLockClient::HandleSessionExpiry() {
  implicit_locks_.HandleSessionExpiry();
  request_ids_by_client_.clear();
  while (!requests_.empty()) {
    Request& request = *requests_.extract(requests_.begin()).mapped();
    key_count_ -= request.GetLock().request.keys.size();
    if (request.on_loss) request.on_loss();
  }
  HandleView({.last_operation_id = last_sent_id_});
}

Task<> GlobalLockClient::DetectBlockedRowsPeriodically() {
  while (true) {
    while (waiters_.empty()) co_await waiter_added_.Wait();
    co_await Sleep(loop_, kMinCheckInterval);
    const auto is_due = [now = loop_.GetTime()](const Waiter& waiter) {
      return waiter.attempt != nullptr && waiter.check_time <= now;
    };
    std::set<GroupId> groups;
    for (const Waiter& waiter : waiters_) {
      if (!is_due(waiter)) continue;
      for (const Participant& participant : waiter.attempt->participants) {
        groups.insert(participant.client->GetRoute().group);
      }
    }
    std::set<TransactionId> blocking_ids;
    std::map<TransactionId, std::vector<TransactionId>> waiter_ids;  // By holder.
    for (const GroupId group : groups) {
      const Result<GroupActivity> activity = co_await service_.GetGroupActivity(group);
      if (!activity.IsOk()) continue;  // Its locks are lost with its primary.
      blocking_ids.insert(activity->blocker_ids.begin(), activity->blocker_ids.end());
      for (const auto& wait : activity->lock_waits)
        waiter_ids[wait.holder_id].push_back(wait.waiter_id);
    }
    for (Waiter& waiter : waiters_) {
      if (!is_due(waiter)) continue;
      waiter.check_interval = std::min(2 * waiter.check_interval, kMaxCheckInterval);
      waiter.check_time = loop_.GetTime() + waiter.check_interval;
      waiter.is_blocking_row = blocking_ids.contains(waiter.attempt->id);
      waiter.row_waiter_ids = waiter_ids[waiter.attempt->id];
      if (waiter.is_blocking_row) waiter.progress->NotifyAll();
    }
  }
}

}  // namespace snapshard::coordinator
