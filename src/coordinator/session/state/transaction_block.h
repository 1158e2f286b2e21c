#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/query_memory.h"
#include "coordinator/session/host/admission_control.h"
#include "coordinator/session/host/session_host.h"
#include "coordinator/session/state/channel_commands.h"
#include "coordinator/session/state/client_connection.h"
#include "coordinator/session/state/interrupter.h"
#include "coordinator/session/state/portal.h"
#include "coordinator/session/state/stage_clock.h"
#include "coordinator/session/variables/session_roles.h"
#include "coordinator/session/variables/variables.h"
#include "sql/catalog/row_policies.h"
#include "sql/executor/pending_checks.h"
#include "sql/parser/ast.h"
#include "txn/transaction.h"

namespace snapshard {

// PostgreSQL's transaction-block state machine. It commits and rolls back the session's variables
// and portals along with the Transaction, which it begins only when a statement needs it.
class TransactionBlock {
 public:
  enum class State : uint8_t {
    kIdle,
    kImplicit,  // Until the end of the simple query, or the next Sync.
    kExplicit,  // After BEGIN.
    kFailed,    // Until ROLLBACK, COMMIT or ROLLBACK TO.
  };

  struct Modes {
    IsolationLevel isolation_level = IsolationLevel::kRepeatableRead;
    bool is_read_only = false;
  };

  // Identifies a transaction by its first statement.
  struct RequestIdentity {
    bool Matches(const RequestIdentity& other) const {
      return text_hash == other.text_hash &&
             (!parameter_hash || !other.parameter_hash || parameter_hash == other.parameter_hash);
    }

    uint64_t text_hash = 0;
    std::optional<uint64_t> parameter_hash;  // Empty until the Bind has arrived.
  };

  class RunSuspension;

  TransactionBlock(SessionHost& host, const ClientConnection& connection,
                   SessionVariables& variables, const SessionRoles& roles, Portals& portals,
                   Interrupter& interrupter, AdmissionControl::Ticket& admission)
      : host_(host),
        connection_(connection),
        variables_(variables),
        roles_(roles),
        portals_(portals),
        interrupter_(interrupter),
        admission_(admission) {}
  ~TransactionBlock() { portals_.RollBackTo(0); }

  State GetState() const { return state_; }
  bool IsInBlock() const { return state_ >= State::kExplicit; }
  bool HasSavepoints() const { return !savepoints_.empty(); }
  StageClock& GetStageClock() { return stage_clock_; }
  const Modes& GetModes() const { return modes_; }
  int64_t GetStartTimestamp() const { return start_timestamp_; }
  // Whether Commit() was called and has not succeeded.
  bool IsCommitRequested() const { return is_commit_requested_; }
  // Whether Transaction::Commit() is running. The session must not be destroyed meanwhile.
  bool IsCommitting() const { return is_committing_; }

  // Requires: kIdle.
  void StartImplicit(int64_t timestamp);
  // Requires: kImplicit or kExplicit.
  void MakeExplicit() { state_ = State::kExplicit; }
  // AND CHAIN. Requires: kIdle.
  void StartChained(int64_t timestamp, Modes modes);
  Status SetModes(const sql::ast::TransactionModes& modes);

