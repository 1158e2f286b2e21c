#pragma once

#include <boost/container/small_vector.hpp>

#include <memory>
#include <optional>
#include <vector>

#include "coordinator/transaction/global_lock_client.h"
#include "coordinator/transaction/group_client.h"
#include "coordinator/transaction/last_request_predictor.h"
#include "coordinator/transaction/manager_proxy.h"
#include "coordinator/transaction/primary_losses.h"
#include "coordinator/transaction/retry_policy.h"
#include "coordinator/transaction/snapshot_validity.h"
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

enum class ProposalState : uint8_t { kNone, kRequested, kReceived };

// A group to which an attempt has sent a request that acquires locks.
struct Participant {
  GroupClient* client = nullptr;
  uint64_t link_epoch = 0;  // Of the link that holds its unprepared state.
  uint32_t locking_request_count = 0;
  uint32_t outstanding_request_count = 0;  // Of the locking requests.
  // The attempt numbers its locking requests from 1, in the order in which it sends them. Those of
  // `Attempt::broadcast_command_id` share a number, because its statement gives its rows no order.
  uint32_t last_request_number = 0;
  uint32_t first_waiting_request_number = 0;  // No earlier one can wait, while any is outstanding.
  // As in data_protocol::Probe. The first lasts while a request is outstanding.
  bool has_reported_wait = false;
  bool has_reported_waiter = false;
  bool is_prepare_requested = false;
  bool is_prepared = false;
  session_protocol::WritePosition write_position;  // Of its vote.
  uint64_t vote_index = 0;  // Of the client's CopyTracker, once all have voted.
  bool has_finished_fragments = false;
  // Its latest report, unless all requests of that trial were cancelled before they ran.
  std::optional<data_protocol::RowContended> contention;
  ProposalState proposal_state = ProposalState::kNone;
  // As of the latest Proceed.
  data_protocol::ContentionPolicy policy = data_protocol::ContentionPolicy::kUndecided;
  data_protocol::LockRelease lock_release = data_protocol::LockRelease::kAtDecision;
  bool has_failed_in_one_chain = false;  // A request has failed with at most one predecessor.

  bool IsOrdered() const { return policy == data_protocol::ContentionPolicy::kOrdered; }
  bool ForbidsFurtherLocks() const {
    return IsOrdered() || lock_release != data_protocol::LockRelease::kAtDecision;
  }
  bool HasLostState() const { return !is_prepared && link_epoch != client->GetLinkEpoch(); }
  Error MakeLostStateError() const {
    return MakeError(sql_state::kSerializationFailure, "lost the transaction's state on group {}",
                     client->GetRoute().group);
  }
};

// The state of a transaction under one ID, shared with its requests.
struct Attempt {
  TransactionId id = kInvalidTransactionId;
  TransactionId age = kInvalidTransactionId;
  SnapshotValidity snapshot;
  KeyAccessSet key_accesses;
  boost::container::small_vector<Participant, 2> participants;
  std::optional<SnapshotVersion> map_version;  // Of its first locking request.
  // Locking requests have been outstanding on several groups at once.
  bool has_overlapping_requests = false;
  LockOrder lock_order = LockOrder::kParallel;
  uint32_t last_request_number = 0;   // As in Participant.
  uint32_t unsent_request_count = 0;  // Of the locking requests, which wait for a link or are held.
  uint32_t held_request_count = 0;    // Those of them that the RequestSequencer holds back.
  uint32_t incomplete_request_count =
      0;  // Of the locking requests, also of those that have failed.
  std::optional<CommandId> broadcast_command_id;  // Of the last broadcast request with locks.
  bool has_submitted_final_request = false;       // It may still be unsent.
  bool has_sent_final_request = false;
  // It holds a row with many waiters, which it cannot pass on before its outcome.
  bool is_urgent = false;
  bool has_priority = false;  // Set by PrioritizeLocks().
  Status request_failure;     // Of a locking request whose command has not been rolled back.
  data_protocol::OrderTimestamp timestamp = 0;  // The highest that a group has reported.
  std::unique_ptr<Timer> proposal_timer;        // Runs while a proposal waits for another group.
  // The error that aborted the attempt as a whole.
  Status fatal_status;
  bool keeps_locks = false;  // As in RetryPolicy::ShouldKeepLocks().
  // Its reservations are the locks of the previous attempt, and not the rows of conflicts.
  bool has_inherited_rows = false;
  // It only finds out how the transaction fails under one snapshot, and cannot commit.
  bool is_dry_run = false;

  // Returns `status`, and makes it `fatal_status` if it is an error.
  Status FailOnError(Status status) {
    if (!status.IsOk()) fatal_status = status;
    return status;
  }
  // Returns `fatal_status`, after it has set that if the attempt has lost a participant, or if
  // `snapshots` shows that the manager has aborted it or replaced the map of its locks.
  Status CheckAlive(const SnapshotCache& snapshots);
  // If it is urgent, asks the members of the host to busy-poll during its next step.
  void RequestPolling(EventLoop& loop) const;
  void PrioritizeLocks();  // As in data_protocol, also for later participants.
  bool HasOutstandingLockingRequest() const {
    return unsent_request_count > 0 ||
           std::ranges::any_of(participants, &Participant::outstanding_request_count);
  }
  Participant* FindParticipant(const GroupClient& client) {
    for (Participant& participant : participants) {
      if (participant.client == &client) return &participant;
    }
    return nullptr;
  }
};

// What the requests of a transaction need from it, across its attempts.
struct WaitContext {
  explicit WaitContext(EventLoop& loop, Function<void()> advance_requests = nullptr)
      : progress(loop), advance_call(loop, TurnPhase::kBatch, std::move(advance_requests)) {}

  Condition progress;         // Notified on every response, failure and interrupt.
  DeferredCall advance_call;  // Scheduled when a locking request is final, has paused or has ended.
  Function<void()> handle_contention;  // May be null.
  Status interrupt;
  std::chrono::milliseconds lock_timeout{0};
  bool is_serializable = false;
  WaitTimes wait_times;
  GroupClient* reserving_client = nullptr;  // The group on which it waits for a reservation.
  bool blocks_prioritized_request = false;  // Set by each probe with `passes_priority`.
  PrimaryLosses primary_losses;
  RetryPolicy retry_policy;
};

}  // namespace snapshard::coordinator
