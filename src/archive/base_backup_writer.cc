#include "archive/base_backup_writer.h"

#include <algorithm>

#include "archive/attempt_lease.h"
#include "archive/awaited_call.h"
#include "archive/failure_reporter.h"
#include "archive/log_reader.h"
#include "archive/restore_plan.h"
#include "common/logging.h"
#include "datanode/log_record.h"
#include "replication/seeding.h"
#include "runtime/backoff.h"

namespace snapshard::archive {
namespace {

using std::chrono::microseconds;

// An attempt reads the whole store, so the delay after a failure doubles up to this factor.
constexpr int kMaxBackoffFactor = 128;
constexpr int kExpiriesPerBackupInterval = 24;
constexpr int kProbePollCount = 24;  // The poll intervals between two probe entries.

Gauge backup_age_gauge("archive_base_backup_age_seconds",
                       "On the manager primary, the time since the last complete base backup, or "
                       "since its own start if there is none.");

// Without a valid request, it is the last complete backup, or the first.
Result<BackupNumber> ReadRequestedNumber(const GroupArchive& archive) {
  const auto request = FindObject<BackupNumber>(archive.GetStore(), archive.GetRequestKey());
  if (request.IsOk() && *request) return **request;
  if (!IsDamage(request.GetStatus())) RETURN_IF_ERROR(request.GetStatus());
  ASSIGN_OR_RETURN(const auto backups, archive.GetManagerArchive().ListManifests());
  return backups.empty() ? 1 : backups.back().number;
}

// Has no effect if a later one has been requested.
Status RequestBackupAfter(const GroupArchive& archive, BackupNumber number) {
  ASSIGN_OR_RETURN(const BackupNumber requested_number, ReadRequestedNumber(archive));
  if (requested_number > number) return {};
  return WriteObject(archive.GetStore(), archive.GetRequestKey(), number + 1);
}

// Removes those chunks of the base backup of `attempt` that belong to it, or those that do not.
Status RemoveChunks(const GroupArchive& archive, const Manifest& attempt, bool selects_attempt) {
  ASSIGN_OR_RETURN(const auto keys, archive.ListChunkKeys(attempt.number));
  const std::string prefix = archive.GetChunkPrefix(attempt);
  for (const std::string& key : keys) {
    if (key.starts_with(prefix) == selects_attempt) RETURN_IF_ERROR(archive.GetStore().Remove(key));
  }
  return {};
}

}  // namespace

Result<BackupNumber> RequestBaseBackup(const GroupArchive& archive) {
  ASSIGN_OR_RETURN(const BackupNumber previous_number, ReadRequestedNumber(archive));
  const BackupNumber number = previous_number + 1;
  RETURN_IF_ERROR(WriteObject(archive.GetStore(), archive.GetRequestKey(), number));
  return number;
}

BaseBackupWriter::BaseBackupWriter(NodeEnvironment& environment, ReplicatedLog& log,
                                   const manager::ManagerState* manager_state,
                                   LogUploader& uploader, const GroupArchive& archive,
                                   ArchiveOptions options)
    : environment_(environment),
      log_(log),
      manager_state_(manager_state),
      uploader_(uploader),
      archive_(archive),
      options_(std::move(options)),
      checkpoint_directory_(replication::Seeding::GetRootDirectory(environment.data_directory) /
                            "base-backup"),
      sampler_([this] {
        const bool is_reporting =
            manager_state_ != nullptr && log_.GetState() == MemberState::kPrimary;
        backup_age_gauge.Set(microseconds(is_reporting ? GetTimestamp() - last_backup_time_ : 0));
      }),
      task_(Run()),
      worker_(environment.loop.CreateWorker({.name = "archive-base", .is_low_priority = true})) {
  task_.Start();
}

bool BaseBackupWriter::IsWriter() const {
  return manager_state_ != nullptr ? log_.GetState() == MemberState::kPrimary
                                   : uploader_.IsUploading();
}

Task<> BaseBackupWriter::Run() {
  FailureReporter reporter("maintain the base backups");
  FailureReporter store_reporter("confirm that the archive can be restored");
  const Duration poll_interval = options_.GetPollInterval();
  for (ExponentialBackoff backoff(poll_interval, kMaxBackoffFactor * poll_interval);;) {
    co_await Sleep(environment_.loop, backoff.TakeDelay());
    const Status store_status = co_await CheckStore();
    store_reporter.RecordResult(store_status, environment_.loop.GetTime());
    const Status status = co_await RunRound();
    reporter.RecordResult(status, environment_.loop.GetTime());
    if (!status.IsOk() || uploader_.HasFailed()) ProposeProbeEntry();
    if (status.IsOk()) backoff.Reset();
  }
}

Task<Status> BaseBackupWriter::CheckStore() {
  if (is_store_confirmed_ || manager_state_ == nullptr || !IsWriter() || !uploader_.IsUploading() ||
      uploader_.HasFailed())
    co_return Status();
  const Status status = co_await AwaitBlockingCall(
      environment_.loop, *worker_, [this] { return CheckExclusiveCreation(archive_.GetStore()); });
  is_store_confirmed_ = status.IsOk();
  co_return status;
}

void BaseBackupWriter::ProposeProbeEntry() {
  const TimePoint now = environment_.loop.GetTime();
  if (manager_state_ != nullptr || log_.GetState() != MemberState::kPrimary ||
      now < next_probe_time_)
    return;
  next_probe_time_ = now + kProbePollCount * options_.GetPollInterval();
  log_.Propose(Encode(datanode::LogRecord(datanode::CommitVersionRecord{0})));
}

Task<Status> BaseBackupWriter::RunRound() {
  EventLoop& loop = environment_.loop;
  CO_RETURN_IF_ERROR(co_await RemoveFailedAttempt());
  // A data primary does not upload while a full archive keeps the managers from storing their head.
  if (IsWriter() || (log_.GetState() == MemberState::kPrimary && uploader_.MayArchiveBeFull()))
    CO_RETURN_IF_ERROR(co_await RemoveUnusedObjects());
  // Only now, because the removal above may be what makes a full archive writable again.
  const std::optional<LogHead> head = uploader_.GetHead();
  if (!IsWriter() || !head || uploader_.HasFailed()) co_return Status();
  const BucketLayout* layout = FindLayout();
  // The targets may still need the sources' commits.
  if (layout != nullptr && layout->IsInPhase(ResizePhase::kSwitched)) co_return Status();
  Manifest manifest{
      .group_count = layout != nullptr ? layout->map.group_count : environment_.group_count,
      .map_version = layout != nullptr ? layout->map.version : options_.get_map_version()};
  is_log_check_due_ |= uploader_.TakeHeadRegression();
  const Timestamp now = GetTimestamp();
  const auto plan_backup = [&] { return PlanBackup(*head, now, manifest); };
  CO_ASSIGN_OR_RETURN(const bool is_due, co_await AwaitBlockingCall(loop, *worker_, plan_backup));
  if (!is_due) co_return Status();
  CO_RETURN_IF_ERROR(co_await SelectAttempt(manifest));
  const Status status = co_await WriteBackup(manifest);
  CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(
      loop, *worker_, [&] { return environment_.file_system.Remove(checkpoint_directory_); }));
  if (status.IsOk()) LogInfo("archived the checkpoint of base backup {}", manifest.number);
  co_return status;
}

