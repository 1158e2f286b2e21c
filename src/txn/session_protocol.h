#pragma once

// The messages of Service::kManagerSession, between a coordinator's proxy and the manager primary.
// Batches are answered in order, and are resent on a new link until they are. Any other manager
// member closes the link.
//
// On Service::kManagerWitness, a standby that is not recovering answers each message with its
// MemberEpoch. Any other member closes the link.

#include <boost/container/small_vector.hpp>

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "common/codec.h"
#include "common/fields.h"
#include "common/member_epoch.h"
#include "common/node_id.h"
#include "txn/bucket_layout.h"
#include "txn/catalog_image.h"
#include "txn/delta.h"
#include "txn/exported_snapshot.h"
#include "txn/history_position.h"
#include "txn/identifiers.h"
#include "txn/key_access_set.h"
#include "txn/lock_protocol.h"
#include "txn/retention.h"
#include "txn/sequence_operation.h"
#include "txn/snapshot.h"

namespace snapshard::session_protocol {

// Assigned by the manager from 1, and never reused.
using SessionId = uint64_t;

// The most begins in one batch.
inline constexpr uint32_t kMaxBatchBeginCount = 1 << 14;
// The most batches that a proxy has outstanding.
inline constexpr size_t kMaxOutstandingBatchCount = 8;
inline constexpr size_t kMaxRequestSize = size_t{32} << 20;

struct ProxyIdentity {
  uint16_t coordinator_index = 0;
  uint16_t loop_index = 0;
  uint64_t process_incarnation = 0;

  bool operator==(const ProxyIdentity&) const = default;
  SNAPSHARD_FIELDS(coordinator_index, loop_index, process_incarnation)
};

// Also ends the earlier session of this proxy, and those of the coordinator's other incarnations.
struct OpenSession {
  ProxyIdentity proxy;
  SNAPSHARD_FIELDS(proxy)
};

using TableIds = boost::container::small_vector<ObjectId, 4>;

// The log of the primary of `term` holds a transaction's writes at or below `index`.
struct WritePosition {
  GroupId group = 0;
  Term term = 0;
  uint64_t index = 0;
  // These are 0 unless it has written a published table there.
  uint64_t first_index = 0;
  uint64_t change_size = 0;  // An upper bound on the bytes of those writes.

  SNAPSHARD_FIELDS(group, term, index)
  SNAPSHARD_ADDED_FIELDS(AddedIn<4>(first_index), AddedIn<4>(change_size))
};

struct Commit {
  TransactionId transaction_id = kInvalidTransactionId;
  // The version as of which the transaction knows the definitions and rows that it depends on:
  // that of its snapshot, or of an older catalog under which it planned a statement.
  SnapshotVersion base_version = 0;
  TableIds used_table_ids;  // Those whose rows it wrote, locked or checked.
  std::shared_ptr<const CatalogChange> catalog_change;
  // It was planned under a catalog that may have been outdated, so it depends on all definitions.
  bool is_provisional = false;
  std::vector<TransactionId> predecessor_ids;  // It commits only with or after all of them.
  // It has read them without locks, and counts as having done so at its commit.
  TableIds read_table_ids;
  // For each participant that has logged something.
  boost::container::small_vector<WritePosition, 2> write_positions;
  // Of the BucketMap that routed its locking requests, if it has sent any.
  std::optional<SnapshotVersion> map_version;

  SNAPSHARD_FIELDS(transaction_id, base_version, used_table_ids, catalog_change)
  SNAPSHARD_ADDED_FIELDS(is_provisional, predecessor_ids, read_table_ids, write_positions,
                         map_version)
};

// Only the sequences in logs of data formats 1 and 2 use more than `counter_id` and `operand`.
struct CounterOperation {
  ObjectId counter_id = 0;
  uint64_t operand = 0;
  bool is_assignment = false;              // Otherwise an addition.
  std::optional<uint64_t> expected_value;  // The operation has no effect on any other value.
  ObjectId owner_id = 0;                   // As SequenceOperation::sequence_id.
  SnapshotVersion owner_version = 0;

  bool IsValidIn(const CatalogImage& catalog) const {
    return catalog.GetDefinitionVersion(owner_id) == owner_version;
  }

