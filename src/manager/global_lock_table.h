#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "common/codec.h"
#include "manager/catalog_state.h"
#include "manager/command.h"

namespace snapshard::manager {

// The replicated table locks and advisory locks.
//
// A request waits for the conflicting holders. Until a request waits for a lock of its client, it
// also waits for the conflicting requests before it. So every deadlock consists of waits for
// holders, and one request of the cycle is refused.
//
// The reports of implicit locks serve to find those deadlocks. New writers can add them without
// end, so they do not delay the announcement that stops such writers.
class GlobalLockTable {
 public:
  // The rest of the manager's state, during one call.
  struct Context {
    SnapshotVersion version = 0;  // The latest one that may include a finished transaction.
    const CatalogState& catalog;
    absl::FunctionRef<std::set<SessionId>()> list_live_sessions;
  };

  bool IsEmpty() const { return entries_.empty(); }

  void Apply(SessionId session_id, const session_protocol::LockOperation& operation,
             bool is_transaction_finished, const Context& context);
  void ReleaseTransactionLocks(TransactionId transaction_id, const Context& context);
  // Undoes MarkLockUnused.
  void RecordCommitRequest(TransactionId transaction_id);
  void RemoveSession(SessionId session_id, const Context& context);
  // Follows each of the calls above, in the same step.
  std::vector<ObjectId> TakeReleasedTemporaryIds() {
    return std::exchange(released_temporary_ids_, {});
  }

  // Whether another transaction holds a lock that excludes every use of one of the commit's tables.
  bool IsExcluded(const session_protocol::Commit& commit) const;

  // Returns the sessions whose lock or acknowledgement is awaited by a session that satisfies
  // `is_selected`. Of several holders of one key, only the first counts.
  std::set<SessionId> ListBlockingSessions(absl::FunctionRef<bool(SessionId)> is_selected) const;

  session_protocol::LockView BuildView(SessionId session_id) const;
  // These increase when any view, or that of the session, has changed. They are not replicated.
  uint64_t GetRevision() const { return revision_; }
  uint64_t GetRevision(SessionId session_id) const;

  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);

 private:
  using LockSerial = session_protocol::LockSerial;
  using LockState = session_protocol::LockState;
  using Client = std::pair<SessionId, uint32_t>;
  template <typename Key>
  using Index = std::map<Key, std::set<LockSerial>>;
  using LockIndex = Index<std::pair<GlobalLockKey, GlobalLockMode>>;

  struct Entry {
    SessionId session_id = 0;
    session_protocol::LockOperationId id = 0;
    session_protocol::AcquireLock lock;
    session_protocol::LockStatus status;
    std::set<SessionId> unacknowledged_session_ids;
    bool is_unused = false;
    uint32_t bypass_count = 0;  // See RecordBypass().

    Client GetClient() const { return {session_id, lock.request.client_id}; }
    bool ConflictsWithImplicitLocks() const;
    // An announced or draining request counts as a holder toward other requests.
    bool IsHolder() const {
      return status.state > LockState::kQueued && status.state <= LockState::kGranted;
    }

    SNAPSHARD_FIELDS(session_id, id, lock, status, unacknowledged_session_ids)
    SNAPSHARD_ADDED_FIELDS(is_unused, AddedIn<5>(bypass_count))
  };

  // The recent releases of locks with `protects_all_reads`, in two generations of bounded size.
  class ReleaseHistory {
   public:
    void Add(const GlobalLockKey& key, const Entry& entry, SnapshotVersion version);
    // An upper bound on the version of the last release that conflicts with `entry`.
    SnapshotVersion GetLastVersion(const GlobalLockKey& key, const Entry& entry) const;

   private:
    using Generation =
        std::map<std::pair<GlobalLockKey, GlobalLockMode>, std::pair<SnapshotVersion, Client>>;

    Generation current_;
    Generation previous_;
    SnapshotVersion previous_end_version_ = 0;
    SnapshotVersion forgotten_version_ = 0;

   public:
    SNAPSHARD_FIELDS(current_, previous_, previous_end_version_, forgotten_version_)
  };

  void Acquire(Entry entry, const Context& context);
  void Acknowledge(LockSerial serial, SessionId session_id, const Context& context);
  void Release(LockSerial serial, const Context& context, bool is_unused = false);
  void Refuse(LockSerial serial, LockState state, const Context& context);
  void RestartAnnouncement(LockSerial serial, const Context& context);
  void AdvanceQueues(const Entry& removed_entry, const Context& context);
  // Adds a superset of the queued requests for `key` in `mode` that need not wait.
  void CollectCandidates(const GlobalLockKey& key, GlobalLockMode mode,
                         std::set<LockSerial>& candidates) const;
  // Returns the first request of `index` that conflicts with `mode` on `key`, except those of
  // `ignored_client`, and with `ignores_implicit_locks` the reports of such locks.
  std::optional<LockSerial> FindConflict(const LockIndex& index, const GlobalLockKey& key,
                                         GlobalLockMode mode,
                                         std::optional<Client> ignored_client = {},
                                         bool ignores_implicit_locks = false) const;
  // Whether a holder, or an earlier request that it must not bypass, conflicts with `entry`.
  bool HasConflict(LockSerial serial, const Entry& entry,
                   bool ignores_implicit_locks = false) const;
  // For a queued request whose deadlocks are resolved.
  bool MustWait(LockSerial serial, const Entry& entry) const;
  // Whether the request waits, directly or not, for a client with a conflicting queued request. Its
  // announcement would then cause a deadlock.
  bool AwaitsConflictingRequest(LockSerial serial) const;
  // Counts the new request `entry` against the first queued one that it bypasses as a writer.
  // Returns false once that has been bypassed too often: a queued request stops no new writer.
  bool RecordBypass(const Entry& entry);
  // Whether a request of another client waits for a lock of `client`.
  bool IsAwaited(const Client& client) const;
  // Returns the waiting requests of the clients that hold a lock which conflicts with `entry`.
  std::set<LockSerial> ListRequestsOfBlockers(const Entry& entry) const;
  // Follows the waits from `serial` to the first request that satisfies `is_target`, and returns
  // the request that waits for its client.
  std::optional<LockSerial> FindWaiterOf(LockSerial serial,
                                         absl::FunctionRef<bool(LockSerial)> is_target) const;
  // For a new queued request: breaks its cycles, and exempts its blockers from the queue order.
  void ResolveDeadlocks(LockSerial serial, const Context& context);
  // Moves a request that need not wait, or has all its acknowledgements, to its next state.
  void Advance(LockSerial serial, const Context& context);
  void UpdateIndexes(LockSerial serial, const Entry& entry, bool is_added);

  LockSerial next_serial_ = 1;
  std::map<LockSerial, Entry> entries_;
  std::map<SessionId, session_protocol::LockOperationId> last_operation_ids_;
  ReleaseHistory releases_;
  std::vector<ObjectId> released_temporary_ids_;

  // Derived from `entries_`.
  LockIndex holders_;
  LockIndex queues_;
  LockIndex unordered_waiters_;  // The part of `queues_` without `obeys_queue_order`.
  Index<Client> held_by_client_;
  Index<Client> awaited_by_client_;
  Index<TransactionId> by_transaction_;
  Index<std::pair<SessionId, session_protocol::LockOperationId>> by_id_;
  Index<SessionId> reported_by_session_;
  std::set<LockSerial> table_locks_;

  uint64_t revision_ = 0;
  uint64_t table_locks_revision_ = 0;
  std::map<SessionId, uint64_t> session_revisions_;
};

}  // namespace snapshard::manager
