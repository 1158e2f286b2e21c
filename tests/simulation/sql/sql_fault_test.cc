#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>

#include "common/cluster_version.h"
#include "common/codec.h"
#include "common/metrics.h"
#include "simulation/base_cluster/random_resizes.h"
#include "simulation/environment/seeds.h"
#include "simulation/sql/sql_workload.h"

namespace snapshard::simulation {
namespace {

constexpr std::array kCallCounterNames = {
    "coordinator_delegated_calls_total", "coordinator_outdated_calls_total",
    "coordinator_declined_calls_total", "data_increments_total"};

struct RunSummary {
  Status violation;
  uint64_t trace_hash = 0;
  EventCounts counts;

  SNAPSHARD_FIELDS(violation, trace_hash, counts)
};

// Delays the commits of one coordinator at a time, so that statements wait for undecided holders.
void DelayCommits(SqlCluster& cluster) {
  using namespace std::chrono_literals;
  Simulation& simulation = cluster.simulation;
  Random& random = simulation.GetRandom();
  for (const Duration end_time = simulation.GetTime() + 4s; simulation.GetTime() < end_time;) {
    SimulatedNode& coordinator = cluster.GetNode(
        GetCoordinatorId(random.GenerateBelow(cluster.GetOptions().coordinator_count)));
    for (uint16_t index = 0; index < kMemberCount; ++index)
      simulation.Block(coordinator, cluster.GetNode(GetManagerId(index)));
    simulation.RunFor(random.GenerateDuration(5ms, 80ms));
    simulation.HealNetwork();
    simulation.RunFor(random.GenerateDuration(5ms, 40ms));
  }
}

RunSummary RunWorkload(uint64_t seed, bool has_faults, bool mixes_isolation_levels,
                       bool has_resizes, bool has_calls) {
  RunSummary summary;
  for (const char* name : kCallCounterNames) summary.counts[name] -= GetCounterValue(name);
  ClusterOptions options =
      has_resizes ? GenerateResizableClusterOptions(seed) : GenerateClusterOptions(seed);
  // A delegated call can scan these tables only if one group has all their rows.
  if (has_calls && !has_resizes && seed % 3 == 0) options.simulation.group_count = 1;
  SqlCluster cluster(options);
  FaultInjector faults(cluster.deployment);
  SqlWorkload workload(cluster, mixes_isolation_levels);
  if (has_calls) workload.AddCallsAndIncrements();
  if (has_calls && GetActiveClusterVersion() >= 6) workload.AddTemporaryTableClients();
  std::optional<RandomResizes> resizes;
  if (has_resizes) resizes.emplace(cluster, faults, summary.counts);
  if (has_faults) {
    if (workload.HasHotRowClients()) DelayCommits(cluster);
    // Most statements need every group, so frequent faults would leave few of them to meet.
    InjectRandomFaults(cluster, faults, summary.counts, /*gap_factor=*/4);
    summary.violation = workload.CheckRecovery();
  } else {
    cluster.simulation.RunFor(std::chrono::seconds(8));
  }
  if (resizes) resizes->Stop();
  if (summary.violation.IsOk()) summary.violation = workload.Finish();
  if (summary.violation.IsOk() && resizes) summary.violation = resizes->CheckCompletion();
  summary.trace_hash = cluster.simulation.GetScheduler().GetTraceHash();
  workload.CountResults(summary.counts);
  CopyContentionCounters(summary.counts);
  for (const char* name :
       {"coordinator_provisional_reads_total", "coordinator_repeated_reads_total"})
    summary.counts[name] = GetCounterValue(name);
  for (const char* name : kCallCounterNames) summary.counts[name] += GetCounterValue(name);
  summary.counts["runs at version 6"] = GetActiveClusterVersion() >= 6 ? 1 : 0;
  summary.counts["seconds"] = cluster.simulation.GetTime() / std::chrono::seconds(1);
  return summary;
}

// Messages contain fragment IDs, which come from a counter of the process. In a child process, a
// seed has the same trace whichever seeds precede it. A crash also ends only that seed.
RunSummary RunInChildProcess(uint64_t seed, bool has_faults, bool mixes_isolation_levels = false,
                             bool has_resizes = false, bool has_calls = false) {
  std::array<int, 2> descriptors{};
  CHECK_EQ(pipe(descriptors.data()), 0);
  const auto [read_descriptor, write_descriptor] = descriptors;
  std::fflush(nullptr);
  const pid_t child_id = fork();
  CHECK_GE(child_id, 0);
  if (child_id == 0) {
    const std::string bytes =
        Encode(RunWorkload(seed, has_faults, mixes_isolation_levels, has_resizes, has_calls));
    CHECK_EQ(write(write_descriptor, bytes.data(), bytes.size()), std::ssize(bytes));
    std::exit(0);
  }
  close(write_descriptor);
  std::string bytes;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(read_descriptor, buffer.data(), buffer.size())) > 0;)
    bytes.append(buffer.data(), size);
  close(read_descriptor);
  int wait_status = 0;
  CHECK_EQ(waitpid(child_id, &wait_status, 0), child_id);
  if (wait_status != 0) return {MakeViolation("crash: the wait status is {}", wait_status)};
  return *Decode<RunSummary>(bytes);
}

