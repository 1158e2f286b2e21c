#include "cluster/zones.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "cluster/administration.h"
#include "cluster/placement.h"

namespace snapshard::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The hosts are listed zone by zone, so consecutive ones must not get the same group.
Config MakeConfig(const std::vector<int>& zone_sizes, int group_count,
                  const std::string& primary_zone = "") {
  Topology topology = {
      .group_count = group_count, .coordinator_count = 2, .primary_zone = primary_zone};
  for (size_t zone = 0; zone < zone_sizes.size(); ++zone) {
    for (int index = 0; index < zone_sizes[zone]; ++index) {
      topology.hosts.push_back(fmt::format("h{}-{}", zone, index));
      topology.host_zones[topology.hosts.back()] = fmt::format("z{}", zone);
    }
  }
  return {.host_zones = topology.host_zones,
          .primary_zone = primary_zone,
          .nodes = *PlaceNodes(topology)};
}

ClusterStatus MakeStatus(const Config& config, uint16_t primary_index) {
  ClusterStatus status;
  for (const NodeId node_id : config.GetNodes()) {
    status[node_id] = {
        .state = node_id.index == primary_index ? NodeState::kPrimary : NodeState::kStandby,
        .is_ready = true};
  }
  return status;
}

std::vector<std::string> DescribeRisks(const Config& config, const ClusterStatus& status) {
  std::vector<std::string> descriptions;
  for (const ZoneRisk& risk : FindZoneRisks(config, status)) descriptions.push_back(risk.ToString());
  return descriptions;
}

TEST(ZonesTest, NewClusterToleratesTheLossOfAnyZone) {
  for (const std::vector<int>& zone_sizes :
       {std::vector{1, 1, 1}, {8, 8, 8}, {9, 2, 1}, {3, 3, 3, 3}, {1, 20, 1, 2, 5}}) {
    for (const int group_count : {1, 5, 64}) {
      EXPECT_THAT(DescribeRisks(MakeConfig(zone_sizes, group_count), {}), IsEmpty());
      const Config config = MakeConfig(zone_sizes, group_count, "z2");
      EXPECT_THAT(DescribeRisks(config, {}), IsEmpty());
      for (const NodeId node_id : config.GetNodes()) {
        if (node_id.role == NodeRole::kCoordinator) continue;
        EXPECT_EQ(config.IsInPrimaryZone(node_id), node_id.index == 0);
      }
    }
  }
}

TEST(ZonesTest, EqualZonesGetEvenNodesAndPrimaries) {
  for (int zone_count = 3; zone_count <= 5; ++zone_count) {
    for (int zone_size = 1; zone_size <= 12; ++zone_size) {
      SCOPED_TRACE(fmt::format("{} zones of {} hosts", zone_count, zone_size));
      const Config config = MakeConfig(std::vector<int>(zone_count, zone_size), 64);
      std::vector<size_t> member_counts;
      std::vector<size_t> primary_counts;
      for (const auto& [host, zone] : config.host_zones) {
        std::vector<NodeId> members = config.GetNodesOfHost(host);
        std::erase_if(members, [](NodeId node_id) { return node_id.role == NodeRole::kCoordinator; });
        member_counts.push_back(members.size());
        primary_counts.push_back(std::ranges::count(members, 0, &NodeId::index));
      }
      EXPECT_LE(std::ranges::max(member_counts) - std::ranges::min(member_counts), 1);
      EXPECT_LE(std::ranges::max(primary_counts) - std::ranges::min(primary_counts), 1);
    }
  }
}

TEST(ZonesTest, NodeThatIsNotReadyMakesTheOtherZonesRisks) {
  const Config config = MakeConfig({1, 1, 1}, 2, "z0");
  ClusterStatus status = MakeStatus(config, 0);
  EXPECT_THAT(DescribeRisks(config, status), IsEmpty());
  for (const char* name : {"manager-0", "data-1-0", "coordinator-0"}) {
    status[*ParseNodeName(name)] = {};
  }
  EXPECT_THAT(
      DescribeRisks(config, status),
      ElementsAre("the loss of zone z1 would stop groups manager, data-1 and all coordinators",
                  "the loss of zone z2 would stop groups manager, data-1"));
}

TEST(ZonesTest, RebalanceMovesPrimariesOnlyIntoThePrimaryZone) {
  const Config config = MakeConfig({2, 2, 2}, 8, "z1");
  EXPECT_THAT(PlanRebalance(config, MakeStatus(config, 0)), IsEmpty());
  ClusterStatus status = MakeStatus(config, 2);
  const NodeId failed_member = *ParseNodeName("data-3-0");
  status[failed_member] = {};
  const std::vector<NodeId> targets = PlanRebalance(config, status);
  EXPECT_EQ(targets.size(), 8);
  for (const NodeId target : targets) {
    EXPECT_TRUE(config.IsInPrimaryZone(target) && target != failed_member) << target.GetName();
  }
}

}  // namespace
}  // namespace snapshard::cluster
