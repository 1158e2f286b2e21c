#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "simulation/environment/seeds.h"
#include "simulation/session/harness/protocol_fuzzer.h"

namespace snapshard::simulation {
namespace {

using std::chrono::microseconds;
using testing::AnyOf;

// Both groups have some of the rows.
constexpr std::string_view kSetup =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 8), 0";
constexpr std::string_view kIncrement = "UPDATE t SET n = n + 1";

void RunForRandomPartOfATransaction(Simulation& simulation) {
  simulation.RunFor(simulation.GetRandom().GenerateDuration({}, microseconds(6000)));
}

TEST(SessionTest, AutocommitStatementRunsExactlyOnceThroughAFailover) {
  ForEachSeed(40, [](uint64_t seed) {
    SqlCluster cluster(seed);
    const auto client = cluster.LogIn();
    ASSERT_EQ(client->RunQuery(kSetup), "CREATE TABLE;INSERT 0 8;Z;");
    SimulatedNode* primary =
        cluster.deployment.FindPrimary({seed % 2 == 0 ? NodeRole::kData : NodeRole::kManager});
    client->SendQuery(kIncrement);
    RunForRandomPartOfATransaction(cluster.simulation);
    primary->Kill();
    EXPECT_EQ(client->AwaitReplies(), "UPDATE 8;Z;") << "seed " << seed;
    EXPECT_EQ(client->RunQuery("SELECT min(n), max(n) FROM t"), "1 1;SELECT 1;Z;")
        << "seed " << seed;
  });
}

TEST(SessionTest, VanishedClientLeavesAllOrNothing) {
  SqlCluster cluster(/*seed=*/1);
  const auto observer = cluster.LogIn();
  ASSERT_EQ(observer->RunQuery(kSetup), "CREATE TABLE;INSERT 0 8;Z;");
  std::set<std::string> outcomes;
  for (int iteration = 0; iteration < 200; ++iteration) {
    auto client = cluster.LogIn();
    client->SendQuery(kIncrement);
    RunForRandomPartOfATransaction(cluster.simulation);
    client.reset();
    outcomes.insert(
        observer->RunQuery("WITH old AS (DELETE FROM t RETURNING n) SELECT sum(n) FROM old"));
    ASSERT_EQ(observer->RunQuery("INSERT INTO t SELECT generate_series(1, 8), 0"), "INSERT 0 8;Z;");
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("0;SELECT 1;Z;", "8;SELECT 1;Z;"));
  EXPECT_EQ(cluster.GetConnectionCount(), 1);
}

TEST(SessionTest, DisconnectDuringACommitEndsTheRestOfTheQuery) {
  SqlCluster cluster(/*seed=*/1);
  const auto observer = cluster.LogIn();
  ASSERT_EQ(observer->RunQuery(kSetup), "CREATE TABLE;INSERT 0 8;Z;");
  for (int iteration = 0; iteration < 200; ++iteration) {
    auto client = cluster.LogIn();
    client->SendQuery(fmt::format("BEGIN; {0}; COMMIT; {0}; COPY t FROM STDIN", kIncrement));
    RunForRandomPartOfATransaction(cluster.simulation);
    client.reset();
    cluster.simulation.RunFor(std::chrono::milliseconds(100));
    ASSERT_EQ(cluster.GetConnectionCount(), 1) << "iteration " << iteration;
  }
}

class AutomaticRetryTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(holder_->RunQuery(kSetup), "CREATE TABLE;INSERT 0 8;Z;"); }

  // Returns a client whose first attempt has deadlocked, and whose retry waits for `holder_`.
  std::unique_ptr<SqlClient> StartBlockedRetry() {
    auto client = cluster_.LogIn();
    EXPECT_EQ(client->RunQuery("SET statement_timeout = 500"), "SET;Z;");
    EXPECT_EQ(holder_->RunQuery("BEGIN; UPDATE t SET n = 2 WHERE id = 1"), "BEGIN;UPDATE 1;Z;");
    client->SendQuery(
        "BEGIN; SAVEPOINT s; UPDATE t SET n = 3 WHERE id = 3; UPDATE t SET n = 3 WHERE id = 1; "
        "END");
    cluster_.simulation.RunFor(std::chrono::milliseconds(50));
    EXPECT_EQ(holder_->RunQuery("UPDATE t SET n = 2 WHERE id = 3"), "UPDATE 1;Z;");
    cluster_.simulation.RunFor(std::chrono::milliseconds(200));
    return client;
  }

  SqlCluster cluster_{/*seed=*/1};
  const std::unique_ptr<SqlClient> holder_ = cluster_.LogIn();
};

