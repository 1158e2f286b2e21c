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
                                             .returns_to_preferred_member = true};

class PlacementGroup : public TestGroup {
 public:
  // Called once per kStepDuration. Its effect ends by itself.
  using Fault = void (*)(TestGroup&, SimulatedNode&);

  explicit PlacementGroup(uint64_t seed = 1, const PlacementOptions& options = kPlacementOptions)
      : TestGroup({.seed = seed}, {.placement = options,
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

// A lost packet, and those behind it on its link, wait for TCP's minimum retransmission timeout.
void LosePackets(TestGroup& group, SimulatedNode& node) {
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
                                         NamedFault{"StarvedCpu", StarveCpu}),
                         [](const auto& info) { return std::string(info.param.name); });

// Each window has the round trips to the two standbys and between them. Returns the index of the
// first window that ends with a handover.
std::optional<size_t> FindHandoverWindow(const std::vector<std::array<Duration, 3>>& windows) {
  PrimaryPlacement placement(0, kPlacementOptions);
  placement.StartTerm({}, {}, {}, 0);
  for (size_t index = 0; index < windows.size(); ++index) {
    for (const size_t standby : {0, 1}) {
      placement.RecordProbeReply(
          standby, windows[index][standby],
          {.standby_round_trip_sum_us = windows[index][2] / 1us, .standby_round_trip_count = 1});
    }
    if (placement.EndWindow(static_cast<int>(index + 1) * 1s, {})) return index;
  }
  return std::nullopt;
}

TEST(SlowLinkTest, AWindowDoesNotCountIfTheStandbysLinkStallsToo) {
  std::vector<std::array<Duration, 3>> windows(10, {100ms, 100ms, 1ms});
  EXPECT_EQ(FindHandoverWindow(windows), 3);
  windows[2][2] = 100ms;
  EXPECT_EQ(FindHandoverWindow(windows), 4);
}

TEST(SlowLinkTest, AWindowDoesNotCountWhileAStandbyIsKnownToBeDegraded) {
  std::vector<std::array<Duration, 3>> windows(10, {100ms, 1ms, 1ms});
  windows.resize(20, {100ms, 100ms, 1ms});
  EXPECT_EQ(FindHandoverWindow(windows), 16);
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

TEST(ReturnTest, RoleMovesToAnyPreferredMemberOnlyWhileThatIsHealthy) {
  for (const uint16_t preferred_member : {1, 2}) {
    for (const int first_primary : {0, 3 - preferred_member}) {
      PlacementGroup group(
          1, {.returns_to_preferred_member = true, .preferred_member = preferred_member});
      if (first_primary != 0) group.GetMember(0)->GetLog()->TransferPrimary(first_primary);
      group.RunLoad(kMaxReturnDelay, DelayPackets, {preferred_member});
      EXPECT_EQ(group.FindPrimary(), first_primary);
      group.simulation.RunFor(kMaxReturnDelay);
      EXPECT_EQ(group.FindPrimary(), preferred_member);
      const size_t term_count = group.CountTerms();
      group.simulation.RunFor(2 * kMaxReturnDelay);
      EXPECT_EQ(group.CountTerms(), term_count);
    }
  }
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

TEST(PrimaryPlacementTest, TimeoutsMustAffectBothLinksButNeedNotCoincide) {
  for (const int lossy_link_count : {1, 2}) {
    PrimaryPlacement placement(0, kPlacementOptions);
    placement.StartTerm({}, {}, {}, 0);
    bool has_handover = false;
    for (int second = 1; second <= 5; ++second) {
      for (const int standby : {0, 1}) {
        placement.RecordAppendReply(standby, 30ms, {});
        placement.RecordProbeReply(
            standby, second % lossy_link_count == standby ? 25ms : 1ms,
            {.standby_round_trip_sum_us = 500, .standby_round_trip_count = 1});
      }
      has_handover |= placement.EndWindow(second * 1s, {}).has_value();
    }
    EXPECT_EQ(has_handover, lossy_link_count == 2);
  }
}

TEST(PrimaryPlacementTest, JitterThatTheStandbysShareIsNotDegradation) {
  const struct {
    std::string_view name;
    Duration primary_stall;  // Of every second probe.
    Duration standby_stall;  // Of one probe in each of the first windows.
    int standby_stall_count;
    bool expects_handover;
  } kTestCases[] = {{"only the primary stalls", 40ms, 0ms, 0, true},
                    {"the standbys stall rarely, but as long", 40ms, 30ms, 7, false},
                    {"a standby pauses once", 40ms, 300ms, 1, true},
                    {"short scheduling delays", 15ms, 0ms, 0, false}};
  for (const auto& test_case : kTestCases) {
    PrimaryPlacement placement(0, kPlacementOptions);
    placement.StartTerm({}, {}, {}, 0);
    bool has_handover = false;
    for (int second = 1; second <= 7; ++second) {
      for (int index = 0; index < 40; ++index) {
        const bool has_stall = index == 0 && second <= test_case.standby_stall_count;
        placement.RecordProbeReply(
            index % 2, index < 20 ? test_case.primary_stall : 500us,
            {.standby_round_trip_sum_us = has_stall ? test_case.standby_stall / 1us : 500,
             .standby_round_trip_count = 1});
      }
      has_handover |= placement.EndWindow(second * 1s, {}).has_value();
    }
    EXPECT_EQ(has_handover, test_case.expects_handover) << test_case.name;
  }
}

TEST(PrimaryPlacementTest, SparseFirstWindowIsNoBaselineForTheSecond) {
  PrimaryPlacement placement(0, kPlacementOptions);
  placement.StartTerm({}, {}, {}, 0);
  for (int second = 1; second <= 5; ++second) {
    for (int index = 0; index < (second == 1 ? 2 : 40); ++index) {
      placement.RecordProbeReply(
          index % 2, 30ms,
          {.standby_round_trip_sum_us = second == 1 ? 500 : 3000, .standby_round_trip_count = 1});
    }
    EXPECT_EQ(placement.EndWindow(second * 1s, {}).has_value(), second == 5) << second;
  }
}

TEST(PrimaryPlacementTest, RoundTripsDoNotCountDuringLargeTransfers) {
  PrimaryPlacement placement(0, kPlacementOptions);
  placement.StartTerm({}, {}, {}, 0);
  for (int second = 1; second <= 14; ++second) {
    for (const size_t standby : {0, 1}) {
      placement.RecordProbeReply(standby, 30ms,
                                 {.standby_round_trip_sum_us = 500, .standby_round_trip_count = 1});
    }
    placement.SetLargeMessageSize(uint64_t{5'000'000} * std::min(second, 10));
    EXPECT_EQ(placement.EndWindow(second * 1s, {}).has_value(), second == 14) << second;
  }
}

// Runs the windows of one second each, in which both standbys answer a probe.
struct PlacementDriver {
  PlacementDriver(MemberIndex member_index, const PlacementOptions& options)
      : placement(member_index, options) {
    placement.StartTerm({}, {}, {}, 0);
  }

  std::optional<HandoverRequest> RunWindows(int window_count, HostLoad load,
                                            std::array<uint8_t, 2> stolen_percents,
                                            Duration round_trip = 1ms) {
    std::optional<HandoverRequest> handover;
    for (; window_count > 0 && !handover; --window_count) {
      for (const size_t standby : {0, 1}) {
        placement.RecordProbeReply(standby, round_trip,
                                   {.standby_round_trip_sum_us = 500,
                                    .standby_round_trip_count = 1,
                                    .host_load = {.stolen_percent = stolen_percents[standby],
                                                  .busy_percent = standby_busy_percent,
                                                  .used_percent = standby_used_percents[standby]}});
        placement.RecordAppendReply(standby, 1ms, 1ms);
      }
      placement.RecordOwnFlush(own_flush_time, 0);
      now += 1s;
      handover = placement.EndWindow(now, {.is_preferred_member_recovered = true,
                                           .is_preferred_member_current = true,
                                           .host_load = load});
    }
    return handover;
  }

  PrimaryPlacement placement;
  Duration now{};
  uint8_t standby_busy_percent = 50;
  std::array<uint8_t, 2> standby_used_percents{};
  Duration own_flush_time = 1ms;
};

TEST(HostLoadTest, PrimaryThatSaturatesItsHostStays) {
  const struct {
    std::string_view name;
    HostLoad load;
    bool expects_handover;
  } kTestCases[] = {{"its own work", {5, 95, 45}, false},
                    {"other processes", {5, 100, 10}, true},
                    {"steal", {50, 100, 30}, true},
                    {"a slow network", {0, 50, 30}, true}};
  for (const auto& [name, load, expects_handover] : kTestCases) {
    EXPECT_EQ(PlacementDriver(0, kPlacementOptions).RunWindows(10, load, {}, 30ms).has_value(),
              expects_handover)
        << name;
  }
}

TEST(HostLoadTest, CpuWaitsThatASuccessorWouldInheritAreNotDegradation) {
  const struct {
    std::string_view name;
    Duration latency;
    uint8_t cpu_wait_percent;
    uint8_t own_used_percent;
    std::array<uint8_t, 2> standby_used_percents;
    bool expects_handover;
  } kTestCases[] = {{"all hosts are saturated", 17ms, 35, 100, {100, 95}, false},
                    {"a delay beyond the waits", 60ms, 35, 100, {100, 100}, true},
                    {"a delay without waits", 17ms, 2, 100, {100, 100}, true},
                    {"only its host is saturated", 17ms, 35, 100, {80, 80}, true},
                    {"one standby has free CPUs", 17ms, 35, 100, {100, 50}, true},
                    {"a CPU quota on idle hosts", 17ms, 35, 20, {20, 20}, true},
                    {"standbys at cluster version 4", 17ms, 35, 100, {}, true}};
  for (const auto& test_case : kTestCases) {
    for (const bool affects_flushes : {false, true}) {
      PlacementDriver driver(0, kPlacementOptions);
      driver.standby_used_percents = test_case.standby_used_percents;
      if (affects_flushes) driver.own_flush_time = test_case.latency;
      const HostLoad load{.used_percent = test_case.own_used_percent,
                          .cpu_wait_percent = test_case.cpu_wait_percent};
      EXPECT_EQ(
          driver.RunWindows(10, load, {}, affects_flushes ? 1ms : test_case.latency).has_value(),
          affects_flushes || test_case.expects_handover)
          << test_case.name << ", affects_flushes=" << affects_flushes;
    }
  }
}

TEST(HostLoadTest, CpuWaitsDoNotExcuseRetransmissionTimeouts) {
  for (const Duration stall : {100ms, 210ms}) {
    PlacementDriver driver(0, kPlacementOptions);
    driver.standby_used_percents = {100, 100};
    bool has_handover = false;
    for (int second = 1; second <= 10; ++second) {
      for (const size_t standby : {0, 1}) driver.placement.RecordAppendReply(standby, stall, {});
      has_handover |=
          driver.RunWindows(1, {.used_percent = 100, .cpu_wait_percent = 35}, {}, 25ms).has_value();
    }
    EXPECT_EQ(has_handover, stall > 200ms) << stall / 1ms << " ms";
  }
}

TEST(HostLoadTest, OneLongStallSufficesOnlyOnTheOneSaturatedHost) {
  const struct {
    Duration round_trip;
    uint8_t own_percent;
    uint8_t standby_percent;
    bool expects_handover;
  } kTestCases[] = {{300ms, 100, 50, true},
                    {100ms, 100, 50, false},
                    {300ms, 60, 30, false},
                    {300ms, 100, 95, false}};
  for (const auto& [round_trip, own_percent, standby_percent, expects_handover] : kTestCases) {
    PlacementDriver driver(0, kPlacementOptions);
    driver.standby_busy_percent = standby_percent;
    EXPECT_EQ(driver.RunWindows(1, {.busy_percent = own_percent}, {}, round_trip).has_value(),
              expects_handover);
  }
}

TEST(HostLoadTest, LastingStealMovesTheRoleToTheStandbyWithTheLeast) {
  constexpr PlacementOptions kOptions{.leaves_degraded_member = true, .leaves_stolen_cpu = true};
  const struct {
    int window_count;
    uint8_t own_percent;
    std::array<uint8_t, 2> standby_percents;
    std::optional<MemberIndex> expected_target;
  } kTestCases[] = {{4, 40, {10, 2}, 2},
                    {4, 40, {2, 30}, 0},
                    {3, 40, {2, 2}, {}},
                    {20, 40, {25, 30}, {}},
                    {20, 20, {0, 0}, {}}};
  for (const auto& [window_count, own_percent, standby_percents, expected_target] : kTestCases) {
    const auto handover =
        PlacementDriver(1, kOptions).RunWindows(window_count, {own_percent}, standby_percents);
    EXPECT_EQ(handover ? handover->target : std::nullopt, expected_target);
  }
  EXPECT_FALSE(PlacementDriver(0, kPlacementOptions).RunWindows(20, {40}, {}));
}

TEST(HostLoadTest, RoleDoesNotReturnBetweenBurstsOfSteal) {
  PlacementDriver driver(1, kPlacementOptions);
  for (int burst = 0; burst < 3; ++burst) {
    ASSERT_FALSE(driver.RunWindows(5, {}, {45, 0}));
    ASSERT_FALSE(driver.RunWindows(200, {}, {}));
  }
  EXPECT_TRUE(driver.RunWindows(200, {}, {}));
}

TEST(PrimaryPlacementTest, BusyPrimaryIsNotDegraded) {
  const struct {
    Duration cpu_time;
    size_t written_size;
    bool expects_handover;
  } kTestCases[] = {{200ms, 1000, true}, {900ms, 1000, false}, {200ms, 20'000'000, false}};
  for (const auto& [cpu_time, written_size, expects_handover] : kTestCases) {
    PrimaryPlacement placement(0, kPlacementOptions);
    placement.StartTerm({}, {}, {}, 0);
    bool has_handover = false;
    for (int second = 1; second <= 10; ++second) {
      for (const size_t standby : {0, 1}) {
        placement.RecordProbeReply(
            standby, 30ms, {.standby_round_trip_sum_us = 500, .standby_round_trip_count = 1});
      }
      placement.RecordOwnFlush(1ms, written_size);
      has_handover |= placement.EndWindow(second * 1s, {second * cpu_time}).has_value();
    }
    EXPECT_EQ(has_handover, expects_handover) << cpu_time / 1ms << " ms, " << written_size;
  }
}

}  // namespace
}  // namespace snapshard::replication