  SNAPSHARD_FIELDS(counter_id, operand, is_assignment, expected_value)
  SNAPSHARD_ADDED_FIELDS(owner_id, owner_version)
};

// The part of a request that goes through the manager's log.
struct Batch {
  SessionId session_id = 0;
  uint64_t sequence = 0;  // From 1 in each session. A repeated batch gets its first result.
  uint32_t begin_count = 0;
  std::vector<Commit> commits;
  std::vector<TransactionId> read_only_commit_ids;
  std::vector<TransactionId> abort_ids;
  std::vector<CounterOperation> counter_operations;
  std::optional<Retention> retention;          // Replaces the session's last report.
  std::vector<LockOperation> lock_operations;  // They take effect after the commits.
  std::vector<SequenceOperation> sequence_operations;
  TransactionId min_xmax = kInvalidTransactionId;  // After the begins, all lower IDs are skipped.
  std::vector<ExportedSnapshot> exported_snapshots;
  std::vector<TransactionId> unserializable_ids;  // The primary sets them. Their commits abort.

  SNAPSHARD_FIELDS(session_id, sequence, begin_count, commits, read_only_commit_ids, abort_ids,
                   counter_operations, retention)
  SNAPSHARD_ADDED_FIELDS(lock_operations, sequence_operations, min_xmax, exported_snapshots,
                         AddedIn<4>(unserializable_ids))
};

struct Route {
  GroupId group = 0;
  Term term = 0;
  uint16_t member_index = 0;

  bool operator==(const Route&) const = default;
  SNAPSHARD_FIELDS(group, term, member_index)
};

// The part of a SERIALIZABLE transaction's Commit that only the primary needs.
struct CommitAccesses {
  TransactionId transaction_id = kInvalidTransactionId;
  SnapshotVersion snapshot_version = 0;
  std::vector<KeyAccess> accesses;

  SNAPSHARD_FIELDS(transaction_id, snapshot_version, accesses)
};

struct SubmitBatch {
  Batch batch;
  SnapshotVersion known_version = 0;  // The latest version in the proxy's mirror.
  std::vector<TransactionId> outcome_queries;
  std::vector<Route> unreachable_routes;
  std::vector<TransactionId> export_queries;
  std::string_view encoded_batch;  // After decoding, the part of the input that holds `batch`.
  bool is_urgent = false;          // One of its commits releases a row with many waiters.
  std::vector<CommitAccesses> commit_accesses;  // In the order of the commits.

  SNAPSHARD_FIELDS(batch, known_version, outcome_queries, unreachable_routes, export_queries,
                   is_urgent, commit_accesses)

  void DecodeFrom(Decoder& decoder) {
    encoded_batch = decoder.GetRemainingBytes();
    decoder.Read(batch);
    encoded_batch.remove_suffix(decoder.GetRemainingBytes().size());
    std::apply([&](Batch& /*batch*/, auto&... fields) { (decoder.Read(fields), ...); },
               GetFields());
  }
};

// From a manager standby, and not answered: nodes that came to it in search of the primary.
struct ReportRedirectedNodes {
  std::vector<NodeId> nodes;
  SNAPSHARD_FIELDS(nodes)
};

// Answered at once from the applied state, without the log.
struct ReadSnapshot {
  static constexpr size_t kMaxDrawCount = 4096;

  SnapshotVersion known_version = 0;
  std::vector<SequenceOperation> sequence_draws;

  SNAPSHARD_FIELDS(known_version)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(sequence_draws))
};

// The proxy is alive, and closes this link in order to try another member. Not answered.
struct KeepSession {};

// The first request of a link. Answered only if the manager's history lacks `position`.
struct CheckHistory {
  HistoryPosition position;
  // Updates may omit the deltas that this primary has sent on another link of the same coordinator
  // with this process_incarnation.
  std::optional<uint64_t> delta_sharing_incarnation;

  SNAPSHARD_FIELDS(position, delta_sharing_incarnation)
};

// Sent five times a second while StallMonitor::GetStalledPercent() of the proxy's loop is at least
// kMinPercent. Not answered.
struct ReportStalls {
  static constexpr uint8_t kMinPercent = 25;

  uint8_t stalled_percent = 0;
  uint8_t long_stall_percent = 0;

  SNAPSHARD_FIELDS(stalled_percent, long_stall_percent)
  SNAPSHARD_ADDED_IN(6)
};

using Request = std::variant<OpenSession, SubmitBatch, ReportRedirectedNodes, ReadSnapshot,
                             KeepSession, CheckHistory, ReportStalls>;

enum class RejectionReason : uint8_t {
  kNotInFlight,     // The transaction finished earlier. This says nothing about its outcome.
  kCatalogChanged,  // Aborted: it depends on a definition that changed after its base_version.
  kTableWritten,    // Aborted: one of its consumed_table_ids was used after its base_version.
  kTableLocked,     // Aborted: another transaction holds an exclusive lock on a table that it used.
  kDeferred,        // Still in flight: it is decided when its predecessors have finished.
  kPredecessorAborted,
  kReadTableUsed,   // Aborted: one of its read_table_ids was used after its base_version.
  kWritesLost,      // Aborted: a later primary lacks one of its write_positions.
  kBucketsMoved,    // Aborted: the BucketMap of its map_version has been replaced.
  kUnserializable,  // Aborted: it is among the unserializable_ids.
};

