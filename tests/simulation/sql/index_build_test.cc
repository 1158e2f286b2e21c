// Builds indexes in ranges beside writers, resizes and faults, and compares them with their table.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/cluster_version.h"
#include "simulation/base_cluster/random_resizes.h"
#include "simulation/environment/seeds.h"
#include "simulation/sql/client_set.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr int kRowCount = 400;
constexpr int kValueCount = 40;  // Of column `a`.
constexpr std::string_view kRangeSetting = "SET min_parallel_table_rows = 2";
constexpr std::string_view kLayouts[] = {
    "", "DISTRIBUTE BY REPLICATION",
    "PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (150);"
    "CREATE TABLE t2 PARTITION OF t DEFAULT"};

std::string FormatSchema(std::string_view layout) {
  return fmt::format(
      "CREATE TABLE t (id int PRIMARY KEY, a int, b int) {};"
      "INSERT INTO t SELECT g, g % {}, g FROM generate_series(0, {}) g",
      layout, kValueCount, kRowCount - 1);
}

// Yields true if a lookup of each value, for which `condition` has a placeholder, finds the rows
// that a scan does.
std::string FormatComparison(std::string_view condition) {
  std::vector<std::string> lookups;
  lookups.reserve(kValueCount);
  for (int value = 0; value < kValueCount; ++value)
    lookups.push_back(fmt::format("SELECT id, a FROM t WHERE {} AND b >= 0",
                                  fmt::format(fmt::runtime(condition), value)));
  return fmt::format(
      "SELECT (SELECT array_agg(100 * id + a ORDER BY id) FROM ({}) found) ="
      " (SELECT array_agg(100 * id + a ORDER BY id) FROM t WHERE b + 0 >= 0)",
      fmt::join(lookups, " UNION ALL "));
}

class BuildWorkload {
 public:
  BuildWorkload(SqlCluster& cluster, EventCounts& counts, bool is_partitioned)
      : cluster_(cluster), is_partitioned_(is_partitioned), clients_(cluster, counts) {
    for (int count = 0; count < 3; ++count)
      clients_.AddClient(30ms, std::bind_front(&BuildWorkload::RunWrite, this));
    clients_.AddClient(300ms, std::bind_front(&BuildWorkload::RunBuild, this));
  }

  bool FinishClients() { return clients_.FinishClients(); }

 private:
  Task<Response> Send(WireConnection& connection, std::string text) {
    const std::vector<Statement> statements = {{std::move(text)}};
    co_return co_await connection.SendRequest(statements, QueryMode::kSimple);
  }

  // Column `b` is `id` or `-1 - id`, so it is unique.
  Task<bool> RunWrite(WireConnection& connection) {
    const uint64_t id = random_.GenerateBelow(kRowCount);
    const uint64_t value = random_.GenerateBelow(kValueCount);
    const std::string writes[] = {
        fmt::format("UPDATE t SET a = {} WHERE id = {}", value, id),
        fmt::format("UPDATE t SET b = -1 - b WHERE id = {}", id),
        fmt::format("DELETE FROM t WHERE id = {}", id),
        fmt::format("INSERT INTO t VALUES ({0}, {1}, {0}) ON CONFLICT (id) DO NOTHING", id, value)};
    const std::string& write = writes[random_.GenerateBelow(std::size(writes))];
    if (!random_.IsOneIn(4))
      co_return clients_.CountOutcome("write", co_await Send(connection, write));
    if (!clients_.CountOutcome("begin", co_await Send(connection, "BEGIN"))) co_return false;
    if (clients_.CountOutcome("write", co_await Send(connection, write)))
      co_await Sleep(clients_.GetLoop(), random_.GenerateDuration({}, 30ms));
    co_return connection.IsOpen() &&
        clients_.CountOutcome(
            "end", co_await Send(connection, random_.IsOneIn(2) ? "COMMIT" : "ROLLBACK"));
  }

