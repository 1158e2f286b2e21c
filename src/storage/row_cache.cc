#include "storage/row_cache.h"

#include <array>
#include <atomic>
#include <vector>

#include "common/metrics.h"
#include "storage/deleted_run.h"
#include "storage/page_table.h"

namespace snapshard {
namespace {

// A scan proceeds in chunks, which grow by kChunkGrowthFactor from what a short scan needs.
constexpr size_t kMinChunkRowCount = 16;
constexpr size_t kMaxChunkRowCount = 1024;
constexpr size_t kChunkGrowthFactor = 4;
constexpr size_t kRowCountPerPage = 32;
// Each read of the underlying store costs a seek in every table file.
constexpr size_t kSequentialRowCount = 4096;

// A miss loads this many rows from its key on. That costs as much as 100 point reads, so a full
// cache does it for one miss in kAdmissionPeriod.
constexpr size_t kAdmittedRowCount = 1024;
constexpr uint64_t kAdmissionPeriod = 2048;

// A scan admits a chunk with this many dirty deletions and no more rows, even to a full cache.
constexpr size_t kMinAdmittedDeletionCount = 4;

Counter read_counter("store_row_cache_reads_total", "Reads of a key or of a chunk of a scan.");
Counter miss_counter("store_row_cache_misses_total", "Those of them that the row cache lacked.");
Gauge size_gauge("store_row_cache_bytes", "Size of the row cache.");

// The order in which a batch becomes visible.
constexpr std::array kKeyspaces = {Keyspace::kHistory, Keyspace::kRows, Keyspace::kMetadata};

template <typename T>
using PerKeyspace = std::array<T, kKeyspaceCount>;

size_t GetIndex(Keyspace keyspace) { return static_cast<size_t>(keyspace); }

bool DeletesRange(const PerKeyspace<std::vector<KeyRange>>& deleted_ranges) {
  return !std::ranges::all_of(deleted_ranges, std::ranges::empty);
}

struct CacheBatch final : WriteBatch {
  void Put(Keyspace keyspace, std::string_view key, std::string_view value) override {
    CacheRecord{key, value, /*is_dirty=*/true}.AppendTo(records[GetIndex(keyspace)]);
  }
  void Delete(Keyspace keyspace, std::string_view key) override {
    CacheRecord{key, std::nullopt, /*is_dirty=*/true}.AppendTo(records[GetIndex(keyspace)]);
  }
  void DeleteRange(Keyspace keyspace, std::string_view begin, std::string_view end) override {
    deleted_ranges[GetIndex(keyspace)].push_back({std::string(begin), std::string(end)});
  }

  PerKeyspace<std::string> records;  // In the order of the calls.
  PerKeyspace<std::vector<KeyRange>> deleted_ranges;
};

// A range that is shorter than a page can still lie in two.
size_t CountPages(size_t row_count) { return 2 + row_count / kRowCountPerPage; }

class RowCache final : public KeyValueStore {
 public:
  RowCache(std::unique_ptr<KeyValueStore> store, RowCacheOptions options)
      : store_(std::move(store)), options_(options) {
    ResetTables();
  }

  Result<bool> Read(Keyspace keyspace, std::string_view key, ReadMode mode,
                    std::string& value) override {
    PageTable& table = GetTable(keyspace);
    PageTable::Presence presence = table.Find(key, value);
    read_counter.Increment();
    if (presence == PageTable::Presence::kUnknown) miss_counter.Increment();
    if (presence == PageTable::Presence::kUnknown && ShouldAdmit(table, mode)) {
      if (mode == ReadMode::kNonBlocking) return GetWouldBlockStatus();
      RETURN_IF_ERROR(AdmitRows(keyspace, key));
      presence = table.Find(key, value);
    }
    if (presence == PageTable::Presence::kUnknown) return store_->Read(keyspace, key, mode, value);
    return presence == PageTable::Presence::kFound;
  }

  Status Scan(Keyspace keyspace, const KeyRange& range, ReadMode mode,
              ScanVisitor visitor) override {
    const auto visit = [&](const CacheRecord& record) {
      return !record.value || visitor(record.key, *record.value);
    };
    std::string records;
    KeyRange remaining_range = range;
    for (size_t row_count = kMinChunkRowCount; !IsEmpty(remaining_range);
         row_count = std::min(row_count * kChunkGrowthFactor, kMaxChunkRowCount)) {
      KeyRange chunk = remaining_range;
      RETURN_IF_ERROR(ReadChunk(keyspace, chunk, mode, row_count, records));
      if (range.is_reverse) {
        const std::vector<CacheRecord> list = ListCacheRecords(records);
        if (!std::all_of(list.rbegin(), list.rend(), visit)) break;
      } else if (!VisitCacheRecords(records, visit)) {
        break;
      }
      RemovePrefix(remaining_range, chunk);
    }
    return {};
  }

