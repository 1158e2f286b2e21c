#pragma once

// The boundary between the SQL layer of a coordinator and its distributed transactions.

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/codec.h"
#include "common/functional.h"
#include "common/node_id.h"
#include "common/status.h"
#include "common/task.h"
#include "txn/bucket_map.h"
#include "txn/catalog_image.h"
#include "txn/exported_snapshot.h"
#include "txn/global_lock.h"
#include "txn/group_activity.h"
#include "txn/group_command.h"
#include "txn/identifiers.h"
#include "txn/sequence_operation.h"
#include "txn/shard_access.h"
#include "txn/snapshot.h"
#include "txn/table_access.h"

namespace snapshard {

// An encoded Fragment. A link carries the bytes once, and afterwards only the ID.
struct FragmentCode {
  // Assigns an ID that is unique within the process. Thread-safe.
  static std::shared_ptr<const FragmentCode> Create(
      std::string bytes, std::vector<ObjectId> scanned_table_ids,
      std::vector<std::shared_ptr<const FragmentCode>> dependencies = {});

  uint64_t id = 0;
  std::string bytes;
  // The tables that it may read without a lock. Empty if they are not known.
  std::vector<ObjectId> scanned_table_ids;
  // The parts that it shares with other fragments. A link must have them before it.
  std::vector<std::shared_ptr<const FragmentCode>> dependencies;
};

// Keeps the row versions that a snapshot sees from cleanup.
struct RetainedSnapshot {};

struct FragmentRequest {
  GroupId group = 0;
  std::shared_ptr<const FragmentCode> code;
  std::string arguments;
  CommandId command_id = 0;
  // A portal locks under a later command than it started with. The request does not see the writes
  // of this many commands before command_id, and a lock treats their rows as deleted.
  CommandId read_command_offset = 0;
  // Whether it may lock or write. Other requests are resent after a failover, so they must yield
  // the same rows in the same order each time.
  bool acquires_locks = false;
  // A promise that the transaction sends no further request to `group` and then commits, which lets
  // the prepare ride on this request.
  bool is_final = false;
  // Runs under the snapshot of the last TakeLatestSnapshot().
  bool uses_latest_snapshot = false;
  bool accepts_any_replica = false;  // It only reads, and every group has the same result.
  bool is_broadcast = false;         // Every group gets it, because no key selects its rows.
  // These describe its statement, which may take the locks in other requests.
  bool is_statement_locking = false;
  bool is_statement_non_waiting = false;  // It has NOWAIT or SKIP LOCKED.
  bool is_statement_inserting = false;    // It locks only new keys, and the rows they reference.
  bool has_increment_plan = false;  // A READ COMMITTED statement would share the lock of its row.
  bool is_call = false;             // It is a delegated call, as in txn/call_access.h.
  // It belongs to a routine's write within the scope of a READ COMMITTED statement.
  bool is_shared_write = false;
  // Unless it is null, a read runs under this result of Transaction::RetainSnapshot().
  std::shared_ptr<const RetainedSnapshot> retained_snapshot;
  // Of the map that chose `group`. The request fails with 40001 unless its snapshot has that map.
  SnapshotVersion map_version = 0;
  // If it is set, the request needs only replicated rows, buckets that have stayed on `group`, and
  // those that the switch to its map has moved from these groups. It waits for no other source.
  std::optional<std::vector<GroupId>> source_groups;
};

// The result of a request. Destroying it early cancels a read. A request that acquires locks must
// be read to its end, or be rolled back, before the transaction commits.
class ResultStream {
 public:
  virtual ~ResultStream() = default;
  // Not called again after an error or the last chunk.
  virtual Task<Result<ResultChunk>> ReadChunk() = 0;
};

struct ContendedRow {
  GroupId group = 0;
  std::string key;
  bool may_wait = true;             // Otherwise a retry reserves the row only if it is free.
  bool excludes_key_share = false;  // Its reservation also blocks foreign key checks.
};

// What a transaction that has failed with 40001 passes on to the client's retry.
struct ConflictHistory {
  TransactionId age = kInvalidTransactionId;  // The ID of the first attempt.
  std::vector<ContendedRow> rows;             // The latest conflict last.
  std::chrono::milliseconds lock_timeout{0};  // Of the retry, or 0.
};

// Summed over all attempts.
struct WaitTimes {
  std::chrono::nanoseconds lock{};      // In the queues of row locks.
  std::chrono::nanoseconds decision{};  // For the manager's record of the commit.
};

// The release of row locks by a rollback. It can outlive its transaction.
class RowLockRelease {
 public:
  virtual ~RowLockRelease() = default;
  // Returns true once every group has acknowledged the release, or false after `timeout`.
  virtual Task<bool> WaitForGroups(std::chrono::milliseconds timeout) = 0;
};

enum class Isolation : uint8_t { kReadCommitted, kSnapshot, kSerializable };

// Routines, views and domains, each with the version of the catalog at its first use.
using DefinitionVersions = std::map<ObjectId, SnapshotVersion>;

// A READ COMMITTED statement that acquires locks. Each of its executions has a scope on the
// transaction's stack of snapshots. Its requests wait for their locks and read the newest versions,
// and the caller holds back all results.
class RestartableStatement {
 public:
  virtual ~RestartableStatement() = default;
  // If Transaction::IsSnapshotExpired(), the execution uses the loop's newest snapshot, and counts
  // only if it locks all that it reads. `needs_confirmation` says that the transaction has
  // requested no snapshot since the statement has arrived. That request then overlaps the
  // execution.
  virtual void StartExecution(bool needs_confirmation) = 0;
  // Returns true if `outcome` counts. On false, the execution's writes are undone, and the caller
  // restarts it after Transaction::ConfirmSnapshot(). If the caller could not, it passes the
  // definitions that the execution has used, which then counts unless it is known to be outdated.
  // Requires: the execution has no outstanding request.
  virtual Task<Result<bool>> FinishExecution(
      Status outcome, std::optional<DefinitionVersions> irreversible_definitions) = 0;
};

// The part of a transaction that the execution of a plan uses.
class StatementTransaction {
 public:
  virtual ~StatementTransaction() = default;