TEST_F(AutomaticRetryTest, TimeoutKeepsTheAcknowledgedSavepoints) {
  const auto client = StartBlockedRetry();
  EXPECT_EQ(client->AwaitReplies(), "BEGIN;SAVEPOINT;error 57014;Z;");
  EXPECT_EQ(client->RunQuery("ROLLBACK TO s; UPDATE t SET n = 4 WHERE id = 2; COMMIT"),
            "ROLLBACK;UPDATE 1;COMMIT;Z;");
}

TEST_F(AutomaticRetryTest, DisconnectAfterAnyEventEndsOnlyItsSession) {
  for (int event_count = 0; event_count < 300; ++event_count) {
    auto client = StartBlockedRetry();
    holder_->SendQuery("COMMIT");
    int remaining_count = event_count;
    ASSERT_TRUE(cluster_.simulation.RunUntil([&] { return remaining_count-- <= 0; },
                                             std::chrono::seconds(1)));
    client.reset();
    ASSERT_EQ(holder_->AwaitReplies(), "COMMIT;Z;");
    cluster_.simulation.RunFor(std::chrono::milliseconds(100));
    ASSERT_EQ(cluster_.GetConnectionCount(), 1) << "event_count " << event_count;
  }
}

TEST(SessionTest, TimeoutNeverReportsACommittedStatementAsCanceled) {
  SqlCluster cluster(/*seed=*/1);
  const auto client = cluster.LogIn();
  ASSERT_EQ(client->RunQuery(kSetup), "CREATE TABLE;INSERT 0 8;Z;");
  int commit_count = 0;
  for (int iteration = 0; iteration < 200; ++iteration) {
    client->RunQuery(fmt::format("SET statement_timeout = {}", 1 + iteration % 5));
    const std::string replies = client->RunQuery(kIncrement);
    ASSERT_THAT(replies, AnyOf("UPDATE 8;Z;", "error 57014;Z;"));
    commit_count += replies == "UPDATE 8;Z;" ? 1 : 0;
  }
  EXPECT_THAT(commit_count, testing::AllOf(testing::Gt(0), testing::Lt(200)));
  EXPECT_EQ(cluster.LogIn()->RunQuery("SELECT min(n), max(n) FROM t"),
            fmt::format("{0} {0};SELECT 1;Z;", commit_count));
}

TEST(SessionTest, WritesOfOneQueryShareRoundTrips) {
  SqlCluster cluster(/*seed=*/1);
  const auto client = cluster.LogIn();
  ASSERT_EQ(client->RunQuery(kSetup), "CREATE TABLE;INSERT 0 8;Z;");
  std::string query;
  for (int index = 0; index < 200; ++index)
    query += fmt::format("UPDATE t SET n = n + 1 WHERE id = {};", 1 + index % 8);
  const Duration start_time = cluster.simulation.GetTime();
  client->RunQuery(query);
  // In simulated time, 200 round trips take at least 400 packet delays.
  EXPECT_LT(cluster.simulation.GetTime() - start_time,
            200 * cluster.simulation.GetOptions().packet_delay.typical);
  EXPECT_EQ(client->RunQuery("SELECT min(n), max(n) FROM t"), "25 25;SELECT 1;Z;");
}

