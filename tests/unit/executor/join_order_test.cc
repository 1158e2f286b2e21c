#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/executor/test_database.h"

namespace snapshard::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

// The parameter is the row count of `payments`.
class JoinOrderTest : public testing::TestWithParam<double> {
 protected:
  void SetUp() override {
    ASSERT_EQ(database_.Run(R"(
      CREATE TABLE merchants (id int PRIMARY KEY, category int);
      CREATE TABLE payments (id int PRIMARY KEY, merchant_id int, created int);
      CREATE INDEX by_merchant ON payments (merchant_id);
      CREATE INDEX by_created ON payments (created);
      SELECT 1)"),
              "1");
    database_.SetRowCounts({1000, GetParam()});
  }

  std::string GetPlan(const std::string& query) {
    EXPECT_THAT(database_.Run(query), Not(HasSubstr(": ")));
    return database_.GetLastPlan();
  }

  TestDatabase database_{3};
  const std::string join_ = "SELECT * FROM payments p JOIN merchants m ON m.id = p.merchant_id ";
};

TEST_P(JoinOrderTest, AnIndexOrderOrRangePrecedesTheScanOfASmallerTable) {
  for (const char* clauses :
       {"ORDER BY created DESC LIMIT 20", "WHERE category = 1 ORDER BY created DESC LIMIT 20",
        "WHERE category = 1 ORDER BY created, p.id LIMIT 20", "WHERE created > 1000",
        "WHERE category = 1 AND created > 1000"}) {
    EXPECT_THAT(GetPlan(join_ + clauses), HasSubstr("by_created")) << clauses;
  }
}

TEST_P(JoinOrderTest, AnIndexOrderOrRangeAlsoPrecedesSemiAndOuterJoins) {
  for (const std::string query :
       {"SELECT * FROM payments p WHERE merchant_id IN (SELECT id FROM merchants WHERE category = "
        "1)",
        "SELECT * FROM payments p LEFT JOIN payments q ON q.id = p.id + 1 "
        "JOIN merchants m ON m.id = p.merchant_id WHERE category = 1"}) {
    for (const char* clause : {" AND p.created > 1000", " ORDER BY p.created LIMIT 20"})
      EXPECT_THAT(GetPlan(query + clause), HasSubstr("by_created")) << query << clause;
  }
}

TEST_P(JoinOrderTest, AKeyLookupPrecedesAnIndexOrder) {
  for (const char* condition : {"m.id = 1", "m.id IN (1, 2)", "m.id = 1 OR m.id = 2"}) {
    EXPECT_THAT(GetPlan(join_ + "WHERE " + condition + " ORDER BY created LIMIT 20"),
                HasSubstr("by_merchant"))
        << condition;
  }
}

TEST_P(JoinOrderTest, OnlyAnUnfilteredLeftSideScansADistinctSubquery) {
  database_.SetRowCounts({GetParam()});
  const std::string query =
      "SELECT * FROM merchants m LEFT JOIN (SELECT DISTINCT ON (merchant_id) * FROM payments "
      "ORDER BY merchant_id, created) p ON p.merchant_id = m.id";
  EXPECT_THAT(GetPlan(query), HasSubstr("Hash Left Join"));
  EXPECT_THAT(GetPlan(query + " WHERE m.id > 1000"), HasSubstr("Lookup Left Join"));
}

INSTANTIATE_TEST_SUITE_P(RowCounts, JoinOrderTest, testing::Values(1e5, 1e8));

}  // namespace
}  // namespace snapshard::sql