  Status ReadChunk(Keyspace keyspace, KeyRange& range, ReadMode mode, size_t row_count,
                   std::string& records) override {
    PageTable& table = GetTable(keyspace);
    read_counter.Increment();
    if (table.CopyRecords(range, CountPages(row_count), records)) return {};
    miss_counter.Increment();
    if (mode == ReadMode::kSequential && row_count >= kMaxChunkRowCount) {
      row_count = kSequentialRowCount;
    }
    const uint64_t generation = table.GetGeneration();
    const size_t start_hash = std::hash<std::string>()(range.is_reverse ? range.end : range.begin);
    std::string stored_records;
    const Status status = store_->ReadChunk(keyspace, range, mode, row_count, stored_records);
    if (IsDeletedRun(status)) deleted_run_hash_ = start_hash;
    RETURN_IF_ERROR(status);
    size_t deletion_count = 0;
    size_t live_count = 0;
    const std::string dirty_records = std::exchange(records, {});
    records.reserve(dirty_records.size() + stored_records.size());
    // The stored records may have ended the range before some of the dirty ones.
    VisitMergedCacheRecords(dirty_records, stored_records, [&](const CacheRecord& record) {
      if (record.is_dirty && !Contains(range, record.key)) return true;
      record.AppendTo(records);
      ++(record.value ? live_count : deletion_count);
      return true;
    });
    // Deleted entries take no room once they are cached, and otherwise each scan skips them again.
    const bool is_mostly_deleted =
        deletion_count >= std::max(live_count, kMinAdmittedDeletionCount) ||
        (mode != ReadMode::kNonBlocking && deleted_run_hash_ == start_hash);
    if (is_mostly_deleted || (mode != ReadMode::kNonBlocking && table.HasRoom()))
      InstallChunk(table, range, stored_records, generation);
    if (is_mostly_deleted && mode != ReadMode::kNonBlocking) table.Evict();
    return {};
  }

  Result<uint64_t> EstimateEntryCount(Keyspace keyspace, const KeyRange& range) override {
    constexpr int kMaxAttemptCount = 3;
    const PageTable& table = GetTable(keyspace);
    std::string value;
    const auto has_key = [&](std::string_view key) {
      return store_->Read(keyspace, key, ReadMode::kSequential, value);
    };
    for (int attempt = 1;; ++attempt) {
      const uint64_t generation = table.GetGeneration();
      ASSIGN_OR_RETURN(const uint64_t stored_count, store_->EstimateEntryCount(keyspace, range));
      Result<uint64_t> count = table.SampleDirtyRecords(range).AdjustCount(stored_count, has_key);
      // Neither part has counted the records that were written back meanwhile.
      if (table.GetGeneration() == generation || attempt == kMaxAttemptCount) return count;
    }
  }

  // The pages describe a range that is cached, or whose entries are all dirty.
  Result<std::vector<std::string>> SampleKeys(Keyspace keyspace, const KeyRange& range,
                                              size_t range_count) override {
    KeySampler sampler(range_count);
    if (GetTable(keyspace).SamplePages(range, sampler)) return sampler.SelectKeys();
    ASSIGN_OR_RETURN(auto keys, store_->SampleKeys(keyspace, range, range_count));
    return keys.empty() ? sampler.SelectKeys() : std::move(keys);
  }

  uint64_t EstimateKeyCount(Keyspace keyspace) override {
    return store_->EstimateKeyCount(keyspace);
  }

  uint64_t GetBackgroundIoCount() const override { return store_->GetBackgroundIoCount(); }
  uint64_t GetFileSize() override { return store_->GetFileSize(); }

  std::unique_ptr<WriteBatch> CreateBatch() override { return std::make_unique<CacheBatch>(); }

  Status Write(WriteBatch& write_batch) override {
    const auto& batch = static_cast<CacheBatch&>(write_batch);
    size_t dirty_size = 0;
    for (const Keyspace keyspace : kKeyspaces) {
      PageTable& table = GetTable(keyspace);
      table.Put(batch.records[GetIndex(keyspace)]);
      dirty_size += table.GetDirtySize();
    }
    if (DeletesRange(batch.deleted_ranges) || dirty_size >= options_.max_dirty_size) {
      RETURN_IF_ERROR(WriteDirtyRecords(batch.deleted_ranges));
    }
    for (const Keyspace keyspace : kKeyspaces) GetTable(keyspace).Evict();
    UpdateSizeGauge();
    return {};
  }

  Status Flush() override {
    RETURN_IF_ERROR(WriteDirtyRecords({}));
    return store_->Flush();
  }

  Status ScrubFiles(uint64_t max_bytes_per_second) override {
    return store_->ScrubFiles(max_bytes_per_second);
  }

