// Runs parallel reports beside transfers and faults. No transfer changes a report's result, so any
// other result shows a lost or repeated row, or tasks with different snapshots.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

constexpr struct {
  std::string_view text, expected_result;
} kReports[] = {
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

class ReportWorkload {
 public:
  ReportWorkload(SqlCluster& cluster, EventCounts& counts)
      : cluster_(cluster), clients_(cluster, counts) {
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
    const auto& report = kReports[random_.GenerateBelow(std::size(kReports))];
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
    ReportWorkload workload(cluster, counts);
    InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    EXPECT_TRUE(workload.FinishClients());
  });
  fmt::print("totals: {}\n", counts);
}

}  // namespace
}  // namespace snapshard::simulation
