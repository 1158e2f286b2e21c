// Times are simulated, so the bounds here do not depend on the machine.

#include <gtest/gtest.h>

#include "replication/log_format.h"
#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using simulation::SimulatedNode;
using std::chrono::milliseconds;
using std::chrono::seconds;

class ReplicatedLogTest : public testing::Test {
 protected:
  ReplicatedLogTest() { CHECK(group_.Commit(20) && group_.WaitUntilConverged()); }

  std::vector<Path> ListSegments(uint16_t member) {
    std::vector<Path> paths = group_.GetNode(member).GetDisk().ListFiles();
    std::erase_if(paths, [](const Path& path) { return path.extension() != ".segment"; });
    return paths;
  }

  void StartAll() {
    for (uint16_t index = 0; index < kMemberCount; ++index) CHECK_OK(group_.GetNode(index).Start());
  }

  void KillAll() {
    for (SimulatedNode& node : group_.simulation.GetNodes()) node.Kill();
  }

  std::vector<std::string> ReadSegments(uint16_t member) {
    std::vector<std::string> contents;
    for (const Path& path : ListSegments(member)) {
      contents.push_back(group_.GetNode(member).GetDisk().ReadFile(path));
    }
    return contents;
  }

  // Requires: no segment has been recycled.
  Path FindLastUsedSegment(uint16_t member) {
    std::vector<Path> paths = ListSegments(member);
    std::erase_if(paths, [&](const Path& path) {
      return group_.GetNode(member).GetDisk().ReadFile(path)[kSegmentHeaderSize] == '\0';
    });
    return paths.back();
  }

  void ExpectStopWithUnchangedSegments() {
    const std::vector<std::string> expected_contents = ReadSegments(0);
    StartAll();
    EXPECT_FALSE(group_.Commit(1, seconds(10)));
    EXPECT_TRUE(group_.GetNode(0).GetStopReason().HasCode(sql_state::kDataCorrupted));
    KillAll();
    EXPECT_TRUE(ReadSegments(0) == expected_contents);
  }

  TestGroup group_;
};

TEST(FailoverTest, ResumesWritesWithinTheBound) {
  const struct {
    std::string_view name;
    void (*inject)(TestGroup&, SimulatedNode&);
    Duration bound;
  } kTestCases[] = {
      {"killed", [](TestGroup&, SimulatedNode& node) { node.Kill(); }, milliseconds(300)},
      {"power loss", [](TestGroup&, SimulatedNode& node) { node.LosePower(); }, milliseconds(1700)},
      {"paused", [](TestGroup&, SimulatedNode& node) { node.Pause(); }, milliseconds(1700)},
      {"isolated", [](TestGroup& group, SimulatedNode& node) { group.simulation.Isolate(node); },
       milliseconds(1700)},
      {"hung flush",
       [](TestGroup&, SimulatedNode& node) { node.GetDisk().HangFlushes(seconds(60)); },
       milliseconds(1700)},
      {"failed flush",
       [](TestGroup&, SimulatedNode& node) { node.GetDisk().SetFlushesFailing(true); },
       milliseconds(300)},
      {"handover",
       [](TestGroup& group, SimulatedNode&) { group.GetMember(0)->GetLog()->TransferPrimary(2); },
       milliseconds(50)},
  };
  for (const auto& test_case : kTestCases) {
    for (uint64_t seed = 1; seed <= 30; ++seed) {
      SCOPED_TRACE(fmt::format("{}, seed {}", test_case.name, seed));
      TestGroup group({.seed = seed});
      ASSERT_TRUE(group.Commit(20) && group.WaitUntilConverged());
      ASSERT_EQ(group.FindPrimary(), 0);
      test_case.inject(group, group.GetNode(0));
      const Duration deadline = group.simulation.GetTime() + test_case.bound;
      while (group.history.promoted_terms.size() < 2 &&
             group.Commit(1, deadline - group.simulation.GetTime())) {
      }
      EXPECT_TRUE(group.Commit(1, deadline - group.simulation.GetTime()));
      EXPECT_EQ(group.history.promoted_terms.size(), 2);
    }
  }
}