Result<bool> BaseBackupWriter::PlanBackup(const LogHead& head, Timestamp now,
                                          Manifest& new_manifest) {
  ASSIGN_OR_RETURN(const BackupNumber number, ReadRequestedNumber(archive_));
  const auto manifest = ReadObject<Manifest>(archive_.GetStore(), archive_.GetManifestKey(number));
  if (manager_state_ != nullptr) new_manifest.database_name = options_.read_database_name();
  bool needs_next = false;
  if (manifest.IsOk()) {
    last_backup_time_ = manifest->time;
    // A time in the future stems from a clock that has been set back since.
    const bool is_old = manager_state_ != nullptr &&
                        microseconds(std::abs(now - manifest->time)) >= options_.backup_interval;
    const bool precedes_gap = manifest->index < head.start_index;
    const bool precedes_switch =
        manager_state_ != nullptr && manifest->map_version < new_manifest.map_version;
    const bool precedes_rename =
        manager_state_ != nullptr && manifest->database_name != new_manifest.database_name;
    needs_next = is_old || precedes_gap || precedes_switch || precedes_rename;
    // Any other request may be meant to replace damaged chunks.
    if (is_old && GetActiveClusterVersion() >= 6)
      RETURN_IF_ERROR(WriteObject(archive_.GetStore(), archive_.GetIncrementalKey(), number + 1));
  }
  if (!needs_next) {
    ASSIGN_OR_RETURN(needs_next, IsPartUnusable(number, manifest));
  }
  if (needs_next) RETURN_IF_ERROR(RequestBackupAfter(archive_, number));
  if (needs_next || manifest.IsOk()) return false;
  new_manifest.number = number;
  return manager_state_ == nullptr ? true : FindGroupParts(new_manifest);
}

