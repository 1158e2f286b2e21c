#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/fault_injector.h"
#include "simulation/environment/seeds.h"
#include "txn/data_protocol.h"
#include "txn/session_protocol.h"

namespace snapshard::simulation {
namespace {

using std::chrono::seconds;
using testing::IsEmpty;

DataNodeOptions GenerateDataNodeOptions(Random& random) {
  if (random.IsOneIn(3)) return {};
  return {.spill_threshold = random.GenerateBelow(2),
          .spill_batch_size = size_t{1} << random.GenerateBelow(8),
          .prepare_part_size = size_t{1} << random.GenerateBelow(8),
          .lock_slice_count = size_t{1} << random.GenerateBelow(4),
          .max_backlog_size = size_t{1} << random.GenerateBelow(20)};
}

ClusterOptions GenerateClusterOptions(uint64_t seed) {
  constexpr std::array<GroupId, 6> kGroupCounts = {1, 2, 2, 2, 3, 5};
  Random random(seed);
  return {.simulation = GenerateSimulationOptions(seed, random.Choose(kGroupCounts)),
          .replication = GenerateReplicationOptions(random),
          .data_node = GenerateDataNodeOptions(random),
          .coordinator_count = static_cast<uint16_t>(random.GenerateBetween(2, 3)),
          .loop_count = static_cast<uint16_t>(random.IsOneIn(4) ? 2 : 1),
          .client_count = static_cast<int>(random.GenerateBetween(1, 3))};
}

// Whether a coordinator sends a prepare, a commit or a decision.
bool IsCommitStep(const ObservedMessage& message) {
  if (message.sender.role != NodeRole::kCoordinator) return false;
  if (message.service == Service::kManagerSession) {
    const auto request = *Decode<session_protocol::Request>(message.bytes);
    const auto* submit = std::get_if<session_protocol::SubmitBatch>(&request);
    return submit != nullptr && !submit->batch.commits.empty();
  }
  if (message.service != Service::kData) return false;
  const auto request = *Decode<data_protocol::Request>(message.bytes);
  const auto* execute = std::get_if<data_protocol::Execute>(&request);
  return std::holds_alternative<data_protocol::Prepare>(request) ||
         std::holds_alternative<data_protocol::Decide>(request) ||
         (execute != nullptr && execute->prepares);
}

// Interrupts the sender or the receiver of some commit steps, at once or while the step runs.
// Also counts the answers of witnesses.
void ObserveMessages(SimulatedCluster& cluster, FaultInjector& faults, uint64_t& witness_count) {
  Random& random = cluster.simulation.GetRandom();
  const uint64_t period = uint64_t{50} << random.GenerateBelow(10);
  cluster.simulation.GetNetwork().SetObserver([&, period](const ObservedMessage& message) {
    if (message.service == Service::kManagerWitness && message.sender.role == NodeRole::kManager) {
      ++witness_count;
    }
    if (!random.IsOneIn(period) || !IsCommitStep(message)) return;
    SimulatedNode& node = cluster.GetNode(random.IsOneIn(2) ? message.sender : message.receiver);
    if (random.IsOneIn(3)) return faults.InterruptNode(node);
    const SimulationOptions& options = cluster.simulation.GetOptions();
    const Duration step_time = 8 * options.packet_delay.typical + 2 * options.flush_delay.typical;
    cluster.simulation.Schedule(random.GenerateDuration({}, step_time),
                                [&faults, &node] { faults.InterruptNode(node); });
  });
}

struct RunSummary {
  std::vector<std::string> violations;
  uint64_t trace_hash = 0;
};

// Adds to `totals` how often each fault and each result occurred.
RunSummary RunWithFaults(uint64_t seed, std::map<std::string, uint64_t>& totals) {
  SimulatedCluster cluster(GenerateClusterOptions(seed));
  FaultInjector faults(cluster.deployment);
  ObserveMessages(cluster, faults, totals["witnessed snapshots"]);
  cluster.StartWorkload();
  faults.Run(cluster.simulation.GetRandom().GenerateDuration(seconds(5), seconds(25)));
  RunSummary summary{cluster.Finish(), cluster.simulation.GetScheduler().GetTraceHash()};

  for (const auto& [name, count] : faults.GetFaultCounts()) totals[std::string(name)] += count;
  for (const auto& [code, count] : cluster.GetWorkload().GetResultCounts()) totals[code] += count;
  totals["events"] += cluster.simulation.GetScheduler().GetEventCount();
  totals["seconds"] += cluster.simulation.GetTime() / seconds(1);
  return summary;
}

TEST(RandomFaultTest, KeepsThePromises) {
  std::map<std::string, uint64_t> totals;
  ForEachSeed(500, [&](uint64_t seed) {
    const std::vector<std::string> violations = RunWithFaults(seed, totals).violations;
    EXPECT_TRUE(violations.empty()) << "seed " << seed << ": " << violations.front();
  });
  fmt::print("totals: {}\n", totals);
}

TEST(RandomFaultTest, ReplaysIdentically) {
  std::map<std::string, uint64_t> totals;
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
      EXPECT_THAT(code, testing::AnyOf("00000", "40001", "55P03", "57014"));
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
