#include "manager/primary_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bitset>
#include <random>
#include <vector>

namespace snapshard::manager {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Hosts of one CPU, with the members of consecutive groups on consecutive hosts. Each primary
// reports once a second, and obeys at once.
class ModelCluster {
 public:
  struct Host {
    uint64_t cpu_set_id = 0;
    uint8_t foreign_percent = 0;
    uint8_t stolen_percent = 0;  // A part of foreign_percent.
    uint8_t cpu_wait_percent = 50;
  };

  struct Group {
    uint16_t primary_index = 0;
    PlacementReport report{.requests_per_second = 10'000, .locking_requests_per_second = 8000};
    std::array<bool, kMemberCount> can_succeed = {true, true, true};
    bool proposes_return = false;
    std::optional<HandoverCause> degradation;
    int failing_move_count = 0;
  };

  struct Move {
    Duration time{};
    GroupId group = 0;
    size_t source_host = 0;
    size_t target_host = 0;
  };

  explicit ModelCluster(size_t host_count = 8, size_t group_count = 16,
                        bool rotates_members = false)
      : hosts(host_count), groups(group_count), rotates_members(rotates_members) {
    for (size_t index = 0; index < host_count; ++index) hosts[index].cpu_set_id = index + 1;
    Run(2s);
  }

  void SetForeignLoad(size_t host_index, uint8_t percent, uint8_t cpu_wait_percent = 80) {
    hosts[host_index].foreign_percent = percent;
    hosts[host_index].cpu_wait_percent = cpu_wait_percent;
  }

  void FailOverManager() { balancer_ = {}; }

  // Returns the moves, with their times since the call.
  std::vector<Move> Run(Duration duration) {
    std::vector<Move> moves;
    for (Duration time{}; time < duration; time += 250ms, now_ += 250ms) {
      balancer_.HandleTime(now_);
      for (GroupId id = 0; id < GetGroupCount(); ++id) {
        Group& group = groups[id];
        if (now_.time_since_epoch() % 1s == 250ms)
          balancer_.HandleReport(now_, id, group.primary_index, BuildReport(id));
        const auto move = balancer_.TakeMove(id, group.primary_index);
        if (!move || group.failing_move_count-- > 0) continue;
        const uint16_t target = move->target.value_or((group.primary_index + 1) % kMemberCount);
        moves.push_back({time, id, GetHost(id, group.primary_index), GetHost(id, target)});
        group.primary_index = target;
        group.degradation.reset();
      }
    }
    return moves;
  }

  std::vector<int> CountPrimaries() const {
    std::vector<int> counts(hosts.size());
    for (GroupId id = 0; id < GetGroupCount(); ++id)
      ++counts[GetHost(id, groups[id].primary_index)];
    return counts;
  }

  GroupId GetGroupCount() const { return static_cast<GroupId>(groups.size()); }

  size_t GetHost(GroupId id, uint16_t member_index) const {
    const size_t rotation = rotates_members ? id * kMemberCount / hosts.size() : 0;
    return (id * kMemberCount + (member_index + rotation) % kMemberCount) % hosts.size();
  }

  std::vector<Host> hosts;
  std::vector<Group> groups;
  bool rotates_members = false;  // Spreads member 0 evenly where 3 divides the number of hosts.

 private:
  PlacementReport BuildReport(GroupId id) const {
    const Group& group = groups[id];
    PlacementReport report = group.report;
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      const Host& host = hosts[GetHost(id, index)];
      const size_t member_count = groups.size() * kMemberCount / hosts.size();
      report.members[index] = {{.stolen_percent = host.stolen_percent,
                                .busy_percent = 100,
                                .used_percent = 100,
                                .cpu_wait_percent = host.cpu_wait_percent,
                                .cpu_set_id = host.cpu_set_id,
                                .cpu_count = 1,
                                .process_millicores = static_cast<uint32_t>(
                                    (100 - host.foreign_percent) * 10 / member_count)},
                               index != group.primary_index && group.can_succeed[index]};
    }
    if (group.proposes_return && group.primary_index != 0)
      report.proposal = {HandoverCause::kPreferredMember, 0};
    if (group.degradation) report.proposal = {*group.degradation};
    return report;
  }

