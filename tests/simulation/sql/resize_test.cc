#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/cluster_version.h"
#include "simulation/memory_store/memory_store.h"
#include "simulation/session/harness/sql_cluster.h"
#include "sql/types/comparison.h"
#include "txn/session_protocol.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kTotals = "SELECT count(*) || '/' || sum(v) FROM t";

class ResizeTest : public testing::Test {
 protected:
  explicit ResizeTest(bool has_row_cache = true) : has_row_cache_(has_row_cache) {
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

  void BlockGroup(NodeId sender, GroupId group) {
    for (uint16_t index = 0; index < kMemberCount; ++index)
      cluster_.simulation.Block(cluster_.GetNode(sender),
                                cluster_.GetNode(GetDataNodeId(group, index)));
  }
  // Starts a resize, and kills the members of `source` between its last report and the switch.
  void SwitchWithoutSource(GroupId group_count, GroupId source) {
    CHECK_OK(cluster_
                 .SendResizeRequest({ResizeRequest::Action::kStart,
                                     GetLayout().revision,
                                     group_count,
                                     {.drain_ms = 150}})
                 .GetStatus());
    WaitForPhase(ResizePhase::kCopying);
    while (!std::ranges::all_of(cluster_.SendResizeRequest({})->reports,
                                &ResizeReport::expects_switch))
      cluster_.simulation.RunFor(1ms);
    cluster_.simulation.RunFor(50ms);
    for (uint16_t index = 0; index < kMemberCount; ++index)
      cluster_.GetNode(GetDataNodeId(source, index)).Kill();
    outage_start_time_ = cluster_.simulation.GetTime();
    WaitForPhase(ResizePhase::kSwitched);
    cluster_.simulation.RunFor(3s);
  }
  // A statement waits until its timeout. Only after 10 s of the outage may it fail at once.
  void ExpectUnavailable(const std::string& statement) {
    const std::string reply = client_->RunQuery(statement);
    const bool may_fail_at_once = cluster_.simulation.GetTime() - outage_start_time_ >= 10s;
    EXPECT_THAT(reply, testing::ContainsRegex(may_fail_at_once ? "57014|57P03" : "57014"))
        << statement;
  }
  // Expects that exactly the rows of `t` that `source` had are unavailable until it returns.
  void ExpectOutageOfSourceOnly(GroupId source) {
    const BucketMap old_map = GetLayout().resize->old_map;
    int update_count = 0;
    client_->RunQuery("SET statement_timeout = 300");
    for (int id = 1; id <= 40; ++id) {
      SCOPED_TRACE(id);
      const bool is_available =
          old_map.GetGroup(sql::GetBucket(sql::Value::FromInteger(id))) != source;
      update_count += is_available ? 1 : 0;
      const auto expect_reply = [&](std::string_view statement, std::string_view reply) {
        const std::string text = fmt::format(fmt::runtime(statement), id);
        if (!is_available) return ExpectUnavailable(text);
        EXPECT_THAT(client_->RunQuery(text), HasSubstr(reply)) << text;
      };
      expect_reply("SELECT FROM t WHERE id = {}", "SELECT 1;");
      expect_reply("SELECT FROM t WHERE id = ANY ('{{{}}}')", "SELECT 1;");
      expect_reply("SELECT FROM r JOIN t ON t.id = r.v + {}", "SELECT 1;");
      expect_reply("INSERT INTO t VALUES ({}, 1, 1)", "23505");
      expect_reply("UPDATE t SET v = 2 WHERE id = {}", "UPDATE 1;");
      EXPECT_THAT(client_->RunQuery("SELECT FROM r"), HasSubstr("SELECT 1;"));
    }
    ExpectUnavailable(std::string(kTotals));
    for (uint16_t index = 0; index < kMemberCount; ++index)
      CHECK_OK(cluster_.GetNode(GetDataNodeId(source, index)).Start());
    WaitForPhase(std::nullopt);
    EXPECT_THAT(other_client_->RunQuery(kTotals),
                HasSubstr(fmt::format("300/{};", 300 + update_count)));
  }
  size_t CountStoredRows(GroupId group) {
    cluster_.simulation.RunFor(10s);
    return cluster_.ReadKeyspace(GetDataNodeId(group, 0), Keyspace::kRows).size();
  }

  const bool has_row_cache_;
  Duration outage_start_time_{};
  SqlCluster cluster_{{.simulation = {.group_count = 2},
                       .data_node = {.spill_threshold = 400,
                                     .export_batch_size = 256,
                                     .max_export_backlog_size = 1,
                                     .export_backlog_timeout = 2s},
                       .has_row_cache = has_row_cache_,
                       .coordinator_count = 1}};
  std::unique_ptr<SqlClient> client_ = cluster_.LogIn();
  std::unique_ptr<SqlClient> other_client_ = cluster_.LogIn();
};

TEST_F(ResizeTest, OldAndNewSnapshotsSeeEachRowOnce) {
  for (const GroupId group_count : {1, 3}) {
    client_->RunQuery("UPDATE t SET v = 1");
    other_client_->RunQuery("BEGIN; SELECT FROM r");
    client_->RunQuery("UPDATE t SET v = v");  // These versions are not stored at the switch.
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

TEST_F(ResizeTest, ScansABulkLoadThatPrecedesTheResize) {
  other_client_->RunQuery("BEGIN; INSERT INTO t SELECT generate_series(-3000, -1), NULL, 1");
  other_client_->RunQuery(kTotals);  // A later command logs the spills.
  StartResize(1);
  cluster_.simulation.RunFor(3s);
  EXPECT_EQ(other_client_->RunQuery("COMMIT"), "COMMIT;Z;");
  WaitForPhase(std::nullopt);
  EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("3300/3300;"));
}

TEST_F(ResizeTest, SendsTheFinalRowsOfABulkLoadWithoutAScan) {
  SimulatedNode& target_member = cluster_.GetNode(GetDataNodeId(0, 2));
  target_member.Kill();  // Delays the switch.
  StartResize(1);
  cluster_.simulation.RunFor(3s);
  const uint64_t scanned_row_count = cluster_.SendResizeRequest({})->reports.at(1).copied_row_count;
  EXPECT_THAT(client_->RunQuery(
                  "BEGIN; INSERT INTO t SELECT generate_series(-3000, -1), NULL, 1; SAVEPOINT s;"
                  "INSERT INTO t SELECT generate_series(1001, 4000), NULL, 1; ROLLBACK TO s;"
                  "DELETE FROM t WHERE id BETWEEN -100 AND -1;"
                  "UPDATE t SET v = 2 WHERE id BETWEEN -200 AND -101; COMMIT"),
              HasSubstr("COMMIT;"));
  client_->RunQuery("BEGIN; INSERT INTO t SELECT generate_series(5001, 8000), NULL, 1; ROLLBACK");
  cluster_.simulation.RunFor(5s);
  EXPECT_EQ(cluster_.SendResizeRequest({})->reports.at(1).copied_row_count, scanned_row_count);
  CHECK_OK(target_member.Start());
  WaitForPhase(std::nullopt);
  EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("3200/3300;"));
}

TEST_F(ResizeTest, SwitchesInAShortGapBetweenBulkLoads) {
  int row_count = 300;
  for (const GroupId group_count : {3, 2}) {
    client_->RunQuery("BEGIN; INSERT INTO t SELECT generate_series(-3000, -1)");
    StartResize(group_count);
    cluster_.simulation.RunFor(3s);
    client_->RunQuery("ROLLBACK");
    for (int load_count = 0; GetLayout().IsInPhase(ResizePhase::kCopying); ++load_count) {
      ASSERT_LT(load_count, 20);
      client_->RunQuery(
          fmt::format("BEGIN; INSERT INTO t SELECT n, NULL, 1 FROM generate_series({}, {}) n",
                      row_count + 1, row_count + 2000));
      cluster_.simulation.RunFor(400ms);
      ASSERT_EQ(client_->RunQuery("COMMIT"), "COMMIT;Z;");
      row_count += 2000;
      cluster_.simulation.RunFor(200ms);
    }
    WaitForPhase(std::nullopt);
    EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr(fmt::format("{0}/{0};", row_count)));
  }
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

TEST_F(ResizeTest, CreatesASlotAlthoughItsGroupIsRemoved) {
  StartResize(3, /*max_rows_per_second=*/1);
  BlockGroup(SqlCluster::kCoordinatorId, 2);
  client_->SendQuery("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
  cluster_.simulation.RunFor(100ms);
  CHECK_OK(cluster_.SendResizeRequest({ResizeRequest::Action::kCancel, GetLayout().revision})
               .GetStatus());
  WaitForPhase(std::nullopt);
  EXPECT_THAT(client_->AwaitReplies(), HasSubstr("SELECT 1;"));
}

TEST_F(ResizeTest, CopiesACommitWhoseDecisionIsLostAtTheSwitch) {
  client_->RunQuery("BEGIN; SELECT FROM r");
  StartResize(1);
  while (
      !std::ranges::all_of(cluster_.SendResizeRequest({})->reports, &ResizeReport::expects_switch))
    cluster_.simulation.RunFor(1ms);
  bool is_blocked = false;
  cluster_.simulation.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    if (is_blocked || message.service != Service::kManagerSession ||
        message.sender != SqlCluster::kCoordinatorId)
      return;
    const auto request = *Decode<session_protocol::Request>(message.bytes);
    const auto* submit = std::get_if<session_protocol::SubmitBatch>(&request);
    is_blocked = submit != nullptr && !submit->batch.commits.empty();
    if (is_blocked) BlockGroup(SqlCluster::kCoordinatorId, 1);
  });
  client_->SendQuery("UPDATE t SET v = 2; COMMIT");
  WaitForPhase(ResizePhase::kPurging);
  cluster_.simulation.GetNetwork().SetObserver(nullptr);
  cluster_.simulation.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "UPDATE 300;COMMIT;Z;");
  EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("300/600;"));
}

