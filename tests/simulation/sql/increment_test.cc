#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "common/cluster_version.h"
#include "simulation/base_cluster/random_resizes.h"
#include "simulation/environment/seeds.h"
#include "simulation/sql/feed_consumer.h"
#include "simulation/sql/increment_workload.h"
#include "simulation/sql/sql_workload.h"

namespace snapshard::simulation {
namespace {

Status RunIncrements(uint64_t seed, bool has_faults, bool has_feed, EventCounts& counts) {
  const bool has_resizes = seed % 3 == 0;
  SqlCluster cluster(has_resizes ? GenerateResizableClusterOptions(seed)
                                 : GenerateClusterOptions(seed));
  FaultInjector faults(cluster.deployment);
  IncrementWorkload workload(cluster, counts);
  // The consumer compares all tables, and needs those of this workload.
  std::optional<SqlWorkload> other_workload;
  std::optional<FeedConsumer> consumer;
  if (has_feed) {
    other_workload.emplace(cluster, /*mixes_isolation_levels=*/true, /*has_published_tables=*/true);
    consumer.emplace(cluster, "feed", counts);
  }
  std::optional<RandomResizes> resizes;
  if (has_resizes) resizes.emplace(cluster, faults, counts);
  cluster.simulation.RunFor(std::chrono::seconds(has_faults ? 2 : 8));
  if (has_faults) InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
  if (resizes) resizes->Stop();
  RETURN_IF_ERROR(workload.Finish());
  return consumer ? consumer->Finish() : Status();
}

class RandomIncrementTest : public testing::Test {
 protected:
  void SetUp() override {
    const SqlCluster cluster(/*seed=*/1);  // It activates the version of the tests.
    if (GetActiveClusterVersion() < 6) GTEST_SKIP() << "reservable columns need cluster version 6";
  }

  static void ExpectNoViolations(uint64_t seed_count, bool has_faults, bool has_feed = false) {
    constexpr std::array kCounterNames = {"data_increments_total", "data_increment_fallbacks_total",
                                          "data_ordered_increment_prepares_total",
                                          "data_commit_dependencies_total"};
    EventCounts totals;
    for (const char* name : kCounterNames) totals[name] = -GetCounterValue(name);
    ForEachSeed(seed_count, [&](uint64_t seed) {
      const Status violation = RunIncrements(seed, has_faults, has_feed, totals);
      EXPECT_TRUE(violation.IsOk()) << "seed " << seed << ": " << violation.ToString();
    });
    for (const char* name : kCounterNames)
      EXPECT_GT(totals[name] += GetCounterValue(name), 0) << name;
    fmt::print("totals: {}\n", totals);
  }
};

TEST_F(RandomIncrementTest, IsExactWithoutFaults) { ExpectNoViolations(9, /*has_faults=*/false); }

TEST_F(RandomIncrementTest, IsExactUnderFaults) { ExpectNoViolations(15, /*has_faults=*/true); }

TEST_F(RandomIncrementTest, ChangeFeedHasEachIncrement) {
  ExpectNoViolations(3, /*has_faults=*/true, /*has_feed=*/true);
}

// One wallet with a balance of 10, whose second transaction starts after the first has committed.
class IncrementCheckerTest : public testing::Test {
 protected:
  using enum WalletOperation::Result;

  IncrementCheckerTest() {
    history_.transactions = {{{{.wallet_id = 1,
                                .amount = -8,
                                .token = 1,
                                .result = kApplied,
                                .request_event = 1,
                                .response_event = 2}},
                              Outcome::kCommitted,
                              5,
                              6},
                             {{{.wallet_id = 1,
                                .token = 2,
                                .result = kRead,
                                .balance = 2,
                                .request_event = 7,
                                .response_event = 8}},
                              Outcome::kCommitted,
                              9,
                              10}};
  }

  WalletOperation& GetSecond() { return history_.transactions[1].operations[0]; }
  void ExpectViolation(const std::string& kind) {
    EXPECT_THAT(CheckIncrementHistory(history_).ToString(), testing::HasSubstr(kind));
  }

  IncrementHistory history_{
      .initial_balance = 10, .final_amounts = {{1, -8}}, .final_balances = {{1, 2}}};
};

TEST_F(IncrementCheckerTest, AcceptsACorrectHistory) {
  EXPECT_TRUE(CheckIncrementHistory(history_).IsOk());
}

TEST_F(IncrementCheckerTest, FindsALostCommit) {
  history_.final_balances[1] = 10;
  ExpectViolation("lost update");
  history_.final_amounts.clear();
  ExpectViolation("atomicity");
}

TEST_F(IncrementCheckerTest, FindsAStaleRead) {
  GetSecond().balance = 10;
  ExpectViolation("wrong result");
}

TEST_F(IncrementCheckerTest, FindsAnInexactDebit) {
  history_.transactions[1].outcome = Outcome::kAborted;
  GetSecond().amount = -3;
  GetSecond().result = kApplied;
  ExpectViolation("overdraft");
  // The first debit has not committed yet, and so cannot cause a refusal.
  GetSecond() = {
      .wallet_id = 1, .amount = -3, .result = kRefused, .request_event = 3, .response_event = 4};
  ExpectViolation("false refusal");
}

TEST_F(IncrementCheckerTest, FindsALockBesideAnUpdate) {
  GetSecond() = {.wallet_id = 1, .is_locking_read = true, .request_event = 3, .response_event = 4};
  ExpectViolation("lock:");
}

}  // namespace
}  // namespace snapshard::simulation
