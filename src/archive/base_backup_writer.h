#pragma once

#include <atomic>
#include <memory>

#include "archive/backup_expiry.h"
#include "archive/checkpoint_uploader.h"
#include "archive/log_uploader.h"
#include "manager/manager_state.h"

namespace snapshard::archive {

// Asks the cluster of `archive` for a base backup, and returns its number. Blocks.
Result<BackupNumber> RequestBaseBackup(const GroupArchive& archive);

// On the member that uploads its group's log, it writes the group's part of each requested base
// backup, and removes the group's expired objects.
class BaseBackupWriter {
 public:
  // `manager_state` is null on a data node.
  BaseBackupWriter(NodeEnvironment& environment, ReplicatedLog& log,
                   const manager::ManagerState* manager_state, LogUploader& uploader,
                   const GroupArchive& archive, ArchiveOptions options);

 private:
  Timestamp GetTimestamp() const { return ConvertToTimestamp(environment_.loop.GetWallTime()); }
  bool IsWriter() const;
  Task<> Run();
  Task<Status> RunRound();
  // Returns the error of a store from which no restore is possible. Archiving continues regardless,
  // because the objects can be copied to another store.
  Task<Status> CheckStore();
  // On a data primary, logs an entry without effect. If this member cannot upload it, a standby
  // takes over the uploads and the base backups, which it otherwise never does in an idle group.
  void ProposeProbeEntry();
  // Returns whether this group's part of a backup is due, and if so completes `new_manifest`.
  Result<bool> PlanBackup(const LogHead& head, Timestamp now, Manifest& new_manifest);
  // Returns whether a restore could not use this group's `part`, which is the result of its read.
  Result<bool> IsPartUnusable(BackupNumber number, const Result<Manifest>& part);
  // The same as PlanBackup() for the managers, whose part follows those of all groups.
  Result<bool> FindGroupParts(Manifest& manifest);
  // Null on a data node, and until the first resize.
  const BucketLayout* FindLayout() const;
  // Sets `progress_`, and manifest.attempt_id to that of an attempt that a restart has interrupted,
  // or else to a new one.
  Task<Status> SelectAttempt(Manifest& manifest);
  Task<Status> WriteBackup(Manifest manifest);
  Status CheckGroupsAreUnchanged(const Manifest& manifest) const;
  // Returns once the state has each step that was committed before the call.
  Task<Status> AwaitCurrentManagerState();
  // Fails unless the archive has the log that follows the checkpoint, and expiry will keep it.
  Status CheckNewCheckpoint(const Manifest& manifest);
  Status PublishManifest(const Manifest& manifest, const std::string& manager_state);
  // Removes the lease of `manifest`, and the chunks of each attempt but the published one.
  Status RemoveOtherAttempts(const Manifest& manifest);
  Task<Status> UploadFiles(Manifest& manifest);
  Task<Status> AwaitArchivedLog(const Manifest& manifest);
  // Returns once the archive has each data group's log up to its element of `indexes`.
  Task<Status> AwaitArchivedGroupLogs(const Manifest& manifest,
                                      const std::vector<LogIndex>& indexes);
  // Returns whether the archive has the log from a group's part up to `index`, under `history_id`.
  Result<bool> HasGroupLog(const GroupArchive& archive, LogIndex index, HistoryId history_id);
  Task<Status> RemoveFailedAttempt();
  Task<Status> RemoveUnusedObjects();

  NodeEnvironment& environment_;
  ReplicatedLog& log_;
  const manager::ManagerState* const manager_state_;
  LogUploader& uploader_;
  const GroupArchive archive_;
  const ArchiveOptions options_;
  const Path checkpoint_directory_;
  TimePoint next_expiry_time_ = TimePoint::min();
  TimePoint next_probe_time_ = TimePoint::min();
  // The task and its one job use these in turn.
  BackupExpiry expiry_{archive_, options_};
  bool is_log_check_due_ = true;
  bool is_store_confirmed_ = false;
  std::vector<Manifest> group_parts_;       // Of the base backup that the managers write.
  std::optional<Manifest> failed_attempt_;  // No manifest refers to its chunks.
  std::optional<AttemptProgress>
      progress_;                    // At the start of the current attempt, if it can resume.
  bool has_lease_ = false;          // Of the current attempt.
  bool has_upload_failed_ = false;  // Since the last removal of unfinished attempts.
  std::atomic<Timestamp> last_backup_time_ = GetTimestamp();
  GaugeSampler sampler_;
  Task<> task_;
  // Last, because their jobs use the other members.
  CheckpointUploader checkpoint_uploader_{environment_, archive_, checkpoint_directory_, options_,
                                          [this] { return IsWriter(); }};
  std::unique_ptr<Worker> worker_;
};

}  // namespace snapshard::archive
