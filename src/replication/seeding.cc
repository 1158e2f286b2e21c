#include "replication/seeding.h"

#include <algorithm>
#include <utility>

#include "common/cluster_version.h"
#include "common/logging.h"
#include "files/free_space.h"
#include "replication/peer_link.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

// A repair can wait, whereas a full volume stops each node that writes to it.
constexpr uint64_t kRepairReservedSize = uint64_t{256} << 20;

Gauge remaining_gauge("replication_seeding_remaining_bytes",
                      "Bytes that this member still has to fetch of a checkpoint.");

// The receiver then verifies each file, and can resume from any member.
bool AreTransfersResumable() { return GetActiveClusterVersion() >= 6; }

bool IsDiskFailure(const Status& status) {
  return status.HasCode(sql_state::kDiskFull) || status.HasCode(sql_state::kIoError);
}

}  // namespace

Seeding::Seeding(NodeEnvironment& environment, const Raft& raft,
                 ReplicatedStateMachine& state_machine, const ReplicationOptions& options,
                 SeedingHandler& handler)
    : environment_(environment),
      raft_(raft),
      state_machine_(state_machine),
      chunk_size_(options.max_batch_size),
      max_bytes_per_second_(options.max_seeding_bytes_per_second),
      handler_(handler),
      sampler_([this] {
        remaining_gauge.Set(incoming_ ? incoming_->receiver->GetRemainingSize() : 0);
      }) {
  for (MemberIndex source = 0; source < kMemberCount; ++source) {
    const Path directory = GetDownloadDirectory(environment.data_directory, source);
    const auto files =
        ListCheckpointFiles(environment.file_system, directory, /*includes_fingerprints=*/false);
    if (!files.IsOk()) continue;
    uint64_t stored_size = 0;
    for (const CheckpointFile& file : *files) stored_size += file.size;
    RemoveDownload();
    download_directory_ = directory;
    source_.RecordProgress(source, stored_size);
  }
}

Status Seeding::PrepareRootDirectory(NodeEnvironment& environment) {
  FileSystem& file_system = environment.file_system;
  const Path root = GetRootDirectory(environment.data_directory);
  RETURN_IF_ERROR(file_system.CreateDirectories(root));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(root));
  std::vector<Path> downloads;
  for (const std::string& name : names) {
    bool is_download = false;
    for (MemberIndex source = 0; source < kMemberCount; ++source) {
      is_download |= source != environment.node_id.index &&
                     root / name == GetDownloadDirectory(environment.data_directory, source);
    }
    if (is_download) {
      downloads.push_back(root / name);
    } else {
      RETURN_IF_ERROR(file_system.Remove(root / name));
    }
  }
  if (CheckAvailableSize(file_system, root, kRepairReservedSize).IsOk()) return {};
  for (const Path& directory : downloads) RETURN_IF_ERROR(file_system.Remove(directory));
  return {};
}

Path Seeding::GetRootDirectory(const Path& data_directory) { return data_directory / "transfers"; }

Path Seeding::GetDownloadDirectory(const Path& data_directory, MemberIndex source) {
  return GetRootDirectory(data_directory) / fmt::format("from-{}", source);
}

void Seeding::Serve(std::unique_ptr<Link> link) {
  OutgoingTransfer& transfer = outgoing_[link->GetPeer().index];
  if (!raft_.IsPrimary() && !AreTransfersResumable()) return;
  if (is_installing_ || transfer.is_creating || handler_.IsStoreDamaged()) return;
  if (transfer.sender != nullptr) EndTransfer(transfer);
  LogInfo("sending a checkpoint to {}", link->GetPeer().GetName());
  transfer.directory =
      GetRootDirectory(environment_.data_directory) / std::to_string(++directory_count_);
  transfer.sender = std::make_unique<CheckpointSender>(
      GetContext(), transfer.directory, std::move(link), [this, &transfer](const Status& reason) {
        if (reason.HasCode(sql_state::kDataCorrupted) && !is_installing_)
          handler_.HandleStoreDamage(reason);
        EndTransfer(transfer);
      });
  transfer.is_creating = true;
  // A repair needs the checkpoint's index in the receiver's log, whose base can exceed this
  // member's durable index for as long as the group has no writes.
  state_machine_.RequestFlush();
  auto done = lifetime_.Guard([this, &transfer](const Result<LogIndex>& index) {
    HandleCheckpointCreated(transfer, index);
  });
  if (!AreTransfersResumable())
    return state_machine_.CreateCheckpoint(transfer.directory, std::move(done));
  state_machine_.CreateUnverifiedCheckpoint(transfer.directory, std::move(done));
}

