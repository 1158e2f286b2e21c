// Runs parallel reports beside transfers and faults. No transfer changes a report's result, so any
// other result shows a lost or repeated row, or tasks with different snapshots.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/cluster_version.h"
#include "simulation/environment/seeds.h"
#include "simulation/sql/client_set.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kPaymentCount = 300;
constexpr std::string_view kSchema = R"(
  CREATE TABLE payments (id int PRIMARY KEY, amount int);
  CREATE TABLE entries (account int, id int, payment_id int, amount int, PRIMARY KEY (account, id));
  INSERT INTO payments SELECT g, 1 + g FROM generate_series(0, 299) g;
  INSERT INTO entries SELECT g % 37, g, g / 2, (g % 2 * 2 - 1) * (1 + g / 2) FROM generate_series(0, 599) g
)";
constexpr std::string_view kSetting = "SET min_parallel_table_rows = 500";

struct Report {
  std::string_view text, expected_result;
};

constexpr Report kReports[] = {
    {"SELECT count(*), sum(abs(e.amount) - p.amount) FROM entries e JOIN payments p"
     " ON p.id = e.payment_id",
     "600,0"},
    {"SELECT count(*), max(abs(s)) FROM (SELECT sum(amount) s FROM entries GROUP BY payment_id) g",
     "300,0"},
    {"SELECT count(*), sum(s) FROM (SELECT sum(amount) s FROM entries GROUP BY account) g", "37,0"},
    // Its wide keys make each task return several blocks.
    {"SELECT count(*), max(abs(s)) FROM (SELECT sum(amount) OVER (PARTITION BY"
     " repeat('x', 6000) || payment_id % 10) s FROM entries) w",
     "600,0"},
};

// The further entries make the table large enough for statistics, and are all on one group.
constexpr std::string_view kSampledSchema = R"(
  ALTER TABLE entries ADD deleted_at int, ADD archived_at int;
  CREATE INDEX ON entries (deleted_at);
  CREATE INDEX ON entries (archived_at);
  CREATE UNIQUE INDEX ON entries (id);
  INSERT INTO entries SELECT 0, g, NULL, 0, NULL, 1 FROM generate_series(600, 2699) g
)";
constexpr Report kSampledReports[] = {
    {"SELECT count(*), sum(amount) FROM entries WHERE archived_at IS NULL", "600,0"},
    {"SELECT count(*) FROM entries WHERE archived_at = 2", "0"},
    {"SELECT count(*), sum(amount) FROM entries WHERE deleted_at IS NULL", "2700,0"},
    {"SELECT count(*), sum(amount) FROM (SELECT amount FROM entries ORDER BY id LIMIT 10) page",
     "10,0"},
    // Only the last entries of an account match, after several runs.
    {"SELECT count(*) FROM generate_series(1, 36) a WHERE EXISTS (SELECT FROM entries e"
     " JOIN entries f ON f.id = e.id - 1 AND f.account = (e.id - 1) % 37 WHERE e.account = a AND "
     "f.id + 0 > 524"
     " AND e.amount + f.amount = 0)",
     "36"},
};

class ReportWorkload {
 public:
  ReportWorkload(SqlCluster& cluster, EventCounts& counts, std::span<const Report> reports)
      : cluster_(cluster), reports_(reports), clients_(cluster, counts) {
    for (int count = 0; count < 2; ++count)
      clients_.AddClient(milliseconds(20), std::bind_front(&ReportWorkload::RunTransfer, this));
    clients_.AddClient(milliseconds(200), std::bind_front(&ReportWorkload::RunReport, this));
  }

  bool FinishClients() { return clients_.FinishClients(); }

 private:
  Task<bool> RunTransfer(WireConnection& connection) {
    const uint64_t id = random_.GenerateBelow(kPaymentCount);
    const auto update_entry = [](uint64_t entry_id, int change) {
      return Statement{
          fmt::format("UPDATE entries SET amount = amount + {} WHERE account = {} AND id = {}",
                      change, entry_id % 37, entry_id)};
    };
    const std::vector<Statement> statements = {
        {fmt::format("UPDATE payments SET amount = amount + 1 WHERE id = {}", id)},
        update_entry(2 * id, -1),
        update_entry(2 * id + 1, 1)};
    const Response response = co_await connection.SendRequest(statements, QueryMode::kSimple);
    co_return clients_.CountOutcome("transfer", response);
  }

