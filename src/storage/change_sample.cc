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

Result<StorageSize> ChangeSample::ApplyTo(
    StorageSize size, absl::FunctionRef<Result<bool>(std::string_view key)> has_key) const {
  if (writes_.empty()) return size;
  double added_entry_count = 0;
  double added_byte_count = 0;
  for (const Write& write : writes_) {
    if (write.key.empty()) continue;
    ASSIGN_OR_RETURN(const bool has_entry, has_key(write.key));
    added_entry_count += (write.size > 0 ? 1 : 0) - (has_entry ? 1 : 0);
    if (!has_entry) added_byte_count += static_cast<double>(write.size);
  }
  const double scale = static_cast<double>(write_count_) / static_cast<double>(writes_.size());
  size.entry_count = std::max<int64_t>(
      static_cast<int64_t>(size.entry_count) + std::llround(added_entry_count * scale), 0);
  size.byte_count += std::llround(added_byte_count * scale);
  return size;
}

}  // namespace snapshard