  PrimaryBalancer balancer_;
  TimePoint now_;
};

TEST(PrimaryBalancerTest, PrimariesLeaveASlowHostForDifferentOnes) {
  for (const uint8_t foreign_percent : {25, 50, 75, 95}) {
    SCOPED_TRACE(int{foreign_percent});
    ModelCluster cluster;
    cluster.SetForeignLoad(0, foreign_percent);
    const auto moves = cluster.Run(10min);
    ASSERT_THAT(moves, SizeIs(foreign_percent == 25 ? 1 : 2));
    EXPECT_GE(moves.front().time, 7s);
    EXPECT_LE(moves.back().time, 12s);
    EXPECT_EQ(std::ranges::max(cluster.CountPrimaries()), 3);
  }
}

TEST(PrimaryBalancerTest, AFailedMoveIsSoonRepeated) {
  ModelCluster cluster;
  cluster.groups[0].failing_move_count = 1;
  cluster.SetForeignLoad(0, 75);
  EXPECT_THAT(cluster.Run(13s), SizeIs(2));
}

TEST(PrimaryBalancerTest, MilderContentionMustLastLonger) {
  const struct {
    uint8_t cpu_wait_percent;
    std::optional<Duration> expected_time;
  } kTestCases[] = {{100, 8s}, {70, 8s}, {40, 20s}, {30, 40s}, {20, std::nullopt}};
  for (const auto& [cpu_wait_percent, expected_time] : kTestCases) {
    ModelCluster cluster;
    cluster.SetForeignLoad(0, 60, cpu_wait_percent);
    const auto moves = cluster.Run(10min);
    EXPECT_EQ(moves.empty() ? std::nullopt : std::optional(moves.front().time), expected_time);
  }
}

TEST(PrimaryBalancerTest, RepeatedBurstsMoveNothing) {
  ModelCluster cluster;
  for (int burst = 0; burst < 100; ++burst) {
    cluster.SetForeignLoad(0, 90, 100);
    EXPECT_THAT(cluster.Run(6s), IsEmpty());
    cluster.SetForeignLoad(0, 0);
    EXPECT_THAT(cluster.Run(4s), IsEmpty());
  }
}

TEST(PrimaryBalancerTest, EquallyBusyHostsMoveNothing) {
  std::mt19937 generator(1);
  ModelCluster cluster;
  for (int second = 0; second < 3600; ++second) {
    for (size_t index = 0; index < cluster.hosts.size(); ++index)
      cluster.SetForeignLoad(index, 65 + generator() % 11, 100);
    ASSERT_THAT(cluster.Run(1s), IsEmpty()) << second;
  }
}

TEST(PrimaryBalancerTest, HostsThatShareTheirCpusOrHaveUnknownOnesMoveNothing) {
  for (const uint64_t cpu_set_id : {0, 7}) {
    ModelCluster cluster;
    for (ModelCluster::Host& host : cluster.hosts) host.cpu_set_id = cpu_set_id;
    cluster.SetForeignLoad(0, 90);
    EXPECT_THAT(cluster.Run(10min), IsEmpty());
  }
}

TEST(PrimaryBalancerTest, UnevenPrimariesAreSpreadOnlyUnderContention) {
  ModelCluster cluster;
  for (ModelCluster::Host& host : cluster.hosts) host.cpu_wait_percent = 5;
  cluster.groups[0].primary_index = cluster.groups[8].primary_index = 1;
  EXPECT_THAT(cluster.Run(10min), IsEmpty());
  cluster.hosts[1].cpu_wait_percent = 70;
  EXPECT_THAT(cluster.Run(10min), SizeIs(2));
  EXPECT_THAT(cluster.CountPrimaries(), Each(2));
}

TEST(PrimaryBalancerTest, ReadsCountAsLoad) {
  ModelCluster cluster;
  cluster.groups[0].report.requests_per_second = 40'000;
  const auto moves = cluster.Run(10min);
  ASSERT_THAT(moves, SizeIs(1));
  EXPECT_EQ(moves.front().group, 8);  // The hot group would only overload another host.
}

TEST(PrimaryBalancerTest, OnlyACurrentStandbyIsATarget) {
  ModelCluster cluster;
  cluster.groups[0].can_succeed = {true, false, false};
  cluster.groups[8].can_succeed = {true, false, true};
  cluster.SetForeignLoad(0, 75);
  cluster.Run(10min);
  EXPECT_EQ(cluster.groups[0].primary_index, 0);
  EXPECT_EQ(cluster.groups[8].primary_index, 2);
}

TEST(PrimaryBalancerTest, AChosenPrimaryLeavesOnlyASlowHost) {
  for (const bool is_pinned : {false, true}) {
    ModelCluster cluster;
    for (ModelCluster::Group& group : cluster.groups) {
      group.report.is_pinned = is_pinned;
      if (!is_pinned) group.report.primary_zone_member = 0;
    }
    cluster.SetForeignLoad(0, 40);
    EXPECT_THAT(cluster.Run(10min), IsEmpty());
    cluster.SetForeignLoad(0, 60);
    EXPECT_THAT(cluster.Run(10min), SizeIs(2));
  }
}

TEST(PrimaryBalancerTest, PrimariesReturnOnlyToAHostThatHasRecovered) {
  ModelCluster cluster;
  for (ModelCluster::Group& group : cluster.groups) group.proposes_return = true;
  cluster.SetForeignLoad(0, 75);
  EXPECT_THAT(cluster.Run(15s), SizeIs(2));
  cluster.SetForeignLoad(0, 0);
  EXPECT_THAT(cluster.Run(290s), IsEmpty());
  cluster.SetForeignLoad(0, 45, 5);
  EXPECT_THAT(cluster.Run(10min), IsEmpty());
  cluster.SetForeignLoad(0, 0);
  EXPECT_THAT(cluster.Run(10min), SizeIs(2));
  EXPECT_THAT(cluster.CountPrimaries(), Each(2));
}

TEST(PrimaryBalancerTest, ANewManagerPrimaryReturnsNoPrimaryToASlowHost) {
  ModelCluster cluster;
  for (ModelCluster::Group& group : cluster.groups) group.proposes_return = true;
  cluster.SetForeignLoad(0, 75);
  EXPECT_THAT(cluster.Run(15s), SizeIs(2));
  cluster.FailOverManager();
  EXPECT_THAT(cluster.Run(10min), IsEmpty());
  cluster.SetForeignLoad(0, 0);
  cluster.FailOverManager();
  EXPECT_THAT(cluster.Run(5s), SizeIs(2));
}

TEST(PrimaryBalancerTest, ThePrimaryZoneTakesAllPrimariesOneAtATime) {
  ModelCluster cluster(3, 12);
  for (ModelCluster::Group& group : cluster.groups) {
    group = {.primary_index = 1, .report = {.primary_zone_member = 0}, .proposes_return = true};
  }
  const auto moves = cluster.Run(10min);
  EXPECT_THAT(cluster.CountPrimaries(), ElementsAre(12, 0, 0));
  ASSERT_THAT(moves, SizeIs(12));
  for (size_t index = 1; index < moves.size(); ++index)
    EXPECT_GE(moves[index].time - moves[index - 1].time, 500ms);
}

TEST(PrimaryBalancerTest, DegradedPrimariesLeaveAtOnceForDifferentHosts) {
  ModelCluster cluster;
  cluster.groups[0].degradation = cluster.groups[8].degradation = HandoverCause::kSlowDisk;
  EXPECT_THAT(cluster.Run(1s), SizeIs(2));
  EXPECT_THAT(cluster.CountPrimaries(), ElementsAre(0, 3, 3, 2, 2, 2, 2, 2));
  // The idle host would otherwise attract them again.
  EXPECT_THAT(cluster.Run(295s), IsEmpty());
}

TEST(PrimaryBalancerTest, ADegradedPrimaryLeavesWithoutAKnownTarget) {
  ModelCluster cluster;
  cluster.groups[0] = {.can_succeed = {}, .degradation = HandoverCause::kSlowNetwork};
  EXPECT_THAT(cluster.Run(1s), SizeIs(1));
}

TEST(PrimaryBalancerTest, AnyConstantLoadSettles) {
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    ModelCluster cluster;
    for (size_t index = 0; index < cluster.hosts.size(); ++index)
      cluster.SetForeignLoad(index, generator() % 3 == 0 ? generator() % 95 : 0, generator() % 100);
    for (ModelCluster::Group& group : cluster.groups) {
      group.primary_index = generator() % kMemberCount;
      group.report.requests_per_second = 8000 + generator() % 20'000;
      group.proposes_return = true;
    }
    cluster.Run(30min);
    EXPECT_THAT(cluster.Run(15min), IsEmpty());
  }
}