TEST_F(ResizeTest, CancellationRemovesTheImportedRows) {
  const size_t row_count = CountStoredRows(0);
  StartResize(1, /*max_rows_per_second=*/5);
  EXPECT_GT(CountStoredRows(0), row_count);
  CHECK_OK(cluster_.SendResizeRequest({ResizeRequest::Action::kCancel, GetLayout().revision})
               .GetStatus());
  WaitForPhase(std::nullopt);
  EXPECT_EQ(CountStoredRows(0), row_count);
}

TEST_F(ResizeTest, LateImportsOfADroppedTableAreRemoved) {
  StartResize(1, /*max_rows_per_second=*/50);
  cluster_.simulation.RunFor(1s);
  BlockGroup(GetDataNodeId(1, 0), 0);
  client_->RunQuery("UPDATE t SET v = 2");
  client_->RunQuery("DROP TABLE t");
  cluster_.simulation.RunFor(1400ms);
  cluster_.simulation.HealNetwork();
  WaitForPhase(std::nullopt);
  EXPECT_EQ(CountStoredRows(0), 1);
}

TEST_F(ResizeTest, MovesPartitionsAndTheirIndexes) {
  client_->RunQuery(
      "CREATE TABLE p (id int, day int, v int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);"
      "CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (5);"
      "CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (5) TO (10); CREATE INDEX ON p (v);"
      "INSERT INTO p SELECT n, n % 10, n FROM generate_series(1, 300) n");
  for (const GroupId group_count : {3, 1}) {
    StartResize(group_count, /*max_rows_per_second=*/200);
    while (GetLayout().resize) {
      ASSERT_EQ(client_->RunQuery("UPDATE p SET day = 9 - day WHERE v <= 20"), "UPDATE 20;Z;");
      ASSERT_THAT(client_->RunQuery("SELECT count(*) FROM p JOIN t ON t.id = p.v"),
                  HasSubstr("300;"));
      cluster_.simulation.RunFor(40ms);
    }
  }
}

