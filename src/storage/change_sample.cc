#include "storage/change_sample.h"

#include <algorithm>
#include <cmath>

namespace snapshard {

bool ChangeSample::CountWrite() {
  // Multiples of the golden ratio are spread evenly, and unlike a stride they match no period.
  const uint64_t rank = write_count_++ * 0x9e3779b97f4a7c15;
  while (rank <= max_rank_ && writes_.size() == kMaxSampledCount) {
    max_rank_ /= 2;
    std::erase_if(writes_, [&](const Write& write) { return write.rank > max_rank_; });
  }
  if (rank > max_rank_) return false;
  writes_.push_back({.rank = rank});
  return true;
}

void ChangeSample::DescribeWrite(std::string_view key, std::optional<std::string_view> value) {
  writes_.back().key = key;
  writes_.back().size = value ? key.size() + value->size() : 0;
}

std::vector<std::string_view> ChangeSample::ListKeys() const {
  std::vector<std::string_view> keys;
  for (const Write& write : writes_) {
    if (write.size > 0) keys.push_back(write.key);
  }
  return keys;
}

double ChangeSample::GetScale() const {
  return writes_.empty() ? 0
                         : static_cast<double>(write_count_) / static_cast<double>(writes_.size());
}

Result<uint64_t> ChangeSample::AdjustCount(
    uint64_t entry_count, absl::FunctionRef<Result<bool>(std::string_view key)> has_key) const {
  int64_t added_count = 0;
  for (const Write& write : writes_) {
    if (write.key.empty()) continue;
    ASSIGN_OR_RETURN(const bool has_entry, has_key(write.key));
    added_count += (write.size == 0 ? 0 : 1) - (has_entry ? 1 : 0);
  }
  return AddScaled(entry_count, added_count);
}

Result<uint64_t> ChangeSample::AdjustSize(
    uint64_t size, absl::FunctionRef<Result<size_t>(std::string_view key)> get_size) const {
  int64_t added_size = 0;
  for (const Write& write : writes_) {
    if (write.key.empty()) continue;
    ASSIGN_OR_RETURN(const size_t old_size, get_size(write.key));
    added_size += static_cast<int64_t>(write.size - old_size);
  }
  return AddScaled(size, added_size);
}

uint64_t ChangeSample::AddScaled(uint64_t total, int64_t sampled_increase) const {
  const double increase = std::round(static_cast<double>(sampled_increase) * GetScale());
  return static_cast<uint64_t>(std::max(static_cast<double>(total) + increase, 0.0));
}

}  // namespace snapshard
