#pragma once

#include <boost/intrusive/list.hpp>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "coordinator/transaction/implicit_locks.h"
#include "runtime/event_loop.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

struct Attempt;

// One event loop's side of the manager's table locks and advisory locks. It outlives its requests
// and waiters.
class GlobalLockClient {
 public:
  // The most requests that one loop has at the manager, granted or not.
  static constexpr size_t kMaxRequestCount = 16384;
  // Of all those requests together. It bounds a loop's part of a LockView, which is one message.
  static constexpr size_t kMaxKeyCount = 262144;

  // Exists at the manager until it is destroyed, or the manager session expires.
  class Request final : public SessionLock {
   public:
    Request(GlobalLockClient& client, session_protocol::AcquireLock lock);
    Request(const Request&) = delete;
    ~Request() override;

    Task<> Release() override;
    void MarkUnused() { client_.Send(session_protocol::MarkLockUnused{id_}); }
    // kQueued until the manager has answered, and kRefused after the expiry of the session.
    session_protocol::LockStatus GetStatus() const;
    bool IsAnswered() const { return client_.last_applied_id_ >= id_; }
    const session_protocol::AcquireLock& GetLock() const { return lock_; }

    // Called on that expiry, before any transaction can begin under the next session, and also
    // during Release().
    Function<void()> on_loss;
    bool is_used = false;  // The client has been given the lock.

   private:
    void SendRelease();

    GlobalLockClient& client_;
    const session_protocol::AcquireLock lock_;
    session_protocol::LockOperationId id_;
    bool is_release_sent_ = false;
  };

  static constexpr Duration kMinCheckInterval = std::chrono::milliseconds(20);
  // PostgreSQL's default deadlock_timeout.
  static constexpr Duration kMaxCheckInterval = std::chrono::seconds(1);

  // A transaction that waits for a global lock.
  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Condition* progress = nullptr;  // Notified when a lock or `is_blocking_row` has changed.
    // Null if it holds no row locks. Its participants can grow during the wait, since a request is
    // queued while its group has no primary.
    const Attempt* attempt = nullptr;
    // The time until the next check of `is_blocking_row`. It doubles up to kMaxCheckInterval.
    Duration check_interval = kMaxCheckInterval;
    TimePoint check_time;
    // Another transaction waits for one of its rows. Neither the manager nor a data node can tell
    // whether that is a deadlock.
    bool is_blocking_row = false;
    std::vector<TransactionId> row_waiter_ids;  // Those whose first blocker it is.
  };

  // `send` adds an operation to the next batch.
  GlobalLockClient(EventLoop& loop, TransactionService& service,
                   Function<void(session_protocol::LockOperation)> send);

  ImplicitLocks& GetImplicitLocks() { return implicit_locks_; }
  size_t GetRequestCount() const { return requests_.size(); }
  size_t GetKeyCount() const { return key_count_; }
  // The locks that `client_id` holds or awaits in transactions other than `transaction_id`.
  std::vector<GlobalLockDescription> ListOtherLocks(uint32_t client_id,
                                                    TransactionId transaction_id) const;
  void AddWaiter(Waiter& waiter);
  // These two are as in TransactionService.
  Task<Result<std::unique_ptr<SessionLock>>> TryLockTemporaryIds(ObjectId first_id,
                                                                 uint32_t id_count,
                                                                 Function<void()> on_loss);
  Task<bool> WaitForLockReleases(uint32_t client_id, Duration timeout);
  bool HasPendingRelease(uint32_t client_id) const {
    return pending_release_ids_.contains(client_id);
  }

  void HandleView(session_protocol::LockView view);
  // Requires: no operation that was sent so far reaches the next session.
  void HandleSessionExpiry();

 private:
  using Waiters = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  session_protocol::LockOperationId Send(decltype(session_protocol::LockOperation::action) action);
  Task<> DetectBlockedRowsPeriodically();
  void DetectIdleHolders();

  EventLoop& loop_;
  TransactionService& service_;
  Function<void(session_protocol::LockOperation)> send_;
  ImplicitLocks implicit_locks_;
  session_protocol::LockOperationId last_sent_id_ = 0;
  session_protocol::LockOperationId last_applied_id_ = 0;
  std::map<session_protocol::LockOperationId, session_protocol::LockStatus> statuses_;
  std::map<session_protocol::LockOperationId, Request*> requests_;
  size_t key_count_ = 0;  // Of `requests_`.
  std::set<std::pair<uint32_t, session_protocol::LockOperationId>> request_ids_by_client_;
  // The last release of each client, until the manager has applied it.
  std::map<uint32_t, session_protocol::LockOperationId> pending_release_ids_;
  Condition view_changed_;
  Waiters waiters_;
  Condition waiter_added_;
  std::unique_ptr<Timer> idle_timer_;
  Task<> detection_task_;
};

}  // namespace snapshard::coordinator