TEST_F(ResizeTest, LockOfTheOldMapNeverCommits) {
  client_->RunQuery("BEGIN; UPDATE t SET v = 2");
  StartResize(3);
  WaitForPhase(ResizePhase::kPurging);
  EXPECT_THAT(client_->RunQuery("COMMIT"), HasSubstr("40001"));
  EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("300/300;"));
}

TEST_F(ResizeTest, SwitchWaitsForTheThirdCopyOfATarget) {
  SimulatedNode& member = cluster_.GetNode(GetDataNodeId(0, 2));
  member.Kill();
  StartResize(1);
  cluster_.simulation.RunFor(10s);
  EXPECT_TRUE(GetLayout().IsInPhase(ResizePhase::kCopying));
  CHECK_OK(member.Start());
  WaitForPhase(std::nullopt);
}

TEST_F(ResizeTest, FinishesOnceADeadMemberOfTheTargetIsNoVoter) {
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  for (const auto& [group_count, target] : {std::pair<GroupId, GroupId>{3, 2}, {1, 0}}) {
    StartResize(group_count, /*max_rows_per_second=*/20);
    cluster_.simulation.RunFor(2s);
    ASSERT_TRUE(GetLayout().IsInPhase(ResizePhase::kCopying));
    cluster_.deployment.FindPrimary(GetDataNodeId(target, 0))->Kill();
    WaitForPhase(std::nullopt);
    EXPECT_THAT(client_->RunQuery(kTotals), HasSubstr("300/300;"));
  }
}

