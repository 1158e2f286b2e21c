// Checks that parallel tasks yield the rows of the serial plan.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/executor/executable_plan.h"
#include "unit/executor/test_database.h"

namespace snapshard::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

// A quarter of the rows of b have one value of k.
constexpr std::string_view kSchema = R"(
  CREATE TABLE a (id int PRIMARY KEY, k int, v int, t text);
  CREATE TABLE b (id bigint, n int, k int, v int, PRIMARY KEY (id, n));
  CREATE TABLE r (id int PRIMARY KEY, v int) DISTRIBUTE BY REPLICATION;
  INSERT INTO a SELECT g, nullif(g * 7 % 501, 3), g % 13, md5((g % 900)::text) FROM generate_series(1, 2000) g;
  INSERT INTO b SELECT g % 300 + 1800, g, CASE g % 4 WHEN 0 THEN 7 ELSE nullif(g * 11 % 699, 5) END, g % 17 FROM generate_series(1, 3000) g;
  INSERT INTO r SELECT g, g % 5 FROM generate_series(1, 400) g;
)";

// Each has a total order, or yields one row.
constexpr std::string_view kStatements[] = {
    "SELECT count(*), sum(n) FROM b",
    "SELECT count(*), sum(n) FROM b WHERE v < 0",
    "SELECT t, count(*), sum(v), min(k), avg(id) FROM a GROUP BY t ORDER BY t",
    "SELECT sum(c * c) FROM (SELECT count(*) c FROM b GROUP BY id) g",
    "SELECT v, count(DISTINCT k) FROM b GROUP BY v ORDER BY v",
    "SELECT count(*), sum(DISTINCT k), count(DISTINCT k) FILTER (WHERE v > 9) FROM b",
    "SELECT v, count(DISTINCT t), array_agg(t ORDER BY id DESC) FROM a GROUP BY v ORDER BY v",
    "SELECT k, percentile_disc(0.3) WITHIN GROUP (ORDER BY n) FROM b GROUP BY k ORDER BY k",
    "SELECT k, array_agg(n) FROM (SELECT * FROM b ORDER BY n DESC) s GROUP BY k ORDER BY k",
    "SELECT DISTINCT t, v % 2 FROM a ORDER BY 1, 2",
    "SELECT DISTINCT ON (t) t, id FROM a ORDER BY t, id DESC",
    "SELECT sum(s * n) FROM (SELECT n, sum(v) OVER (PARTITION BY id ORDER BY n) s FROM b) w",
    "SELECT sum(s * n) FROM (SELECT n, sum(v) OVER (PARTITION BY k ORDER BY n) s FROM b) w",
    "SELECT count(*), sum(a.id::int8 * b.n) FROM a JOIN b ON a.k = b.k AND a.v < b.v",
    "SELECT count(*), count(a.id), sum(b.n) FROM b LEFT JOIN a ON a.k = b.k AND a.v = b.v + 10",
    "SELECT count(*), count(a.id), count(b.n) FROM b FULL JOIN a ON a.k = b.k AND a.id = b.n + 1",
    "SELECT b.k, count(*) FROM b FULL JOIN a ON a.k = b.k AND a.v > 8 GROUP BY 1 ORDER BY 1",
    "SELECT b.k, count(*) FROM b LEFT JOIN a ON a.k = b.k GROUP BY 1 ORDER BY 1",
    "SELECT count(*), sum(b.n) FROM a LEFT JOIN b ON a.id = b.id",
    "SELECT count(*), sum(a.v) FROM b LEFT JOIN a ON a.id = b.n",
    "SELECT count(*), sum(r.v) FROM b LEFT JOIN r ON r.id = b.k",
    "SELECT sum(r.v * x.v) FROM b JOIN a ON a.id = b.n JOIN r ON r.id = a.k JOIN a x ON x.t = a.t",
    "SELECT a.id, b.n FROM a JOIN b ON a.k = b.k ORDER BY a.t, 1, 2 LIMIT 30 OFFSET 40",
    "SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND b.v > a.v + 12)",
    "SELECT count(*) FROM b WHERE NOT EXISTS (SELECT FROM a WHERE b.k = a.k AND b.v = a.v)",
};

size_t CountSerialRequests(TestDatabase& database) {
  return std::ranges::count_if(database.GetCluster().requests, [](const RequestRecord& request) {
    const Result<FragmentPlan> fragment = Decode<FragmentPlan>(request.code->bytes);
    return !std::holds_alternative<physical::Exchange>(fragment->root.operation);
  });
}

