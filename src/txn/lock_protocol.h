#pragma once

// The parts of the manager session protocol that carry table locks and advisory locks.

#include <cstdint>
#include <map>
#include <variant>
#include <vector>

#include "txn/global_lock.h"

namespace snapshard::session_protocol {

// Increases with each operation of a proxy. A lock is named by the ID of its AcquireLock.
using LockOperationId = uint64_t;
// Assigned by the manager to each request, in order of arrival.
using LockSerial = uint64_t;

// Only a table lock that conflicts with implicit locks passes through kAnnounced and kDraining.
// Either ends when each proxy has acknowledged that the conflicting transactions which it had on
// learning of the state have finished.
enum class LockState : uint8_t {
  kQueued,     // Behind another request.
  kAnnounced,  // New implicit locks are still granted, so that an idle writer blocks only this one.
  kDraining,   // They are no longer granted.
  kGranted,
  kRefused,  // It was NOWAIT, or its transaction has finished.
  kDeadlocked,
};

struct AcquireLock {
  GlobalLockRequest request;
  // The step that finishes this transaction releases the lock. Invalid for a SessionLock.
  TransactionId transaction_id = kInvalidTransactionId;
  SnapshotVersion snapshot_version = 0;
  // Reports an implicit lock, which is held already, for the detection of deadlocks.
  bool is_implicit = false;
  // It waits for earlier conflicting requests although its client holds locks. The manager clears
  // this once a request waits for that client.
  bool obeys_queue_order = false;
  // It is announced although conflicting implicit locks are reported, since the proxies await those
  // anyway. False before cluster version 5.
  bool passes_implicit_locks = false;

  SNAPSHARD_FIELDS(request, transaction_id, snapshot_version, is_implicit)
  SNAPSHARD_ADDED_FIELDS(obeys_queue_order, AddedIn<5>(passes_implicit_locks))
};

// Removes a request in any state.
struct ReleaseLock {
  LockOperationId lock_id = 0;
  bool is_unused = false;  // Its client never got the lock, so it does not count as a holder.

  SNAPSHARD_FIELDS(lock_id)
  SNAPSHARD_ADDED_FIELDS(is_unused)
};

struct AcknowledgeLock {
  LockSerial serial = 0;
  LockState state = LockState::kAnnounced;
  // A conflicting transaction is running, which fails a NOWAIT request. Any other request is
  // refused only for an idle transaction, and starts again as kAnnounced.
  bool is_refusal = false;

  SNAPSHARD_FIELDS(serial, state, is_refusal)
};

// The holder has failed because its snapshot misses an earlier holder. It counts as a holder itself
// only if it commits after all.
struct MarkLockUnused {
  LockOperationId lock_id = 0;
  SNAPSHARD_FIELDS(lock_id)
};

struct LockOperation {
  LockOperationId id = 0;
  std::variant<AcquireLock, ReleaseLock, AcknowledgeLock, MarkLockUnused> action;
  SNAPSHARD_FIELDS(id, action)
};

// A lock of any session that conflicts with implicit locks, and is not queued.
struct TableLock {
  LockState state = LockState::kAnnounced;
  GlobalLockRequest request;  // Its keys are sorted.
  TransactionId transaction_id = kInvalidTransactionId;

  SNAPSHARD_FIELDS(state, request, transaction_id)
};

// For each key, the last version at which what it protects may have changed: a commit that used the
// table, or another client's release of a conflicting lock.
using KeyVersions = std::map<GlobalLockKey, SnapshotVersion>;

struct LockStatus {
  LockState state = LockState::kGranted;
  KeyVersions changed_keys;  // Between AcquireLock::snapshot_version and the grant.

  SNAPSHARD_FIELDS(state, changed_keys)
};

// What one session knows of the locks. It replaces the previous view.
struct LockView {
  LockOperationId last_operation_id = 0;  // The session's last applied one.
  // The session's own requests, except those whose status is the default one.
  std::map<LockOperationId, LockStatus> statuses;
  std::map<LockSerial, TableLock> table_locks;
  SnapshotVersion version = 0;

  SNAPSHARD_FIELDS(last_operation_id, statuses, table_locks, version)
};

}  // namespace snapshard::session_protocol
