#include "archive/base_backup_writer.h"

#include <algorithm>

#include "archive/awaited_call.h"
#include "archive/failure_reporter.h"
#include "common/logging.h"
#include "replication/seeding.h"

namespace snapshard::archive {
namespace {

using std::chrono::microseconds;

// An attempt reads the whole store, so the delay after a failure doubles up to this factor.
constexpr int kMaxBackoffFactor = 128;
constexpr int kExpiriesPerBackupInterval = 24;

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

// Removes the objects of the groups that had left before base backup `number`.
Status RemoveRetiredGroups(const GroupArchive& archive, const std::vector<Manifest>& backups,
                           BackupNumber number) {
  for (size_t index = 0; backups[index].number < number; ++index) {
    const Manifest& next = backups[index + 1];
    for (GroupId group = 0; group < backups[index].group_count; ++group) {
      const uint32_t incarnation = backups[index].group_incarnations[group];
      if (group < next.group_count && next.group_incarnations[group] == incarnation) continue;
      RETURN_IF_ERROR(
          archive.GetDataArchive(group, incarnation).RemoveObjectsBefore(next.number, UINT64_MAX));
    }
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
                                   const LogUploader& uploader, const GroupArchive& archive,
                                   ArchiveOptions options)
    : environment_(environment),
      log_(log),
      manager_state_(manager_state),
      uploader_(uploader),
      archive_(archive),
      options_(std::move(options)),
      checkpoint_directory_(replication::Seeding::GetRootDirectory(environment) / "base-backup"),
      sampler_([this] {
        const bool is_reporting =
            manager_state_ != nullptr && log_.GetState() == MemberState::kPrimary;
        backup_age_gauge.Set(microseconds(is_reporting ? GetTimestamp() - last_backup_time_ : 0));
      }),
      task_(Run()),
      worker_(environment.loop.CreateWorker({.name = "archive-base", .is_low_priority = true})) {
  task_.Start();
}

Task<> BaseBackupWriter::Run() {
  FailureReporter reporter("maintain the base backups");
  for (int backoff_factor = 1;;) {
    co_await Sleep(environment_.loop, backoff_factor * options_.GetPollInterval());
    if (manager_state_ != nullptr ? log_.GetState() != MemberState::kPrimary
                                  : !uploader_.IsUploading())
      continue;
    const Status status = co_await RunRound();
    reporter.RecordResult(status, environment_.loop.GetTime());
    backoff_factor = status.IsOk() ? 1 : std::min(2 * backoff_factor, kMaxBackoffFactor);
  }
}

Task<Status> BaseBackupWriter::RunRound() {
  EventLoop& loop = environment_.loop;
  const Timestamp now = GetTimestamp();

  if (loop.GetTime() >= next_expiry_time_) {
    CO_RETURN_IF_ERROR(
        co_await AwaitBlockingCall(loop, *worker_, [&] { return RemoveExpiredObjects(now); }));
    next_expiry_time_ = loop.GetTime() + options_.backup_interval / kExpiriesPerBackupInterval;
  }
  // Only now, because the removal above may be what makes a full archive writable again.
  const std::optional<LogHead> head = uploader_.GetHead();
  if (!head || uploader_.HasFailed()) co_return Status();
  const BucketLayout* layout = FindLayout();
  // The targets may still need the sources' commits.
  if (layout != nullptr && layout->IsInPhase(ResizePhase::kSwitched)) co_return Status();
  Manifest manifest{
      .group_count = layout != nullptr ? layout->map.group_count : environment_.group_count,
      .database_name = options_.database_name,
      .map_version = layout != nullptr ? layout->map.version : options_.get_map_version()};
  const auto plan_backup = [&] { return PlanBackup(*head, now, manifest); };
  CO_ASSIGN_OR_RETURN(const bool is_due, co_await AwaitBlockingCall(loop, *worker_, plan_backup));
  if (!is_due) co_return Status();
  manifest.attempt_id = loop.GenerateRandom();
  const Status status = co_await WriteBackup(manifest);
  CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(
      loop, *worker_, [&] { return environment_.file_system.Remove(checkpoint_directory_); }));
  if (status.IsOk()) LogInfo("archived the checkpoint of base backup {}", manifest.number);
  co_return status;
}

Result<bool> BaseBackupWriter::PlanBackup(const LogHead& head, Timestamp now,
                                          Manifest& new_manifest) {
  ObjectStore& store = archive_.GetStore();
  ASSIGN_OR_RETURN(const BackupNumber number, ReadRequestedNumber(archive_));
  const Result<Manifest> manifest = ReadObject<Manifest>(store, archive_.GetManifestKey(number));
  if (manifest.IsOk()) {
    last_backup_time_ = manifest->time;
    const bool is_old =
        manager_state_ != nullptr && microseconds(now - manifest->time) >= options_.backup_interval;
    const bool precedes_gap = manifest->index < head.start_index;
    const bool precedes_switch =
        manager_state_ != nullptr && manifest->map_version < new_manifest.map_version;
    if (!is_old && !precedes_gap && !precedes_switch) return false;
  }
  if (manifest.IsOk() || IsDamage(manifest.GetStatus())) {
    RETURN_IF_ERROR(WriteObject(store, archive_.GetRequestKey(), number + 1));
    return false;
  }
  if (!manifest.GetStatus().HasCode(sql_state::kUndefinedFile)) return manifest.GetStatus();
  new_manifest.number = number;
  return manager_state_ == nullptr ? true : FindGroupParts(new_manifest);
}

Result<bool> BaseBackupWriter::FindGroupParts(Manifest& manifest) {
  ObjectStore& store = archive_.GetStore();
  ASSIGN_OR_RETURN(manifest.group_incarnations,
                   archive_.ListGroupIncarnations(manifest.group_count));
  for (GroupId group = 0; group < manifest.group_count; ++group) {
    const GroupArchive archive = archive_.GetDataArchive(group, manifest.group_incarnations[group]);
    ASSIGN_OR_RETURN(const auto part,
                     FindObject<Manifest>(store, archive.GetManifestKey(manifest.number)));
    if (!part) return false;
    if (part->map_version >= manifest.map_version) continue;
    RETURN_IF_ERROR(WriteObject(store, archive_.GetRequestKey(), manifest.number + 1));
    return false;
  }
  return true;
}

const BucketLayout* BaseBackupWriter::FindLayout() const {
  return manager_state_ != nullptr ? manager_state_->GetLayout().get() : nullptr;
}

Task<Status> BaseBackupWriter::WriteBackup(Manifest manifest) {
  EventLoop& loop = environment_.loop;
  std::string state;
  std::vector<LogIndex> restore_indexes;
  if (manager_state_ != nullptr) {
    CO_RETURN_IF_ERROR(co_await AwaitCurrentManagerState());
    if (FindLayout() != nullptr && FindLayout()->map.version != manifest.map_version)
      co_return MakeError(sql_state::kObjectNotInPrerequisiteState,
                          "the groups have changed since their checkpoints");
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
  manifest.index = checkpoint.index;
  manifest.required_index = checkpoint.required_index;
  CO_RETURN_IF_ERROR(co_await UploadFiles(manifest));
  CO_RETURN_IF_ERROR(co_await AwaitArchivedGroupLogs(manifest, restore_indexes));
  CO_RETURN_IF_ERROR(co_await AwaitArchivedLog(manifest));
  co_return co_await AwaitBlockingCall(loop, *worker_, [&]() -> Status {
    ObjectStore& store = archive_.GetStore();
    if (manager_state_ != nullptr)
      RETURN_IF_ERROR(
          WriteObjectBody(store, archive_.GetChunkKey(manifest, 0), state, WriteMode::kReplace));
    return CreateOrReadObject(store, archive_.GetManifestKey(manifest.number), manifest)
        .GetStatus();
  });
}

Task<Status> BaseBackupWriter::AwaitCurrentManagerState() {
  const Term term = log_.GetEpoch().term;
  std::optional<LogIndex> index;
  while (log_.GetState() == MemberState::kPrimary && log_.GetEpoch().term == term) {
    if (!index)
      index = log_.Propose(Encode(manager::Command(manager::RecordRestoreBounds{GetTimestamp()})));
    if (log_.GetBounds().applied_index >= *index) co_return Status();
    co_await Sleep(environment_.loop, options_.upload_interval);
  }
  co_return MakeError(sql_state::kObjectNotInPrerequisiteState,
                      "this manager is no longer the primary");
}

Task<Status> BaseBackupWriter::UploadFiles(Manifest& manifest) {
  return AwaitBlockingCall(environment_.loop, *worker_, [this, &manifest]() -> Status {
    FileSystem& file_system = environment_.file_system;
    ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(checkpoint_directory_));
    uint64_t chunk_index = 0;
    for (const std::string& name : names) {
      ASSIGN_OR_RETURN(const auto file, file_system.GetUncachedView().OpenFile(
                                            checkpoint_directory_ / name, OpenMode::kExisting));
      uint64_t size = 0;
      while (true) {
        ASSIGN_OR_RETURN(const std::string bytes, file->Read(size, options_.object_size));
        if (bytes.empty()) break;
        RETURN_IF_ERROR(WriteObjectBody(archive_.GetStore(),
                                        archive_.GetChunkKey(manifest, ++chunk_index), bytes,
                                        WriteMode::kReplace));
        size += bytes.size();
      }
      manifest.files.push_back({name, size});
    }
    return {};
  });
}

Task<Status> BaseBackupWriter::AwaitArchivedLog(const Manifest& manifest) {
  for (auto head = uploader_.GetHead(); head && head->start_index <= manifest.index;
       head = uploader_.GetHead()) {
    if (head->last_index >= manifest.required_index) co_return Status();
    co_await Sleep(environment_.loop, options_.upload_interval);
  }
  co_return MakeError(sql_state::kObjectNotInPrerequisiteState,
                      "the archived log has a gap after the checkpoint at index {}",
                      manifest.index);
}

Task<Status> BaseBackupWriter::AwaitArchivedGroupLogs(const Manifest& manifest,
                                                      const std::vector<LogIndex>& indexes) {
  for (GroupId group = 0; group < indexes.size();) {
    const auto read_head = [&] {
      return ReadObject<LogHead>(
          archive_.GetStore(),
          archive_.GetDataArchive(group, manifest.group_incarnations[group]).GetHeadKey());
    };
    CO_ASSIGN_OR_RETURN(const LogHead head,
                        co_await AwaitBlockingCall(environment_.loop, *worker_, read_head));
    if (head.last_index >= indexes[group] && head.history_id == manager_state_->GetHistoryId()) {
      ++group;
    } else {
      co_await Sleep(environment_.loop, options_.upload_interval);
    }
  }
  co_return Status();
}

Status BaseBackupWriter::RemoveExpiredObjects(Timestamp now) {
  ASSIGN_OR_RETURN(const auto backups, archive_.GetManagerArchive().ListManifests());
  if (backups.empty()) return {};
  last_backup_time_ = backups.back().time;
  // The managers decide, by removing their manifests. They keep the last one before the period.
  BackupNumber number = backups.front().number;
  for (const Manifest& backup : backups) {
    if (manager_state_ != nullptr && microseconds(now - backup.time) >= options_.retention)
      number = backup.number;
  }
  if (number == first_retained_number_) return {};
  ASSIGN_OR_RETURN(auto manifests, archive_.ListManifests());
  std::erase_if(manifests, [&](const Manifest& manifest) { return manifest.number < number; });
  if (manifests.empty()) return {};
  if (manager_state_ != nullptr) RETURN_IF_ERROR(RemoveRetiredGroups(archive_, backups, number));
  RETURN_IF_ERROR(archive_.RemoveObjectsBefore(
      number, std::ranges::min(manifests, {}, &Manifest::index).index));
  first_retained_number_ = number;
  return {};
}

}  // namespace snapshard::archive