TEST(ParallelTest, ResultsDoNotDependOnTaskSizesMemoryOrResends) {
  TestDatabase reference(1);
  TestDatabase distributed(3);
  TestDatabase spilling(2, /*memory_budget_bytes=*/8 << 10);
  distributed.SetMinParallelRowCount(20);
  spilling.SetMinParallelRowCount(300);
  spilling.GetCluster().restarts_reads = true;
  for (TestDatabase* database : {&reference, &distributed, &spilling})
    ASSERT_EQ(database->Run(kSchema), "400");
  for (const std::string_view statement : kStatements) {
    SCOPED_TRACE(statement);
    const std::string expected = reference.Run(statement);
    EXPECT_THAT(expected, Not(HasSubstr(": "))) << "the statement failed";
    // Unequal counts select a broadcast of either side.
    for (const std::vector<double>& counts : {std::vector{5e3}, {2e3, 4e4}, {4e4, 2e3}}) {
      for (TestDatabase* database : {&distributed, &spilling}) {
        database->SetRowCounts(counts);
        EXPECT_TRUE(database->Run(statement) == expected) << database->GetLastPlan();
        EXPECT_EQ(CountSerialRequests(*database), 0) << database->GetLastPlan();
      }
    }
  }
}

class ParallelPlanTest : public testing::Test {
 protected:
  ParallelPlanTest() {
    EXPECT_EQ(database_.Run(kSchema), "400");
    database_.SetRowCounts({1e6});
    database_.SetMinParallelRowCount(1e6);
  }

  TestDatabase database_{2};
};

TEST_F(ParallelPlanTest, ResentTaskContinuesAfterItsDeliveredBlocks) {
  constexpr std::string_view kStatement =
      "SELECT count(*), sum(c) FROM (SELECT count(*) c FROM b GROUP BY repeat(md5(n::text), 300)) "
      "g";
  database_.GetCluster().restarts_reads = true;
  EXPECT_EQ(database_.Run(kStatement), "3000|3000");
  EXPECT_EQ(CountSerialRequests(database_), 0);
}

TEST_F(ParallelPlanTest, TaskWithoutMemoryIsRetriedUntilItRunsAlone) {
  constexpr std::string_view kStatement =
      "SELECT count(*), sum(c) FROM (SELECT count(*) c FROM b GROUP BY repeat(md5(n::text), 300)) "
      "g";
  database_.GetCluster().memory_error_count = 3;
  EXPECT_EQ(database_.Run(kStatement), "3000|3000");
  EXPECT_EQ(database_.GetCluster().memory_error_count, 0);
  database_.GetCluster().memory_error_count = SIZE_MAX;
  EXPECT_THAT(database_.Run(kStatement), HasSubstr("53200"));
}

TEST_F(ParallelPlanTest, UnsuitableSizesSelectTheSerialPlan) {
  const std::pair<std::string_view, std::string_view> kTestCases[] = {
      {"SELECT count(a.v) FROM b LEFT JOIN a ON a.id = b.n WHERE b.n + 0 < 4", "3"},
      {"SELECT length(mode() WITHIN GROUP (ORDER BY repeat(t, 200))) FROM a GROUP BY v * 0",
       "6400"},
      {"SELECT count(DISTINCT repeat(t, 100000)) FROM a WHERE id + 0 < 3", "2"},
  };
  for (const auto& [statement, expected] : kTestCases) {
    EXPECT_EQ(database_.Run(statement), expected);
    EXPECT_THAT(database_.GetLastPlan(), HasSubstr("Parallel"));
    EXPECT_GT(CountSerialRequests(database_), 0) << statement;
    for (const RequestRecord& request : database_.GetCluster().requests)
      EXPECT_LT(request.arguments.size(), 1 << 20) << statement;
  }
}

TEST_F(ParallelPlanTest, FrequentJoinKeyIsDividedAmongTasks) {
  EXPECT_EQ(database_.Run("CREATE TABLE w (id int PRIMARY KEY, k int, t text); INSERT INTO w"
                          " SELECT g, 7, repeat('x', 5000) FROM generate_series(1, 2000) g"),
            "2000");
  EXPECT_EQ(database_.Run("SELECT count(w.t || a.v) FROM w LEFT JOIN a ON a.k = w.k"), "8000");
  EXPECT_EQ(CountSerialRequests(database_), 0);
  for (const RequestRecord& request : database_.GetCluster().requests)
    EXPECT_LT(request.arguments.size(), 1 << 20);
}

TEST_F(ParallelPlanTest, ShortReadsAndLockingStatementsStaySerial) {
  for (const std::string_view statement : {
           "SELECT max(id) FROM a",
           "SELECT sum(v) FROM b WHERE id BETWEEN 1800 AND 1805",
           "SELECT * FROM a JOIN b ON a.k = b.k LIMIT 1",
           "SELECT DISTINCT v FROM a LIMIT 1",
           "SELECT EXISTS (SELECT FROM a JOIN b ON a.k = b.k)",
           "SELECT sum(a.v) FROM b JOIN a ON a.id = b.n WHERE b.id BETWEEN 1800 AND 1805",
           "UPDATE r SET v = (SELECT count(*) FROM a)",
       }) {
    EXPECT_THAT(database_.Run(statement), Not(HasSubstr(": ")));
    EXPECT_THAT(database_.GetLastPlan(), Not(HasSubstr("Parallel"))) << statement;
  }
}

}  // namespace
}  // namespace snapshard::sql
