#include "cluster/replacement_planner.h"

#include <gtest/gtest.h>

#include <set>

#include "cluster/administration.h"

namespace snapshard::cluster {
namespace {

using namespace std::chrono_literals;

// Hosts a0, b0 and c0 have all members of 8 groups and the managers. A host's letter is its zone.
class ReplacementPlannerTest : public testing::Test {
 protected:
  ReplacementPlannerTest() {
    config_.replacement_delay_s = 60;
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      const std::string host = fmt::format("{:c}0", 'a' + index);
      AddHost(host, 0);
      config_.nodes[{NodeRole::kManager, 0, index}] = {host, 1, 2};
      for (GroupId group = 0; group < 8; ++group)
        config_.nodes[{NodeRole::kData, group, index}] = {host, 1, 2};
    }
  }

  void AddHost(const std::string& host, uint32_t max_member_count,
               uint64_t available_size = uint64_t{1} << 40) {
    hosts_[host] = {host, max_member_count, available_size};
    host_states_[host] = HostState::kActive;
    config_.host_zones[host] = host.substr(0, 1);
  }

  bool IsRunning(NodeId member) const { return hosts_.contains(config_.nodes.at(member).host); }

  // The primary is the first member that runs and has caught up.
  MemberReport DescribeMember(NodeId member) const {
    MemberReport report{member, config_.nodes.at(member).generation, uint64_t{10} << 30, true,
                        !seeding_members_.contains(member)};
    std::array<StandbyHealth, kMemberCount> standbys{};
    std::optional<NodeId> primary;
    for (const NodeId other : GetGroupMembers(member)) {
      if (!IsRunning(other)) standbys[other.index] = StandbyHealth::kAbsent;
      if (!IsRunning(other) || seeding_members_.contains(other)) continue;
      if (primary) standbys[other.index] = StandbyHealth::kCurrent;
      primary = primary.value_or(other);
    }
    if (primary == member && have_primaries_) report.standbys = standbys;
    if (member.index == 0) report.non_voter_index = non_voter_index_;
    return report;
  }

  // Returns the new hosts of the replaced members, which then are seeding.
  std::multiset<std::string> RunFor(Duration duration) {
    std::multiset<std::string> targets;
    for (const Duration end = now_ + duration; now_ < end; now_ += 1s) {
      planner_.SetTime(now_);
      for (auto [host, report] : hosts_) {
        for (const NodeId member : config_.GetNodesOfHost(host))
          report.members.push_back(DescribeMember(member));
        report.prefetch = planner_.FindPrefetch(host);
        if (report.prefetch) report.prefetch->is_complete = are_prefetches_complete_;
        planner_.RecordReport(report);
      }
      if (const std::optional<Replacement> replacement = planner_.ChooseReplacement()) {
        CHECK_OK(ReplaceMember(config_, replacement->member, replacement->host, 7432));
        seeding_members_.insert(replacement->member);
        targets.insert(replacement->host);
      }
    }
    return targets;
  }