// `retrier` has got 40001 on row 1 in a transaction that began with kFirstQuery.
class ClientRetryTest : public testing::Test {
 protected:
  static constexpr std::string_view kFirstQuery = "BEGIN; SELECT n FROM t WHERE id = 3";
  static constexpr std::string_view kUpdateRow1 = "UPDATE t SET n = n + 1 WHERE id = 1";
  static constexpr std::string_view kUpdateRow2 = "UPDATE t SET n = n + 1 WHERE id = 2";
  static constexpr std::string_view kLockRow1 = "SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT";
  static constexpr std::string_view kFirstReplies = "BEGIN;0;SELECT 1;Z;";

  void SetUp() override {
    ASSERT_EQ(other_->RunQuery(kSetup), "CREATE TABLE;INSERT 0 8;Z;");
    FailWithConflict(kUpdateRow1);
  }

  void FailWithConflict(std::string_view update) {
    ASSERT_EQ(retrier_->RunQuery(kFirstQuery), kFirstReplies);
    ASSERT_EQ(other_->RunQuery(update), "UPDATE 1;Z;");
    ASSERT_EQ(retrier_->RunQuery(update), "error 40001;Z;");
    ASSERT_EQ(retrier_->RunQuery("ROLLBACK"), "ROLLBACK;Z;");
  }

  // NOWAIT would revoke a reservation, so this uses the shortest lock timeout.
  std::string TryLockRow(int id) {
    other_->RunQuery("SET lock_timeout = 1");
    std::string replies =
        other_->RunQuery(fmt::format("SELECT FROM t WHERE id = {} FOR UPDATE", id));
    other_->RunQuery("RESET lock_timeout");
    return replies;
  }

  void ExpectBlocked(SqlClient& client, std::string_view query) {
    client.SendQuery(query);
    cluster_.simulation.RunFor(std::chrono::milliseconds(100));
    EXPECT_EQ(client.TakeReplies(), "") << query;
  }

  SqlCluster cluster_{/*seed=*/1};
  const std::unique_ptr<SqlClient> retrier_ = cluster_.LogIn();
  const std::unique_ptr<SqlClient> other_ = cluster_.LogIn();
};

TEST_F(ClientRetryTest, PassesYoungerWaitersAndTakesItsSnapshotAtTheHeadOfTheQueue) {
  const auto younger = cluster_.LogIn();
  other_->RunQuery(fmt::format("BEGIN; {}", kUpdateRow1));
  ExpectBlocked(*younger, kUpdateRow1);
  ExpectBlocked(*retrier_, kFirstQuery);
  other_->RunQuery("COMMIT");
  EXPECT_EQ(retrier_->AwaitReplies(), kFirstReplies);
  EXPECT_EQ(retrier_->RunQuery("UPDATE t SET n = n * 10 WHERE id = 1"), "UPDATE 1;Z;");
  EXPECT_EQ(retrier_->RunQuery("COMMIT"), "COMMIT;Z;");
  EXPECT_EQ(younger->AwaitReplies(), "UPDATE 1;Z;");
  EXPECT_EQ(other_->RunQuery("SELECT n FROM t WHERE id = 1"), "21;SELECT 1;Z;");
}

TEST_F(ClientRetryTest, ReservesTheRowsOfAllItsConflicts) {
  FailWithConflict(kUpdateRow2);
  EXPECT_EQ(retrier_->RunQuery(kFirstQuery), kFirstReplies);
  EXPECT_EQ(TryLockRow(1), "error 55P03;Z;");
  EXPECT_EQ(TryLockRow(2), "error 55P03;Z;");
  EXPECT_EQ(TryLockRow(3), ";SELECT 1;Z;");
}