struct Rejection {
  TransactionId transaction_id = kInvalidTransactionId;
  RejectionReason reason = RejectionReason::kNotInFlight;

  SNAPSHARD_FIELDS(transaction_id, reason)
};

struct BatchResult {
  TransactionId first_id = kInvalidTransactionId;  // Of begin_count consecutive IDs.
  std::vector<Rejection> rejections;               // The batch's other commits are recorded.
  std::vector<uint64_t> previous_counter_values;
  std::vector<SequencePosition> previous_sequence_positions;
  // The indexes of the sequence operations that had no effect, because their version was outdated.
  std::vector<uint32_t> rejected_sequence_indexes;

  SNAPSHARD_FIELDS(first_id, rejections, previous_counter_values)
  SNAPSHARD_ADDED_FIELDS(previous_sequence_positions, rejected_sequence_indexes)
};

// Error::detail of the 40001 of such an operation.
inline constexpr std::string_view kRejectedSequenceDetail =
    "The operation on the sequence had no effect.";

struct SessionOpened {
  SessionId session_id = 0;
  HistoryTransition history;  // From the position of the link's CheckHistory.

  SNAPSHARD_FIELDS(session_id, history)
};

// This copy of the batch had no effect, but an earlier copy may have been applied.
struct SessionExpired {};

// The last version at which a table was among the used_table_ids of a commit.
using TableUse = std::pair<SnapshotVersion, ObjectId>;

// All that changed after the request's known_version and after the link's earlier updates.
struct StateUpdate {
  std::variant<DeltaRange, Snapshot> snapshot;
  std::vector<Route> routes;
  std::shared_ptr<const CatalogDelta> catalog;
  std::vector<TableUse> table_uses;
  std::optional<HistoryTransition> history;  // As in SessionOpened, in the first update of a link.
  std::shared_ptr<const BucketLayout> layout;

  SNAPSHARD_FIELDS(snapshot, routes, catalog, table_uses, history, layout)
};

struct BatchApplied {
  BatchResult result;
  // Absent for an outcome that the manager is reading from its disk. The proxy asks again.
  std::vector<std::optional<TransactionOutcome>> outcomes;
  StateUpdate update;
  std::unique_ptr<LockView> locks;  // Null if the link has carried this view for this session.
  TransactionId skipped_end_id = kInvalidTransactionId;  // The end of the last skipped range.
  std::vector<ExportedSnapshot> exported_snapshots;      // Those of `export_queries` that exist.
  bool should_divert_clients = false;  // The coordinator is slow, and enough others are not.
  // The counter IDs of the batch's sequences whose values a ReadSnapshot can now draw.
  std::vector<ObjectId> busy_sequence_ids;

  SNAPSHARD_FIELDS(result, outcomes, update, locks, skipped_end_id, exported_snapshots)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(should_divert_clients), AddedIn<6>(busy_sequence_ids))
};

// The update is committed state. It is also current if a witness confirms `epoch`.
struct SnapshotRead {
  MemberEpoch epoch;
  StateUpdate update;
  // For each of the sequence_draws, or empty. One without a position has had no effect. The others
  // count only with that confirmation.
  std::vector<std::optional<SequencePosition>> previous_sequence_positions;

  SNAPSHARD_FIELDS(epoch, update)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(previous_sequence_positions))
};

// Unsolicited: a group has a new primary or a lock has changed, which the next batch will report.
struct StateChanged {};

// The answer to CheckHistory. The link's other requests have had no effect.
struct HistoryMismatch {};

// A piece of an encoded Reply that exceeds kMaxLinkMessageSize, as a catalog of an earlier release
// can.
struct ReplyPart {
  std::string bytes;
  bool is_last = false;

  SNAPSHARD_FIELDS(bytes, is_last)
};

// Unsolicited: the BucketMap is about to change, which aborts the running writers. No transaction
// should begin until it has, or for this long.
struct PauseBegins {
  uint32_t timeout_ms = 0;
  SNAPSHARD_FIELDS(timeout_ms)
};

using Reply = std::variant<SessionOpened, SessionExpired, BatchApplied, StateChanged, SnapshotRead,
                           HistoryMismatch, ReplyPart, PauseBegins>;

}  // namespace snapshard::session_protocol
