#include <gtest/gtest.h>

#include "unit/replication/raft_model.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPrimary = 0;
constexpr Duration kMaxInterval = 3ms;

class BatchPacingTest : public testing::Test {
 protected:
  BatchPacingTest() { model_.Settle(); }

  // Each commit finds the next entry waiting. Ends with such an entry, just after a batch's start.
  void RunContinuousLoad() {
    model_.Propose(kPrimary, "w");
    for (int count = 0; count < 200; ++count) {
      if (count > 0) model_.AdvanceTime(kPrimary, kMaxInterval);
      model_.Propose(kPrimary, "w");
      CommitOneBatch();
    }
  }

  void CommitOneBatch() {
    DeliverPackets();
    for (size_t machine = 0; machine < kMemberCount; ++machine) model_.FlushLog(machine);
    DeliverPackets();
  }

  void DeliverPackets() {
    for (const auto& packet : std::exchange(model_.GetPackets(), {})) model_.Deliver(packet);
  }

  RaftModel model_{1, kSecondStandbyWait, kMaxInterval};
};

TEST_F(BatchPacingTest, ClientThatAwaitsEachCommitIsNeverDelayed) {
  for (int count = 0; count < 200; ++count) {
    model_.Propose(kPrimary, "w");
    ASSERT_EQ(model_.GetPackets().size(), 2);
    model_.Settle();
  }
}

TEST_F(BatchPacingTest, BatchesOfContinuousLoadStartTheMaximumIntervalApart) {
  RunContinuousLoad();
  model_.AdvanceTime(kPrimary, kMaxInterval - 1us);
  EXPECT_TRUE(model_.GetPackets().empty());
  model_.AdvanceTime(kPrimary, 1us);
  EXPECT_EQ(model_.GetPackets().size(), 2);
}

TEST_F(BatchPacingTest, FullBatchIsNotDelayed) {
  RunContinuousLoad();
  model_.Propose(kPrimary, std::string(1000, 'x'));
  EXPECT_FALSE(model_.GetPackets().empty());
}

TEST_F(BatchPacingTest, IntervalReturnsToZeroAfterTheLoad) {
  RunContinuousLoad();
  for (int count = 0; count < 20; ++count) {
    model_.AdvanceTime(kPrimary, kMaxInterval);
    model_.Settle();
    model_.Propose(kPrimary, "w");
  }
  model_.Settle();
  model_.Propose(kPrimary, "x");
  model_.Settle();
  EXPECT_TRUE(model_.IsCommitted("x"));
}

}  // namespace
}  // namespace snapshard::replication
