#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "simulation/base_cluster/random_resizes.h"
#include "simulation/environment/seeds.h"
#include "simulation/sql/feed_consumer.h"
#include "simulation/sql/sql_workload.h"

namespace snapshard::simulation {
namespace {

// A member that is seeded from a checkpoint lacks the earlier log.
uint64_t CountLostLogs(EventCounts& counts) {
  return counts["erase the disk"] + counts["revert the disk"] + counts["replace the machine"] +
         counts["damage a file"] + counts["damage an unread block"];
}

Status RunWithConsumers(uint64_t seed, bool has_faults, EventCounts& counts) {
  const bool has_resizes = seed % 3 == 0;
  SqlCluster cluster(has_resizes ? GenerateResizableClusterOptions(seed)
                                 : GenerateClusterOptions(seed));
  FaultInjector faults(cluster.deployment);
  SqlWorkload workload(cluster, /*mixes_isolation_levels=*/seed % 2 == 0);
  workload.AssumePublishedTables();
  FeedConsumer first_consumer(cluster, "first", counts);
  FeedConsumer second_consumer(cluster, "second", counts);
  std::optional<RandomResizes> resizes;
  if (has_resizes) resizes.emplace(cluster, faults, counts);
  if (has_faults) {
    cluster.simulation.RunFor(
        cluster.simulation.GetRandom().GenerateDuration({}, std::chrono::seconds(4)));
    InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    RETURN_IF_ERROR(workload.CheckRecovery());
  } else {
    cluster.simulation.RunFor(std::chrono::seconds(20));
  }
  if (resizes) resizes->Stop();
  RETURN_IF_ERROR(first_consumer.Finish());
  RETURN_IF_ERROR(second_consumer.Finish());
  if (counts["feed gaps"] > 0 && CountLostLogs(counts) < kMemberCount - 1)
    return MakeViolation("feed: a slot has a gap after {} lost logs", CountLostLogs(counts));
  RETURN_IF_ERROR(workload.Finish());
  return resizes ? resizes->CheckCompletion() : Status();
}

void ExpectNoFeedViolations(uint64_t seed_count, bool has_faults) {
  EventCounts totals;
  ForEachSeed(seed_count, [&](uint64_t seed) {
    EventCounts counts;
    const Status violation = RunWithConsumers(seed, has_faults, counts);
    EXPECT_TRUE(violation.IsOk()) << "seed " << seed << ": " << violation.ToString();
    for (const auto& [name, count] : counts) totals[name] += count;
  });
  fmt::print("totals: {}\n", totals);
}

TEST(RandomFeedTest, DeliversEachCommitWholeAndInOrder) {
  ExpectNoFeedViolations(18, /*has_faults=*/true);
}

TEST(RandomFeedTest, HasNoGapWithoutTheLossOfDisks) {
  ExpectNoFeedViolations(6, /*has_faults=*/false);
}

}  // namespace
}  // namespace snapshard::simulation
