#pragma once

#include <deque>
#include <optional>

#include "archive/log_reader.h"
#include "archive/registration_index.h"
#include "archive/restore_plan.h"
#include "manager/manager_state.h"
#include "standby/promotion/progress.h"

namespace snapshard::standby {

// What one entry of the source managers' log has changed.
struct SourceStep {
  LogIndex index = 0;
  size_t size = 0;                                // Of the entry.
  archive::Timestamp time = 0;                    // 0 if it has none.
  std::vector<session_protocol::Commit> commits;  // In no particular order.
  SequencePositions sequences;
  SequencePositions replaced_sequences;  // Before the step, those that it may have moved back.
  uint64_t object_counter = 0;
  SnapshotVersion previous_version = 0;
  // A resize switches the bucket map after its commits. No step is read beyond it until it is
  // taken.
  bool switches_map = false;
  std::optional<Snapshot> snapshot;  // After the step. Only the last step of each read has it.
};

// Replays the archived log of the source's managers. Its calls block.
class StepReader {
 public:
  // The first step follows `applied_index`. `checkpoint_key` names the object in which the readers
  // of one standby store the source's state.
  static Result<StepReader> Open(const archive::GroupArchive& archive,
                                 const archive::RestorePlan& plan, std::string checkpoint_key,
                                 LogIndex applied_index);

  // Reads newly archived entries, until `steps` holds about `max_size` bytes of them. The standby
  // has committed the steps up to `applied_index`. Fails only once `steps` is empty if the log
  // cannot be followed further.
  Status ReadSteps(LogIndex applied_index, size_t max_size, std::deque<SourceStep>& steps);
  bool HasUnreadEntries() const {
    return checkpoint_.index < log_.GetEndIndex() || log_.MayHaveGap() || !step_error_.IsOk();
  }
  LogIndex GetEndIndex() const { return log_.GetEndIndex(); }
  // A transaction with a lower ID may have records before the standby's base backup.
  TransactionId GetBackupXmax() const { return checkpoint_.backup_xmax; }

  // Both follow the last of `steps`.
  const manager::ManagerState& GetState() const { return checkpoint_.state; }
  const archive::RegistrationIndex& GetRegistrations() const { return registrations_; }
  // Precedes the first step. Nothing until the replay has reached that.
  const std::optional<Snapshot>& GetStartSnapshot() const { return start_snapshot_; }

 private:
  struct Checkpoint {
    LogIndex index = 0;
    manager::ManagerState state;
    HashMap<TransactionId, session_protocol::Commit> undecided_commits;
    TransactionId backup_xmax = kInvalidTransactionId;
    SnapshotVersion map_version = 0;  // Only the readers of earlier releases use it.
    std::optional<archive::RegistrationIndex> registrations;  // As last encoded.

    SNAPSHARD_FIELDS(index, backup_xmax, map_version, state, undecided_commits)
    SNAPSHARD_ADDED_FIELDS(AddedIn<6>(registrations))
  };

  // Returns the state of the first retained base backup from that of `plan` on.
  static Result<Checkpoint> ReadBaseBackup(const archive::GroupArchive& archive,
                                           const archive::RestorePlan& plan,
                                           LogIndex applied_index);

  StepReader(archive::ObjectStore& store, std::string checkpoint_key, Checkpoint checkpoint,
             archive::LogReader log, LogIndex start_index);

  const Status& GetEndError() const { return step_error_.IsOk() ? log_.GetGap() : step_error_; }
  Result<SourceStep> ApplyEntry(std::span<const manager::Command> commands);
  Status CheckStep(const SourceStep& step) const;
  void StoreCheckpoint(LogIndex applied_index);

  archive::ObjectStore& store_;
  std::string checkpoint_key_;
  Checkpoint checkpoint_;
  archive::RegistrationIndex registrations_;
  archive::LogReader log_;
  std::string_view next_payload_;  // The last entry of `log_`, which may not be applied yet.
  LogIndex start_index_;
  std::optional<Snapshot> start_snapshot_;
  Status step_error_;  // Of the last entry that was read.
  archive::Timestamp time_ = 0;
  archive::Timestamp checkpoint_time_ = 0;
  std::optional<std::pair<LogIndex, std::string>> unstored_checkpoint_;
  bool has_store_failed_ = false;
};

}  // namespace snapshard::standby
