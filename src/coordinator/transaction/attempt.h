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
#include "coordinator/transaction/retry_plan.h"
#include "coordinator/transaction/scope_stack.h"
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

  LatestState GetLatestState() const {
    return {*snapshots.GetCatalog(), snapshots.GetBucketMap().version, proxy.GetTableUses()};
  }
};

enum class ProposalState : uint8_t { kNone, kRequested, kReceived };
// Of the prepare that a participant's final request carries.
enum class VoteState : uint8_t { kNone, kRequested, kFragmentsFinished, kReceived };
// Of the attempt's last locking request, if the session has marked one.
enum class FinalRequestState : uint8_t { kNone, kSubmitted, kSent, kOthersPrepared };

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
  VoteState vote_state = VoteState::kNone;
  session_protocol::WritePosition write_position;  // Of its vote.
  uint64_t vote_index = 0;  // Of the client's CopyTracker, once all have voted.

  // Its latest report, unless all requests of that trial were cancelled before they ran.
  std::optional<data_protocol::RowContended> contention;
  bool has_increment_plan = false;  // Of the request that has sent that report.
  ProposalState proposal_state = ProposalState::kNone;
  // As of the latest Proceed.
  data_protocol::ContentionPolicy policy = data_protocol::ContentionPolicy::kUndecided;
  data_protocol::LockRelease lock_release = data_protocol::LockRelease::kAtDecision;
  bool has_failed_in_one_chain = false;   // A request has failed with at most one predecessor.
  bool has_contended_increments = false;  // As in data_protocol::Response, at any time so far.
  bool has_met_other_holder = false;      // A request has waited, or has found a newer version.

  bool IsPrepareRequested() const { return vote_state != VoteState::kNone; }
  bool HasFinishedFragments() const { return vote_state >= VoteState::kFragmentsFinished; }
  bool IsOrdered() const { return policy == data_protocol::ContentionPolicy::kOrdered; }
  bool ForbidsFurtherLocks() const {
    return IsOrdered() || lock_release != data_protocol::LockRelease::kAtDecision;
  }
  bool HasLostState() const {
    return vote_state != VoteState::kReceived && link_epoch != client->GetLinkEpoch();
  }
  Error MakeLostStateError() const {
    return MakeError(sql_state::kSerializationFailure, "lost the transaction's state on group {}",
                     client->GetRoute().group);
  }
};

struct RowConflict {
  ContendedRow row;
  std::optional<size_t> request_hash;  // Identifies the request that has failed, in any attempt.
};

// The wait for a table lock or an advisory lock during which an attempt has failed.
struct FailedLockWait {
  TableAccessSet accesses;                         // Those that a table lock may exclude.
  std::optional<GlobalLockRequest> table_request;  // If it has requested a table lock itself.
  std::optional<GlobalLockRequest> deadlocked_request;
  std::vector<TransactionId> row_waiter_ids;  // The transactions that were waiting for its rows.
};

// The state of a transaction under one ID, shared with its requests.
struct Attempt {
  Attempt(TransactionId first_id, const RetryPlan& retry_plan, const TableUseHistory& table_uses)
      : age(first_id), plan(retry_plan), scopes(table_uses) {}

  // Ends the attempt: no savepoint revives it. Returns its first such error, which is the one that
  // counts. It does nothing if `error` is OK.
  Status Fail(AbortCause cause, Status error);
  const Status& GetStatus() const { return fatal_status_; }
  bool HasFailed() const { return !fatal_status_.IsOk(); }
  // For an error that fails only a statement, and that a retry follows unless a rollback does.
  void RecordAbortCause(AbortCause cause) { abort_cause_ = std::max(abort_cause_, cause); }
  AbortCause GetAbortCause() const { return abort_cause_; }
  // The commands from `command_id` on are undone, and with them their errors.
  void RecordRollback(CommandId command_id);
  // Returns GetStatus(), after it has failed the attempt if that has lost a participant, or if
  // `snapshots` shows that the manager has aborted it or replaced the map of its locks.
  Status CheckAlive(const SnapshotCache& snapshots);

