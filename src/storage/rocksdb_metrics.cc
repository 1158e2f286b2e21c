#include "storage/rocksdb_metrics.h"

#include <filesystem>

#include "common/metrics.h"

namespace snapshard {
namespace {

Counter stall_counter("store_write_stalls_total",
                      "Times that RocksDB began to delay or stop writes.");
Gauge stalled_gauge("store_is_write_stalled", "1 while RocksDB delays or stops writes.");
Counter flush_size_counter("store_flushed_bytes_total",
                           "Data blocks of flushed and ingested table files.");
Counter compaction_read_counter("store_compaction_read_bytes_total", "Input of compactions.");
Counter compaction_write_counter("store_compaction_written_bytes_total", "Output of compactions.");
Histogram compaction_histogram("store_compaction_seconds", "Duration of a compaction.");
Gauge pending_compaction_gauge("store_pending_compaction_bytes",
                               "RocksDB's estimate of the data that awaits compaction.");
Gauge block_cache_gauge("store_block_cache_bytes", "Size of RocksDB's block cache.");
Gauge table_memory_gauge("store_table_memory_bytes",
                         "Memory of the open table files, which the block cache gives up.");
Gauge table_file_gauge("store_table_file_bytes", "Size of the table files.");
Gauge disk_size_gauge("store_disk_bytes", "Size of the store's file system.");
Gauge disk_available_gauge("store_disk_available_bytes", "Free space on that file system.");

class MetricsListener final : public rocksdb::EventListener {
 public:
  void OnStallConditionsChanged(const rocksdb::WriteStallInfo& info) override {
    if (info.condition.prev == rocksdb::WriteStallCondition::kNormal) stall_counter.Increment();
  }
  void OnFlushCompleted(rocksdb::DB*, const rocksdb::FlushJobInfo& info) override {
    flush_size_counter.Increment(info.table_properties.data_size);
  }
  void OnExternalFileIngested(rocksdb::DB*,
                              const rocksdb::ExternalFileIngestionInfo& info) override {
    flush_size_counter.Increment(info.table_properties.data_size);
  }
  void OnCompactionCompleted(rocksdb::DB*, const rocksdb::CompactionJobInfo& info) override {
    compaction_read_counter.Increment(info.stats.total_input_bytes);
    compaction_write_counter.Increment(info.stats.total_output_bytes);
    compaction_histogram.Record(std::chrono::microseconds(info.stats.elapsed_micros));
  }
};

}  // namespace

std::shared_ptr<rocksdb::EventListener> CreateMetricsListener() {
  return std::make_shared<MetricsListener>();
}

void SampleStoreGauges(rocksdb::DB& database) {
  using Properties = rocksdb::DB::Properties;
  const auto get_shared_property = [&](const std::string& name) {
    uint64_t value = 0;
    database.GetIntProperty(name, &value);
    return static_cast<double>(value);
  };
  const auto sum_property = [&](const std::string& name) {
    uint64_t value = 0;
    database.GetAggregatedIntProperty(name, &value);
    return static_cast<double>(value);
  };
  const bool is_stalled = get_shared_property(Properties::kIsWriteStopped) > 0 ||
                          get_shared_property(Properties::kActualDelayedWriteRate) > 0;
  stalled_gauge.Set(is_stalled ? 1 : 0);
  pending_compaction_gauge.Set(sum_property(Properties::kEstimatePendingCompactionBytes));
  block_cache_gauge.Set(get_shared_property(Properties::kBlockCacheUsage));
  table_memory_gauge.Set(sum_property(Properties::kEstimateTableReadersMem));
  table_file_gauge.Set(sum_property(Properties::kTotalSstFilesSize));
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(database.GetName(), error);
  if (error) return;
  disk_size_gauge.Set(static_cast<double>(space.capacity));
  disk_available_gauge.Set(static_cast<double>(space.available));
}

}  // namespace snapshard