  virtual TransactionId GetId() const = 0;

  // Returns the map of `retained_snapshot`, or for null that of the transaction's snapshot.
  virtual std::shared_ptr<const BucketMap> GetBucketMap(
      const RetainedSnapshot* retained_snapshot) const = 0;
  // Returns the map that `map` has replaced, or null unless its groups may still await moved rows.
  virtual std::shared_ptr<const BucketMap> FindPreviousBucketMap(const BucketMap& /*map*/) const {
    return nullptr;
  }
  GroupId GetGroupCount() const { return GetBucketMap(nullptr)->group_count; }
  // Returns the group for a request that any replica of a replicated table can serve.
  virtual GroupId ChooseReplicaGroup(GroupId group_count) const { return GetId() % group_count; }

  // Returns a command ID above all earlier ones, for a statement or a step of one.
  virtual CommandId StartCommand() = 0;
  // Sends `request` without a wait for the caller, so that several streams can run in parallel. A
  // group runs the requests that acquire locks in the order of these calls, each to its end.
  virtual std::unique_ptr<ResultStream> Execute(FragmentRequest request) = 0;
  // The bytes of all transactions that wait to be sent on the link to `group`.
  virtual size_t GetQueuedRequestSize(GroupId /*group*/) const { return 0; }
  // Takes a second snapshot, with every commit that was recorded before this call, for integrity
  // checks that must also see rows committed since the transaction began. Later requests with
  // NOWAIT or SKIP LOCKED ignore the locks of those commits.
  virtual Task<Status> TakeLatestSnapshot() = 0;

  // Whether WaitForTables() would return OK at once.
  virtual bool CanAccessTables(const TableAccessSet& accesses) = 0;
  // Waits for the table locks of others that exclude `accesses`. Fails with 40001 if they rely on
  // an outdated definition, or read what was changed between the snapshot and one of the own locks.
  virtual Task<Status> WaitForTables(const TableAccessSet& accesses) = 0;
  // Directly follows the success of one of these, and precedes the requests of each plan. The
  // commit is validated by these records, so their catalog may be older than the snapshot.
  virtual void RecordTableAccess(const TableAccess& access) = 0;

  // Runs `task` as a computation (common/computation.h), which an Interrupt() ends.
  virtual Task<Status> RunComputation(Task<Status> task) = 0;
  // Precedes a 40001 that the caller raises itself, and that a reservation of `row` would prevent.
  virtual void RecordContendedRow(const ContendedRow& /*row*/) {}
};

// A transaction that has its ID and snapshot. It outlives its streams. Destroying it before
// Commit() aborts it.
class Transaction : public StatementTransaction {
 public:
  virtual const Snapshot& GetSnapshot() const = 0;
  // The committed catalog as of the snapshot.
  virtual const std::shared_ptr<const CatalogImage>& GetCatalog() const = 0;
  // Records that the client may learn the ID. The outcome is then recorded before Commit() returns
  // even without writes, and CanRetry() is false. Requires: the transaction is not one-shot.
  virtual void ExposeId() = 0;

