#include "bench/histogram.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "common/codec.h"

namespace snapshard::bench {
namespace {

TEST(HistogramTest, CountAboveIncludesEveryLargerValue) {
  Histogram histogram;
  for (const uint64_t value : {5, 900'000, 1'000'001, 2'000'000}) histogram.Record(value);
  EXPECT_EQ(histogram.CountAbove(5), 3);
  EXPECT_EQ(histogram.CountAbove(1'000'000), 2);
  EXPECT_EQ(histogram.CountAbove(2'000'000), 0);
}

TEST(HistogramTest, MergedQuantilesBoundTheExactOnes) {
  for (const int bit_count : {1, 7, 8, 20, 63}) {
    SCOPED_TRACE(bit_count);
    std::mt19937_64 random(bit_count);
    std::vector<uint64_t> values(5000);
    std::array<Histogram, 3> parts;
    for (uint64_t& value : values) {
      value = random() >> (64 - bit_count) >> (random() % bit_count);
      parts[random() % parts.size()].Record(value);
    }
    Histogram merged;
    for (const Histogram& part : parts) merged.Merge(*Decode<Histogram>(Encode(part)));

    std::ranges::sort(values);
    EXPECT_EQ(merged.GetCount(), values.size());
    EXPECT_EQ(merged.GetQuantile(1), values.back());
    for (const double fraction : {0.001, 0.1, 0.5, 0.9, 0.99, 0.999}) {
      const uint64_t exact = values[static_cast<size_t>(std::ceil(fraction * values.size())) - 1];
      EXPECT_GE(merged.GetQuantile(fraction), exact);
      EXPECT_LE(merged.GetQuantile(fraction), exact + exact / 64);
    }
  }
}

}  // namespace
}  // namespace snapshard::bench
