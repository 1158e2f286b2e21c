#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "archive/archive_options.h"
#include "archive/layout.h"
#include "common/metrics.h"
#include "datanode/heartbeat_sender.h"
#include "manager/manager_state.h"

namespace snapshard::archive {

// Runs on every member. It holds the entries that the archive lacks, and uploads them if this
// member is the primary or the archive has stopped advancing.
class LogUploader {
 public:
  // Requires: the loop has not run since `log` was opened, so that no held entry has been removed.
  // `manager_state` is null on a data node.
  LogUploader(NodeEnvironment& environment, ReplicatedLog& log,
              const manager::ManagerState* manager_state, const GroupArchive& archive,
              const ArchiveOptions& options);

  const std::optional<LogHead>& GetHead() const { return head_; }
  const std::optional<LogHead>& GetStoredHead() const { return stored_head_; }
  // Makes the next round store the head.
  void RequestHeadWrite() { next_poll_time_ = loop_.GetTime(); }
  // Returns whether the stored head has moved back since the last call, as in an archive that was
  // replaced by an earlier copy.
  bool TakeHeadRegression() { return std::exchange(has_head_regressed_, false); }
  bool IsUploading() const { return is_uploading_; }
  // Whether the last round has failed.
  bool HasFailed() const { return !status_.IsOk(); }
  // Whether the last round has failed for a reason that may affect all members: the store has
  // reported that it is full, or the error is not transient and no standby has taken over in time.
  bool MayArchiveBeFull() const;
  // Until then, this member may not know which of its entries from before its start are committed.
  bool HasKnownPrimary() const { return has_known_primary_; }

  // For a member that stops. Uploads in any role, and returns once the archive has each entry that
  // was committed here at the call, or while this member was the primary. Failures are retried.
  Task<> FinishUploads();
  // Describes what FinishUploads() has yet to do. OK once it has returned.
  Status GetFinishStatus() const;

 private:
  Task<> Run();
  Task<Status> RunRound();
  // Merges the stored head and this member's, in both directions.
  Task<Status> SynchronizeHead();
  // Returns whether this member is known to have the history of the managers that is archived.
  Task<Result<bool>> CheckHistory();
  // On a data primary whose HistoryId is not archived, asks the managers whether their history
  // includes their stored head. A later round finds the answer in `continues_archive_`.
  Task<Status> StartHistoryQuery();
  bool IsHeadWriter() const { return is_uploading_ || log_.GetState() == MemberState::kPrimary; }
  // On a data node, returns the version of the last commit that the managers should have archived.
  SnapshotVersion UpdateOverdueVersion();
  // Adds it to the head, which is stored at once if the managers' head lacks it.
  Task<Status> ReportOverdueVersion(SnapshotVersion version);
  // The primary cannot upload the next entry. Leaves a gap once no standby has done so either.
  Task<Status> SkipMissingEntries(int64_t stalled_poll_count);
  // No standby can supply missing entries to a full archive, so that time is no stall.
  Task<Status> CheckArchiveIsWritable();
  void AdoptHead(const LogHead& stored_head);
  // Starts the log at the first index that a new checkpoint can need.
  void StartLog();
  LogIndex GetUploadableIndex() const;
  Task<Status> UploadEntries();
  void SetHead(const LogHead& head);

  NodeEnvironment& environment_;
  EventLoop& loop_;
  const uint16_t member_index_;
  ReplicatedLog& log_;
  const manager::ManagerState* const manager_state_;
  const GroupArchive archive_;
  const ArchiveOptions options_;
  std::optional<LogHead> head_;
  std::optional<LogHead> stored_head_;  // As last read or written.
  uint64_t verified_checksum_ = 0;      // Of the last entry that this process has uploaded.
  HistoryId archived_history_id_ = 0;   // On a data node, the last own one in the managers' log.
  // On a data node, each commit version with the time since which it is known. Only the first may
  // be overdue.
  std::deque<std::pair<SnapshotVersion, TimePoint>> commit_versions_{{0, loop_.GetTime()}};
  SnapshotVersion archived_version_ = 0;  // Of the managers' head, as last read.
  // This process is known not to run on old copies of the cluster's directories.
  bool continues_archive_ = false;
  std::optional<datanode::HeartbeatSender> history_query_;
  HistoryId refusing_history_id_ = 0;  // Of the last manager primary that has denied it.
  bool is_uploading_ = false;
  bool uploads_for_primary_ = false;  // As a standby, in the last round that had the history.
  bool has_head_regressed_ = false;
  bool has_known_primary_ = false;
  bool is_in_round_ = false;
  bool is_finishing_ = false;
  bool has_finished_ = false;
  Status status_;  // Of the last round.
  TimePoint next_poll_time_ = loop_.GetTime();
  // Since then the archive has been reachable and incomplete, and has not advanced.
  TimePoint stall_start_time_ = loop_.GetTime();
  // The archive has all that this member knew to be committed then.
  TimePoint archived_time_ = loop_.GetTime();
  // Of the last round that succeeded, or the last change of the head by another member.
  TimePoint progress_time_ = loop_.GetTime();
  GaugeSampler sampler_;
  Task<> task_;
  std::unique_ptr<Worker> worker_;  // Last, because its jobs use the other members.
};

}  // namespace snapshard::archive
