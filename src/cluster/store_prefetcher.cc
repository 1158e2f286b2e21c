#include "cluster/store_prefetcher.h"

#include "cluster/data_directory.h"
#include "cluster/files.h"
#include "cluster/replacement_planner.h"
#include "cluster/secrets.h"
#include "files/system_file_system.h"
#include "replication/peer_link.h"
#include "replication/seeding.h"
#include "storage/rocksdb_scrub.h"

namespace snapshard::cluster {
namespace {

using replication::Seeding;

// A download that takes at most this long at seeding_mb_per_s completes the prefetch.
constexpr uint64_t kMaxFinalDownloadSeconds = 2;
// Each download costs the source a flush of its store.
constexpr Duration kRepetitionDelay = std::chrono::seconds(5);

Path GetPrefetchRoot(const Config& config) {
  return config.ResolvePath(config.data_directory) / "prefetch";
}

// It has the layout of a data directory.
Path GetPrefetchDirectory(const Config& config, NodeId member) {
  return GetPrefetchRoot(config) / member.GetName();
}

std::optional<uint16_t> FindDownloadSource(const Path& directory) {
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    if (DoesFileExist(Seeding::GetDownloadDirectory(directory, index))) return index;
  }
  return std::nullopt;
}

uint64_t GetBytesPerSecond(const Config& config) { return uint64_t{config.seeding_mb_per_s} << 20; }

}  // namespace

StorePrefetcher::StorePrefetcher(SystemEventLoop& loop, const Config& config, NodeId member)
    : loop_(loop),
      config_(config),
      member_(member),
      source_(GetBytesPerSecond(config)),
      worker_(loop.CreateWorker({.name = "prefetch"})) {
  if (const auto source_index = FindDownloadSource(GetPrefetchDirectory(config, member)))
    source_.RecordProgress(*source_index, /*stored_size=*/0);
}

Status StorePrefetcher::Poll(uint16_t primary_index) {
  if (receiver_ != nullptr || loop_.GetTime() < next_start_time_) return last_status_;
  source_index_ = source_.ChooseSource(loop_.GetTime(), primary_index);
  // The successor cannot resume a download from its own index.
  if (source_index_ != member_.index) RETURN_IF_ERROR(StartDownload());
  return last_status_;
}

Status StorePrefetcher::StartDownload() {
  FileSystem& file_system = GetSystemFileSystem();
  const Path root = GetPrefetchDirectory(config_, member_);
  const Path directory = Seeding::GetDownloadDirectory(root, source_index_);
  RETURN_IF_ERROR(CreatePrivateDirectories(directory.parent_path()));
  if (const auto previous = FindDownloadSource(root); previous && previous != source_index_) {
    RETURN_IF_ERROR(file_system.Rename(Seeding::GetDownloadDirectory(root, *previous), directory));
    previous_fetched_size_ = UINT64_MAX;
    is_complete_ = false;
  }
  ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config_));
  const NodeId source = replication::GetPeerId(member_, source_index_);
  network_.emplace(loop_, LinkCredentials{config_.cluster_id, source, cluster_key},
                   [&loop = loop_, address = config_.nodes.at(source).GetLinkAddress()](NodeId) {
                     return PeerStream{loop.Connect(address), true};
                   });
  environment_.emplace(NodeEnvironment{loop_, *network_, file_system, member_});
  fetched_size_ = 0;
  const replication::DownloadOptions options{ReplicationOptions().max_batch_size,
                                             GetBytesPerSecond(config_), kMinAvailableSize};
  receiver_ = std::make_unique<replication::CheckpointReceiver>(
      replication::TransferContext{*environment_, *worker_, VerifyStoredCheckpointFile}, directory,
      source, options,
      [this](uint64_t stored_size) {
        fetched_size_ = std::max(fetched_size_, receiver_->GetRemainingSize());
        source_.RecordProgress(source_index_, stored_size);
      },
      [this](const Status& status) { HandleDownload(status); });
  return {};
}

void StorePrefetcher::HandleDownload(const Status& status) {
  last_status_ = status;
  receiver_.reset();
  is_complete_ = false;
  if (!status.IsOk()) return;
  // If the store changes as fast as it is copied, the downloads do not get shorter.
  is_complete_ = fetched_size_ <= kMaxFinalDownloadSeconds * GetBytesPerSecond(config_) ||
                 fetched_size_ >= previous_fetched_size_;
  previous_fetched_size_ = fetched_size_;
  if (is_complete_) next_start_time_ = loop_.GetTime() + kRepetitionDelay;
}

bool StorePrefetcher::HasDownload(const Config& config, NodeId member) {
  return FindDownloadSource(GetPrefetchDirectory(config, member)).has_value();
}

Status StorePrefetcher::InstallDownload(const Config& config, NodeId member) {
  ASSIGN_OR_RETURN(const DataDirectory directory, DataDirectory::Open(config, member));
  return GetSystemFileSystem().Rename(
      Seeding::GetRootDirectory(GetPrefetchDirectory(config, member)),
      Seeding::GetRootDirectory(config.GetDataDirectory(member)));
}

Status StorePrefetcher::RemoveDownloads(const Config& config) {
  const Path root = GetPrefetchRoot(config);
  return DoesFileExist(root) ? GetSystemFileSystem().Remove(root) : Status();
}

}  // namespace snapshard::cluster
