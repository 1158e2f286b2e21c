#include <gtest/gtest.h>

#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

class ReadinessTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group_.Commit(3));
    ASSERT_TRUE(group_.WaitUntilConverged());
    ASSERT_EQ(group_.FindPrimary(), 0);
    RunWithProposals(1s);
    ExpectLastStandbyCurrent(true);
  }

  ReplicatedLog& GetLog(uint16_t index) { return *group_.GetMember(index)->GetLog(); }

  void RunWithProposals(Duration duration) {
    for (; duration > 0s; duration -= 50ms) {
      group_.Propose();
      group_.simulation.RunFor(50ms);
    }
  }

  void ExpectLastStandbyCurrent(bool is_expected) {
    EXPECT_EQ(GetLog(0).GetGroupView().current_standbys.to_string(), is_expected ? "110" : "010");
    EXPECT_EQ(GetLog(2).IsCurrent(), is_expected);
  }

  TestGroup group_;
};

TEST_F(ReadinessTest, StandbyIsNotCurrentWhileADirectionOfThePrimarysLinkFails) {
  for (const auto [sender, receiver] : {std::pair(0, 2), std::pair(2, 0)}) {
    group_.simulation.Block(group_.GetNode(sender), group_.GetNode(receiver));
    group_.simulation.RunFor(5s);
    EXPECT_EQ(group_.GetState(2), MemberState::kStandby);
    ExpectLastStandbyCurrent(false);
    group_.simulation.HealNetwork();
    group_.simulation.RunFor(4s);
    ExpectLastStandbyCurrent(true);
  }
}

TEST_F(ReadinessTest, StandbyIsNotCurrentWhileItsDiskHangs) {
  group_.GetNode(2).GetDisk().HangFlushes(5s);
  RunWithProposals(2s);
  ExpectLastStandbyCurrent(true);
  RunWithProposals(2s);
  ExpectLastStandbyCurrent(false);
  RunWithProposals(4s);
  ExpectLastStandbyCurrent(true);
}

TEST_F(ReadinessTest, StandbysReportTheLossOfTheirOwnLink) {
  group_.simulation.Partition(group_.GetNode(1), group_.GetNode(2));
  RunWithProposals(5s);
  ExpectLastStandbyCurrent(true);
  EXPECT_EQ(GetLog(1).GetGroupView().connected_peers.to_string(), "001");
}

TEST_F(ReadinessTest, RestartedMemberNamesThePeerThatItAwaits) {
  group_.GetNode(2).Kill();
  group_.GetNode(1).Kill();
  ASSERT_TRUE(group_.GetNode(1).Start().IsOk());
  group_.simulation.RunFor(5s);
  EXPECT_EQ(GetLog(1).GetGroupView().awaited_peers.to_string(), "100");
}

}  // namespace
}  // namespace snapshard::replication
