#pragma once

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "common/codec.h"
#include "txn/change_log_protocol.h"
#include "txn/identifiers.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

using session_protocol::Batch;
using session_protocol::BatchResult;
using session_protocol::OpenSession;
using session_protocol::Route;
using session_protocol::SessionId;

// Aborts the session's transactions and rejects its later batches. Its pinned and exported
// snapshots stay.
struct ExpireSession {
  SessionId session_id = 0;
  // The coordinator may be only paused or cut off, so all versions from its horizon on are pinned.
  bool pins_recent_snapshots = false;
  SNAPSHARD_FIELDS(session_id)
  SNAPSHARD_ADDED_FIELDS(pins_recent_snapshots)
};

// Releases the pinned snapshots of an expired session.
struct ForgetSession {
  SessionId session_id = 0;
  SNAPSHARD_FIELDS(session_id)
};

// Replicates the part of an expired session's grace period that has passed, for later primaries.
struct RecordOverdueTime {
  SessionId session_id = 0;
  uint32_t overdue_ms = 0;
  SNAPSHARD_FIELDS(session_id, overdue_ms)
  SNAPSHARD_ADDED_IN(5)
};

// Ignored unless the term is above the group's registered one.
struct RegisterPrimary {
  Route route;
  std::optional<uint64_t> applied_index;
  uint64_t last_write_index = 0;
  Term logged_term = 0;
  SNAPSHARD_FIELDS(route)
  SNAPSHARD_ADDED_FIELDS(applied_index, last_write_index, logged_term)
};

// Every group has removed the storage that was dropped up to `version`.
struct ForgetDroppedStorage {
  SnapshotVersion version = 0;
  SNAPSHARD_FIELDS(version)
};

// No data group can need the outcome of an ID below `end_id`.
struct ForgetOutcomes {
  TransactionId end_id = kInvalidTransactionId;
  SNAPSHARD_FIELDS(end_id)
};

// `reporter` has seen a later state than the primary that proposed this. A deposed primary cannot
// commit an entry, so the command proves that the manager group has lost committed entries.
struct RecordStateLoss {
  NodeId reporter;
  SNAPSHARD_FIELDS(reporter)
};

// The first command of each primary. A repetition has no effect, and its commit proves that the
// primary was not deposed.
struct RecordHistoryId {
  HistoryId history_id = 0;
  SNAPSHARD_FIELDS(history_id)
};

// Logged only while the log is archived, or for the commit times of a replication slot. A restore
// that includes this step also includes each group's log up to its applied index, on which the
// step's later commands may rely.
struct RecordRestoreBounds {
  int64_t time_us = 0;  // The primary's wall time since the Unix epoch.
  std::map<GroupId, uint64_t> applied_indexes;
  SNAPSHARD_FIELDS(time_us, applied_indexes)
};

// Ignored unless the layout has `base_revision`, for which the primary has validated it.
struct ChangeLayout {
  enum class Action : uint8_t { kStart, kCancel, kAdvance };

  Action action = Action::kStart;
  SnapshotVersion base_revision = 0;
  // For kStart, as in ResizeRequest.
  GroupId group_count = 0;
  ResizeOptions options;
  GroupId initial_group_count = 0;
  // For kAdvance: what the groups have logged in the phase. It counts like the writes of a commit.
  std::vector<session_protocol::WritePosition> write_positions;
  SNAPSHARD_FIELDS(action, base_revision, group_count, options, initial_group_count,
                   write_positions)
};

// Moves sequences to the ends of their blocks, or back to their last issued values. A sequence
// without a position is ignored.
struct AssignSequences {
  std::map<ObjectId, int64_t> last_values;  // By counter ID.
  SNAPSHARD_FIELDS(last_values)
  SNAPSHARD_ADDED_IN(6)
};

// Replaces the membership, which only cli::MembershipServer interprets.
struct SetMembership {
  uint64_t revision = 0;
  std::string bytes;
  SNAPSHARD_FIELDS(revision, bytes)
  SNAPSHARD_ADDED_IN(6)
};

// An entry of the manager's log is a step: one or more encoded commands, one after the other.
using Command = std::variant<OpenSession, Batch, ExpireSession, ForgetSession, RegisterPrimary,
                             ForgetDroppedStorage, ForgetOutcomes, RecordStateLoss, RecordHistoryId,
                             RecordRestoreBounds, ChangeLayout, change_log_protocol::ChangeSlot,
                             RecordOverdueTime, AssignSequences, SetMembership>;

// Returns the counter IDs of the sequences that `command` may move.
inline std::vector<ObjectId> ListMovedSequences(const Command& command) {
  std::vector<ObjectId> counter_ids;
  if (const auto* batch = std::get_if<Batch>(&command)) {
    for (const auto& operation : batch->sequence_operations)
      counter_ids.push_back(operation.counter_id);
  } else if (const auto* assignment = std::get_if<AssignSequences>(&command)) {
    for (const auto& [counter_id, value] : assignment->last_values)
      counter_ids.push_back(counter_id);
  }
  return counter_ids;
}

// Appends the encoding of a Command that holds the Batch whose encoding is `encoded_batch`.
inline void AppendEncodedBatch(std::string_view encoded_batch, std::string& step) {
  constexpr size_t kBatchIndex = 1;
  static_assert(std::same_as<std::variant_alternative_t<kBatchIndex, Command>, Batch>);
  Encoder(step).WriteVarint(kBatchIndex);
  step.append(encoded_batch);
}

// Keeps the begins of one step within kMaxDeltaBeginCount.
inline constexpr size_t kMaxStepCommandCount =
    kMaxDeltaBeginCount / session_protocol::kMaxBatchBeginCount;

// Requires: `payload` is an entry that a primary has encoded, and has passed its checksum.
inline std::vector<Command> DecodeStep(std::string_view payload) {
  std::vector<Command> commands;
  Decoder decoder(payload);
  while (!decoder.IsAtEnd()) decoder.Read(commands.emplace_back());
  CHECK(!decoder.HasFailed());
  return commands;
}

}  // namespace snapshard::manager
