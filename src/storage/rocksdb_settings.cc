#include "storage/rocksdb_settings.h"

#include <rocksdb/advanced_cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "common/logging.h"
#include "storage/rocksdb_metrics.h"

namespace snapshard {
namespace {

constexpr size_t kWriteBufferSize = size_t{32} << 20;
// The size of a partition of a filter or an index. The open files, with their top levels, then take
// about 125 bytes for each MB of table files (journal/large-stores.md).
constexpr size_t kPartitionSize = size_t{16} << 10;
// RocksDB runs more than one only while compaction is falling behind.
constexpr int kMaxCompactionCount = 4;
constexpr int kFileOpeningThreadCount = 8;
// A non-blocking scan gives up after this many deletion markers and overwritten values in a row.
constexpr uint64_t kMaxNonBlockingSkipCount = 2000;

// RocksDB's own log file is not rotated with the node's. Its warnings are left out: it issues them
// for each ingestion and checkpoint.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  void LogHeader(const char*, va_list) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    LogError("RocksDB: {}", text.data());
  }
};

// After a failed flush or manifest write, the node restarts and replays its log. RocksDB's online
// recovery has known races (journal/rocksdb-version.md). A failed compaction loses nothing.
class FlushFailureListener final : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override {
    if (IsFatal(reason)) *error = rocksdb::Status(*error, rocksdb::Status::kFatalError);
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason reason, rocksdb::Status,
                            bool* should_recover) override {
    if (IsFatal(reason)) *should_recover = false;
  }

 private:
  static bool IsFatal(rocksdb::BackgroundErrorReason reason) {
    return reason != rocksdb::BackgroundErrorReason::kCompaction;
  }
};

class CacheLimitListener final : public rocksdb::EventListener {
 public:
  explicit CacheLimitListener(size_t cache_size) : cache_size_(cache_size) {}

  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo&) override {
    LimitBlockCache(*database, cache_size_);
  }

 private:
  const size_t cache_size_;
};

rocksdb::DBOptions BuildSharedOptions() {
  rocksdb::DBOptions options;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // Without a write-ahead log, only this keeps the keyspaces consistent with each other.
  options.atomic_flush = true;
  options.avoid_flush_during_shutdown = true;
  // Keeps file deletion off the thread that happens to destroy the last iterator.
  options.avoid_unnecessary_blocking_io = true;
  options.allow_concurrent_memtable_write = false;
  options.max_background_jobs = kMaxCompactionCount + 1;  // One is for flushes.
  options.max_file_opening_threads = kFileOpeningThreadCount;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log = std::make_shared<ErrorLogger>();
  options.listeners = {std::make_shared<FlushFailureListener>(), CreateMetricsListener()};
  // Spreads the write-out of a table file, which would otherwise delay the log's flushes.
  options.bytes_per_sync = size_t{1} << 20;
  // Each MiB waits for the previous one, so no single call has to wait for a whole file.
  options.strict_bytes_per_sync = true;
  options.manifest_preallocation_size = size_t{64} << 10;
  // EraseObsoleteEntries() writes this much to make RocksDB start another MANIFEST.
  options.max_manifest_file_size = size_t{4} << 20;
  return options;
}

rocksdb::ColumnFamilyOptions BuildFamilyOptions(const RocksDbOptions& store_options) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(store_options.cache_size, /*num_shard_bits=*/4);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBloomBitsPerKey));
  // Partitions are always in the block cache. With cache_index_and_filter_blocks, each miss in a
  // file of release 0.5.0, which has no partitions, would read megabytes.
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.decouple_partitioned_filters = true;
  table.metadata_block_size = kPartitionSize;
  table.checksum = rocksdb::kXXH3;
  // The footer has a checksum, and a block's checksum covers its file and offset.
  table.format_version = 6;
  table.prepopulate_block_cache =
      rocksdb::BlockBasedTableOptions::PrepopulateBlockCache::kFlushOnly;

  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.write_buffer_size = kWriteBufferSize;
  options.max_write_buffer_number = 4;
  options.level_compaction_dynamic_level_bytes = true;
  // A store of 2 TB then has about 5,000 files, of up to 512 MiB, and a MANIFEST of 1 MB.
  options.target_file_size_multiplier = 2;
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kLZ4Compression;
  return options;
}

}  // namespace

rocksdb::Options BuildDatabaseOptions(const RocksDbOptions& store_options) {
  rocksdb::Options options(BuildSharedOptions(), BuildFamilyOptions(store_options));
  options.listeners.push_back(std::make_shared<CacheLimitListener>(store_options.cache_size));
  if (store_options.adjust_options) store_options.adjust_options(options);
  return options;
}

void LimitBlockCache(rocksdb::DB& database, size_t cache_size) {
  uint64_t reader_size = 0;
  database.GetAggregatedIntProperty(rocksdb::DB::Properties::kEstimateTableReadersMem,
                                    &reader_size);
  const auto table_factory = database.GetOptions().table_factory;
  table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->block_cache->SetCapacity(
      cache_size - std::min(reader_size, cache_size / 2));
}

rocksdb::ReadOptions BuildReadOptions(ReadMode mode) {
  rocksdb::ReadOptions options;
  if (mode == ReadMode::kNonBlocking)
    options.max_skippable_internal_keys = kMaxNonBlockingSkipCount;
  options.fill_cache = mode != ReadMode::kSequential;
  // It supports only forward scans, and can end one early (journal/rocksdb-version.md).
  options.auto_readahead_size = false;
  return options;
}

}  // namespace snapshard
