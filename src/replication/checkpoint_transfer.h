#pragma once

// Copies a checkpoint over its own link (Service::kCheckpoint), so that it does not delay appends.
// The sender announces the files, and the receiver then requests a bounded number of chunks ahead.

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "replication/messages.h"
#include "rpc/node_environment.h"
#include "runtime/lifetime.h"

namespace snapshard::replication {

struct CheckpointManifest {
  struct FileEntry {
    std::string name;
    uint64_t size = 0;

    SNAPSHARD_FIELDS(name, size)
  };

  LogPosition position;
  std::vector<FileEntry> files;

  SNAPSHARD_FIELDS(position, files)
};

struct ChunkRequest {
  uint64_t file_index = 0;
  uint64_t offset = 0;
  uint64_t size = 0;

  SNAPSHARD_FIELDS(file_index, offset, size)
};

// What both ends share: a link, a directory of files, and a worker that accesses them.
class CheckpointEndpoint : protected LinkHandler {
 public:
  // Called once, and must destroy the endpoint.
  using Done = Function<void(const Status&)>;

  virtual ~CheckpointEndpoint() = default;

 protected:
  // `worker` has one thread. It and `environment` must outlive the endpoint.
  CheckpointEndpoint(NodeEnvironment& environment, Worker& worker, Path directory, Done done);

  void HandleClose(const Status& reason) override { Finish(reason); }
  void Finish(const Status& status);
  // Runs `job(file_system, directory)` on the worker. If the endpoint still exists afterwards,
  // passes a successful result to `next`, and an error to Finish().
  template <typename Job, typename Next>
  void RunFileJob(Job job, Next next);

  std::unique_ptr<Link> link_;
  CheckpointManifest manifest_;

 private:
  FileSystem& file_system_;
  Worker& worker_;
  Path directory_;
  Done done_;
  Lifetime lifetime_;
};

// Serves the checkpoint in `directory` until the receiver closes the link.
class CheckpointSender final : public CheckpointEndpoint {
 public:
  CheckpointSender(NodeEnvironment& environment, Worker& worker, Path directory,
                   std::unique_ptr<Link> link, Done done);

  // The checkpoint at `position` is now in the directory.
  void Start(LogPosition position);

 private:
  void HandleMessage(std::string_view message) override;
};

// Downloads a checkpoint into the new directory `directory`. On success it is durable.
// Fails with 53100 as soon as the remaining chunks would leave less than `reserved_size` bytes
// free.
class CheckpointReceiver final : public CheckpointEndpoint {
 public:
  CheckpointReceiver(NodeEnvironment& environment, Worker& worker, Path directory, NodeId source,
                     size_t chunk_size, uint64_t reserved_size, Done done);

  LogPosition GetPosition() const { return manifest_.position; }

 private:
  void HandleMessage(std::string_view message) override;
  Status HandleManifest(std::string_view message);
  Status HandleChunk(std::string_view message);
  void RequestChunks();

  const size_t chunk_size_;
  uint64_t required_size_;  // The reserve, and the chunks that have not been received.
  bool has_manifest_ = false;
  ChunkRequest next_request_;
  // Requested, and not yet written.
  size_t outstanding_count_ = 0;
};

}  // namespace snapshard::replication
