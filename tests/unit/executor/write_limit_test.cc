#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/executor/test_database.h"

namespace snapshard::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

// The limit is 100 writes, and the sample overstates the 120 rows of one account.
class WriteLimitTest : public testing::Test {
 protected:
  WriteLimitTest() {
    database_.Run(
        "CREATE TABLE t (account int, id int, n int, PRIMARY KEY (account, id));"
        "CREATE INDEX ON t (id); INSERT INTO t SELECT 1, generate_series(1, 120)");
    database_.SetMaxWriteCount(100);
    database_.SetSampledRowCount(1e6);
  }

  TestDatabase database_{/*group_count=*/2};
};

TEST_F(WriteLimitTest, RefusesOnlyAStatementThatExceedsTheLimit) {
  EXPECT_THAT(database_.Run("UPDATE t SET n = 1"), HasSubstr("54000"));
  EXPECT_THAT(database_.Run("UPDATE t SET n = NULL WHERE id + 0 <= 101"), HasSubstr("54000"));
  EXPECT_EQ(database_.Run("UPDATE t SET n = NULL WHERE id + 0 <= 100"), "100");
  EXPECT_THAT(database_.GetLastPlan(), HasSubstr("Append"));
  // A deletion also removes the entry of each row.
  EXPECT_THAT(database_.Run("WITH d AS (DELETE FROM t WHERE id + 0 <= 51) SELECT"),
              HasSubstr("54000"));
  EXPECT_EQ(database_.Run("DELETE FROM t WHERE id + 0 <= 50"), "50");
  EXPECT_EQ(database_.Run("SELECT count(*), count(n) FROM t"), "70|0");
}

TEST_F(WriteLimitTest, CountsEachGroupSeparately) {
  database_.Run("TRUNCATE t; INSERT INTO t SELECT g, g FROM generate_series(1, 150) g");
  EXPECT_EQ(database_.Run("UPDATE t SET n = 1"), "150");
}

TEST_F(WriteLimitTest, CountsNoRowsOfASmallOrVolatileStatement) {
  for (const char* condition : {"account = 1 AND id = 1", "random() < 0"}) {
    database_.Run(fmt::format("DELETE FROM t WHERE {}", condition));
    EXPECT_THAT(database_.GetLastPlan(), Not(HasSubstr("Append"))) << condition;
  }
}

}  // namespace
}  // namespace snapshard::sql