  // While the transaction is one-shot, the caller holds back all results and can retry it. Its
  // requests then wait for their locks and read the newest versions, where others would fail with
  // 40001. A retry may decline, if such an attempt would fail again.
  virtual void MarkOneShot() = 0;
  // Whether a READ COMMITTED transaction that was one-shot should be marked so again, because its
  // last statements have locked all that they have read. Its snapshot is then provisional.
  // Requires: IsSnapshotExpired(), and its catalog is the loop's newest one.
  virtual bool ShouldResumeOneShot() const { return false; }
  virtual bool IsOneShot() const { return false; }
  // Whether the attempt has failed only in order to take its locks in the order of its requests,
  // to run one statement at a time, or to repeat a delegated call. That happens a bounded number
  // of times, and is no conflict.
  virtual bool NeedsSequentialAttempt() const { return false; }
  // Whether other transactions may depend on this one, which has all its rows and has met
  // no error. It then commits without a further lock or input, and its abort would abort them too.
  virtual bool MayHaveDependents() const { return false; }
  // Ends that state, and fails the attempt unless IsSnapshotConfirmed(). An outstanding request
  // that meets a newer version then fails it too.
  virtual Status EndOneShot() = 0;
  // Whether earlier attempts have failed on several rows. Further attempts that do not lock first
  // would find the remaining rows only one at a time.
  virtual bool HasConflictedOnSeveralRows() const { return false; }
  // Counts as an unlocked read: a one-shot attempt that needs a newer snapshot then fails with
  // 40001.
  virtual void FreezeSnapshot() {}
  // Waits until no request that acquires locks is outstanding. Fails if the attempt has failed, or
  // one of those requests has had a conflict.
  virtual Task<Status> WaitForLockingRequests() = 0;
  // False for the snapshot of TransactionService::BeginProvisionally(), and after a one-shot
  // transaction has read a version that its snapshot does not see. Results may then reach the
  // client only after ConfirmSnapshot() or Commit() has succeeded.
  virtual bool IsSnapshotConfirmed() const = 0;
  // Whether the attempt can no longer commit, and only collects the locks for the next one.
  virtual bool HasOutdatedRead() const { return false; }
  // Replaces the snapshot and the catalog by ones with every commit that was acknowledged before
  // this call. Each earlier request has then failed, or has the result that it would have under the
  // new snapshot. Otherwise this fails with 40001.
  // `load_catalog`, if set, must succeed for the new catalog before anything is replaced.
  using CatalogLoader = Function<Task<Status>(std::shared_ptr<const CatalogImage>)>;
  virtual Task<Status> ConfirmSnapshot(CatalogLoader load_catalog = nullptr) = 0;
  // The same for a caller that has relied on the catalog. If that has changed, the attempt fails
  // with 40001 and keeps its snapshot.
  virtual Task<Status> ConfirmSnapshotAndCatalog() = 0;
  // Replaces the snapshot by an older one and its catalog, which another transaction has kept
  // from cleanup so far. Requires: no request so far, none that acquires locks, and no Retry().
  virtual void ImportSnapshot(Snapshot snapshot, std::shared_ptr<const CatalogImage> catalog) = 0;
  // Undoes the writes and locks of `command_id` and all later commands. Fails if the transaction
  // was aborted as a whole, for example because a participant was lost.
  virtual Status RollBackToCommand(CommandId command_id) = 0;

  // Delegated calls, as in txn/call_access.h.

  // Whether its next and final request may be such a call.
  virtual bool MayDelegateCall() const { return false; }
  // Fails the attempt after that request has failed with kOutdatedCall or kDeclinedCall. Returns
  // the error for the session, which always retries it.
  virtual Status AbandonCall(const Status& error) { return error; }
  // Returns the groups to which the attempt has sent requests that acquire locks.
  virtual std::vector<GroupId> ListParticipants() const { return {}; }

  // Returns the loop's newest snapshot, for one statement without locks whose results the caller
  // holds back. Returns null unless it has the transaction's catalog and is likely to be current.
  virtual std::shared_ptr<const RetainedSnapshot> StartProvisionalRead() { return nullptr; }
  // Whether the responses so far are those of a snapshot with every commit that was acknowledged
  // before that call. Requires: a later call of ConfirmSnapshot() has succeeded.
  virtual bool IsProvisionalReadValid() const { return false; }

  // READ COMMITTED. These require that the transaction is not one-shot.

