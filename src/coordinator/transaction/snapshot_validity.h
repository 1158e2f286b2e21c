#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "coordinator/transaction/snapshot_cache.h"
#include "coordinator/transaction/table_uses.h"
#include "txn/data_protocol.h"
#include "txn/session_protocol.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

// Stands for the tables of a fragment that does not list them.
inline constexpr ObjectId kUnknownTableId = 0;

struct AwaitedLock {
  ContendedRow row;
  LockMode mode = LockMode::kUpdate;
};

// The snapshot of an attempt, and whether one current snapshot explains all its results. A state
// machine without I/O. It alone can replace the snapshot or declare it confirmed, so every request,
// response, rollback and commit goes through it. At READ COMMITTED, the results are those of one
// statement. Each error that it returns is fatal to the
// attempt.
class SnapshotValidity {
 public:
  // How a request reads. The flags are as in data_protocol::Execute.
  struct ReadMode {
    std::shared_ptr<const SharedSnapshot> shared_snapshot;
    bool is_snapshot_provisional = false;
    bool locks_first = false;
    bool is_read_committed = false;
    uint64_t run_number = 0;  // Of the run that has sent it, or 0.
  };

  struct ResponseEffect {
    Status status;
    std::optional<ContendedRow> contended_row;  // A retry that reserves it avoids the conflict.
  };

  // Of one run of a RepeatableStatement.
  struct RunSummary {
    bool has_outdated_read = false;
    bool has_newer_version = false;  // It has locked a row that changed after its snapshot.
    // It has used a definition that no table lock protects, such as a routine or a view.
    bool has_read_catalog = false;
    // Its results belong to one snapshot only if its primaries were still current after its locks.
    bool needs_later_snapshot = false;
    // The request with which it has lost a deadlock with reordered locks, as in
    // data_protocol::Probe.
    std::optional<AwaitedLock> lost_lock;
    // It has read without a lock, and has waited for a row's holder, which may have committed. No
    // version shows that if one of them has used FOR KEY SHARE.
    bool may_miss_awaited_holder = false;
    // The tables in which a routine's write has left a row unlocked, such as a missing one. Its
    // snapshot precedes the run's locks, so it may miss a holder that has committed without a wait.
    std::set<ObjectId> shared_read_table_ids;  // May include kUnknownTableId.
    bool has_missed_lock_holder = false;       // Of a table lock or an advisory lock.
  };

  // Identifies the locks that precede a request for a new snapshot.
  enum class RenewalEpoch : uint64_t {};

  // `table_uses` outlives this object. StartAttempt() precedes every other call.
  explicit SnapshotValidity(const TableUseHistory& table_uses) : table_uses_(&table_uses) {}

  // Forgets the previous attempt, except that one of its reads has become outdated.
  void StartAttempt(std::shared_ptr<const SharedSnapshot> snapshot, bool is_provisional);

  const SharedSnapshot& GetShared() const { return *shared_snapshot_; }
  SnapshotVersion GetVersion() const { return shared_snapshot_->snapshot.GetVersion(); }
  SnapshotVersion GetCatalogVersion() const { return shared_snapshot_->catalog->version; }
  bool IsProvisional() const { return is_provisional_; }
  bool IsConfirmed() const { return !is_provisional_ && !reads_.needs_new_snapshot; }
  // The second snapshot, of Transaction::TakeLatestSnapshot(). Null until it is set.
  const std::shared_ptr<const SharedSnapshot>& GetLatest() const { return latest_snapshot_; }
  void SetLatest(std::shared_ptr<const SharedSnapshot> snapshot) {
    latest_snapshot_ = std::move(snapshot);
  }

  // As in Transaction.
  void MarkWhole() { is_whole_ = was_whole_ = true; }
  Status EndWhole();
  void FixSnapshot() { RecordUnlockedRead(GetVersion()); }
  bool IsWhole() const { return is_whole_; }
  // Also true after EndWhole(), which a trigger or a deferred check calls without preventing a
  // retry.
  bool WasWhole() const { return was_whole_; }
  void ImportSnapshot(Snapshot snapshot, std::shared_ptr<const BucketMap> bucket_map);
  void RecordCatalogRead() { reads_.has_read_catalog = true; }

