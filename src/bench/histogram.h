#pragma once

#include <cstdint>
#include <vector>

#include "common/fields.h"

namespace snapshard::bench {

// Counts values in buckets that are at most 1/64 as wide as their lower bound. Merging is exact.
class Histogram {
 public:
  void Record(uint64_t value);
  void Merge(const Histogram& other);

  uint64_t GetCount() const { return count_; }
  uint64_t GetMaximum() const { return maximum_; }
  // Returns a value that is never below the nearest-rank quantile and at most 1/64 above it, or 0
  // if the histogram is empty. Requires: 0 <= fraction <= 1.
  uint64_t GetQuantile(double fraction) const;
  // Also counts values that are up to 1/64 below `threshold`, if any value exceeds it.
  uint64_t CountAbove(uint64_t threshold) const;

  SNAPSHARD_FIELDS(bucket_counts_, count_, maximum_)

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  uint64_t maximum_ = 0;
};

}  // namespace snapshard::bench
