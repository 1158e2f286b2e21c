#include <gtest/gtest.h>

#include "replication/log_format.h"
#include "simulation/environment/seeds.h"
#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

// A group whose members hold their whole log, as for a slot.
class HeldGroup : public TestGroup {
 public:
  explicit HeldGroup(uint64_t seed = 1) : TestGroup({.seed = seed}, BuildOptions()) {
    for (uint16_t member = 0; member < kMemberCount; ++member) HoldLog(member);
    CHECK(Commit(400) && WaitUntilConverged());
    simulation.RunFor(1s);
  }

  void StartMember(uint16_t member) {
    CHECK_OK(GetNode(member).Start());
    HoldLog(member);
  }

  void RestartAllMembers() {
    for (auto& node : simulation.GetNodes()) node.LosePower();
    for (uint16_t member = 0; member < kMemberCount; ++member) StartMember(member);
    CHECK(Commit(1) && WaitUntilConverged());
  }

  static Path GetSegmentPath(uint64_t number) {
    return fmt::format("/data/log/{:012}.segment", number);
  }

  std::vector<Path> ListSegments(uint16_t member) const {
    std::vector<Path> paths = GetNode(member).GetDisk().ListFiles();
    std::erase_if(paths, [](const Path& path) { return path.extension() != ".segment"; });
    return paths;
  }

  // Damages the payload of the entry at `index`.
  void DamageEntry(uint16_t member, LogIndex index) {
    if (!payloads_.contains(index))
      payloads_[index] = GetLog(member).PrepareRead(index, index, 1)()->front().payload;
    simulation::SimulatedDisk& disk = GetNode(member).GetDisk();
    for (const Path& path : ListSegments(member)) {
      const size_t offset = disk.ReadFile(path).find(payloads_[index]);
      if (offset != std::string::npos) return disk.DamageFile(path, offset);
    }
    Panic("the entry is in no segment");
  }

  // Returns the first index from which the member's log has the group's history, or 0.
  LogIndex FindFirstIntactIndex(uint16_t member) {
    const LogBounds bounds = GetLog(member).GetBounds();
    for (LogIndex index = bounds.base_index; index < bounds.committed_index;) {
      const auto entries = GetLog(member).PrepareRead(index + 1, UINT64_MAX, 1)();
      if (!entries.IsOk()) return 0;
      for (const LogEntry& entry : *entries) {
        CHECK_EQ(ComputeChecksum(entry.payload, history.state_hashes.at(index)),
                 history.state_hashes.at(index + 1));
        ++index;
      }
    }
    return bounds.base_index + 1;
  }

  void ExpectLogsFrom(LogIndex expected_index) {
    for (uint16_t member = 0; member < kMemberCount; ++member)
      EXPECT_EQ(FindFirstIntactIndex(member), expected_index) << "member " << member;
  }

  ReplicatedLog& GetLog(uint16_t member) const { return *GetMember(member)->GetLog(); }

 private:
  static ReplicationOptions BuildOptions() {
    ReplicationOptions options = GetSmallOptions();
    options.scrub.interval = 4s;
    return options;
  }

  void HoldLog(uint16_t member) { GetLog(member).HoldEntries(LogHolder::kSlots, 1, UINT64_MAX); }

  std::map<LogIndex, std::string> payloads_;
};

TEST(SegmentRepairTest, MergesThreeLogsWithDamageInOneExtent) {
  HeldGroup group;
  for (uint16_t member = 0; member < kMemberCount; ++member)
    group.DamageEntry(member, 100 + member);
  group.simulation.RunFor(10s);
  group.ExpectLogsFrom(1);
  group.RestartAllMembers();
  group.ExpectLogsFrom(1);
}

TEST(SegmentRepairTest, RepairsWhatAReaderFindsBeforeTheNextScrub) {
  HeldGroup group;
  group.RestartAllMembers();  // The next pass is at least 2 s away.
  group.DamageEntry(0, 100);
  EXPECT_EQ(group.FindFirstIntactIndex(0), 0);
  group.simulation.RunFor(1s);
  group.ExpectLogsFrom(1);
}

TEST(SegmentRepairTest, WaitsForDiskSpace) {
  HeldGroup group;
  group.DamageEntry(1, 100);
  group.GetNode(1).GetDisk().SetFull(true);
  group.simulation.RunFor(10s);
  ASSERT_TRUE(group.GetNode(1).IsRunning());
  group.GetNode(1).GetDisk().SetFull(false);
  group.simulation.RunFor(15s);
  group.ExpectLogsFrom(1);
}

TEST(SegmentRepairTest, RestoresTheEntriesThatAStartSkips) {
  HeldGroup group;
  group.DamageEntry(0, 3);
  group.DamageEntry(1, 50);
  group.DamageEntry(2, 150);
  group.GetNode(0).GetDisk().DamageFile(group.GetSegmentPath(1), kSegmentHeaderSize + 10);
  group.GetNode(1).GetDisk().RemoveFile(group.GetSegmentPath(4));
  group.RestartAllMembers();
  group.simulation.RunFor(2s);
  group.ExpectLogsFrom(1);
  group.RestartAllMembers();
  group.ExpectLogsFrom(1);
}

