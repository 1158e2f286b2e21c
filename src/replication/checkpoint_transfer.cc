#include "replication/checkpoint_transfer.h"

#include <algorithm>
#include <utility>

#include "common/cluster_version.h"
#include "common/logging.h"
#include "common/metrics.h"
#include "files/free_space.h"
#include "replication/log_format.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

constexpr size_t kMaxOutstandingChunkCount = 4;

Counter received_counter("replication_seeding_received_bytes_total",
                         "Bytes of checkpoints that this member has received.");

struct Chunk {
  ChunkRequest request;
  uint64_t checksum = 0;
  std::string bytes;

  SNAPSHARD_FIELDS(request, checksum, bytes)
};

// The read bypasses the page cache, from which a whole store would displace the active rows.
Result<Chunk> ReadChunk(FileSystem& file_system, const Path& path, const ChunkRequest& request) {
  ASSIGN_OR_RETURN(const auto file,
                   file_system.GetUncachedView().OpenFile(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(std::string bytes, file->Read(request.offset, request.size));
  const uint64_t checksum = ComputeChecksum(bytes);
  return Chunk{request, checksum, std::move(bytes)};
}

Status ValidateRequest(const ChunkRequest& request, const CheckpointManifest& manifest) {
  if (request.file_index < manifest.files.size() && request.size <= kMaxLogEntrySize) return {};
  return MakeError(sql_state::kProtocolViolation, "invalid chunk of {} bytes in checkpoint file {}",
                   request.size, request.file_index);
}

}  // namespace

CheckpointEndpoint::CheckpointEndpoint(TransferContext context, Path directory, Done done)
    : context_(std::move(context)), directory_(std::move(directory)), done_(std::move(done)) {}

void CheckpointEndpoint::Finish(const Status& status) {
  std::exchange(done_, nullptr)(Status(status));  // `status` may be a member.
}

template <typename Job, typename Next>
void CheckpointEndpoint::RunFileJob(Job job, Next next) {
  RunBlockingCall(
      context_.worker,
      [&file_system = context_.environment.file_system, directory = directory_,
       job = std::move(job)] { return job(file_system, directory); },
      lifetime_.Guard(std::move(next)));
}

CheckpointSender::CheckpointSender(TransferContext context, Path directory,
                                   std::unique_ptr<Link> link, Done done)
    : CheckpointEndpoint(std::move(context), std::move(directory), std::move(done)) {
  link_ = std::move(link);
  link_->SetHandler(*this);
}

void CheckpointSender::Start(LogPosition position) {
  RunFileJob(
      [includes_fingerprints = GetActiveClusterVersion() >= 6](
          FileSystem& file_system, const Path& directory) -> Result<std::vector<CheckpointFile>> {
        if (auto files = ListCheckpointFiles(file_system, directory, includes_fingerprints);
            files.IsOk())
          return files;
        // As in a scrub, only a second failure counts as damage.
        auto files = ListCheckpointFiles(file_system, directory, includes_fingerprints);
        if (files.IsOk()) return files;
        return MakeError(sql_state::kDataCorrupted, "{}", files.GetStatus().GetError().message);
      },
      [this, position](const Result<std::vector<CheckpointFile>>& files) {
        if (!files.IsOk()) return Finish(files.GetStatus());
        manifest_ = {position, *files};
        link_->Send(manifest_);
      });
}

void CheckpointSender::HandleMessage(std::string_view message) {
  const Result<ChunkRequest> request = Decode<ChunkRequest>(message);
  if (!request.IsOk() || !ValidateRequest(*request, manifest_).IsOk())
    return Finish(
        MakeError(sql_state::kProtocolViolation, "invalid request for a checkpoint chunk"));
  if (request->reports_damage) {
    return VerifyFile(request->file_index,
                      MakeError(sql_state::kIoError, "the receiver's copy of {} is damaged",
                                manifest_.files[request->file_index].name));
  }
  RunFileJob(
      [request = *request, name = manifest_.files[request->file_index].name](
          FileSystem& file_system, const Path& directory) {
        return ReadChunk(file_system, directory / name, request);
      },
      [this, file_index = request->file_index](const Result<Chunk>& chunk) {
        if (!chunk.IsOk()) return VerifyFile(file_index, chunk.GetStatus());
        if (!is_verifying_) link_->Send(*chunk);
      });
}

void CheckpointSender::VerifyFile(uint64_t file_index, Status cause) {
  if (std::exchange(is_verifying_, true)) return;
  RunFileJob(
      [verify_file = context_.verify_file, name = manifest_.files[file_index].name](
          FileSystem& file_system, const Path& directory) {
        return verify_file(file_system.GetUncachedView(), name, directory / name);
      },
      [this, cause = std::move(cause)](const Status& status) {
        if (status.IsOk()) return Finish(cause);
        Finish(MakeError(sql_state::kDataCorrupted, "{}", status.GetError().message));
      });
}

CheckpointReceiver::CheckpointReceiver(TransferContext context, Path directory, NodeId source,
                                       DownloadOptions options,
                                       Function<void(uint64_t)> handle_progress, Done done)
    : CheckpointEndpoint(std::move(context), std::move(directory), std::move(done)),
      options_(options),
      handle_progress_(std::move(handle_progress)),
      pacing_timer_(context_.environment.loop.CreateTimer([this] { RequestChunks(); })) {
  link_ = context_.environment.network.Connect(source, Service::kCheckpoint, *this);
}

void CheckpointReceiver::HandleMessage(std::string_view message) {
  if (!damage_.IsOk()) return;
  const Status status = has_manifest_ ? HandleChunk(message) : HandleManifest(message);
  if (!status.IsOk()) Finish(status);
}

Status CheckpointReceiver::HandleManifest(std::string_view message) {
  ASSIGN_OR_RETURN(manifest_, Decode<CheckpointManifest>(message));
  for (const CheckpointFile& file : manifest_.files) {
    if (Path(file.name).has_parent_path()) {
      return MakeError(sql_state::kProtocolViolation, "invalid checkpoint file name {}", file.name);
    }
  }
  has_manifest_ = true;
  RunFileJob(
      [files = manifest_.files](FileSystem& file_system, const Path& directory) {
        return PrepareDownload(file_system, directory, files);
      },
      [this](const Result<DownloadOffsets>& offsets) {
        offsets.IsOk() ? StartDownload(*offsets) : Finish(offsets.GetStatus());
      });
  return {};
}

void CheckpointReceiver::StartDownload(DownloadOffsets offsets) {
  offsets_ = std::move(offsets);
  for (size_t index = 0; index < offsets_.size(); ++index) {
    total_size_ += manifest_.files[index].size;
    stored_size_ += offsets_[index].value_or(manifest_.files[index].size);
  }
  LogInfo("fetching {} of the {} bytes of a checkpoint from {}", GetRemainingSize(), total_size_,
          link_->GetPeer().GetName());
  RequestChunks();
}

Status CheckpointReceiver::HandleChunk(std::string_view message) {
  ASSIGN_OR_RETURN(Chunk chunk, Decode<Chunk>(message));
  const ChunkRequest request = chunk.request;
  RETURN_IF_ERROR(ValidateRequest(request, manifest_));
  received_counter.Increment(chunk.bytes.size());
  const uint64_t required_size =
      options_.reserved_size + GetRemainingSize() -
      std::min(GetRemainingSize(), std::exchange(unstored_size_, unstored_size_ + request.size));
  RunFileJob(
      [verify_file = context_.verify_file, file = manifest_.files[request.file_index],
       chunk = std::move(chunk),
       required_size](FileSystem& file_system, const Path& directory) -> Status {
        if (chunk.bytes.size() != chunk.request.size ||
            ComputeChecksum(chunk.bytes) != chunk.checksum) {
          return MakeError(sql_state::kDataCorrupted, "the chunk at offset {} of {} is damaged",
                           chunk.request.offset, file.name);
        }
        // Checked for each chunk, because other nodes write to the volume too.
        RETURN_IF_ERROR(CheckAvailableSize(file_system, directory, required_size));
        return StoreChunk(file_system, directory, file, chunk.request.offset, chunk.bytes,
                          [&](const std::string& name, const Path& path) {
                            return verify_file(file_system, name, path);
                          });
      },
      [this, request](const Status& status) { HandleChunkStored(request, status); });
  return {};
}

void CheckpointReceiver::HandleChunkStored(const ChunkRequest& request, const Status& status) {
  if (!damage_.IsOk()) return;
  if (status.HasCode(sql_state::kDataCorrupted) &&
      manifest_.files[request.file_index].fingerprint) {
    damage_ = status;
    return link_->Send(ChunkRequest{.file_index = request.file_index, .reports_damage = true});
  }
  if (!status.IsOk()) return Finish(status);
  --outstanding_count_;
  unstored_size_ -= request.size;
  stored_size_ += request.size;
  handle_progress_(stored_size_);
  RequestChunks();
}

void CheckpointReceiver::RequestChunks() {
  if (!damage_.IsOk()) return;
  const TimePoint now = context_.environment.loop.GetTime();
  while (outstanding_count_ < kMaxOutstandingChunkCount && file_index_ < offsets_.size()) {
    std::optional<uint64_t>& offset = offsets_[file_index_];
    if (!offset) {
      ++file_index_;
      continue;
    }
    if (now < next_request_time_) return pacing_timer_->Start(next_request_time_ - now);
    const uint64_t file_size = manifest_.files[file_index_].size;
    const uint64_t size = std::min<uint64_t>(options_.chunk_size, file_size - *offset);
    link_->Send(ChunkRequest{file_index_, *offset, size});
    ++outstanding_count_;
    *offset += size;
    if (offset == file_size) offset.reset();
    // A late request is made up for by one chunk at most.
    const Duration interval =
        std::chrono::nanoseconds(size * 1'000'000'000 / options_.max_bytes_per_second);
    next_request_time_ = std::max(next_request_time_, now - interval) + interval;
  }
  if (outstanding_count_ == 0) Finish({});
}

}  // namespace snapshard::replication
