// Checks that spilling, the number of groups and the resending of reads do not change a result.
// The differential tests in tests/sql compare small inputs with PostgreSQL.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/executor/test_database.h"

namespace snapshard::sql {
namespace {

constexpr std::string_view kSchema = R"(
  CREATE TABLE a (id int PRIMARY KEY, k int, v int, t text);
  CREATE TABLE b (id int, n int, k int, v int, PRIMARY KEY (id, n));
  CREATE TABLE r (id int PRIMARY KEY, v int) DISTRIBUTE BY REPLICATION;
  INSERT INTO a SELECT g, nullif(g * 7 % 1501, 3), g % 13, md5((g % 4000)::text) FROM generate_series(1, 9000) g;
  INSERT INTO b SELECT g % 7000 + 3000, g, nullif(g * 11 % 1999, 5), g % 17 FROM generate_series(1, 12000) g;
  INSERT INTO r SELECT g, g % 5 FROM generate_series(1, 2500) g;
)";

// Each has a total order, or yields one row.
constexpr std::string_view kStatements[] = {
    "SELECT * FROM a ORDER BY t DESC, k NULLS FIRST, id",
    "SELECT * FROM a ORDER BY t, id LIMIT 700 OFFSET 900",
    "SELECT t, count(*), sum(v), min(k), avg(id) FROM a GROUP BY t ORDER BY t",
    "SELECT v, count(DISTINCT t), array_agg(t ORDER BY id DESC) FROM a GROUP BY v ORDER BY v",
    "SELECT DISTINCT t, v % 2 FROM a ORDER BY 1, 2",
    "SELECT DISTINCT ON (t) t, id FROM a ORDER BY t, id DESC",
    "SELECT k FROM a EXCEPT ALL SELECT k FROM b ORDER BY 1",
    "SELECT k, v FROM a INTERSECT SELECT k, v FROM b ORDER BY 1, 2",
    "SELECT count(*), sum(a.id::int8 * b.n) FROM a JOIN b ON a.k = b.k AND a.v < b.v",
    "SELECT count(*), count(b.n), sum(a.id) FROM a LEFT JOIN b ON a.k = b.k AND a.v = b.v + 10",
    "SELECT count(*), count(a.id), count(b.n) FROM a FULL JOIN b ON a.k = b.k AND a.v > b.v + 8",
    "SELECT count(*), count(a.id), count(b.n) FROM a FULL JOIN b ON a.id = b.id AND a.v > b.v",
    "SELECT count(*), count(a.id), count(r.id) FROM a FULL JOIN r ON a.k = r.id",
    "SELECT count(*), sum(b.n) FROM a LEFT JOIN b ON a.id = b.id",
    "SELECT count(*), sum(a.v) FROM b LEFT JOIN a ON a.id = b.n",
    "SELECT count(*), sum(r.v) FROM b LEFT JOIN r ON r.id = b.k",
    "SELECT count(*), sum(a.id) FROM r LEFT JOIN a ON a.k = r.id",
    "SELECT b.n, a.t FROM b JOIN a ON a.id = b.n ORDER BY b.id, b.n",
    "SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND b.v > a.v + 12)",
    "SELECT count(*) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.k = a.k AND b.v = a.v)",
    R"(SELECT count(*) FROM (SELECT * FROM a WHERE id < 300) a JOIN (SELECT * FROM b WHERE n
       < 900) b ON a.k < b.k)",
    "SELECT k IN (SELECT k FROM b WHERE v = 3), count(*) FROM a GROUP BY 1 ORDER BY 1",
    "SELECT sum((SELECT max(n) FROM b WHERE b.k = a.k)) FROM a",
    "SELECT id, (SELECT sum(n) FROM b WHERE b.id = a.id) FROM a WHERE id % 1000 < 300 ORDER BY id",
    R"(SELECT x.n, y.n FROM b x, LATERAL (SELECT n FROM b WHERE id = x.id AND n >= x.n LIMIT
       1) y ORDER BY 1)",
    R"(SELECT id, rank() OVER (ORDER BY k), lag(t, 500) OVER (ORDER BY id), sum(v) OVER
       (ORDER BY id ROWS BETWEEN 300 PRECEDING AND 20 FOLLOWING) FROM a ORDER BY id)",
    "WITH c AS (SELECT id, t FROM a) SELECT count(*) FROM c x JOIN c y ON x.t = y.t",
    R"(WITH RECURSIVE c AS (SELECT id, 0 d FROM a UNION ALL SELECT a.id, d + 1 FROM c JOIN a
       ON a.id = c.id * 2) SELECT d, count(*) FROM c GROUP BY d ORDER BY d)",
    "WITH u AS (UPDATE a SET id = id + 20000, t = t || t RETURNING *) SELECT * FROM u ORDER BY id",
    R"(WITH d AS (DELETE FROM a WHERE v < 9 RETURNING *) INSERT INTO b SELECT id, length(t),
       k, v FROM d)",
    "SELECT * FROM b ORDER BY id, n FOR UPDATE",
};

