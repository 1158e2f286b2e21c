#pragma once

// Copies a checkpoint over its own link (Service::kCheckpoint), so that it does not delay appends.
// The sender announces the files, and the receiver then requests the chunks that it lacks, a
// bounded number ahead and at a limited rate.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "replication/checkpoint_files.h"
#include "replication/messages.h"
#include "rpc/node_environment.h"
#include "runtime/lifetime.h"

namespace snapshard::replication {

struct CheckpointManifest {
  LogPosition position;
  std::vector<CheckpointFile> files;

  SNAPSHARD_FIELDS(position, files)
};

struct ChunkRequest {
  uint64_t file_index = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  // The receiver's copy of the file is damaged. The sender verifies its own, and closes the link.
  bool reports_damage = false;

  SNAPSHARD_FIELDS(file_index, offset, size)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(reports_damage))
};

// Each must outlive the endpoints and their jobs.
struct TransferContext {
  NodeEnvironment& environment;
  Worker& worker;  // It has one thread.
  // As ReplicatedStateMachine::VerifyCheckpointFile().
  std::function<Status(FileSystem&, const std::string& name, const Path& path)> verify_file;
};

// What both ends share: a link, a directory of files, and a worker that accesses them.
class CheckpointEndpoint : protected LinkHandler {
 public:
  // Called once, and must destroy the endpoint.
  using Done = Function<void(const Status&)>;

  virtual ~CheckpointEndpoint() = default;

 protected:
  CheckpointEndpoint(TransferContext context, Path directory, Done done);

  void HandleClose(const Status& reason) override { Finish(reason); }
  void Finish(const Status& status);
  // Runs `job(file_system, directory)` on the worker, and passes its result to `next` if the
  // endpoint still exists.
  template <typename Job, typename Next>
  void RunFileJob(Job job, Next next);

  const TransferContext context_;
  std::unique_ptr<Link> link_;
  CheckpointManifest manifest_;

 private:
  Path directory_;
  Done done_;
  Lifetime lifetime_;
};

// Serves the checkpoint in `directory` until the receiver closes the link. Ends with XX001 if a
// file of the checkpoint is damaged or stays unreadable.
class CheckpointSender final : public CheckpointEndpoint {
 public:
  CheckpointSender(TransferContext context, Path directory, std::unique_ptr<Link> link, Done done);

  // The checkpoint at `position` is now in the directory.
  void Start(LogPosition position);

 private:
  void HandleMessage(std::string_view message) override;
  // Ends the transfer, with `cause` if the file is intact.
  void VerifyFile(uint64_t file_index, Status cause);

  bool is_verifying_ = false;
};

struct DownloadOptions {
  size_t chunk_size = 0;  // In bytes.
  uint64_t max_bytes_per_second = 0;
  // The download fails with 53100 as soon as the remaining chunks would leave fewer bytes free.
  uint64_t reserved_size = 0;
};

// Downloads a checkpoint into `directory`, and reuses what earlier downloads have left there. On
// success it is durable, and each file has been verified.
class CheckpointReceiver final : public CheckpointEndpoint {
 public:
  // `handle_progress` receives the bytes of the checkpoint that the directory holds, after each
  // chunk.
  CheckpointReceiver(TransferContext context, Path directory, NodeId source,
                     DownloadOptions options, Function<void(uint64_t stored_size)> handle_progress,
                     Done done);

  LogPosition GetPosition() const { return manifest_.position; }
  // In bytes. It is 0 until the sender has announced its files.
  uint64_t GetRemainingSize() const { return total_size_ - stored_size_; }

 private:
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& reason) override { Finish(damage_.IsOk() ? reason : damage_); }
  Status HandleManifest(std::string_view message);
  void StartDownload(DownloadOffsets offsets);
  Status HandleChunk(std::string_view message);
  void HandleChunkStored(const ChunkRequest& request, const Status& status);
  void RequestChunks();

  const DownloadOptions options_;
  Function<void(uint64_t)> handle_progress_;
  std::unique_ptr<Timer> pacing_timer_;
  TimePoint next_request_time_ = TimePoint::min();
  bool has_manifest_ = false;
  DownloadOffsets offsets_;  // Of the chunks that have not been requested.
  size_t file_index_ = 0;    // Each earlier file has been requested completely.
  uint64_t total_size_ = 0;
  uint64_t stored_size_ = 0;
  uint64_t unstored_size_ = 0;  // Of the chunks that have arrived.
  // Requested, and not yet written.
  size_t outstanding_count_ = 0;
  Status damage_;  // As reported to the sender.
};

}  // namespace snapshard::replication