  // READ COMMITTED. The first six are as in Transaction.
  void SetReadCommitted(bool is_read_committed) { is_read_committed_ = is_read_committed; }
  bool NeedsStatementSnapshots() const { return needs_statement_snapshots_; }
  void SuspendRun();
  void ResumeRun();
  std::shared_ptr<const RetainedSnapshot> RetainSnapshot() const { return shared_snapshot_; }
  void EndStatement();
  bool HasEndedStatement() const { return has_ended_statement_; }
  // Unless `cached_snapshot` is null, the run uses it as a provisional snapshot.
  void StartRun(std::shared_ptr<const SharedSnapshot> cached_snapshot);
  RunSummary EndRun();
  bool IsInRun() const { return run_.has_value(); }
  bool HasSuspendedRun() const { return !suspended_runs_.empty(); }
  // A query of the run has failed, because its snapshot precedes a holder of a global lock.
  void RecordMissedLockHolder() { run_->has_missed_lock_holder = true; }
  // The locks of `command_id` and later commands are released, so another run would wait again.
  void ForgetNestedWaits(CommandId command_id);
  // Whether an earlier run has read a version that the loop's newest snapshot may not see.
  bool HasUnconfirmedVersion() const;
  // Whether no commit since the snapshot has written or locked their rows.
  bool AreTablesUnused(const std::set<ObjectId>& table_ids) const;

  ReadMode ChooseReadMode(const FragmentRequest& request) const;
  // `mode` is the request's result of ChooseReadMode(). After `has_attempt_failed`, no result
  // reaches the client, and the response matters only to the retry.
  ResponseEffect RecordResponse(const FragmentRequest& request, const ReadMode& mode,
                                const data_protocol::Response& response, bool has_attempt_failed);
  // The locks of `command_id` and later commands are released. Their reads still count, because the
  // client may have seen the results.
  void RecordRollback(CommandId command_id) {
    reads_.has_released_read |= reads_.last_locking_command_id >= command_id;
  }

  // Predecessors are the undecided transactions whose locks the attempt has taken over. Returns
  // whether any of `transaction_ids` is new.
  bool AddPredecessors(std::span<const TransactionId> transaction_ids);
  // Returns the first one that is not known to have committed.
  std::optional<TransactionId> FindUndecidedPredecessor() const;
  void RecordPredecessorCommit(TransactionId transaction_id);

  bool HasUnlockedRead() const { return reads_.unlocked_version.has_value(); }
  // Whether no current snapshot is known to give the results of both its locked and its other
  // reads.
  bool HasOutdatedRead() const {
    return HasUnlockedRead() &&
           (!IsConfirmed() ||
            *reads_.unlocked_version < std::max(reads_.required_version, GetVersion()));
  }
  // Fails if a new snapshot is needed, and could change what the attempt has read.
  Status CheckReads();
  // Returns the version up to which the catalog that it has read must be shown to be unchanged,
  // because it may lack the DDL of an earlier holder of its locks.
  std::optional<SnapshotVersion> FindUncheckedCatalogVersion() const {
    if (!reads_.has_read_catalog ||
        reads_.required_version <= std::max(GetVersion(), reads_.catalog_checked_version))
      return std::nullopt;
    return reads_.required_version;
  }
  void RecordCatalogCheck(SnapshotVersion version) { reads_.catalog_checked_version = version; }

  // It changes with each response that needs a newer snapshot than any requested so far.
  RenewalEpoch GetRenewalEpoch() const { return RenewalEpoch{newer_response_count_}; }
  // Makes `snapshot` the confirmed one. Requires: it was requested in `epoch` after all
  // predecessors had committed, that epoch is the current one, and CheckReads() has just succeeded.
  void ReplaceSnapshot(std::shared_ptr<const SharedSnapshot> snapshot, RenewalEpoch epoch);

  // Adds what the manager must validate in place of a confirmation.
  void AddCommitConditions(session_protocol::Commit& commit) const;
  // All participants have voted, but the outcome is unknown. That confirms the snapshot if the
  // commit had no condition that can fail.
  void RecordUnknownOutcome(SnapshotVersion latest_catalog_version);

