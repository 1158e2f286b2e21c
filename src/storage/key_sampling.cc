#include "storage/key_sampling.h"

#include <algorithm>

namespace snapshard {
namespace {

// The size of a part is accurate to about the reciprocal of this.
constexpr size_t kSampleCountPerRange = 16;
constexpr size_t kMaxSampledKeySize = 256;
constexpr size_t kMaxBisectedKeySize = 48;

}  // namespace

void KeySampler::AddKey(std::string_view key, uint64_t size_bytes) {
  if (samples_.empty() || total_size_bytes_ - samples_.back().offset_bytes >= min_distance_bytes_)
    samples_.push_back({std::string(key.substr(0, kMaxSampledKeySize)), total_size_bytes_});
  total_size_bytes_ += size_bytes;
  const size_t kept_count = kSampleCountPerRange * range_count_;
  if (samples_.size() < 2 * kept_count) return;
  for (size_t index = 1; index < kept_count; ++index)
    samples_[index] = std::move(samples_[2 * index]);
  samples_.resize(kept_count);
  min_distance_bytes_ = total_size_bytes_ / kept_count;
}

std::vector<std::string> KeySampler::SelectKeys() const {
  std::vector<std::string> keys;
  uint64_t previous_range_index = 0;
  for (const Sample& sample : samples_) {
    if (sample.offset_bytes == total_size_bytes_) break;
    const uint64_t range_index = sample.offset_bytes * range_count_ / total_size_bytes_;
    if (std::exchange(previous_range_index, range_index) != range_index) keys.push_back(sample.key);
  }
  return keys;
}

std::vector<std::string> BisectKeyRange(
    const KeyRange& range, size_t range_count,
    absl::FunctionRef<uint64_t(const KeyRange&)> estimate_size) {
  const uint64_t part_size = estimate_size(range) / range_count;
  const uint64_t tolerance = part_size / kSampleCountPerRange;
  // Sets each bit of the key, from the highest, unless the size before the key exceeds `offset`.
  const auto find_key = [&](uint64_t offset) {
    std::string key;
    for (size_t bit_index = 0; bit_index < 8 * kMaxBisectedKeySize; ++bit_index) {
      key.resize(bit_index / 8 + 1);
      std::string candidate = key;
      candidate.back() = static_cast<char>(candidate.back() | (0x80 >> bit_index % 8));
      if (candidate >= range.end) continue;
      const uint64_t size = candidate <= range.begin ? 0 : estimate_size({range.begin, candidate});
      if (size > offset + tolerance) continue;
      key = std::move(candidate);
      if (size + tolerance >= offset) break;
    }
    return std::clamp(key, range.begin, range.end);
  };
  std::vector<std::string> keys;
  for (size_t index = 1; index < range_count && part_size > 0; ++index)
    keys.push_back(find_key(index * part_size));
  return keys;
}

}  // namespace snapshard
