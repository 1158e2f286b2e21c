// Primaries leave a degraded machine, and return to member 0 without flapping. Times are simulated.

#include "replication/primary_placement.h"

#include <gtest/gtest.h>

#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;

constexpr Duration kStepDuration = 10ms;
// Includes the windows for which a slow one is remembered.
constexpr Duration kMaxReturnDelay = kMinReturnDelay + kMaxReturnJitter + 10s;
constexpr PlacementOptions kPlacementOptions{.leaves_degraded_member = true,
                                             .returns_to_first_member = true};

class PlacementGroup : public TestGroup {
 public:
  // Called once per kStepDuration. Its effect ends by itself.
  using Fault = void (*)(TestGroup&, SimulatedNode&);

  explicit PlacementGroup(uint64_t seed = 1)
      : TestGroup({.seed = seed}, {.second_standby_wait = 50ms,
                                   .placement = kPlacementOptions,
                                   .initial_segment_size = 16384,
                                   .max_segment_size = 16384,
                                   .flush_request_size = 65536}) {
    CHECK(Commit(20) && WaitUntilConverged());
  }

  void RunLoad(Duration duration, Fault fault = nullptr,
               const std::vector<uint16_t>& members = {}) {
    for (const Duration end_time = simulation.GetTime() + duration;
         simulation.GetTime() < end_time;) {
      Propose();
      for (const uint16_t index : members) fault(*this, GetNode(index));
      simulation.RunFor(kStepDuration);
    }
  }

  size_t CountTerms() const { return history.promoted_terms.size(); }
};

void DelayFlushes(TestGroup& group, SimulatedNode& node) {
  node.GetDisk().SetExtraFlushDelay(15ms);
  group.simulation.Schedule(kStepDuration - 1ns, [&] { node.GetDisk().SetExtraFlushDelay({}); });
}

void DelayPackets(TestGroup& group, SimulatedNode& node) {
  node.GetHost().extra_delay = 30ms;
  group.simulation.Schedule(kStepDuration - 1ns, [&] { node.GetHost().extra_delay = {}; });
}

// On a busy connection, a lost packet is retransmitted after a round trip.
void RetransmitPackets(TestGroup& group, SimulatedNode& node) {
  node.GetHost().loss_ppm = 50'000;
  group.simulation.Schedule(kStepDuration - 1ns, [&] { node.GetHost().loss_ppm = 0; });
}

// A lost packet, and those behind it on its link, wait for TCP's minimum retransmission timeout.
void LosePackets(TestGroup& group, SimulatedNode& node) {
  RetransmitPackets(group, node);
  if (group.simulation.GetRandom().IsOneIn(20)) node.GetHost().extra_delay = 200ms;
  group.simulation.Schedule(kStepDuration - 1ns, [&] { node.GetHost().extra_delay = {}; });
}

// The process runs for 10 ms of every 50.
void StarveCpu(TestGroup& group, SimulatedNode& node) {
  if (group.simulation.GetTime() / kStepDuration % 5 != 0) return;
  node.Pause();
  group.simulation.Schedule(4 * kStepDuration - 1ns, [&] { node.Resume(); });
}

struct NamedFault {
  std::string_view name;
  PlacementGroup::Fault inject;
};

class DegradationTest : public testing::TestWithParam<NamedFault> {};

TEST_P(DegradationTest, PrimaryLeavesAndReturnsOnlyAfterTheFault) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    PlacementGroup group(seed);
    group.RunLoad(10s, GetParam().inject, {0});
    EXPECT_EQ(group.CountTerms(), 2);
    group.RunLoad(2 * kMaxReturnDelay, GetParam().inject, {0});
    EXPECT_EQ(group.CountTerms(), 2);
    group.RunLoad(kMaxReturnDelay);
    EXPECT_EQ(group.FindPrimary(), 0);
    EXPECT_EQ(group.CountTerms(), 3);
  }
}

TEST_P(DegradationTest, PrimaryStaysUnlessOnlyItIsDegradedForLong) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    PlacementGroup group(seed);
    group.RunLoad(2s, GetParam().inject, {0});
    group.RunLoad(10s);
    group.RunLoad(30s, GetParam().inject, {1});
    group.RunLoad(30s, GetParam().inject, {0, 1, 2});
    EXPECT_EQ(group.CountTerms(), 1) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(AllFaults, DegradationTest,
                         testing::Values(NamedFault{"SlowDisk", DelayFlushes},
                                         NamedFault{"Delay", DelayPackets},
                                         NamedFault{"Loss", LosePackets},
                                         NamedFault{"FastRetransmission", RetransmitPackets},
                                         NamedFault{"StarvedCpu", StarveCpu}),
                         [](const auto& info) { return std::string(info.param.name); });