class UncachedResizeTest : public ResizeTest {
 protected:
  UncachedResizeTest() : ResizeTest(/*has_row_cache=*/false) {}
};

TEST_F(UncachedResizeTest, PurgeContinuesAfterAFailover) {
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  constexpr uint64_t kKeptRowCount = 5000;  // They precede the moved rows.
  client_->RunQuery(fmt::format("INSERT INTO r SELECT generate_series(2, {})", kKeptRowCount));
  const auto set_rate = [&](uint64_t max_rows_per_second) {
    CHECK_OK(
        cluster_
            .SendResizeRequest(
                {ResizeRequest::Action::kStart, GetLayout().revision, 3, {max_rows_per_second}})
            .GetStatus());
    cluster_.simulation.RunFor(2s);
  };
  const size_t old_row_count = CountStoredRows(0) + CountStoredRows(1);
  other_client_->RunQuery("BEGIN; SELECT FROM r");  // Delays the purge.
  StartResize(3);
  WaitForPhase(ResizePhase::kPurging);
  set_rate(1);
  other_client_->RunQuery("COMMIT");
  while (cluster_.SendResizeRequest({})->reports.at(0).purged_row_count == 0)
    cluster_.simulation.RunFor(100ms);
  const auto count_reads = [&](const SimulatedNode& node) {
    return GetReadEntryCount(cluster_.GetStore(node.GetId()));
  };
  std::map<const SimulatedNode*, uint64_t> read_counts;
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    const SimulatedNode& node = cluster_.GetNode(GetDataNodeId(0, index));
    read_counts[&node] = count_reads(node);
  }
  SimulatedNode& old_primary = *cluster_.deployment.FindPrimary(GetDataNodeId(0, 0));
  old_primary.Kill();
  set_rate(100'000);
  WaitForPhase(std::nullopt);
  const SimulatedNode& primary = *cluster_.deployment.FindPrimary(GetDataNodeId(0, 0));
  EXPECT_LT(count_reads(primary) - read_counts.at(&primary), kKeptRowCount);
  CHECK_OK(old_primary.Start());
  EXPECT_EQ(CountStoredRows(0) + CountStoredRows(1) + CountStoredRows(2),
            old_row_count + kKeptRowCount);
}

TEST_F(ResizeTest, SourceWithoutAMajorityPreventsTheSwitch) {
  SimulatedNode& target_member = cluster_.GetNode(GetDataNodeId(0, 2));
  target_member.Kill();  // Delays the switch.
  StartResize(1);
  cluster_.simulation.RunFor(10s);
  SimulatedNode& source = *cluster_.deployment.FindPrimary(GetDataNodeId(1, 0));
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    if (index != source.GetId().index) cluster_.GetNode(GetDataNodeId(1, index)).Pause();
  }
  CHECK_OK(target_member.Start());
  cluster_.simulation.RunFor(10s);
  EXPECT_TRUE(GetLayout().IsInPhase(ResizePhase::kCopying));
}

