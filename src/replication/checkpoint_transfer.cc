#include "replication/checkpoint_transfer.h"

#include <algorithm>
#include <utility>

#include "files/free_space.h"
#include "replication/log_format.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

constexpr size_t kMaxOutstandingChunkCount = 4;

struct Chunk {
  ChunkRequest request;
  uint64_t checksum = 0;
  std::string bytes;

  SNAPSHARD_FIELDS(request, checksum, bytes)
};

using FileEntries = std::vector<CheckpointManifest::FileEntry>;

Result<FileEntries> ListFiles(FileSystem& file_system, const Path& directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(directory));
  FileEntries files;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(directory / name, OpenMode::kExisting));
    ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
    files.push_back({name, size});
  }
  return files;
}

Result<Chunk> ReadChunk(FileSystem& file_system, const Path& path, const ChunkRequest& request) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(std::string bytes, file->Read(request.offset, request.size));
  const uint64_t checksum = ComputeChecksum(bytes);
  return Chunk{request, checksum, std::move(bytes)};
}

// Each chunk is flushed, so that a burst of dirty pages does not delay the log's flushes.
Status WriteChunk(FileSystem& file_system, const Path& path, const Chunk& chunk) {
  if (chunk.bytes.size() != chunk.request.size || ComputeChecksum(chunk.bytes) != chunk.checksum) {
    return MakeError(sql_state::kDataCorrupted, "the chunk at offset {} of {} is damaged",
                     chunk.request.offset, path.string());
  }
  const OpenMode mode = chunk.request.offset == 0 ? OpenMode::kCreate : OpenMode::kExisting;
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, mode));
  RETURN_IF_ERROR(file->Write(chunk.request.offset, chunk.bytes));
  return file->Sync();
}

Status ValidateRequest(const ChunkRequest& request, const CheckpointManifest& manifest) {
  if (request.file_index < manifest.files.size() && request.size <= kMaxLogEntrySize) return {};
  return MakeError(sql_state::kProtocolViolation, "invalid chunk of {} bytes in checkpoint file {}",
                   request.size, request.file_index);
}

Status GetStatusOf(const Status& status) { return status; }
template <typename T>
Status GetStatusOf(const Result<T>& result) {
  return result.GetStatus();
}

}  // namespace

CheckpointEndpoint::CheckpointEndpoint(NodeEnvironment& environment, Worker& worker, Path directory,
                                       Done done)
    : file_system_(environment.file_system),
      worker_(worker),
      directory_(std::move(directory)),
      done_(std::move(done)) {}

void CheckpointEndpoint::Finish(const Status& status) { std::exchange(done_, nullptr)(status); }

template <typename Job, typename Next>
void CheckpointEndpoint::RunFileJob(Job job, Next next) {
  RunBlockingCall(
      worker_,
      [&file_system = file_system_, directory = directory_, job = std::move(job)] {
        return job(file_system, directory);
      },
      lifetime_.Guard([this, next = std::move(next)](const auto& result) {
        if (!GetStatusOf(result).IsOk()) return Finish(GetStatusOf(result));
        next(result);
      }));
}

CheckpointSender::CheckpointSender(NodeEnvironment& environment, Worker& worker, Path directory,
                                   std::unique_ptr<Link> link, Done done)
    : CheckpointEndpoint(environment, worker, std::move(directory), std::move(done)) {
  link_ = std::move(link);
  link_->SetHandler(*this);
}

void CheckpointSender::Start(LogPosition position) {
  RunFileJob(&ListFiles, [this, position](const Result<FileEntries>& files) {
    manifest_ = {position, *files};
    link_->Send(manifest_);
  });
}

void CheckpointSender::HandleMessage(std::string_view message) {
  const Result<ChunkRequest> request = Decode<ChunkRequest>(message);
  const Status status = request.IsOk() ? ValidateRequest(*request, manifest_) : request.GetStatus();
  if (!status.IsOk()) return Finish(status);
  RunFileJob(
      [request = *request, name = manifest_.files[request->file_index].name](
          FileSystem& file_system, const Path& directory) {
        return ReadChunk(file_system, directory / name, request);
      },
      [this](const Result<Chunk>& chunk) { link_->Send(*chunk); });
}

CheckpointReceiver::CheckpointReceiver(NodeEnvironment& environment, Worker& worker, Path directory,
                                       NodeId source, size_t chunk_size, uint64_t reserved_size,
                                       Done done)
    : CheckpointEndpoint(environment, worker, std::move(directory), std::move(done)),
      chunk_size_(chunk_size),
      required_size_(reserved_size) {
  link_ = environment.network.Connect(source, Service::kCheckpoint, *this);
}

void CheckpointReceiver::HandleMessage(std::string_view message) {
  const Status status = has_manifest_ ? HandleChunk(message) : HandleManifest(message);
  if (!status.IsOk()) Finish(status);
}

Status CheckpointReceiver::HandleManifest(std::string_view message) {
  ASSIGN_OR_RETURN(manifest_, Decode<CheckpointManifest>(message));
  for (const CheckpointManifest::FileEntry& file : manifest_.files) {
    if (Path(file.name).has_parent_path()) {
      return MakeError(sql_state::kProtocolViolation, "invalid checkpoint file name {}", file.name);
    }
    required_size_ += file.size;
  }
  has_manifest_ = true;
  RunFileJob([](FileSystem& file_system,
                const Path& directory) { return file_system.CreateDirectories(directory); },
             [this](const Status&) { RequestChunks(); });
  return {};
}

Status CheckpointReceiver::HandleChunk(std::string_view message) {
  ASSIGN_OR_RETURN(Chunk chunk, Decode<Chunk>(message));
  RETURN_IF_ERROR(ValidateRequest(chunk.request, manifest_));
  std::string name = manifest_.files[chunk.request.file_index].name;
  const uint64_t required_size = std::exchange(required_size_, required_size_ - chunk.request.size);
  RunFileJob(
      [name = std::move(name), chunk = std::move(chunk), required_size](
          FileSystem& file_system, const Path& directory) -> Status {
        // Checked for each chunk, because other nodes write to the volume too.
        RETURN_IF_ERROR(CheckAvailableSize(file_system, directory, required_size));
        return WriteChunk(file_system, directory / name, chunk);
      },
      [this](const Status&) {
        --outstanding_count_;
        RequestChunks();
      });
  return {};
}

void CheckpointReceiver::RequestChunks() {
  ChunkRequest& request = next_request_;
  for (; outstanding_count_ < kMaxOutstandingChunkCount &&
         request.file_index < manifest_.files.size();
       ++outstanding_count_) {
    const uint64_t file_size = manifest_.files[request.file_index].size;
    request.size = std::min<uint64_t>(chunk_size_, file_size - request.offset);
    link_->Send(request);
    request.offset += request.size;
    if (request.offset == file_size) request = {.file_index = request.file_index + 1};
  }
  if (outstanding_count_ > 0) return;
  RunFileJob([](FileSystem& file_system,
                const Path& directory) { return file_system.SyncDirectory(directory); },
             [this](const Status& status) { Finish(status); });
}

}  // namespace snapshard::replication
