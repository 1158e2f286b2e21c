#include "storage/key_value_store.h"

#include <ranges>

#include "storage/cache_record.h"
#include "storage/key_sampling.h"

namespace snapshard {
namespace {

constexpr size_t kMaxChunkSize = size_t{256} << 10;

}  // namespace

Status GetWouldBlockStatus() {
  static const Status kStatus = MakeError(sql_state::kObjectInUse, "the read needs disk access");
  return kStatus;
}

Result<std::optional<std::string>> KeyValueStore::Get(Keyspace keyspace, std::string_view key) {
  std::string value;
  ASSIGN_OR_RETURN(const bool is_found, Read(keyspace, key, ReadMode::kBlocking, value));
  if (!is_found) return std::nullopt;
  return value;
}

Status KeyValueStore::ReadChunk(Keyspace keyspace, KeyRange& range, ReadMode mode, size_t row_count,
                                std::string& records) {
  records.clear();
  std::optional<std::string> last_key;
  RETURN_IF_ERROR(Scan(keyspace, range, mode, [&](std::string_view key, std::string_view value) {
    CacheRecord{key, value}.AppendTo(records);
    if (--row_count > 0 && records.size() < kMaxChunkSize) return true;
    last_key = key;
    return false;
  }));
  if (last_key) TruncateAfter(range, *last_key);
  if (range.is_reverse) {
    const std::string reversed_records = std::exchange(records, {});
    const std::vector<CacheRecord> list = ListCacheRecords(reversed_records);
    for (const CacheRecord& record : list | std::views::reverse) record.AppendTo(records);
  }
  return {};
}

Status KeyValueStore::WriteSorted(absl::FunctionRef<void(WriteBatch&)> fill) {
  const std::unique_ptr<WriteBatch> batch = CreateBatch();
  fill(*batch);
  return Write(*batch);
}

Status KeyValueStore::CreateCheckpoint(const Path& directory) {
  RETURN_IF_ERROR(VerifyChecksums());
  return CreateUnverifiedCheckpoint(directory);
}

Result<uint64_t> KeyValueStore::EstimateEntryCount(Keyspace keyspace, const KeyRange& range) {
  KeyRange prefix = range;
  uint64_t entry_count = 0;
  size_t size_bytes = 0;
  const auto count_entry = [&](std::string_view key, std::string_view value) {
    if (size_bytes >= kEstimationPrefixSize) {
      prefix.end = key;
      return false;
    }
    ++entry_count;
    size_bytes += key.size() + value.size();
    return true;
  };
  RETURN_IF_ERROR(Scan(keyspace, range, ReadMode::kSequential, count_entry));
  const uint64_t prefix_byte_count = EstimateByteCount(keyspace, prefix);
  if (prefix.end == range.end || prefix_byte_count == 0) return entry_count;
  return entry_count * EstimateByteCount(keyspace, range) / prefix_byte_count;
}

Result<std::vector<std::string>> KeyValueStore::SampleKeys(Keyspace keyspace, const KeyRange& range,
                                                           size_t range_count) {
  KeySampler sampler(range_count);
  RETURN_IF_ERROR(Scan(keyspace, range, ReadMode::kSequential,
                       [&](std::string_view key, std::string_view value) {
                         sampler.AddKey(key, key.size() + value.size());
                         return sampler.GetTotalSize() < kMaxChunkSize;
                       }));
  if (sampler.GetTotalSize() < kMaxChunkSize) return sampler.SelectKeys();
  return BisectKeyRange(range, range_count,
                        [&](const KeyRange& part) { return EstimateByteCount(keyspace, part); });
}

}  // namespace snapshard