TEST(EquivalenceTest, ResultsDoNotDependOnMemoryGroupsOrResends) {
  TestDatabase reference(1);
  TestDatabase distributed(3);
  TestDatabase spilling(2, /*memory_budget_bytes=*/8 << 10);
  distributed.GetCluster().restarts_reads = true;
  spilling.GetCluster().restarts_reads = true;
  for (TestDatabase* database : {&reference, &distributed, &spilling})
    ASSERT_EQ(database->Run(kSchema), "2500");
  for (const std::string_view statement : kStatements) {
    SCOPED_TRACE(statement);
    const std::string expected = reference.Run(statement);
    EXPECT_THAT(expected, testing::Not(testing::HasSubstr(": "))) << "the statement failed";
    for (TestDatabase* database : {&distributed, &spilling}) {
      // EXPECT_EQ would compute the difference of thousands of lines.
      EXPECT_TRUE(database->Run(statement) == expected) << database->GetLastPlan();
    }
  }
}

TEST(EquivalenceTest, ResultsDoNotDependOnRowCounts) {
  TestDatabase database(3);
  ASSERT_EQ(database.Run(kSchema), "2500");
  for (const std::string_view statement : kStatements) {
    if (!statement.starts_with("SELECT")) continue;
    database.SetRowCounts({0});
    const std::string expected = database.Run(statement);
    for (const std::vector<double>& row_counts : {std::vector{1e3, 1e10}, {1e10, 1e3}}) {
      database.SetRowCounts(row_counts);
      EXPECT_TRUE(database.Run(statement) == expected) << statement << database.GetLastPlan();
    }
  }
}

TEST(EquivalenceTest, SpilledJoinsEqualThoseInMemory) {
  TestDatabase reference(1);
  TestDatabase spilling(2, /*memory_budget_bytes=*/1 << 20);
  spilling.GetCluster().restarts_reads = true;
  for (TestDatabase* database : {&reference, &spilling}) {
    ASSERT_EQ(database->Run(R"(
      CREATE TABLE t (id int PRIMARY KEY, k int, u int UNIQUE);
      INSERT INTO t SELECT g, CASE WHEN g % 2 = 0 THEN 2 WHEN g % 7 > 0 THEN g * 3 END, nullif(g + 9, 99)
        FROM generate_series(1, 40000) g)"),
              "40000");
  }
  for (const std::string_view condition : {"y.id = x.k", "y.k = x.id", "y.u = x.k"}) {
    for (const std::string_view join :
         {"JOIN t y ON (", "LEFT JOIN t y ON (", "FULL JOIN t y ON (",
          "WHERE EXISTS (SELECT FROM t y WHERE", "WHERE NOT EXISTS (SELECT FROM t y WHERE"}) {
      const std::string query = fmt::format(
          "SELECT count(*), sum(x.id), sum({}.u) FROM t x {} {} AND (x.id + y.id) % 5 > 0)",
          join.starts_with("WHERE") ? "x" : "y", join, condition);
      const std::string expected = reference.Run(query);
      EXPECT_THAT(expected, testing::Not(testing::HasSubstr(": ")));
      EXPECT_EQ(spilling.Run(query), expected) << query;
    }
  }
  const std::string_view ordered =
      "SELECT x.id, y.u FROM t x LEFT JOIN t y ON y.id = x.k ORDER BY x.id";
  EXPECT_TRUE(spilling.Run(ordered) == reference.Run(ordered));
}

TEST(EquivalenceTest, BatchedGlobalIndexLookupsEqualScans) {
  TestDatabase database(3);
  ASSERT_EQ(database.Run(R"(
    CREATE TABLE t (id int PRIMARY KEY, k int, u int UNIQUE);
    INSERT INTO t SELECT g, nullif(g % 1700, 4), nullif(g * 2, 10) FROM generate_series(1, 3000) g)"),
            "3000");
  for (const std::string_view query :
       {"SELECT x.id, y.* FROM t x LEFT JOIN t y ON {} = x.k AND y.k < x.id - 9 ORDER BY 1",
        "SELECT x.id, y.id FROM t x JOIN t y ON {} = x.k ORDER BY x.id LIMIT 30",
        "SELECT sum(id) FROM t x WHERE NOT EXISTS (SELECT FROM t y WHERE {} = x.k)",
        "SELECT sum(id) FROM t x WHERE EXISTS (SELECT FROM t y WHERE {} = x.k AND random() < y.k)",
        R"(SELECT id, CASE WHEN k > 0 THEN (SELECT y.id / x.k FROM t y WHERE {} = 5000 / x.k) END
           FROM t x ORDER BY 1)"}) {
    const std::string expected = database.Run(fmt::format(fmt::runtime(query), "y.u + 0"));
    EXPECT_THAT(expected, testing::Not(testing::HasSubstr(": ")));
    EXPECT_TRUE(database.Run(fmt::format(fmt::runtime(query), "y.u")) == expected)
        << database.GetLastPlan();
  }
}

