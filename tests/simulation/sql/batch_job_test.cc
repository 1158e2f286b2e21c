// Runs batch jobs beside transfers, DDL, resizes and faults. Two clients start the same job, and
// cancel or disconnect it at random. Each account must get each job's entry exactly once.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/base_cluster/random_resizes.h"
#include "simulation/environment/seeds.h"
#include "simulation/sql/client_set.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;

constexpr int kAccountCount = 60;
// No constraint on `entries` would refuse a repeated batch.
constexpr std::string_view kSchema = R"(
  CREATE TABLE accounts (id int PRIMARY KEY, balance int, interest int DEFAULT 0);
  CREATE TABLE entries (account int, job int) PARTITION BY RANGE (job);
  CREATE TABLE first_entries PARTITION OF entries FOR VALUES FROM (0) TO (3);
  CREATE TABLE other_entries PARTITION OF entries DEFAULT;
  CREATE PROCEDURE accrue(low int, high int, job int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET interest = interest + 1 WHERE id BETWEEN low AND high;
    INSERT INTO entries SELECT id, job FROM accounts WHERE id BETWEEN low AND high;
  END $$;
  INSERT INTO accounts SELECT g, 100 FROM generate_series(0, 59) g
)";

std::string FormatJobStatement(int job_number) {
  if (job_number % 2 == 1) return fmt::format("CALL accrue($1, $2, {})", job_number);
  return fmt::format(
      "WITH accrued AS (UPDATE accounts SET interest = interest + 1 WHERE id BETWEEN $1 AND $2"
      " RETURNING id) INSERT INTO entries SELECT id, {} FROM accrued",
      job_number);
}

class JobWorkload {
 public:
  JobWorkload(SqlCluster& cluster, EventCounts& counts)
      : cluster_(cluster), counts_(counts), clients_(cluster, counts) {
    for (int count = 0; count < 2; ++count) {
      clients_.AddClient(milliseconds(20), std::bind_front(&JobWorkload::RunTransfer, this));
      clients_.AddClient(milliseconds(300), std::bind_front(&JobWorkload::RunJob, this));
    }
    clients_.AddClient(milliseconds(2000), std::bind_front(&JobWorkload::RunSchemaChange, this));
  }

  void CheckResult() {
    ASSERT_TRUE(clients_.FinishClients());
    // A further call finishes a job that the clients have left.
    const std::unique_ptr<SqlClient> client = cluster_.LogIn();
    ASSERT_EQ(client->RunQuery(FormatCall(finished_job_count_++)), "CALL;Z;");
    EXPECT_EQ(client->RunQuery("SELECT min(interest) || ' ' || max(interest) || ' ' || sum(balance)"
                               " FROM accounts"),
              fmt::format("{0} {0} {1};SELECT 1;Z;", finished_job_count_, 100 * kAccountCount));
    EXPECT_EQ(client->RunQuery(
                  "SELECT count(*) || ' ' || count(DISTINCT 100 * job + account) FROM entries"),
              fmt::format("{0} {0};SELECT 1;Z;", finished_job_count_ * kAccountCount));
  }

 private:
  std::string FormatCall(int job_number) {
    return fmt::format("CALL snapshard_run_job('job {}', 'accounts', '{}', {})", job_number,
                       FormatJobStatement(job_number), random_.GenerateBetween(1, 8));
  }

  Task<bool> RunTransfer(WireConnection& connection) {
    std::vector<Statement> statements;
    for (const int amount : {-1, 1}) {
      statements.push_back({fmt::format("UPDATE accounts SET balance = balance + {} WHERE id = {}",
                                        amount, random_.GenerateBelow(kAccountCount))});
    }
    co_return clients_.CountOutcome(
        "transfer", co_await connection.SendRequest(statements, QueryMode::kSimple));
  }

  Task<bool> RunSchemaChange(WireConnection& connection) {
    const std::vector<Statement> statements = {
        {random_.IsOneIn(2) ? "ALTER TABLE accounts ADD IF NOT EXISTS note int"
                            : "ALTER TABLE accounts DROP IF EXISTS note"}};
    co_return clients_.CountOutcome(
        "DDL", co_await connection.SendRequest(statements, QueryMode::kSimple));
  }

  Task<bool> RunJob(WireConnection& connection) {
    const int job_number = finished_job_count_;
    const std::vector<Statement> statements = {{FormatCall(job_number)}};
    const auto interrupt_timer = clients_.GetLoop().CreateTimer(
        [&] { random_.IsOneIn(2) ? connection.SendCancelRequest() : connection.Disconnect(); });
    if (random_.IsOneIn(3)) interrupt_timer->Start(random_.GenerateDuration({}, milliseconds(200)));
    const Response response = co_await connection.SendRequest(
        statements, random_.IsOneIn(2) ? QueryMode::kPrepared : QueryMode::kUnnamed);
    if (response.error.HasCode(sql_state::kQueryCanceled)) {
      ++counts_["job canceled"];
      co_return false;
    }
    if (!clients_.CountOutcome("job", response)) co_return false;
    finished_job_count_ = std::max(finished_job_count_, job_number + 1);
    co_return true;
  }

  SqlCluster& cluster_;
  EventCounts& counts_;
  Random& random_ = cluster_.simulation.GetRandom();
  int finished_job_count_ = 0;
  ClientSet clients_;
};

TEST(RandomBatchJobTest, CommitsEachBatchOnce) {
  EventCounts counts;
  ForEachSeed(6, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    const bool has_resizes = seed % 2 == 0;
    SqlCluster cluster(has_resizes ? GenerateResizableClusterOptions(seed)
                                   : GenerateClusterOptions(seed));
    FaultInjector faults(cluster.deployment);
    ASSERT_THAT(cluster.LogIn()->RunQuery(kSchema), testing::EndsWith("INSERT 0 60;Z;"));
    JobWorkload workload(cluster, counts);
    std::optional<RandomResizes> resizes;
    if (has_resizes) resizes.emplace(cluster, faults, counts);
    InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    if (resizes) resizes->Stop();
    workload.CheckResult();
  });
  fmt::print("totals: {}\n", counts);
}

}  // namespace
}  // namespace snapshard::simulation
