#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/base_cluster/random_resizes.h"
#include "simulation/base_cluster/random_run.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/seeds.h"

namespace snapshard::simulation {
namespace {

using std::chrono::seconds;
using testing::IsEmpty;

struct RunSummary {
  std::vector<std::string> violations;
  uint64_t trace_hash = 0;
};

// Adds to `totals` how often each fault and each result occurred.
RunSummary RunWithFaults(uint64_t seed, EventCounts& totals) {
  SimulatedCluster cluster(GenerateClusterOptions(seed));
  FaultInjector faults(cluster.deployment);
  cluster.StartWorkload();
  InjectRandomFaults(cluster, faults, totals);
  RunSummary summary{cluster.Finish(), cluster.simulation.GetScheduler().GetTraceHash()};

  for (const auto& [code, count] : cluster.GetWorkload().GetResultCounts()) totals[code] += count;
  totals["events"] += cluster.simulation.GetScheduler().GetEventCount();
  totals["seconds"] += cluster.simulation.GetTime() / seconds(1);
  return summary;
}

TEST(RandomFaultTest, KeepsThePromises) {
  EventCounts totals;
  ForEachSeed(500, [&](uint64_t seed) {
    const std::vector<std::string> violations = RunWithFaults(seed, totals).violations;
    EXPECT_TRUE(violations.empty()) << "seed " << seed << ": " << violations.front();
  });
  CopyContentionCounters(totals);
  fmt::print("totals: {}\n", totals);
}

TEST(RandomFaultTest, KeepsThePromisesDuringResizes) {
  EventCounts totals;
  ForEachSeed(40, [&](uint64_t seed) {
    SimulatedCluster cluster(GenerateResizableClusterOptions(seed));
    cluster.history.initial_group_count = cluster.GetGroupCount();
    FaultInjector faults(cluster.deployment);
    RandomResizes resizes(cluster, faults, totals);
    cluster.StartWorkload();
    InjectRandomFaults(cluster, faults, totals, /*gap_factor=*/1 << seed % 5);
    resizes.Stop();
    const std::vector<std::string> violations = cluster.Finish();
    EXPECT_TRUE(violations.empty()) << "seed " << seed << ": " << violations.front();
    const Status status = resizes.CheckCompletion();
    EXPECT_TRUE(status.IsOk()) << "seed " << seed << ": " << status.ToString();
  });
  fmt::print("totals: {}\n", totals);
}

// As when the grid of a PacingPolicy starts and ends.
TEST(RandomFaultTest, KeepsThePromisesWithDelayedBatches) {
  EventCounts totals;
  ForEachSeed(40, [&](uint64_t seed) {
    Random random(seed);
    auto options = GenerateClusterOptions(seed);
    options.replication.get_batch_delay = [&random] {
      return std::chrono::microseconds(random.IsOneIn(4) ? 0 : random.GenerateBelow(8000));
    };
    SimulatedCluster cluster(options);
    FaultInjector faults(cluster.deployment);
    cluster.StartWorkload();
    InjectRandomFaults(cluster, faults, totals);
    EXPECT_THAT(cluster.Finish(), IsEmpty()) << "seed " << seed;
  });
}

TEST(RandomFaultTest, ReplaysIdentically) {
  EventCounts totals;
  std::map<uint64_t, uint64_t> seeds_by_hash;
  ForEachSeed(10, [&](uint64_t seed) {
    EXPECT_TRUE(seeds_by_hash.emplace(RunWithFaults(seed, totals).trace_hash, seed).second);
  });
  // In another order, so that state that outlives a run would show.
  for (const auto& [hash, seed] : seeds_by_hash) {
    EXPECT_EQ(RunWithFaults(seed, totals).trace_hash, hash) << "seed " << seed;
  }
}

// A fault can end a deadlock, and excuses most errors. So some runs have none.
TEST(RandomFaultTest, HealthyClusterHasNoDeadlockFailoverOrExpiry) {
  ForEachSeed(30, [](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SimulatedCluster cluster(GenerateClusterOptions(seed));
    cluster.StartWorkload();
    cluster.simulation.RunFor(seconds(8));
    EXPECT_THAT(cluster.Finish(), IsEmpty());
    for (const auto& [code, count] : cluster.GetWorkload().GetResultCounts()) {
      EXPECT_THAT(code, testing::AnyOf("00000", "40001", "40P01", "55P03", "57014"));
    }
    for (const SimulatedNode* node : cluster.deployment.GetNodes()) {
      const NodeId node_id = node->GetId();
      if (node_id.role == NodeRole::kCoordinator || node_id.index != 0) continue;
      EXPECT_EQ(cluster.deployment.GetState(node_id), MemberState::kPrimary);
    }
  });
}

}  // namespace
}  // namespace snapshard::simulation
