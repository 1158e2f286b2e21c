#include "runtime/backoff.h"

#include <gtest/gtest.h>

namespace snapshard {
namespace {

using namespace std::chrono_literals;

TEST(BackoffTest, DoublesUpToTheMaximumUntilItIsReset) {
  ExponentialBackoff backoff(10ms, 50ms);
  for (const Duration expected : {10ms, 20ms, 40ms, 50ms, 50ms})
    EXPECT_EQ(backoff.TakeDelay(), expected);
  backoff.Reset();
  EXPECT_EQ(backoff.TakeDelay(), 10ms);
}

TEST(BackoffTest, JitterStaysBelowItsLimit) {
  EXPECT_EQ(ComputeJitter(1us, 999), 999ns);
  EXPECT_EQ(ComputeJitter(1us, UINT64_MAX), 615ns);
}

}  // namespace
}  // namespace snapshard