TEST_F(ReplicatedLogTest, KeepsItsPrimaryWhenTheWholeMachineStalls) {
  for (SimulatedNode& node : group_.simulation.GetNodes()) node.Pause();
  group_.simulation.RunFor(seconds(5));
  for (SimulatedNode& node : group_.simulation.GetNodes()) node.Resume();
  group_.simulation.RunFor(seconds(5));
  EXPECT_EQ(group_.history.promoted_terms.size(), 1);
}

TEST_F(ReplicatedLogTest, KeepsItsPrimaryWhenAllDisksHang) {
  for (SimulatedNode& node : group_.simulation.GetNodes()) node.GetDisk().HangFlushes(seconds(5));
  EXPECT_TRUE(group_.Commit(10));
  EXPECT_EQ(group_.history.promoted_terms.size(), 1);
}

TEST(SlowDiskTest, PrimaryHandsOverOnlyIfAStandbyIsMuchFaster) {
  const struct {
    std::array<int, kMemberCount> flush_delays_ms;
    uint16_t expected_primary;
  } kTestCases[] = {
      {{700, 0, 0}, 1}, {{100, 100, 0}, 2}, {{20, 0, 0}, 0}, {{300, 300, 300}, 0}, {{0, 700, 0}, 0},
  };
  for (const auto& [flush_delays_ms, expected_primary] : kTestCases) {
    TestGroup group({}, {});
    ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      group.GetNode(index).GetDisk().SetExtraFlushDelay(milliseconds(flush_delays_ms[index]));
    }
    const Duration end_time = group.simulation.GetTime() + seconds(3);
    while (group.simulation.GetTime() < end_time) ASSERT_TRUE(group.Commit(1));
    EXPECT_EQ(group.FindPrimary(), expected_primary) << "primary's delay " << flush_delays_ms[0];
  }
}

TEST(SlowDiskTest, ElectsAPrimaryAtAnyFlushTime) {
  for (const int flush_delay_ms : {400, 1000, 3000}) {
    TestGroup group({}, {});
    ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
    const milliseconds flush_delay(flush_delay_ms);
    for (SimulatedNode& node : group.simulation.GetNodes()) {
      node.GetDisk().SetExtraFlushDelay(flush_delay);
    }
    group.GetNode(0).Kill();
    EXPECT_TRUE(group.Commit(1, seconds(1) + 8 * flush_delay)) << flush_delay_ms;
  }
}

TEST_F(ReplicatedLogTest, ElectsAPrimaryWithARestartedMemberThatAloneReachesBothPeers) {
  group_.simulation.Partition(group_.GetNode(0), group_.GetNode(1));
  ASSERT_TRUE(group_.Commit(20));
  group_.GetNode(2).Kill();
  group_.Propose();  // Member 0 then votes for no other log.
  group_.simulation.RunFor(seconds(3));
  StartAll();
  EXPECT_TRUE(group_.Commit(5, seconds(5)));
}

TEST(SlowDiskTest, PrimaryHandsOverIfItsDiskStallsMostOfTheTime) {
  for (const auto& [period, expected_primary] :
       {std::pair(milliseconds(520), 1), std::pair(milliseconds(2000), 0)}) {
    TestGroup group({}, {});
    ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
    for (int stall_count = 0; stall_count < 6; ++stall_count) {
      group.GetNode(0).GetDisk().HangFlushes(milliseconds(500));
      const Duration end_time = group.simulation.GetTime() + period;
      while (group.simulation.GetTime() < end_time) ASSERT_TRUE(group.Commit(1));
    }
    EXPECT_EQ(group.FindPrimary(), expected_primary) << "period " << period.count();
  }
}

TEST_F(ReplicatedLogTest, MemberZeroWinsAfterTheWholeGroupLosesPower) {
  group_.GetMember(0)->GetLog()->TransferPrimary(2);
  ASSERT_TRUE(group_.Commit(20) && group_.WaitUntilConverged());
  ASSERT_EQ(group_.FindPrimary(), 2);
  group_.simulation.RunFor(seconds(1));
  for (SimulatedNode& node : group_.simulation.GetNodes()) node.LosePower();
  StartAll();
  ASSERT_TRUE(group_.WaitUntilConverged(seconds(1)));
  EXPECT_EQ(group_.FindPrimary(), 0);
}