Result<bool> BaseBackupWriter::IsPartUnusable(BackupNumber number, const Result<Manifest>& part) {
  Status status = part.GetStatus();
  if (part.IsOk()) {
    if (is_log_check_due_) status = CheckLogFollowsCheckpoint(archive_, *part);
    is_log_check_due_ = !status.IsOk();
  } else if (status.HasCode(sql_state::kUndefinedFile)) {
    if (manager_state_ != nullptr) return false;
    // A part that was written after the managers' would know later steps than they do.
    ObjectStore& store = archive_.GetStore();
    const auto backup =
        ReadObject<Manifest>(store, archive_.GetManagerArchive().GetManifestKey(number));
    if (backup.GetStatus().HasCode(sql_state::kUndefinedFile)) return false;
    if (backup.IsOk() && !archive_.IsAmong(backup->group_incarnations)) return false;
    // Another member may have written the part since it was read.
    status = backup.IsOk() ? store.Read(archive_.GetManifestKey(number)).GetStatus()
                           : backup.GetStatus();
    if (status.IsOk()) return MakeError(sql_state::kObjectInUse, "another member writes the parts");
  }
  if (!IsDamageOrLoss(status)) {
    RETURN_IF_ERROR(status);
    return false;
  }
  ReportGap(MakeError(sql_state::kDataCorrupted, "base backup {} is incomplete: {}", number,
                      status.GetError().message));
  return true;
}

Result<bool> BaseBackupWriter::FindGroupParts(Manifest& manifest) {
  ObjectStore& store = archive_.GetStore();
  ASSIGN_OR_RETURN(manifest.group_incarnations,
                   archive_.ListGroupIncarnations(manifest.group_count));
  group_parts_.clear();
  for (GroupId group = 0; group < manifest.group_count; ++group) {
    const GroupArchive archive = archive_.GetDataArchive(group, manifest.group_incarnations[group]);
    ASSIGN_OR_RETURN(const auto part,
                     FindObject<Manifest>(store, archive.GetManifestKey(manifest.number)));
    if (!part) return false;
    group_parts_.push_back(*part);
    if (part->map_version >= manifest.map_version) continue;
    RETURN_IF_ERROR(RequestBackupAfter(archive_, manifest.number));
    return false;
  }
  return true;
}

const BucketLayout* BaseBackupWriter::FindLayout() const {
  return manager_state_ != nullptr ? manager_state_->GetLayout().get() : nullptr;
}

Task<Status> BaseBackupWriter::SelectAttempt(Manifest& manifest) {
  manifest.attempt_id = environment_.loop.GenerateRandom();
  progress_.reset();
  if (manager_state_ != nullptr || GetActiveClusterVersion() < 6) co_return Status();
  const uint16_t member_index = environment_.node_id.index;
  progress_ = {member_index, log_.GetEpoch().member_generations[member_index]};
  co_return co_await AwaitBlockingCall(
      environment_.loop, *worker_, [&] { return ResumeAttempt(archive_, manifest, *progress_); });
}

