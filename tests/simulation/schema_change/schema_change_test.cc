#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using testing::Not;
using testing::StartsWith;

TEST(SequenceChangeTest, AnOutdatedDefinitionHasNoEffectOnTheCounter) {
  const struct {
    std::string_view change, expected_next_value;
  } kTestCases[] = {
      {"ALTER SEQUENCE t_id_seq RESTART WITH 2000", "2000;"},
      {"ALTER SEQUENCE t_id_seq INCREMENT 10", "1010;"},
      {"TRUNCATE t RESTART IDENTITY", "1;"},
      {"DROP SEQUENCE t_id_seq CASCADE", "error 42P01;"},
  };
  SqlCluster cluster(/*seed=*/1);
  const auto client = cluster.LogIn();
  const auto changer = cluster.LogIn();
  for (const auto& [change, expected_next_value] : kTestCases) {
    for (const std::string_view query :
         {"SELECT nextval('t_id_seq')", "SELECT setval('t_id_seq', 5)",
          "SELECT pg_sequence_last_value('t_id_seq')"}) {
      SCOPED_TRACE(fmt::format("{}; {}", change, query));
      changer->RunQuery(
          "DROP TABLE IF EXISTS t; CREATE TABLE t (id serial); ALTER SEQUENCE t_id_seq RESTART "
          "1000");
      // The change would wait for a transaction that has drawn a value.
      ASSERT_EQ(client->RunQuery("SELECT nextval('t_id_seq')"), "1000;SELECT 1;Z;");
      ASSERT_EQ(client->RunQuery("BEGIN; SELECT count(*) FROM t"), "BEGIN;0;SELECT 1;Z;");
      ASSERT_THAT(changer->RunQuery(change), Not(StartsWith("error")));
      EXPECT_EQ(client->RunQuery(query), "error 40001;Z;");
      client->RunQuery("ROLLBACK");
      EXPECT_THAT(client->RunQuery("SELECT nextval('t_id_seq')"), StartsWith(expected_next_value));
    }
  }
}

TEST(OnlineBuildTest, AStatementTakesEffectExactlyIfItSucceeds) {
  SqlCluster cluster(/*seed=*/1);
  const auto builder = cluster.LogIn();
  const auto observer = cluster.LogIn();
  for (const std::string_view change :
       {"CREATE UNIQUE INDEX ON t (n)", "ALTER TABLE t ADD PRIMARY KEY (n)",
        "ALTER TABLE t ADD CHECK (id > 0)"}) {
    std::set<bool> outcomes;
    for (int timeout_ms = 1; timeout_ms <= 60; ++timeout_ms) {
      SCOPED_TRACE(fmt::format("{} within {} ms", change, timeout_ms));
      observer->RunQuery(
          "DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT id, id AS n FROM generate_series(1, 8) "
          "id");
      builder->RunQuery(fmt::format("SET statement_timeout = {}", timeout_ms));
      const bool is_canceled = builder->RunQuery(change) == "error 57014;Z;";
      outcomes.insert(is_canceled);
      EXPECT_THAT(observer->RunQuery("INSERT INTO t VALUES (0, 1)"),
                  StartsWith(is_canceled ? "INSERT 0 1;" : "error 235"));
    }
    EXPECT_THAT(outcomes, testing::ElementsAre(false, true)) << change;
  }
}

// An online build that waits before its last step until `writer` ends its transaction.
struct PausedBuild {
  explicit PausedBuild(std::string_view statement, std::string_view distribution = "") {
    client->RunQuery(fmt::format(
        "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3);"
        "CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 2) {}; INSERT INTO t VALUES (1, 1), (2, "
        "2)",
        distribution));
    // Each writer starts while the build's first step waits for the previous one.
    const auto second_writer = cluster.LogIn();
    constexpr std::string_view kWrite = "BEGIN; DELETE FROM t WHERE id = 0";
    const std::pair<SqlClient*, std::string_view> steps[] = {
        {client.get(), kWrite},     {builder.get(), statement}, {second_writer.get(), kWrite},
        {client.get(), "ROLLBACK"}, {writer.get(), kWrite},     {second_writer.get(), "ROLLBACK"}};
    for (const auto& [sender, query] : steps) {
      sender->SendQuery(query);
      cluster.simulation.RunFor(std::chrono::milliseconds(200));
    }
    client->TakeReplies();
    EXPECT_EQ(builder->TakeReplies() + writer->TakeReplies(), "BEGIN;DELETE 0;Z;");
  }

