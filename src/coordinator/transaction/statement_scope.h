#pragma once

// One entry of an attempt's stack of snapshots, and the decision whether its reads count. No I/O.
// tests/models/statement_scopes.py has a model of that decision.

#include <algorithm>
#include <limits>
#include <memory>
#include <optional>
#include <set>

#include "coordinator/transaction/snapshot_cache.h"
#include "coordinator/transaction/table_uses.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

// Stands for the tables of a fragment that does not list them.
inline constexpr ObjectId kUnknownTableId = 0;
inline constexpr CommandId kNoCommandId = std::numeric_limits<CommandId>::max();

struct AwaitedLock {
  ContendedRow row;
  LockMode mode = LockMode::kUpdate;
};

// A statement without locks that runs under the loop's newest snapshot, beside the request for a
// confirmed one.
struct ProvisionalRead {
  std::weak_ptr<const SharedSnapshot> snapshot;  // Expires with the statement, or with its failure.
  std::vector<TransactionId> skipped_writer_ids;  // As in data_protocol::Response.
};

// What the results of a scope depend on.
struct ReadSet {
  // The oldest snapshot under which it has read without a lock.
  std::optional<SnapshotVersion> unlocked_version;
  // It has waited for its locks and read the newest versions, and only a later snapshot would see
  // the earlier holders of those locks.
  bool has_newer_version = false;
  // For requests that read under the snapshot: the oldest snapshot that is known to see the earlier
  // holders of their locks, and the row that needs it.
  SnapshotVersion required_version = 0;
  ContendedRow required_row;
  // Unlocked reads of these tables count as locked ones for as long as no commit uses the tables.
  session_protocol::TableIds validated_table_ids;
  // At READ COMMITTED: the tables of the unlocked reads that must see the holders of earlier locks
  // of this scope. May include kUnknownTableId.
  std::set<ObjectId> unlocked_table_ids;

  ProvisionalRead provisional_read;

  // It has used a definition that no table lock protects, such as a routine or a view.
  bool has_read_catalog = false;
  SnapshotVersion catalog_checked_version = 0;  // The catalog is known to be unchanged up to it.

  CommandId first_locking_command_id = kNoCommandId;
  CommandId last_locking_command_id = 0;
  CommandId last_unlocked_command_id = 0;
  // A locking command was rolled back. For the locks that follow, its reads count as unlocked.
  bool has_released_read = false;

  // The remaining members apply to kStatement.
  uint64_t key_count = 0;  // A lower bound, which is exact below 2.
  // The first command that has waited for a row. The outermost statement counts its routines too.
  CommandId first_waiting_command_id = kNoCommandId;
  bool has_nested_unlocked_read = false;  // Only in the outermost statement.
  bool has_conflict = false;  // A changed row or a missed holder of a global lock has failed it.
  std::optional<AwaitedLock> lost_lock;  // At which it has lost a deadlock with reordered locks.
};

// What one execution of a READ COMMITTED statement passes to the next.
struct StatementHistory {
  // A conflict that recurs this often is not caused by the statement's snapshot or its lock order.
  static constexpr uint32_t kMaxConflictCount = 32;
  // An execution keeps no lock on a row that it has only probed, so each can wait for it again.
  static constexpr uint32_t kMaxWaitCount = 8;

  bool has_earlier_locks = false;      // Of earlier statements, which no restart releases.
  bool accepts_routine_writes = true;  // As in Transaction.
  uint32_t conflict_count = 0;
  uint32_t wait_count = 0;  // Of the restarts that only a wait has caused.
};

struct StatementScope {
  enum class Kind : uint8_t {
    kTransaction,  // The bottom of the stack.
    kStatement,    // One execution of a READ COMMITTED statement that acquires locks.
    kRoutine,      // A volatile routine that this statement calls. Its queries take snapshots.
  };
  enum class SnapshotState : uint8_t {
    kConfirmed,    // It was requested after the transaction or the statement had arrived.
    kProvisional,  // The loop had it before the transaction arrived.
    kExpired,      // It belongs to an earlier statement, and is not retained.
  };

  SnapshotVersion GetVersion() const { return snapshot->snapshot.GetVersion(); }
  bool IsConfirmed() const {
    return snapshot_state != SnapshotState::kProvisional && !reads.has_newer_version;
  }
  // Whether no current snapshot is known to give both its locked and its unlocked reads.
  bool HasOutdatedRead() const;

  Kind kind = Kind::kTransaction;
  SnapshotState snapshot_state = SnapshotState::kConfirmed;
  uint64_t id = 0;                                 // Unique within the attempt.
  std::shared_ptr<const SharedSnapshot> snapshot;  // With the catalog and the map of its plans.
  std::shared_ptr<const SharedSnapshot> latest_snapshot;  // Of Transaction::TakeLatestSnapshot().
  ReadSet reads;

  // The remaining members apply to kStatement.
  // With kExpired, its requests use this provisional snapshot, the newest that the loop had.
  std::shared_ptr<const SharedSnapshot> cached_snapshot;
  StatementHistory history;
  Status outcome;
  // Set after an effect that no restart can undo.
  std::optional<DefinitionVersions> irreversible_definitions;
};

// The newest state of the cluster that the loop has received.
struct LatestState {
  const CatalogImage& catalog;
  SnapshotVersion map_version = 0;
  const TableUseHistory& table_uses;
};

enum class Verdict : uint8_t {
  kAccept,
  kConfirm,  // The reads count if a snapshot that is requested after them raises no objection.
  kRestartStatement,
  kRestartStatementWithoutLocks,
  kRestartTransaction,
};

// Decides whether the results of `scope` count. With `follows_reads`, `latest` includes a snapshot
// that was requested after those results, and the verdict is not kConfirm.
Verdict ValidateReads(const StatementScope& scope, const LatestState& latest, bool follows_reads);

// Whether `read` has had the results that it would have under the manager's list at its start.
// Requires: `confirmed` was requested after that start.
bool ValidateProvisionalRead(const ProvisionalRead& read, const SharedSnapshot& confirmed);

// Returns the history of the execution that follows that of `scope`.
StatementHistory RecordRestart(const StatementScope& scope);

// Whether no commit since `version` has written or locked rows of these tables.
bool AreTablesUnused(const auto& table_ids, SnapshotVersion version, const TableUseHistory& uses) {
  return std::ranges::all_of(table_ids, [&](ObjectId id) {
    return id != kUnknownTableId && uses.IsUnusedSince(id, version);
  });
}

inline bool IsConflict(const Status& status) {
  return status.HasCode(sql_state::kSerializationFailure) ||
         status.HasCode(sql_state::kDeadlockDetected);
}

}  // namespace snapshard::coordinator
