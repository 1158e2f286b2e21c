#pragma once

// Table locks and advisory locks, which the manager grants for the whole cluster.

#include <cstdint>
#include <vector>

#include "common/fields.h"
#include "common/task.h"
#include "txn/table_access.h"

namespace snapshard {

// PostgreSQL's table lock modes, in its order. An advisory lock has the first or the last one.
enum class GlobalLockMode : uint8_t {
  kAccessShare,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive,
};

constexpr bool AreModesConflicting(GlobalLockMode left, GlobalLockMode right) {
  // A row for each mode. Bit N stands for mode N.
  constexpr uint8_t kConflicts[] = {0b10000000, 0b11000000, 0b11110000, 0b11111000,
                                    0b11101100, 0b11111100, 0b11111110, 0b11111111};
  return (kConflicts[static_cast<int>(left) % 8] >> (static_cast<int>(right) % 8) & 1) != 0;
}

// The lock that a write, a row lock or a check holds on its table, without asking the manager.
// Requires: access.HoldsImplicitLock().
constexpr GlobalLockMode GetImplicitLockMode(const TableAccess& access) {
  return (access.kinds & (TableAccess::kWrite | TableAccess::kObjectLock)) != 0
             ? GlobalLockMode::kRowExclusive
             : GlobalLockMode::kRowShare;
}

struct GlobalLockKey {
  // The release of a kTemporaryId drops the storage and the sequence position with that ID.
  enum class Kind : uint8_t { kTable, kAdvisory, kAdvisoryPair, kTemporaryId };

  Kind kind = Kind::kTable;
  uint64_t value = 0;
  ObjectId database_id = 0;  // Of an advisory lock in a created database; otherwise 0.

  static GlobalLockKey ForTable(ObjectId table_id) { return {Kind::kTable, table_id}; }
  auto operator<=>(const GlobalLockKey&) const = default;
  SNAPSHARD_FIELDS(kind, value)
  SNAPSHARD_ADDED_FIELDS(AddedIn<4>(database_id))
};

struct GlobalLockRequest {
  std::vector<GlobalLockKey> keys;  // Of one kind. They are granted together.
  GlobalLockMode mode = GlobalLockMode::kAccessExclusive;
  // Unique among the connections of one event loop. A client's locks never conflict with its own.
  uint32_t client_id = 0;
  bool is_nowait = false;
  // The client has asked for it, and may rely on it for reads of any table. A lock of DDL protects
  // only its own tables.
  bool protects_all_reads = false;
  // If it closes a cycle, the request that waits for its client fails instead.
  bool has_deadlock_priority = false;
  // The requesting statement reads tables itself, so the request fails with 40001 unless the
  // snapshot includes the previous holders' commits. Not encoded.
  bool requires_current_snapshot = false;
  // The first command of the requesting query, or 0. A cursor can request a lock after a later
  // savepoint, and keeps it at a rollback to that savepoint. Not encoded.
  CommandId owner_command_id = 0;

  SNAPSHARD_FIELDS(keys, mode, client_id, is_nowait)
  SNAPSHARD_ADDED_FIELDS(protects_all_reads, has_deadlock_priority)
};

// A row of pg_locks.
struct GlobalLockDescription {
  GlobalLockKey key;
  GlobalLockMode mode = GlobalLockMode::kAccessExclusive;
  bool is_granted = true;

  SNAPSHARD_FIELDS(key, mode, is_granted)
};

// A lock that outlives the transaction that acquired it. Destroying it starts its release.
class SessionLock {
 public:
  virtual ~SessionLock() = default;
  // Returns once any other client can acquire the lock.
  virtual Task<> Release() = 0;
};

}  // namespace snapshard
