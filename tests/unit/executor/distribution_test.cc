// Checks how much work each kind of statement causes, and where.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "unit/executor/test_database.h"

namespace snapshard::sql {
namespace {

constexpr GroupId kGroupCount = 8;

// 2,000 accounts in 10 regions, with 5 entries each.
constexpr std::string_view kSchema = R"(
  CREATE TABLE regions (id int PRIMARY KEY, name text NOT NULL) DISTRIBUTE BY REPLICATION;
  CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0),
                         region int NOT NULL, email text UNIQUE, note text);
  CREATE TABLE entries (account_id bigint, transfer_id bigint, amount bigint NOT NULL,
                        PRIMARY KEY (account_id, transfer_id));
  CREATE TABLE holds (account_id int REFERENCES accounts, id int, region int REFERENCES regions,
                      PRIMARY KEY (account_id, id));
  CREATE TABLE payments (key text PRIMARY KEY, amount bigint);
  CREATE TABLE staging (id int, account_id int);
  CREATE INDEX ON entries (amount DESC);
  CREATE INDEX ON accounts (balance) WHERE note = 'late';
  INSERT INTO regions SELECT g, 'region ' || g FROM generate_series(0, 9) g;
  INSERT INTO accounts SELECT g, 100, g % 10, g || '@', CASE WHEN g <= 3 THEN 'late' END
    FROM generate_series(1, 2000) g;
  INSERT INTO entries SELECT a, t, a * 5 + t FROM generate_series(1, 2000) a, generate_series(1, 5) t;
  INSERT INTO staging VALUES (1, 10), (2, 20), (3, 30);
)";

struct TestCase {
  std::string_view statement;
  std::vector<std::string> parameters;
  std::string_view expected_result;
  size_t max_request_count;
  size_t max_read_row_count;      // On data nodes.
  size_t max_received_row_count;  // By the coordinator.
};

void CheckCases(std::span<const TestCase> test_cases) {
  TestDatabase database(kGroupCount);
  ASSERT_EQ(database.Run(kSchema), "3");
  for (const TestCase& test_case : test_cases) {
    const std::string result = database.Run(test_case.statement, test_case.parameters);
    SCOPED_TRACE(std::string(test_case.statement) + "\n" + database.GetLastPlan());
    const MemoryCluster& cluster = database.GetCluster();
    EXPECT_EQ(result, test_case.expected_result);
    EXPECT_LE(cluster.requests.size(), test_case.max_request_count);
    EXPECT_LE(cluster.read_row_count, test_case.max_read_row_count);
    EXPECT_LE(cluster.received_row_count, test_case.max_received_row_count);
  }
}

TEST(DistributionTest, KeyPredicatesReadOnlyTheirRows) {
  const TestCase kTestCases[] = {
      {"SELECT balance FROM accounts WHERE id = $1", {"7"}, "100", 1, 1, 1},
      {"SELECT id FROM accounts WHERE id = $1::int8", {"7"}, "7", 1, 1, 1},
      {"SELECT id FROM accounts WHERE id = $1::int8", {"4294967303"}, "", 1, 1, 0},
      {"SELECT id FROM accounts WHERE id = $1::numeric", {"7.00"}, "7", 1, 1, 1},
      {"SELECT id FROM accounts WHERE id = $1::numeric", {"7.4"}, "", 1, 1, 0},
      {"SELECT id FROM accounts WHERE id = $1::numeric", {"1e40"}, "", 1, 1, 0},
      {"SELECT id FROM accounts WHERE 7.0::float8 = id", {}, "7", 1, 1, 1},
      {"SELECT id FROM accounts WHERE id > 1998.5 ORDER BY id", {}, "1999\n2000", 8, 2, 2},
      {"SELECT id FROM accounts WHERE id = ANY($1) ORDER BY id", {"{9,7,7,NULL}"}, "7\n9", 2, 2, 2},
      {"SELECT id FROM accounts WHERE id = ANY($1)", {"{}"}, "", 0, 0, 0},
      {"SELECT id FROM accounts WHERE id IN (7, 9.0) ORDER BY id", {}, "7\n9", 2, 4, 2},
      {"SELECT id FROM accounts WHERE id = 9 OR id = 7 ORDER BY id", {}, "7\n9", 2, 2, 2},
      {"SELECT id FROM accounts WHERE email = '7@'", {}, "7", 2, 2, 2},
      {"SELECT count(*) FROM accounts WHERE note = 'late'", {}, "3", 8, 6, 8},
      {"SELECT account_id FROM entries WHERE amount = 36", {}, "7", 8, 2, 1},
      {"SELECT count(*) FROM entries WHERE amount = 36 OR account_id = 7", {}, "5", 8, 7, 8},
      {"SELECT count(*) FROM accounts WHERE email LIKE '199_@'", {}, "10", 19, 22, 21},
      {"SELECT min(id), max(id) FROM accounts", {}, "1|2000", 16, 16, 16},
      {"SELECT name FROM regions WHERE id = 3", {}, "region 3", 1, 1, 1},
      {"SELECT id FROM accounts WHERE id = (SELECT max(account_id) FROM staging)",
       {},
       "30",
       9,
       4,
       9},
  };
  CheckCases(kTestCases);
}

