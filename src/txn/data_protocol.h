#pragma once

// The messages of Service::kData, between a coordinator's event loop and a data primary.
// Views point into the received message.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/fields.h"
#include "common/node_id.h"
#include "common/status.h"
#include "txn/group_command.h"
#include "txn/history_position.h"
#include "txn/identifiers.h"
#include "txn/key_access_set.h"
#include "txn/shard_access.h"
#include "txn/snapshot.h"

namespace snapshard::data_protocol {

// Unique within a link.
using RequestId = uint64_t;

// The first message of a link: the term in which the manager's routing names this member as the
// primary. The primary of exactly that term answers Opened. Any other member closes the link, as
// does a demotion. Closing a link aborts its transactions that are not prepared, unless one of
// their requests had a provisional snapshot or `locks_first`.
struct Open {
  Term term = 0;
  HistoryTransition history;  // As in SetHistory.
  SNAPSHARD_FIELDS(term, history)
};

// The IDs and versions of the following messages are those of `history.history_id`. The primary
// closes the link unless they and all that it has received earlier belong to one history.
struct SetHistory {
  HistoryTransition history;
  SNAPSHARD_FIELDS(history)
};

// Answers a StatusQuery.
struct AddStatuses {
  RequestId request_id = 0;
  SnapshotVersion version = 0;
  std::vector<TransactionId> in_flight_ids;
  std::vector<TransactionId> finished_ids;
  SNAPSHARD_FIELDS(request_id, version, in_flight_ids, finished_ids)
};

// Answers a SnapshotMiss.
struct AddSnapshot {
  Snapshot snapshot;
  SNAPSHARD_FIELDS(snapshot)
};

struct DefineFragment {
  uint64_t fragment_id = 0;
  std::string_view bytes;
  SNAPSHARD_FIELDS(fragment_id, bytes)
};

// Empties the link's fragment cache. Requests that were received earlier are not affected.
struct ClearFragments {};

// Starts a fragment. Answered by one Response, and by one more for each Fetch.
struct Execute {
  RequestId request_id = 0;
  TransactionId transaction_id = kInvalidTransactionId;
  // transaction_id minus the ID of the first attempt. That ID is the age: lower is older.
  uint64_t age_offset = 0;
  SnapshotHeader snapshot;
  CommandId command_id = 0;
  // The number of earlier requests of this transaction to this group with acquires_locks, failed
  // and cancelled ones included. A mismatch means that state was lost, and fails with 40001.
  uint32_t locking_request_count = 0;
  bool acquires_locks = false;
  // Prepare after the fragment has succeeded, and send the last chunk as the vote.
  bool prepares = false;
  // The snapshot may lack acknowledged commits. Without `locks_first`, the request fails unless its
  // result is the same under every later snapshot.
  bool is_snapshot_provisional = false;
  // A locked row is read in its newest version. If the snapshot does not see that, the request
  // reports it in SnapshotUse::required_version, and does not fail.
  bool locks_first = false;
  // With `locks_first`: only its statement can be repeated, so it joins no chain. SKIP LOCKED also
  // skips a row with a newer version, which was locked after the snapshot.
  bool is_read_committed = false;
  // The transaction never prepares. It takes no locks, and works on the versions that it sees.
  bool is_dry_run = false;
  bool reports_finish = false;  // With `prepares`: FragmentFinished precedes the vote.
  uint32_t lock_timeout_ms = 0;
  uint64_t skipped_row_count = 0;
  uint64_t fragment_id = 0;
  std::string_view arguments;
  // In the transaction's first request with acquires_locks: a state of the manager in which
  // transaction_id has been issued.
  HistoryPosition history_position;
  // NOWAIT and SKIP LOCKED wait for a lock holder that had committed by this version or the
  // snapshot's.
  SnapshotVersion latest_version = 0;
  CommandId read_command_offset = 0;                  // As in FragmentRequest.
  SnapshotVersion map_version = 0;                    // Of the snapshot's BucketMap.
  bool is_serializable = false;                       // Its responses have `accesses`.
  std::optional<std::vector<GroupId>> source_groups;  // As in FragmentRequest.
  // Its fragment may take increment locks: it is a READ COMMITTED statement, or a provisional first
  // one.
  bool accepts_increments = false;
  // It belongs to a provisional read. It fails rather than move to a scan worker.
  bool reports_skipped_writers = false;

