#pragma once

#include <array>
#include <memory>
#include <optional>

#include "common/metrics.h"
#include "replication/checkpoint_transfer.h"
#include "replication/raft.h"
#include "replication/seeding_source.h"
#include "runtime/lifetime.h"

namespace snapshard::replication {

class SeedingHandler {
 public:
  // The state machine is about to be replaced, and must not be called until it is installed.
  virtual void HandleInstallStarted() = 0;
  virtual void HandleInstallFinished(LogPosition position) = 0;
  // The creation of a checkpoint has found damage.
  virtual void HandleStoreDamage(const Status& damage) = 0;
  virtual bool IsStoreDamaged() const = 0;
  // This member's disk has failed.
  virtual void Stop(const Status& reason) = 0;

 protected:
  ~SeedingHandler() = default;
};

// Creates checkpoints for peers, and fetches and installs one for this member. A transfer that
// breaks keeps its files, and the primary's next heartbeat resumes it with a new checkpoint.
class Seeding {
 public:
  Seeding(NodeEnvironment& environment, const Raft& raft, ReplicatedStateMachine& state_machine,
          const ReplicationOptions& options, SeedingHandler& handler);

  // The directory of all transfers.
  static Path GetRootDirectory(const Path& data_directory);
  static Path GetDownloadDirectory(const Path& data_directory, MemberIndex source);
  // As ReplicatedLog::RemoveTransfers(). It precedes the construction.
  static Status PrepareRootDirectory(NodeEnvironment& environment);

  // Sends a new checkpoint over an incoming link, from a peer or from a StorePrefetcher.
  void Serve(std::unique_ptr<Link> link);
  // Starts or resumes a download, from `primary` or from the source of its files so far. Has no
  // effect while this member is fetching from that member or installing.
  void Fetch(MemberIndex primary);
  // The primary's log starts after `index`, so a member that catches up cannot use an earlier
  // checkpoint.
  void SetPrimaryBaseIndex(LogIndex index) { primary_base_index_ = index; }
  // Removes the files of an interrupted download, once this member needs no checkpoint.
  void RemoveUnneededDownload();
  // As ReplicatedLog::CreateCheckpoint(). No checkpoint is installed until `done`.
  void CreateLocalCheckpoint(const Path& directory, Function<void(Result<Checkpoint>)> done);

  bool IsFetching() const { return incoming_.has_value(); }
  bool IsInstalling() const { return is_installing_; }

 private:
  struct OutgoingTransfer {
    Path directory;
    std::unique_ptr<CheckpointSender> sender;
    bool is_creating = false;
  };

  struct IncomingTransfer {
    MemberIndex source = 0;
    std::unique_ptr<CheckpointReceiver> receiver;
  };

  TransferContext GetContext();
  void MoveDownload(const Path& directory);
  void RemoveDownload();
  void RemoveDirectory(const Path& directory);
  void HandleCheckpointCreated(OutgoingTransfer& transfer, const Result<LogIndex>& index);
  void EndTransfer(OutgoingTransfer& transfer);
  void HandleDownload(const Status& status);
  bool IsCheckpointUseful(LogPosition position) const;
  void HandleInstallation(LogPosition position, const Status& status);

  NodeEnvironment& environment_;
  const Raft& raft_;
  ReplicatedStateMachine& state_machine_;
  const size_t chunk_size_;
  const uint64_t max_bytes_per_second_;
  SeedingHandler& handler_;
  // Created on first use, because most members never transfer a checkpoint.
  std::unique_ptr<Worker> worker_;
  uint64_t directory_count_ = 0;
  std::array<OutgoingTransfer, kMemberCount> outgoing_;
  std::optional<IncomingTransfer> incoming_;
  // Of the running or interrupted download. Its name tells the next process the source.
  std::optional<Path> download_directory_;
  SeedingSource source_{max_bytes_per_second_};
  LogIndex primary_base_index_ = 0;
  bool is_installing_ = false;
  int local_creation_count_ = 0;
  GaugeSampler sampler_;
  // The state machine outlives this object, and may call `done` afterwards.
  Lifetime lifetime_;
};

}  // namespace snapshard::replication
