#include "net/polling_policy.h"

#include <gtest/gtest.h>

namespace snapshard {
namespace {

using namespace std::chrono_literals;

class PollingPolicyTest : public testing::Test {
 protected:
  TimePoint now{1h};
  size_t runnable_count = 1;
  PollingPolicy policy{/*core_count=*/8, [this] { return runnable_count; }};
};

TEST_F(PollingPolicyTest, PollsUntilTheLatestDeadline) {
  EXPECT_FALSE(policy.ShouldPoll(now));
  policy.ExtendDeadline(now + 2ms, now);
  policy.ExtendDeadline(now + 1ms, now);
  EXPECT_TRUE(policy.ShouldPoll(now + 1500us));
  EXPECT_FALSE(policy.ShouldPoll(now + 2ms));
  EXPECT_EQ(policy.GetDeadline(), TimePoint());
}

TEST_F(PollingPolicyTest, BoundsThePeersDeadline) {
  policy.ExtendDeadline(TimePoint::max(), now);
  EXPECT_TRUE(policy.ShouldPoll(now));
  EXPECT_FALSE(policy.ShouldPoll(now + PollingPolicy::kMaxDuration));
}

TEST_F(PollingPolicyTest, LeavesAQuarterOfTheCoresIdle) {
  for (const size_t count : {6, 7, 6}) {
    runnable_count = count;
    now += PollingPolicy::kLoadCheckInterval;
    policy.ExtendDeadline(now + 1ms, now);
    EXPECT_EQ(policy.ShouldPoll(now), count == 6);
  }
}

TEST_F(PollingPolicyTest, NeverPollsWithoutASecondCore) {
  EXPECT_LT(CountRunnableThreads(), SIZE_MAX);
  for (const size_t core_count : {0, 1}) {
    PollingPolicy system_policy(core_count, CountRunnableThreads);
    system_policy.ExtendDeadline(now + 1ms, now);
    EXPECT_FALSE(system_policy.ShouldPoll(now));
  }
}

}  // namespace
}  // namespace snapshard