  // If it is urgent, asks the members of the host to busy-poll during its next step.
  void RequestPolling(EventLoop& loop) const;
  void PrioritizeLocks();  // As in data_protocol, also for later participants.
  bool HasSentFinalRequest() const { return final_request_state >= FinalRequestState::kSent; }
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
  FailedLockWait& GetFailedWait() {
    if (failed_wait == nullptr) failed_wait = std::make_unique<FailedLockWait>();
    return *failed_wait;
  }

  TransactionId id = kInvalidTransactionId;
  TransactionId age = kInvalidTransactionId;
  RetryPlan plan;
  AttemptMode mode = AttemptMode::kInteractive;  // That of `plan`, once it is marked one-shot.
  bool was_marked_one_shot = false;              // Also if it runs with statement snapshots.
  bool may_have_increments = false;              // A request has had `accepts_increments`.
  bool is_id_exposed = false;                    // As in Transaction::ExposeId().
  ScopeStack scopes;
  KeyAccessSet key_accesses;
  boost::container::small_vector<Participant, 2> participants;
  std::optional<SnapshotVersion> map_version;  // Of its first locking request.
  // Locking requests have been outstanding on several groups at once.
  bool has_overlapping_requests = false;

  uint32_t last_request_number = 0;   // As in Participant.
  uint32_t unsent_request_count = 0;  // Of the locking requests, which wait for a link or are held.
  uint32_t held_request_count = 0;    // Those of them that the RequestSequencer holds back.
  uint32_t incomplete_request_count =
      0;  // Of the locking requests, also of those that have failed.
  std::optional<CommandId> broadcast_command_id;  // Of the last broadcast request with locks.
  FinalRequestState final_request_state = FinalRequestState::kNone;
  // It holds a row with many waiters, which it cannot pass on before its outcome.
  bool is_urgent = false;
  bool has_ordered_increments = false;  // Its groups may have passed their locks on.
  bool has_priority = false;            // Set by PrioritizeLocks().
  Status request_failure;  // Of a locking request whose command has not been rolled back.
  data_protocol::OrderTimestamp timestamp = 0;  // The highest that a group has reported.
  std::unique_ptr<Timer> proposal_timer;        // Runs while a proposal waits for another group.

  // Beside GetAbortCause(), these are the input of PlanRetry().
  std::optional<RowConflict> conflict;     // The latest one that has not been rolled back.
  std::vector<ContendedRow> changed_rows;  // Those that have outdated an unlocked read.
  std::optional<Duration> loss_backoff;    // Of PrimaryLosses.
  LockOrder required_lock_order = LockOrder::kParallel;  // After kLockInversion.
  std::unique_ptr<FailedLockWait> failed_wait;

 private:
  Status fatal_status_;
  AbortCause abort_cause_ = AbortCause::kOther;
};

// What wakes, limits and measures the waits of a transaction, across its attempts.
struct WaitContext {
  explicit WaitContext(EventLoop& loop, Function<void()> advance_requests = nullptr)
      : progress(loop),
        advance_call(loop, TurnPhase::kBatch, std::move(advance_requests)),
        admission(loop) {}

  Condition progress;         // Notified on every response, failure and interrupt.
  DeferredCall advance_call;  // Scheduled when a locking request is final, has paused or has ended.
  TransactionAdmission admission;
  Status interrupt;
  std::chrono::milliseconds lock_timeout{0};
  // The reservation of its row has spent the lock timeout of the request with this hash.
  std::optional<size_t> timed_out_request_hash;
  WaitTimes wait_times;
  GroupClient* reserving_client = nullptr;  // The group on which it waits for a reservation.
  bool blocks_prioritized_request = false;  // Set by each probe with `passes_priority`.
  PrimaryLosses primary_losses;
};

}  // namespace snapshard::coordinator
