// Writes a few idempotency keys to random partitions, beside DDL, resizes and faults. No snapshot
// may have a key twice, and a lookup must find each.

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

constexpr int kKeyCount = 6;
constexpr int kMonthCount = 4;

class KeyWorkload {
 public:
  KeyWorkload(SqlCluster& cluster, EventCounts& counts, bool is_global)
      : cluster_(cluster), counts_(counts), is_global_(is_global), clients_(cluster, counts) {
    for (int count = 0; count < 5; ++count)
      clients_.AddClient(20ms, std::bind_front(&KeyWorkload::RunWrites, this));
    clients_.AddClient(50ms, std::bind_front(&KeyWorkload::RunCheck, this));
    clients_.AddClient(1500ms, std::bind_front(&KeyWorkload::RunSchemaChange, this));
  }

  bool FinishClients() { return clients_.FinishClients(); }

 private:
  // The errors of a duplicate key and of a detached partition count as successes.
  Task<bool> Send(WireConnection& connection, std::vector<Statement> statements) {
    Response response = co_await connection.SendRequest(statements, QueryMode::kSimple);
    for (const SqlState code : {sql_state::kUniqueViolation, sql_state::kCheckViolation}) {
      if (!response.error.HasCode(code)) continue;
      ++counts_[std::string(code.GetText())];
      response.error = {};
    }
    co_return clients_.CountOutcome("request", response);
  }

  Statement GenerateWrite() {
    const uint64_t key = random_.GenerateBelow(kKeyCount);
    const uint64_t month = random_.GenerateBelow(kMonthCount);
    const std::string row =
        fmt::format("({}, {}, {}, {})", random_.GenerateBelow(8), month, ++last_id_, key);
    const std::string writes[] = {
        fmt::format("INSERT INTO entries VALUES {}", row),
        fmt::format("INSERT INTO entries_{} VALUES {}", month, row),
        fmt::format("INSERT INTO entries VALUES {} ON CONFLICT (key) DO NOTHING", row),
        fmt::format("INSERT INTO entries VALUES {} ON CONFLICT (key) DO UPDATE SET month = {}", row,
                    month),
        fmt::format("UPDATE entries SET month = {} WHERE key = {}", month, key),
        fmt::format("UPDATE entries SET key = {} WHERE key = {}", random_.GenerateBelow(kKeyCount),
                    key),
        fmt::format("DELETE FROM entries WHERE key = {}", key),
        fmt::format("DELETE FROM entries_{}", month),
        "UPDATE fees SET total = total + 1 WHERE id = 0"};
    return {writes[random_.GenerateBelow(std::size(writes))]};
  }

  Task<bool> RunWrites(WireConnection& connection) {
    std::vector<Statement> statements = {GenerateWrite()};
    if (random_.IsOneIn(2)) statements.push_back(GenerateWrite());
    if (!random_.IsOneIn(3)) co_return co_await Send(connection, std::move(statements));
    statements.insert(statements.begin(), {"BEGIN"});
    co_await Send(connection, std::move(statements));
    co_await Sleep(clients_.GetLoop(), random_.GenerateDuration({}, 20ms));
    statements = {{random_.IsOneIn(3) ? "ROLLBACK" : "COMMIT"}};
    if (!connection.IsOpen()) co_return false;
    co_return co_await Send(connection, std::move(statements));
  }

  Task<bool> RunCheck(WireConnection& connection) {
    const std::vector<Statement> statements = {
        {"SELECT count(*) - count(DISTINCT key + 0), count(*) - (SELECT count(*) FROM entries WHERE"
         " key IN (0, 1, 2, 3, 4, 5)) FROM entries"}};
    const Response response = co_await connection.SendRequest(statements, QueryMode::kSimple);
    if (!clients_.CountOutcome("check", response)) co_return false;
    EXPECT_THAT(response.results.at(0).rows.at(0), testing::ElementsAre("0", "0"));
    co_return true;
  }

  // A detached table gets rows whose keys the others have, so it can be attached only at times.
  Task<bool> RunSchemaChange(WireConnection& connection) {
    const std::string changes[] = {
        "TRUNCATE entries_1", "ALTER TABLE entries DETACH PARTITION entries_0",
        "ALTER TABLE entries ATTACH PARTITION entries_0 FOR VALUES IN (0)",
        "DROP TABLE entries_2; CREATE TABLE entries_2 PARTITION OF entries FOR VALUES IN (2)",
        // No duplicate exists, although rows move between partitions during the build.
        fmt::format("CREATE UNIQUE INDEX IF NOT EXISTS i ON entries (id{})",
                    is_global_ ? "" : ", key"),
        "DROP INDEX IF EXISTS i"};
    const std::vector<Statement> statements = {
        {changes[random_.GenerateBelow(std::size(changes))]}};
    Response response = co_await connection.SendRequest(statements, QueryMode::kSimple);
    const bool is_partition_action = statements[0].text.starts_with("ALTER");
    for (const SqlState code :
         {sql_state::kUniqueViolation, sql_state::kCheckViolation, sql_state::kUndefinedTable,
          sql_state::kWrongObjectType, sql_state::kFeatureNotSupported}) {
      if (is_partition_action && response.error.HasCode(code)) response.error = {};
    }
    if (response.error.HasCode(sql_state::kConnectionFailure) ||
        response.error.HasCode(sql_state::kObjectInUse))
      co_return false;
    co_return clients_.CountOutcome("DDL", response);
  }

  SqlCluster& cluster_;
  EventCounts& counts_;
  const bool is_global_;
  Random& random_ = cluster_.simulation.GetRandom();
  int last_id_ = 0;
  ClientSet clients_;
};

TEST(RandomPartitionKeyTest, KeepsEachKeyUnique) {
  EventCounts counts;
  ForEachSeed(6, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    const bool has_resizes = seed % 3 == 0;
    SqlCluster cluster(has_resizes ? GenerateResizableClusterOptions(seed)
                                   : GenerateClusterOptions(seed));
    if (GetActiveClusterVersion() < 6) return;
    FaultInjector faults(cluster.deployment);
    const bool is_global = seed % 2 == 0;
    std::string schema = fmt::format(
        "CREATE TABLE fees (id int PRIMARY KEY, total int); INSERT INTO fees VALUES (0, 0);"
        "CREATE TABLE entries (account int, month int, id int, key int UNIQUE)"
        " PARTITION BY LIST (month) DISTRIBUTE BY HASH ({})",
        is_global ? "account" : "key");
    for (int month = 0; month < kMonthCount; ++month)
      schema +=
          fmt::format("; CREATE TABLE entries_{0} PARTITION OF entries FOR VALUES IN ({0})", month);
    ASSERT_THAT(cluster.LogIn()->RunQuery(schema), testing::EndsWith("CREATE TABLE;Z;"));
    KeyWorkload workload(cluster, counts, is_global);
    std::optional<RandomResizes> resizes;
    if (has_resizes) resizes.emplace(cluster, faults, counts);
    InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    if (resizes) resizes->Stop();
    EXPECT_TRUE(workload.FinishClients());
  });
  fmt::print("totals: {}\n", counts);
}

}  // namespace
}  // namespace snapshard::simulation
