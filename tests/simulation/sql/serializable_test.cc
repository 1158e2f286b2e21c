// Runs SERIALIZABLE transactions under faults. Each one raises the sum of a table, so in a serial
// order no two of them have read the same sum.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "simulation/environment/seeds.h"
#include "simulation/sql/client_set.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;

constexpr int kRowCount = 4;

// Each returns values that add up to the sum.
const std::vector<std::vector<Statement>> kReads = {
    {{"SELECT value FROM counters"}},
    {{"SELECT value FROM counters WHERE id IN (0, 1, 2, 3)"}},
    {{"SELECT value FROM counters WHERE id IN (0, 1) FOR UPDATE"},
     {"SELECT value FROM counters WHERE id IN (2, 3) FOR KEY SHARE"}},
    {{"SELECT value FROM counters WHERE id IN (0, 1, 2, 3) FOR UPDATE"}},
    {{"SAVEPOINT s"},
     {"SELECT value FROM counters WHERE id IN (0, 1, 2, 3) FOR UPDATE"},
     {"ROLLBACK TO s"}},
};

class CounterWorkload {
 public:
  CounterWorkload(SqlCluster& cluster, EventCounts& counts, std::string_view level)
      : random_(cluster.simulation.GetRandom()), level_(level), clients_(cluster, counts) {
    for (const bool reads_sum : {true, true, true, true, false, false}) {
      clients_.AddClient(milliseconds(100),
                         std::bind_front(&CounterWorkload::RunTransaction, this, reads_sum));
    }
  }

  bool FinishClients() { return clients_.FinishClients(); }
  int GetDuplicateCount() const { return duplicate_count_; }

 private:
  Statement MakeIncrement() {
    return {fmt::format("UPDATE counters SET value = value + 1 WHERE id = {}",
                        random_.GenerateBelow(kRowCount))};
  }

  Task<bool> RunTransaction(bool reads_sum, WireConnection& connection) {
    std::vector<Statement> statements =
        reads_sum ? kReads[random_.GenerateBelow(kReads.size())] : std::vector{MakeIncrement()};
    statements.insert(statements.begin(), {fmt::format("BEGIN ISOLATION LEVEL {}", level_)});
    statements.insert(statements.end(), {MakeIncrement(), {"COMMIT"}});
    const auto request_size = random_.IsOneIn(2) ? 1 : std::ssize(statements);
    int sum = 0;
    for (auto first = statements.begin(); first != statements.end(); first += request_size) {
      const std::vector<Statement> request(first, first + request_size);
      const Response response = co_await connection.SendRequest(request, QueryMode::kSimple);
      if (!clients_.CountOutcome("request", response)) {
        const std::vector<Statement> rollback = {{"ROLLBACK"}};
        if (connection.IsOpen()) co_await connection.SendRequest(rollback, QueryMode::kSimple);
        co_return false;
      }
      for (const StatementResult& result : response.results) {
        for (const auto& row : result.rows) sum += std::stoi(row.at(0));
      }
    }
    if (reads_sum && !committed_sums_.insert(sum).second) ++duplicate_count_;
    co_return true;
  }

  Random& random_;
  const std::string_view level_;
  std::set<int> committed_sums_;
  int duplicate_count_ = 0;
  ClientSet clients_;
};

int CountDuplicateSums(uint64_t seed, std::string_view level, EventCounts& counts) {
  SqlCluster cluster(GenerateClusterOptions(seed));
  FaultInjector faults(cluster.deployment);
  EXPECT_EQ(cluster.LogIn()->RunQuery("CREATE TABLE counters (id int PRIMARY KEY, value int);"
                                      "INSERT INTO counters SELECT generate_series(0, 3), 0"),
            "CREATE TABLE;INSERT 0 4;Z;");
  CounterWorkload workload(cluster, counts, level);
  InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/2);
  EXPECT_TRUE(workload.FinishClients());
  return workload.GetDuplicateCount();
}

TEST(RandomSerializableTest, NoTwoWritersReadTheSameSum) {
  EventCounts counts;
  ForEachSeed(24, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    EXPECT_EQ(CountDuplicateSums(seed, "SERIALIZABLE", counts), 0);
  });
  fmt::print("totals: {}\n", counts);
}

TEST(RandomSerializableTest, WorkloadHasWriteSkewUnderSnapshotIsolation) {
  EventCounts counts;
  EXPECT_GT(CountDuplicateSums(1, "REPEATABLE READ", counts), 0);
}

}  // namespace
}  // namespace snapshard::simulation