  CommandId GetReadCommandId() const { return command_id - read_command_offset; }

  SNAPSHARD_FIELDS(request_id, transaction_id, age_offset, snapshot, command_id,
                   locking_request_count, acquires_locks, prepares, is_snapshot_provisional,
                   locks_first, is_read_committed, is_dry_run, reports_finish, lock_timeout_ms,
                   skipped_row_count, fragment_id, arguments, history_position, latest_version,
                   read_command_offset, map_version, is_serializable)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(source_groups), AddedIn<6>(accepts_increments),
                         AddedIn<6>(reports_skipped_writers))
};

// Follows lock waits in search of a cycle: from a primary to the coordinator of a blocker, and from
// there to the primaries on which that transaction may be waiting. Not answered.
struct Probe {
  struct Wait {
    TransactionId age = kInvalidTransactionId;
    GroupId group = 0;
    TransactionId blocker_age = kInvalidTransactionId;

    bool operator==(const Wait&) const = default;
    SNAPSHARD_FIELDS(age, group, blocker_age)
  };

  Wait initiator;
  uint64_t probe_id = 0;  // Increases on the initiator's primary.
  // Of the youngest transaction on the path. The initiator's coordinator may replace it by only an
  // age, to fail every wait of that transaction.
  Wait victim;
  bool has_found_cycle = false;  // It goes round again to fail the victim.
  TransactionId target_age = kInvalidTransactionId;
  TransactionId target_id = kInvalidTransactionId;  // Invalid for a reservation.
  // A transaction on the path has not locked its rows in the order of its statements.
  bool has_reordered_locks = false;
  // The initiator waits for the target's claim. It is not forwarded, and the target aborts if its
  // trial waits for a lock.
  bool revokes_claim = false;
  // `victim` is a READ COMMITTED statement with earlier locks, so its client would get 40P01.
  bool is_victim_protected = false;
  // The youngest transaction on the path that can give up its reordered locks in place of such a
  // victim.
  TransactionId substitute_age = kInvalidTransactionId;
  // A predecessor of the target has aborted. It has no initiator, and is not forwarded.
  bool has_aborted_predecessor = false;
  // The target blocks a request with the priority of PrioritizeLocks, which its own waits inherit.
  // It has no initiator, and goes no further than those waits.
  bool passes_priority = false;
  // These tell a whole transaction of contention on `initiator.group`: outside a trial its
  // request waits for a lock, or another request waits for one of its locks. They are not
  // forwarded.
  bool reports_wait = false;
  bool reports_waiter = false;
  SNAPSHARD_FIELDS(initiator, probe_id, victim, has_found_cycle, target_age, target_id,
                   has_reordered_locks, revokes_claim, is_victim_protected, substitute_age,
                   has_aborted_predecessor, passes_priority)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(reports_wait), AddedIn<5>(reports_waiter))
};

// The bit width of the number of requests per second that compete for a row.
using ContentionLevel = uint8_t;

// Orders the transactions that pass locks on. It exceeds those of a transaction's predecessors, so
// commits never wait for each other in a cycle. No result depends on it.
using OrderTimestamp = uint64_t;

// How a transaction takes contended locks on one group.
enum class ContentionPolicy : uint8_t {
  // Its requests run a trial, in which they only claim their rows, and report RowContended.
  kUndecided,
  kSuspended,  // It gives up its claims, and its requests stay paused.
  kExclusive,  // It waits until all other holders have ended.
  kChaining,   // It waits until all other holders have passed the lock on.
  // It has all its locks and claims on all groups, and runs in the order of the timestamps.
  kOrdered,
};

enum class LockRelease : uint8_t {
  kAtDecision,
  // The transaction waits for no further lock on any group. It passes its locks on once its prepare
  // is queued.
  kAtPrepare,
};

// Asks for one TimestampProposal, which follows a RowContended, if there is one. The later
// transactions on the claimed rows then wait for the Proceed.
struct RequestTimestamp {
  TransactionId transaction_id = kInvalidTransactionId;
  OrderTimestamp min_timestamp = 0;
  SNAPSHARD_FIELDS(transaction_id, min_timestamp)
};

// Withdraws a TimestampProposal, because the transaction waits. Not answered.
struct WithdrawTimestamp {
  TransactionId transaction_id = kInvalidTransactionId;
  SNAPSHARD_FIELDS(transaction_id)
};

