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

void ChangeSample::DescribeWrite(std::string_view key, bool is_deletion) {
  writes_.back().key = key;
  writes_.back().is_deletion = is_deletion;
}

Result<uint64_t> ChangeSample::AdjustCount(
    uint64_t entry_count, absl::FunctionRef<Result<bool>(std::string_view key)> has_key) const {
  if (writes_.empty()) return entry_count;
  double added_count = 0;
  for (const Write& write : writes_) {
    if (write.key.empty()) continue;
    ASSIGN_OR_RETURN(const bool has_entry, has_key(write.key));
    added_count += (write.is_deletion ? 0 : 1) - (has_entry ? 1 : 0);
  }
  const double scale = static_cast<double>(write_count_) / static_cast<double>(writes_.size());
  return static_cast<uint64_t>(
      std::max(static_cast<double>(entry_count) + std::round(added_count * scale), 0.0));
}

}  // namespace snapshard