TEST(SegmentRepairTest, ReplacesTheRemovedSegmentsOfARunningMember) {
  HeldGroup group;
  for (const Path& path : group.ListSegments(1)) {
    if (group.GetNode(1).GetDisk().ReadFile(path)[kSegmentHeaderSize] != '\0')
      group.GetNode(1).GetDisk().RemoveFile(path);
  }
  group.simulation.RunFor(10s);
  ASSERT_TRUE(group.Commit(5));
  group.RestartAllMembers();
  group.ExpectLogsFrom(1);
}

TEST(SegmentRepairTest, KeepsAHeldLogUntilEveryPeerHasAnswered) {
  HeldGroup group;
  group.DamageEntry(0, 100);
  group.DamageEntry(1, 100);
  group.GetNode(2).Kill();
  group.simulation.RunFor(60s);
  EXPECT_EQ(group.GetLog(0).GetBounds().base_index, 0);
  group.StartMember(2);
  group.simulation.RunFor(30s);
  group.ExpectLogsFrom(1);
}

TEST(SegmentRepairTest, DiscardsOnlyThroughAnEntryThatNoMemberHas) {
  HeldGroup group;
  for (uint16_t member = 0; member < kMemberCount; ++member) group.DamageEntry(member, 100);
  group.simulation.RunFor(15s);
  group.ExpectLogsFrom(101);
  group.RestartAllMembers();
  group.ExpectLogsFrom(101);
}

// The state that the repair of earlier releases has left behind.
TEST(SegmentRepairTest, StartsWithoutTheHeaderAndTheFirstFrameOfItsLastSegment) {
  TestGroup group({}, {.flush_request_size = 1});
  ASSERT_TRUE(group.Commit(50) && group.WaitUntilConverged());
  group.simulation.RunFor(1s);
  ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
  for (auto& node : group.simulation.GetNodes()) {
    node.Kill();
    for (const uint64_t offset : {uint64_t{10}, kSegmentHeaderSize})
      node.GetDisk().DamageFile(HeldGroup::GetSegmentPath(1), offset);
  }
  for (auto& node : group.simulation.GetNodes()) CHECK_OK(node.Start());
  EXPECT_TRUE(group.Commit(1) && group.WaitUntilConverged());
}

// Isolated primaries leave overwritten entries in the segments, and power losses interrupt repairs.
void RunRandomRepairs(uint64_t seed) {
  HeldGroup group(seed);
  simulation::Random& random = group.simulation.GetRandom();
  for (int round = 0; round < 4; ++round) {
    group.simulation.Isolate(group.GetNode(*group.FindPrimary()));
    for (uint64_t count = random.GenerateBelow(30); count > 0; --count) {
      group.Propose(1000);
      group.simulation.RunFor(5ms);
    }
    ASSERT_TRUE(group.Commit(5));
    group.simulation.HealNetwork();
    ASSERT_TRUE(group.Commit(20) && group.WaitUntilConverged());
  }
  for (int round = 0; round < 6; ++round) {
    const uint16_t member = random.GenerateBelow(kMemberCount);
    simulation::SimulatedNode& node = group.GetNode(member);
    for (int count = 0; count < 3; ++count) {
      const std::vector<Path> paths = group.ListSegments(member);
      const Path& path = random.Choose(paths);
      node.GetDisk().DamageFile(path, random.GenerateBelow(node.GetDisk().ReadFile(path).size()));
    }
    for (uint64_t count = random.GenerateBelow(3); count > 0; --count) {
      node.GetDisk().ScheduleCrash(random.GenerateBelow(20), [&node] { node.LosePower(); });
      std::ignore = group.simulation.RunUntil([&] { return !node.IsRunning(); }, 5s);
      node.GetDisk().CancelCrash();
      node.LosePower();
      group.StartMember(member);
    }
    ASSERT_TRUE(group.Commit(10));
    group.simulation.RunFor(20s);
    ASSERT_TRUE(group.WaitUntilConverged());
    if (group.history.install_count > 0) {
      // A member that has been seeded has no entry before its checkpoint.
      EXPECT_GT(group.FindFirstIntactIndex(member), 0);
      EXPECT_EQ(group.FindFirstIntactIndex((member + 1) % kMemberCount), 1);
      EXPECT_EQ(group.FindFirstIntactIndex((member + 2) % kMemberCount), 1);
      return;
    }
    group.ExpectLogsFrom(1);
  }
}

// In this run, a start replays frames that the previous one has skipped, and whose numbers a repair
// has reused.
TEST(SegmentRepairTest, KeepsTheLogBeforeReusedFrameNumbers) { RunRandomRepairs(1905); }

TEST(SegmentRepairTest, KeepsEveryHeldEntryUnderRandomDamage) {
  simulation::ForEachSeed(30, [](uint64_t seed) {
    SCOPED_TRACE(seed);
    RunRandomRepairs(seed);
  });
}

}  // namespace
}  // namespace snapshard::replication