  Task<bool> RunReport(WireConnection& connection) {
    const auto& report = reports_[random_.GenerateBelow(reports_.size())];
    const std::vector<Statement> statements = {{std::string(kSetting)}, {std::string(report.text)}};
    // A random fault seldom falls into a report, which is short.
    const auto handover_timer = clients_.GetLoop().CreateTimer([this] {
      const GroupId group = random_.GenerateBelow(cluster_.GetGroupCount());
      RequestPromotion(cluster_.deployment,
                       GetDataNodeId(group, random_.GenerateBelow(kMemberCount)));
    });
    if (random_.IsOneIn(4)) handover_timer->Start(random_.GenerateDuration({}, milliseconds(10)));
    const Response response = co_await connection.SendRequest(statements, QueryMode::kSimple);
    if (!clients_.CountOutcome("report", response)) co_return false;
    EXPECT_EQ(fmt::to_string(fmt::join(response.results.at(1).rows.at(0), ",")),
              report.expected_result)
        << report.text;
    co_return true;
  }

  SqlCluster& cluster_;
  std::span<const Report> reports_;
  Random& random_ = cluster_.simulation.GetRandom();
  ClientSet clients_;
};

void CreateTables(SqlCluster& cluster) {
  const std::unique_ptr<SqlClient> client = cluster.LogIn();
  ASSERT_THAT(client->RunQuery(kSchema), testing::EndsWith("INSERT 0 600;Z;"));
  cluster.simulation.RunFor(seconds(7));  // Keys are sampled only from the row store.
  for (const auto& report : kReports) {
    const std::string text = fmt::format("{}; EXPLAIN ANALYZE {}", kSetting, report.text);
    client->RunQuery(text);
    cluster.simulation.RunFor(seconds(1));  // For the row counts.
    ASSERT_THAT(client->RunQuery(text), testing::ContainsRegex("Alternative;[^;]*never executed"));
  }
}

TEST(RandomParallelReportTest, ReadsOneSnapshotUnderFaults) {
  EventCounts counts;
  ForEachSeed(8, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    SqlCluster cluster(GenerateClusterOptions(seed));
    FaultInjector faults(cluster.deployment);
    ASSERT_NO_FATAL_FAILURE(CreateTables(cluster));
    ReportWorkload workload(cluster, counts, kReports);
    InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    EXPECT_TRUE(workload.FinishClients());
  });
  fmt::print("totals: {}\n", counts);
}

void CreateSampledTables(SqlCluster& cluster) {
  const std::unique_ptr<SqlClient> client = cluster.LogIn();
  ASSERT_THAT(client->RunQuery(fmt::format("{};{}", kSchema, kSampledSchema)),
              testing::EndsWith("INSERT 0 2100;Z;"));
  if (GetActiveClusterVersion() < 6) return;  // The same reports then have generic plans.
  const auto explain = [&](const Report& report) {
    return client->RunQuery(fmt::format("EXPLAIN {}", report.text));
  };
  ASSERT_THAT(explain(kSampledReports[1]), testing::HasSubstr("Index Scan"));
  ASSERT_THAT(explain(kSampledReports[2]), testing::HasSubstr("Table Scan"));
  ASSERT_THAT(explain(kSampledReports[3]), testing::HasSubstr("Global Index Scan"));
  ASSERT_THAT(explain(kSampledReports[4]), testing::HasSubstr("Batched Semi Join"));
}

TEST(RandomStatisticsTest, SamplingFailsNoReportUnderFaults) {
  EventCounts counts;
  ForEachSeed(3, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    SqlCluster cluster(GenerateClusterOptions(seed));
    FaultInjector faults(cluster.deployment);
    ASSERT_NO_FATAL_FAILURE(CreateSampledTables(cluster));
    ReportWorkload workload(cluster, counts, kSampledReports);
    InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    EXPECT_TRUE(workload.FinishClients());
  });
  fmt::print("totals: {}\n", counts);
}

}  // namespace
}  // namespace snapshard::simulation
