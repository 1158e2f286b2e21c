#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"
#include "simulation/environment/seeds.h"
#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

TEST(GlobalLockTest, ATableLockWaitsForARunningWriter) {
  SqlCluster cluster(/*seed=*/1);
  const auto writer = cluster.LogIn();
  const auto requester = cluster.LogIn();
  writer->RunQuery("CREATE TABLE t (id int)");
  writer->RunQuery("BEGIN; INSERT INTO t VALUES (1)");
  requester->SendQuery("BEGIN; LOCK t; SELECT count(*) FROM t");
  cluster.simulation.RunFor(1s);
  EXPECT_EQ(writer->RunQuery("COMMIT"), "COMMIT;Z;");
  EXPECT_EQ(requester->AwaitReplies(), "BEGIN;LOCK TABLE;1;SELECT 1;Z;");
}

TEST(GlobalLockTest, AMigrationFailsIfItsTableWasWrittenBetweenItsReadAndItsLock) {
  for (const std::string_view ddl : {"DROP TABLE t", "ALTER TABLE t RENAME TO old_t"}) {
    SqlCluster cluster(/*seed=*/1);
    const auto migration = cluster.LogIn();
    migration->RunQuery("CREATE TABLE t (id int); CREATE TABLE new_t (id int)");
    migration->RunQuery("BEGIN; INSERT INTO new_t SELECT * FROM t");
    ASSERT_EQ(cluster.LogIn()->RunQuery("INSERT INTO t VALUES (1)"), "INSERT 0 1;Z;");
    EXPECT_THAT(migration->RunQuery(fmt::format("{}; COMMIT", ddl)),
                testing::EndsWith("error 40001;Z;"))
        << ddl;
  }
}

TEST(GlobalLockTest, ACycleThroughARowLockEnds) {
  const struct {
    std::string_view lock, blocked_statement;
  } kTestCases[] = {
      {"LOCK entries", "INSERT INTO entries VALUES (1)"},
      {"SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_xact_lock(1)"},
  };
  for (const auto& [lock, blocked_statement] : kTestCases) {
    SqlCluster cluster(/*seed=*/1);
    const auto holder = cluster.LogIn();
    const auto writer = cluster.LogIn();
    holder->RunQuery("CREATE TABLE entries (id int); CREATE TABLE accounts AS SELECT 1 AS id");
    holder->RunQuery(fmt::format("BEGIN; {}", lock));
    writer->RunQuery("BEGIN; DELETE FROM accounts");
    writer->SendQuery(blocked_statement);
    cluster.simulation.RunFor(10s);
    ASSERT_EQ(writer->TakeReplies(), "") << "a waiter that blocks nobody must keep waiting";
    EXPECT_EQ(holder->RunQuery("DELETE FROM accounts; COMMIT"), "DELETE 1;COMMIT;Z;");
    EXPECT_EQ(writer->AwaitReplies(), "error 40001;Z;");
  }
}

TEST(GlobalLockTest, ACycleEndsIfTheRowIsLockedDuringTheWait) {
  SqlCluster cluster({.simulation = {.seed = 1, .group_count = 1}, .coordinator_count = 1});
  const auto holder = cluster.LogIn();
  const auto writer = cluster.LogIn();
  holder->RunQuery(
      "CREATE TABLE entries (id int); CREATE TABLE accounts (id int PRIMARY KEY, n int)");
  holder->RunQuery("INSERT INTO accounts VALUES (1, 0)");
  holder->RunQuery("BEGIN; LOCK entries");
  // The UPDATE is sent after the failover, when the INSERT already waits.
  cluster.deployment.FindPrimary({NodeRole::kData})->Kill();
  cluster.simulation.RunFor(5ms);
  writer->SendQuery("UPDATE accounts SET n = n + 1 WHERE id = 1; INSERT INTO entries VALUES (1)");
  cluster.simulation.RunFor(10s);
  EXPECT_EQ(holder->RunQuery("UPDATE accounts SET n = 5; COMMIT"), "UPDATE 1;COMMIT;Z;");
  EXPECT_EQ(writer->AwaitReplies(), "UPDATE 1;INSERT 0 1;Z;");
}

