#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "archive/archive_options.h"
#include "archive/attempt_progress.h"
#include "archive/checkpoint_verifier.h"
#include "archive/layout.h"
#include "rpc/node_environment.h"

namespace snapshard::archive {

// Uploads the files of a checkpoint as chunks, several at a time.
class CheckpointUploader {
 public:
  // A request that meets a transient error is repeated only while `is_writer` returns true.
  CheckpointUploader(NodeEnvironment& environment, const GroupArchive& archive, Path directory,
                     const ArchiveOptions& options, std::function<bool()> is_writer)
      : environment_(environment),
        archive_(archive),
        directory_(std::move(directory)),
        chunk_size_(options.object_size),
        poll_interval_(options.GetPollInterval()),
        is_writer_(std::move(is_writer)) {}

  // Sets manifest.files, and verifies them. A file that equals one of `previous_files` refers to
  // that one's chunks instead. With `progress`, so does one that it lists, and the uploaded files
  // are recorded in it and in the archive. Requires: this object is destroyed before an unfinished
  // task.
  Task<Status> UploadFiles(Manifest& manifest, std::vector<Manifest::File> previous_files,
                           std::optional<AttemptProgress> progress = std::nullopt);
  // Runs `job` on `worker` until it ends without a transient error of the store.
  Task<Status> RunWithRetries(Worker& worker, std::function<Status()> job);

 private:
  struct Chunk {
    size_t file_index = 0;
    CheckpointVerifier::Chunk contents;
  };

  struct JobQueue;

  Status ListFiles(Manifest& manifest, std::vector<Chunk>& chunks) const;
  Result<std::string> ReadChunk(const std::string& file_name,
                                const CheckpointVerifier::Chunk& chunk) const;
  // Calls `job` once for each index below `count`, on all workers, until a call fails.
  Task<Status> RunInParallel(size_t count, std::function<Status(size_t)> job);
  Task<> RunJobs(Worker& worker, JobQueue& queue);
  Task<Status> TransferChunks(Manifest& manifest, const std::vector<Manifest::File>& previous_files,
                              std::optional<AttemptProgress>& progress);

  NodeEnvironment& environment_;
  const GroupArchive archive_;
  const Path directory_;
  const size_t chunk_size_;
  const Duration poll_interval_;
  const std::function<bool()> is_writer_;
  std::vector<std::unique_ptr<Worker>> workers_;  // Last, because their jobs use the other members.
};

// Returns those files of the part before `manifest` whose chunks it may share: none unless the
// managers have requested it as an incremental one. Blocks.
Result<std::vector<Manifest::File>> ListReusableFiles(const GroupArchive& archive,
                                                      const Manifest& manifest);

}  // namespace snapshard::archive
