#include "storage/compaction_metrics.h"

#include <rocksdb/db.h>

#include "common/metrics.h"

namespace snapshard {
namespace {

Counter compaction_counter("data_compactions_total", "Compactions that have ended.");
Counter written_size_counter("data_compaction_written_bytes_total",
                             "Bytes of the table files that compactions have written.");
Counter stall_counter("data_write_stalls_total",
                      "Times that the store began to delay writes until compaction catches up.");
Gauge pending_size_gauge("data_compaction_pending_bytes",
                         "Estimated bytes that compaction has yet to rewrite.");
Gauge table_size_gauge("data_table_file_bytes", "Size of the store's current table files.");

class CompactionListener final : public rocksdb::EventListener {
 public:
  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& job) override {
    compaction_counter.Increment();
    written_size_counter.Increment(job.stats.total_output_bytes);
    SampleCompactionGauges(*database);
  }
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& /*job*/) override {
    SampleCompactionGauges(*database);
  }
  void OnExternalFileIngested(rocksdb::DB* database,
                              const rocksdb::ExternalFileIngestionInfo& /*file*/) override {
    SampleCompactionGauges(*database);
  }
  void OnStallConditionsChanged(const rocksdb::WriteStallInfo& stall) override {
    if (stall.condition.prev == rocksdb::WriteStallCondition::kNormal) stall_counter.Increment();
  }
};

}  // namespace

std::shared_ptr<rocksdb::EventListener> CreateCompactionListener() {
  return std::make_shared<CompactionListener>();
}

void SampleCompactionGauges(rocksdb::DB& database) {
  const auto sample = [&](const std::string& property, Gauge& gauge) {
    uint64_t value = 0;
    if (database.GetAggregatedIntProperty(property, &value)) gauge.Set(static_cast<double>(value));
  };
  sample(rocksdb::DB::Properties::kEstimatePendingCompactionBytes, pending_size_gauge);
  sample(rocksdb::DB::Properties::kLiveSstFilesSize, table_size_gauge);
}

}  // namespace snapshard