// Answers a RowContended, or changes `lock_release` from kAtDecision. Not answered.
struct Proceed {
  TransactionId transaction_id = kInvalidTransactionId;
  ContentionPolicy policy = ContentionPolicy::kUndecided;
  LockRelease lock_release = LockRelease::kAtDecision;
  // The highest that any group has reported. A group that has made no proposal for kOrdered is the
  // only one with claims, and chooses a higher one.
  OrderTimestamp timestamp = 0;
  bool may_chain_elsewhere = false;  // It may have predecessors on another group.
  SNAPSHARD_FIELDS(transaction_id, policy, lock_release, timestamp, may_chain_elsewhere)
};

// Asks for the next chunk after a Response whose chunk was not the last.
struct Fetch {
  RequestId request_id = 0;
  SNAPSHARD_FIELDS(request_id)
};

// Stops an Execute or a Prepare. A Response may still arrive. An unknown ID is ignored.
struct Cancel {
  RequestId request_id = 0;
  SNAPSHARD_FIELDS(request_id)
};

// Undoes the writes and locks of `command_id` and later commands. Not answered. Their requests
// have finished or were cancelled.
struct RollBackToCommand {
  TransactionId transaction_id = kInvalidTransactionId;
  CommandId command_id = 0;
  // Unless it is 0, the locks stay, for this repetition of a READ COMMITTED statement. A later
  // rollback to the same command can release them.
  uint32_t repetition_number = 0;
  SNAPSHARD_FIELDS(transaction_id, command_id, repetition_number)
};

// Lets a Prepare write contended increments behind the chains of their rows, and pass its locks on.
struct IncrementOrder {
  // It only makes a proposal, which is Response::timestamp and lasts until a WithdrawTimestamp.
  bool is_proposal = false;
  OrderTimestamp timestamp = 0;  // The highest proposal, or 0 if no other group needs one.
  SNAPSHARD_FIELDS(is_proposal, timestamp)
};

// The error of a Prepare that needs an IncrementOrder. The transaction stays as it is.
inline constexpr SqlState kIncrementOrderRequired = sql_state::kObjectNotInPrerequisiteState;

// Answered by an OK Response once the writes and locks are replicated, also if they already were.
struct Prepare {
  RequestId request_id = 0;
  TransactionId transaction_id = kInvalidTransactionId;
  uint32_t locking_request_count = 0;
  // It may be withdrawn. A large transaction is refused, and stays as it is.
  bool is_early = false;
  bool is_urgent = false;  // A Response of any group had `has_lock_queue`.
  std::optional<IncrementOrder> increment_order;
  SNAPSHARD_FIELDS(request_id, transaction_id, locking_request_count, is_early, is_urgent)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(increment_order))
};

// Makes the transaction active again after an early Prepare, which has been answered or cancelled,
// and whose vote the coordinator never uses. Not answered.
struct WithdrawPrepare {
  TransactionId transaction_id = kInvalidTransactionId;
  SNAPSHARD_FIELDS(transaction_id)
};

// The outcome: a commit that the manager has recorded, or an abort of a transaction that can never
// commit. Not answered, and ignored for an unknown ID. It can arrive on any link.
struct Decide {
  TransactionId transaction_id = kInvalidTransactionId;
  bool is_committed = false;
  // For a commit, a version whose snapshot shows the transaction as finished.
  SnapshotVersion version = 0;
  // For an abort: the locks become a reservation for the next attempt, until ReleaseRows.
  bool reserves_rows = false;
  bool is_version_exact = false;  // The list of the version before it contains the transaction.
  SNAPSHARD_FIELDS(transaction_id, is_committed, version, reserves_rows, is_version_exact)
};

// Queues on a contended row, and is answered once the row is locked against all writers but those
// of `age`. It fails with 40P01 in a deadlock. If the row is reserved, the response's
// SnapshotUse::required_version is above 0, and covers all its earlier holders.
struct ReserveRow {
  RequestId request_id = 0;
  TransactionId age = kInvalidTransactionId;
  std::string_view key;
  // The retry is only guessed, so a request with NOWAIT or SKIP LOCKED revokes the reservation.
  bool is_revocable = false;
  bool may_wait = true;  // Otherwise a row that has a holder is answered with OK, and not reserved.
  LockMode mode = LockMode::kNoKeyUpdate;
  SNAPSHARD_FIELDS(request_id, age, key, is_revocable, may_wait, mode)
};