TEST_F(ResizeTest, LostLeavingGroupDelaysOnlyItsOwnRows) {
  StartResize(3);
  WaitForPhase(std::nullopt);
  SwitchWithoutSource(/*group_count=*/1, /*source=*/2);
  ExpectOutageOfSourceOnly(2);
}

TEST_F(ResizeTest, LostSourceOfANewGroupDelaysOnlyItsOwnRows) {
  SwitchWithoutSource(/*group_count=*/3, /*source=*/1);
  ExpectOutageOfSourceOnly(1);
}

TEST_F(ResizeTest, NewGroupServesNothingWithoutTheReplicatedRows) {
  SwitchWithoutSource(/*group_count=*/3, /*source=*/0);
  const BucketMap map = GetLayout().map;
  client_->RunQuery("SET statement_timeout = 300");
  for (int id = 1; id <= 40; ++id) {
    const bool is_available = map.GetGroup(sql::GetBucket(sql::Value::FromInteger(id))) == 1;
    EXPECT_THAT(
        client_->RunQuery(fmt::format("SELECT FROM t JOIN r ON r.id = t.r WHERE t.id = {}", id)),
        HasSubstr(is_available ? "SELECT 1;" : "57014"));
    EXPECT_THAT(client_->RunQuery("SELECT FROM r"), HasSubstr("SELECT 1;"));
  }
}

TEST_F(ResizeTest, BulkLoadAfterTheLastReportLeavesNoScanForTheSwitch) {
  client_->RunQuery("BEGIN; SELECT FROM r");
  CHECK_OK(cluster_
               .SendResizeRequest(
                   {ResizeRequest::Action::kStart, GetLayout().revision, 1, {.drain_ms = 150}})
               .GetStatus());
  WaitForPhase(ResizePhase::kCopying);
  while (
      !std::ranges::all_of(cluster_.SendResizeRequest({})->reports, &ResizeReport::expects_switch))
    cluster_.simulation.RunFor(1ms);
  cluster_.simulation.RunFor(20ms);
  // The manager keeps the source's report of readiness, and switches at the end of the drain.
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster_.simulation.Block(*cluster_.deployment.FindPrimary(GetDataNodeId(1, 0)),
                              cluster_.GetNode(GetManagerId(index)));
  client_->SendQuery("INSERT INTO t SELECT generate_series(-3000, -1), NULL, 1; COMMIT");
  WaitForPhase(ResizePhase::kSwitched);
  cluster_.simulation.HealNetwork();
  EXPECT_THAT(client_->AwaitReplies(), HasSubstr("40001"));
  WaitForPhase(std::nullopt);
  EXPECT_THAT(other_client_->RunQuery(kTotals), HasSubstr("300/300;"));
}

TEST(ResizeRateTest, CopyAndPurgeFollowTheCurrentLimit) {
  SqlCluster cluster({.simulation = {.group_count = 1}, .coordinator_count = 1});
  cluster.deployment.AddGroup(NodeRole::kData, 1);
  cluster.LogIn()->RunQuery("CREATE TABLE t AS SELECT generate_series(1, 6000)");
  cluster.simulation.RunFor(20s);  // Until the rows are stored.
  const auto run_at_rate = [&](uint64_t max_rows_per_second, Duration duration) {
    const SnapshotVersion revision = cluster.SendResizeRequest({})->layout.revision;
    CHECK_OK(
        cluster
            .SendResizeRequest({ResizeRequest::Action::kStart, revision, 2, {max_rows_per_second}})
            .GetStatus());
    cluster.simulation.RunFor(duration);
    return cluster.SendResizeRequest({})->reports.at(0);
  };
  EXPECT_NEAR(run_at_rate(2, 10s).copied_row_count, 20, 6);
  EXPECT_NEAR(run_at_rate(200, 5s).copied_row_count, 1020, 100);
  const uint64_t purged_row_count = run_at_rate(100, 35s).purged_row_count;
  EXPECT_NEAR(run_at_rate(10, 10s).purged_row_count - purged_row_count, 100, 40);
}

}  // namespace
}  // namespace snapshard::simulation
