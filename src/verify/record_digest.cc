#include "verify/record_digest.h"

#include <xxhash.h>

#include <algorithm>

#include "common/hash_map.h"

namespace snapshard::verify {
namespace {

constexpr size_t kMaxDescriptionSize = 200;

}  // namespace

void RecordDigest::AddRecord(const RecordFilter& filter, std::string_view key,
                             std::string_view value, absl::FunctionRef<std::string()> describe) {
  const uint64_t key_hash = XXH3_64bits(key.data(), key.size());
  if (key_hash % filter.modulus != filter.remainder) return;
  const uint64_t hash = XXH3_64bits_withSeed(value.data(), value.size(), key_hash);
  Partition& partition = partitions[key_hash / filter.modulus % kPartitionCount];
  ++partition.record_count;
  partition.hash_sum += hash;
  if (filter.lists_records) records.push_back({hash, describe().substr(0, kMaxDescriptionSize)});
}

void RecordDigest::AddDigest(const RecordDigest& other) {
  for (size_t index = 0; index < kPartitionCount; ++index) {
    partitions[index].record_count += other.partitions[index].record_count;
    partitions[index].hash_sum += other.partitions[index].hash_sum;
  }
  records.insert(records.end(), other.records.begin(), other.records.end());
}

uint64_t RecordDigest::CountRecords() const {
  uint64_t record_count = 0;
  for (const Partition& partition : partitions) record_count += partition.record_count;
  return record_count;
}

std::vector<std::string> SubtractRecords(const RecordDigest& left, const RecordDigest& right) {
  HashMap<uint64_t, int64_t> counts;
  for (const auto& record : right.records) ++counts[record.hash];
  std::vector<std::string> descriptions;
  for (const auto& record : left.records) {
    if (--counts[record.hash] < 0) descriptions.push_back(record.description);
  }
  std::ranges::sort(descriptions);
  return descriptions;
}

}  // namespace snapshard::verify