TEST_F(ReplicatedLogTest, WaitsForTheThirdMemberAfterASecondOneRestarts) {
  group_.GetNode(2).Kill();
  group_.GetNode(1).Kill();
  CHECK_OK(group_.GetNode(1).Start());
  EXPECT_FALSE(group_.Commit(1, seconds(10)));
  EXPECT_EQ(group_.GetState(1), MemberState::kRecovering);
  StartAll();
  EXPECT_TRUE(group_.Commit(1));
}

TEST_F(ReplicatedLogTest, TruncatesAndRecyclesSegments) {
  ASSERT_TRUE(group_.Commit(5000, seconds(60)));
  group_.simulation.RunFor(seconds(5));
  for (uint16_t index = 0; index < kMemberCount; ++index) EXPECT_LE(ListSegments(index).size(), 6);
  EXPECT_EQ(group_.history.install_count, 0);
}

TEST_F(ReplicatedLogTest, CatchesUpFromTheDiskWithinTheRetainedSize) {
  group_.GetNode(2).Kill();
  ASSERT_TRUE(group_.Commit(300));
  group_.simulation.RunFor(seconds(5));
  StartAll();
  EXPECT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(group_.history.install_count, 0);
}

TEST_F(ReplicatedLogTest, SeedsAMemberBeyondTheRetainedSizeWhileServing) {
  group_.GetNode(2).Kill();
  ASSERT_TRUE(group_.Commit(3000, seconds(60)));
  EXPECT_LE(ListSegments(0).size(), 25);
  StartAll();
  ASSERT_TRUE(group_.Commit(200, seconds(2)));
  EXPECT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(group_.history.install_count, 1);
  EXPECT_EQ(group_.history.promoted_terms.size(), 1);
  group_.simulation.RunFor(seconds(1));
  for (SimulatedNode& node : group_.simulation.GetNodes()) {
    EXPECT_TRUE(node.GetDisk().ListFiles("/data/transfers").empty());
  }
}

TEST_F(ReplicatedLogTest, ReplicatesAnEntryThatIsLargerThanASegment) {
  group_.Propose(100'000);
  ASSERT_TRUE(group_.Commit(5));
  for (SimulatedNode& node : group_.simulation.GetNodes()) node.LosePower();
  StartAll();
  EXPECT_TRUE(group_.Commit(5) && group_.WaitUntilConverged());
}

TEST_F(ReplicatedLogTest, RepairsDamageAtAnyOffsetFromThePeers) {
  SimulatedNode& node = group_.GetNode(1);
  const simulation::SimulatedDisk::Image image = node.GetDisk().CreateImage();
  for (const Path& path : node.GetDisk().ListFiles("/data/log")) {
    node.GetDisk().RestoreImage(image);
    const size_t size = node.GetDisk().ReadFile(path).size();
    for (size_t offset = 0; offset < size; offset += 13) {
      node.Kill();
      node.GetDisk().RestoreImage(image);
      node.GetDisk().DamageFile(path, offset);
      CHECK_OK(node.Start());
      ASSERT_TRUE(group_.WaitUntilConverged()) << path << " at offset " << offset;
    }
  }
}

TEST_F(ReplicatedLogTest, ElectsNobodyWhenEveryCopyOfACommittedEntryIsDamaged) {
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    group_.GetNode(index).Kill();
    group_.GetNode(index).GetDisk().DamageFile(ListSegments(index).front(),
                                               kSegmentHeaderSize + 200);
  }
  for (int start_count = 0; start_count < 2; ++start_count) {
    StartAll();
    EXPECT_FALSE(group_.Commit(1, seconds(10)));
    EXPECT_EQ(group_.FindPrimary(), std::nullopt);
    for (SimulatedNode& node : group_.simulation.GetNodes()) node.Kill();
  }
}

TEST_F(ReplicatedLogTest, ReadsASegmentWhoseHeaderIsDamagedOnEveryMember) {
  KillAll();
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    for (const Path& path : ListSegments(index))
      group_.GetNode(index).GetDisk().DamageFile(path, 10);
  }
  StartAll();
  EXPECT_TRUE(group_.Commit(5) && group_.WaitUntilConverged());
}