  Config config_;
  HostStates host_states_;
  ReplacementPlanner planner_{config_, host_states_};
  std::map<std::string, HostReport> hosts_;  // Those that run.
  std::set<NodeId> seeding_members_;
  std::optional<uint16_t> non_voter_index_;  // In the log of each group's member 0 only.
  bool have_primaries_ = true;
  bool are_prefetches_complete_ = true;
  Duration now_{};
};

using Targets = std::multiset<std::string>;

TEST_F(ReplacementPlannerTest, ReplacesAfterTheDelayOneMemberAtATimeUntilTheHostIsFull) {
  AddHost("c1", 2);
  hosts_.erase("c0");
  EXPECT_EQ(RunFor(59s), Targets());
  EXPECT_EQ(RunFor(300s), Targets({"c1"}));
  seeding_members_.clear();
  EXPECT_EQ(RunFor(10s), Targets({"c1"}));
  seeding_members_.clear();
  EXPECT_EQ(RunFor(300s), Targets());
}

TEST_F(ReplacementPlannerTest, AReturnRestartsTheDelayAndZeroDisablesIt) {
  AddHost("c1", 9);
  for (int count = 0; count < 3; ++count) {
    hosts_.erase("c0");
    EXPECT_EQ(RunFor(50s), Targets());
    AddHost("c0", 0);
    EXPECT_EQ(RunFor(1s), Targets());
  }
  hosts_.erase("c0");
  config_.replacement_delay_s = 0;
  EXPECT_EQ(RunFor(300s), Targets());
}

TEST_F(ReplacementPlannerTest, LimitsTheCopiesOfTheWholeCluster) {
  for (int number = 1; number <= 6; ++number) AddHost(fmt::format("c{}", number), 9);
  hosts_.erase("c0");
  EXPECT_EQ(RunFor(300s), Targets({"c1", "c2", "c3", "c4"}));
}

TEST_F(ReplacementPlannerTest, NeedsSpaceForTwoStores) {
  AddHost("c1", 9, uint64_t{20} << 30);
  hosts_.erase("c0");
  EXPECT_EQ(RunFor(300s), Targets());
  AddHost("c1", 9, uint64_t{21} << 30);
  EXPECT_EQ(RunFor(10s), Targets({"c1"}));
}

TEST_F(ReplacementPlannerTest, OnlyACommandMovesAMemberToAnotherZoneAndNeverToThatOfAPeer) {
  AddHost("a1", 9);
  AddHost("d0", 9);
  hosts_.erase("c0");
  EXPECT_EQ(RunFor(300s), Targets());
  host_states_["c0"] = HostState::kLost;
  EXPECT_EQ(RunFor(300s), Targets({"d0"}));
}

TEST_F(ReplacementPlannerTest, DrainingTwoHostsLeavesEachGroupTwoCurrentMembers) {
  for (const char* host : {"b1", "b2", "c1", "c2"}) AddHost(host, 9);
  host_states_["b0"] = host_states_["c0"] = HostState::kDraining;
  size_t move_count = 0;
  for (int round = 0; round < 18; ++round) {
    move_count += RunFor(20s).size();
    std::set<std::pair<NodeRole, GroupId>> groups;
    for (const NodeId member : std::exchange(seeding_members_, {}))
      EXPECT_TRUE(groups.emplace(member.role, member.group).second);
  }
  EXPECT_EQ(move_count, 18);
}

TEST_F(ReplacementPlannerTest, ADrainReplacesAMemberOnlyAfterItsPrefetchOrItsFailure) {
  for (int number = 1; number <= 6; ++number) AddHost(fmt::format("c{}", number), 9);
  host_states_["c0"] = HostState::kDraining;
  are_prefetches_complete_ = false;
  const auto list_prefetching_hosts = [this] {
    Targets targets;
    for (const auto& [host, report] : hosts_) {
      if (planner_.FindPrefetch(host)) targets.insert(host);
    }
    return targets;
  };
  EXPECT_EQ(RunFor(300s), Targets());
  EXPECT_EQ(list_prefetching_hosts(), Targets({"c1", "c2", "c3", "c4"}));

  hosts_.erase("c1");
  for (auto& [host, report] : hosts_) {
    if (planner_.FindPrefetch(host)) report.available_size = uint64_t{11} << 30;
  }
  EXPECT_EQ(RunFor(300s), Targets());
  EXPECT_EQ(list_prefetching_hosts(), Targets({"c2", "c3", "c4", "c5"}));

  host_states_["c0"] = HostState::kActive;
  EXPECT_EQ(RunFor(1s), Targets());
  EXPECT_EQ(list_prefetching_hosts(), Targets());

  host_states_["c0"] = HostState::kDraining;
  EXPECT_EQ(RunFor(10s), Targets());
  hosts_.erase("c0");
  EXPECT_EQ(RunFor(300s), Targets({"c5", "c6"}));
}

TEST_F(ReplacementPlannerTest, AnEarlierDirectoryOnTheMembersOwnHostNeedsOnlyItsPeers) {
  const NodeId member{NodeRole::kData, 0, 2};
  seeding_members_ = {member};
  RunFor(1s);
  EXPECT_TRUE(planner_.IsDirectoryObsolete(member, "c0"));
  EXPECT_FALSE(planner_.IsDirectoryObsolete(member, "c1"));
  seeding_members_.insert({NodeRole::kData, 0, 1});
  RunFor(1s);
  EXPECT_FALSE(planner_.IsDirectoryObsolete(member, "c0"));
}

TEST_F(ReplacementPlannerTest, APrimaryIsNotReplaced) {
  AddHost("a1", 9);
  host_states_["a0"] = HostState::kDraining;
  EXPECT_EQ(RunFor(300s), Targets());
}

TEST_F(ReplacementPlannerTest, GroupsWithoutAPrimaryAreRepairedAtOnceOnlyForALostHost) {
  AddHost("c1", 9);
  hosts_.erase("c0");
  have_primaries_ = false;
  EXPECT_EQ(RunFor(300s), Targets());
  host_states_["c0"] = HostState::kLost;
  EXPECT_EQ(RunFor(9s).size(), 9);
}

TEST_F(ReplacementPlannerTest, ALostHostKeepsAMemberThatIsOneOfOnlyTwoVoters) {
  AddHost("c1", 9);
  hosts_.erase("c0");
  have_primaries_ = false;
  host_states_["c0"] = HostState::kLost;
  non_voter_index_ = 1;
  EXPECT_EQ(RunFor(300s), Targets());
  non_voter_index_ = 2;
  EXPECT_EQ(RunFor(9s).size(), 9);
}

}  // namespace
}  // namespace snapshard::cluster