// A table lock waits for the transaction, and keeps the other waiters of its rows from finishing.
// So its lock requests precede theirs from now on. Not answered.
struct PrioritizeLocks {
  TransactionId transaction_id = kInvalidTransactionId;
  SNAPSHARD_FIELDS(transaction_id)
};

// Drops the reservations of `age`, also those that wait. So does the end of the link.
struct ReleaseRows {
  TransactionId age = kInvalidTransactionId;
  SNAPSHARD_FIELDS(age)
};

// Answered by an OK Response, which shows that the link's earlier messages have taken effect.
struct ConfirmRelease {
  RequestId request_id = 0;
  // Unless it is invalid, this transaction is aborted first: an earlier link may have lost its
  // Decide.
  TransactionId aborted_id = kInvalidTransactionId;
  SNAPSHARD_FIELDS(request_id, aborted_id)
};

// Answered by a Response whose chunk holds an encoded GroupActivity.
struct GetActivity {
  RequestId request_id = 0;
  SNAPSHARD_FIELDS(request_id)
};

// Answered by a Response whose chunk holds an encoded uint64_t. It needs no snapshot or lock.
struct EstimateRowCount {
  RequestId request_id = 0;
  StorageId storage_id = 0;
  SNAPSHARD_FIELDS(request_id, storage_id)
};

// Answered by a Response whose chunk holds an encoded string: the command's encoded Reply.
struct RunCommand {
  RequestId request_id = 0;
  GroupCommand command;
  SNAPSHARD_FIELDS(request_id, command)
};

// Sent on the arrival of each Response that IsLarge(), also of a cancelled request. Not answered.
struct AcknowledgeResponse {
  uint64_t chunk_size = 0;
  SNAPSHARD_FIELDS(chunk_size)
};

using Request = std::variant<Open, AddStatuses, AddSnapshot, DefineFragment, ClearFragments,
                             Execute, Fetch, Cancel, RollBackToCommand, Prepare, Decide, ReserveRow,
                             ReleaseRows, Probe, GetActivity, WithdrawPrepare, AcknowledgeResponse,
                             Proceed, ConfirmRelease, SetHistory, EstimateRowCount,
                             RequestTimestamp, WithdrawTimestamp, PrioritizeLocks, RunCommand>;

// How the result of a request, so far, depends on its snapshot.
struct SnapshotUse {
  // It has read a range, or a key that the transaction has not locked against writers.
  bool has_unlocked_read = false;
  // Unless it is 0, the snapshot misses an earlier holder of a row that the request has locked, and
  // the snapshot of this version sees them all. With `locks_first`, only a new snapshot does.
  SnapshotVersion required_version = 0;
  // Only with `is_read_committed`: it has read the newest versions of more than one key.
  bool has_several_keys = false;
  SNAPSHARD_FIELDS(has_unlocked_read, required_version, has_several_keys)
};

struct Response {
  RequestId request_id = 0;
  Status status;
  ResultChunk chunk;
  SnapshotUse snapshot_use;
  // The row that has caused a 40001 or snapshot_use.required_version, if any. At SERIALIZABLE, also
  // a duplicate that the snapshot does not see.
  std::string conflict_key;
  LockMode conflict_mode = LockMode::kKeyShare;  // In which a deadlock's victim has requested it.
  // The transaction must abort as a whole because it has lost state: no savepoint revives it.
  bool is_fatal = false;
  // Unless it is 0, `chunk` holds only a part of a chunk's bytes, and this many follow in the next
  // responses. So no message is large, and a wide row does not delay the link's other requests.
  uint64_t remaining_chunk_size = 0;
  // Of a vote whose third copy is outstanding: the log index that a CopyNotice will reach.
  uint64_t vote_index = 0;
  // Of a vote: the log up to this index holds all that the transaction has logged, if anything.
  uint64_t write_index = 0;
  // Of a vote after writes to a published table: the first_index and change_size of its position.
  std::optional<std::pair<uint64_t, uint64_t>> published_writes;
  Term logged_term = 0;  // Of a vote: as in group_protocol::Heartbeat.
  // A large response is subject to flow control, so later replies can overtake it. A vote must
  // precede its CopyNotice.
  bool IsLarge() const { return chunk.bytes.size() >= (size_t{16} << 10) && vote_index == 0; }
  uint64_t lock_wait_us = 0;  // Since the previous response.
  // The transactions whose locks this one has taken over on the group. It commits only after them.
  std::vector<TransactionId> predecessor_ids;
  OrderTimestamp timestamp = 0;           // Of the transaction, as far as this group knows it.
  bool has_lock_queue = false;            // As in LockTable::HasLongQueue(), for the transaction.
  std::vector<KeyAccess> accesses;        // Since the previous response.
  bool has_contended_increments = false;  // A Prepare would now need an IncrementOrder.
  // For Execute::reports_skipped_writers: the writers of all versions that the request has met so
  // far, and that its snapshot does not see. Absent if they are too many, or not known.
  std::optional<std::vector<TransactionId>> skipped_writer_ids;
  SNAPSHARD_FIELDS(request_id, status, chunk, snapshot_use, conflict_key, conflict_mode, is_fatal,
                   remaining_chunk_size, vote_index, write_index, logged_term, lock_wait_us,
                   predecessor_ids, timestamp, published_writes, has_lock_queue, accesses)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(has_contended_increments), AddedIn<6>(skipped_writer_ids))
};

