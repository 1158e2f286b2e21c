// Which silences cause a failover. Times are simulated.

#include "replication/silence_timeout.h"

#include <gtest/gtest.h>

#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

void PausePrimary(TestGroup& group, Duration duration) {
  group.GetNode(0).Pause();
  group.simulation.RunFor(duration);
  group.GetNode(0).Resume();
  group.simulation.RunFor(10s);  // Closer pauses would count as throttling.
}

TEST(SilenceTimeoutTest, RecentStallsLengthenTheTimeoutForAWhile) {
  TestGroup group;
  ASSERT_TRUE(group.Commit(5));
  for (const Duration duration : {550ms, 900ms, 1200ms}) PausePrimary(group, duration);
  EXPECT_EQ(group.history.promoted_terms.size(), 1);
  group.simulation.RunFor(2 * SilenceTimeout::kPeriod);
  PausePrimary(group, 900ms);
  EXPECT_EQ(group.history.promoted_terms.size(), 2);
}

TEST(SilenceTimeoutTest, ALateMessageCausesOneFailoverAtMost) {
  TestGroup group;
  ASSERT_TRUE(group.Commit(5));
  for (int round = 0; round < 5; ++round) {
    simulation::Host& host = group.GetNode(*group.FindPrimary()).GetHost();
    host.extra_delay = 900ms;
    group.simulation.RunFor(150ms);
    host.extra_delay = {};
    group.simulation.RunFor(3s);
  }
  EXPECT_EQ(group.history.promoted_terms.size(), 2);
}

TEST(SilenceTimeoutTest, SlowFlushesOfDistantStandbysAreNoSilence) {
  TestGroup group({.packet_delay = {2ms, 5ms}}, {.initial_segment_size = 65536});
  ASSERT_TRUE(group.Commit(5));
  for (const uint16_t index : {1, 2}) group.GetNode(index).GetDisk().HangFlushes(2s);
  for (int step = 0; step < 300; ++step) {
    group.Propose();
    group.simulation.RunFor(10ms);
  }
  EXPECT_EQ(group.FindPrimary(), 0);
  EXPECT_EQ(group.history.promoted_terms.size(), 1);
}

}  // namespace
}  // namespace snapshard::replication
