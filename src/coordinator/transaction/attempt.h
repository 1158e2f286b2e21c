#pragma once

#include <boost/container/small_vector.hpp>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/transaction/global_lock_client.h"
#include "coordinator/transaction/group_client.h"
#include "coordinator/transaction/last_request_predictor.h"
#include "coordinator/transaction/manager_proxy.h"
#include "coordinator/transaction/primary_losses.h"
#include "runtime/event_loop.h"

namespace snapshard::coordinator {

class ProbeForwarder;
using ProbeForwarders = HashMap<TransactionId, ProbeForwarder*>;  // By age.

// What the transactions of one event loop share. It outlives them.
struct ClusterAccess {
  EventLoop& loop;
  ManagerProxy& proxy;
  GlobalLockClient& locks;
  const SnapshotCache& snapshots;
  const std::vector<std::unique_ptr<GroupClient>>& groups;
  LastRequestPredictor& predictor;
  ProbeForwarders& probe_forwarders;
};

// As in data_protocol::Response.
struct Vote {
  uint64_t index = 0;
  bool is_conditional = false;
};

// A group to which an attempt has sent a request that acquires locks.
struct Participant {
  GroupClient* client = nullptr;
  std::shared_ptr<CopyTracker> copy_tracker;  // Of the link that holds its unprepared state.
  uint32_t locking_request_count = 0;
  uint32_t outstanding_request_count = 0;  // Of the locking requests.
  bool is_prepare_requested = false;
  std::optional<Vote> vote;  // That of an early prepare is recorded only at the commit.
  bool has_finished_fragments = false;
  bool has_unsuccessful_request = false;  // A locking one has failed or was cancelled.
  bool has_failed_with_one_lock = false;
  std::optional<data_protocol::RowContended> contention;  // Its latest report.
  bool is_timestamp_requested = false;
  bool has_proposed_timestamp = false;
  // As of the latest Proceed.
  data_protocol::ContentionPolicy policy = data_protocol::ContentionPolicy::kUndecided;
  data_protocol::LockRelease lock_release = data_protocol::LockRelease::kAtDecision;

  bool ForbidsFurtherLocks() const {
    return is_timestamp_requested || policy == data_protocol::ContentionPolicy::kOrdered ||
           lock_release != data_protocol::LockRelease::kAtDecision;
  }
  // Whether its writes and locks are known to be replicated.
  bool IsPrepared() const {
    return vote && (!vote->is_conditional || copy_tracker->IsCommitted(vote->index));
  }
  bool HasLostState() const { return copy_tracker->IsClosed() && !IsPrepared(); }
  Error MakeLostStateError() const {
    return MakeError(sql_state::kSerializationFailure, "lost the transaction's state on group {}",
                     client->GetRoute().group);
  }
};

// The current statement of a READ COMMITTED transaction.
struct StatementState {
  bool has_earlier_locks = false;  // Of previous statements.
  std::optional<GroupId> first_group;
  bool uses_several_groups = false;
  // Its latest run has lost a deadlock that locking in the order of the rows may not have had.
  bool has_reordering_deadlock = false;
  // Its repetitions for other reasons than an outdated read.
  uint32_t conflict_count = 0;
};

// The state of a transaction under one ID, shared with its requests.
struct Attempt {
  TransactionStart start;
  std::shared_ptr<const SharedSnapshot> latest_snapshot;  // Of TakeLatestSnapshot().
  TransactionId age = kInvalidTransactionId;
  boost::container::small_vector<Participant, 2> participants;
  // Locking requests have been outstanding on several groups at once.
  bool has_overlapping_requests = false;
  std::optional<GroupId> latest_group;  // Of the latest request.
  bool has_finished_requests = false;   // By Transaction::FinishRequests().
  uint32_t queued_request_count = 0;    // Locking ones that wait for a link to open.
  bool has_sent_final_request = false;
  Status request_failure;  // Of a locking request whose command has not been rolled back.
  // An earlier attempt had an outdated read, which a chain would cause again.
  bool must_avoid_chains = false;
  // It only finds out how the transaction fails under one snapshot, and cannot commit.
  bool is_dry_run = false;
  bool needs_dry_run = false;                   // As the next attempt.
  data_protocol::OrderTimestamp timestamp = 0;  // The highest that a group has reported.
  // The transactions whose locks it has taken over. The first ones are known to have committed.
  std::vector<TransactionId> predecessor_ids;
  size_t committed_predecessor_count = 0;
  // The error that aborted the attempt as a whole.
  Status fatal_status;
  std::optional<ContendedRow> contended_row;
  std::optional<StatementState> statement;  // From the first StartStatement() on.
  // A rollback to a savepoint resets none of the following, because the client may have seen
  // results. The end of a READ COMMITTED statement resets all.

