#include "cluster/membership.h"

#include <gtest/gtest.h>

#include "cluster/administration.h"
#include "cluster/placement.h"
#include "cluster/resizing.h"
#include "simulation/environment/random.h"

namespace snapshard::cluster {
namespace {

Config CreateConfig() {
  return {
      .cluster_id = 7,
      .nodes = *PlaceNodes({.group_count = 2, .coordinator_count = 2, .hosts = {"a", "b", "c"}})};
}

// A change that is impossible in `config` leaves it as it is.
void ApplyRandomChange(Config& config, simulation::Random& random) {
  const std::vector<NodeId> node_ids = config.GetNodes();
  const NodeId node_id = random.Choose(node_ids);
  const std::string host = fmt::format("host{}", random.GenerateBelow(5));
  switch (random.GenerateBelow(5)) {
    case 0:
      CHECK_OK(AddCoordinator(config, host, 7432).GetStatus());
      return;
    case 1:
      CHECK_OK(AddGroups(config, 1, {"a", "b", "c"}, std::nullopt));
      return;
    case 2:
      if (config.GetGroupCount() > 1) RemoveGroups(config, config.GetGroupCount() - 1);
      return;
    default:
      std::ignore = node_id.role == NodeRole::kCoordinator
                        ? RemoveCoordinator(config, node_id)
                        : ReplaceMember(config, node_id, host, 7432);
  }
}

TEST(MembershipTest, MergingAnyTwoVersionsOfOneHistoryGivesTheLaterOne) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    simulation::Random random(seed);
    Config config = CreateConfig();
    std::vector<Membership> history;
    while (history.size() < 30) {
      ApplyRandomChange(config, random);
      const Membership latest = history.emplace_back(ExtractMembership(config));
      for (const Membership& earlier : history) {
        ASSERT_TRUE(MergeMemberships(earlier, latest) == latest) << "seed " << seed;
        ASSERT_TRUE(MergeMemberships(latest, earlier) == latest) << "seed " << seed;
      }
    }
  }
}

TEST(MembershipTest, ACommandAndAnAutomaticReplacementBothCount) {
  constexpr NodeId kMember{NodeRole::kData, 0, 1};
  constexpr NodeId kRemovedMember{NodeRole::kData, 1, 1};
  Config logged = CreateConfig();
  for (const NodeId member : {kMember, kRemovedMember})
    logged.nodes[member] = {"d", member.group, 9, 0, kAutomaticGenerationStep};
  Config edited = CreateConfig();
  RemoveGroups(edited, 1);
  const Membership merged = MergeMemberships(ExtractMembership(logged), ExtractMembership(edited));
  EXPECT_EQ(merged.nodes.at(kMember).host, "d");
  EXPECT_FALSE(merged.nodes.contains(kRemovedMember));
}

TEST(MembershipTest, AnotherClusterIsIgnored) {
  Config other = CreateConfig();
  other.cluster_id = 8;
  RemoveGroups(other, 1);
  const Membership own = ExtractMembership(CreateConfig());
  EXPECT_TRUE(MergeMemberships(own, ExtractMembership(other)) == own);
}

}  // namespace
}  // namespace snapshard::cluster