Task<Status> BaseBackupWriter::WriteBackup(Manifest manifest) {
  EventLoop& loop = environment_.loop;
  std::string state;
  std::vector<LogIndex> restore_indexes;
  if (manager_state_ != nullptr) {
    CO_RETURN_IF_ERROR(CheckGroupsAreUnchanged(manifest));
    CO_RETURN_IF_ERROR(co_await AwaitCurrentManagerState());
    CO_RETURN_IF_ERROR(CheckGroupsAreUnchanged(manifest));
    // The checkpoint starts in this turn, and so has the same state.
    state = Encode(*manager_state_);
    for (GroupId group = 0; group < manifest.group_count; ++group)
      restore_indexes.push_back(manager_state_->GetRestoreIndex(group));
  }
  manifest.time = GetTimestamp();
  const auto create_checkpoint = [&](auto done) {
    log_.CreateCheckpoint(checkpoint_directory_, std::move(done));
  };
  CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint,
                      co_await AwaitCallback<Result<Checkpoint>>(loop, create_checkpoint));
  // An expiry takes a part with an earlier map for one that precedes the switch.
  if (manager_state_ == nullptr && options_.get_map_version() != manifest.map_version) {
    co_return MakeError(sql_state::kObjectNotInPrerequisiteState,
                        "the bucket map of version {} has changed during the checkpoint",
                        manifest.map_version);
  }
  manifest.index = checkpoint.index;
  manifest.required_index = checkpoint.required_index;
  CO_RETURN_IF_ERROR(
      co_await AwaitBlockingCall(loop, *worker_, [&] { return CheckNewCheckpoint(manifest); }));
  failed_attempt_ = manifest;
  has_lease_ = false;
  const Status upload_status = co_await UploadFiles(manifest);
  // A member that cannot even write its lease may be the only one whose writes fail.
  has_upload_failed_ =
      !upload_status.IsOk() && (has_lease_ || upload_status.HasCode(sql_state::kDiskFull));
  CO_RETURN_IF_ERROR(upload_status);
  CO_RETURN_IF_ERROR(co_await AwaitArchivedGroupLogs(manifest, restore_indexes));
  CO_RETURN_IF_ERROR(co_await AwaitArchivedLog(manifest));
  CO_RETURN_IF_ERROR(co_await checkpoint_uploader_.RunWithRetries(
      *worker_, [&] { return PublishManifest(manifest, state); }));
  co_return co_await AwaitBlockingCall(loop, *worker_,
                                       [&] { return RemoveOtherAttempts(manifest); });
}

Status BaseBackupWriter::CheckGroupsAreUnchanged(const Manifest& manifest) const {
  if (FindLayout() == nullptr || FindLayout()->map.version == manifest.map_version) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the groups have changed since their checkpoints");
}

Status BaseBackupWriter::CheckNewCheckpoint(const Manifest& manifest) {
  ASSIGN_OR_RETURN(const auto parts, archive_.ListManifests());
  for (const Manifest& part : parts) {
    if (part.number >= manifest.number || part.index <= manifest.index) continue;
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "the checkpoint at index {} precedes that of base backup {} at index {}",
                     manifest.index, part.number, part.index);
  }
  return CheckLogFollowsCheckpoint(archive_, manifest);
}

Status BaseBackupWriter::PublishManifest(const Manifest& manifest,
                                         const std::string& manager_state) {
  ObjectStore& store = archive_.GetStore();
  if (manager_state_ != nullptr) {
    RETURN_IF_ERROR(WriteObjectBody(store, archive_.GetChunkKey(manifest, 0), manager_state,
                                    WriteMode::kReplace));
  }
  RETURN_IF_ERROR(ConfirmLease(archive_, manifest));
  failed_attempt_.reset();  // A write that fails may take effect.
  return CreateOrReadObject(store, archive_.GetManifestKey(manifest.number), manifest).GetStatus();
}

Status BaseBackupWriter::RemoveOtherAttempts(const Manifest& manifest) {
  ASSIGN_OR_RETURN(
      const auto stored_manifest,
      ReadObject<Manifest>(archive_.GetStore(), archive_.GetManifestKey(manifest.number)));
  RETURN_IF_ERROR(RemoveLease(archive_, manifest));
  if (progress_ && stored_manifest.attempt_id == manifest.attempt_id)
    RETURN_IF_ERROR(RemoveUnusedChunks(archive_, stored_manifest));
  return RemoveChunks(archive_, stored_manifest, /*selects_attempt=*/false);
}

Task<Status> BaseBackupWriter::AwaitCurrentManagerState() {
  const Term term = log_.GetEpoch().term;
  manager::RecordRestoreBounds bounds{GetTimestamp()};
  for (size_t group = 0; group < group_parts_.size(); ++group)
    bounds.applied_indexes[group] = group_parts_[group].required_index;
  std::optional<LogIndex> index;
  while (log_.GetState() == MemberState::kPrimary && log_.GetEpoch().term == term) {
    if (!index) index = log_.Propose(Encode(manager::Command(bounds)));
    if (log_.GetBounds().applied_index >= *index) co_return Status();
    co_await Sleep(environment_.loop, options_.upload_interval);
  }
  co_return MakeError(sql_state::kObjectNotInPrerequisiteState,
                      "this manager is no longer the primary");
}

Task<Status> BaseBackupWriter::UploadFiles(Manifest& manifest) {
  std::vector<Manifest::File> previous_files;
  CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(environment_.loop, *worker_, [&]() -> Status {
    // A lease that has been revoked since must stay so.
    if (!progress_ || progress_->restart_count == 0)
      RETURN_IF_ERROR(CreateLease(archive_, manifest));
    has_lease_ = true;
    ASSIGN_OR_RETURN(previous_files, ListReusableFiles(archive_, manifest));
    return {};
  }));
  co_return co_await checkpoint_uploader_.UploadFiles(manifest, std::move(previous_files),
                                                      progress_);
}