void Seeding::HandleCheckpointCreated(OutgoingTransfer& transfer, const Result<LogIndex>& index) {
  transfer.is_creating = false;
  const Status& status = index.GetStatus();
  // A download starts from the primary, so an intact member must take over.
  if (IsDiskFailure(status)) return handler_.Stop(status);
  if (status.HasCode(sql_state::kDataCorrupted)) handler_.HandleStoreDamage(status);
  if (!status.IsOk()) LogWarning("cannot create a checkpoint: {}", status.ToString());
  // A primary's log holds every committed entry, so it tells the term of the checkpoint. That is
  // so even before the primary knows them to be committed, which may take this very transfer.
  // A standby's log does so only up to its commit index.
  const bool is_usable = index.IsOk() && *index >= raft_.GetLog().GetBase().index &&
                         (raft_.IsPrimary() || *index <= raft_.GetApplicableIndex());
  if (!is_usable || transfer.sender == nullptr) return EndTransfer(transfer);
  transfer.sender->Start(raft_.GetLog().GetPosition(*index));
}

void Seeding::CreateLocalCheckpoint(const Path& directory,
                                    Function<void(Result<Checkpoint>)> done) {
  if (is_installing_ || handler_.IsStoreDamaged()) {
    return done(MakeError(sql_state::kObjectNotInPrerequisiteState,
                          "the store is damaged or is being replaced"));
  }
  ++local_creation_count_;
  auto finish = [this, done = std::move(done)](const Result<LogIndex>& index) mutable {
    --local_creation_count_;
    if (index.GetStatus().HasCode(sql_state::kDataCorrupted))
      handler_.HandleStoreDamage(index.GetStatus());
    if (!index.IsOk()) return done(index.GetStatus());
    done(Checkpoint{*index, std::max(*index, state_machine_.GetRequiredIndex())});
  };
  state_machine_.CreateCheckpoint(directory, lifetime_.Guard(std::move(finish)));
}

void Seeding::EndTransfer(OutgoingTransfer& transfer) {
  transfer.sender.reset();
  if (!transfer.is_creating) RemoveDirectory(transfer.directory);
}

void Seeding::Fetch(MemberIndex primary) {
  if (is_installing_) return;
  const MemberIndex source = AreTransfersResumable()
                                 ? source_.ChooseSource(environment_.loop.GetTime(), primary)
                                 : primary;
  if (incoming_ && incoming_->source == source) return;
  MoveDownload(GetDownloadDirectory(environment_.data_directory, source));
  const DownloadOptions options{chunk_size_, max_bytes_per_second_,
                                raft_.IsCatchingUp() ? 0 : kRepairReservedSize};
  incoming_ = {source,
               std::make_unique<CheckpointReceiver>(
                   GetContext(), *download_directory_, GetPeerId(environment_.node_id, source),
                   options, [this, source](uint64_t size) { source_.RecordProgress(source, size); },
                   [this](const Status& status) { HandleDownload(status); })};
}

// The new source has the same files if one of the two was seeded from the other.
void Seeding::MoveDownload(const Path& directory) {
  const std::optional<Path> previous = std::exchange(download_directory_, directory);
  if (!previous || *previous == directory) return;
  GetContext().worker.Submit([&file_system = environment_.file_system, previous = *previous,
                              directory] { std::ignore = file_system.Rename(previous, directory); },
                             [] {});
  RemoveDirectory(*previous);  // If the rename has failed.
}

