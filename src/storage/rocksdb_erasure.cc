#include "storage/rocksdb_erasure.h"

#include <algorithm>
#include <set>
#include <thread>

#include "storage/rocksdb_manifest.h"

namespace snapshard {
namespace {

constexpr std::chrono::milliseconds kRemovalPollInterval(50);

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

}  // namespace

Status EraseObsoleteEntries(rocksdb::DB& database,
                            std::span<rocksdb::ColumnFamilyHandle* const> families,
                            FileSystem& file_system, std::atomic<bool>& is_canceled) {
  rocksdb::CompactRangeOptions options;
  options.canceled = &is_canceled;
  // Otherwise a file can move to the last level unchanged, with the keys of its deletions.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  rocksdb::Status status;
  for (rocksdb::ColumnFamilyHandle* family : families) {
    if (status.ok()) status = database.CompactRange(options, family, nullptr, nullptr);
  }
  if (status.ok()) status = ReplaceManifest(database, options);
  if (!status.ok()) return MakeError(sql_state::kIoError, "RocksDB: {}", status.ToString());
  return WaitForFileRemovals(database, file_system, is_canceled);
}

}  // namespace snapshard