Task<Status> BaseBackupWriter::AwaitArchivedLog(const Manifest& manifest) {
  for (auto head = uploader_.GetHead(); head && head->start_index <= manifest.index;
       head = uploader_.GetHead()) {
    // Only a stored head makes a cluster on old copies notice that these entries are not its own.
    const std::optional<LogHead>& stored_head = uploader_.GetStoredHead();
    if (stored_head && stored_head->last_index >= manifest.required_index) co_return Status();
    // Only the removal of this attempt may let the log reach the archive.
    if (uploader_.MayArchiveBeFull()) {
      co_return MakeError(sql_state::kDiskFull,
                          "the archive may be full, and lacks the log up to index {}",
                          manifest.required_index);
    }
    uploader_.RequestHeadWrite();
    co_await Sleep(environment_.loop, options_.upload_interval);
  }
  co_return MakeError(sql_state::kObjectNotInPrerequisiteState,
                      "the archived log has a gap after the checkpoint at index {}",
                      manifest.index);
}

Task<Status> BaseBackupWriter::AwaitArchivedGroupLogs(const Manifest& manifest,
                                                      const std::vector<LogIndex>& indexes) {
  for (GroupId group = 0; group < indexes.size();) {
    const auto has_log = [&, history_id = manager_state_->GetHistoryId()] {
      return HasGroupLog(archive_.GetDataArchive(group, manifest.group_incarnations[group]),
                         indexes[group], history_id);
    };
    CO_ASSIGN_OR_RETURN(const bool is_archived,
                        co_await AwaitBlockingCall(environment_.loop, *worker_, has_log));
    if (is_archived) {
      ++group;
    } else {
      CO_RETURN_IF_ERROR(CheckGroupsAreUnchanged(manifest));  // The group may have left.
      co_await Sleep(environment_.loop, options_.upload_interval);
    }
  }
  co_return Status();
}

Result<bool> BaseBackupWriter::HasGroupLog(const GroupArchive& archive, LogIndex index,
                                           HistoryId history_id) {
  ASSIGN_OR_RETURN(const auto head, ReadObject<LogHead>(archive.GetStore(), archive.GetHeadKey()));
  if (head.last_index < index || head.history_id != history_id) return false;
  const Manifest& part = group_parts_[archive.GetGroup()];
  const Status status = CheckLogFollowsCheckpoint(archive, part);
  if (IsDamage(status)) RETURN_IF_ERROR(RequestBackupAfter(archive_, part.number));
  RETURN_IF_ERROR(status);
  return true;
}

Task<Status> BaseBackupWriter::RemoveFailedAttempt() {
  if (!failed_attempt_) co_return Status();
  CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(environment_.loop, *worker_, [this]() -> Status {
    RETURN_IF_ERROR(RemoveProgress(archive_, *failed_attempt_));
    return RemoveChunks(archive_, *failed_attempt_, /*selects_attempt=*/true);
  }));
  failed_attempt_.reset();
  co_return Status();
}

Task<Status> BaseBackupWriter::RemoveUnusedObjects() {
  EventLoop& loop = environment_.loop;
  // Without a failure the archive may have room for both, and the other attempt may end first.
  if (has_upload_failed_ || uploader_.MayArchiveBeFull()) {
    CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(
        loop, *worker_, [this] { return RemoveUnfinishedAttempts(archive_); }));
    has_upload_failed_ = false;
  }
  if (loop.GetTime() < next_expiry_time_) co_return Status();
  const BackupExpiry::Observation now{
      GetTimestamp(), loop.GetTime(),
      FindLayout() != nullptr ? FindLayout()->GetActiveGroupCount() : environment_.group_count};
  CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(loop, *worker_, [&]() -> Status {
    ASSIGN_OR_RETURN(auto backups, archive_.GetManagerArchive().ListManifests());
    if (backups.empty()) return {};
    last_backup_time_ = backups.back().time;
    return expiry_.RemoveExpiredObjects(std::move(backups), now);
  }));
  next_expiry_time_ = loop.GetTime() + options_.backup_interval / kExpiriesPerBackupInterval;
  is_log_check_due_ = true;
  co_return Status();
}

}  // namespace snapshard::archive
