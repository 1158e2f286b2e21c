#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "common/functional.h"
#include "txn/shard_access.h"

namespace snapshard {

// Compacts deleted key ranges, one at a time on one thread. By itself, RocksDB frees the space of a
// deleted range only when a compaction happens to reach it. The destructor cancels the compactions.
class SpaceReclaimer {
 public:
  explicit SpaceReclaimer(rocksdb::DB& database);
  ~SpaceReclaimer();

  void AddRange(rocksdb::ColumnFamilyHandle* family, const KeyRange& range);
  // Runs `job` on the thread. It replaces a job that has not started yet.
  void SetJob(Function<void(std::atomic<bool>& is_canceled)> job);

 private:
  using Ranges = std::map<std::string, std::string>;  // The end of each range, by its begin.

  void CompactRanges(const std::stop_token& stop_token);

  rocksdb::DB& database_;
  std::atomic<bool> is_canceled_ = false;
  std::mutex mutex_;
  std::condition_variable_any work_added_;
  std::map<rocksdb::ColumnFamilyHandle*, Ranges> pending_ranges_;
  Function<void(std::atomic<bool>&)> pending_job_;
  std::jthread thread_;
};

}  // namespace snapshard