// The CPU steal in percent of the reference layout's 12 data hosts, in intervals of 27 s.
constexpr Duration kStealInterval = 27s;
constexpr std::array<std::array<uint8_t, 28>, 12> kRecordedSteal = {{
    {49, 17, 30, 10, 20, 18, 33, 44, 35, 50, 45, 5,  18, 3,
     12, 12, 17, 3,  8,  22, 22, 7,  26, 26, 20, 18, 32, 29},
    {31, 26, 41, 28, 24, 23, 41, 37, 24, 23, 7,  7,  8,  14,
     18, 4,  11, 24, 33, 12, 15, 18, 7,  9,  39, 29, 27, 38},
    {5, 8, 35, 20, 47, 27, 52, 4,  5,  3,  18, 3, 24, 3,
     3, 5, 13, 6,  2,  7,  18, 12, 11, 10, 6,  3, 12, 7},
    {10, 17, 15, 20, 33, 30, 40, 16, 25, 35, 10, 10, 21, 38,
     42, 51, 25, 17, 25, 33, 17, 17, 28, 8,  36, 6,  22, 7},
    {8,  37, 30, 36, 23, 32, 31, 24, 27, 22, 36, 25, 34, 16,
     22, 38, 31, 31, 29, 25, 25, 25, 34, 28, 18, 34, 21, 26},
    {6,  22, 26, 23, 28, 17, 25, 17, 13, 12, 3,  7,  10, 7,
     11, 14, 31, 13, 7,  3,  28, 8,  5,  14, 24, 12, 17, 10},
    {23, 17, 26, 19, 18, 12, 14, 2, 5,  9,  5,  12, 5,  20,
     42, 18, 17, 12, 3,  21, 33, 6, 22, 24, 29, 55, 53, 48},
    {1,  17, 25, 3,  1,  1,  10, 57, 55, 45, 18, 11, 30, 43,
     36, 30, 24, 37, 28, 26, 22, 13, 16, 22, 33, 26, 36, 31},
    {12, 34, 20, 14, 16, 38, 11, 3,  14, 26, 1,  20, 38, 27,
     29, 30, 19, 28, 33, 47, 3,  15, 23, 30, 20, 24, 8,  18},
    {26, 25, 13, 12, 14, 19, 24, 16, 28, 21, 15, 24, 26, 31,
     20, 27, 24, 27, 29, 28, 28, 24, 21, 19, 20, 20, 26, 22},
    {41, 52, 41, 49, 47, 51, 25, 34, 18, 23, 7,  19, 34, 29,
     30, 29, 9,  8,  42, 52, 27, 45, 39, 13, 19, 25, 13, 11},
    {3,  9,  19, 22, 27, 21, 27, 18, 15, 15, 5,  34, 35, 44,
     32, 14, 41, 27, 20, 13, 28, 37, 32, 23, 33, 44, 34, 18},
}};

