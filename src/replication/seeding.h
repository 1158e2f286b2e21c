#pragma once

#include <array>
#include <memory>
#include <optional>

#include "replication/checkpoint_transfer.h"
#include "replication/raft.h"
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
// breaks is abandoned: the primary's next heartbeat starts another.
class Seeding {
 public:
  Seeding(NodeEnvironment& environment, const Raft& raft, ReplicatedStateMachine& state_machine,
          size_t chunk_size, SeedingHandler& handler);

  // The directory of all transfers, which must be empty and exist at the construction.
  static Path GetRootDirectory(const NodeEnvironment& environment);

  // Sends a new checkpoint over an incoming link.
  void Serve(std::unique_ptr<Link> link);
  // Has no effect while this member is fetching from `source` or installing.
  void Fetch(MemberIndex source);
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
    Path directory;
    std::unique_ptr<CheckpointReceiver> receiver;
  };

  Path AllocateDirectory();
  void RemoveDirectory(const Path& directory);
  void HandleCheckpointCreated(OutgoingTransfer& transfer, const Result<LogIndex>& index);
  void EndTransfer(OutgoingTransfer& transfer);
  void HandleDownload(const Status& status);
  void HandleInstallation(LogPosition position, const Status& status);

  NodeEnvironment& environment_;
  const Raft& raft_;
  ReplicatedStateMachine& state_machine_;
  const size_t chunk_size_;
  SeedingHandler& handler_;
  // Created on first use, because most members never transfer a checkpoint.
  std::unique_ptr<Worker> worker_;
  uint64_t directory_count_ = 0;
  std::array<OutgoingTransfer, kMemberCount> outgoing_;
  std::optional<IncomingTransfer> incoming_;
  bool is_installing_ = false;
  int local_creation_count_ = 0;
  // The state machine outlives this object, and may call `done` afterwards.
  Lifetime lifetime_;
};

}  // namespace snapshard::replication