TEST(DistributionTest, OrderedReadsStopAtTheirLimit) {
  const TestCase kTestCases[] = {
      {"SELECT transfer_id FROM entries WHERE account_id = $1 ORDER BY transfer_id DESC LIMIT 2",
       {"7"},
       "5\n4",
       1,
       2,
       2},
      {"SELECT id FROM accounts ORDER BY id DESC LIMIT 2 OFFSET 1", {}, "1999\n1998", 8, 24, 24},
      {"SELECT amount FROM entries ORDER BY amount DESC LIMIT 1", {}, "10005", 8, 16, 8},
      {"SELECT account_id, transfer_id FROM entries WHERE (account_id, transfer_id) > (7, 4) ORDER "
       "BY 1, 2 LIMIT 2",
       {},
       "7|5\n8|1",
       8,
       24,
       16},
      {"SELECT (SELECT count(*) FROM entries WHERE account_id = id) FROM accounts ORDER BY -id "
       "LIMIT 1",
       {},
       "5",
       9,
       2005,
       9},
      {"SELECT max(id) FROM accounts", {}, "2000", 8, 8, 8},
      {"SELECT id FROM accounts ORDER BY id % 1000, id LIMIT 2", {}, "1000\n2000", 8, 2000, 16},
      {"SELECT a.id, name FROM accounts a JOIN regions r ON r.id = region ORDER BY a.id LIMIT 1",
       {},
       "1|region 1",
       8,
       16,
       8},
  };
  CheckCases(kTestCases);
}

TEST(DistributionTest, ReportsRunOnDataNodes) {
  const TestCase kTestCases[] = {
      {"SELECT sum(balance), count(*) FROM accounts", {}, "200000|2000", 8, 2000, 8},
      {"SELECT count(*) FROM accounts GROUP BY ROLLUP (region) ORDER BY 1 DESC LIMIT 2",
       {},
       "2000\n200",
       8,
       2000,
       80},
      {"SELECT count(*), count(amount) FROM regions r LEFT JOIN accounts a ON region = r.id + 1 "
       "LEFT JOIN entries ON account_id = a.id",
       {},
       "9001|9000",
       17,
       25000,
       100},
      {"SELECT count(*) FROM accounts WHERE id NOT IN (SELECT account_id FROM staging)",
       {},
       "1997",
       16,
       2003,
       11},
      {"SELECT count(DISTINCT region) FROM accounts", {}, "10", 8, 2000, 80},
      {"SELECT name, count(*) FROM accounts LEFT JOIN regions r ON r.id = region GROUP BY 1 ORDER "
       "BY 1 LIMIT 1",
       {},
       "region 0|200",
       8,
       4000,
       80},
      {"SELECT count(*) FROM accounts a JOIN entries e ON e.account_id = a.id",
       {},
       "10000",
       8,
       21000,
       8},
      {"SELECT count(*) FROM accounts a WHERE NOT EXISTS (SELECT FROM entries WHERE account_id = "
       "a.id)",
       {},
       "0",
       8,
       12000,
       8},
      {"SELECT max((SELECT sum(amount) FROM entries WHERE account_id = a.id)) FROM accounts a",
       {},
       "50015",
       8,
       12000,
       8},
      {"SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY account_id ORDER BY amount) r FROM "
       "entries) w",
       {},
       "5",
       8,
       10000,
       8},
      {"SELECT account_id FROM entries GROUP BY 1 HAVING sum(amount) > 50000",
       {},
       "2000",
       8,
       10000,
       1},
  };
  CheckCases(kTestCases);
}