// The reference layout under kRecordedSteal. Each host repeats a random row from a random column,
// with further noise in each second. Steal and primaries slow a host's round trips, and its
// primaries then propose a handover as PrimaryPlacement does.
class StolenCluster : public ModelCluster {
 public:
  explicit StolenCluster(uint32_t seed)
      : ModelCluster(12, 64, /*rotates_members=*/true), generator_(seed) {
    for (size_t index = 0; index < hosts.size(); ++index)
      trace_offsets_.push_back(generator_() % (kRecordedSteal.size() * kRecordedSteal[0].size()));
  }

  std::vector<Move> RunWithSteal(Duration duration) {
    std::vector<Move> moves;
    for (Duration time{}; time < duration; time += 1s, elapsed_time_ += 1s) {
      UpdateLoads();
      for (Move move : Run(1s)) {
        move.time += time;
        moves.push_back(move);
        terms_[move.group] = {elapsed_time_ + 15s, elapsed_time_ + 35s, {}};
      }
      max_primary_count = std::max(max_primary_count, std::ranges::max(CountPrimaries()));
    }
    return moves;
  }

  std::array<int, 12> extra_foreign_percents{};
  std::array<Duration, 12> extra_round_trip_times{};
  int max_primary_count = 0;

 private:
  struct Term {
    Duration min_end_time{};
    Duration return_time{};
    std::bitset<7> slow_windows;
  };

