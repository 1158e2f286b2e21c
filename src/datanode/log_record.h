#pragma once

// An entry of a data group's log is a sequence of encoded LogRecords.

#include <string_view>
#include <variant>
#include <vector>

#include "common/fields.h"
#include "common/node_id.h"
#include "datanode/import_cursor.h"
#include "txn/bucket_layout.h"
#include "txn/history_position.h"
#include "txn/identifiers.h"
#include "txn/retention.h"
#include "txn/shard_access.h"

namespace snapshard::datanode {

// A lock on a key that the transaction has not written. A write implies its own lock.
struct LoggedLock {
  std::string_view key;
  LockMode mode = LockMode::kUpdate;
  SNAPSHARD_FIELDS(key, mode)
};

// A transaction's writes and locks, or a part of them. The vote follows the last part.
struct PrepareRecord {
  TransactionId transaction_id = kInvalidTransactionId;
  uint64_t age_offset = 0;
  std::string_view writes;                     // Encoded RowWrites.
  std::string_view locks;                      // Encoded LoggedLocks.
  std::vector<TransactionId> predecessor_ids;  // Their commits must be logged before its own.
  HistoryPosition history_position;            // As in data_protocol::Execute.
  SNAPSHARD_FIELDS(transaction_id, age_offset, writes, locks)
  SNAPSHARD_ADDED_FIELDS(predecessor_ids, history_position)
};

struct DecisionRecord {
  TransactionId transaction_id = kInvalidTransactionId;
  bool is_committed = false;
  SnapshotVersion version = 0;
  SNAPSHARD_FIELDS(transaction_id, is_committed, version)
};

// What the manager permits the group to clean up.
struct CleanupRecord {
  Retention retention;
  SnapshotVersion dropped_through_version = 0;
  std::vector<StorageId> dropped_storage_ids;
  // Dropped storage of which imports can still bring rows. A later record removes it again.
  std::vector<StorageId> early_removed_storage_ids;
  SNAPSHARD_FIELDS(retention, dropped_through_version, dropped_storage_ids)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(early_removed_storage_ids))
};

// Rows that one command has inserted. They go to the row store at once.
struct SpillRecord {
  TransactionId transaction_id = kInvalidTransactionId;
  uint64_t age_offset = 0;
  CommandId command_id = 0;
  std::string_view rows;             // Encoded RowWrites; at least one.
  HistoryPosition history_position;  // As in data_protocol::Execute.
  SNAPSHARD_FIELDS(transaction_id, age_offset, command_id, rows)
  SNAPSHARD_ADDED_FIELDS(history_position)
};

// Discards the spilled rows of an inclusive range of commands.
struct SpillRollbackRecord {
  TransactionId transaction_id = kInvalidTransactionId;
  CommandId first_command_id = 0;
  CommandId last_command_id = 0;
  SNAPSHARD_FIELDS(transaction_id, first_command_id, last_command_id)
};

// The manager has recorded a commit at `version`, possibly without this group.
struct CommitVersionRecord {
  SnapshotVersion version = 0;
  SNAPSHARD_FIELDS(version)
};

// The primary of `term` has found every committed write in its log. It precedes that term's writes.
struct RegistrationRecord {
  Term term = 0;
  SNAPSHARD_FIELDS(term)
};

// The primary has received this state of the manager in a heartbeat reply.
struct HistoryRecord {
  HistoryPosition position;
  SNAPSHARD_FIELDS(position)
};

// A heartbeat reply has reported this transaction as aborted. It precedes the DecisionRecord.
struct ReportedAbortRecord {
  QualifiedTransactionId transaction;
  SNAPSHARD_FIELDS(transaction)
};

// Ignored unless it has a higher revision than the last one.
struct LayoutRecord {
  BucketLayout layout;
  SNAPSHARD_FIELDS(layout)
};

// Purges or tags stored rows.
struct StoreEditRecord {
  std::string_view rows;       // As for RowStore::AddEdits().
  std::string_view tags;       // As for RowStore::AddTags().
  std::string purge_position;  // Unless it is empty, it replaces that of the ResizeState.
  SNAPSHARD_FIELDS(rows, tags)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(purge_position))
};

// Advances ResizeState::hold_index.
struct ExportHoldRecord {
  LogIndex index = 0;
  SNAPSHARD_FIELDS(index)
};

// Follows the decision of every transaction that has committed under the old map.
struct SealRecord {};

// The part of the log that the group keeps for the replication slots. It replaces the last one.
struct SlotHoldRecord {
  // Each commit that has a record before `index` has at most `version`.
  struct Mark {
    LogIndex index = 0;
    SnapshotVersion version = 0;
    LogIndex completion_index = 0;  // The decisions of those commits precede it.
    SNAPSHARD_FIELDS(index, version, completion_index)
  };

  uint64_t epoch = 0;  // As in SlotRetention.
  bool is_active = false;
  LogIndex first_index = 0;  // 0 stands for the index of this record.
  bool is_complete = false;  // No undecided transaction has a record before `first_index`.
  std::vector<Mark> marks;   // To which `first_index` can advance, in increasing order.
  SNAPSHARD_FIELDS(epoch, is_active, first_index, is_complete, marks)
};

using LogRecord = std::variant<PrepareRecord, DecisionRecord, CleanupRecord, SpillRecord,
                               SpillRollbackRecord, CommitVersionRecord, RegistrationRecord,
                               HistoryRecord, ReportedAbortRecord, LayoutRecord, ImportRecord,
                               StoreEditRecord, ExportHoldRecord, SealRecord, SlotHoldRecord>;

}  // namespace snapshard::datanode