  // Whether a statement has taken a snapshot. GetTransaction() and GetCatalog() require it.
  bool HasSnapshot() const { return catalog_ != nullptr; }
  // Whether the next statement, or its parameters, may be part of the transaction's identity.
  bool NeedsRequestIdentity() const { return !HasSnapshot() || !first_request_.parameter_hash; }
  void RecordRequest(const RequestIdentity& identity) {
    if (!HasSnapshot() || first_request_.Matches(identity)) first_request_ = identity;
  }
  // The current statement has NOWAIT or SKIP LOCKED. If it had arrived before the snapshot was
  // taken, the client's retry would delay it by waiting for a reservation.
  void RecordNonWaitingLock() {
    starts_with_non_waiting_lock_ |= connection_.GetInputPosition() <= snapshot_input_position_;
  }
  // `is_whole` tells TakeSnapshot() whether the whole transaction has arrived and can be retried.
  void SetWholeTransactionTest(Function<bool()> is_whole) { test_is_whole_ = std::move(is_whole); }
  // Whether there is no snapshot, or an unused one that may lack commits which were acknowledged
  // before the client sent the current statement.
  bool NeedsSnapshotForDdlOrLock() const {
    return !HasSnapshot() || is_snapshot_expired_ ||
           (IsSnapshotUnused() && connection_.GetInputPosition() > snapshot_input_position_);
  }
  // The same for other statements. As in PostgreSQL, they keep the snapshot of earlier DDL.
  bool NeedsSnapshot() const {
    return !HasSnapshot() || is_snapshot_expired_ || (!has_run_ddl_ && NeedsSnapshotForDdlOrLock());
  }
  // After false, the caller calls WaitForAdmission(). Both precede the choice of a provisional
  // snapshot, or a transaction that has queued would need a further round trip and prolong the
  // overload.
  bool TryAcquireAdmission();
  Task<Status> WaitForAdmission();
  // With `allows_provisional`, the snapshot of a whole transaction may be unconfirmed.
  // Requires: NeedsSnapshotForDdlOrLock(), and kImplicit or kExplicit.
  Task<Status> TakeSnapshot(bool allows_provisional = false);
  // As TakeSnapshot(), for the first statement of an interactive transaction. If it returns true,
  // the caller calls ConfirmSnapshot() as soon as the statement has started.
  bool TakeProvisionalSnapshot();
  // Aborts that transaction, so that TakeSnapshot() begins another one.
  void DiscardProvisionalTransaction();
  // As Transaction::MarkWhole(). The session must not send any output of a whole transaction.
  bool IsWhole() const { return is_whole_; }
  bool HasUnconfirmedSnapshot() const {
    return HasSnapshot() && !is_snapshot_shared_ && !transaction_->IsSnapshotConfirmed();
  }
  // Replaces the snapshot and the catalog together, or neither. Requires: HasUnconfirmedSnapshot()
  // or IsSnapshotUnused().
  Task<Status> ConfirmSnapshot();
  // Fails unless the statement that has given `error` would give it under a current snapshot too.
  Task<Status> ConfirmError(const Status& error);
  // The first query fixes the snapshot. Until then it is renewed after each wait for a table lock
  // or an advisory lock, so that it shows what the previous holder has committed.
  bool IsSnapshotUnused() const { return snapshot_use_ == SnapshotUse::kNone; }
  bool HasRunQueryOrDdl() const { return has_run_query_or_ddl_; }
  // Whether it is too late for SET TRANSACTION.
  bool AreModesFixed() const { return has_run_query_or_ddl_ || HasSavepoints(); }
  // Whether this is an explicit READ ONLY transaction that has not written, and whose next
  // statement cannot.
  bool IsReadOnlyThroughout() const {
    return state_ == State::kExplicit && modes_.is_read_only && HasSnapshot() && AreModesFixed() &&
           !has_run_ddl_ && !is_commit_requested_ && transaction_->TrackRowLockRelease() == nullptr;
  }
  // Whether `accesses` has a table that is new to the transaction, and the catalog may lack a
  // REVOKE that was acknowledged before the client sent the current statement.
  bool NeedsLatestPrivileges(const TableAccessSet& accesses) const;
  void RecordPrivilegeCheck(const TableAccessSet& accesses);
  // Those of the statements that call routines, which may run for a policy or a view.
  std::set<sql::RelationUse>& GetRelationUses() { return relation_uses_; }
  // A statement uses the routine, view or domain `id`. If the transaction also locks or writes, its
  // commit fails unless that definition is still current. At READ COMMITTED, a run that misses an
  // earlier holder of its locks is instead repeated after DDL.
  void RecordDefinitionUse(ObjectId id);
  void RecordLockingStatement() { has_locking_statement_ = true; }
  // Precedes expressions that are evaluated without RecordQuery(), so that
  // RefreshSnapshotWithinQuery() does not attribute their advisory locks to an earlier query.
  void FixUsedSnapshot() {
    if (!IsSnapshotUnused()) snapshot_use_ = SnapshotUse::kFixed;
  }
  void RecordDdl() {
    has_run_query_or_ddl_ = has_run_ddl_ = true;
    FixUsedSnapshot();
  }
  void RecordQuery(bool accesses_tables) {
    has_run_query_or_ddl_ = true;
    snapshot_use_ = IsSnapshotUnused() && !accesses_tables ? SnapshotUse::kFirstQueryWithoutTables
                                                           : SnapshotUse::kFixed;
  }
  // The running query, if it accesses no table, leaves it to a later one to fix the snapshot.
  void ForgetQueryWithoutTables() {
    if (snapshot_use_ == SnapshotUse::kFirstQueryWithoutTables) snapshot_use_ = SnapshotUse::kNone;
  }
  Task<Status> RefreshUnusedSnapshot();
  // For a query that has taken an advisory lock. It counts as a query only if it accesses a table.
  Task<Status> RefreshSnapshotWithinQuery();
  // Awaits the locks of a whole transaction, confirms its snapshot and calls EndWhole().
  Task<Status> MakeInteractive();
  // Confirms the snapshot and keeps it from moving. Calls MakeInteractive(), except for a retry at
  // snapshot isolation or above after conflicts on several rows, which must still lock first.
  Task<Status> FixSnapshot();
  // Fixes the snapshot of a whole transaction for good, so that output can be sent. If it is
  // unconfirmed, the transaction stays whole, and fails with 40001.
  Status EndWhole();
  Transaction& GetTransaction() { return *transaction_; }
  void SelectDatabase(ObjectId id) { catalog_cache_ = host_.ShareCatalogCache(id); }
  ObjectId GetDatabaseId() const { return catalog_cache_->GetDatabaseId(); }
  CatalogCache& GetCatalogCache() { return *catalog_cache_; }
  // Includes the transaction's own DDL.
  std::shared_ptr<const sql::Catalog>& GetCatalog() { return catalog_; }
  // Null unless the transaction has used a deferrable constraint.
  std::unique_ptr<sql::PendingChecks>& GetPendingChecks() { return pending_checks_; }
  ChannelCommands& GetChannelCommands() { return channel_commands_; }
  // It is called after a transaction with such commands has committed, or may have.
  // `prepare` is awaited before that commit.
  void SetChannelCommandHandler(Function<void(bool is_outcome_known)> handler,
                                Function<Task<>()> prepare) {
    prepare_channel_commands_ = std::move(prepare);
    apply_channel_commands_ = std::move(handler);
  }
  // For deferred triggers.
  void SetContextSource(Function<sql::EvaluationContext()> get_context) {
    get_context_ = std::move(get_context);
  }
  // As sql::RunPendingChecks(). Requires: HasSnapshot(), and GetPendingChecks() != nullptr.
  Task<Status> RunPendingChecks(bool is_commit);
  // Null before the first snapshot and after the end.
  Transaction* FindTransaction() const { return transaction_.get(); }