  void UpdateLoads() {
    constexpr int kTunnelPercent = 15;
    const std::vector<int> primary_counts = CountPrimaries();
    for (size_t index = 0; index < hosts.size(); ++index) {
      const size_t offset = trace_offsets_[index];
      const auto& trace = kRecordedSteal[offset % kRecordedSteal.size()];
      const size_t column = offset / kRecordedSteal.size() + elapsed_time_ / kStealInterval;
      const int percent = trace[column % trace.size()] * (75 + generator_() % 51) / 100;
      hosts[index].stolen_percent = percent;
      SetForeignLoad(index, std::min(percent + kTunnelPercent + extra_foreign_percents[index], 95),
                     std::min(2 * primary_counts[index] + extra_foreign_percents[index], 100));
    }
    for (GroupId id = 0; id < GetGroupCount(); ++id) {
      Group& group = groups[id];
      const auto get_delay = [&](uint16_t offset) -> Duration {
        const size_t index = GetHost(id, (group.primary_index + offset) % kMemberCount);
        return 1ms + hosts[index].stolen_percent * (offset == 0 ? 200us : 60us) +
               (offset == 0 ? primary_counts[index] * 200us : 0us) + extra_round_trip_times[index];
      };
      const Duration baseline = get_delay(1) + get_delay(2);
      const Duration round_trip_time =
          (get_delay(0) + baseline / 2) * (50 + generator_() % 101) / 100;
      group.report.round_trip_us = round_trip_time / 1us;
      Term& term = terms_[id];
      (term.slow_windows <<= 1)[0] =
          round_trip_time >= std::max<Duration>(2 * baseline + 5ms, 10ms);
      group.degradation.reset();
      if (term.slow_windows.count() >= 4 && elapsed_time_ >= term.min_end_time)
        group.degradation = HandoverCause::kSlowNetwork;
      const size_t preferred_index = GetHost(id, 0);
      if (hosts[preferred_index].stolen_percent >= 33 ||
          extra_round_trip_times[preferred_index] > 0ms)
        term.return_time = elapsed_time_ + 5min;
      group.proposes_return = elapsed_time_ >= term.return_time;
    }
  }

  std::mt19937 generator_;
  std::vector<size_t> trace_offsets_;
  std::array<Term, 64> terms_;
  Duration elapsed_time_{};
};

// Counts the moves after which the primary is back on its source host within 5 minutes.
int CountUndoneMoves(const std::vector<ModelCluster::Move>& moves) {
  return std::ranges::count_if(moves, [&](const ModelCluster::Move& move) {
    return std::ranges::any_of(moves, [&](const ModelCluster::Move& other) {
      return other.group == move.group && other.target_host == move.source_host &&
             other.time > move.time && other.time <= move.time + 5min;
    });
  });
}

TEST(PrimaryBalancerTest, RecordedStealMovesFewPrimariesAndUndoesNoMove) {
  for (uint32_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    StolenCluster cluster(seed);
    const auto moves = cluster.RunWithSteal(30min);
    EXPECT_LE(moves.size(), 10);
    EXPECT_EQ(CountUndoneMoves(moves), 0);
    EXPECT_LE(cluster.max_primary_count, 8);
  }
}

TEST(PrimaryBalancerTest, StealHidesNoStarvedHostAndNoSlowNetwork) {
  for (uint32_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    StolenCluster cluster(seed);
    cluster.RunWithSteal(2min);
    cluster.extra_foreign_percents[0] = 80;
    cluster.extra_round_trip_times[6] = 100ms;
    cluster.RunWithSteal(10s);
    EXPECT_EQ(cluster.CountPrimaries()[6], 0);
    cluster.RunWithSteal(20s);
    EXPECT_EQ(cluster.CountPrimaries()[0], 0);
    EXPECT_LE(cluster.max_primary_count, 8);
  }
}

}  // namespace
}  // namespace snapshard::manager
