#include "storage/row_cache.h"

#include <array>
#include <atomic>
#include <ranges>
#include <vector>

#include "storage/page_table.h"

namespace snapshard {
namespace {

// A scan proceeds in chunks, which grow by kChunkGrowthFactor from what a short scan needs.
constexpr size_t kChunkGrowthFactor = 4;
constexpr size_t kMaxChunkPageCount = 32;
constexpr size_t kStoredRowCountPerPage = 16;
constexpr size_t kMaxStoredRowCount = 4096;
constexpr size_t kMaxStoredChunkSize = size_t{256} << 10;

// A miss loads this many rows from its key on. That costs as much as 100 point reads, so a full
// cache does it for one miss in kAdmissionPeriod.
constexpr size_t kAdmittedRowCount = 1024;
constexpr uint64_t kAdmissionPeriod = 2048;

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

std::vector<CacheRecord> ListMergedRecords(std::string_view newer, std::string_view older) {
  std::vector<CacheRecord> records;
  records.reserve(kStoredRowCountPerPage);
  VisitMergedCacheRecords(newer, older, [&](const CacheRecord& record) {
    records.push_back(record);
    return true;
  });
  return records;
}

// Returns false if `visitor` has ended the scan.
bool VisitChunk(std::string_view cached_records, std::string_view stored_records, bool is_reverse,
                ScanVisitor visitor) {
  const auto visit = [&](const CacheRecord& record) {
    return !record.value || visitor(record.key, *record.value);
  };
  if (!is_reverse && stored_records.empty()) return VisitCacheRecords(cached_records, visit);
  if (!is_reverse) return VisitMergedCacheRecords(cached_records, stored_records, visit);
  const std::vector<CacheRecord> records = ListMergedRecords(cached_records, stored_records);
  return std::all_of(records.rbegin(), records.rend(), visit);
}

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
    PageTable& table = GetTable(keyspace);
    std::string cached_records;
    std::string stored_records;
    KeyRange remaining_range = range;
    for (size_t page_count = 2; !IsEmpty(remaining_range);
         page_count = std::min(page_count * kChunkGrowthFactor, kMaxStoredRowCount)) {
      KeyRange chunk = remaining_range;
      stored_records.clear();
      const size_t copied_page_count = std::min(page_count, kMaxChunkPageCount);
      if (!table.CopyRecords(chunk, copied_page_count, cached_records)) {
        const bool admits = mode == ReadMode::kBlocking && table.HasRoom();
        RETURN_IF_ERROR(ReadStoredChunk(keyspace, chunk, mode, admits,
                                        page_count * kStoredRowCountPerPage / 2, stored_records));
      }
      // The stored records may have ended the chunk before some of the cached ones.
      const auto visit_in_chunk = [&](std::string_view key, std::string_view value) {
        return !Contains(chunk, key) || visitor(key, value);
      };
      const bool is_exact = stored_records.empty() || cached_records.empty();
      if (!VisitChunk(cached_records, stored_records, range.is_reverse,
                      is_exact ? visitor : ScanVisitor(visit_in_chunk))) {
        break;
      }
      RemovePrefix(remaining_range, chunk);
    }
    return {};
  }

  uint64_t EstimateKeyCount(Keyspace keyspace) override {
    return store_->EstimateKeyCount(keyspace);
  }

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
    return {};
  }

  Status Flush() override {
    RETURN_IF_ERROR(WriteDirtyRecords({}));
    return store_->Flush();
  }

  Status CreateCheckpoint(const Path& directory) override {
    RETURN_IF_ERROR(WriteDirtyRecords({}));
    return store_->CreateCheckpoint(directory);
  }

  Status InstallCheckpoint(const Path& directory) override {
    ResetTables();
    return store_->InstallCheckpoint(directory);
  }

 private:
  PageTable& GetTable(Keyspace keyspace) { return *tables_[GetIndex(keyspace)]; }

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
    if (table.HasRoom()) return true;
    if (mode == ReadMode::kBlocking) return is_admission_due_.exchange(false);
    if (++miss_count_ % kAdmissionPeriod != 0) return false;
    is_admission_due_ = true;
    return true;
  }

  Status AdmitRows(Keyspace keyspace, std::string_view key) {
    PageTable& table = GetTable(keyspace);
    KeyRange chunk{std::string(key), GetFullRange().end};
    std::string records;
    if (IsEmpty(chunk) || table.CopyRecords(chunk, kMaxChunkPageCount, records)) return {};
    records.clear();
    RETURN_IF_ERROR(ReadStoredChunk(keyspace, chunk, ReadMode::kBlocking, /*admits=*/true,
                                    kAdmittedRowCount, records));
    table.Evict();
    return {};
  }

  // Appends the stored entries of `chunk` to `records`, in key order, and truncates `chunk` if they
  // reach a limit.
  Status ReadStoredChunk(Keyspace keyspace, KeyRange& chunk, ReadMode mode, bool admits,
                         size_t row_count, std::string& records) {
    const uint64_t generation = GetTable(keyspace).GetGeneration();
    row_count = std::min(row_count, kMaxStoredRowCount);
    std::optional<std::string> last_key;
    RETURN_IF_ERROR(
        store_->Scan(keyspace, chunk, mode, [&](std::string_view key, std::string_view value) {
          CacheRecord{key, value}.AppendTo(records);
          if (--row_count > 0 && records.size() < kMaxStoredChunkSize) return true;
          last_key = key;
          return false;
        }));
    if (last_key) TruncateAfter(chunk, *last_key);
    if (chunk.is_reverse) {
      const std::string reversed_records = std::exchange(records, {});
      const std::vector<CacheRecord> list = ListMergedRecords(reversed_records, "");
      for (const CacheRecord& record : list | std::views::reverse) record.AppendTo(records);
    }
    if (admits) GetTable(keyspace).Install(chunk, records, generation);
    return {};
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
