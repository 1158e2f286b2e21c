// When the rows of temporary tables are removed.

#include <gtest/gtest.h>

#include "common/cluster_version.h"
#include "simulation/session/harness/sql_cluster.h"
#include "txn/temporary_ids.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

// The parameter is the row count. A small table is deleted by its keys, and a large one by its
// range.
class TemporaryTableTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    if (GetActiveClusterVersion() < 6) GTEST_SKIP();
    ASSERT_EQ(client_->RunQuery(
                  fmt::format("CREATE TEMP TABLE drafts (id serial PRIMARY KEY, n int UNIQUE); "
                              "INSERT INTO drafts (n) SELECT generate_series(1, {})",
                              GetParam())),
              fmt::format("CREATE TABLE;INSERT 0 {};Z;", GetParam()));
    ASSERT_TRUE(WaitForStoredRows(true));
  }

  bool HasStoredRows() {
    const auto rows = cluster_.ReadKeyspace(GetDataNodeId(0, 0), Keyspace::kRows);
    return !rows.empty() && IsTemporaryKey(rows.rbegin()->first);
  }

  bool WaitForStoredRows(bool is_expected) {
    for (int count = 0; count < 60 && HasStoredRows() != is_expected; ++count)
      cluster_.simulation.RunFor(1s);
    return HasStoredRows() == is_expected;
  }

  void ExpectRemoval() {
    // A removal waits for the next version of the snapshot.
    cluster_.simulation.RunFor(5s);
    cluster_.LogIn(GetCoordinatorId(1))->RunQuery("SELECT 1");
    const Status status = cluster_.WaitForCleanup(IsTemporaryKey);
    EXPECT_TRUE(status.IsOk()) << status.ToString();
    EXPECT_FALSE(HasStoredRows());
  }

  SqlCluster cluster_{ClusterOptions{.simulation = {.seed = 1, .group_count = 1}}};
  std::unique_ptr<SqlClient> client_ = cluster_.LogIn();
};

TEST_P(TemporaryTableTest, DropRemovesTheRows) {
  ASSERT_EQ(client_->RunQuery("DROP TABLE drafts"), "DROP TABLE;Z;");
  ExpectRemoval();
}

TEST_P(TemporaryTableTest, DisconnectRemovesTheRows) {
  client_.reset();
  ExpectRemoval();
}

TEST_P(TemporaryTableTest, ExpiryRemovesTheRowsAndEndsTheSession) {
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster_.simulation.Block(cluster_.GetNode(SqlCluster::kCoordinatorId),
                              cluster_.GetNode(GetManagerId(index)));
  cluster_.simulation.RunFor(90s);
  cluster_.LogIn(GetCoordinatorId(1))->RunQuery("SELECT 1");
  EXPECT_TRUE(WaitForStoredRows(false));
  cluster_.simulation.HealNetwork();
  EXPECT_TRUE(cluster_.simulation.RunUntil([&] { return !client_->IsOpen(); }, 60s));
  ExpectRemoval();
}

INSTANTIATE_TEST_SUITE_P(RowCounts, TemporaryTableTest, testing::Values(3, 5000));

}  // namespace
}  // namespace snapshard::simulation
