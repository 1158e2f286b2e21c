#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/hash_map.h"
#include "manager/commit_index.h"
#include "manager/manager_state.h"
#include "replication/replicated_log.h"
#include "rpc/node_environment.h"
#include "storage/key_value_store.h"
#include "storage/monitored_worker.h"
#include "txn/delta.h"

namespace snapshard::manager {

// The applied state of one manager member: ManagerState in memory, its last saved copy, the recent
// deltas, and the outcomes of transactions.
//
// Only aborts are stored. An ID from GetFirstRetainedId() up to xmax that is not skipped, in flight
// or aborted has committed.
class ManagerStore {
 public:
  static Result<std::unique_ptr<ManagerStore>> Open(NodeEnvironment& environment,
                                                    KeyValueStoreFactory& open_store);

  const ManagerState& GetState() const { return state_; }
  const DeltaLog& GetDeltas() const { return deltas_; }
  LogIndex GetDurableIndex() const { return durable_index_; }
  TransactionId GetFirstRetainedId() const { return first_retained_id_; }
  // Never waits for the disk. Instead it returns nothing, and reads the outcome for a later call.
  Result<std::optional<TransactionOutcome>> FindOutcome(TransactionId transaction_id);
  // Passes entries as in CommitIndex to `done`, at once or later. Requires: `lsn` is retained.
  void ReadCommitEntries(Lsn lsn, size_t max_size, Function<void(std::string)> done);
  bool IsLoadingOutcomes() const { return !loading_ids_.empty(); }
  bool IsSaving() const { return running_save_count_ > 0; }
  Duration GetStallTime() const { return worker_->GetStallTime(); }

  // Returns StepResult::opened_session_ids.
  std::vector<SessionId> ApplyStep(LogIndex index, std::span<const Command> commands);

  // Starts saving the state, unless a save is in progress.
  void RequestFlush();
  Status ScrubFiles(uint64_t max_bytes_per_second) {
    return store_->ScrubFiles(max_bytes_per_second);
  }
  // As in ReplicatedStateMachine.
  void CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done);
  void InstallCheckpoint(const Path& directory, Function<void(Status)> done);

 private:
  ManagerStore(NodeEnvironment& environment, std::unique_ptr<KeyValueStore> store);

  Status Load();
  void Save();
  void StartLoadingOutcome(TransactionId transaction_id);

  NodeEnvironment& environment_;
  ManagerState state_;
  DeltaLog deltas_;
  CommitIndex commit_index_;
  LogIndex applied_index_ = 0;
  LogIndex durable_index_ = 0;
  HashSet<TransactionId> unsaved_aborted_ids_;
  TransactionId first_retained_id_ = kInvalidTransactionId;
  TransactionId saved_first_retained_id_ = kInvalidTransactionId;
  // A state of an earlier release may lack the recent aborts below its xmax.
  TransactionId loaded_xmax_ = kFirstTransactionId;
  HashSet<TransactionId> loading_ids_;
  HashMap<TransactionId, TransactionOutcome> loaded_outcomes_;
  int running_save_count_ = 0;
  Status save_status_;
  std::unique_ptr<KeyValueStore> store_;
  std::unique_ptr<MonitoredWorker>
      worker_;  // Last, so that its jobs end before store_ is destroyed.
};

}  // namespace snapshard::manager