  void StartErasure(Function<void(Status)> done) override { store_->StartErasure(std::move(done)); }

  Status CreateUnverifiedCheckpoint(const Path& directory) override {
    RETURN_IF_ERROR(WriteDirtyRecords({}));
    return store_->CreateUnverifiedCheckpoint(directory);
  }

  Status InstallCheckpoint(const Path& directory) override {
    ResetTables();
    return store_->InstallCheckpoint(directory);
  }

  Status InstallVerifiedCheckpoint(const Path& directory) override {
    ResetTables();
    return store_->InstallVerifiedCheckpoint(directory);
  }

  Status VerifyCheckpointFile(FileSystem& file_system, const std::string& name,
                              const Path& path) const override {
    return store_->VerifyCheckpointFile(file_system, name, path);
  }

 private:
  PageTable& GetTable(Keyspace keyspace) { return *tables_[GetIndex(keyspace)]; }

  void UpdateSizeGauge() const {
    size_t size = 0;
    for (const auto& table : tables_) size += table->GetCleanSize() + table->GetDirtySize();
    size_gauge.Set(static_cast<double>(size));
  }

  void ResetTables() {
    for (const Keyspace keyspace : kKeyspaces) {
      const size_t small_capacity = options_.capacity / 16;
      tables_[GetIndex(keyspace)].emplace(
          options_.page_size,
          keyspace == Keyspace::kRows ? options_.capacity - small_capacity : small_capacity);
    }
  }

  // A non-blocking read that should admit rows fails, and its blocking repetition admits them.
  bool ShouldAdmit(const PageTable& table, ReadMode mode) {
    if (mode == ReadMode::kSequential) return false;
    if (table.HasRoom()) return true;
    if (mode != ReadMode::kNonBlocking) return is_admission_due_.exchange(false);
    if (++miss_count_ % kAdmissionPeriod != 0) return false;
    is_admission_due_ = true;
    return true;
  }

  Status AdmitRows(Keyspace keyspace, std::string_view key) {
    PageTable& table = GetTable(keyspace);
    KeyRange chunk{std::string(key), GetFullRange().end};
    std::string records;
    if (IsEmpty(chunk) || table.CopyRecords(chunk, CountPages(kAdmittedRowCount), records)) {
      return {};
    }
    const uint64_t generation = table.GetGeneration();
    RETURN_IF_ERROR(
        store_->ReadChunk(keyspace, chunk, ReadMode::kSequential, kAdmittedRowCount, records));
    InstallChunk(table, chunk, records, generation);
    table.Evict();
    return {};
  }

  void InstallChunk(PageTable& table, const KeyRange& chunk, std::string_view stored_records,
                    uint64_t generation) {
    table.Install(chunk, stored_records, generation);
    UpdateSizeGauge();
  }

  Status WriteDirtyRecords(const PerKeyspace<std::vector<KeyRange>>& deleted_ranges) {
    const auto fill_batch = [&](WriteBatch& batch) {
      for (const Keyspace keyspace : kKeyspaces) {
        GetTable(keyspace).VisitDirtyRecords([&](const CacheRecord& record) {
          record.value ? batch.Put(keyspace, record.key, *record.value)
                       : batch.Delete(keyspace, record.key);
        });
        for (const KeyRange& range : deleted_ranges[GetIndex(keyspace)]) {
          batch.DeleteRange(keyspace, range.begin, range.end);
        }
      }
    };
    if (DeletesRange(deleted_ranges)) {
      const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
      fill_batch(*batch);
      RETURN_IF_ERROR(store_->Write(*batch));
    } else {
      RETURN_IF_ERROR(store_->WriteSorted(fill_batch));
    }
    for (const Keyspace keyspace : kKeyspaces) {
      GetTable(keyspace).MarkClean(deleted_ranges[GetIndex(keyspace)]);
    }
    return {};
  }

  std::unique_ptr<KeyValueStore> store_;
  const RowCacheOptions options_;
  PerKeyspace<std::optional<PageTable>> tables_;
  std::atomic<uint64_t> miss_count_ = 0;
  std::atomic<bool> is_admission_due_ = false;
  // Of the first key of the last non-blocking scan that gave up in deleted entries. Its blocking
  // repetition admits the chunk.
  std::atomic<size_t> deleted_run_hash_ = 0;
};

}  // namespace

KeyValueStoreFactory AddRowCache(KeyValueStoreFactory factory, RowCacheOptions options) {
  return [factory = std::move(factory),
          options](const Path& directory) mutable -> Result<std::unique_ptr<KeyValueStore>> {
    ASSIGN_OR_RETURN(auto store, factory(directory));
    return std::make_unique<RowCache>(std::move(store), options);
  };
}

}  // namespace snapshard
