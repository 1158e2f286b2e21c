// A prepared first statement starts before its snapshot is known, which must never show.

#include <gtest/gtest.h>

#include "common/metrics.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"
#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

// A change through one coordinator, and the statement's replies on the other one.
struct Step {
  std::string_view change;
  std::string_view expected_replies;
};

struct TestCase {
  std::string_view statement;
  std::array<Step, 2> steps;
  // A table lock waits for every coordinator, so the pause can start only before the COMMIT.
  bool takes_table_lock = false;
  // A whole transaction that starts with a range scan does not begin provisionally.
  bool scans_range = false;
};

constexpr std::string_view kLockRow = "SELECT n FROM t WHERE id = 1 FOR UPDATE";
constexpr TestCase kTestCases[] = {
    {kLockRow,
     {{{"UPDATE t SET n = 1", "1;SELECT 1;Z;"}, {"UPDATE t SET n = 0", "0;SELECT 1;Z;"}}}},
    {kLockRow,
     {{{"DELETE FROM t", "SELECT 0;Z;"}, {"INSERT INTO t VALUES (1, 0)", "0;SELECT 1;Z;"}}}},
    {"UPDATE t SET n = 0 WHERE id = 1 AND n = 1 RETURNING id",
     {{{"UPDATE t SET n = 1", "1;UPDATE 1;Z;"}, {"UPDATE t SET n = 2", "UPDATE 0;Z;"}}}},
    {"DELETE FROM t WHERE id > 1 RETURNING id",
     {{{"INSERT INTO t VALUES (2, 0)", "2;DELETE 1;Z;"},
       {"INSERT INTO t VALUES (3, 0)", "3;DELETE 1;Z;"}}},
     /*takes_table_lock=*/false,
     /*scans_range=*/true},
    {"INSERT INTO t VALUES (1, 0) RETURNING id",
     {{{"DELETE FROM t", "1;INSERT 0 1;Z;"}, {"UPDATE t SET n = 1", "error 23505;Z;"}}}},
    {"UPDATE t SET n = 5 WHERE id = 1 RETURNING n",
     {{{"ALTER SCHEMA public RENAME TO other", "error 42P01;Z;"},
       {"ALTER SCHEMA other RENAME TO public", "5;UPDATE 1;Z;"}}},
     true},
    // The schema with the role's name precedes `public` in the search path.
    {"UPDATE t SET n = 5 WHERE id = 1 RETURNING n",
     {{{"CREATE SCHEMA snapshard; CREATE SEQUENCE snapshard.t", "error 42809;Z;"},
       {"DROP SCHEMA snapshard CASCADE", "5;UPDATE 1;Z;"}}}},
    {"UPDATE t SET n = 5 WHERE id = 1 RETURNING n",
     {{{"ALTER TABLE t ADD CONSTRAINT small CHECK (n < 5) NOT VALID", "error 23514;Z;"},
       {"ALTER TABLE t DROP CONSTRAINT small", "5;UPDATE 1;Z;"}}},
     true},
};

// Counts repeated first statements, or the begins that allow a whole transaction to meet a newer
// row.
int GetEventCount(bool is_interactive) {
  const std::string_view prefix = is_interactive
                                      ? "\nsnapshard_coordinator_repeated_first_statements_total "
                                      : "\nsnapshard_coordinator_provisional_begins_total ";
  const std::string text = FormatMetrics(std::vector<std::string_view>{"coordinator"});
  return std::stoi(text.substr(text.find(prefix) + prefix.size()));
}

void SendPreparedStatement(SqlClient& client) {
  std::string bytes;
  pgwire::MessageWriter(bytes, pgwire::frontend::kBind)
      .WriteString("")
      .WriteString("first")
      .WriteInteger<uint16_t>(0)
      .WriteInteger<uint16_t>(0)
      .WriteInteger<uint16_t>(0);
  pgwire::MessageWriter(bytes, pgwire::frontend::kExecute).WriteString("").WriteInteger<int32_t>(0);
  std::ignore = pgwire::MessageWriter(bytes, pgwire::frontend::kSync);
  client.Send(bytes);
}

std::string RunPreparedStatement(SqlClient& client) {
  SendPreparedStatement(client);
  return client.AwaitReplies();
}

TEST(QueuedTransactionTest, BeginsProvisionally) {
  constexpr int kClientCount = 64;
  for (const bool is_interactive : {false, true}) {
    SqlCluster cluster(ClusterOptions{.coordinator_count = 1, .loop_count = 1});
    ASSERT_EQ(cluster.LogIn()->RunQuery("CREATE TABLE t (id int PRIMARY KEY, n int)"),
              "CREATE TABLE;Z;");
    std::vector<std::unique_ptr<SqlClient>> clients;
    for (int id = 0; id < kClientCount; ++id) {
      clients.push_back(cluster.LogIn());
      ASSERT_EQ(clients.back()->RunQuery(
                    fmt::format("PREPARE first AS UPDATE t SET n = 1 WHERE id = {}", id)),
                "PREPARE;Z;");
    }
    // All statements arrive in one turn, which admits only a quarter of them.
    const auto run_burst = [&] {
      if (is_interactive) {
        for (const auto& client : clients) client->SendQuery("ROLLBACK; BEGIN");
        for (const auto& client : clients) client->AwaitReplies();
      }
      SimulatedNode& coordinator = cluster.deployment.GetNode(GetCoordinatorId(0));
      coordinator.Pause();
      for (const auto& client : clients) SendPreparedStatement(*client);
      cluster.simulation.RunFor(std::chrono::milliseconds(2));
      coordinator.Resume();
      for (const auto& client : clients) ASSERT_EQ(client->AwaitReplies(), "UPDATE 0;Z;");
    };
    for (int count = 0; count < 30; ++count) run_burst();
    const int initial_count = GetEventCount(/*is_interactive=*/false);
    run_burst();
    EXPECT_EQ(GetEventCount(/*is_interactive=*/false) - initial_count, kClientCount)
        << is_interactive;
  }
}

