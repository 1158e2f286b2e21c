#include "routing/topology.h"

#include <gtest/gtest.h>

#include <set>

namespace snapshard::routing {
namespace {

constexpr GroupId kGroupCount = 256;

NodeId GetCoordinator(uint16_t index) { return {NodeRole::kCoordinator, 0, index}; }

Topology BuildTopologyWithHostPerNode(uint16_t coordinator_count) {
  std::map<NodeId, std::string> hosts;
  const auto add_node = [&](NodeId node) { hosts[node] = node.GetName(); };
  for (uint16_t index = 0; index < coordinator_count; ++index) add_node(GetCoordinator(index));
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    add_node({NodeRole::kManager, 0, index});
    for (GroupId group = 0; group < kGroupCount; ++group) add_node({NodeRole::kData, group, index});
  }
  return Topology(hosts);
}

TEST(TopologyTest, ManagerUsesItsRelayOnlyWithManyCoordinators) {
  const NodeId manager{NodeRole::kManager};
  const auto list_relays = [&](uint16_t coordinator_count) {
    const Topology topology = BuildTopologyWithHostPerNode(coordinator_count);
    return topology.GetRoutes(GetCoordinator(0), manager).front().relays;
  };
  EXPECT_EQ(list_relays(32), std::vector{GetCoordinator(0)});
  EXPECT_EQ(list_relays(33), (std::vector{GetCoordinator(0), manager}));
  EXPECT_EQ(BuildTopologyWithHostPerNode(33).GetRoutes(manager, {NodeRole::kManager, 0, 1}),
            std::vector{Route{RouteKind::kDirect}});
}

TEST(TopologyTest, RemovedNodeIsAloneOnItsHost) {
  const Topology topology = BuildTopologyWithHostPerNode(1);
  const NodeId removed{NodeRole::kData, kGroupCount, 0};
  EXPECT_EQ(topology.GetNextNodeOfHost(removed), removed);
  EXPECT_EQ(topology.SkipRelaysOfHost(removed), removed);
  const std::vector<Route> routes =
      topology.GetForwardedRoutes({NodeRole::kData, 0, 0}, {NodeRole::kData, 1, 0}, {removed});
  ASSERT_EQ(routes.size(), 1);
  EXPECT_EQ(routes.front().relays, std::vector{removed});
}

TEST(TopologyTest, CrashInALargeClusterProbesFewHosts) {
  const NodeId member{NodeRole::kData, 100, 0};
  for (const uint16_t coordinator_count : {1, 100}) {
    const Topology topology = BuildTopologyWithHostPerNode(coordinator_count);
    for (const auto& forwarders : {topology.ListThirdHosts(GetCoordinator(0), member),
                                   topology.ListThirdHosts(member, GetCoordinator(0))}) {
      EXPECT_GE(forwarders.size(), 4);
      EXPECT_LE(forwarders.size(), 6);
    }
  }
}

TEST(TopologyTest, SearchesOfALargeClusterOpenFewConnectionsToAPrimary) {
  constexpr uint16_t kCoordinatorCount = 100;
  const Topology topology = BuildTopologyWithHostPerNode(kCoordinatorCount);
  std::set<NodeId> forwarders;
  for (uint16_t index = 0; index < kCoordinatorCount; ++index) {
    for (uint64_t search = 0; search < 20; ++search) {
      for (const NodeId forwarder :
           topology.ChooseForwarders(GetCoordinator(index), {NodeRole::kData, 100, 0},
                                     search * 101 + index, /*includes_members=*/search % 2 == 0)) {
        if (forwarder.role != NodeRole::kCoordinator) forwarders.insert(forwarder);
      }
    }
  }
  // Its two standbys, and its six candidates, of which one is a coordinator.
  EXPECT_EQ(forwarders.size(), 7);
}

}  // namespace
}  // namespace snapshard::routing