  // Checks that `query` waits for the end of the build, and returns its replies.
  std::string RunBlockedQuery(std::string_view query, bool is_build_canceled) {
    client->SendQuery(query);
    cluster.simulation.RunFor(std::chrono::seconds(1));
    EXPECT_EQ(client->TakeReplies(), "");
    if (is_build_canceled) {
      cluster.LogIn()->RunQuery(
          "SELECT pg_cancel_backend(min(pid)) FROM pg_stat_activity");  // That of `builder`.
      EXPECT_EQ(builder->AwaitReplies(), "error 57014;Z;");
    }
    writer->RunQuery("ROLLBACK");
    return client->AwaitReplies();
  }

  SqlCluster cluster{/*seed=*/1};
  std::unique_ptr<SqlClient> builder = cluster.LogIn();
  std::unique_ptr<SqlClient> client = cluster.LogIn();
  std::unique_ptr<SqlClient> writer = cluster.LogIn();
};

TEST(OnlineBuildTest, AnUnfinishedIndexDiscardsNoInsert) {
  for (const std::string_view distribution :
       {"", "DISTRIBUTE BY HASH (n)", "DISTRIBUTE BY REPLICATION"}) {
    for (const bool is_canceled : {false, true}) {
      SCOPED_TRACE(distribution);
      PausedBuild build("CREATE UNIQUE INDEX ON t (n)", distribution);
      EXPECT_EQ(build.client->RunQuery(
                    "INSERT INTO t VALUES (1, 1), (3, 3) ON CONFLICT DO NOTHING RETURNING id"),
                "3;INSERT 0 1;Z;");
      EXPECT_EQ(build.RunBlockedQuery("INSERT INTO t VALUES (4, 4), (5, 1) ON CONFLICT DO NOTHING",
                                      is_canceled),
                is_canceled ? "INSERT 0 2;Z;" : "INSERT 0 1;Z;");
    }
  }
}

TEST(OnlineBuildTest, AReferentialActionWaitsForTheBuild) {
  const struct {
    std::string_view action, statement, sum;
  } kTestCases[] = {
      {"ON DELETE CASCADE", "DELETE FROM parent WHERE id = 1", "2"},
      {"ON DELETE CASCADE NOT VALID", "DELETE FROM parent WHERE id = 1", "2"},
      {"ON DELETE SET NULL INITIALLY DEFERRED", "DELETE FROM parent WHERE id = 1", "2"},
      {"ON DELETE SET DEFAULT", "DELETE FROM parent WHERE id = 1", "4"},
      {"ON UPDATE CASCADE", "UPDATE parent SET id = 7 WHERE id = 1", "9"},
  };
  for (const auto& [action, statement, sum] : kTestCases) {
    for (const bool is_canceled : {false, true}) {
      SCOPED_TRACE(action);
      PausedBuild build(
          fmt::format("ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES parent {}", action));
      EXPECT_EQ(build.client->RunQuery("DELETE FROM parent WHERE id = 3"), "DELETE 1;Z;");
      EXPECT_THAT(build.RunBlockedQuery(statement, is_canceled), testing::EndsWith("TE 1;Z;"));
      EXPECT_EQ(build.client->RunQuery("SELECT sum(n) FROM t"),
                fmt::format("{};SELECT 1;Z;", is_canceled ? "3" : sum));
    }
  }
}

TEST(OnlineBuildTest, DdlThatFindsAnUnfinishedConstraintWaits) {
  constexpr std::string_view kAddition = "ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0)";
  for (const bool is_canceled : {false, true}) {
    EXPECT_EQ(PausedBuild(kAddition).RunBlockedQuery("ALTER TABLE t VALIDATE CONSTRAINT positive",
                                                     is_canceled),
              is_canceled ? "error 42704;Z;" : "ALTER TABLE;Z;");
    PausedBuild build(kAddition);
    const std::string block =
        fmt::format("DO $$ BEGIN {}; EXCEPTION WHEN duplicate_object THEN NULL; END $$", kAddition);
    EXPECT_EQ(build.RunBlockedQuery(block, is_canceled), "DO;Z;");
    EXPECT_EQ(build.client->RunQuery("INSERT INTO t VALUES (0, 0)"), "error 23514;Z;");
  }
}

}  // namespace
}  // namespace snapshard::simulation
