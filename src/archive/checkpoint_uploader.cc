#include "archive/checkpoint_uploader.h"

#include <xxhash.h>

#include <algorithm>
#include <list>
#include <map>
#include <span>

#include "archive/awaited_call.h"
#include "archive/failure_reporter.h"
#include "runtime/backoff.h"

namespace snapshard::archive {
namespace {

// Each holds three copies of one chunk: as read, as encoded and as compressed.
constexpr size_t kWorkerCount = 4;
// A checkpoint pins its files on the disk, so one request is repeated for about an hour at the
// default interval.
constexpr int kMaxRetryCount = 144;
constexpr int kMaxBackoffFactor = 8;
// A file is uploaded again after this many base backups, which bounds the effect of a damaged
// chunk.
constexpr BackupNumber kMaxSharingBackupCount = 7;
// The progress is recorded at the end of the file that exceeds this many chunks since the last
// time.
constexpr size_t kMinRecordedChunkCount = 32;

}  // namespace

struct CheckpointUploader::JobQueue {
  std::function<Status(size_t)> job;
  size_t count = 0;
  size_t next_index = 0;
  Status status;  // Of the first failed call.
  size_t finished_worker_count = 0;
  Condition finished;
};

Task<Status> CheckpointUploader::UploadFiles(Manifest& manifest,
                                             std::vector<Manifest::File> previous_files,
                                             std::optional<AttemptProgress> progress) {
  if (progress)
    std::ranges::move(std::exchange(progress->files, {}), std::back_inserter(previous_files));
  while (workers_.size() < kWorkerCount) {
    workers_.push_back(
        environment_.loop.CreateWorker({.name = "archive-chunk", .is_low_priority = true}));
  }
  const Status status = co_await TransferChunks(manifest, previous_files, progress);
  workers_.clear();
  co_return status;
}

Task<Status> CheckpointUploader::TransferChunks(Manifest& manifest,
                                                const std::vector<Manifest::File>& previous_files,
                                                std::optional<AttemptProgress>& progress) {
  std::vector<Chunk> chunks;
  CO_RETURN_IF_ERROR(
      co_await RunInParallel(1, [&](size_t) { return ListFiles(manifest, chunks); }));
  std::vector<Manifest::File>& files = manifest.files;
  const auto hash_chunk = [&](Chunk& chunk) -> Result<std::string> {
    ASSIGN_OR_RETURN(std::string bytes, ReadChunk(files[chunk.file_index].name, chunk.contents));
    chunk.contents.checksum = CheckpointVerifier::ComputeChecksum(bytes);
    return bytes;
  };
  const auto hash_file = [&](size_t file_index) {
    uint64_t checksum = 0;
    for (const Chunk& chunk : std::ranges::equal_range(chunks, file_index, {}, &Chunk::file_index))
      checksum = XXH3_64bits_withSeed(&chunk.contents.checksum, sizeof(uint64_t), checksum);
    return checksum;
  };

  // Two members can have different files with the same name and size, so the contents decide.
  std::map<std::pair<std::string_view, uint64_t>, Manifest::FileChunks> previous_chunks;
  for (const Manifest::File& file : previous_files)
    previous_chunks[{file.name, file.size}] = *file.chunks;
  const auto find_previous = [&](size_t file_index) {
    const auto entry = previous_chunks.find({files[file_index].name, files[file_index].size});
    return entry == previous_chunks.end() ? nullptr : &entry->second;
  };
  std::vector<Chunk*> selected_chunks;
  for (Chunk& chunk : chunks) {
    if (find_previous(chunk.file_index) != nullptr) selected_chunks.push_back(&chunk);
  }
  CO_RETURN_IF_ERROR(co_await RunInParallel(selected_chunks.size(), [&](size_t index) {
    return hash_chunk(*selected_chunks[index]).GetStatus();
  }));

  std::vector<size_t> new_file_indexes;
  for (size_t file_index = 0; file_index < files.size(); ++file_index) {
    const Manifest::FileChunks* previous = find_previous(file_index);
    if (previous != nullptr && previous->checksum == hash_file(file_index)) {
      files[file_index].chunks = *previous;
      if (progress && previous->backup_number == manifest.number)
        progress->files.push_back(files[file_index]);
    } else {
      new_file_indexes.push_back(file_index);
    }
  }

  uint64_t first_index = progress ? progress->GetFirstChunkIndex() : 1;
  const auto upload_chunk = [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(const std::string bytes, hash_chunk(*selected_chunks[index]));
    return WriteObjectBody(archive_.GetStore(), archive_.GetChunkKey(manifest, first_index + index),
                           bytes, WriteMode::kReplace);
  };
  for (std::span rest(new_file_indexes); !rest.empty(); first_index += selected_chunks.size()) {
    selected_chunks.clear();
    size_t file_count = 0;
    while (file_count < rest.size() && selected_chunks.size() < kMinRecordedChunkCount) {
      const size_t file_index = rest[file_count++];
      const auto file_chunks = std::ranges::equal_range(chunks, file_index, {}, &Chunk::file_index);
      files[file_index].chunks = {manifest.number, manifest.attempt_id,
                                  first_index + selected_chunks.size(), file_chunks.size()};
      for (Chunk& chunk : file_chunks) selected_chunks.push_back(&chunk);
    }
    CO_RETURN_IF_ERROR(co_await RunInParallel(selected_chunks.size(), upload_chunk));
    for (const size_t file_index : rest.first(file_count)) {
      files[file_index].chunks->checksum = hash_file(file_index);
      if (progress) progress->files.push_back(files[file_index]);
    }
    rest = rest.subspan(file_count);
    if (!progress) continue;
    CO_RETURN_IF_ERROR(co_await RunInParallel(
        1, [&](size_t) { return WriteProgress(archive_, manifest, *progress); }));
  }

  co_return co_await RunInParallel(1, [&](size_t) {
    CheckpointVerifier verifier;
    for (Manifest::File& file : files) {
      if (GetActiveClusterVersion() < 6) file.chunks.reset();
      verifier.AddFile(file.name);
    }
    for (const Chunk& chunk : chunks)
      verifier.AddChunk(files[chunk.file_index].name, chunk.contents);
    return verifier.VerifyFiles(
        [this](const std::string& name, const auto& chunk) { return ReadChunk(name, chunk); });
  });
}

Status CheckpointUploader::ListFiles(Manifest& manifest, std::vector<Chunk>& chunks) const {
  ASSIGN_OR_RETURN(const auto names, environment_.file_system.ListDirectory(directory_));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const auto file, environment_.file_system.GetUncachedView().OpenFile(
                                          directory_ / name, OpenMode::kExisting));
    ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
    for (uint64_t offset = 0; offset < size; offset += chunk_size_) {
      chunks.push_back({manifest.files.size(),
                        {chunks.size(), offset, std::min<size_t>(chunk_size_, size - offset)}});
    }
    manifest.files.push_back({name, size});
  }
  return {};
}

