#pragma once

#include <boost/container/small_vector.hpp>

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_map.h"
#include "datanode/held_spills.h"
#include "datanode/log_record.h"
#include "datanode/resize_state.h"
#include "replication/replicated_log.h"
#include "rpc/node_environment.h"
#include "storage/key_value_store.h"
#include "storage/monitored_worker.h"
#include "storage/row_store.h"

namespace snapshard::datanode {

// A transaction from its first PrepareRecord until it is aborted or written back.
struct LoggedTransaction {
  // One PrepareRecord.
  struct Part {
    LogIndex index = 0;
    std::string_view writes;  // A segment of `write_set`, or empty.
    size_t locks_offset = 0;
    size_t locks_size = 0;
  };

  std::span<const Part> GetPartsAfter(LogIndex index) const;

  WriteSet write_set;
  TransactionId age = kInvalidTransactionId;
  std::vector<TransactionId> predecessor_ids;
  HistoryPosition history_position;
  std::string locks;                        // Encoded LoggedLocks.
  size_t size = sizeof(LoggedTransaction);  // Approximate bytes of memory.
  LogIndex decision_index = 0;              // 0 until its decision is applied.
  // The versions that a promotion may index before it serves. Set only for a commit during an
  // export.
  size_t eager_version_count = 0;
  boost::container::small_vector<Part, 1> parts;
};

// Lets a primary index what the log adds and removes.
class GroupStateListener {
 public:
  // `segment` has been added to the write set. It is empty for a part that has only locks.
  virtual void HandlePreparePart(LoggedTransaction& transaction, std::string_view segment) = 0;
  // The transaction was aborted, or is now in the row store. Commits arrive in commit order.
  virtual void HandleRemoval(std::unique_ptr<LoggedTransaction> transaction) = 0;
  // A SpillRecord or a SpillRollbackRecord has taken effect in the row store.
  virtual void HandleSpillStored(TransactionId transaction_id) = 0;
  virtual void HandleBulkLoadDecision() = 0;

 protected:
  ~GroupStateListener() = default;
};

// The state that the log of a data group replicates: prepared transactions, recent commits, the
// retention, and the row store, to which a worker writes commits once the horizon passes them.
class GroupState {
 public:
  using PreparedTransactions = HashMap<TransactionId, std::unique_ptr<LoggedTransaction>>;
  using CommittedTransactions = std::deque<std::unique_ptr<LoggedTransaction>>;

  struct ExportBacklog {
    size_t size = 0;                 // In bytes.
    size_t eager_version_count = 0;  // As in LoggedTransaction.
  };

  static Result<std::unique_ptr<GroupState>> Open(NodeEnvironment& environment,
                                                  KeyValueStoreFactory& store_factory);