TEST(GlobalLockTest, AHolderGetsARowOnWhichManyBlockedWritersQueue) {
  SqlCluster cluster(/*seed=*/1);
  const auto holder = cluster.LogIn();
  holder->RunQuery(
      "CREATE TABLE entries (id int); CREATE TABLE accounts (id int PRIMARY KEY, n int)");
  holder->RunQuery("INSERT INTO accounts VALUES (1, 0)");
  holder->RunQuery("BEGIN; LOCK entries");
  std::vector<std::unique_ptr<SqlClient>> writers(20);
  for (auto& writer : writers) writer = cluster.LogIn();
  for (const auto& writer : writers) {
    writer->SendQuery("UPDATE accounts SET n = n + 1 WHERE id = 1; INSERT INTO entries VALUES (1)");
  }
  cluster.simulation.RunFor(10ms);
  holder->SendQuery("UPDATE accounts SET n = 5 WHERE id = 1; COMMIT");
  cluster.simulation.RunFor(2s);
  EXPECT_EQ(holder->TakeReplies(), "UPDATE 1;COMMIT;Z;");
  for (const auto& writer : writers) EXPECT_EQ(writer->AwaitReplies(), "UPDATE 1;INSERT 0 1;Z;");
}

TEST(GlobalLockTest, TwoWritersOfOneRowBothLockItsTable) {
  ForEachSeed(20, [](uint64_t seed) {
    SqlCluster cluster(seed);
    const std::unique_ptr<SqlClient> clients[] = {cluster.LogIn(), cluster.LogIn()};
    clients[0]->RunQuery("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    for (const auto& client : clients)
      client->SendQuery("UPDATE t SET n = n + 1 WHERE id = 1; LOCK t");
    cluster.simulation.RunFor(6s);
    for (const auto& client : clients)
      EXPECT_EQ(client->TakeReplies(), "UPDATE 1;LOCK TABLE;Z;") << seed;
  });
}

TEST(GlobalLockTest, FourWritersOfOneRowAllLockItsTable) {
  ForEachSeed(10, [](uint64_t seed) {
    SqlCluster cluster(seed);
    std::unique_ptr<SqlClient> clients[4];
    for (auto& client : clients) client = cluster.LogIn();
    clients[0]->RunQuery("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    for (const auto& client : clients)
      client->SendQuery("UPDATE t SET n = n + 1 WHERE id = 1; LOCK t");
    for (const auto& client : clients)
      EXPECT_EQ(client->AwaitReplies(), "UPDATE 1;LOCK TABLE;Z;") << seed;
  });
}

// Each sleep exceeds the backoff, so the retry finds no competing request at first.
TEST(GlobalLockTest, ARetryWaitsForItsRowWaitersButNotForAnUnrelatedTable) {
  ForEachSeed(10, [](uint64_t seed) {
    SqlCluster cluster(seed);
    const auto idle_writer = cluster.LogIn();
    const auto migration = cluster.LogIn();
    const std::unique_ptr<SqlClient> clients[] = {cluster.LogIn(), cluster.LogIn()};
    migration->RunQuery("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    migration->RunQuery("CREATE TABLE notes (id int)");
    idle_writer->RunQuery("BEGIN; INSERT INTO notes VALUES (1)");
    migration->SendQuery("ALTER TABLE notes ADD body text");
    for (const auto& client : clients)
      client->SendQuery("UPDATE t SET n = n + 1 WHERE id = 1; SELECT FROM pg_sleep(0.6); LOCK t");
    cluster.simulation.RunFor(4500ms);
    for (const auto& client : clients)
      EXPECT_THAT(client->TakeReplies(), testing::EndsWith("LOCK TABLE;Z;")) << seed;
  });
}

TEST(GlobalLockTest, OverlappingIdleWritersBlockATableForAtMost8Seconds) {
  for (const char* first_query : {"SELECT 1", "SELECT pg_advisory_xact_lock(1)",
                                  "SELECT pg_advisory_lock(1)", "LOCK other"}) {
    SqlCluster cluster(/*seed=*/1);
    const auto migration = cluster.LogIn();
    const auto writer = cluster.LogIn();
    auto previous_writer = cluster.LogIn();
    migration->RunQuery("CREATE TABLE t (id int); CREATE TABLE other (id int)");
    previous_writer->RunQuery("BEGIN; INSERT INTO t VALUES (1)");
    migration->SendQuery("LOCK t; SELECT count(*) FROM t");
    for (int round = 0; round < 6; ++round) {
      cluster.simulation.RunFor(1s);
      auto next_writer = cluster.LogIn();
      next_writer->RunQuery("BEGIN; INSERT INTO t VALUES (1)");
      std::exchange(previous_writer, std::move(next_writer))->RunQuery("COMMIT");
      cluster.simulation.RunFor(500ms);
      writer->SendQuery(fmt::format("{}; INSERT INTO t VALUES (1)", first_query));
      cluster.simulation.RunFor(8s);
      ASSERT_THAT(writer->TakeReplies(), testing::EndsWith("INSERT 0 1;Z;"))
          << first_query << ", round " << round;
    }
    previous_writer->RunQuery("COMMIT");
    EXPECT_EQ(migration->AwaitReplies(), "LOCK TABLE;13;SELECT 1;Z;");
  }
}

TEST(GlobalLockTest, OverlappingLongStatementsDoNotStarveATableLock) {
  SqlCluster cluster(/*seed=*/1);
  const auto migration = cluster.LogIn();
  migration->RunQuery("CREATE TABLE t (id int)");
  std::vector<std::unique_ptr<SqlClient>> writers;
  while (writers.size() < 60) {
    writers.push_back(cluster.LogIn());
    writers.back()->SendQuery("INSERT INTO t VALUES (1); SELECT pg_sleep(20)");
    cluster.simulation.RunFor(3s);
    if (writers.size() == 1) migration->SendQuery("BEGIN; LOCK t; COMMIT");
  }
  EXPECT_EQ(migration->TakeReplies(), "BEGIN;LOCK TABLE;COMMIT;Z;");
}

TEST(GlobalLockTest, AFailedHolderFailsTheNextOneOnlyIfItCommits) {
  for (const char* lock : {"SELECT pg_advisory_xact_lock(1)", "LOCK t IN EXCLUSIVE MODE"}) {
    for (const bool commits : {false, true}) {
      SqlCluster cluster(/*seed=*/1);
      const auto failed_holder = cluster.LogIn();
      const auto next_holder = cluster.LogIn();
      failed_holder->RunQuery("CREATE TABLE t (id int); CREATE TABLE other (id int)");
      failed_holder->RunQuery("BEGIN; SELECT FROM other");
      next_holder->RunQuery(fmt::format("{}; INSERT INTO other VALUES (1)", lock));
      next_holder->RunQuery("BEGIN; SELECT FROM other");
      failed_holder->RunQuery(fmt::format("{}; SAVEPOINT s", lock));
      ASSERT_EQ(failed_holder->RunQuery("SELECT FROM other"), "error 40001;Z;");
      failed_holder->RunQuery(commits ? "ROLLBACK TO s; INSERT INTO other VALUES (2); COMMIT"
                                      : "ROLLBACK");
      next_holder->RunQuery(lock);
      EXPECT_EQ(next_holder->RunQuery("INSERT INTO t SELECT * FROM other"),
                commits ? "error 40001;Z;" : "INSERT 0 1;Z;")
          << lock;
    }
  }
}

TEST(GlobalLockTest, LocksAndWaitsSurviveAManagerFailover) {
  ForEachSeed(20, [](uint64_t seed) {
    SqlCluster cluster(seed);
    const auto holder = cluster.LogIn();
    const auto waiter = cluster.LogIn();
    const auto writer = cluster.LogIn();
    holder->RunQuery("CREATE TABLE t (id int)");
    holder->SendQuery("BEGIN; SELECT FROM pg_advisory_lock(1); LOCK t IN SHARE MODE");
    cluster.simulation.RunFor(cluster.simulation.GetRandom().GenerateDuration({}, 20ms));
    cluster.deployment.FindPrimary({NodeRole::kManager})->Kill();
    ASSERT_EQ(holder->AwaitReplies(), "BEGIN;;SELECT 1;LOCK TABLE;Z;") << seed;
    waiter->SendQuery("SELECT 1 FROM pg_advisory_lock(1)");
    writer->SendQuery("INSERT INTO t VALUES (1)");
    cluster.simulation.RunFor(10s);
    ASSERT_EQ(waiter->TakeReplies() + writer->TakeReplies(), "") << seed;
    holder->RunQuery("COMMIT; SELECT pg_advisory_unlock(1)");
    EXPECT_EQ(waiter->AwaitReplies(), "1;SELECT 1;Z;") << seed;
    EXPECT_EQ(writer->AwaitReplies(), "INSERT 0 1;Z;") << seed;
  });
}

TEST(GlobalLockTest, ADisconnectAtAnyStepLeavesNoLock) {
  SqlCluster cluster(/*seed=*/1);
  const auto observer = cluster.LogIn();
  observer->RunQuery("CREATE TABLE t (id int)");
  for (Duration delay = 0ms; delay < 30ms; delay += 250us) {
    auto client = cluster.LogIn();
    client->SendQuery("BEGIN; INSERT INTO t VALUES (1); SELECT pg_advisory_lock(1); LOCK t");
    cluster.simulation.RunFor(delay);
    client.reset();
    ASSERT_EQ(observer->RunQuery("LOCK t; SELECT 1 FROM pg_advisory_xact_lock(1)"),
              "LOCK TABLE;1;SELECT 1;Z;");
  }
}

TEST(GlobalLockTest, CopyWaitsForAMigrationAndThenUsesItsColumns) {
  SqlCluster cluster(/*seed=*/1);
  const auto migration = cluster.LogIn();
  const auto loader = cluster.LogIn();
  migration->RunQuery("CREATE TABLE t (id int)");
  migration->RunQuery("BEGIN; ALTER TABLE t ADD n int");
  loader->SendQuery("COPY t FROM STDIN");
  std::string input;
  pgwire::MessageWriter(input, pgwire::frontend::kCopyData).WriteBytes("1\t2\n");
  {
    const pgwire::MessageWriter copy_done(input, pgwire::frontend::kCopyDone);
  }
  loader->Send(input);
  cluster.simulation.RunFor(1s);
  migration->RunQuery("COMMIT");
  EXPECT_THAT(loader->AwaitReplies(), testing::EndsWith("COPY 1;Z;"));
}

TEST(GlobalLockTest, TheNumberOfLocksIsLimited) {
  SqlCluster cluster(/*seed=*/1);
  const auto client = cluster.LogIn();
  EXPECT_EQ(client->RunQuery("SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 20000) n"),
            "error 53200;Z;");
  client->RunQuery("SELECT pg_advisory_unlock_all()");
  EXPECT_EQ(cluster.LogIn()->RunQuery("SELECT pg_try_advisory_lock(9000)"), "t;SELECT 1;Z;");
}

TEST(GlobalLockTest, AGrantThatCrossesATimeoutHidesNoHolder) {
  SqlCluster cluster(/*seed=*/1);
  const auto holder = cluster.LogIn();
  const auto waiter = cluster.LogIn();
  waiter->RunQuery("CREATE TABLE t (id int); SET lock_timeout = 20");
  for (Duration delay = 15ms; delay < 22ms; delay += 100us) {
    holder->RunQuery("BEGIN; SELECT pg_advisory_xact_lock(1)");
    waiter->RunQuery("BEGIN; TABLE t; SAVEPOINT before_lock");
    waiter->SendQuery("SELECT pg_advisory_xact_lock(1)");
    cluster.simulation.RunFor(delay);
    holder->RunQuery("COMMIT");
    waiter->AwaitReplies();
    waiter->RunQuery("ROLLBACK TO before_lock; SELECT pg_advisory_xact_lock(1)");
    ASSERT_EQ(waiter->RunQuery("TABLE t"), "error 40001;Z;");
    waiter->RunQuery("ROLLBACK");
  }
}

TEST(GlobalLockTest, LockTimeoutIgnoresARoundTripThatAwaitsNoHolder) {
  const struct {
    std::string_view statement, expected_replies;
  } kTestCases[] = {
      {"TABLE t", "error 40001;Z;"},
      {"SELECT 1 FROM pg_advisory_xact_lock(1)", "1;SELECT 1;Z;"},
      {"SELECT pg_try_advisory_xact_lock(2)", "t;SELECT 1;Z;"},
  };
  for (const auto& [statement, expected_replies] : kTestCases) {
    SqlCluster cluster(/*seed=*/1);
    const auto client = cluster.LogIn();
    client->RunQuery("CREATE TABLE t (id int); SET lock_timeout = 20");
    client->RunQuery("BEGIN; TABLE t");
    cluster.LogIn()->RunQuery("SELECT pg_advisory_xact_lock(1); INSERT INTO t VALUES (1)");
    client->RunQuery("SELECT pg_advisory_xact_lock(1)");
    cluster.simulation.RunFor(200ms);
    SimulatedNode& manager = *cluster.deployment.FindPrimary({NodeRole::kManager});
    manager.Pause();
    client->SendQuery(statement);
    cluster.simulation.RunFor(100ms);
    manager.Resume();
    EXPECT_EQ(client->AwaitReplies(), expected_replies) << statement;
  }
}

TEST(GlobalLockTest, ACallAfterAnUndetectedExpiryFails) {
  const struct {
    std::string_view lock, call, replies;
  } kTestCases[] = {
      {"SELECT pg_advisory_xact_lock(1)", "SELECT pg_try_advisory_xact_lock(1)", "error 40001;Z;"},
      {"LOCK t", "LOCK t", "error 40001;Z;"},
      {"SELECT pg_advisory_lock(1)", "SELECT pg_try_advisory_lock(1)", "error 08006;"},
      {"SELECT pg_advisory_lock(1), pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)",
       "error 08006;"},
      {"SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock_all()", "error 08006;"},
  };
  for (const auto& [lock, call, replies] : kTestCases) {
    SqlCluster cluster({.simulation = {.seed = 1, .group_count = 1}, .coordinator_count = 2});
    const auto holder = cluster.LogIn();
    holder->RunQuery("CREATE TABLE t (id int)");
    holder->RunQuery(fmt::format("BEGIN; {}; TABLE t", lock));
    cluster.deployment.GetNode(SqlCluster::kCoordinatorId).Pause();
    cluster.simulation.RunFor(10s);
    cluster.deployment.GetNode(SqlCluster::kCoordinatorId).Resume();
    EXPECT_EQ(holder->RunQuery(call), replies) << call;
  }
}

TEST(GlobalLockTest, RandomTransactionsEndWithoutATimeout) {
  constexpr std::string_view kStatements[] = {"SELECT pg_advisory_xact_lock({})",
                                              "SELECT pg_advisory_xact_lock_shared({})",
                                              "LOCK t{}",
                                              "LOCK t{} IN SHARE MODE",
                                              "LOCK t{} IN ROW EXCLUSIVE MODE",
                                              "LOCK t0, t{} IN ACCESS SHARE MODE",
                                              "INSERT INTO t{} VALUES (1)"};
  ForEachSeed(30, [&](uint64_t seed) {
    SqlCluster cluster(seed);
    std::mt19937_64 random(seed);
    cluster.LogIn()->RunQuery(
        "CREATE TABLE t0 (id int); CREATE TABLE t1 (id int); CREATE TABLE t2 (id int)");
    struct Client {
      std::unique_ptr<SqlClient> connection;
      int remaining_step_count = 50;
    } clients[8];
    for (Client& client : clients) (client.connection = cluster.LogIn())->SendQuery("BEGIN");
    const auto has_finished = [](const Client& client) { return client.remaining_step_count == 0; };
    for (Duration time = 0s; time < 120s && !std::ranges::all_of(clients, has_finished);
         time += 2ms) {
      cluster.simulation.RunFor(2ms);
      for (auto& [connection, remaining_step_count] : clients) {
        if (remaining_step_count == 0 || !connection->TakeReplies().ends_with("Z;")) continue;
        const std::string_view statement = kStatements[random() % std::size(kStatements)];
        connection->SendQuery(--remaining_step_count % 5 == 0
                                  ? "ROLLBACK; BEGIN"
                                  : fmt::format(fmt::runtime(statement), random() % 3));
      }
    }
    EXPECT_TRUE(std::ranges::all_of(clients, has_finished))
        << seed << ": "
        << cluster.LogIn()->RunQuery(
               "SELECT concat_ws(' ', pid, relation, objid, mode, granted) FROM pg_locks");
  });
}

TEST(GlobalLockTest, AStatementThatLocksAndReadsKeepsItsQueuePosition) {
  constexpr std::string_view kInsertion =
      "WITH locked AS MATERIALIZED (SELECT pg_advisory_xact_lock(1)) "
      "INSERT INTO t SELECT (SELECT count(*) FROM t) FROM locked RETURNING id";
  SqlCluster cluster(/*seed=*/1);
  const auto holder = cluster.LogIn();
  holder->RunQuery("CREATE TABLE t (id int)");
  holder->RunQuery(fmt::format("BEGIN; {}", kInsertion));
  std::vector<std::unique_ptr<SqlClient>> waiters(10);
  for (auto& waiter : waiters) {
    (waiter = cluster.LogIn())->SendQuery(kInsertion);
    cluster.simulation.RunFor(20ms);
  }
  holder->RunQuery("COMMIT");
  for (int row_count = 0; const auto& waiter : waiters)
    EXPECT_EQ(waiter->AwaitReplies(), fmt::format("{};INSERT 0 1;Z;", ++row_count));
}

TEST(GlobalLockTest, ATableLockDrainsWritersThatWaitForAnAdvisoryLock) {
  SqlCluster cluster(/*seed=*/1);
  const auto requester = cluster.LogIn();
  const auto late_writer = cluster.LogIn();
  const std::array writers = {cluster.LogIn(), cluster.LogIn(), cluster.LogIn()};
  const auto start_writer = [&](size_t index) {
    writers[index]->SendQuery("BEGIN; INSERT INTO t VALUES (1); SELECT pg_advisory_xact_lock(1)");
    cluster.simulation.RunFor(100ms);
  };
  requester->RunQuery("CREATE TABLE t (id int)");
  start_writer(0);
  start_writer(1);
  requester->SendQuery("BEGIN; LOCK t");
  cluster.simulation.RunFor(100ms);
  // At any time, one of the writers waits for the advisory lock.
  for (size_t index = 0; index < 2; ++index) {
    start_writer((index + 2) % writers.size());
    writers[index]->AwaitReplies();
    ASSERT_EQ(writers[index]->RunQuery("COMMIT"), "COMMIT;Z;");
    cluster.simulation.RunFor(100ms);
  }
  late_writer->SendQuery("INSERT INTO t VALUES (2)");
  cluster.simulation.RunFor(100ms);
  EXPECT_EQ(late_writer->TakeReplies(), "");
  for (const size_t index : {2, 0}) {
    writers[index]->AwaitReplies();
    ASSERT_EQ(writers[index]->RunQuery("COMMIT"), "COMMIT;Z;");
  }
  EXPECT_EQ(requester->AwaitReplies(), "BEGIN;LOCK TABLE;Z;");
}

TEST(GlobalLockTest, AWriterLocksItsTableBeforeAQueuedRequest) {
  SqlCluster cluster(/*seed=*/1);
  const auto holder = cluster.LogIn();
  const auto requester = cluster.LogIn();
  const auto writer = cluster.LogIn();
  holder->RunQuery("CREATE TABLE t (id int)");
  holder->RunQuery("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE");
  requester->SendQuery("BEGIN; LOCK t");
  cluster.simulation.RunFor(100ms);
  writer->RunQuery("BEGIN; INSERT INTO t VALUES (1)");
  writer->SendQuery("LOCK t");
  cluster.simulation.RunFor(100ms);
  holder->RunQuery("COMMIT");
  EXPECT_EQ(writer->AwaitReplies(), "LOCK TABLE;Z;");
  EXPECT_EQ(writer->RunQuery("COMMIT"), "COMMIT;Z;");
  EXPECT_EQ(requester->AwaitReplies(), "BEGIN;LOCK TABLE;Z;");
}

TEST(GlobalLockTest, ALockIsFreeOnceItsRollbackIsAcknowledged) {
  for (const std::string_view rollback : {"ROLLBACK", "ROLLBACK TO before_lock", "SELECT 1 / 0"}) {
    SqlCluster cluster({.simulation = {.seed = 1, .group_count = 1}, .coordinator_count = 2});
    const auto holder = cluster.LogIn();
    const auto other = cluster.LogIn(GetCoordinatorId(1));
    holder->RunQuery("BEGIN; SAVEPOINT before_lock; SELECT pg_advisory_xact_lock(1)");
    SimulatedNode& manager = *cluster.deployment.FindPrimary({NodeRole::kManager});
    manager.Pause();
    holder->SendQuery(rollback);
    cluster.simulation.RunFor(200ms);
    EXPECT_EQ(holder->TakeReplies(), "") << rollback;
    manager.Resume();
    holder->AwaitReplies();
    EXPECT_EQ(other->RunQuery("SELECT pg_try_advisory_xact_lock(1)"), "t;SELECT 1;Z;");
  }
}

}  // namespace
}  // namespace snapshard::simulation