// The primary needs the whole list of an Execute's snapshot, and waits for AddSnapshot or Cancel.
struct SnapshotMiss {
  RequestId request_id = 0;
  SNAPSHARD_FIELDS(request_id)
};

// Asks which of `transaction_ids` are in the list of `version`, which is that of a running
// Execute's snapshot or its `latest_version`.
struct StatusQuery {
  RequestId request_id = 0;
  SnapshotVersion version = 0;
  std::vector<TransactionId> transaction_ids;

  AddStatuses BuildAnswer(const Snapshot& snapshot) const {
    AddStatuses answer{.request_id = request_id, .version = snapshot.GetVersion()};
    for (const TransactionId id : transaction_ids) {
      (snapshot.IsVisible(id) ? answer.finished_ids : answer.in_flight_ids).push_back(id);
    }
    return answer;
  }

  SNAPSHARD_FIELDS(request_id, version, transaction_ids)
};

// What a trial predicts for the real run of its requests.
enum class TrialResult : uint8_t {
  kSuccess,
  kPossibleFailure,
  kUnknownLocks,  // The transaction cannot be ordered by its claims.
};

// An Execute with `locks_first` has met a contended row. It and the transaction's later locking
// requests have run a trial, and pause until Proceed or Cancel. Repeated after further requests.
struct RowContended {
  RequestId request_id = 0;
  // Of the transaction on this group so far, or 0 if the trial is still waiting for a lock.
  uint32_t locking_request_count = 0;
  ContentionLevel level = 0;  // The highest among its rows.
  TrialResult result = TrialResult::kSuccess;
  // The trial waits for the increment lock of a first attempt, whose client may keep it for long.
  bool awaits_increment = false;
  SNAPSHARD_FIELDS(request_id, locking_request_count, level, result)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(awaits_increment))
};

struct TimestampProposal {
  RequestId request_id = 0;  // Of the RowContended.
  OrderTimestamp timestamp = 0;
  SNAPSHARD_FIELDS(request_id, timestamp)
};

// The fragment of an Execute with `prepares` has succeeded, and only the vote is outstanding. Sent
// for `reports_finish`, and for a transaction that has paused.
struct FragmentFinished {
  RequestId request_id = 0;
  OrderTimestamp timestamp = 0;  // As in Response.
  SNAPSHARD_FIELDS(request_id, timestamp)
};

// The coordinator sends nothing between Open and this.
struct Opened {
  uint32_t second_standby_wait_ms = 0;
  SNAPSHARD_FIELDS(second_standby_wait_ms)
};

// The log up to this index is on every standby that is not excluded. Sent once per turn at most.
struct CopyNotice {
  uint64_t synchronous_index = 0;
  SNAPSHARD_FIELDS(synchronous_index)
};

// The last message of a primary that hands over or steps down.
struct Demoted {};

// The primary is about to hand over. The coordinator queues the requests of transactions that have
// no state here, as it does without a link.
struct Draining {};

using Reply = std::variant<Response, SnapshotMiss, StatusQuery, Opened, CopyNotice, Probe,
                           RowContended, FragmentFinished, Demoted, TimestampProposal, Draining>;

}  // namespace snapshard::data_protocol