// The second parameter says whether the transaction is interactive, or has arrived whole.
class FirstStatementTest : public testing::TestWithParam<std::tuple<TestCase, bool>> {};

TEST_P(FirstStatementTest, SeesWhatAnotherCoordinatorHasJustCommitted) {
  const auto& [test_case, is_interactive] = GetParam();
  const auto& [statement, steps, takes_table_lock, scans_range] = test_case;
  SqlCluster cluster(ClusterOptions{.coordinator_count = 2});
  const auto writer = cluster.LogIn();
  const auto reader = cluster.LogIn(GetCoordinatorId(1));
  ASSERT_EQ(
      writer->RunQuery("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)"),
      "CREATE TABLE;INSERT 0 1;Z;");
  ASSERT_EQ(reader->RunQuery(fmt::format("PREPARE first AS {}", statement)), "PREPARE;Z;");
  int event_count = 0;
  for (int round = 0; round < 50; ++round) {
    for (const auto& [change, expected_replies] : steps) {
      if (takes_table_lock) {
        ASSERT_EQ(writer->RunQuery("BEGIN"), "BEGIN;Z;");
        ASSERT_FALSE(writer->RunQuery(change).starts_with("error"));
      }
      // Only a busy coordinator keeps IDs ahead of use.
      for (int count = 0; count < 20; ++count) reader->RunQuery("SELECT 1");
      // While it is paused, its latest snapshot cannot come to include the change.
      SimulatedNode& coordinator = cluster.deployment.GetNode(GetCoordinatorId(1));
      cluster.simulation.RunFor(std::chrono::milliseconds(20));
      coordinator.Pause();
      ASSERT_FALSE(writer->RunQuery(takes_table_lock ? "COMMIT" : change).starts_with("error"));
      coordinator.Resume();
      const int initial_count = GetEventCount(is_interactive);
      if (is_interactive) reader->RunQuery("BEGIN");
      ASSERT_EQ(RunPreparedStatement(*reader), expected_replies) << change;
      if (is_interactive) reader->RunQuery("COMMIT");
      event_count += GetEventCount(is_interactive) - initial_count;
    }
  }
  if (scans_range && !is_interactive) {
    EXPECT_EQ(event_count, 0);
  } else {
    EXPECT_GE(event_count, 20);
  }
}

INSTANTIATE_TEST_SUITE_P(AllStatements, FirstStatementTest,
                         testing::Combine(testing::ValuesIn(kTestCases), testing::Bool()));

TEST(FirstQueryTest, SeesTheCommitsThatFollowedAnEarlierStatement) {
  for (const char* statement :
       {"LOCK TABLE jobs", "SET CONSTRAINTS ALL DEFERRED", "SET LOCAL ROLE NONE", "ANALYZE jobs",
        "PREPARE first AS TABLE jobs", "SELECT pg_advisory_xact_lock(1)"}) {
    SqlCluster cluster(/*seed=*/1);
    const auto reader = cluster.LogIn();
    const auto writer = cluster.LogIn();
    writer->RunQuery("CREATE TABLE jobs (id int)");
    reader->RunQuery(fmt::format("BEGIN; {}", statement));
    writer->RunQuery("CREATE TABLE payments (id int); INSERT INTO payments VALUES (1)");
    EXPECT_EQ(reader->RunQuery("TABLE payments"), "1;SELECT 1;Z;") << statement;
  }
}

TEST(FirstClientRetryTest, ReservesItsRowAndBeginsProvisionallyOnce) {
  for (const bool is_locked_again : {false, true}) {
    SqlCluster cluster(/*seed=*/1);
    const auto holder = cluster.LogIn();
    const auto retrier = cluster.LogIn();
    holder->RunQuery("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    retrier->RunQuery(fmt::format("PREPARE first AS {}", kLockRow));
    const auto run_attempt = [&](bool is_locked) {
      holder->RunQuery(is_locked ? "BEGIN; UPDATE t SET n = n + 1" : "BEGIN");
      retrier->RunQuery("BEGIN");
      SendPreparedStatement(*retrier);
      cluster.simulation.RunFor(std::chrono::milliseconds(20));
      holder->RunQuery("COMMIT");
      std::string replies = retrier->AwaitReplies();
      retrier->RunQuery("ROLLBACK");
      return replies;
    };
    for (int count = 0; count < 300; ++count) {
      holder->RunQuery("SELECT 1");
      cluster.simulation.RunFor(std::chrono::milliseconds(1));
    }
    ASSERT_EQ(run_attempt(/*is_locked=*/true), "error 40001;Z;");
    const int begin_count = GetEventCount(/*is_interactive=*/false);
    EXPECT_EQ(run_attempt(is_locked_again), is_locked_again ? "2;SELECT 1;Z;" : "1;SELECT 1;Z;");
    EXPECT_EQ(GetEventCount(/*is_interactive=*/false), begin_count + 1);
  }
}

}  // namespace
}  // namespace snapshard::simulation
