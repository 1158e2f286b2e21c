#pragma once

#include <atomic>
#include <memory>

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
                   const manager::ManagerState* manager_state, const LogUploader& uploader,
                   const GroupArchive& archive, ArchiveOptions options);

 private:
  Timestamp GetTimestamp() const { return ConvertToTimestamp(environment_.loop.GetWallTime()); }
  Task<> Run();
  Task<Status> RunRound();
  // Returns whether this group's part of a backup is due, and if so completes `new_manifest`.
  Result<bool> PlanBackup(const LogHead& head, Timestamp now, Manifest& new_manifest);
  // The same for the managers, whose part follows those of all groups.
  Result<bool> FindGroupParts(Manifest& manifest);
  // Null on a data node, and until the first resize.
  const BucketLayout* FindLayout() const;
  Task<Status> WriteBackup(Manifest manifest);
  // Returns once the state has each step that was committed before the call.
  Task<Status> AwaitCurrentManagerState();
  Task<Status> UploadFiles(Manifest& manifest);
  Task<Status> AwaitArchivedLog(const Manifest& manifest);
  // Returns once the archive has each data group's log up to its element of `indexes`.
  Task<Status> AwaitArchivedGroupLogs(const Manifest& manifest,
                                      const std::vector<LogIndex>& indexes);
  // Blocks.
  Status RemoveExpiredObjects(Timestamp now);

  NodeEnvironment& environment_;
  ReplicatedLog& log_;
  const manager::ManagerState* const manager_state_;
  const LogUploader& uploader_;
  const GroupArchive archive_;
  const ArchiveOptions options_;
  const Path checkpoint_directory_;
  TimePoint next_expiry_time_ = TimePoint::min();
  BackupNumber first_retained_number_ = 0;  // As of the last removal. Only for the worker's thread.
  std::atomic<Timestamp> last_backup_time_ = GetTimestamp();
  GaugeSampler sampler_;
  Task<> task_;
  std::unique_ptr<Worker> worker_;  // Last, because its jobs use the other members.
};

}  // namespace snapshard::archive
