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

// A group to which an attempt has sent a request that acquires locks.
struct Participant {
  GroupClient* client = nullptr;
  uint64_t link_epoch = 0;  // Of the link that holds its unprepared state.
  uint32_t locking_request_count = 0;
  uint32_t outstanding_request_count = 0;  // Of the locking requests.
  bool is_prepare_requested = false;
  bool is_prepared = false;
  session_protocol::WritePosition write_position;  // Of its vote.
  uint64_t vote_index = 0;  // Of the client's CopyTracker, once all have voted.
  bool has_finished_fragments = false;
  data_protocol::ContentionLevel contention_level = 0;  // Of its last RowContended, or 0.
  bool is_paused = false;                               // That has not been answered yet.
  data_protocol::LockRelease lock_release = data_protocol::LockRelease::kAtDecision;

  bool ReleasesLocksEarly() const {
    return lock_release != data_protocol::LockRelease::kAtDecision;
  }
  bool HasLostState() const { return !is_prepared && link_epoch != client->GetLinkEpoch(); }
  Error MakeLostStateError() const {
    return MakeError(sql_state::kSerializationFailure, "lost the transaction's state on group {}",
                     client->GetRoute().group);
  }
};

// The state of a transaction under one ID, shared with its requests.
struct Attempt {
  TransactionStart start;
  std::shared_ptr<const SharedSnapshot> latest_snapshot;  // Of TakeLatestSnapshot().
  TransactionId age = kInvalidTransactionId;
  boost::container::small_vector<Participant, 2> participants;
  // Locking requests have been outstanding on several groups at once.
  bool has_overlapping_requests = false;
  uint32_t unsent_request_count = 0;  // Of the locking requests, which wait for a link.
  bool has_sent_final_request = false;
  bool has_failed_request = false;  // A locking one, whose command has not been rolled back.
  // The transactions whose locks it has taken over. The first ones are known to have committed.
  std::vector<TransactionId> predecessor_ids;
  size_t committed_predecessor_count = 0;
  // The error that aborted the attempt as a whole.
  Status fatal_status;
  std::optional<ContendedRow> contended_row;
  bool has_outdated_catalog = false;  // It has failed because DDL has committed since its start.
  bool keeps_locks = false;  // It passes no lock on, so that it can reserve all for its successor.
  std::optional<Duration> loss_backoff;  // Of PrimaryLosses. It precedes the next attempt.
  // A rollback to a savepoint resets none of the following, because the client may have seen
  // results.

  // The oldest snapshot under which it has read without a lock.
  std::optional<SnapshotVersion> unlocked_read_version;
  bool has_read_catalog = false;
  SnapshotVersion catalog_checked_version = 0;  // The catalog is known to be unchanged up to it.
  // Rarely used tables that it has read while it was whole. Those reads do not count as unlocked:
  // they hold under a later snapshot if the tables stay unused.
  session_protocol::TableIds stable_table_ids;
  bool allows_stable_reads = true;  // False once such a table was used during an earlier attempt.
  // The oldest snapshot that is known to see the earlier holders of its locks, and the row that
  // needs it.
  SnapshotVersion required_version = 0;
  ContendedRow required_row;
  // It is whole, and only a new snapshot would see the earlier holders of its locks.
  bool needs_new_snapshot = false;
  uint64_t newer_response_count = 0;  // Of the responses that have set `needs_new_snapshot`.
  // The highest command whose locking request has had a result that the client may have seen.
  CommandId last_locking_command_id = 0;
  // Such a command was rolled back. For the locks that follow, its reads count as unlocked.
  bool has_released_read = false;

  SnapshotVersion GetSnapshotVersion() const {
    return start.shared_snapshot->snapshot.GetVersion();
  }
  bool IsSnapshotConfirmed() const { return !start.is_provisional && !needs_new_snapshot; }
  bool HasOutstandingLockingRequest() const {
    return unsent_request_count > 0 ||
           std::ranges::any_of(participants, &Participant::outstanding_request_count);
  }
  // Whether the catalog that it has read may lack the DDL of an earlier holder of its locks.
  bool HasUncheckedCatalogRead() const {
    return has_read_catalog &&
           required_version > std::max(GetSnapshotVersion(), catalog_checked_version);
  }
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
  Status interrupt;
  std::chrono::milliseconds lock_timeout{0};
  bool is_whole = false;
  WaitTimes wait_times;
  GroupClient* reserving_client = nullptr;  // The group on which it waits for a reservation.
  PrimaryLosses primary_losses;
};

}  // namespace snapshard::coordinator
