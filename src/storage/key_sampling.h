#pragma once

// Finds keys that divide a range into parts of similar sizes.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "txn/shard_access.h"

namespace snapshard {

// Keeps a bounded sample of ascending keys.
class KeySampler {
 public:
  // Requires: range_count > 0.
  explicit KeySampler(size_t range_count) : range_count_(range_count) {}

  // `size_bytes` lie between `key` and the next key.
  void AddKey(std::string_view key, uint64_t size_bytes);
  uint64_t GetTotalSize() const { return total_size_bytes_; }
  // Returns fewer than `range_count` ascending keys.
  std::vector<std::string> SelectKeys() const;

 private:
  struct Sample {
    std::string key;
    uint64_t offset_bytes = 0;
  };

  size_t range_count_;
  std::vector<Sample> samples_;
  uint64_t total_size_bytes_ = 0;
  uint64_t min_distance_bytes_ = 1;
};

// Returns fewer than `range_count` keys within `range`, or none if its estimated size is 0.
std::vector<std::string> BisectKeyRange(const KeyRange& range, size_t range_count,
                                        absl::FunctionRef<uint64_t(const KeyRange&)> estimate_size);

}  // namespace snapshard
