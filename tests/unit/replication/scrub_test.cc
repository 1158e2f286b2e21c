#include <gtest/gtest.h>

#include "replication/log_format.h"
#include "simulation/environment/latent_damage.h"
#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

class ScrubTest : public testing::Test {
 protected:
  explicit ScrubTest(ReplicationOptions options = TestGroup::GetSmallOptions())
      : group_({}, AddScrubInterval(std::move(options))) {
    CHECK(group_.Commit(300));
    CHECK(group_.WaitUntilConverged());
  }

  static ReplicationOptions AddScrubInterval(ReplicationOptions options) {
    options.scrub.interval = 4s;
    return options;
  }

  FileSystem& GetFileSystem(uint16_t index) {
    return group_.GetNode(index).GetEnvironment().file_system;
  }
  void DamageStore(uint16_t index) { CHECK_OK(simulation::AddLatentDamage(GetFileSystem(index))); }
  bool IsStoreIntact(uint16_t index) {
    return simulation::CheckLatentDamage(GetFileSystem(index)).IsOk();
  }
  bool IsRecovering(uint16_t index) { return group_.GetState(index) == MemberState::kRecovering; }

  void ExpectCommitsFor(Duration duration) {
    for (const Duration end_time = simulation_.GetTime() + duration;
         simulation_.GetTime() < end_time;) {
      ASSERT_TRUE(group_.Commit(1, 500ms));
      simulation_.RunFor(20ms);
    }
    for (const auto& node : simulation_.GetNodes()) ASSERT_TRUE(node.IsRunning());
  }

  TestGroup group_;
  simulation::Simulation& simulation_ = group_.simulation;
};

// The parameter lists the damaged members. Member 0 is the primary.
class StoreRepairTest : public ScrubTest,
                        public testing::WithParamInterface<std::vector<uint16_t>> {};

INSTANTIATE_TEST_SUITE_P(Members, StoreRepairTest,
                         testing::ValuesIn(std::vector<std::vector<uint16_t>>{
                             {0}, {2}, {0, 1}, {0, 2}, {1, 2}}));

TEST_P(StoreRepairTest, ReplacesEachDamagedStoreWhileTheGroupCommits) {
  for (const uint16_t index : GetParam()) DamageStore(index);
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsFor(15s));
  for (const uint16_t index : GetParam()) EXPECT_TRUE(IsStoreIntact(index));
  EXPECT_EQ(group_.history.install_count, std::ssize(GetParam()));
  EXPECT_TRUE(group_.WaitUntilConverged());
}

TEST_F(ScrubTest, GroupWithThreeDamagedStoresKeepsThemAndCommits) {
  for (const uint16_t index : {0, 1, 2}) DamageStore(index);
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsFor(10s));
  const size_t term_count = group_.history.promoted_terms.size();
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsFor(20s));
  EXPECT_EQ(group_.history.promoted_terms.size(), term_count);
  EXPECT_EQ(group_.history.install_count, 0);

  // The damage of member 2 was transient.
  CHECK_OK(simulation::RemoveLatentDamage(GetFileSystem(2)));
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsFor(20s));
  EXPECT_TRUE(IsStoreIntact(0) && IsStoreIntact(1));
}

TEST_F(ScrubTest, RepairWaitsUntilItsCheckpointLeavesFreeSpace) {
  simulation::SimulatedDisk& disk = group_.GetNode(2).GetDisk();
  disk.SetAvailableSize(uint64_t{256} << 20);
  DamageStore(2);
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsFor(10s));
  EXPECT_EQ(group_.history.install_count, 0);

  disk.SetAvailableSize(uint64_t{257} << 20);
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsFor(20s));
  EXPECT_TRUE(IsStoreIntact(2));
}

