#include "storage/key_sampling.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace snapshard {
namespace {

constexpr size_t kRangeCount = 8;

class KeySamplingTest : public testing::Test {
 protected:
  KeySamplingTest() {
    for (uint64_t index = 0; index < 40'000; ++index)
      keys_.push_back(fmt::format("k{:016}", index * index * index));
  }

  size_t CountKeysBefore(const std::string& key) const {
    return std::ranges::lower_bound(keys_, key) - keys_.begin();
  }

  void ExpectSimilarRanges(const std::vector<std::string>& bounds) const {
    ASSERT_EQ(bounds.size(), kRangeCount - 1);
    for (size_t index = 0; index < bounds.size(); ++index)
      EXPECT_NEAR(CountKeysBefore(bounds[index]), 5000.0 * (index + 1), 1000);
  }

  std::vector<std::string> keys_;
};

TEST_F(KeySamplingTest, SamplerDividesSkewedKeys) {
  KeySampler sampler(kRangeCount);
  EXPECT_TRUE(sampler.SelectKeys().empty());
  for (const std::string& key : keys_) sampler.AddKey(key, 30);
  ExpectSimilarRanges(sampler.SelectKeys());
}

TEST_F(KeySamplingTest, BisectionDividesSkewedKeys) {
  const auto count_keys = [&](const KeyRange& range) {
    return CountKeysBefore(range.end) - CountKeysBefore(range.begin);
  };
  ExpectSimilarRanges(BisectKeyRange({"k", "l"}, kRangeCount, count_keys));
  EXPECT_TRUE(BisectKeyRange({"l", "m"}, kRangeCount, count_keys).empty());
}

}  // namespace
}  // namespace snapshard
