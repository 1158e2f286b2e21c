#include <gtest/gtest.h>

#include "unit/replication/raft_model.h"
#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

// Member 0 is the primary, and member 2 has been down for longer than voter_removal_delay.
class VoterRemovalTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group_.Commit(5));
    ASSERT_TRUE(group_.WaitUntilConverged());
    for (uint16_t index = 0; index < kMemberCount; ++index)
      old_images_[index] = group_.GetNode(index).GetDisk().CreateImage();
    group_.GetNode(2).Kill();
    group_.simulation.RunFor(ReplicationOptions().voter_removal_delay - 1s);
    ASSERT_EQ(GetNonVoters(0), "000");
    group_.simulation.RunFor(2s);
    ASSERT_EQ(GetNonVoters(1), "100");
    ASSERT_TRUE(group_.Commit(5));
  }

  ReplicatedLog& GetLog(uint16_t index) { return *group_.GetMember(index)->GetLog(); }
  std::string GetNonVoters(uint16_t index) {
    return GetLog(index).GetGroupView().non_voters.to_string();
  }

  void Restart(uint16_t index, const simulation::SimulatedDisk::Image& image = nullptr) {
    group_.GetNode(index).Kill();
    if (image != nullptr) group_.GetNode(index).GetDisk().RestoreImage(image);
    ASSERT_TRUE(group_.GetNode(index).Start().IsOk());
  }

  void RestartEmpty(uint16_t index) {
    group_.GetNode(index).Kill();
    group_.GetNode(index).GetDisk().Erase();
    Restart(index);
  }

  void ExpectRecovery(uint16_t index) {
    EXPECT_TRUE(group_.Commit(3, 5s));
    EXPECT_TRUE(group_.simulation.RunUntil(
        [&] { return group_.GetState(index) != MemberState::kRecovering; }, 10s));
  }

  static ReplicationOptions BuildOptions() {
    ReplicationOptions options = TestGroup::GetSmallOptions();
    options.min_summarized_size = options.max_segment_size;
    return options;
  }

  TestGroup group_{{}, BuildOptions()};
  std::array<simulation::SimulatedDisk::Image, kMemberCount> old_images_;
};

TEST_F(VoterRemovalTest, EitherVoterRestartsWithAnyDisk) {
  for (const uint16_t index : {0, 1}) {
    Restart(index);
    ExpectRecovery(index);
    Restart(index, old_images_[index]);
    ExpectRecovery(index);
    RestartEmpty(index);
    ExpectRecovery(index);
  }
}

TEST_F(VoterRemovalTest, BothVotersLosePowerAndOneHasAnOldDisk) {
  group_.GetNode(0).LosePower();
  group_.GetNode(1).LosePower();
  Restart(0, old_images_[0]);
  Restart(1);
  ExpectRecovery(0);
}

TEST_F(VoterRemovalTest, TruncatedLogsAndCheckpointsKeepTheVoters) {
  ASSERT_TRUE(group_.Commit(3000, 100s));
  ASSERT_GT(GetLog(0).GetBounds().base_index, 100);
  RestartEmpty(1);
  ExpectRecovery(1);
  EXPECT_EQ(group_.history.install_count, 1);
  RestartEmpty(0);
  ExpectRecovery(0);
  EXPECT_EQ(GetNonVoters(0), "100");
}

TEST_F(VoterRemovalTest, SummarizedSegmentsServeTheReturningMemberDespiteDamage) {
  group_.history.store_size = uint64_t{1} << 30;
  ASSERT_TRUE(group_.Commit(2000, 100s));
  group_.simulation.RunFor(1s);
  for (const uint16_t index : {0, 1}) {
    group_.GetNode(index).Kill();
    simulation::SimulatedDisk& disk = group_.GetNode(index).GetDisk();
    ASSERT_EQ(std::ranges::count(disk.ListFiles(), "/data/log/summary"), 1);
    disk.DamageFile(fmt::format("/data/log/{:012}.segment", 10 + 5 * index), 1000);
    Restart(index);
    ExpectRecovery(index);
    // A start that had read the damaged segment would begin its log after it.
    EXPECT_LT(GetLog(index).GetBounds().base_index, 10);
    EXPECT_FALSE(GetLog(index).MayContainEntry(10, 99));
  }
  group_.simulation.RunFor(90s);  // The scrubbers repair both logs.
  Restart(2);
  ASSERT_TRUE(group_.WaitUntilConverged(30s));
  EXPECT_EQ(group_.history.install_count, 0);
}

