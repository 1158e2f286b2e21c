#pragma once

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "common/hash_map.h"
#include "datanode/commit_chains.h"
#include "datanode/contention_estimator.h"
#include "datanode/data_node_options.h"
#include "datanode/group_state.h"
#include "datanode/increment_table.h"
#include "datanode/inherited_spills.h"
#include "datanode/local_transaction.h"
#include "datanode/lock_table.h"
#include "datanode/log_writer.h"
#include "datanode/new_row_reservations.h"
#include "datanode/recent_writers.h"
#include "datanode/unrestored_lock_ranges.h"
#include "storage/version_overlay.h"
#include "txn/group_activity.h"

namespace snapshard::datanode {

struct TransactionStatistics {
  size_t prepared_count = 0;
  Duration oldest_prepared_age{};
  size_t lock_wait_count = 0;
  size_t retained_version_count = 0;  // In the overlay, plus an estimate for pinned snapshots.
};

// The transactions of a primary with their locks, and the index over the write sets that are not in
// the row store. It is the participant's side of two-phase commit.
class TransactionTable final : private GroupStateListener {
 public:
  // Takes over the prepared transactions of `state`. `handle_late_decision` is called when a
  // request has awaited a decision for longer than its delivery should take.
  TransactionTable(EventLoop& loop, const DataNodeOptions& options, GroupState& state,
                   LogWriter& log_writer, Function<void()> handle_late_decision);
  ~TransactionTable();

  const DataNodeOptions& GetOptions() const { return options_; }
  RecentWriters& GetWriters() { return writers_; }
  LockTable& GetLocks() { return locks_; }
  NewRowReservations& GetNewRowReservations() { return new_row_reservations_; }
  CommitChains& GetChains() { return chains_; }
  IncrementTable& GetIncrements() { return increments_; }
  ClaimOrder& GetClaimOrder() { return claim_order_; }
  ContentionEstimator& GetContentionEstimator() { return contention_estimator_; }
  const VersionOverlay& GetOverlay() const { return overlay_; }
  BulkLock::List& GetBulkLocks() { return bulk_locks_; }
  InheritedSpills& GetInheritedSpills() { return inherited_spills_; }
  UnrestoredLockRanges& GetUnrestoredLocks() { return unrestored_locks_; }

  // As LockTable::Acquire(), but also respects the writes that an earlier primary has prepared.
  // Those are only in the overlay until a request needs their lock.
  // Requires: !GetUnrestoredLocks().HasKey(key).
  LockResult AcquireLock(std::string_view key, LockRequest& request);
  // Follows an AcquireLock() that returned kUnavailable. If the blocker has already ended or is
  // rolling back, waits for its release to progress and returns true: the caller tries again.
  // A revocable reservation is released at once.
  Task<bool> WaitForPendingRelease(const LockRequest& request, SnapshotVersion latest_version);
  // Returns kInFlight unless the blocker of `request` has prepared.
  WriterStatus GetBlockerStatus(const LockRequest& request, SnapshotVersion version);

  // Returns null for a transaction that has no state here.
  LocalTransaction* Find(TransactionId transaction_id);
  // Requires: Find(transaction_id) == nullptr.
  LocalTransaction& Create(TransactionId transaction_id, TransactionId age, uint64_t link_id);

  // Marks the start and the end of a locking request. A request that is cancelled before it starts
  // ends too. `status` other than OK fails the later requests until the command is rolled back.
  static void StartRequest(LocalTransaction& transaction, CommandId command_id);
  void EndRequest(LocalTransaction& transaction, uint32_t request_index, CommandId command_id,
                  const Status& status);
  // Gives the next request its turn in the transaction's trial.
  static void AdvanceTrial(LocalTransaction& transaction);
  // As in data_protocol::RollBackToCommand. Has no effect once the prepare has started.
  void RollBackToCommand(LocalTransaction& transaction, CommandId command_id,
                         uint32_t repetition_number = 0);
  // For a transaction that will not commit, so that a contended row need not wait for its abort.
  // Its results may still reach the client, so it keeps each lock whose next holder could commit
  // before one of its predecessors.
  void ReleaseLocksBeforeAbort(LocalTransaction& transaction);

  SpillQueue& GetSpillQueue(LocalTransaction& transaction);

  // Starts logging the writes and locks, unless that has been done. The phase then becomes
  // kPrepared, or the transaction ends. Requires: no locking request is running, and the spill
  // queue is empty.
  void StartPrepare(LocalTransaction& transaction);
  // Exempts the prepares that have been started from the pacing of batches.
  void ExpeditePrepares() { log_writer_.ExpediteBatch(); }

  // False after a spill, whose rows the withdrawal would discard, and for a prepare that would be
  // costly to repeat.
  static bool CanWithdrawPrepare(const LocalTransaction& transaction);
  // Logs an abort of what has been prepared, and makes the phase kActive again. The locks and the
  // buffered writes stay, apart from those of increments, but a transaction that has passed its
  // locks on must abort. Requires: CanWithdrawPrepare() held at the start of the prepare.
  void WithdrawPrepare(LocalTransaction& transaction);