TEST(SuccessorTest, TheOptionsChooseBetweenTwoCurrentStandbys) {
  for (const bool prefers_last_member : {false, true}) {
    for (const bool is_killed : {false, true}) {
      TestGroup group({}, {.placement = {.prefers_last_member = prefers_last_member},
                           .initial_segment_size = 16384});
      ASSERT_TRUE(group.Commit(5) && group.WaitUntilConverged());
      if (is_killed) {
        group.GetNode(0).Kill();
      } else {
        group.GetMember(0)->GetLog()->TransferPrimary(std::nullopt);
      }
      group.simulation.RunFor(1s);
      EXPECT_EQ(group.FindPrimary(), prefers_last_member ? 2 : 1);
    }
  }
}

TEST(ReturnTest, RoleReturnsOnceTheRestartedMemberHasStayedHealthy) {
  PlacementGroup group;
  group.GetNode(0).Kill();
  group.RunLoad(2 * kMaxReturnDelay);
  CHECK_OK(group.GetNode(0).Start());
  group.simulation.RunFor(kMinReturnDelay - 2s);
  EXPECT_EQ(group.CountTerms(), 2);
  group.simulation.RunFor(kMaxReturnDelay - kMinReturnDelay);
  EXPECT_EQ(group.FindPrimary(), 0);
}

TEST(ReturnTest, MemberThatFailsAsThePrimaryGetsTheRoleEverLessOften) {
  PlacementGroup group;
  int return_count = -1;
  while (group.simulation.RunUntil([&] { return group.FindPrimary() == 0; },
                                   30min - group.simulation.GetTime())) {
    ++return_count;
    group.RunLoad(1s);
    group.GetNode(0).Kill();
    group.RunLoad(1s);
    CHECK_OK(group.GetNode(0).Start());
  }
  EXPECT_EQ(return_count, 5);  // After 0.5, 1, 2, 4 and 8 minutes.
}

TEST(ReturnTest, OperatorsChoiceHoldsUntilTheNextFailover) {
  PlacementGroup group;
  group.GetMember(0)->GetLog()->AssignPrimary(2);
  group.RunLoad(2 * kMaxReturnDelay);
  EXPECT_EQ(group.FindPrimary(), 2);
  group.GetMember(2)->GetLog()->TransferPrimary(1);
  group.RunLoad(kMaxReturnDelay);
  EXPECT_EQ(group.FindPrimary(), 0);
}

TEST(HandoverChainTest, DegradationThatFollowsTheRoleCausesEverFewerHandovers) {
  PlacementGroup group;
  for (int second = 0; second < 600; ++second) {
    group.RunLoad(1s, DelayFlushes, {group.FindPrimary().value_or(0)});
  }
  EXPECT_LE(group.CountTerms(), 8);
}

TEST(HandoverChainTest, SeparateFaultsEachMoveThePrimaryAtOnce) {
  PlacementGroup group;
  for (size_t fault_count = 1; fault_count <= 4; ++fault_count) {
    const size_t term_count = group.CountTerms();
    group.RunLoad(4s, DelayFlushes, {*group.FindPrimary()});
    EXPECT_EQ(group.CountTerms(), term_count + 1);
    group.RunLoad(27s);
  }
}

TEST(DegradedStandbyTest, AcknowledgementsStopWaitingForIt) {
  PlacementGroup group;
  const ReplicatedLog& log = *group.GetMember(0)->GetLog();
  // The flushes end within second_standby_wait, so their lag alone excludes nobody.
  group.RunLoad(1s, DelayFlushes, {1});
  EXPECT_LT(log.GetSynchronousIndex(), group.GetCommitIndex());
  group.RunLoad(4s, DelayFlushes, {1});
  EXPECT_EQ(log.GetSynchronousIndex(), group.GetCommitIndex());
  group.RunLoad(5s);
  group.GetNode(1).Pause();
  group.RunLoad(20ms);
  EXPECT_LT(log.GetSynchronousIndex(), group.GetCommitIndex());
}