  // As in ReplicatedStateMachine.
  void Apply(LogIndex index, std::string_view payload);
  LogIndex GetDurableIndex() const { return durable_index_; }
  // No other stored index exceeds spill_index.
  LogIndex GetRequiredIndex() const { return progress_.spill_index; }
  void RequestFlush();
  void StartErasure(Function<void(Status)> done);
  void CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done);
  void CreateUnverifiedCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done);
  Status VerifyCheckpointFile(FileSystem& file_system, const std::string& name,
                              const Path& path) const {
    return store_->VerifyCheckpointFile(file_system, name, path);
  }
  void InstallCheckpoint(const Path& directory, Function<void(Status)> done);

  // `listener` may be null.
  void SetListener(GroupStateListener* listener) { listener_ = listener; }

  LogIndex GetAppliedIndex() const { return applied_index_; }
  const RowStore& GetRowStore() const { return row_store_; }

  // The bytes of commits and spills that queue behind the running job, or 0 if the worker is idle.
  // Commits that precede the job and wait for the horizon do not count: they need a new entry.
  size_t GetBacklogSize() const;
  Duration GetWriteBackStallTime() const { return worker_->GetStallTime(); }
  const BulkLoadTable& GetBulkLoads() const { return bulk_loads_; }
  // The applied spill records that HandleSpillStored() has not reported yet, in log order.
  const std::deque<Spill>& GetPendingSpills() const { return pending_spills_; }
  const PreparedTransactions& GetPreparedTransactions() const { return prepared_; }
  // In commit order.
  const CommittedTransactions& GetCommittedTransactions() const { return committed_; }
  const Retention& GetRetention() const { return progress_.retention; }
  // Every logged commit whose rows can be in the row store had finished by this version.
  SnapshotVersion GetStoredCommitVersion() const {
    return std::max(progress_.retention.horizon, progress_.bulk_commit_version);
  }
  SnapshotVersion GetDroppedThroughVersion() const { return progress_.dropped_through_version; }
  // The index of the last prepare, spill or rollback of spills.
  LogIndex GetLastWriteIndex() const { return progress_.last_write_index; }
  // Of the last RegistrationRecord, or 0 if there is none.
  Term GetLoggedTerm() const { return progress_.logged_term; }
  // Of the last HistoryRecord, or 0 if there is none.
  HistoryId GetHistoryId() const { return progress_.history_position.history_id; }
  // As in data_protocol::Response.
  LogIndex GetWriteIndex(TransactionId transaction_id) const;
  // Of the first prepare or spill of a transaction that has written under the current primary.
  LogIndex GetFirstWriteIndex(TransactionId transaction_id) const;
  const SlotHoldRecord& GetSlotHold() const { return progress_.slot_hold; }
  // The highest version in a logged decision to commit.
  SnapshotVersion GetMaxDecisionVersion() const { return progress_.max_decision_version; }
  // As in group_protocol::Heartbeat.
  LogIndex GetCommittedWriteIndex() const { return progress_.committed_write_index; }
  SnapshotVersion GetKnownVersion() const;
  TransactionId FindMaxLoggedId() const;
  HistoryPosition GetWriteHistoryPosition() const { return progress_.write_history_position; }
  // Returns the logged position of an undecided prepare or bulk load, or else an empty one.
  HistoryPosition FindHistoryPosition(TransactionId transaction_id) const;
  // As in group_protocol::Heartbeat.
  std::vector<HistoryPosition> ListWriteHistoryPositions() const;
  const std::vector<QualifiedTransactionId>& GetReportedAborts() const {
    return progress_.reported_aborts;
  }

  const BucketLayout& GetLayout() const { return *layout_; }
  const ResizeState& GetResizeState() const { return progress_.resize; }
  const HeldSpills& GetHeldSpills() const { return held_spills_; }
  // `listener` may be null. It is called after each entry and each write-back during a resize.
  void SetResizeListener(Function<void()> listener) { resize_listener_ = std::move(listener); }
  // Whether the group has logged that map or a later one, and has stored all its rows. With
  // `source_groups`, as in data_protocol::Execute, it may lack the buckets of other sources.
  bool CanServeMap(SnapshotVersion map_version,
                   const std::optional<std::vector<GroupId>>& source_groups = std::nullopt) const;
  // Returns the tags of the rows that the group serves under the current or the old map. They omit
  // the buckets of incomplete imports. Requires: CanServeMap() holds.
  const std::shared_ptr<const BucketSet>& GetBuckets(SnapshotVersion map_version) const {
    return map_version == layout_->map.version ? buckets_ : old_buckets_;
  }
  // The store has the spills, imports and edits up to this index.
  LogIndex GetStoredIndex() const { return stored_index_; }
  LogIndex GetLastEditIndex() const { return last_edit_index_; }
  // Of the last decision among GetCommittedTransactions() and ResizeState::committed_loads, or 0.
  LogIndex GetLastCommitIndex() const;
  // Covers the unstored commits after `index`. Its size includes the spills since the first of
  // them, which it keeps in the log.
  ExportBacklog ComputeExportBacklog(LogIndex index) const;
  // The bytes that the worker writes before an edit that is applied now.
  size_t ComputeWriteBackSize() const;

  // Whether every row version that the snapshot sees is kept. Once false, it stays false.
  bool IsRetained(SnapshotVersion version) const;
  // Whether the reads of the row store so far can have met a commit that the snapshot does not see.
  // Thread-safe.
  bool IsBelowHorizon(SnapshotVersion version) const { return version < shared_horizon_; }
  // Whether each applied transaction that has finished in `snapshot` is aborted or in the row
  // store.
  bool HasStoredCommitsOf(const Snapshot& snapshot) const;
  // Whether applying `record` would let the group release memory or disk space.
  bool WouldFreeVersions(const CleanupRecord& record) const;

 private:
  // A copy of a PrepareRecord, so that a transaction that stays prepared does not retain the log.
  struct StoredPrepare {
    TransactionId transaction_id = kInvalidTransactionId;
    LogIndex index = 0;
    std::string record;  // With a `key`, it is empty except between LoadProgress() and ResetTo().
    std::string key;     // Of the record in Keyspace::kMetadata.

    SNAPSHARD_FIELDS(transaction_id, index, record)
    SNAPSHARD_ADDED_FIELDS(key)
  };

  // Stored atomically with the rows.
  struct Progress {
    // Replaying `prepares`, and the log after this index, rebuilds every transaction that is not in
    // the row store.
    LogIndex replay_index = 0;
    // The row store has the commits whose decisions were logged up to this index.
    LogIndex written_index = 0;
    Retention retention;  // Without the pinned snapshots from the horizon upward.
    SnapshotVersion dropped_through_version = 0;
    // The row store and `bulk_loads` reflect the spills, and their decisions, up to this index.
    LogIndex spill_index = 0;
    BulkLoads bulk_loads;
    LogIndex last_write_index = 0;
    LogIndex committed_write_index = 0;
    SnapshotVersion last_commit_version = 0;
    std::vector<StoredPrepare> prepares;  // No index exceeds replay_index.
    TransactionId max_committed_id = kInvalidTransactionId;
    SnapshotVersion bulk_commit_version = 0;  // The highest of a transaction that has spilled.
    Term logged_term = 0;
    HistoryPosition history_position;  // Of the last HistoryRecord.
    // The history_position at the last write. Later records with its ID advance the version.
    HistoryPosition write_history_position;
    std::map<TransactionId, HistoryPosition> bulk_load_positions;  // Of the undecided ones.
    std::vector<QualifiedTransactionId> reported_aborts;
    LogIndex reported_abort_index = 0;  // Of the last ReportedAbortRecord.
    ResizeState resize;
    SlotHoldRecord slot_hold;
    SnapshotVersion max_decision_version = 0;
    std::vector<TransactionId> key_list_owners;  // As in BulkLoadTable.

    SNAPSHARD_FIELDS(replay_index, written_index, retention, dropped_through_version, spill_index,
                     bulk_loads)
    SNAPSHARD_ADDED_FIELDS(last_write_index, committed_write_index, last_commit_version, prepares,
                           max_committed_id, logged_term, history_position, write_history_position,
                           bulk_load_positions, reported_aborts, reported_abort_index, resize,
                           bulk_commit_version, slot_hold, max_decision_version,
                           AddedIn<6>(key_list_owners))
  };

  struct StoreEdit {
    std::string rows;
    std::string tags;
    bool removes_all_rows = false;
  };
  struct WriteBackJob;

  GroupState(NodeEnvironment& environment, std::unique_ptr<KeyValueStore> store);

  Result<Progress> LoadProgress(bool includes_prepares = true) const;
  void ResetTo(Progress progress);

  void ApplyRecord(const PrepareRecord& record);
  void ApplyRecord(const DecisionRecord& record);
  void ApplyRecord(const CleanupRecord& record);
  void ApplyRecord(const SpillRecord& record);
  void ApplyRecord(const SpillRollbackRecord& record);
  void ApplyRecord(const CommitVersionRecord& record);
  void ApplyRecord(const RegistrationRecord& record);
  void ApplyRecord(const HistoryRecord& record);
  void ApplyRecord(const ReportedAbortRecord& record);
  void ApplyRecord(const LayoutRecord& record);
  void ApplyRecord(const ImportRecord& record);
  void ApplyRecord(const StoreEditRecord& record);
  void ApplyRecord(const ExportHoldRecord& record);
  void ApplyRecord(const SealRecord& record);
  void ApplyRecord(const SlotHoldRecord& record);
  // Whether progress_ and the store already reflect the resize records of the applied entry.
  bool IsReplaying() const { return applied_index_ <= progress_.spill_index; }
  void QueueEdit(StoreEdit edit);
  void CacheLayout();
  void NotifyResizeListener();
  void RecordWrite();
  void QueueSpill(TransactionId transaction_id, CommandId command_id, std::string_view rows);
  void RemoveTransaction(std::unique_ptr<LoggedTransaction> transaction);

  size_t CountWritableCommits() const;
  bool HasWork() const;
  bool HasSweep() const;
  void StartWriteBack();
  void TakeWritableCommits(WriteBackJob& job);
  // The highest replay index, if the parts of prepared transactions up to `stored_index` are
  // stored.
  LogIndex ComputeReplayIndex(LogIndex stored_index) const;
  // The index up to which one flush stores the parts of prepared transactions.
  LogIndex SelectStoredIndex() const;
  void RemoveObsoletePrepares(WriteBackJob& job);
  void AdvanceReplayIndex(WriteBackJob& job);
  Status RunWriteBack(WriteBackJob& job) const;
  void AddSpills(const WriteBackJob& job, WriteBatch& batch) const;
  Status RunSweeps(WriteBackJob& job) const;
  void FinishWriteBack(WriteBackJob& job);

  NodeEnvironment& environment_;
  std::unique_ptr<KeyValueStore> store_;
  BulkLoadTable bulk_loads_;
  RowStore row_store_;
  std::shared_ptr<const BucketSet> buckets_;
  std::shared_ptr<const BucketSet> old_buckets_;  // Empty except during a resize.
  std::shared_ptr<const BucketLayout> layout_;    // Never null.
  Function<void()> resize_listener_;
  LogIndex stored_index_ = 0;
  LogIndex last_edit_index_ = 0;
  LogIndex last_tag_index_ = 0;
  LogIndex required_edit_index_ = 0;  // No request runs until the store has this one.
  // The log index and the bytes of each spill after ResizeState::hold_index, in log order.
  std::vector<std::pair<LogIndex, size_t>> held_spill_sizes_;
  HeldSpills held_spills_;  // Empty without a hold.
  GroupStateListener* listener_ = nullptr;

  LogIndex applied_index_ = 0;
  LogIndex durable_index_ = 0;
  uint64_t prepare_count_ = 0;
  Progress progress_;  // The indexes and loads are those of the last job that was started.
  std::atomic<SnapshotVersion> shared_horizon_ = 0;  // That of progress_, for other threads.
  PreparedTransactions prepared_;
  CommittedTransactions committed_;
  size_t submitted_commit_count_ = 0;  // The prefix of committed_ that jobs are writing.
  size_t unsubmitted_size_ = 0;
  // The part of unsubmitted_size_ that the last job left above the horizon, until that passes any.
  size_t unwritable_size_ = 0;
  LogIndex last_flush_index_ = 0;  // The applied index at the start of the last flush.
  std::deque<Spill> pending_spills_;
  // For each undecided bulk load, the first of its spills that this process has applied.
  HashMap<TransactionId, LogIndex> first_spill_indexes_;

  // Work for the next job.
  std::vector<StorageId> dropped_storage_ids_;
  std::vector<Spill> spills_;
  std::vector<StoreEdit> edits_;
  KeyRange history_sweep_range_;
  bool needs_history_sweep_ = false;  // Of all keys, once the current sweep has ended.
  bool is_flush_requested_ = false;
  Function<void(Status)> finish_erasure_;  // It waits for the end of all sweeps.

  std::deque<size_t> job_sizes_;  // In bytes, oldest first. A job that has failed stays forever.
  Status write_status_;           // Only for the worker's thread.
  bool is_installing_ = false;
  std::unique_ptr<Worker> verification_worker_;  // Null until the first checkpoint.
  std::unique_ptr<MonitoredWorker> worker_;      // Last, because its jobs use the other members.
};

}  // namespace snapshard::datanode