TEST_F(ClientRetryTest, NonWaitingLockRevokesTheReservation) {
  retrier_->RunQuery(kFirstQuery);
  EXPECT_EQ(TryLockRow(1), "error 55P03;Z;");
  EXPECT_EQ(other_->RunQuery(kLockRow1), ";SELECT 1;Z;");
}

TEST_F(ClientRetryTest, NonWaitingLocksRespectOnlyTheReservedRowsThatAreLocked) {
  FailWithConflict(kUpdateRow2);
  EXPECT_EQ(retrier_->RunQuery(kFirstQuery), kFirstReplies);
  EXPECT_EQ(retrier_->RunQuery(kUpdateRow1), "UPDATE 1;Z;");
  EXPECT_EQ(TryLockRow(2), "error 55P03;Z;");
  EXPECT_EQ(other_->RunQuery(kLockRow1), "error 55P03;Z;");
  EXPECT_EQ(other_->RunQuery("SELECT min(id) FROM (SELECT id FROM t FOR UPDATE SKIP LOCKED) free"),
            "2;SELECT 1;Z;");
}

TEST_F(ClientRetryTest, GivesUpItsReservationsToWaitForAnOlderHolder) {
  const auto younger = cluster_.LogIn();
  const auto fail_younger = [&](std::string_view update) {
    younger->RunQuery(kFirstQuery);
    other_->RunQuery(update);
    ASSERT_EQ(younger->RunQuery(update), "error 40001;Z;");
    younger->RunQuery("ROLLBACK");
  };
  fail_younger(kUpdateRow1);
  fail_younger(kUpdateRow2);
  retrier_->RunQuery(kFirstQuery);
  ExpectBlocked(*younger, kFirstQuery);
  EXPECT_EQ(retrier_->RunQuery("UPDATE t SET n = n + 1 WHERE id = 2; COMMIT"),
            "UPDATE 1;COMMIT;Z;");
  EXPECT_EQ(younger->AwaitReplies(), kFirstReplies);
  EXPECT_EQ(younger->RunQuery("UPDATE t SET n = 0 WHERE id <= 2; COMMIT"), "UPDATE 2;COMMIT;Z;");
}

TEST_F(ClientRetryTest, DifferentTransactionReservesNothing) {
  retrier_->RunQuery("BEGIN; SELECT n FROM t WHERE id = 4");
  EXPECT_EQ(TryLockRow(1), ";SELECT 1;Z;");
  EXPECT_EQ(other_->RunQuery(kLockRow1), ";SELECT 1;Z;");
}

TEST_F(ClientRetryTest, UnusedReservationExpires) {
  retrier_->RunQuery(kFirstQuery);
  EXPECT_EQ(TryLockRow(1), "error 55P03;Z;");
  EXPECT_EQ(other_->RunQuery(kUpdateRow1), "UPDATE 1;Z;");
}

TEST_F(ClientRetryTest, BeginsAfterATimeoutIfTheHolderDoesNotFinish) {
  other_->RunQuery(fmt::format("BEGIN; {}", kUpdateRow1));
  ExpectBlocked(*retrier_, kFirstQuery);
  EXPECT_EQ(retrier_->AwaitReplies(), kFirstReplies);
}

TEST_F(ClientRetryTest, CancellationLeavesTheQueue) {
  other_->RunQuery(fmt::format("BEGIN; {}", kUpdateRow1));
  retrier_->RunQuery("SET statement_timeout = 100");
  EXPECT_EQ(retrier_->RunQuery(kFirstQuery), "BEGIN;error 57014;Z;");
  other_->RunQuery("COMMIT");
  EXPECT_EQ(TryLockRow(1), ";SELECT 1;Z;");
  EXPECT_EQ(other_->RunQuery(kLockRow1), ";SELECT 1;Z;");
}