// What one window's samples are made of. Values are in the unit of their signal.
struct Samples {
  int64_t typical = 0;
  int64_t stall = 0;
  int stall_count = 0;  // Of 20.
};

TEST(MemberHealthTest, AMemberIsSlowOnlyAgainstBothPeers) {
  using enum Signal;
  const struct {
    std::string_view name;
    Signal signal;
    std::array<Samples, kMemberCount> samples;  // A link is at the index of the opposite member.
    int64_t peer_cpu_wait_us;
    bool is_slow;
  } kTestCases[] = {
      {"delay", kRoundTrip, {{{4000}, {34'000}, {34'000}}}, 0, true},
      {"delay on a noisy network",
       kRoundTrip,
       {{{12'000, 22'000, 4}, {42'000}, {42'000}}},
       0,
       true},
      {"delay of one link", kRoundTrip, {{{4000}, {34'000}, {4000}}}, 0, false},
      {"occasional stalls", kRoundTrip, {{{500}, {500, 60'000, 6}, {500, 60'000, 6}}}, 0, false},
      {"the peers stall as long", kRoundTrip, {{{500, 30'000, 3}, {40'000}, {40'000}}}, 0, false},
      {"the peers stall rarely", kRoundTrip, {{{500, 300'000, 1}, {40'000}, {40'000}}}, 0, true},
      {"short scheduling delays", kRoundTrip, {{{500}, {7500}, {7500}}}, 0, false},
      {"all CPUs are contended", kRoundTrip, {{{4000}, {34'000}, {34'000}}}, 3000, false},
      {"loss", kLossPpm, {{{0}, {50'000}, {50'000}}}, 0, true},
      {"loss of one link", kLossPpm, {{{0}, {0}, {50'000}}}, 0, false},
      {"loss everywhere", kLossPpm, {{{40'000}, {60'000}, {60'000}}}, 0, false},
      {"slow disk", kFlushTime, {{{16'000}, {1000}, {1000}}}, 0, true},
      {"two slow disks", kFlushTime, {{{16'000}, {1000}, {16'000}}}, 0, false},
      {"CPU taken", kCpuWait, {{{3000}, {100}, {100}}}, 0, true},
      {"one thread on a crowded core", kCpuWait, {{{700}, {100}, {100}}}, 0, false},
      {"all CPUs taken", kCpuWait, {{{5000}, {2000}, {2000}}}, 0, false}};
  for (const auto& test_case : kTestCases) {
    MemberHealth health;
    for (size_t window = 0; window < MemberHealth::kWindowCount; ++window) {
      for (MemberIndex member = 0; member < kMemberCount; ++member) {
        const auto [typical, stall, stall_count] = test_case.samples[member];
        for (int index = 0; index < 20; ++index) {
          health.RecordMemberSample(test_case.signal, member,
                                    index < stall_count ? stall : typical);
        }
        if (member > 0) health.RecordMemberSample(kCpuWait, member, test_case.peer_cpu_wait_us);
      }
      health.EndWindow(std::nullopt);
    }
    EXPECT_EQ(health.CountSlowWindows(0), test_case.is_slow ? MemberHealth::kWindowCount : 0)
        << test_case.name;
  }
}

TEST(PrimaryPlacementTest, BusyPrimaryIsNotDegraded) {
  const struct {
    Duration cpu_time;  // Per window.
    size_t written_size;
    bool expects_handover;
  } kTestCases[] = {{80ms, 1000, true}, {360ms, 1000, false}, {80ms, 8'000'000, false}};
  for (const auto& [cpu_time, written_size, expects_handover] : kTestCases) {
    PrimaryPlacement placement(0, kPlacementOptions);
    placement.StartTerm({}, {}, {}, 0);
    bool has_handover = false;
    for (int window = 1; window <= 25; ++window) {
      for (const MemberIndex standby : {1, 2}) {
        placement.GetHealth().RecordLinkSample(0, standby, {30'000});
      }
      placement.GetHealth().RecordLinkSample(1, 2, {500});
      placement.RecordOwnFlush(1ms, written_size);
      has_handover |=
          placement.EndWindow(window * kHealthWindowDuration, {window * cpu_time}).has_value();
    }
    EXPECT_EQ(has_handover, expects_handover) << cpu_time / 1ms << " ms, " << written_size;
  }
}

}  // namespace
}  // namespace snapshard::replication
