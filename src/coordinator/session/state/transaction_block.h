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
#include "common/scoped_value.h"
#include "coordinator/session/host/admission_control.h"
#include "coordinator/session/host/session_host.h"
#include "coordinator/session/state/client_connection.h"
#include "coordinator/session/state/interrupter.h"
#include "coordinator/session/state/portal.h"
#include "coordinator/session/state/stage_clock.h"
#include "coordinator/session/state/temporary_objects.h"
#include "coordinator/session/state/undo_log.h"
#include "coordinator/session/variables/session_roles.h"
#include "coordinator/session/variables/variables.h"
#include "sql/catalog/row_policies.h"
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

  using Modes = TransactionEffects::Modes;

  // Identifies a transaction by its first statement.
  struct RequestIdentity {
    bool Matches(const RequestIdentity& other) const {
      return text_hash == other.text_hash &&
             (!parameter_hash || !other.parameter_hash || parameter_hash == other.parameter_hash);
    }

    uint64_t text_hash = 0;
    std::optional<uint64_t> parameter_hash;  // Empty until the Bind has arrived.
  };

  class RoutineScope;

  TransactionBlock(SessionHost& host, ClientConnection& connection, SessionVariables& variables,
                   const SessionRoles& roles, Portals& portals, sql::SequenceState& sequences,
                   Interrupter& interrupter, AdmissionControl::Ticket& admission)
      : host_(host),
        connection_(connection),
        variables_(variables),
        roles_(roles),
        portals_(portals),
        interrupter_(interrupter),
        admission_(admission),
        undo_log_(connection, variables, portals, sequences, effects_) {}
  ~TransactionBlock() { portals_.RollBackTo(0); }

  State GetState() const { return state_; }
  bool IsInBlock() const { return state_ >= State::kExplicit; }
  bool HasSavepoints() const { return !savepoints_.empty(); }
  StageClock& GetStageClock() { return stage_clock_; }
  const Modes& GetModes() const { return effects_.modes; }
  const Modes& GetModesBeforeSavepoints() const {
    return savepoints_.empty() ? effects_.modes : savepoints_.front().mark.modes;
  }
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
  // `is_one_shot` tells TakeSnapshot() whether the one-shot transaction has arrived and can be
  // retried.
  void SetOneShotTest(Function<bool()> is_one_shot) { test_is_one_shot_ = std::move(is_one_shot); }
  // Whether there is no snapshot, or an unused one that may lack commits which were acknowledged
  // before the client sent the current statement.
  bool NeedsSnapshotForDdlOrLock() const {
    return !HasSnapshot() || IsSnapshotExpired() ||
           (IsSnapshotUnused() && connection_.GetInputPosition() > snapshot_input_position_);
  }
  // The same for other statements. As in PostgreSQL, they keep the snapshot of earlier DDL.
  bool NeedsSnapshot() const {
    return !HasSnapshot() || IsSnapshotExpired() || (!has_run_ddl_ && NeedsSnapshotForDdlOrLock());
  }
  // After false, the caller calls WaitForAdmission(). Both precede the choice of a provisional
  // snapshot, or a transaction that has queued would need a further round trip and prolong the
  // overload.
  bool TryAcquireAdmission();
  Task<Status> WaitForAdmission();
  // With `allows_provisional`, the snapshot of a one-shot transaction may be unconfirmed.
  // Requires: NeedsSnapshotForDdlOrLock(), and kImplicit or kExplicit.
  Task<Status> TakeSnapshot(bool allows_provisional = false);
  // As TakeSnapshot(), for the first statement of an interactive transaction. If it returns true,
  // the caller calls ConfirmSnapshot() as soon as the statement has started. A client's retry
  // starts so only with `allows_retry`, and is discarded if Transaction::LacksReservation().
  bool TakeProvisionalSnapshot(bool allows_retry);
  // Aborts that transaction, so that TakeSnapshot() begins another one in its place.
  void DiscardProvisionalTransaction();
  // As Transaction::MarkOneShot(). The session must not send any output of a one-shot transaction.
  bool IsOneShot() const { return HasSnapshot() && transaction_->IsOneShot(); }
  // Whether this is a retry at snapshot isolation or above after conflicts on several rows. If it
  // became interactive, it would find its remaining rows one attempt at a time.
  bool MustStayOneShot() const {
    return IsOneShot() && !IsReadCommitted() && transaction_->HasConflictedOnSeveralRows();
  }
  // Whether such a retry has an outdated read, and runs on only to lock the rows for the next one.
  bool IsCollectingLocks() const { return MustStayOneShot() && transaction_->HasOutdatedRead(); }
  bool HasUnconfirmedSnapshot() const {
    return HasSnapshot() && !is_snapshot_shared_ && !transaction_->IsSnapshotConfirmed();
  }
  // Replaces the snapshot and the catalog together, or neither. Requires: HasUnconfirmedSnapshot()
  // or IsSnapshotUnused().
  Task<Status> ConfirmSnapshot();
  // Decodes the catalog of an imported snapshot. Requires: no savepoint and no DDL so far.
  Task<Status> AdoptSnapshotCatalog();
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
    return state_ == State::kExplicit && effects_.modes.is_read_only && HasSnapshot() &&
           AreModesFixed() && !has_run_ddl_ && !is_commit_requested_ &&
           transaction_->TrackRowLockRelease() == nullptr;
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
  // Awaits the locks of a one-shot transaction, confirms its snapshot and calls EndOneShot().
  Task<Status> MakeInteractive();
  // Confirms the snapshot and keeps it from moving. Calls MakeInteractive() unless
  // MustStayOneShot().
  Task<Status> FreezeSnapshot();
  // Fixes the snapshot of a one-shot transaction for good, so that output can be sent. If it is
  // unconfirmed, the transaction stays one-shot, and fails with 40001.
  Status EndOneShot();
  Transaction& GetTransaction() { return *transaction_; }
  void SelectDatabase(ObjectId id) { catalog_cache_ = host_.ShareCatalogCache(id); }
  ObjectId GetDatabaseId() const { return catalog_cache_->GetDatabaseId(); }
  CatalogCache& GetCatalogCache() { return *catalog_cache_; }
  // Includes the transaction's own DDL.
  std::shared_ptr<const sql::Catalog>& GetCatalog() { return catalog_; }
  // Null unless the transaction has used a deferrable constraint.
  std::unique_ptr<sql::PendingChecks>& GetPendingChecks() { return effects_.pending_checks; }
  ChannelCommands& GetChannelCommands() { return effects_.channel_commands; }
  TemporaryObjects& GetTemporaryObjects() { return temporary_objects_; }
  // A transaction with an imported snapshot cannot write a temporary table either.
  void RecordSnapshotImport() { has_imported_snapshot_ = true; }
  bool HasImportedSnapshot() const { return has_imported_snapshot_; }
  UndoLog& GetUndoLog() { return undo_log_; }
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

  // A READ COMMITTED transaction stays one-shot while its queries lock all that they read.
  // Afterwards each statement has its own snapshot, and is treated like the transaction's first
  // query.
  bool IsReadCommitted() const {
    return effects_.modes.isolation_level < IsolationLevel::kRepeatableRead;
  }
  bool UsesStatementSnapshots() const {
    return IsReadCommitted() && HasSnapshot() && !IsOneShot() && !is_snapshot_shared_;
  }
  // Whether the queries of a routine are parts of an enclosing statement, which validates them.
  bool IsSnapshotShared() const { return is_snapshot_shared_; }
  // Precedes a query that may read without a lock, at any level.
  Task<Status> EnsureStatementSnapshot();
  // Follows each statement. If UsesStatementSnapshots(), NeedsSnapshot() is then true.
  void ExpireStatementSnapshot();
  bool IsSnapshotExpired() const { return HasSnapshot() && transaction_->IsSnapshotExpired(); }
  // Whether this is a READ COMMITTED transaction without DDL of its own, and the loop has received
  // a newer catalog than that of its snapshot. Requires: HasSnapshot().
  bool HasOutdatedCatalog() const;
  // Whether a query that locks all that it reads can start although the snapshot has expired.
  bool CanUseCachedSnapshot(const TableAccessSet& accesses) const;
  // Precedes such a query. Makes the transaction one-shot again if it can still be retried, and
  // Transaction::ShouldResumeOneShot(). Requires: CanUseCachedSnapshot().
  void TryResumeOneShot();
  // Precedes the first execution of a statement that acquires locks.
  std::unique_ptr<RestartableStatement> StartRestartableStatement();
  // Calls `execute` until its result counts. `prepare_restart` may be null.
  Task<Status> ExecuteWithRestarts(std::unique_ptr<RestartableStatement> statement,
                                   Function<Task<Status>()> execute,
                                   Function<Task<Status>()> prepare_restart);
  // Whether the current statement, or one that encloses it, may restart.
  bool MayRestartStatement() const {
    return statement_mark_ != nullptr && undo_log_.CanRestart(*statement_mark_);
  }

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
    undo_log_.UndoAttempt();
    ResetState(/*is_committed=*/false);
  }
  // As Rewind(), but ends the transaction, and the next TakeSnapshot() fails with `error`.
  void RewindToFail(Status error) {
    undo_log_.UndoAttempt();
    RollBack();
    pending_error_ = std::move(error);
  }
  // Returns the error of RewindToFail() once, or OK.
  Status TakePendingError() { return std::exchange(pending_error_, {}); }

 private:
  // JDBC's autosave adds one for each statement, and releases none. The size is that of the names.
  static constexpr Quota::Limits kSavepointLimits{"savepoints", 1'000'000, size_t{64} << 20};

  enum class SnapshotUse : uint8_t { kNone, kFirstQueryWithoutTables, kFixed };

  struct Savepoint {
    std::string name;
    std::optional<CommandId> command_id;  // Empty, as is `catalog`, until the snapshot is taken.
    std::shared_ptr<const sql::Catalog> catalog;
    UndoLog::Mark mark;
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
  bool BeginProvisionally(bool allows_retry);
  void MarkOneShot();
  Status AddDefinitionsToCommit();
  void ApplyIsolationLevel();
  // Sets `catalog_` to the snapshot's catalog, unless that lacks a role of the session.
  Task<Status> LoadCatalog();
  // `catalog_` and the savepoints' catalogs, if they have uncommitted DDL.
  std::vector<std::shared_ptr<const sql::Catalog>> ListEditedCatalogs() const;
  // Takes a new statement snapshot if HasOutdatedCatalog().
  Task<Status> UpdateCatalog();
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
  TemporaryObjects temporary_objects_{host_.GetTransactionService()};
  std::unique_ptr<Transaction> transaction_;
  StageClock stage_clock_{host_.GetLoop(), host_.GetLatencyRecorder(), transaction_};
  std::shared_ptr<const sql::Catalog> catalog_;
  Quota savepoint_quota_{kSavepointLimits};
  std::vector<Savepoint> savepoints_;
  TransactionEffects effects_;
  UndoLog undo_log_;
  const UndoLog::Mark* statement_mark_ = nullptr;     // Of the innermost ExecuteWithRestarts().
  std::unique_ptr<Conflict> conflict_;                // Of the previous transaction.
  std::unique_ptr<RowLockRelease> row_lock_release_;  // Of the last rollback.
  bool has_unconfirmed_undo_ = false;
  Function<bool()> test_is_one_shot_;

  Function<sql::EvaluationContext()> get_context_;

  Function<void(bool)> apply_channel_commands_;
  Function<Task<>()> prepare_channel_commands_;
  Status pending_error_;
  RequestIdentity first_request_;
  uint64_t snapshot_input_position_ = 0;  // The input up to it had arrived before the snapshot.
  int64_t start_timestamp_ = 0;
  std::set<ObjectId> checked_table_ids_;  // Of RecordPrivilegeCheck().
  std::set<sql::RelationUse> relation_uses_;
  // Of RecordDefinitionUse().
  DefinitionVersions used_definitions_;
  State state_ = State::kIdle;

  SnapshotUse snapshot_use_ = SnapshotUse::kNone;
  Modes initial_modes_;  // What AND CHAIN inherits from a failed block.

  bool is_snapshot_shared_ = false;
  int routine_scope_count_ = 0;  // Those with a snapshot of their own.
  bool has_run_query_or_ddl_ = false;
  bool has_run_ddl_ = false;
  bool has_imported_snapshot_ = false;
  bool has_locking_statement_ = false;
  bool starts_with_non_waiting_lock_ = false;
  bool is_commit_requested_ = false;
  bool is_committing_ = false;
};

// Decides, for the duration of one call, under which snapshot the routine's queries run.
class TransactionBlock::RoutineScope {
 public:
  // With `joins_caller`, or within a call that has joined its own, they are parts of the calling
  // statement. With `may_separate` that ends at Separate(), if that statement has a scope.
  RoutineScope(TransactionBlock& block, bool joins_caller, bool may_separate);
  RoutineScope(const RoutineScope&) = delete;
  ~RoutineScope();

  bool CanSeparate() const { return can_separate_; }
  // If it can, gives each later query its own snapshot; see Transaction::PushRoutineScope(). None
  // of them may be DDL.
  void Separate();

 private:
  TransactionBlock& block_;
  const ScopedValue<bool> sharing_;
  bool can_separate_;
  // Those of the calling statement. The first is null until Separate().
  std::shared_ptr<const sql::Catalog> catalog_;
  SnapshotUse snapshot_use_ = SnapshotUse::kNone;
};

}  // namespace snapshard