// These inputs are longer than a slice, so the operators pause and resume.
TEST(EquivalenceTest, PausesDoNotChangeResults) {
  const struct {
    std::string_view expression, expected_result;
  } kTestCases[] = {
      {"count(DISTINCT g / 2) || ' ' || sum(DISTINCT g % 10) FROM series", "25001 45"},
      {"min(s) || ' ' || max(s) FROM (SELECT sum(g) OVER () s FROM series) w",
       "1250025000 1250025000"},
      {"sum(c) FROM (SELECT count(g) OVER (ORDER BY g ROWS 19999 PRECEDING) c FROM series) w",
       "800010000"},
      {"count(g) OVER (ORDER BY g ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE "
       "CURRENT ROW) FROM series LIMIT 2",
       "49999\n49999"},
      {"md5(string_agg(g::text, '' ORDER BY -g / 100)) = (SELECT md5(string_agg(g::text, '' ORDER "
       "BY -g / 100, g)) FROM series) FROM series",
       "t"},
  };
  for (const size_t memory_budget_bytes : {size_t{300} << 10, size_t{64} << 20}) {
    TestDatabase database(1, memory_budget_bytes);
    for (const auto& test_case : kTestCases) {
      EXPECT_EQ(
          database.Run(fmt::format("WITH series AS (SELECT generate_series(1, 50000) g) SELECT {}",
                                   test_case.expression)),
          test_case.expected_result);
    }
  }
}

TEST(EquivalenceTest, RangesThatShareACursorAreComplete) {
  TestDatabase database(2);
  ASSERT_EQ(database.Run(kSchema), "2500");
  for (const std::string_view keys : {"true", "id % 3 = 0", "id % 1000 < 100", "id % 400 = 0"}) {
    const auto run = [&](std::string_view key) {
      return database.Run(fmt::format(
          "SELECT sum(id * (SELECT sum(n) FROM b WHERE {} = a.id)) FROM a WHERE {}", key, keys));
    };
    EXPECT_EQ(run("b.id"), run("b.id + 0")) << keys;
  }
}

// MemoryShard checks that no key changes its bucket.
TEST(EquivalenceTest, RowWithAnotherDistributionValueGetsAnotherRowId) {
  TestDatabase database(3);
  EXPECT_EQ(database.Run(R"(
    CREATE TABLE parents (id int PRIMARY KEY);
    CREATE TABLE t (k int REFERENCES parents ON UPDATE CASCADE, u int UNIQUE, v int) DISTRIBUTE BY HASH (k);
    CREATE INDEX ON t (v);
    INSERT INTO parents SELECT generate_series(1, 100);
    INSERT INTO t SELECT g, g, g % 3 FROM generate_series(1, 20) g;
    UPDATE t SET k = k + 20 * v;
    INSERT INTO t SELECT 70, g, 1 FROM generate_series(18, 22) g ON CONFLICT (u) DO UPDATE SET k = excluded.k;
    UPDATE parents SET id = -id WHERE id > 40;
    SELECT sum(k), count(*) FROM generate_series(1, 22) g JOIN t ON u = g)"),
            "-431|22");
  database.Run("DELETE FROM t; DELETE FROM parents");
  for (const MemoryCluster::Group& group : database.GetCluster().groups)
    EXPECT_EQ(group.rows.size(), 0);
}

TEST(EquivalenceTest, IndexesAndRowsStayConsistent) {
  TestDatabase database(3);
  ASSERT_EQ(database
                .Run(R"(
    CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v int, w int);
    CREATE INDEX ON t (v DESC, w);
    CREATE UNIQUE INDEX ON t (id, w) WHERE v > 2;
    INSERT INTO t SELECT g, nullif(g % 5, 0) + 5 * g, g % 7, nullif(g % 3, 0) FROM generate_series(1, 500) g;
    UPDATE t SET id = id + 1000 WHERE v = 3;
    UPDATE t SET u = -u, v = v + 1 WHERE w = 1;
    INSERT INTO t SELECT g + 2000, 5 * g + 2, 0, 0 FROM generate_series(1, 100) g
      ON CONFLICT (u) DO UPDATE SET id = excluded.id, v = 6;
    DELETE FROM t WHERE id % 4 = 0)")
                .find(':'),
            std::string::npos);
  for (const std::string_view condition : {"u > 0", "u < 0", "v >= 0", "v = 6 AND w > 0"}) {
    const std::string query = fmt::format("SELECT * FROM t WHERE {} ORDER BY id + 0", condition);
    const std::string with_index = database.Run(query);
    EXPECT_THAT(database.GetLastPlan(), testing::HasSubstr("Index Scan"));
    EXPECT_EQ(with_index, database.Run(fmt::format("SELECT * FROM t WHERE ({}) IS TRUE ORDER BY id",
                                                   condition)));
  }
  database.Run("DELETE FROM t");
  for (const MemoryCluster::Group& group : database.GetCluster().groups)
    EXPECT_EQ(group.rows.size(), 0);
}

}  // namespace
}  // namespace snapshard::sql