TEST_F(VoterRemovalTest, ReplacedVoterRecoversFromTheOtherOne) {
  group_.GetNode(0).Kill();
  group_.deployment.ReplaceMember(group_.GetNode(0).GetId());
  ExpectRecovery(0);
  Restart(2);
  ASSERT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(GetLog(2).GetEpoch().member_generations[0], 1);
}

TEST_F(VoterRemovalTest, NonVoterReturnsUnderLoadAfterAReplacementDuringItsCatchUp) {
  Restart(2);
  group_.GetMember(2)->SetBacklogged(true);
  group_.simulation.RunFor(2s);
  group_.GetNode(1).Kill();
  group_.deployment.ReplaceMember(group_.GetNode(1).GetId());
  ExpectRecovery(1);
  ASSERT_EQ(GetNonVoters(0), "100");
  group_.GetMember(2)->SetBacklogged(false);
  for (const Duration deadline = group_.simulation.GetTime() + 2s;
       group_.simulation.GetTime() < deadline;)
    ASSERT_TRUE(group_.Commit(1));
  EXPECT_EQ(GetNonVoters(2), "000");
}

TEST_F(VoterRemovalTest, NonVoterReturnsAndThenStandsInForThePrimary) {
  Restart(2);
  ASSERT_TRUE(group_.simulation.RunUntil(
      [&] { return GetLog(0).GetGroupView().current_standbys[2] && GetLog(2).IsCurrent(); }, 5s));
  EXPECT_EQ(GetNonVoters(2), "000");
  group_.GetNode(0).Kill();
  EXPECT_TRUE(group_.Commit(3, 5s));
}

TEST_F(VoterRemovalTest, NonVoterDoesNotStandInForAVoter) {
  group_.GetNode(1).Kill();
  RestartEmpty(0);
  Restart(2);
  EXPECT_FALSE(group_.Commit(1, 10s));
  Restart(1);
  ExpectRecovery(0);
}

// Otherwise it could be elected with the vote of the replaced member, which still runs.
TEST(VoterGenerationTest, NonVoterReturnsOnlyOnceItKnowsOfAReplacement) {
  ASSERT_TRUE(ActivateClusterVersion(6).IsOk());
  RaftModel model(1, kSecondStandbyWait, {}, /*voter_removal_delay=*/1s);
  const auto run_machines = [&](const std::vector<size_t>& machines, bool holds_hellos) {
    for (int step = 0; step < 20; ++step) {
      model.Settle(machines, [&](const RaftModel::Packet& packet) {
        return holds_hellos && packet.receiver == 2 && packet.Holds<Hello>();
      });
      model.AdvanceTime(0, kHeartbeatInterval);
    }
  };
  model.Settle();
  run_machines({0, 1}, false);
  ASSERT_EQ(model.GetRaft(0).FindNonVoter(), 2);
  const size_t new_machine = model.Replace(1);
  run_machines({0, new_machine}, false);
  run_machines({0, 2, new_machine}, true);
  EXPECT_EQ(model.GetRaft(2).GetLog().GetLast(), model.GetRaft(0).GetLog().GetLast());
  EXPECT_EQ(model.GetRaft(0).FindNonVoter(), 2);
  run_machines({0, 2, new_machine}, false);
  EXPECT_EQ(model.GetRaft(0).FindNonVoter(), std::nullopt);
}

}  // namespace
}  // namespace snapshard::replication