TEST(DistributionTest, JoinsOnKeysLookRowsUp) {
  const TestCase kTestCases[] = {
      {"SELECT count(*) FROM accounts a JOIN entries e ON e.account_id = a.id WHERE a.id = $1",
       {"7"},
       "5",
       1,
       6,
       1},
      {"SELECT sum(balance) FROM accounts a JOIN staging s ON s.account_id = a.id",
       {},
       "300",
       11,
       6,
       6},
      {"SELECT sum(balance) FROM accounts WHERE id IN (SELECT account_id FROM staging)",
       {},
       "300",
       11,
       6,
       6},
      {"SELECT sum(balance) FROM unnest($1::int[]) u JOIN accounts ON id = u",
       {"{1,2}"},
       "200",
       2,
       2,
       2},
      {"SELECT sum(amount) FROM staging s, LATERAL (SELECT amount FROM entries WHERE account_id = "
       "s.account_id "
       "ORDER BY transfer_id LIMIT 1) e",
       {},
       "303",
       11,
       6,
       6},
      {"SELECT total FROM accounts a JOIN (SELECT account_id, sum(amount) total FROM entries GROUP "
       "BY 1) t "
       "ON t.account_id = a.id WHERE a.id = 1",
       {},
       "40",
       1,
       6,
       1},
      {"SELECT count(*) FROM staging s, accounts a WHERE (a.id = account_id AND s.id = 1) OR (a.id "
       "= account_id AND s.id = 2)",
       {},
       "2",
       10,
       5,
       4},
      {"SELECT sum((SELECT count(*) FROM entries WHERE amount = a.id)) FROM accounts a",
       {},
       "1995",
       72,
       6000,
       18000},
      // Without an index, one scan of each table serves all rows.
      {"SELECT sum((SELECT count(*) FROM staging WHERE account_id = a.id)) FROM accounts a",
       {},
       "3",
       16,
       2003,
       2003},
      {"SELECT count(*) FROM accounts WHERE id NOT IN (SELECT account_id FROM staging)",
       {},
       "1997",
       16,
       2003,
       2003},
  };
  CheckCases(kTestCases);
}

TEST(DistributionTest, WritesTouchOnlyTheirGroups) {
  const TestCase kTestCases[] = {
      {"UPDATE accounts SET note = 'paid' WHERE email = '900@' RETURNING id", {}, "900", 2, 3, 2},
      {"UPDATE accounts SET balance = balance + $1 WHERE id = $2", {"5", "7"}, "1", 1, 1, 0},
      {"SELECT balance FROM accounts WHERE id = $1 FOR UPDATE", {"7"}, "105", 1, 1, 1},
      {"INSERT INTO entries VALUES ($1, $2, $3) RETURNING amount", {"7", "6", "1"}, "1", 1, 0, 0},
      {"DELETE FROM entries WHERE account_id = 7 AND transfer_id > 4", {}, "2", 1, 2, 0},
      {"INSERT INTO holds VALUES (7, 1, 3)", {}, "1", 3, 0, 0},
      {"INSERT INTO payments SELECT g, g FROM generate_series(1, 3000) g", {}, "3000", 24, 0, 0},
      {"INSERT INTO payments SELECT g, 1 FROM generate_series(2999, 3001) g "
       "ON CONFLICT (key) DO UPDATE SET amount = payments.amount + excluded.amount",
       {},
       "3",
       3,
       3,
       0},
      {"INSERT INTO entries SELECT id, 9, 0 FROM accounts", {}, "2000", 8, 2000, 0},
      {"UPDATE accounts a SET balance = amount FROM entries WHERE account_id = a.id AND "
       "transfer_id = 1",
       {},
       "2000",
       8,
       14000,
       0},
      {"UPDATE accounts SET balance = v.balance FROM (VALUES (1, 50), (2, 60)) v (id, balance) "
       "WHERE accounts.id = v.id",
       {},
       "2",
       2,
       2,
       0},
      {"INSERT INTO accounts SELECT -g, 0, 0, g || '@' FROM generate_series(1901, 2100) g ON "
       "CONFLICT (email) DO UPDATE SET balance = 9",
       {},
       "200",
       48,
       200,
       400},
      {"UPDATE regions SET name = 'north' WHERE id = 1", {}, "1", 8, 8, 0},
      {R"(WITH p AS (INSERT INTO payments VALUES ('a', 5) ON CONFLICT DO NOTHING RETURNING amount),
          d AS (UPDATE accounts SET balance = balance - 5 WHERE id = 1 AND balance >= 5
                AND EXISTS (SELECT FROM p) RETURNING id),
          c AS (UPDATE accounts SET balance = balance + amount FROM p, d WHERE accounts.id = 2
                RETURNING accounts.id)
          INSERT INTO entries SELECT id, 77, -5 FROM d UNION ALL SELECT id, 77, 5 FROM c)",
       {},
       "2",
       5,
       3,
       3},
  };
  CheckCases(kTestCases);
}