  // Precedes the statement's first command.
  virtual std::unique_ptr<RestartableStatement> StartRestartableStatement() = 0;
  // For a statement without locks, whose reads may outlast it.
  virtual std::shared_ptr<const RetainedSnapshot> RetainSnapshot() const = 0;
  // Makes later statements independent of the reads so far, and releases the snapshot for cleanup.
  // No request may use it until ConfirmSnapshot() has replaced it.
  virtual void EndStatement() = 0;
  virtual bool IsSnapshotExpired() const { return false; }  // Until that replacement.
  // Whether the top scope is that of a RestartableStatement's execution.
  virtual bool IsInStatementScope() const { return false; }
  // Whether the writes of its routines may be parts of that execution, instead of statements.
  virtual bool AcceptsRoutineWrites() const { return false; }
  // Between these calls, statements have their own snapshots and scopes. The enclosing execution
  // then continues with its snapshot and catalog. Its restart undoes those statements too.
  virtual void PushRoutineScope() {}
  virtual void PopRoutineScope() {}

  // Whether RecordTableAccess() has got TableAccess::kWrite, even if its command was rolled back.
  virtual bool HasWrittenTable(ObjectId /*table_id*/) const { return false; }
  // A query may return what the catalog says. If the snapshot misses an earlier holder of a row
  // lock, later queries and the commit then succeed only if the catalog is unchanged.
  virtual void RecordCatalogRead() = 0;
  // Replaces the change that Commit() applies.
  virtual void SetCatalogChange(CatalogChange change) = 0;

  // The lock lasts until the end of the transaction, or a rollback to an earlier command. Fails
  // with 55P03 for NOWAIT or the lock timeout, and with 40P01 or 40001 to end a deadlock.
  virtual Task<Status> AcquireTransactionLock(GlobalLockRequest request) = 0;
  // The same for a lock that lasts until the result is destroyed. If the manager releases it
  // earlier, `on_loss` is called before a later transaction of this loop can begin. A request
  // without keys only confirms that this has not happened to the loop's locks.
  virtual Task<Result<std::unique_ptr<SessionLock>>> AcquireSessionLock(
      GlobalLockRequest request, Function<void()> on_loss) = 0;
  // Precedes Retry(). `lock` is a result of AcquireSessionLock() in this attempt, on which its
  // client has not relied. It may be retained for the next one.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override takes its ownership.
  virtual void UndoSessionLock(std::unique_ptr<SessionLock> /*lock*/,
                               bool /*has_other_session_locks*/) {}
  // The client `client_id` holds session-level locks, so its waits for tables can be deadlocked.
  virtual void RecordSessionLocks(uint32_t /*client_id*/) {}
  // An idle transaction waits for its client.
  virtual void SetIdle(bool /*is_idle*/) {}
  // Those that it and the other transactions of `client_id` hold, except session locks, or wait
  // for.
  virtual std::vector<GlobalLockDescription> ListGlobalLocks(uint32_t client_id) const = 0;

  // 0 disables the timeout.
  virtual void SetLockTimeout(std::chrono::milliseconds timeout) = 0;
  // With kSerializable, its commit requires that no other such transaction has changed what it
  // reads afterwards. With kReadCommitted, a one-shot transaction's reads must see every
  // transaction for whose row locks it has waited, and every earlier holder of the row locks of its
  // earlier commands.
  virtual void SetIsolation(Isolation /*isolation*/) {}

  // Makes pending and later reads of streams fail with `reason`, until ClearInterrupt(). It has no
  // effect on a commit that was sent to the manager.
  virtual void Interrupt(Status reason) = 0;
  virtual void ClearInterrupt() = 0;

  // Returns OK once the commit is recorded, 08007 if the outcome is unknown, and any other error
  // only if the transaction can never commit.
  virtual Task<Status> Commit() = 0;
  // Aborts the transaction and releases its locks. Idempotent.
  virtual void Abort() = 0;
  // Asks the groups to acknowledge all aborts and calls of RollBackToCommand() so far. Returns null
  // if none of them involves a group.
  virtual std::unique_ptr<RowLockRelease> TrackRowLockRelease() { return nullptr; }

  // Whether `error` is a conflict, a deadlock or a failover after which Retry() can succeed.
  virtual bool CanRetry(const Status& error) const = 0;
  // Aborts this attempt and starts another, with a new ID, snapshot and catalog but the same age.
  // If only its snapshot was too old, its rows stay locked for the next one. Requires: no stream is
  // open.
  virtual Task<Status> Retry() = 0;
  // After a 40001 that the client gets: the argument of TransactionService::BeginClientRetry().
  virtual ConflictHistory GetConflictHistory() const = 0;
  // After BeginClientRetryProvisionally() and ConfirmSnapshot(): whether the contended row had a
  // holder. The caller then aborts, and calls BeginClientRetry().
  virtual bool LacksReservation() const { return false; }
  virtual WaitTimes GetWaitTimes() const = 0;
};

// The counter from which catalog objects and storage get their IDs.
inline constexpr ObjectId kObjectIdCounter = 0;

// The cluster, as the sessions of one event loop see it. Destroying a returned task is safe. Calls
// fail with 57P03 when the manager stays unreachable.
class TransactionService {
 public:
  virtual ~TransactionService() = default;