TEST_F(ReplicatedLogTest, StopsIfTheLastSegmentIsUnreadableOnEveryMember) {
  KillAll();
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    const Path path = FindLastUsedSegment(index);
    group_.GetNode(index).GetDisk().DamageFile(path, 10);
    group_.GetNode(index).GetDisk().DamageFile(path, kSegmentHeaderSize + 10);
  }
  ExpectStopWithUnchangedSegments();
  ExpectStopWithUnchangedSegments();
}

TEST_F(ReplicatedLogTest, LastCopySurvivesDamageToAFrameThatItsStateContains) {
  group_.GetNode(2).Kill();  // The others retain the whole log for it.
  ASSERT_TRUE(group_.Commit(300));
  KillAll();
  group_.GetNode(0).GetDisk().DamageFile(ListSegments(0)[1], kSegmentHeaderSize + 200);
  group_.GetNode(1).GetDisk().Erase();
  group_.GetNode(2).GetDisk().Erase();
  for (int start_count = 0; start_count < 2; ++start_count) {
    StartAll();
    ASSERT_TRUE(group_.Commit(5) && group_.WaitUntilConverged());
    KillAll();
  }
}

// No frame records the commit of the last entry, and only the members without a state have it.
TEST_F(ReplicatedLogTest, KeepsItsLogUntilAnUnreadableStateReturns) {
  ASSERT_TRUE(group_.Commit(300) && group_.WaitUntilConverged());
  group_.simulation.RunFor(seconds(2));
  group_.GetNode(2).Kill();
  group_.Propose();
  group_.simulation.RunFor(milliseconds(100));
  KillAll();
  const simulation::SimulatedDisk::Image image = group_.GetNode(0).GetDisk().CreateImage();
  group_.GetNode(0).GetDisk().RemoveFile("/data/hash");
  group_.GetNode(1).GetDisk().RemoveFile("/data/hash");
  ExpectStopWithUnchangedSegments();
  group_.GetNode(0).GetDisk().RestoreImage(image);
  StartAll();
  EXPECT_TRUE(group_.Commit(5) && group_.WaitUntilConverged());
}

TEST_F(ReplicatedLogTest, UncommittedEntryDoesNotStopAGroupWithTwoLostStates) {
  ASSERT_TRUE(group_.Commit(300) && group_.WaitUntilConverged());
  group_.simulation.RunFor(seconds(2));
  group_.simulation.Isolate(group_.GetNode(0));
  group_.Propose();
  group_.simulation.RunFor(milliseconds(100));
  KillAll();
  group_.simulation.HealNetwork();
  group_.GetNode(0).GetDisk().RemoveFile("/data/hash");
  group_.GetNode(1).GetDisk().RemoveFile("/data/hash");
  StartAll();
  EXPECT_TRUE(group_.Commit(5) && group_.WaitUntilConverged());
}

TEST_F(ReplicatedLogTest, StopsIfACheckpointHasAnotherIndexThanItsSenderReports) {
  group_.GetNode(2).Kill();
  ASSERT_TRUE(group_.Commit(3000, seconds(60)));
  group_.history.are_checkpoints_outdated = true;
  StartAll();
  group_.simulation.RunFor(seconds(5));
  EXPECT_TRUE(group_.GetNode(2).GetStopReason().HasCode(sql_state::kDataCorrupted));
  group_.history.are_checkpoints_outdated = false;
  StartAll();
  EXPECT_TRUE(group_.WaitUntilConverged());
}

TEST_F(ReplicatedLogTest, StopsWhenItReadsADamagedEntryForAPeer) {
  group_.GetNode(2).Kill();
  group_.GetNode(2).GetDisk().Erase();
  group_.GetNode(0).GetDisk().DamageFile(ListSegments(0).front(), kSegmentHeaderSize + 200);
  StartAll();
  group_.simulation.RunFor(seconds(1));
  EXPECT_TRUE(group_.GetNode(0).GetStopReason().HasCode(sql_state::kDataCorrupted));
}

