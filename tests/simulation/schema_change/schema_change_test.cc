#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using testing::HasSubstr;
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
      ASSERT_EQ(client->RunQuery("BEGIN; SELECT nextval('t_id_seq')"), "BEGIN;1000;SELECT 1;Z;");
      ASSERT_THAT(changer->RunQuery(change), Not(StartsWith("error")));
      EXPECT_EQ(client->RunQuery(query), "error 40001;Z;");
      client->RunQuery("ROLLBACK");
      EXPECT_THAT(client->RunQuery("SELECT nextval('t_id_seq')"), StartsWith(expected_next_value));
    }
  }
}

TEST(ConcurrentDdlTest, OnlyIndependentChangesBothCommit) {
  const struct {
    std::string_view slow_ddl, fast_ddl;
    bool is_independent;
  } kTestCases[] = {
      {"TRUNCATE a; INSERT INTO a VALUES (1)", "TRUNCATE b", true},
      {"TRUNCATE a", "CREATE VIEW v AS TABLE a", true},
      {"ALTER TABLE a ADD PRIMARY KEY (id)", "ALTER TABLE b ADD PRIMARY KEY (id)", true},
      {"CREATE INDEX x ON a (id)", "CREATE INDEX y ON b (id)", true},
      {"CREATE INDEX x ON a (id)", "CREATE INDEX x ON b (id)", false},
      {"CREATE INDEX x ON a (id)", "CREATE TABLE x ()", false},
      {"CREATE TABLE x ()", "CREATE INDEX x ON b (id)", false},
      {"ALTER TABLE a ADD CHECK (id::text::e IS NULL)", "DROP TYPE e", false},
      {"ALTER TABLE a DROP id", "CREATE VIEW v AS TABLE a", false},
      {"DROP INDEX a_id", "CREATE VIEW v AS SELECT 'a_id'::regclass::text", false},
  };
  for (const auto& [slow_ddl, fast_ddl, is_independent] : kTestCases) {
    SCOPED_TRACE(fmt::format("{}; {}", slow_ddl, fast_ddl));
    SqlCluster cluster(/*seed=*/1);
    const auto slow_client = cluster.LogIn();
    slow_client->RunQuery(
        "CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE INDEX a_id ON a (id); "
        "CREATE TYPE e AS ENUM ('1')");
    ASSERT_THAT(slow_client->RunQuery(fmt::format("BEGIN; {}", slow_ddl)), Not(HasSubstr("error")));
    ASSERT_THAT(cluster.LogIn()->RunQuery(fast_ddl), Not(HasSubstr("error")));
    EXPECT_EQ(slow_client->RunQuery("COMMIT"), is_independent ? "COMMIT;Z;" : "error 40001;Z;");
  }
}

TEST(ConcurrentDdlTest, ATruncationSurvivesTheNewSnapshotsOfReadCommitted) {
  SqlCluster cluster(/*seed=*/1);
  const auto client = cluster.LogIn();
  client->RunQuery("CREATE TABLE a AS SELECT 1 AS id");
  client->RunQuery("BEGIN ISOLATION LEVEL READ COMMITTED; TRUNCATE a");
  cluster.LogIn()->RunQuery("CREATE TABLE b AS SELECT 2 AS id");
  EXPECT_EQ(client->RunQuery("INSERT INTO a TABLE b"), "INSERT 0 1;Z;");
  EXPECT_EQ(client->RunQuery("COMMIT; TABLE a"), "COMMIT;2;SELECT 1;Z;");
}

TEST(ConcurrentDdlTest, AChangeOfAnOutdatedTableIsRejected) {
  SqlCluster cluster(/*seed=*/1);
  const auto client = cluster.LogIn();
  client->RunQuery("CREATE TABLE a (id int)");
  client->RunQuery("BEGIN; SELECT 1");
  cluster.LogIn()->RunQuery("ALTER TABLE a ADD CHECK (id > 0)");
  EXPECT_THAT(client->RunQuery("ALTER TABLE a ADD CONSTRAINT c CHECK (id < 9) NOT VALID") +
                  client->RunQuery("COMMIT"),
              HasSubstr("error 40001"));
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

}  // namespace
}  // namespace snapshard::simulation