  // Applies the outcome at once and logs it lazily: if this primary fails first, its successor gets
  // the same outcome from the manager. An unknown ID is ignored. A commit also commits the
  // transaction's predecessors.
  void Decide(const DecisionRecord& decision);
  // Aborts a transaction, and returns it with its locks as a reservation, which the caller passes
  // to ReleaseLocks() later. Returns null for an unknown ID, a chained or ordered transaction, or
  // if the retry would exceed its share of query memory beside the reservation.
  std::unique_ptr<LocalTransaction> AbortAndReserve(TransactionId transaction_id);
  // Ends a transaction that can never commit, and fails its requests with `reason`.
  void Abort(TransactionId transaction_id, const Status& reason);
  // Aborts the transactions of a closed link that have not voted and are not provisional.
  void AbortUnprepared(uint64_t link_id);
  // Aborts those that have not started a prepare, and were routed by an older map.
  void AbortActiveBefore(SnapshotVersion map_version);
  // Releases the locks of an ended transaction or a reservation, in slices if they are many.
  void ReleaseLocks(std::unique_ptr<LocalTransaction> transaction);

  // Returns once the rows of `transaction_id` show its outcome.
  Task<> WaitForDecision(TransactionId transaction_id);
  // Records that a request waits for the decision of a transaction that has left the list.
  void MarkAwaited(LocalTransaction& transaction);
  // Returns the transactions whose outcome the manager should be asked for.
  std::vector<TransactionId> ListUnresolvedIds() const;
  std::vector<TransactionId> ListAllIds() const;

  // Whether the work of earlier primaries is still being indexed, which needs no disk and no peer.
  // No request may run meanwhile.
  bool IsRestoring() const { return !inherited_parts_.empty() || !inherited_spills_.IsIndexed(); }
  TransactionStatistics CollectStatistics() const;
  GroupActivity CollectActivity() const;

 private:
  struct InheritedPart {
    const WriteSet* write_set;  // Null for a part with locks.
    TransactionId transaction_id;
    std::string_view records;
    bool may_defer;  // Applies to its locks and lock markers.
    bool defers_writes = false;
  };

  void HandlePreparePart(LoggedTransaction& logged, std::string_view segment) override;
  void HandleRemoval(std::unique_ptr<LoggedTransaction> logged) override;
  void HandleSpillStored(TransactionId transaction_id) override;
  void HandleBulkLoadDecision() override { bulk_load_decided_.NotifyAll(); }

  void InheritTransaction(TransactionId transaction_id, TransactionId age);
  void InheritParts(const LoggedTransaction& logged);
  void RestoreSlice();
  // If the first `max_size` bytes of `part` have only locks, or all of it only lock markers, moves
  // them to deferred_parts_. Returns whether it did.
  bool DeferRecords(InheritedPart& part, size_t max_size);
  // Restores a segment, or about `max_size` bytes of locks, and removes them from part.records.
  void RestoreRecords(InheritedPart& part, size_t max_size);
  // Returns null if the transaction of `part` has ended.
  LocalTransaction* FindInherited(const InheritedPart& part);
  void RestoreWriteLocks(std::string_view key);
  void HandleFirstClaim(const LockOwner& claims);
  // Returns whether the rollback is complete.
  bool RollBackSlice(LocalTransaction& transaction);
  void ProposePreparePart(LocalTransaction& transaction);
  void EndTransaction(const DecisionRecord& decision, const Status& reason);
  // As EndTransaction(), but keeps the locks. Returns null for an unknown ID.
  std::unique_ptr<LocalTransaction> RemoveTransaction(const DecisionRecord& decision,
                                                      const Status& reason);
  void MarkPrepared(LocalTransaction& transaction);
  void CheckAwaitedDecisions();
  // Returns whether all locks are released.
  bool ReleaseLockSlice(LocalTransaction& transaction);
  void RunCleanupSlice();

  EventLoop& loop_;
  const DataNodeOptions options_;
  GroupState& state_;
  LogWriter& log_writer_;
  Function<void()> handle_late_decision_;

  LockTable locks_{[this](const LockOwner& claims) { HandleFirstClaim(claims); }};
  BulkLock::List bulk_locks_;
  NewRowReservations new_row_reservations_{locks_};
  VersionOverlay overlay_;
  RecentWriters writers_;
  LocalTransactions transactions_;
  ContentionEstimator contention_estimator_{loop_};
  ClaimOrder claim_order_{loop_, locks_};
  CommitChains chains_{loop_, locks_, claim_order_, transactions_};
  IncrementTable increments_{locks_, chains_, contention_estimator_};
  size_t inherited_transaction_count_ = 0;  // Among transactions_.
  InheritedSpills inherited_spills_{loop_, state_};

  Condition bulk_load_decided_;
  std::string write_bytes_;  // Reused by ProposePreparePart().
  std::string lock_bytes_;

  std::deque<std::pair<TimePoint, TransactionId>> awaited_decisions_;  // With their deadlines.
  std::unique_ptr<Timer> late_decision_timer_;

  // Large amounts of locks and versions are restored and released over several turns.
  std::deque<InheritedPart> inherited_parts_;
  std::deque<InheritedPart> deferred_parts_;  // Restored while requests run.
  UnrestoredLockRanges unrestored_locks_{loop_};
  size_t medium_lock_set_size_ = 0;  // The bytes that count toward kMaxEagerLockPartCount.
  std::deque<TransactionId> rolling_back_ids_;
  std::deque<std::unique_ptr<LocalTransaction>> releasing_transactions_;
  std::deque<std::unique_ptr<LoggedTransaction>> removed_transactions_;
  std::unique_ptr<Timer> cleanup_timer_;
  Condition cleanup_slice_finished_{loop_};
};

}  // namespace snapshard::datanode
