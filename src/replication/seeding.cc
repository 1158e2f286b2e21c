#include "replication/seeding.h"

#include <algorithm>
#include <utility>

#include "common/logging.h"
#include "replication/peer_link.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

// A repair can wait, whereas a full volume stops each node that writes to it.
constexpr uint64_t kRepairReservedSize = uint64_t{256} << 20;

bool IsDiskFailure(const Status& status) {
  return status.HasCode(sql_state::kDiskFull) || status.HasCode(sql_state::kIoError);
}

}  // namespace

Seeding::Seeding(NodeEnvironment& environment, const Raft& raft,
                 ReplicatedStateMachine& state_machine, size_t chunk_size, SeedingHandler& handler)
    : environment_(environment),
      raft_(raft),
      state_machine_(state_machine),
      chunk_size_(chunk_size),
      handler_(handler) {}

Path Seeding::GetRootDirectory(const NodeEnvironment& environment) {
  return environment.data_directory / "transfers";
}

void Seeding::Serve(std::unique_ptr<Link> link) {
  OutgoingTransfer& transfer = outgoing_[link->GetPeer().index];
  if (!raft_.IsPrimary() || is_installing_ || transfer.is_creating || handler_.IsStoreDamaged())
    return;
  if (transfer.sender != nullptr) EndTransfer(transfer);
  LogInfo("sending a checkpoint to {}", link->GetPeer().GetName());
  transfer.directory = AllocateDirectory();
  transfer.sender = std::make_unique<CheckpointSender>(
      environment_, *worker_, transfer.directory, std::move(link),
      [this, &transfer](const Status& /*reason*/) { EndTransfer(transfer); });
  transfer.is_creating = true;
  // A repair needs the checkpoint's index in the receiver's log, whose base can exceed this
  // member's durable index for as long as the group has no writes.
  state_machine_.RequestFlush();
  state_machine_.CreateCheckpoint(transfer.directory,
                                  lifetime_.Guard([this, &transfer](const Result<LogIndex>& index) {
                                    HandleCheckpointCreated(transfer, index);
                                  }));
}

void Seeding::HandleCheckpointCreated(OutgoingTransfer& transfer, const Result<LogIndex>& index) {
  transfer.is_creating = false;
  const Status& status = index.GetStatus();
  // Only a primary serves checkpoints, so an intact member must take over.
  if (IsDiskFailure(status)) return handler_.Stop(status);
  if (status.HasCode(sql_state::kDataCorrupted)) handler_.HandleStoreDamage(status);
  if (!status.IsOk()) LogWarning("cannot create a checkpoint: {}", status.ToString());
  // A primary's log holds every committed entry, so it tells the term of the checkpoint. That is
  // so even before the primary knows them to be committed, which may take this very transfer.
  const bool is_usable =
      index.IsOk() && raft_.IsPrimary() && *index >= raft_.GetLog().GetBase().index;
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

void Seeding::Fetch(MemberIndex source) {
  if (is_installing_ || (incoming_ && incoming_->source == source)) return;
  if (incoming_) RemoveDirectory(incoming_->directory);
  const Path directory = AllocateDirectory();
  incoming_ = {source, directory,
               std::make_unique<CheckpointReceiver>(
                   environment_, *worker_, directory, GetPeerId(environment_.node_id, source),
                   chunk_size_, raft_.IsCatchingUp() ? 0 : kRepairReservedSize,
                   [this](const Status& status) { HandleDownload(status); })};
}

void Seeding::HandleDownload(const Status& status) {
  const IncomingTransfer transfer = *std::exchange(incoming_, std::nullopt);
  // Each further attempt would cost the primary another checkpoint, and fail again. A member
  // that only repairs its store is still a working standby.
  if (IsDiskFailure(status) && raft_.IsCatchingUp()) return handler_.Stop(status);
  if (!status.IsOk()) LogWarning("cannot fetch a checkpoint: {}", status.ToString());
  const LogPosition position = transfer.receiver->GetPosition();
  // Another primary may have supplied the entries meanwhile.
  const bool is_needed =
      position.index > raft_.GetLog().GetBase().index && !raft_.GetLog().Contains(position);
  const bool is_repair =
      handler_.IsStoreDamaged() && !raft_.IsPrimary() && raft_.GetLog().Contains(position);
  const bool is_creating =
      local_creation_count_ > 0 || std::ranges::any_of(outgoing_, &OutgoingTransfer::is_creating);
  if (!status.IsOk()) return RemoveDirectory(transfer.directory);
  if (!(is_needed || is_repair) || is_creating) {
    LogInfo(
        "discarding the checkpoint at index {}; the log has the entries after index {} up to {}",
        position.index, raft_.GetLog().GetBase().index, raft_.GetLog().GetLast().index);
    return RemoveDirectory(transfer.directory);
  }

  LogInfo("installing a checkpoint at index {}", position.index);
  is_installing_ = true;
  handler_.HandleInstallStarted();
  state_machine_.InstallCheckpoint(transfer.directory,
                                   lifetime_.Guard([this, position](const Status& install_status) {
                                     HandleInstallation(position, install_status);
                                   }));
}

void Seeding::HandleInstallation(LogPosition position, const Status& status) {
  if (!status.IsOk()) return handler_.Stop(status);
  if (const LogIndex index = state_machine_.GetDurableIndex(); index != position.index) {
    return handler_.Stop(MakeError(sql_state::kDataCorrupted,
                                   "the received checkpoint ends at index {}; expected {}", index,
                                   position.index));
  }
  is_installing_ = false;
  handler_.HandleInstallFinished(position);
}

Path Seeding::AllocateDirectory() {
  if (worker_ == nullptr) worker_ = environment_.loop.CreateWorker({.name = "checkpoint"});
  return GetRootDirectory(environment_) / std::to_string(++directory_count_);
}

void Seeding::RemoveDirectory(const Path& directory) {
  RunBlockingCall(
      *worker_,
      [&file_system = environment_.file_system, directory] {
        return file_system.Remove(directory);
      },
      [](const Status& status) {
        if (!status.IsOk()) LogWarning("cannot remove a checkpoint: {}", status.ToString());
      });
}

}  // namespace snapshard::replication