  // A READ COMMITTED transaction stays whole while its queries lock all that they read. Afterwards
  // each statement has its own snapshot, and is treated like the transaction's first query.
  bool IsReadCommitted() const { return modes_.isolation_level < IsolationLevel::kRepeatableRead; }
  bool UsesStatementSnapshots() const {
    return IsReadCommitted() && HasSnapshot() && !is_whole_ && !is_snapshot_shared_;
  }
  // While this is set, statements are parts of an enclosing one, which validates their snapshot.
  void SetSnapshotShared(bool is_shared) { is_snapshot_shared_ = is_shared; }
  // Precedes a query that may read without a lock, at any level.
  Task<Status> EnsureStatementSnapshot();
  // Follows each statement. If UsesStatementSnapshots(), NeedsSnapshot() is then true.
  void ExpireStatementSnapshot();
  bool IsSnapshotExpired() const { return is_snapshot_expired_; }
  // Whether this is a READ COMMITTED transaction without DDL of its own, and the loop has received
  // a newer catalog than that of its snapshot. Requires: HasSnapshot().
  bool HasOutdatedCatalog() const;
  // Whether a query that locks all that it reads can start although the snapshot has expired.
  bool CanUseCachedSnapshot(const TableAccessSet& accesses) const;
  // Precedes the first execution of a statement that acquires locks.
  std::unique_ptr<RepeatableStatement> StartRepeatableStatement();
  // Calls `run` until its result counts. `prepare_next_run` may be null.
  Task<Status> RunRepeatably(std::unique_ptr<RepeatableStatement> statement,
                             Function<Task<Status>()> run,
                             Function<Task<Status>()> prepare_next_run);
  // The current statement has an effect that cannot be undone.
  void PreventRepetition() { repeatable_run_count_ = 0; }
  // Whether the current statement, or one that encloses it, may run again.
  bool MayRepeatStatement() const { return repeatable_run_count_ > 0; }
  // Whether a run of RunRepeatably() is in progress, and is not suspended.
  bool IsInRun() const { return run_state_ != RunState::kNone; }
  // Whether no further write of a routine may share that run.
  bool IsInResumedRun() const { return run_state_ == RunState::kResumed; }

