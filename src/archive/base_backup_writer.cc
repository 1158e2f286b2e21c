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
  const GroupId group_count = environment_.group_count;
  if (loop.GetTime() >= next_expiry_time_) {
    CO_RETURN_IF_ERROR(
        co_await AwaitBlockingCall(loop, *worker_, [&] { return RemoveExpiredObjects(now); }));
    next_expiry_time_ = loop.GetTime() + options_.backup_interval / kExpiriesPerBackupInterval;
  }
  // Only now, because the removal above may be what makes a full archive writable again.
  const std::optional<LogHead> head = uploader_.GetHead();
  if (!head || uploader_.HasFailed()) co_return Status();
  const auto find_backup = [&] { return FindDueBackup(*head, now, group_count); };
  CO_ASSIGN_OR_RETURN(const auto number, co_await AwaitBlockingCall(loop, *worker_, find_backup));
  if (!number) co_return Status();
  const Status status = co_await WriteBackup({.number = *number,
                                              .attempt_id = loop.GenerateRandom(),
                                              .group_count = group_count,
                                              .database_name = options_.database_name});
  CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(
      loop, *worker_, [&] { return environment_.file_system.Remove(checkpoint_directory_); }));
  if (status.IsOk()) LogInfo("archived the checkpoint of base backup {}", *number);
  co_return status;
}

Result<std::optional<BackupNumber>> BaseBackupWriter::FindDueBackup(const LogHead& head,
                                                                    Timestamp now,
                                                                    GroupId group_count) {
  ObjectStore& store = archive_.GetStore();
  ASSIGN_OR_RETURN(const BackupNumber number, ReadRequestedNumber(archive_));
  const Result<Manifest> manifest = ReadObject<Manifest>(store, archive_.GetManifestKey(number));
  if (manifest.IsOk()) {
    last_backup_time_ = manifest->time;
    const bool is_old =
        manager_state_ != nullptr && microseconds(now - manifest->time) >= options_.backup_interval;
    const bool precedes_gap = manifest->index < head.start_index;
    if (!is_old && !precedes_gap) return std::nullopt;
  }
  if (manifest.IsOk() || IsDamage(manifest.GetStatus())) {
    RETURN_IF_ERROR(WriteObject(store, archive_.GetRequestKey(), number + 1));
    return std::nullopt;
  }
  if (!manifest.GetStatus().HasCode(sql_state::kUndefinedFile)) return manifest.GetStatus();
  for (GroupId group = 0; manager_state_ != nullptr && group < group_count; ++group) {
    ASSIGN_OR_RETURN(
        const auto part,
        FindObject<Manifest>(store, archive_.GetDataArchive(group).GetManifestKey(number)));
    if (!part) return std::nullopt;
  }
  return number;
}

Task<Status> BaseBackupWriter::WriteBackup(Manifest manifest) {
  EventLoop& loop = environment_.loop;
  std::string state;
  std::vector<LogIndex> restore_indexes;
  if (manager_state_ != nullptr) {
    CO_RETURN_IF_ERROR(co_await AwaitCurrentManagerState());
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
  CO_RETURN_IF_ERROR(co_await AwaitArchivedGroupLogs(restore_indexes));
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

Task<Status> BaseBackupWriter::AwaitArchivedGroupLogs(const std::vector<LogIndex>& indexes) {
  for (GroupId group = 0; group < indexes.size();) {
    const auto read_head = [&] {
      return ReadObject<LogHead>(archive_.GetStore(), archive_.GetDataArchive(group).GetHeadKey());
    };
    CO_ASSIGN_OR_RETURN(const LogHead head,
                        co_await AwaitBlockingCall(environment_.loop, *worker_, read_head));
    if (head.last_index >= indexes[group]) {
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
  RETURN_IF_ERROR(archive_.RemoveObjectsBefore(
      number, std::ranges::min(manifests, {}, &Manifest::index).index));
  first_retained_number_ = number;
  return {};
}

}  // namespace snapshard::archive