  // The snapshot includes every commit that was acknowledged before this call.
  virtual Task<Result<std::unique_ptr<Transaction>>> Begin() = 0;
  // Begins at once with a snapshot that may be outdated, or returns null if that needs the manager.
  // Until ConfirmSnapshot() has succeeded, a transaction that is not one-shot can only send
  // requests that acquire locks and are not final, or abort.
  virtual std::unique_ptr<Transaction> BeginProvisionally() = 0;
  // As Begin(), but with the age of a failed transaction of this loop, and after a bounded wait in
  // the queues of its contended rows. Requires: that transaction has ended, and is retried once.
  virtual Task<Result<std::unique_ptr<Transaction>>> BeginClientRetry(ConflictHistory history) = 0;
  // As BeginProvisionally() for such a retry. It reserves its row only if that is free, and the
  // confirmed snapshot then sees the row's earlier holders.
  virtual std::unique_ptr<Transaction> BeginClientRetryProvisionally(
      const ConflictHistory& /*history*/) {
    return nullptr;
  }
  // The newest catalog that this loop has received, which may be outdated.
  virtual const std::shared_ptr<const CatalogImage>& GetCachedCatalog() const = 0;
  virtual GroupId GetCachedGroupCount() const = 0;
  // BucketLayout::revision, or nothing during a resize.
  virtual std::optional<SnapshotVersion> GetCachedLayoutRevision() const { return 0; }
  virtual Task<Result<TransactionOutcome>> GetOutcome(TransactionId transaction_id) = 0;
  // Stores a copy at the manager, for as long as this loop retains the snapshot, and for 60 s after
  // its failure.
  virtual Task<Status> StoreExportedSnapshot(ExportedSnapshot /*snapshot*/) { co_return Status(); }
  virtual Task<Result<std::optional<ExportedSnapshot>>> FindExportedSnapshot(
      TransactionId /*transaction_id*/) {
    co_return std::optional<ExportedSnapshot>();
  }
  // Makes the manager issue no further ID below `end_id`. Those that it has issued remain usable.
  virtual Task<Status> SkipIds(TransactionId end_id) = 0;
  // The end of the last skipped range, at least as recent as every result of GetOutcome().
  virtual TransactionId GetSkippedEndId() const = 0;
  // Returns true once the manager has applied the lock releases of `client_id`, or false after
  // `timeout`.
  virtual Task<bool> WaitForLockReleases(uint32_t /*client_id*/,
                                         std::chrono::milliseconds /*timeout*/) {
    co_return true;
  }
  // Locks `id_count` temporary IDs from `first_id` on. Returns null if one of them is locked, or
  // its storage has not been removed yet. `on_loss` is as in Transaction::AcquireSessionLock().
  virtual Task<Result<std::unique_ptr<SessionLock>>> TryLockTemporaryIds(
      ObjectId first_id, uint32_t id_count, Function<void()> on_loss) = 0;
  // Fails at once if the group has no reachable primary.
  virtual Task<Result<GroupActivity>> GetGroupActivity(GroupId group) = 0;
  // Fails in the same way. The count is approximate, and belongs to no snapshot.
  virtual Task<Result<uint64_t>> EstimateRowCount(GroupId group, StorageId storage_id) = 0;
  // Fails in the same way.
  template <typename Command>
  Task<Result<typename Command::Reply>> RunGroupCommand(GroupId group, Command command) {
    CO_ASSIGN_OR_RETURN(const std::string reply, co_await SendGroupCommand(group, command));
    co_return Decode<typename Command::Reply>(reply);
  }
  virtual Task<Result<std::string>> SendGroupCommand(GroupId group, GroupCommand command) = 0;

  // Adds `amount` (modulo 2^64) to a durable counter, initially 0, and returns its previous value.
  // Counters and sequences are not transactional.
  virtual Task<Result<uint64_t>> AdvanceCounter(ObjectId counter_id, uint64_t amount) = 0;
  // Returns the previous position, or 40001 if the sequence has another version by now. An
  // assignment takes effect at most once, and possibly even if the call fails.
  virtual Task<Result<SequencePosition>> UpdateSequence(SequenceOperation operation) = 0;
};

}  // namespace snapshard