TEST(SessionTest, TimeoutInterruptsCatalogDecodingAndKeepsSavepoints) {
  // The lock gives the transaction a snapshot, which `statement` then has to replace.
  for (const char* start : {"BEGIN", "BEGIN; SELECT pg_advisory_xact_lock(1)"}) {
    for (const char* statement : {"TABLE t", "INSERT INTO t VALUES (9, 0)", "LOCK TABLE t",
                                  "DROP TABLE t", "SELECT pg_advisory_lock(2)"}) {
      SCOPED_TRACE(fmt::format("{}; {}", start, statement));
      SqlCluster cluster(ClusterOptions{.coordinator_count = 2});
      const auto migrator = cluster.LogIn();
      const auto client = cluster.LogIn(GetCoordinatorId(1));
      migrator->RunQuery(kSetup);
      client->RunQuery(start);
      client->RunQuery("SAVEPOINT s; SET LOCAL statement_timeout = 50");
      cluster.GetNode(GetCoordinatorId(1)).GetLoop().HangWorker("catalog", std::chrono::seconds(5));
      ASSERT_EQ(migrator->RunQuery(fmt::format(
                    "CREATE TABLE large (note text DEFAULT '{}'); INSERT INTO large VALUES ('new')",
                    std::string(100'000, 'x'))),
                "CREATE TABLE;INSERT 0 1;Z;");
      const Duration start_time = cluster.simulation.GetTime();
      EXPECT_EQ(client->RunQuery(statement), "error 57014;Z;");
      EXPECT_EQ(client->RunQuery("ROLLBACK TO s"), "ROLLBACK;Z;");
      EXPECT_LT(cluster.simulation.GetTime() - start_time, std::chrono::milliseconds(100));
      EXPECT_EQ(client->RunQuery("TABLE large; SELECT count(*) FROM t; COMMIT"),
                "new;SELECT 1;8;SELECT 1;COMMIT;Z;");
      EXPECT_EQ(migrator->RunQuery("SELECT pg_try_advisory_lock(2)"), "t;SELECT 1;Z;");
    }
  }
}

TEST(SessionTest, SilentConnectionIsClosedBeforeLogin) {
  SqlCluster cluster(/*seed=*/1);
  const auto silent_client = cluster.Connect();
  const auto idle_client = cluster.LogIn();
  cluster.simulation.RunFor(std::chrono::seconds(61));
  EXPECT_FALSE(silent_client->IsOpen());
  EXPECT_TRUE(idle_client->IsOpen());
}

std::string Mutate(std::string input, const std::vector<std::string>& seeds, Random& random) {
  for (uint64_t count = random.GenerateBetween(1, 3); count > 0 && !input.empty(); --count) {
    const size_t offset = random.GenerateBelow(input.size());
    const std::string& other = random.Choose(seeds);
    const uint64_t kind = random.GenerateBelow(4);
    if (kind == 0) input[offset] = static_cast<char>(random.Generate());
    if (kind == 1) input.erase(offset, random.GenerateBetween(1, 8));
    if (kind == 2) input.insert(offset, other.substr(random.GenerateBelow(other.size()), 12));
    // Interleaves two flows at a message boundary.
    if (const size_t end = input.find(ProtocolFuzzer::kRecordSeparator, offset);
        kind == 3 && end != std::string::npos) {
      input.insert(end, ProtocolFuzzer::kRecordSeparator + other);
    }
  }
  return input;
}

TEST(ProtocolFuzzTest, MutatedFlowsBreakNoInvariant) {
  const std::vector<std::string> seeds = ProtocolFuzzer::GetSeedInputs();
  ProtocolFuzzer fuzzer;
  for (const std::string& input : seeds) {
    EXPECT_THAT(fuzzer.RunInput(input), testing::Not(testing::ContainsRegex("error (08|42|22P)")))
        << testing::PrintToString(input);
  }
  ForEachSeed(2000, [&](uint64_t seed) {
    Random random(seed);
    fuzzer.RunInput(Mutate(random.Choose(seeds), seeds, random));
  });
}

}  // namespace
}  // namespace snapshard::simulation
