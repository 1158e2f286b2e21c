#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace snapshard::bench {
namespace {

// Values below 2 * kBucketsPerOctave have one bucket each. Larger ones keep their top 7 bits.
constexpr uint64_t kBucketsPerOctave = 64;

size_t GetBucketIndex(uint64_t value) {
  const int shift = std::bit_width(value / (2 * kBucketsPerOctave));
  return shift * kBucketsPerOctave + (value >> shift);
}

uint64_t GetUpperBound(size_t index) {
  const size_t shift = std::max<size_t>(index / kBucketsPerOctave, 1) - 1;
  return ((index - shift * kBucketsPerOctave + 1) << shift) - 1;
}

}  // namespace

void Histogram::Record(uint64_t value) {
  const size_t index = GetBucketIndex(value);
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  ++bucket_counts_[index];
  ++count_;
  maximum_ = std::max(maximum_, value);
}

void Histogram::Merge(const Histogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

uint64_t Histogram::GetQuantile(double fraction) const {
  const auto rank = std::max<uint64_t>(1, std::ceil(fraction * count_));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(GetUpperBound(index), maximum_);
  }
  return maximum_;
}

uint64_t Histogram::CountAbove(uint64_t threshold) const {
  if (maximum_ <= threshold) return 0;
  const size_t first_index = std::min(GetBucketIndex(threshold + 1), bucket_counts_.size());
  return std::reduce(bucket_counts_.begin() + first_index, bucket_counts_.end());
}

}  // namespace snapshard::bench