EventCounts ExpectNoViolations(uint64_t seed_count, bool has_faults,
                               bool mixes_isolation_levels = false, bool has_resizes = false,
                               bool has_calls = false) {
  EventCounts totals;
  ForEachSeed(seed_count, [&](uint64_t seed) {
    const RunSummary summary =
        RunInChildProcess(seed, has_faults, mixes_isolation_levels, has_resizes, has_calls);
    EXPECT_TRUE(summary.violation.IsOk())
        << "seed " << seed << ": " << summary.violation.GetError().message;
    for (const auto& [name, count] : summary.counts) totals[name] += count;
  });
  fmt::print("totals: {}\n", totals);
  return totals;
}

TEST(RandomSqlTest, KeepsThePromises) { ExpectNoViolations(100, /*has_faults=*/true); }

// A fault can end a deadlock, and excuses more errors.
TEST(RandomSqlTest, HealthyClusterHasNoDeadlockOrOutage) {
  EXPECT_THAT(
      ExpectNoViolations(20, /*has_faults=*/false),
      testing::Not(testing::Contains(testing::Key(testing::ContainsRegex("error (08|57P)")))));
}

TEST(RandomReadCommittedTest, KeepsThePromises) {
  ExpectNoViolations(40, /*has_faults=*/true, /*mixes_isolation_levels=*/true);
}

TEST(RandomReadCommittedTest, HealthyClusterHasNoDeadlockOrOutage) {
  EXPECT_THAT(
      ExpectNoViolations(10, /*has_faults=*/false, /*mixes_isolation_levels=*/true),
      testing::Not(testing::Contains(testing::Key(testing::ContainsRegex("error (08|57P)")))));
}

TEST(RandomSqlTest, KeepsThePromisesDuringResizes) {
  ExpectNoViolations(12, /*has_faults=*/true, /*mixes_isolation_levels=*/true,
                     /*has_resizes=*/true);
}

TEST(RandomSqlTest, ResizesCauseNoOutage) {
  EXPECT_THAT(
      ExpectNoViolations(6, /*has_faults=*/false, /*mixes_isolation_levels=*/true,
                         /*has_resizes=*/true),
      testing::Not(testing::Contains(testing::Key(testing::ContainsRegex("error (08|57P)")))));
}

void ExpectNoViolationsWithCalls(uint64_t seed_count, bool has_faults, bool has_resizes) {
  EventCounts totals = ExpectNoViolations(seed_count, has_faults, /*mixes_isolation_levels=*/true,
                                          has_resizes, /*has_calls=*/true);
  const bool has_version_6 = totals["runs at version 6"] > 0;
  EXPECT_EQ(totals["coordinator_delegated_calls_total"] > 0, has_version_6);
  EXPECT_EQ(totals["data_increments_total"] > 0, has_version_6);
  EXPECT_EQ(totals["checks of temporary tables"] > 0, has_version_6);
}

TEST(RandomCallTest, KeepsThePromises) {
  ExpectNoViolationsWithCalls(12, /*has_faults=*/true, /*has_resizes=*/false);
}

TEST(RandomCallTest, KeepsThePromisesWithoutFaults) {
  ExpectNoViolationsWithCalls(6, /*has_faults=*/false, /*has_resizes=*/false);
}

TEST(RandomCallTest, KeepsThePromisesDuringResizes) {
  ExpectNoViolationsWithCalls(4, /*has_faults=*/true, /*has_resizes=*/true);
}

TEST(RandomSqlTest, ReplaysIdentically) {
  std::vector<std::string> allocations;
  ForEachSeed(5, [&](uint64_t seed) {
    const RunSummary first = RunInChildProcess(seed, /*has_faults=*/true);
    // Other addresses in the second run reveal an order that depends on pointers.
    for (size_t size = 16; size < 4096; size += 8) allocations.emplace_back(size, 'x');
    const RunSummary second = RunInChildProcess(seed, /*has_faults=*/true);
    EXPECT_NE(first.trace_hash, 0);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counts, second.counts) << "seed " << seed;
  });
}

}  // namespace
}  // namespace snapshard::simulation