  // A definition stays until its index is checked, because a lost build may be resumed.
  Task<bool> RunBuild(WireConnection& connection) {
    constexpr struct {
      std::string_view kind, definition, condition;
    } kIndexes[] = {
        {"", "(a)", "a = {}"},
        {"", "(a DESC, b) WHERE b >= 0", "a = {}"},
        {"", "((a + 0))", "a + 0 = {}"},
        {"UNIQUE", "(a, id)", "a = {}"},
        {"UNIQUE", "(a, b)", "a = {}"},  // It is global.
        {"", "(a) WITH (global)", "a = {}"},
        {"", "USING gin ((ARRAY[a, -1, 1000 + b]))", "ARRAY[a, -1, 1000 + b] @> ARRAY[-1, {}]"}};
    if (!index_number_) {
      if (!clients_.CountOutcome("drop", co_await Send(connection, "DROP INDEX IF EXISTS i")))
        co_return false;
      const size_t omitted_count = GetActiveClusterVersion() >= 6 ? 0 : is_partitioned_ ? 3 : 2;
      index_number_ = random_.GenerateBelow(std::size(kIndexes) - omitted_count);
    }
    const auto& [kind, definition, condition] = kIndexes[*index_number_];
    if (!clients_.CountOutcome("set", co_await Send(connection, std::string(kRangeSetting))))
      co_return false;
    // A random fault seldom falls into a build, which is short.
    const auto handover_timer = clients_.GetLoop().CreateTimer([this] {
      const GroupId group = random_.GenerateBelow(cluster_.GetGroupCount());
      RequestPromotion(cluster_.deployment,
                       GetDataNodeId(group, random_.GenerateBelow(kMemberCount)));
    });
    if (random_.IsOneIn(3)) handover_timer->Start(random_.GenerateDuration({}, 200ms));
    const Response build = co_await Send(
        connection, fmt::format("CREATE {} INDEX IF NOT EXISTS i ON t {}", kind, definition));
    if (build.error.HasCode(sql_state::kConnectionFailure) ||
        build.error.HasCode(sql_state::kObjectInUse) || !clients_.CountOutcome("build", build))
      co_return false;
    const std::string comparison = FormatComparison(condition);
    const Response plan = co_await Send(connection, "EXPLAIN " + comparison);
    if (!clients_.CountOutcome("explain", plan)) co_return false;
    EXPECT_THAT(fmt::to_string(plan.results.at(0).rows), HasSubstr("using i on t"));
    const Response check = co_await Send(connection, comparison);
    if (!clients_.CountOutcome("check", check)) co_return false;
    EXPECT_EQ(check.results.at(0).rows.at(0).at(0), "t") << definition;
    index_number_.reset();
    co_return true;
  }

  SqlCluster& cluster_;
  const bool is_partitioned_;
  Random& random_ = cluster_.simulation.GetRandom();
  std::optional<size_t> index_number_;
  ClientSet clients_;
};

TEST(RandomIndexBuildTest, HasExactlyTheEntriesOfItsRows) {
  EventCounts counts;
  const uint64_t initial_bulk_count = GetCounterValue("data_bulk_index_entries_total");
  ForEachSeed(6, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    const bool has_resizes = seed % 2 == 0;
    SqlCluster cluster(has_resizes ? GenerateResizableClusterOptions(seed)
                                   : GenerateClusterOptions(seed));
    FaultInjector faults(cluster.deployment);
    const std::string_view layout = kLayouts[seed % std::size(kLayouts)];
    ASSERT_THAT(cluster.LogIn()->RunQuery(FormatSchema(layout)), EndsWith("INSERT 0 400;Z;"));
    cluster.simulation.RunFor(7s);  // Keys are sampled only from the row store.
    BuildWorkload workload(cluster, counts, layout.starts_with("PARTITION"));
    std::optional<RandomResizes> resizes;
    if (has_resizes) resizes.emplace(cluster, faults, counts);
    InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    if (resizes) resizes->Stop();
    EXPECT_TRUE(workload.FinishClients());
  });
  EXPECT_GT(GetCounterValue("data_bulk_index_entries_total"), initial_bulk_count);
  fmt::print("totals: {}\n", counts);
}

