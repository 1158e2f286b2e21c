#include "manager/primary_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bitset>
#include <random>
#include <vector>

#include "recorded_steal.h"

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
    std::array<std::optional<TimePoint>, kMemberCount> role_loss_times;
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
        group.role_loss_times[std::exchange(group.primary_index, target)] = now_;
        if (move->cause != HandoverCause::kPreferredMember) group.report.was_moved = true;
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
                               index != group.primary_index && group.can_succeed[index],
                               group.role_loss_times[index] >= now_ - kMinMoveReversalDelay};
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

TEST(PrimaryBalancerTest, RoundTripsThatContentionExplainsUndoNoMove) {
  const struct {
    uint8_t cpu_wait_percent;
    uint32_t round_trip_us;
    size_t expected_move_count;
  } kTestCases[] = {{50, 30'000, 2}, {50, 150'000, 6}, {5, 30'000, 6}};
  for (const auto& [cpu_wait_percent, round_trip_us, expected_move_count] : kTestCases) {
    ModelCluster cluster(3, 1);
    for (ModelCluster::Host& host : cluster.hosts) host.cpu_wait_percent = cpu_wait_percent;
    cluster.groups[0].report.round_trip_us = round_trip_us;
    cluster.Run(20s);
    size_t move_count = 0;
    for (int count = 0; count < 6; ++count) {
      cluster.groups[0].degradation = HandoverCause::kSlowNetwork;
      move_count += cluster.Run(20s).size();
    }
    EXPECT_EQ(move_count, expected_move_count);
  }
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

// The reference layout under recorded steal. Each host repeats a random row from a random column,
// with further noise in each second. Steal and primaries slow a host's round trips and flushes, and
// its primaries then propose a handover as PrimaryPlacement does.
class StolenCluster : public ModelCluster {
 public:
  StolenCluster(const StealTraces& traces, uint32_t seed)
      : ModelCluster(12, 64, /*rotates_members=*/true), traces_(traces), generator_(seed) {
    for (size_t index = 0; index < hosts.size(); ++index)
      trace_offsets_.push_back(generator_() % (traces_.size() * traces_[0].size()));
  }

  std::vector<Move> RunWithSteal(Duration duration) {
    std::vector<Move> moves;
    for (Duration time{}; time < duration; time += 1s, elapsed_time_ += 1s) {
      UpdateLoads();
      if (elapsed_time_ % manager_term_duration == 0s) FailOverManager();
      for (Move move : Run(1s)) {
        move.time += time;
        moves.push_back(move);
        terms_[move.group] = {elapsed_time_ + 15s, elapsed_time_ + 35s, {}, {}};
      }
      max_primary_count = std::max(max_primary_count, std::ranges::max(CountPrimaries()));
    }
    return moves;
  }

  std::array<int, 12> extra_foreign_percents{};
  std::array<Duration, 12> extra_round_trip_times{};
  Duration manager_term_duration = 1h;
  int max_primary_count = 0;

 private:
  struct Term {
    Duration min_end_time{};
    Duration return_time{};
    std::bitset<7> slow_windows;
    std::bitset<7> slow_flush_windows;
  };

  void UpdateLoads() {
    constexpr int kTunnelPercent = 15;
    const std::vector<int> primary_counts = CountPrimaries();
    for (size_t index = 0; index < hosts.size(); ++index) {
      const size_t offset = trace_offsets_[index];
      const auto& trace = traces_[offset % traces_.size()];
      const size_t column = offset / traces_.size() + elapsed_time_ / kStealInterval;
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
      const int percent = hosts[GetHost(id, group.primary_index)].stolen_percent;
      group.report.flush_time_us = 1000 + percent * percent * (2 + generator_() % 3);
      (term.slow_flush_windows <<= 1)[0] = group.report.flush_time_us >= 9000;
      if (term.slow_flush_windows.count() >= 4 && elapsed_time_ >= term.min_end_time)
        group.degradation = HandoverCause::kSlowDisk;
      const size_t preferred_index = GetHost(id, 0);
      if (hosts[preferred_index].stolen_percent >= 33 ||
          extra_round_trip_times[preferred_index] > 0ms)
        term.return_time = elapsed_time_ + 5min;
      group.proposes_return = elapsed_time_ >= term.return_time;
    }
  }

  const StealTraces& traces_;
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
  const struct {
    const StealTraces* traces;
    Duration manager_term_duration;
    size_t max_move_count;
  } kTestCases[] = {{&kEvenSteal, 1h, 10},
                    {&kEvenSteal, 140s, 10},
                    {&kUnevenSteal, 1h, 70},
                    {&kUnevenSteal, 140s, 70}};
  for (const auto& [traces, manager_term_duration, max_move_count] : kTestCases) {
    for (uint32_t seed = 1; seed <= 20; ++seed) {
      SCOPED_TRACE(seed);
      StolenCluster cluster(*traces, seed);
      cluster.manager_term_duration = manager_term_duration;
      const auto moves = cluster.RunWithSteal(30min);
      EXPECT_LE(moves.size(), max_move_count);
      EXPECT_EQ(CountUndoneMoves(moves), 0);
      EXPECT_LE(cluster.max_primary_count, 8);
    }
  }
}

TEST(PrimaryBalancerTest, StealHidesNoStarvedHostAndNoSlowNetwork) {
  for (uint32_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    StolenCluster cluster(kEvenSteal, seed);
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
