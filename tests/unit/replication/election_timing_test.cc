// When members campaign. Times are simulated.

#include <gtest/gtest.h>

#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

TEST(SuccessorTest, TheOptionsChooseBetweenTwoCurrentStandbys) {
  for (const bool prefers_last_member : {false, true}) {
    TestGroup group({}, {.placement = {.prefers_last_member = prefers_last_member},
                         .initial_segment_size = 16384});
    ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
    group.GetNode(0).Kill();
    group.simulation.RunFor(1s);
    EXPECT_EQ(group.FindPrimary(), prefers_last_member ? 2 : 1);
  }
}

}  // namespace
}  // namespace snapshard::replication