// A build whose coordinator is killed after it has recorded its progress. `writer_` keeps it from
// its last step.
class ResumedBuildTest : public testing::TestWithParam<std::string_view> {
 protected:
  void SetUp() override {
    if (GetActiveClusterVersion() < 6) GTEST_SKIP() << "resuming needs cluster version 6";
    client_->RunQuery(FormatSchema(GetParam()));
    cluster_.simulation.RunFor(7s);
    const auto builder = cluster_.LogIn(GetCoordinatorId(1));
    const auto second_writer = cluster_.LogIn();
    builder->RunQuery(kRangeSetting);
    // Each writer starts while the build's first step waits for the previous one.
    constexpr std::string_view kWrite = "BEGIN; DELETE FROM t WHERE id = -1";
    const std::pair<SqlClient*, std::string_view> steps[] = {
        {client_.get(), kWrite},       {builder.get(), "CREATE UNIQUE INDEX i ON t (a, id)"},
        {second_writer.get(), kWrite}, {client_.get(), "ROLLBACK"},
        {writer_.get(), kWrite},       {second_writer.get(), "ROLLBACK"}};
    for (const auto& [sender, query] : steps) {
      sender->SendQuery(query);
      cluster_.simulation.RunFor(200ms);
    }
    cluster_.simulation.RunFor(1s);
    client_->TakeReplies();
    ASSERT_EQ(builder->TakeReplies() + writer_->TakeReplies(), "BEGIN;DELETE 0;Z;");
    ASSERT_EQ(ReadProgress(), "i true false;SELECT 1;Z;");
    cluster_.GetNode(GetCoordinatorId(1)).Kill();
    cluster_.simulation.RunFor(10s);
    ASSERT_EQ(ReadProgress(), "i true true;SELECT 1;Z;");
  }

  std::string ReadProgress() {
    return client_->RunQuery(
        "SELECT index_name || ' ' || (finished_range_count BETWEEN 1 AND range_count - 1) || ' ' ||"
        " is_resumed FROM snapshard_index_builds");
  }

  SqlCluster cluster_{{.data_node = {.spill_threshold = 1}}};
  std::unique_ptr<SqlClient> client_ = cluster_.LogIn();
  std::unique_ptr<SqlClient> writer_ = cluster_.LogIn();
};

TEST_P(ResumedBuildTest, FinishesOnAnotherCoordinator) {
  EXPECT_EQ(client_->RunQuery("CREATE INDEX IF NOT EXISTS i ON t (b)"), "error 55006;Z;");
  EXPECT_EQ(writer_->RunQuery("COMMIT"), "COMMIT;Z;");
  cluster_.simulation.RunFor(1s);
  EXPECT_EQ(ReadProgress(), "SELECT 0;Z;");
  EXPECT_THAT(client_->RunQuery("EXPLAIN " + FormatComparison("a = {}")),
              HasSubstr("using i on t"));
  EXPECT_THAT(client_->RunQuery(FormatComparison("a = {}")), StartsWith("t;"));
}

TEST_P(ResumedBuildTest, EndsWithDropIndex) {
  client_->RunQuery("CREATE ROLE other; SET ROLE other");
  EXPECT_EQ(client_->RunQuery("DROP INDEX i"), "error 42501;Z;");
  client_->RunQuery("RESET ROLE");
  EXPECT_EQ(client_->RunQuery("DROP INDEX i"), "DROP INDEX;Z;");
  writer_->RunQuery("ROLLBACK");
  cluster_.simulation.RunFor(5s);
  EXPECT_EQ(ReadProgress(), "SELECT 0;Z;");
  EXPECT_EQ(client_->RunQuery("CREATE INDEX i ON t (b)"), "CREATE INDEX;Z;");
}

INSTANTIATE_TEST_SUITE_P(Layouts, ResumedBuildTest, testing::ValuesIn(kLayouts));

TEST(IndexBuildTest, FindsADuplicateInAnyTwoRanges) {
  SqlCluster cluster({.data_node = {.spill_threshold = 1}});
  const auto client = cluster.LogIn();
  client->RunQuery(
      "CREATE TABLE t (id int, account int, key int, PRIMARY KEY (id, account))"
      " DISTRIBUTE BY HASH (account); INSERT INTO t SELECT g, 1, g FROM generate_series(0, 399) g");
  cluster.simulation.RunFor(7s);
  client->RunQuery(kRangeSetting);
  for (const int id : {1, 15, 40, 200, 399}) {
    for (const std::string_view columns : {"account, key", "key"}) {
      SCOPED_TRACE(fmt::format("{} in ({})", id, columns));
      const std::string build = fmt::format("CREATE UNIQUE INDEX i ON t ({})", columns);
      client->RunQuery(fmt::format("UPDATE t SET key = 0 WHERE id = {}", id));
      EXPECT_EQ(client->RunQuery(build), "error 23505;Z;");
      client->RunQuery(fmt::format("UPDATE t SET key = id WHERE id = {}", id));
      EXPECT_EQ(client->RunQuery(build), "CREATE INDEX;Z;");
      client->RunQuery("DROP INDEX i");
    }
  }
}

}  // namespace
}  // namespace snapshard::simulation
