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
      ASSERT_EQ(client->RunQuery("BEGIN; SELECT nextval('t_id_seq')"), "BEGIN;1000;SELECT 1;Z;");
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

}  // namespace
}  // namespace snapshard::simulation