TEST_F(ScrubTest, HandoverPassesOverAStandbyWithADamagedStore) {
  group_.GetNode(1).GetDisk().SetAvailableSize(0);
  DamageStore(1);
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsFor(10s));
  const size_t term_count = group_.history.promoted_terms.size();
  group_.GetMember(0)->GetLog()->TransferPrimary(std::nullopt);
  simulation_.RunFor(3s);
  EXPECT_EQ(group_.FindPrimary(), 2);
  EXPECT_EQ(group_.history.promoted_terms.size(), term_count + 1);
}

TEST_F(ScrubTest, ErasureWaitsForTheRepairOfADamagedStore) {
  group_.GetNode(1).GetDisk().SetAvailableSize(0);
  DamageStore(1);
  const auto is_erased_within = [&, index = group_.GetCommitIndex()](Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      if (!group_.GetMember(0)->GetLog()->EraseThrough(index)) return true;
      ExpectCommitsFor(100ms);
    }
    return false;
  };
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsFor(5s));
  EXPECT_FALSE(is_erased_within(10s));
  group_.GetNode(1).GetDisk().SetAvailableSize(uint64_t{1} << 30);
  EXPECT_TRUE(is_erased_within(60s));
}

TEST_F(ScrubTest, OneStandbyIsRepairedAtATime) {
  for (const uint16_t index : {1, 2}) {
    DamageStore(index);
    group_.GetNode(index).GetDisk().SetExtraFlushDelay(800ms);
  }
  bool have_repairs_overlapped = false;
  EXPECT_TRUE(simulation_.RunUntil(
      [&] {
        have_repairs_overlapped |= IsRecovering(1) && IsRecovering(2);
        return group_.history.install_count == 2;
      },
      100s));
  EXPECT_FALSE(have_repairs_overlapped);
}

TEST_F(ScrubTest, GroupSurvivesTheLossOfItsPrimaryDuringAnInstallation) {
  DamageStore(1);
  group_.GetNode(1).GetLoop().HangWorker(/*name=*/"", 20s);
  ASSERT_TRUE(simulation_.RunUntil([&] { return IsRecovering(1); }, 10s));
  group_.GetNode(0).Kill();
  EXPECT_TRUE(group_.Commit(100, 2s));
  EXPECT_EQ(group_.history.install_count, 0);
  CHECK_OK(group_.GetNode(0).Start());
  EXPECT_TRUE(group_.WaitUntilConverged(30s));
}

// The log has one segment, and the state machine has flushed nothing. The parameter tells whether
// the last frame is damaged, or the first.
class LogRepairTest : public ScrubTest, public testing::WithParamInterface<bool> {
 protected:
  LogRepairTest() : ScrubTest(ReplicationOptions()) {}
};

INSTANTIATE_TEST_SUITE_P(LastFrame, LogRepairTest, testing::Bool());

TEST_P(LogRepairTest, GroupRestartsAfterDamageToAllThreeLogs) {
  const Path path = "/data/log/000000000001.segment";
  for (auto& node : simulation_.GetNodes()) {
    const std::string contents = node.GetDisk().ReadFile(path);
    const std::string salt = contents.substr(kSegmentHeaderSize, sizeof(uint64_t));
    node.GetDisk().DamageFile(
        path, (GetParam() ? contents.rfind(salt) : kSegmentHeaderSize) + salt.size());
  }
  simulation_.RunFor(10s);
  for (auto& node : simulation_.GetNodes()) node.LosePower();
  for (auto& node : simulation_.GetNodes()) CHECK_OK(node.Start());
  EXPECT_TRUE(group_.Commit(1));
  EXPECT_TRUE(group_.WaitUntilConverged());
}

TEST_F(ScrubTest, DamagedStateFileIsRewritten) {
  simulation::SimulatedDisk& disk = group_.GetNode(1).GetDisk();
  const std::string contents = disk.ReadFile("/data/log/state");
  disk.DamageFile("/data/log/state", 10);
  simulation_.RunFor(5s);
  EXPECT_EQ(disk.ReadFile("/data/log/state"), contents);
}

}  // namespace
}  // namespace snapshard::replication