TEST(FailedFlushTest, StopsTheMemberAndLeavesNoHoleInItsLog) {
  TestGroup group({}, {});
  ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
  SimulatedNode& node = group.GetNode(1);
  node.GetDisk().SetFlushesFailing(true);
  ASSERT_TRUE(group.Commit(5));
  ASSERT_TRUE(node.GetStopReason().HasCode(sql_state::kIoError));

  // The frame is readable now, but reaches the disk only if it is written again.
  node.GetDisk().SetFlushesFailing(false);
  CHECK_OK(node.Start());
  ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
  const LogIndex commit_index = group.GetCommitIndex();
  ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
  for (SimulatedNode& member : group.simulation.GetNodes()) member.LosePower();
  CHECK_OK(node.Start());
  group.simulation.RunFor(seconds(1));
  EXPECT_GE(group.GetMember(1)->GetAppliedIndex(), commit_index);
}

TEST_F(ReplicatedLogTest, SendsNoMessageOfATermThatIsNotDurable) {
  Term highest_term = 0;
  group_.simulation.GetNetwork().SetObserver([&](const simulation::ObservedMessage& message) {
    highest_term = std::max(highest_term, Decode<Message>(message.bytes)->term);
  });
  for (SimulatedNode& node : group_.simulation.GetNodes()) node.GetDisk().HangFlushes(seconds(1));
  group_.GetNode(0).Kill();
  group_.simulation.RunFor(milliseconds(900));
  EXPECT_EQ(highest_term, 1);
  EXPECT_TRUE(group_.Commit(1));
  EXPECT_GT(highest_term, 1);
}

TEST_F(ReplicatedLogTest, StandbyAcknowledgesWhenItsBacklogEndsWithoutAwaitingAHeartbeat) {
  group_.GetNode(2).Kill();
  for (int attempt = 0; attempt < 5; ++attempt) {
    group_.simulation.RunFor(milliseconds(100));
    const LogIndex commit_index = group_.GetCommitIndex();
    group_.GetMember(1)->SetBacklogged(true);
    group_.Propose();
    group_.simulation.RunFor(milliseconds(30));
    EXPECT_EQ(group_.GetCommitIndex(), commit_index);
    group_.GetMember(1)->SetBacklogged(false);
    group_.simulation.RunFor(milliseconds(10));
    EXPECT_EQ(group_.GetCommitIndex(), commit_index + 1);
  }
}

TEST_F(ReplicatedLogTest, StopsWhenTheDiskIsFull) {
  group_.GetNode(1).GetDisk().SetFull(true);
  ASSERT_TRUE(group_.Commit(200));
  EXPECT_TRUE(group_.GetNode(1).GetStopReason().HasCode(sql_state::kDiskFull));
}

TEST_F(ReplicatedLogTest, ReplacementMakesTheOldMachineStop) {
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    SimulatedNode& old_node = group_.GetNode(index);
    group_.deployment.ReplaceMember(old_node.GetId());
    ASSERT_TRUE(group_.simulation.RunUntil([&] { return !old_node.IsRunning(); }, seconds(10)));
    EXPECT_TRUE(old_node.GetStopReason().HasCode(sql_state::kConfigFileError));
    ASSERT_TRUE(group_.Commit(5) && group_.WaitUntilConverged());
  }
}

TEST_F(ReplicatedLogTest, RefusesTheFilesOfAnotherNodeOrCluster) {
  TestGroup other_cluster({.cluster_id = 2});
  for (SimulatedNode* source : {&group_.GetNode(2), &other_cluster.GetNode(1)}) {
    group_.GetNode(1).Kill();
    group_.GetNode(1).GetDisk().RestoreImage(source->GetDisk().CreateImage());
    EXPECT_TRUE(group_.GetNode(1).Start().HasCode(sql_state::kConfigFileError));
  }
}

TEST(FoundingTest, ThreeEmptyDisksDoNotBecomeANewGroup) {
  TestGroup group({}, {.is_founding_member = false});
  EXPECT_FALSE(group.Commit(1, seconds(10)));
}

}  // namespace
}  // namespace snapshard::replication