  // Fails with 54000 beyond kSavepointLimits.
  Status AddSavepoint(std::string name);
  Status ReleaseSavepoint(std::string_view name);
  Status RollBackToSavepoint(std::string_view name);
  // These keep the State. Requires: HasSavepoints().
  Status UndoToLastSavepoint();
  void RemoveLastSavepoint();

  // After an error, the caller calls Rewind() or HandleError().
  Task<Status> Commit();
  void RollBack() { End(/*is_committed=*/false); }
  // Ends an implicit transaction. Fails a block, and undoes it to its last savepoint or wholly.
  void HandleError();
  // Follows a rollback of any kind. Returns true once other sessions find its locks free, or false
  // after `timeout`. `client_id` is as in TransactionService::WaitForLockReleases().
  Task<bool> WaitForLockReleases(uint32_t client_id, std::chrono::milliseconds timeout);
  // If the open transaction has lost its state on a group, aborts it and returns that 40001. The
  // next WaitForLockReleases() then awaits the abort.
  Status AbortIfStateIsLost();
  // Whether the open transaction has been undone to a savepoint since the last such wait.
  bool HasUnconfirmedUndo() const { return has_unconfirmed_undo_; }
  // Before HandleError() for a 40001. If the next transaction has the same first request, it is
  // taken for the client's retry. Requires: FindTransaction() != nullptr.
  void RecordConflict();
  // Undoes the session's state and becomes kIdle. The next TakeSnapshot() aborts the attempt and
  // waits for another. Requires: FindTransaction()->CanRetry().
  void Rewind() {
    if (undo_session_locks_) undo_session_locks_();
    ResetState(/*is_committed=*/false);
  }
  // Rewind() calls `undo` if it ends the current attempt.
  void SetSessionLockUndo(Function<void()> undo) { undo_session_locks_ = std::move(undo); }
  // As Rewind(), but ends the transaction, and the next TakeSnapshot() fails with `error`.
  void RewindToFail(Status error) {
    RollBack();
    pending_error_ = std::move(error);
  }
  // Returns the error of RewindToFail() once, or OK.
  Status TakePendingError() { return std::exchange(pending_error_, {}); }

 private:
  // JDBC's autosave adds one for each statement, and releases none. The size is that of the names.
  static constexpr Quota::Limits kSavepointLimits{"savepoints", 1'000'000, size_t{64} << 20};

  enum class RunState : uint8_t { kNone, kStarted, kResumed };
  enum class SnapshotUse : uint8_t { kNone, kFirstQueryWithoutTables, kFixed };

  // What a savepoint and the repetition of a statement both restore.
  struct UndoState {
    SessionVariables::State variables;
    Modes modes;
    sql::PendingChecks::State pending_checks;
    ChannelCommands::State channel_commands;
  };

  struct Savepoint {
    std::string name;
    std::optional<CommandId> command_id;  // Empty, as is `catalog`, until the snapshot is taken.
    std::shared_ptr<const sql::Catalog> catalog;
    uint64_t portal_serial_number = 0;
    UndoState state;
    Quota::Charge charge;
    MemoryCharge catalog_charge;  // For the definitions that the previous savepoint does not have.
    int64_t total_catalog_size = 0;  // Of the charges up to this savepoint.
  };

