#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kTotals = "SELECT count(*) || '/' || sum(v) FROM t";

class ResizeTest : public testing::Test {
 protected:
  ResizeTest() {
    cluster_.deployment.AddGroup(NodeRole::kData, 2);
    client_->RunQuery(
        "CREATE TABLE r (id int PRIMARY KEY, v int) DISTRIBUTE BY REPLICATION;"
        "CREATE TABLE t (id int PRIMARY KEY, r int REFERENCES r, v int);"
        "INSERT INTO r VALUES (1, 0); INSERT INTO t SELECT generate_series(1, 300), 1, 1");
  }

  BucketLayout GetLayout() const { return cluster_.SendResizeRequest({})->layout; }
  void StartResize(GroupId group_count, uint64_t max_rows_per_second = 100'000) {
    CHECK_OK(cluster_
                 .SendResizeRequest({ResizeRequest::Action::kStart,
                                     GetLayout().revision,
                                     group_count,
                                     {max_rows_per_second}})
                 .GetStatus());
    WaitForPhase(ResizePhase::kCopying);
  }
  // Without a phase, waits for the end of the resize.
  void WaitForPhase(std::optional<ResizePhase> phase) {
    const Duration deadline = cluster_.simulation.GetTime() + 60s;
    while (phase ? !GetLayout().IsInPhase(*phase) : GetLayout().resize.has_value()) {
      ASSERT_LT(cluster_.simulation.GetTime(), deadline);
      cluster_.simulation.RunFor(1ms);
    }
  }

  SqlCluster cluster_{{.simulation = {.group_count = 2},
                       .data_node = {.spill_threshold = 400,
                                     .export_batch_size = 256,
                                     .max_export_backlog_size = 1,
                                     .export_backlog_timeout = 2s},
                       .coordinator_count = 1}};
  std::unique_ptr<SqlClient> client_ = cluster_.LogIn();
  std::unique_ptr<SqlClient> other_client_ = cluster_.LogIn();
};

TEST_F(ResizeTest, OldAndNewSnapshotsSeeEachRowOnce) {
  for (const GroupId group_count : {1, 3}) {
    client_->RunQuery("UPDATE t SET v = 1");
    other_client_->RunQuery("BEGIN; SELECT FROM r");
    StartResize(group_count);
    WaitForPhase(ResizePhase::kPurging);
    client_->RunQuery("UPDATE t SET v = 2 WHERE id % 2 = 0");
    for (const Duration delay : {0s, 10s}) {  // Before and after the write-back.
      cluster_.simulation.RunFor(delay);
      EXPECT_THAT(other_client_->RunQuery(kTotals), HasSubstr("300/300;"));
      EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("300/450;"));
    }
    other_client_->RunQuery("COMMIT");
    WaitForPhase(std::nullopt);
  }
}

TEST_F(ResizeTest, NewGroupGetsEveryWriteOfAReplicatedTable) {
  StartResize(3, /*max_rows_per_second=*/100);
  int update_count = 0;
  for (; GetLayout().resize; ++update_count)
    ASSERT_EQ(client_->RunQuery("UPDATE r SET v = v + 1"), "UPDATE 1;Z;");
  EXPECT_THAT(client_->RunQuery("SELECT sum(r.v) FROM t JOIN r ON r.id = t.r"),
              HasSubstr(fmt::format("{};", 300 * update_count)));
}

TEST_F(ResizeTest, CopiesABulkLoadBehindTheScan) {
  StartResize(1, /*max_rows_per_second=*/50);
  cluster_.simulation.RunFor(1s);
  client_->RunQuery("INSERT INTO t SELECT generate_series(-3000, -1), NULL, 1");
  StartResize(1);
  WaitForPhase(std::nullopt);
  EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("3300/3300;"));
}

TEST_F(ResizeTest, CopyStartsAgainAfterALongOutageOfTheTarget) {
  StartResize(3, /*max_rows_per_second=*/10);
  cluster_.simulation.RunFor(2s);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster_.GetNode(GetDataNodeId(2, index)).Kill();
  client_->RunQuery("DELETE FROM t WHERE id <= 100");
  cluster_.simulation.RunFor(5s);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    CHECK_OK(cluster_.GetNode(GetDataNodeId(2, index)).Start());
  WaitForPhase(std::nullopt);
  EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("200/200;"));
}

TEST_F(ResizeTest, ReadCommittedTransactionWithoutLocksContinuesUnderTheNewMap) {
  client_->RunQuery("BEGIN ISOLATION LEVEL READ COMMITTED");
  client_->RunQuery(fmt::format("DECLARE totals CURSOR FOR {}", kTotals));
  StartResize(3);
  WaitForPhase(ResizePhase::kPurging);
  EXPECT_EQ(client_->RunQuery("UPDATE t SET v = 2 WHERE id = 1"), "UPDATE 1;Z;");
  EXPECT_EQ(client_->RunQuery("UPDATE t SET v = 2"), "UPDATE 300;Z;");
  EXPECT_THAT(client_->RunQuery("FETCH totals"), HasSubstr("300/300;"));
  EXPECT_EQ(client_->RunQuery("COMMIT"), "COMMIT;Z;");
}

TEST_F(ResizeTest, LockOfTheOldMapNeverCommits) {
  client_->RunQuery("BEGIN; UPDATE t SET v = 2");
  StartResize(3);
  WaitForPhase(ResizePhase::kPurging);
  EXPECT_THAT(client_->RunQuery("COMMIT"), HasSubstr("40001"));
  EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("300/300;"));
}

}  // namespace
}  // namespace snapshard::simulation
