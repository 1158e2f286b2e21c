#include "coordinator/session/host/latency_breakdown.h"

#include <gtest/gtest.h>

#include <map>

#include "common/metrics.h"
#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using SecondsByStage = std::map<std::string, double>;

TEST(LatencyBreakdownTest, SumsTheStagesOfTheSlowestTransactions) {
  LatencyBreakdown breakdown;
  const auto add_transactions = [&](int count, LatencyStage stage, Duration duration) {
    StageDurations durations{};
    durations[stage] = duration;
    while (count-- > 0) breakdown.AddTransaction(durations);
  };
  add_transactions(4, kLockStage, 1s);
  add_transactions(900, kStatementStage, 2ms);
  add_transactions(95, kPrepareStage, 3ms);
  add_transactions(1, kQueueStage, 0ms);
  const StageTotals slowest = breakdown.SumSlowest(0.01);
  EXPECT_NEAR(slowest.transaction_count, 10, 1e-9);
  EXPECT_NEAR(slowest.seconds[kLockStage], 4, 1e-9);
  EXPECT_NEAR(slowest.seconds[kPrepareStage], 0.018, 1e-9);
  EXPECT_NEAR(slowest.seconds[kStatementStage], 0, 1e-9);
  EXPECT_NEAR(breakdown.SumSlowest(1).seconds[kStatementStage], 1.8, 1e-9);
}

// Ends the current window first.
SecondsByStage ReadWriteStages(Simulation& simulation) {
  simulation.RunFor(2 * LatencyRecorder::kWindow);
  const std::string text = FormatMetrics(std::array<std::string_view, 1>{"coordinator"});
  SecondsByStage seconds;
  for (const char* stage : {"queue", "snapshot", "lock", "statement", "prepare", "decision"}) {
    const std::string labels = fmt::format(R"({{kind="write",subset="all",stage="{}"}})", stage);
    seconds[stage] = std::stod(text.substr(text.find(labels)).substr(labels.size()));
  }
  return seconds;
}

TEST(LatencyBreakdownTest, StagesAddUpToTheLatencyAndShowALockWait) {
  // The first waits within its statement. The second conflicts, and waits before its retry.
  for (const std::string_view query :
       {"UPDATE t SET n = 2 WHERE id = 1",
        "UPDATE t SET n = 2 WHERE id = 2; SELECT; UPDATE t SET n = 2 WHERE id = 1"}) {
    SCOPED_TRACE(query);
    SqlCluster cluster(/*seed=*/1);
    const auto client = cluster.LogIn();
    auto holder = cluster.LogIn();
    client->RunQuery("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1), (2)");
    ASSERT_EQ(holder->RunQuery("BEGIN; UPDATE t SET n = 1 WHERE id = 1"), "BEGIN;UPDATE 1;Z;");
    SecondsByStage initial_seconds = ReadWriteStages(cluster.simulation);

    const Duration start_time = cluster.simulation.GetTime();
    client->SendQuery(query);
    cluster.simulation.RunFor(500ms);
    holder.reset();  // The transaction of a session that disconnects is not recorded.
    ASSERT_TRUE(client->AwaitReplies().ends_with("UPDATE 1;Z;"));
    const std::chrono::duration<double> latency = cluster.simulation.GetTime() - start_time;

    double total_seconds = 0;
    for (auto [stage, seconds] : ReadWriteStages(cluster.simulation)) {
      seconds -= initial_seconds[stage];
      total_seconds += seconds;
      EXPECT_NEAR(seconds, stage == "lock" ? 0.5 : 0, 0.03) << stage;
      if (stage == "snapshot" || stage == "decision") EXPECT_GT(seconds, 0) << stage;
    }
    EXPECT_NEAR(total_seconds, latency.count(), 0.002);
  }
}

}  // namespace
}  // namespace snapshard::simulation