  struct Conflict {
    RequestIdentity first_request;
    ConflictHistory history;
  };

  Task<Result<std::unique_ptr<Transaction>>> BeginTransaction();
  void ForgetUnrelatedConflict();
  bool BeginProvisionally();
  void MarkWhole();
  Status AddDefinitionsToCommit();
  void ApplyIsolationLevel();
  // Sets `catalog_` to the snapshot's catalog, unless that lacks a role of the session.
  Task<Status> LoadCatalog();
  // Takes a new statement snapshot if HasOutdatedCatalog().
  Task<Status> UpdateCatalog();
  UndoState SaveUndoState() const;
  void RestoreUndoState(const UndoState& state);
  // Removes the later savepoints.
  Status MakeSavepointLast(std::string_view name);
  void ResetState(bool is_committed);
  void End(bool is_committed);
  void DestroyTransaction();

  SessionHost& host_;
  std::shared_ptr<CatalogCache> catalog_cache_ = host_.ShareCatalogCache(sql::kDatabaseId);
  const ClientConnection& connection_;
  SessionVariables& variables_;
  const SessionRoles& roles_;
  Portals& portals_;
  Interrupter& interrupter_;
  AdmissionControl::Ticket& admission_;
  std::unique_ptr<Transaction> transaction_;
  StageClock stage_clock_{host_.GetLoop(), host_.GetLatencyRecorder(), transaction_};
  std::shared_ptr<const sql::Catalog> catalog_;
  Quota savepoint_quota_{kSavepointLimits};
  std::vector<Savepoint> savepoints_;
  std::unique_ptr<sql::PendingChecks> pending_checks_;
  std::unique_ptr<Conflict> conflict_;                // Of the previous transaction.
  std::unique_ptr<RowLockRelease> row_lock_release_;  // Of the last rollback.
  bool has_unconfirmed_undo_ = false;
  Function<bool()> test_is_whole_;
  Function<void()> undo_session_locks_;
  Function<sql::EvaluationContext()> get_context_;
  ChannelCommands channel_commands_;
  Function<void(bool)> apply_channel_commands_;
  Function<Task<>()> prepare_channel_commands_;
  Status pending_error_;
  RequestIdentity first_request_;
  uint64_t snapshot_input_position_ = 0;  // The input up to it had arrived before the snapshot.
  int64_t start_timestamp_ = 0;
  std::set<ObjectId> checked_table_ids_;  // Of RecordPrivilegeCheck().
  std::set<sql::RelationUse> relation_uses_;
  // Of RecordDefinitionUse(), each with the version of the catalog at its first use.
  std::map<ObjectId, SnapshotVersion> used_definitions_;
  State state_ = State::kIdle;
  Modes modes_;
  SnapshotUse snapshot_use_ = SnapshotUse::kNone;
  Modes initial_modes_;  // What AND CHAIN inherits from a failed block.
  bool is_whole_ = false;
  bool is_snapshot_expired_ = false;
  bool is_snapshot_shared_ = false;
  RunState run_state_ = RunState::kNone;
  uint32_t run_depth_ = 0;             // The calls of RunRepeatably() that are in progress.
  uint32_t repeatable_run_count_ = 0;  // The innermost runs that have no irreversible effect.
  bool has_run_query_or_ddl_ = false;
  bool has_run_ddl_ = false;
  bool has_locking_statement_ = false;
  bool starts_with_non_waiting_lock_ = false;
  bool is_commit_requested_ = false;
  bool is_committing_ = false;
};

// While it exists, statements have their own snapshots and runs; see Transaction::SuspendRun().
// Requires: `block`.IsInRun(), and none of those statements is DDL.
class TransactionBlock::RunSuspension {
 public:
  explicit RunSuspension(TransactionBlock& block);
  RunSuspension(const RunSuspension&) = delete;
  ~RunSuspension();

 private:
  TransactionBlock& block_;
  const std::shared_ptr<const sql::Catalog> catalog_;
  const SnapshotUse snapshot_use_;
  const bool is_snapshot_expired_;
};

}  // namespace snapshard