void Seeding::RemoveUnneededDownload() {
  if (incoming_ || is_installing_ || handler_.IsStoreDamaged()) return;
  if (!raft_.IsRecovering() && !raft_.IsCatchingUp()) RemoveDownload();
}

void Seeding::RemoveDownload() {
  if (download_directory_) RemoveDirectory(*std::exchange(download_directory_, std::nullopt));
  source_.Reset();
}

void Seeding::HandleDownload(const Status& status) {
  const LogPosition position = std::exchange(incoming_, std::nullopt)->receiver->GetPosition();
  // Each further attempt would cost the primary another checkpoint, and fail again. A member
  // that only repairs its store is still a working standby.
  if (IsDiskFailure(status) && raft_.IsCatchingUp()) return handler_.Stop(status);
  if (IsDiskFailure(status)) RemoveDownload();
  if (!status.IsOk()) return LogWarning("cannot fetch a checkpoint: {}", status.ToString());
  const bool is_creating =
      local_creation_count_ > 0 || std::ranges::any_of(outgoing_, &OutgoingTransfer::is_creating);
  if (!IsCheckpointUseful(position) || is_creating) {
    LogInfo(
        "discarding the checkpoint at index {}; the log has the entries after index {} up to {}",
        position.index, raft_.GetLog().GetBase().index, raft_.GetLog().GetLast().index);
    return source_.RecordDiscard();
  }

  LogInfo("installing a checkpoint at index {}", position.index);
  is_installing_ = true;
  source_.Reset();
  handler_.HandleInstallStarted();
  state_machine_.InstallCheckpoint(*download_directory_,
                                   lifetime_.Guard([this, position](const Status& install_status) {
                                     HandleInstallation(position, install_status);
                                   }));
}

bool Seeding::IsCheckpointUseful(LogPosition position) const {
  const RaftLog& log = raft_.GetLog();
  // Another primary may have supplied the entries meanwhile.
  if (log.Contains(position)) return handler_.IsStoreDamaged() && !raft_.IsPrimary();
  // A newer checkpoint costs only the files that have changed, whereas an installation would
  // consume them all.
  if (AreTransfersResumable() && position.index < primary_base_index_) return false;
  return position.index > log.GetBase().index;
}

void Seeding::HandleInstallation(LogPosition position, const Status& status) {
  const Path directory = *std::exchange(download_directory_, std::nullopt);
  if (!status.IsOk()) {
    // The next start must not reuse a file that has failed the installation.
    return RunBlockingCall(
        GetContext().worker,
        [&file_system = environment_.file_system, directory] {
          return file_system.Remove(directory);
        },
        lifetime_.Guard(
            [this, status](const Status& /*removal_status*/) { handler_.Stop(status); }));
  }
  if (const LogIndex index = state_machine_.GetDurableIndex(); index != position.index) {
    return handler_.Stop(MakeError(sql_state::kDataCorrupted,
                                   "the received checkpoint ends at index {}; expected {}", index,
                                   position.index));
  }
  is_installing_ = false;
  handler_.HandleInstallFinished(position);
}

TransferContext Seeding::GetContext() {
  if (worker_ == nullptr) worker_ = environment_.loop.CreateWorker({.name = "checkpoint"});
  return {environment_, *worker_,
          std::bind_front(&ReplicatedStateMachine::VerifyCheckpointFile, &state_machine_)};
}

void Seeding::RemoveDirectory(const Path& directory) {
  RunBlockingCall(
      GetContext().worker,
      [&file_system = environment_.file_system, directory] {
        return file_system.Remove(directory);
      },
      [](const Status& status) {
        if (!status.IsOk()) LogWarning("cannot remove a checkpoint: {}", status.ToString());
      });
}

}  // namespace snapshard::replication
