// Commits each form of DDL while a transaction with each other form is open.

#include <gtest/gtest.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

constexpr std::string_view kSetup = R"(
    DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TYPE kind AS ENUM ('x');
    CREATE SEQUENCE counter; CREATE TABLE a (id int NOT NULL, n int); CREATE TABLE b (id int PRIMARY KEY, n int);
    INSERT INTO a VALUES (1, 1), (2, 2); INSERT INTO b VALUES (1, 1))";

constexpr std::string_view kStateQueries[] = {
    ("SELECT relname, relkind, attname, format_type(atttypid, NULL) FROM pg_class c LEFT JOIN "
     "pg_attribute ON attrelid = c.oid AND relkind <> 'i' WHERE relnamespace = "
     "'public'::regnamespace ORDER BY 1, 3"),
    "SELECT conname FROM pg_constraint ORDER BY 1",
    "SELECT enumlabel FROM pg_enum ORDER BY 1",
    "TABLE a ORDER BY 1; TABLE b ORDER BY 1",
    "TABLE c ORDER BY 1",
    "TABLE v ORDER BY 1",
};

struct Change {
  std::string_view statements;
  // The tables and names that it uses. If two changes have some, and none in common, both commit.
  std::string_view footprint;
};

constexpr Change kChanges[] = {
    {"ALTER TABLE a ADD PRIMARY KEY (id)", "a"},
    {"ALTER TABLE a ADD m int DEFAULT nextval('counter') * 0; INSERT INTO a VALUES (3, 3)", "a"},
    {"CREATE INDEX c ON a (n)", "ac"},
    {"TRUNCATE b; INSERT INTO b VALUES (1, 5)", "b"},
    {"CREATE INDEX ON b (n); ALTER TABLE b DISTRIBUTE BY REPLICATION", "b"},
    {"CREATE TABLE c (id serial PRIMARY KEY, k kind); INSERT INTO c (k) VALUES ('x'); CREATE INDEX "
     "ON c (k)",
     "c"},
    {"CREATE TABLE c (id int REFERENCES b, n int DEFAULT nextval('counter'))", "bc"},
    {"CREATE TABLE d (id int); INSERT INTO d VALUES (1)", "d"},
    {"CREATE TABLE a_pkey ()", "a"},
    {"CREATE SEQUENCE c OWNED BY a.n", "c"},
    {"CREATE TABLE c (id int, n int) PARTITION BY LIST (id); ALTER TABLE a ALTER id DROP NOT NULL; "
     "ALTER TABLE c ATTACH PARTITION a DEFAULT",
     "ac"},
    {"CREATE TEMP TABLE e (k kind) ON COMMIT DROP; INSERT INTO e VALUES ('x')", ""},
    {"CREATE TYPE c AS ENUM ()", ""},
    {"ALTER TYPE kind RENAME VALUE 'x' TO 'y'", ""},
    {"ALTER TABLE b ALTER id TYPE text", ""},
    {"CREATE VIEW v AS SELECT id, n FROM b GROUP BY id", ""},
    {"ALTER TABLE b DROP CONSTRAINT b_pkey", ""},
    {"ALTER TABLE b DROP n", ""},
    {"ALTER TABLE a RENAME TO c", ""},
    {"DROP SEQUENCE counter", ""},
    {"DROP TYPE kind", ""},
    {"DROP TABLE b", ""},
};

bool IsError(std::string_view reply) { return reply.find("error ") != std::string_view::npos; }

// The parameter is the statement that starts the transaction.
class ConcurrentDdlTest : public testing::TestWithParam<std::string_view> {
 protected:
  void SetUp() override {
    if (GetActiveClusterVersion() < 6) GTEST_SKIP();
    second_->RunQuery("SET lock_timeout = '200ms'");
  }

  std::string ReadState() {
    std::string state;
    for (const std::string_view query : kStateQueries) state += first_->RunQuery(query);
    return state;
  }

  std::string RunSerially(const std::vector<std::string_view>& transactions) {
    CHECK(!IsError(first_->RunQuery(kSetup)));
    for (const std::string_view statements : transactions) {
      if (IsError(first_->RunQuery(statements))) return "an error";
    }
    return ReadState();
  }

  void CheckPair(const Change& first, const Change& second) {
    SCOPED_TRACE(fmt::format("{} beside {}", first.statements, second.statements));
    CHECK(!IsError(first_->RunQuery(kSetup)));
    first_->RunQuery(GetParam());
    ASSERT_FALSE(IsError(first_->RunQuery(first.statements)));
    first_->RunQuery("SAVEPOINT edited; CREATE TABLE discarded (id int)");
    std::vector<std::string_view> committed;
    if (!IsError(second_->RunQuery(second.statements))) committed.push_back(second.statements);
    // These move the snapshot, unless a query has fixed it.
    first_->RunQuery("CREATE INDEX ON discarded (id); INSERT INTO discarded VALUES (1)");
    first_->RunQuery("ROLLBACK TO edited");
    const std::string reply = first_->RunQuery("COMMIT");
    if (reply == "COMMIT;Z;") committed.push_back(first.statements);
    if (!first.footprint.empty() && !second.footprint.empty() &&
        first.footprint.find_first_of(second.footprint) == std::string_view::npos)
      EXPECT_EQ(committed.size(), 2) << reply;
    ASSERT_FALSE(committed.empty());
    const std::string state = ReadState();
    if (state == RunSerially(committed)) return;
    std::ranges::reverse(committed);
    EXPECT_EQ(state, RunSerially(committed));
  }

  SqlCluster cluster_{/*seed=*/1};
  std::unique_ptr<SqlClient> first_ = cluster_.LogIn();
  std::unique_ptr<SqlClient> second_ = cluster_.LogIn();
};

TEST_P(ConcurrentDdlTest, TheCommittedChangesHaveASerialOrder) {
  for (const Change& first : kChanges) {
    for (const Change& second : kChanges) CheckPair(first, second);
  }
}

TEST_P(ConcurrentDdlTest, AChangeOfRolesConflictsWithANewTable) {
  ASSERT_FALSE(IsError(first_->RunQuery("CREATE ROLE finance")));
  first_->RunQuery(GetParam());
  ASSERT_FALSE(
      IsError(first_->RunQuery("CREATE TABLE u (id int); ALTER TABLE u OWNER TO finance")));
  ASSERT_EQ(second_->RunQuery("DROP ROLE finance"), "DROP ROLE;Z;");
  EXPECT_TRUE(IsError(first_->RunQuery("CREATE TABLE w (id int); COMMIT")));
}

INSTANTIATE_TEST_SUITE_P(IsolationLevels, ConcurrentDdlTest,
                         testing::Values("BEGIN", "BEGIN; SELECT 1",
                                         "BEGIN ISOLATION LEVEL READ COMMITTED"));

}  // namespace
}  // namespace snapshard::simulation
