#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"

namespace snapshard::verify {

inline constexpr size_t kPartitionCount = 64;

// Selects the records whose key has the hash `remainder` modulo `modulus`.
struct RecordFilter {
  uint64_t modulus = 1;
  uint64_t remainder = 0;
  bool lists_records = false;

  // Returns the filter of one partition of a digest that was computed with this filter.
  RecordFilter SelectPartition(size_t index) const {
    return {modulus * kPartitionCount, remainder + index * modulus};
  }

  SNAPSHARD_FIELDS(modulus, remainder, lists_records)
};

// A checksum of a multiset of records. It is a sum, so it depends neither on their order nor on how
// they are divided among slices and groups. Its partitions locate a difference.
struct RecordDigest {
  struct Partition {
    uint64_t record_count = 0;
    uint64_t hash_sum = 0;

    bool operator==(const Partition&) const = default;
    SNAPSHARD_FIELDS(record_count, hash_sum)
  };

  struct ListedRecord {
    uint64_t hash = 0;
    std::string description;
    SNAPSHARD_FIELDS(hash, description)
  };

  // Has no effect unless `filter` selects `key`.
  void AddRecord(const RecordFilter& filter, std::string_view key, std::string_view value,
                 absl::FunctionRef<std::string()> describe);
  void AddDigest(const RecordDigest& other);
  uint64_t CountRecords() const;

  std::array<Partition, kPartitionCount> partitions;
  std::vector<ListedRecord> records;  // Only with RecordFilter::lists_records.
  SNAPSHARD_FIELDS(partitions, records)
};

// Returns the sorted descriptions of the listed records that `left` has more often than `right`.
std::vector<std::string> SubtractRecords(const RecordDigest& left, const RecordDigest& right);

}  // namespace snapshard::verify
