#pragma once

#include <memory>
#include <optional>

#include "cluster/config.h"
#include "cluster/host_protocol.h"
#include "net/system_event_loop.h"
#include "replication/checkpoint_transfer.h"
#include "replication/seeding_source.h"
#include "rpc/stream_network.h"

namespace snapshard::cluster {

// Downloads checkpoints of a group for a member that will move to this host, while that member
// still runs elsewhere. Its successor resumes the download, and so fetches only the changed files.
// It makes progress while `loop` runs.
class StorePrefetcher {
 public:
  // `config` must outlive it, and may change between the calls. It resumes an earlier download.
  StorePrefetcher(SystemEventLoop& loop, const Config& config, NodeId member);

  // Starts the next download, if one is due. Returns the error of the previous one.
  Status Poll(uint16_t primary_index);
  Prefetch GetProgress() const { return {.member = member_, .is_complete = is_complete_}; }

  // These three require that no StorePrefetcher exists.
  static bool HasDownload(const Config& config, NodeId member);
  // Creates the data directory of `member`, which `config` assigns to this host, with the download.
  static Status InstallDownload(const Config& config, NodeId member);
  static Status RemoveDownloads(const Config& config);

 private:
  Status StartDownload();
  void HandleDownload(const Status& status);

  SystemEventLoop& loop_;
  const Config& config_;
  const NodeId member_;
  replication::SeedingSource source_;
  uint16_t source_index_ = 0;
  // In bytes: of the running download, and of the last one that has finished.
  uint64_t fetched_size_ = 0;
  uint64_t previous_fetched_size_ = UINT64_MAX;
  bool is_complete_ = false;
  Status last_status_;
  TimePoint next_start_time_;
  const std::unique_ptr<Worker> worker_;
  // Of the last download.
  std::optional<StreamNetwork> network_;
  std::optional<NodeEnvironment> environment_;
  std::unique_ptr<replication::CheckpointReceiver> receiver_;
};

}  // namespace snapshard::cluster