TEST(DistributionTest, LastRequestToEachGroupIsFinal) {
  TestDatabase database(kGroupCount);
  ASSERT_EQ(database.Run(kSchema), "3");
  for (const std::string_view statement :
       {"UPDATE accounts SET balance = 1 WHERE id = 7",
        "INSERT INTO entries VALUES (7, 6, 1), (8, 6, 1)",
        "DELETE FROM entries WHERE transfer_id = 1", "INSERT INTO holds VALUES (7, 1, 3)",
        "INSERT INTO payments VALUES ('a', 1) ON CONFLICT DO NOTHING RETURNING key"}) {
    SCOPED_TRACE(statement);
    database.Run(statement);
    std::map<GroupId, bool> is_final_by_group;
    for (const RequestRecord& request : database.GetCluster().requests)
      is_final_by_group[request.group] = request.is_final;
    EXPECT_THAT(is_final_by_group, testing::AllOf(testing::Not(testing::IsEmpty()),
                                                  testing::Each(testing::Pair(testing::_, true))));
  }
}

TEST(DistributionTest, LimitLocksOnlyTheReturnedRows) {
  TestDatabase database(kGroupCount);
  ASSERT_EQ(database.Run(kSchema), "3");
  for (const std::string_view statement :
       {"SELECT id FROM accounts ORDER BY id LIMIT 3 FOR UPDATE",
        "SELECT id + 1 FROM accounts ORDER BY region LIMIT 3 FOR UPDATE SKIP LOCKED",
        "SELECT amount FROM entries WHERE account_id = 7 LIMIT 3 FOR SHARE",
        "UPDATE accounts SET balance = 0 WHERE id IN (SELECT id FROM accounts LIMIT 3 FOR UPDATE "
        "SKIP LOCKED)"}) {
    SCOPED_TRACE(statement);
    database.Run(statement);
    EXPECT_EQ(database.GetCluster().locked_key_count, 3) << database.GetLastPlan();
  }
}

TEST(DistributionTest, ExplainNamesShardsAndIndexes) {
  TestDatabase database(kGroupCount);
  ASSERT_EQ(database.Run(kSchema), "3");
  database.Run(
      "SELECT amount FROM entries WHERE account_id = $1 ORDER BY transfer_id DESC LIMIT 10", {"7"});
  EXPECT_THAT(
      database.GetLastPlan(),
      testing::AllOf(testing::StartsWith(fmt::format("Remote on shard {}\n",
                                                     database.GetCluster().requests[0].group)),
                     testing::HasSubstr(
                         "Index Scan Backward using entries_pkey on entries: account_id = $1")));
  database.Run("SELECT sum(balance + 1) FROM accounts");
  EXPECT_THAT(
      database.GetLastPlan(),
      testing::ContainsRegex(
          "Final Aggregate.*\n.*Remote on all 8 shards\n.*Partial Aggregate: sum.*balance \\+"));
}

}  // namespace
}  // namespace snapshard::sql
