#include "storage/rocksdb_erasure.h"

#include <algorithm>
#include <set>
#include <thread>

#include "files/free_space.h"
#include "storage/rocksdb_manifest.h"

namespace snapshard {
namespace {

constexpr std::chrono::milliseconds kRemovalPollInterval(50);
constexpr std::chrono::milliseconds kFreeSpacePollInterval(10);
// An erasure can wait, whereas a full volume stops each node that writes to it. The reserve grows
// by this fraction of a compaction's size.
constexpr uint64_t kMinReservedSize = uint64_t{64} << 20;
constexpr uint64_t kReservedSizeDivisor = 8;

// A MANIFEST has the first and the last key of every table file since its creation. RocksDB
// replaces it only once it exceeds its size limit, which the record of a file with one long key
// does.
rocksdb::Status ReplaceManifest(rocksdb::DB& database,
                                const rocksdb::CompactRangeOptions& options) {
  rocksdb::WriteOptions write_options;
  write_options.disableWAL = true;
  const std::string last_key(database.GetDBOptions().max_manifest_file_size, '\xff');
  const rocksdb::Status status = database.Delete(write_options, last_key);
  return status.ok() ? database.CompactRange(options, nullptr, nullptr) : status;
}

// RocksDB removes a file in the background, after its last reader has finished. A file that a
// compaction is still writing becomes live instead.
Status WaitForFileRemovals(rocksdb::DB& database, FileSystem& file_system,
                           const std::atomic<bool>& is_canceled) {
  const Path directory = database.GetName();
  ASSIGN_OR_RETURN(auto names, file_system.ListDirectory(directory));
  std::set<std::string> awaited_names(names.begin(), names.end());
  for (; !is_canceled; std::this_thread::sleep_for(kRemovalPollInterval)) {
    std::vector<rocksdb::LiveFileMetaData> live_files;
    database.GetLiveFilesMetaData(&live_files);
    for (const auto& file : live_files) awaited_names.erase(file.relative_filename);
    ASSIGN_OR_RETURN(names, file_system.ListDirectory(directory));
    std::erase_if(awaited_names, [&](const std::string& name) {
      return !name.ends_with(".sst") || !std::ranges::binary_search(names, name);
    });
    if (awaited_names.empty() && std::ranges::count_if(names, IsManifestPath) == 1)
      return file_system.SyncDirectory(directory);
  }
  return MakeError(sql_state::kQueryCanceled, "the store is being closed");
}

// A compaction keeps its inputs until it ends. One takes all of level 0, and the others about
// max_compaction_bytes.
uint64_t EstimateCompactionSize(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  uint64_t level_0_size = 0;
  uint64_t other_size = 0;
  for (const auto& file : files) (file.level == 0 ? level_0_size : other_size) += file.size;
  return level_0_size + std::min(other_size, database.GetOptions().max_compaction_bytes);
}

rocksdb::Status CompactFamilies(rocksdb::DB& database,
                                std::span<rocksdb::ColumnFamilyHandle* const> families,
                                std::atomic<bool>& is_canceled) {
  rocksdb::CompactRangeOptions options;
  options.canceled = &is_canceled;
  // Otherwise a file can move to the last level unchanged, with the keys of its deletions.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  rocksdb::Status status;
  for (rocksdb::ColumnFamilyHandle* family : families) {
    if (status.ok()) status = database.CompactRange(options, family, nullptr, nullptr);
  }
  return status.ok() ? ReplaceManifest(database, options) : status;
}

}  // namespace

Status EraseObsoleteEntries(rocksdb::DB& database,
                            std::span<rocksdb::ColumnFamilyHandle* const> families,
                            FileSystem& file_system, std::atomic<bool>& is_canceled) {
  const Path directory = database.GetName();
  const uint64_t compaction_size = EstimateCompactionSize(database);
  const uint64_t reserved_size = kMinReservedSize + compaction_size / kReservedSizeDivisor;
  RETURN_IF_ERROR(CheckAvailableSize(file_system, directory, compaction_size + reserved_size));

  // Other nodes write to the volume too, and may be erasing as well.
  std::atomic<bool> is_compaction_canceled = is_canceled.load();
  Status space_status;
  std::jthread monitor([&](const std::stop_token& token) {
    while (!token.stop_requested() && !is_compaction_canceled) {
      space_status = CheckAvailableSize(file_system, directory, reserved_size);
      if (is_canceled || !space_status.IsOk()) is_compaction_canceled = true;
      std::this_thread::sleep_for(kFreeSpacePollInterval);
    }
  });
  const rocksdb::Status status = CompactFamilies(database, families, is_compaction_canceled);
  monitor = {};
  if (!status.ok() && !space_status.IsOk()) {
    // RocksDB removes the output of a canceled compaction only in a full scan, which this forces.
    if (database.DisableFileDeletions().ok()) database.EnableFileDeletions().PermitUncheckedError();
    return space_status;
  }
  if (!status.ok()) return MakeError(sql_state::kIoError, "RocksDB: {}", status.ToString());
  return WaitForFileRemovals(database, file_system, is_canceled);
}

}  // namespace snapshard