 private:
  // What the results so far depend on.
  struct Reads {
    // The oldest snapshot under which it has read without a lock.
    std::optional<SnapshotVersion> unlocked_version;
    bool has_read_catalog = false;
    SnapshotVersion catalog_checked_version = 0;  // The catalog is known to be unchanged up to it.
    // Unused tables that it has read while it was whole. Those reads do not count as unlocked: they
    // hold under a later snapshot if the tables stay unused.
    session_protocol::TableIds stable_table_ids;
    // The oldest snapshot that is known to see the earlier holders of its locks, and the row that
    // needs it.
    SnapshotVersion required_version = 0;
    ContendedRow required_row;
    // It has locked first, and only a new snapshot would see the earlier holders of its locks.
    bool needs_new_snapshot = false;
    // The highest command whose locking request has had a result that the client may have seen.
    CommandId last_locking_command_id = 0;
    // Such a command was rolled back. For the locks that follow, its reads count as unlocked.
    bool has_released_read = false;
    // Only for a whole transaction at READ COMMITTED. Stable reads count as unlocked here.
    CommandId first_locking_command_id = std::numeric_limits<CommandId>::max();
    CommandId last_unlocked_read_command_id = 0;
    std::set<ObjectId> unlocked_table_ids;  // May include kUnknownTableId.
  };

  struct Run {
    std::shared_ptr<const SharedSnapshot> cached_snapshot;
    uint64_t number = 0;
    bool has_response = false;
    bool has_several_keys = false;
    bool has_waited = false;
    std::set<ObjectId> shared_read_table_ids;
    bool has_missed_lock_holder = false;
    std::optional<AwaitedLock> lost_lock;
    // Only in the outermost run, for the statements of its routines.
    bool has_nested_unlocked_read = false;
    std::optional<CommandId> nested_wait_command_id;  // The first one that has waited.
  };

  // The members that belong to a run, while other statements use them.
  struct SuspendedRun {
    std::shared_ptr<const SharedSnapshot> shared_snapshot;
    std::shared_ptr<const SharedSnapshot> latest_snapshot;
    Reads reads;
    std::optional<Run> run;
  };

  // For a whole transaction at READ COMMITTED. Returns whether any command has read without a lock
  // after an earlier one has locked.
  bool RecordCommandOrder(const FragmentRequest& request, bool has_unlocked_read);
  // Whether the attempt is whole at READ COMMITTED, and has an outdated read that another whole
  // attempt would probably have too.
  bool MayRepeatOutdatedRead() const;
  void SwapRun(SuspendedRun& other);
  // As RecordResponse(), unless the request belongs to a suspended run.
  ResponseEffect RecordCurrentResponse(const FragmentRequest& request, const ReadMode& mode,
                                       const data_protocol::Response& response,
                                       bool has_attempt_failed);

  void RecordUnlockedRead(SnapshotVersion version) {
    reads_.unlocked_version = std::min(reads_.unlocked_version.value_or(version), version);
  }
  // Returns false, and records nothing, unless `request` has scanned only unused tables.
  bool RecordStableRead(const FragmentRequest& request, const ReadMode& mode);
  bool AreStableTablesUnused() const;

  const TableUseHistory* table_uses_;
  std::shared_ptr<const SharedSnapshot> shared_snapshot_;
  std::shared_ptr<const SharedSnapshot> latest_snapshot_;
  bool is_provisional_ = false;
  bool is_whole_ = false;
  bool was_whole_ = false;
  bool allows_stable_reads_ = true;
  Reads reads_;
  std::optional<Run> run_;
  std::vector<SuspendedRun> suspended_runs_;  // The innermost one last.
  uint64_t run_count_ = 0;
  bool is_read_committed_ = false;
  bool needs_statement_snapshots_ = false;
  bool has_unconfirmed_version_ = false;
  bool has_ended_statement_ = false;
  uint64_t newer_response_count_ = 0;  // Of the responses that have set `needs_new_snapshot`.
  std::vector<TransactionId> predecessor_ids_;
  size_t committed_predecessor_count_ = 0;  // The first ones are known to have committed.
};

// A request with Execute::is_read_committed has no other 40001 that names a row.
inline bool IsDeadlockAfterReordering(const SnapshotValidity::ReadMode& mode,
                                      const data_protocol::Response& response) {
  return mode.is_read_committed && response.status.HasCode(sql_state::kSerializationFailure) &&
         !response.is_fatal && !response.conflict_key.empty();
}

inline bool IsConflict(const Status& status) {
  return status.HasCode(sql_state::kSerializationFailure) ||
         status.HasCode(sql_state::kDeadlockDetected);
}

}  // namespace snapshard::coordinator