  // The oldest snapshot under which it has read without a lock.
  std::optional<SnapshotVersion> unlocked_read_version;
  bool has_read_catalog = false;
  // Rarely written tables that it has read while it was whole. Those reads do not count as
  // unlocked: they hold under a later snapshot if the tables stay unchanged.
  session_protocol::TableIds stable_table_ids;
  // The oldest snapshot that is known to see the earlier holders of its locks, and the row that
  // needs it.
  SnapshotVersion required_version = 0;
  ContendedRow required_row;
  // It is whole, and only a new snapshot would see the earlier holders of its locks.
  bool needs_new_snapshot = false;
  // The highest command whose locking request has had a result that the client may have seen.
  CommandId last_locking_command_id = 0;
  // Such a command was rolled back. For the locks that follow, its reads count as unlocked.
  bool has_released_read = false;

  SnapshotVersion GetSnapshotVersion() const {
    return start.shared_snapshot->snapshot.GetVersion();
  }
  bool IsSnapshotConfirmed() const { return !start.is_provisional && !needs_new_snapshot; }
  // Returns whether any of `transaction_ids` is new.
  bool AddPredecessors(std::span<const TransactionId> transaction_ids) {
    const size_t previous_count = predecessor_ids.size();
    for (const TransactionId id : transaction_ids) {
      if (std::ranges::count(predecessor_ids, id) == 0) predecessor_ids.push_back(id);
    }
    return predecessor_ids.size() > previous_count;
  }
  void RecordUnlockedRead(SnapshotVersion version) {
    unlocked_read_version = std::min(unlocked_read_version.value_or(version), version);
  }
  // Whether no current snapshot is known to give the results of both its locked and its other
  // reads.
  bool HasOutdatedRead() const {
    return unlocked_read_version &&
           (!IsSnapshotConfirmed() ||
            *unlocked_read_version < std::max(required_version, GetSnapshotVersion()));
  }
  void ClearReads() {
    unlocked_read_version.reset();
    stable_table_ids.clear();
    required_version = last_locking_command_id = 0;
    has_read_catalog = needs_new_snapshot = has_released_read = false;
  }
  static Error MakeOutdatedReadError() {
    Error error = MakeError(sql_state::kSerializationFailure,
                            "could not serialize access due to a concurrent row lock");
    error.detail =
        "A transaction that locked one of the same rows has committed since the snapshot, so a "
        "read may have missed its writes.";
    return error;
  }

  Participant* FindParticipant(const GroupClient& client) {
    for (Participant& participant : participants) {
      if (participant.client == &client) return &participant;
    }
    return nullptr;
  }
};

inline bool IsConflict(const Status& status) {
  return status.HasCode(sql_state::kSerializationFailure) ||
         status.HasCode(sql_state::kDeadlockDetected);
}

// What the requests of a transaction need from it, across its attempts.
struct WaitContext {
  explicit WaitContext(EventLoop& loop, Function<void()> advance_requests = nullptr)
      : progress(loop), advance_call(loop, TurnPhase::kBatch, std::move(advance_requests)) {}

  Condition progress;         // Notified on every response, failure and interrupt.
  DeferredCall advance_call;  // Scheduled when a locking request is final, has paused or has ended.
  Function<void()> handle_contention;  // May be null.
  Status interrupt;
  std::chrono::milliseconds lock_timeout{0};
  bool is_whole = false;
  uint64_t lock_handover_count = 0;
  // The unanswered reads that have overtaken the held requests. Those stay held meanwhile, so that
  // their rows are locked for less time, and they can still become final.
  uint32_t overtaking_read_count = 0;
  WaitTimes wait_times;
  GroupClient* reserving_client = nullptr;  // The group on which it waits for a reservation.
  PrimaryLosses primary_losses;
  int64_t buffered_chunk_size = 0;  // Of the complete chunks that its streams hold, in bytes.
};

}  // namespace snapshard::coordinator