Result<std::string> CheckpointUploader::ReadChunk(const std::string& file_name,
                                                  const CheckpointVerifier::Chunk& chunk) const {
  ASSIGN_OR_RETURN(const auto file, environment_.file_system.GetUncachedView().OpenFile(
                                        directory_ / file_name, OpenMode::kExisting));
  ASSIGN_OR_RETURN(std::string bytes, file->Read(chunk.offset, chunk.size));
  if (bytes.size() == chunk.size) return bytes;
  return MakeError(sql_state::kDataCorrupted, "{} has {} bytes at offset {}; expected {}",
                   file_name, bytes.size(), chunk.offset, chunk.size);
}

Task<Status> CheckpointUploader::RunInParallel(size_t count, std::function<Status(size_t)> job) {
  JobQueue queue{.job = std::move(job), .count = count, .finished = Condition(environment_.loop)};
  std::list<Task<>> tasks;
  for (const auto& worker : workers_) tasks.emplace_back(RunJobs(*worker, queue)).Start();
  while (queue.finished_worker_count < tasks.size()) co_await queue.finished.Wait();
  co_return queue.status;
}

Task<> CheckpointUploader::RunJobs(Worker& worker, JobQueue& queue) {
  while (queue.status.IsOk() && queue.next_index < queue.count) {
    const auto run_job = [&queue, index = queue.next_index++] { return queue.job(index); };
    const Status status = co_await RunWithRetries(worker, run_job);
    if (queue.status.IsOk()) queue.status = status;
  }
  ++queue.finished_worker_count;
  queue.finished.NotifyAll();
}

Task<Status> CheckpointUploader::RunWithRetries(Worker& worker, std::function<Status()> job) {
  FailureReporter reporter("write an object of a base backup, and will retry");
  ExponentialBackoff backoff(poll_interval_, kMaxBackoffFactor * poll_interval_);
  for (int retry_count = 0;; ++retry_count) {
    const Status status = co_await AwaitBlockingCall(environment_.loop, worker, job);
    if (!IsTransient(status) || retry_count == kMaxRetryCount || !is_writer_()) co_return status;
    reporter.RecordResult(status, environment_.loop.GetTime());
    co_await Sleep(environment_.loop, backoff.TakeDelay());
  }
}

Result<std::vector<Manifest::File>> ListReusableFiles(const GroupArchive& archive,
                                                      const Manifest& manifest) {
  std::vector<Manifest::File> files;
  if (GetActiveClusterVersion() < 6) return files;
  const auto number = ReadObject<BackupNumber>(archive.GetStore(), archive.GetIncrementalKey());
  if (!IsDamageOrLoss(number.GetStatus())) RETURN_IF_ERROR(number.GetStatus());
  if (!number.IsOk() || *number != manifest.number) return files;
  const auto part =
      ReadObject<Manifest>(archive.GetStore(), archive.GetManifestKey(manifest.number - 1));
  if (IsDamageOrLoss(part.GetStatus())) return files;
  RETURN_IF_ERROR(part.GetStatus());
  ASSIGN_OR_RETURN(const auto names, archive.GetStore().List(archive.GetChunkDirectory()));
  const size_t name_offset = archive.GetChunkDirectory().size();
  const auto is_stored = [&](const std::string& key) {
    return std::ranges::binary_search(names, key.substr(name_offset));
  };
  for (const Manifest::File& file : part->files) {
    if (file.chunks && manifest.number - file.chunks->backup_number < kMaxSharingBackupCount &&
        std::ranges::all_of(archive.ListChunkKeys(*file.chunks), is_stored))
      files.push_back(file);
  }
  return files;
}

}  // namespace snapshard::archive
