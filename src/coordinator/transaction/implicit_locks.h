#pragma once

#include <boost/intrusive/list.hpp>

#include <map>
#include <optional>
#include <set>

#include "common/functional.h"
#include "runtime/event_loop.h"
#include "txn/lock_protocol.h"

namespace snapshard::coordinator {

// The table locks that the writes, row locks and checks of one event loop hold without a request to
// the manager. The manager instead tells every loop of a conflicting request, and awaits its
// acknowledgement.
class ImplicitLocks {
 public:
  // One attempt of a transaction.
  struct Holder : boost::intrusive::list_base_hook<> {
    TransactionId transaction_id = kInvalidTransactionId;
    TableAccessSet accesses;
    bool has_lost_locks = false;  // The manager session has expired while it held any lock.
    std::optional<TimePoint> idle_start_time;  // Set while it waits for its client.
    Function<void()>
        handle_drain;  // Called when a draining lock starts to wait for it. May be null.
  };

  explicit ImplicitLocks(Function<void(session_protocol::AcknowledgeLock)> acknowledge)
      : acknowledge_(std::move(acknowledge)) {}

  // Replaces the known table locks by those of `version`.
  void SetTableLocks(std::map<session_protocol::LockSerial, session_protocol::TableLock> locks,
                     SnapshotVersion version, TimePoint now);

  // Whether a table lock of another transaction excludes one of `accesses` for `holder`, and has
  // blocked new writers since `block_start_limit` or earlier.
  bool IsBlocked(const Holder& holder, const TableAccessSet& accesses,
                 TimePoint block_start_limit = TimePoint::max()) const;
  // Whether a table lock waits for `holder`.
  bool IsAwaited(const Holder& holder) const;
  // Whether a known table lock, in any state, conflicts with `request`.
  bool HasConflictingLock(const GlobalLockRequest& request) const;
  // An upper bound on the version of the last release of a lock with `protects_all_reads` that
  // excluded `access`, or 0.
  SnapshotVersion GetReleaseVersion(const TableAccess& access) const {
    if (release_versions_.empty() || !access.DependsOnDefinition()) [[likely]]
      return 0;
    const auto entry = release_versions_.find({access.table_id, GetImplicitLockMode(access)});
    return entry == release_versions_.end() ? 0 : entry->second;
  }

  void AddAccess(Holder& holder, const TableAccess& access) {
    holder.accesses.Add(access);
    if (access.HoldsImplicitLock() && !holder.is_linked()) holders_.push_back(holder);
  }
  // Clears `holder`. Requires: its commit, if there is one, has been passed to the proxy.
  void Release(Holder& holder);
  // Refuses each draining lock that awaits a holder which has been idle since `idle_start_limit`.
  // Returns whether another draining lock awaits a holder.
  bool RefuseLocksOfIdleHolders(TimePoint idle_start_limit);
  // The manager has aborted all holders, so no later table lock waits for them.
  void HandleSessionExpiry();

 private:
  struct KnownLock : session_protocol::TableLock {
    // The holders that delay the acknowledgement of `state`. They may go on using the tables.
    std::set<const Holder*> awaited_holders;
    TimePoint block_start_time;  // The end of the state kAnnounced.

    bool Excludes(const Holder& holder, const TableAccessSet& accesses) const;
  };

  void RecordRelease(const KnownLock& lock, SnapshotVersion version);

  Function<void(session_protocol::AcknowledgeLock)> acknowledge_;
  boost::intrusive::list<Holder, boost::intrusive::constant_time_size<false>> holders_;
  std::map<session_protocol::LockSerial, KnownLock> locks_;
  std::map<std::pair<ObjectId, GlobalLockMode>, SnapshotVersion> release_versions_;
};

}  // namespace snapshard::coordinator
