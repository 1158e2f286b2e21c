#include "cluster/placement.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <set>

#include "cluster/administration.h"
#include "common/functional.h"

namespace snapshard::cluster {
namespace {

Topology MakeTopology(int host_count, int group_count) {
  Topology topology = {.group_count = group_count, .coordinator_count = 8};
  for (int index = 0; index < host_count; ++index)
    topology.hosts.push_back(fmt::format("h{}", index));
  return topology;
}

// Returns the difference between the most and the fewest selected nodes on a host.
int GetImbalance(const Topology& topology, const Config& config,
                 Function<bool(NodeId)> is_selected) {
  std::vector<int> counts;
  counts.reserve(topology.hosts.size());
  for (const std::string& host : topology.hosts) {
    counts.push_back(std::ranges::count_if(config.GetNodesOfHost(host), std::ref(is_selected)));
  }
  return std::ranges::max(counts) - std::ranges::min(counts);
}

TEST(PlacementTest, SeparatesMembersAndSpreadsNodesAndPrimaries) {
  for (int host_count = 3; host_count <= 210; host_count += 1 + host_count / 12) {
    for (const int group_count : {1, 2, 5, 64}) {
      SCOPED_TRACE(fmt::format("{} hosts, {} groups", host_count, group_count));
      const Topology topology = MakeTopology(host_count, group_count);
      const Config config = {.nodes = *PlaceNodes(topology)};
      std::set<std::tuple<NodeRole, GroupId, std::string>> group_hosts;
      for (const auto& [node_id, node] : config.nodes) {
        if (node_id.role == NodeRole::kCoordinator) continue;
        EXPECT_TRUE(group_hosts.emplace(node_id.role, node_id.group, node.host).second);
      }
      EXPECT_LE(GetImbalance(topology, config, [](NodeId) { return true; }), 1);
      EXPECT_LE(GetImbalance(topology, config,
                             [](NodeId node_id) {
                               return node_id.role != NodeRole::kCoordinator && node_id.index == 0;
                             }),
                1);
    }
  }
}

TEST(PlacementTest, RefusesAnUnusableTopology) {
  const struct {
    Topology topology;
    std::string expected_error;
  } kTestCases[] = {
      {{.hosts = {"a"}}, "at least 3 hosts"},
      {{.hosts = {"a", "b"}}, "at least 3 hosts"},
      {{.hosts = {"a", "b", "a"}}, "host a is listed twice"},
      {{.hosts = {"a", "b", "c:1"}}, "invalid host"},
      {{.hosts = {"a", "b", "c"}, .manager_hosts = {"d"}}, "3 manager hosts"},
      {{.first_port = 65530, .hosts = {"127.0.0.1"}}, "more ports"},
  };
  for (const auto& test_case : kTestCases) {
    EXPECT_THAT(PlaceNodes(test_case.topology).GetStatus().ToString(),
                testing::HasSubstr(test_case.expected_error));
  }
}

TEST(RebalanceTest, EvensOutRandomPrimariesAndThenMovesNone) {
  std::mt19937 random(1);
  for (int host_count = 3; host_count <= 20; ++host_count) {
    SCOPED_TRACE(host_count);
    const Topology topology = MakeTopology(host_count, 64);
    const Config config = {.nodes = *PlaceNodes(topology)};
    ClusterStatus status;
    const auto promote = [&](NodeId target) {
      for (const NodeId member : GetGroupMembers(target)) {
        status[member] = {.state = member == target ? NodeState::kPrimary : NodeState::kStandby,
                          .is_ready = true};
      }
    };
    for (NodeId node_id : config.GetNodes()) {
      node_id.index = random() % kMemberCount;
      if (node_id.role != NodeRole::kCoordinator) promote(node_id);
    }
    for (const NodeId target : PlanRebalance(config, status)) promote(target);
    EXPECT_LE(
        GetImbalance(topology, config,
                     [&](NodeId node_id) { return status[node_id].state == NodeState::kPrimary; }),
        1);
    EXPECT_THAT(PlanRebalance(config, status), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace snapshard::cluster
