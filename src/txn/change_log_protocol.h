#pragma once

// The messages of Service::kChangeLog. changelog/README.md has the invariants.
//
// A coordinator sends a ManagerRequest to the manager primary, and a ReadWrites to any member of a
// data group. Each message is a pair of a request number and the request or its reply. Requests are
// idempotent, and replies may arrive in any order.

#include <optional>
#include <string>
#include <vector>

#include "txn/session_protocol.h"

namespace snapshard {

// A position in the change log. A commit takes at least one position for each byte of its changes.
using Lsn = uint64_t;
inline constexpr Lsn kFirstLsn = Lsn{1} << 24;  // As in PostgreSQL.

inline std::string FormatLsn(Lsn lsn) {
  return fmt::format("{:X}/{:X}", lsn >> 32, static_cast<uint32_t>(lsn));
}

namespace change_log_protocol {

// An element of the manager's commit index.
struct CommitEntry {
  Lsn start_lsn = 0;  // The end_lsn of the previous entry.
  Lsn end_lsn = 0;
  TransactionId transaction_id = kInvalidTransactionId;
  SnapshotVersion version = 0;
  int64_t time_us = 0;  // Since the Unix epoch. It never decreases.
  // Those with a change_size.
  boost::container::small_vector<session_protocol::WritePosition, 2> write_positions;
  std::shared_ptr<const CatalogChange> catalog_change;

  SNAPSHARD_FIELDS(start_lsn, end_lsn, transaction_id, version, time_us, write_positions,
                   catalog_change)
};

// A consumer needs no commit that ends at or before `lsn`. That includes all up to `version`.
struct SlotPosition {
  Lsn lsn = 0;
  SnapshotVersion version = 0;
  int64_t time_us = 0;  // No later commit is older.

  SNAPSHARD_FIELDS(lsn, version, time_us)
};

struct Slot {
  uint64_t id = 0;  // Random, and not 0.
  std::string name;
  bool is_temporary = true;  // Also while a permanent slot is being created.
  bool is_lost = false;      // The log is no longer kept for it.
  SlotPosition confirmed;

  SNAPSHARD_FIELDS(id, name, is_temporary, is_lost, confirmed)
};

// No reader is behind its own confirmation. But a failover of the manager ends each ownership, and
// an earlier owner can then store its last confirmation late.
inline Status CheckIsUnconfirmed(const Slot& slot, Lsn lsn) {
  if (lsn >= slot.confirmed.lsn) return {};
  return Error{.code = sql_state::kObjectInUse,
               .message = fmt::format(
                   R"(another connection has advanced replication slot "{}" from {} to {})",
                   slot.name, FormatLsn(lsn), FormatLsn(slot.confirmed.lsn)),
               .hint = "The slot is intact. Start the stream again."};
}

// A command of the manager's log. It is ignored unless the slot exists, or can be created.
struct ChangeSlot {
  enum class Action : uint8_t { kCreate, kAdvance, kPersist, kInvalidate, kDrop };

  Action action = Action::kCreate;
  uint64_t slot_id = 0;
  std::string name;       // For kCreate.
  SlotPosition position;  // For kAdvance.

  SNAPSHARD_FIELDS(action, slot_id, name, position)
};

struct SlotOwner {
  uint64_t token = 0;  // Random, and not 0.
  int32_t process_id = 0;

  SNAPSHARD_FIELDS(token, process_id)
};

struct ListSlots {};

// Ownership lasts until ReleaseSlot, or the end of the link. Fails with 55006 for another owner.
struct AcquireSlot {
  uint64_t slot_id = 0;
  SlotOwner owner;
  std::optional<ChangeSlot> change;

  SNAPSHARD_FIELDS(slot_id, owner, change)
};

// Also drops a temporary slot.
struct ReleaseSlot {
  uint64_t slot_id = 0;
  SlotOwner owner;

  SNAPSHARD_FIELDS(slot_id, owner)
};

// Asks for the commits after `lsn`, or for the catalog at `lsn`.
struct ReadCommits {
  uint64_t slot_id = 0;
  Lsn lsn = 0;
  uint32_t max_size = 0;  // In bytes. The last block of entries may exceed it.
  bool reads_catalog = false;

  SNAPSHARD_FIELDS(slot_id, lsn, max_size, reads_catalog)
};

using ManagerRequest = std::variant<ListSlots, AcquireSlot, ReleaseSlot, ReadCommits>;

struct SlotStatus {
  Slot slot;
  std::optional<int32_t> owner_process_id;

  SNAPSHARD_FIELDS(slot, owner_process_id)
};

struct ManagerReply {
  Status status;
  Lsn end_lsn = 0;
  // For ReadCommits: those of the manager's last step.
  SnapshotVersion version = 0;
  int64_t time_us = 0;
  // For ReadCommits: consecutive encoded CommitEntries, which may start before the requested one.
  std::string entries;
  std::shared_ptr<const CatalogDelta> catalog;  // From the empty image.
  // For the other requests.
  std::vector<SlotStatus> slots;
  uint64_t hold_epoch = 0;  // As in SlotRetention.
  GroupId active_group_count = 0;

  SNAPSHARD_FIELDS(status, end_lsn, version, time_us, entries, catalog, slots, hold_epoch,
                   active_group_count)
};

// The log entries that have the writes of a committed transaction.
struct WriteRange {
  TransactionId transaction_id = kInvalidTransactionId;
  uint64_t first_index = 0;
  uint64_t last_index = 0;
  uint32_t commit_index = 0;  // Chosen by the reader, and copied to the WriteParts.

  SNAPSHARD_FIELDS(transaction_id, first_index, last_index, commit_index)
};

// Asks for the published writes of `ranges` in a bounded part of the log from `first_index` on.
struct ReadWrites {
  uint64_t first_index = 0;
  std::vector<WriteRange> ranges;  // If it is empty, only `complete_hold_epoch` is asked for.

  SNAPSHARD_FIELDS(first_index, ranges)
};

// What remains of one log record.
struct WritePart {
  enum class Kind : uint8_t { kPrepare, kSpill, kSpillRollback };

  uint32_t commit_index = 0;
  Kind kind = Kind::kPrepare;
  CommandId first_command_id = 0;  // A spill has only this one.
  CommandId last_command_id = 0;
  std::string_view writes;  // Encoded RowWrites.

  SNAPSHARD_FIELDS(commit_index, kind, first_command_id, last_command_id, writes)
};

struct WritesReply {
  // 58P01 if this member has removed the first entry. After any other error it may have it later.
  Status status;
  std::string parts;  // Encoded WriteParts, in log order.
  uint64_t next_index = 0;
  // Unless it is 0, the group holds the writes of each later commit for the slots of that epoch.
  uint64_t complete_hold_epoch = 0;

  SNAPSHARD_FIELDS(status, parts, next_index, complete_hold_epoch)
};

}  // namespace change_log_protocol
}  // namespace snapshard
