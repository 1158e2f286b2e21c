// Traffic that deadlocks all the time, because it upgrades shared locks in a random order.

#include <fmt/ranges.h>

#include "simulation/environment/seeds.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

std::string GenerateTransaction(Random& random, std::string_view isolation_level) {
  std::vector<std::string> statements;
  const auto add_statement = [&](std::string text) {
    statements.insert(statements.begin() + random.GenerateBelow(statements.size() + 1),
                      std::move(text));
  };
  for (uint64_t count = random.GenerateBetween(1, 3); count > 0; --count)
    add_statement(FormatAddition(random.GenerateBelow(5), 1));
  for (const std::string_view condition :
       {"= {0} FOR KEY SHARE", "= {0} FOR UPDATE", "IN ({0}, {0} + 1) FOR UPDATE"}) {
    if (!random.IsOneIn(3)) continue;
    add_statement("SELECT FROM accounts WHERE id " +
                  fmt::format(fmt::runtime(condition), random.GenerateBelow(5)));
  }
  if (random.IsOneIn(2))
    add_statement(fmt::format("INSERT INTO payments VALUES ({}, {})",
                              random.GenerateBelow(INT64_MAX), random.GenerateBelow(5)));
  return fmt::format("BEGIN ISOLATION LEVEL {}; {}; COMMIT", isolation_level,
                     fmt::join(statements, "; "));
}

class DeadlockTrafficTest : public testing::TestWithParam<std::string_view> {};

TEST_P(DeadlockTrafficTest, CommitsContinue) {
  ForEachSeed(6, [&](uint64_t seed) {
    ClusterOptions options{.simulation = {.seed = seed, .group_count = 3}};
    // In the slowest network, a probe's lap exceeds the interval between probes.
    const Duration packet_delay = std::array{100us, 1000us, 5000us}[seed % 3];
    options.simulation.packet_delay = {packet_delay, 5ms + packet_delay};
    const Duration max_gap = 1s + 400 * packet_delay;
    SqlCluster cluster(options);
    Simulation& simulation = cluster.simulation;
    RunSuccessfully(
        *cluster.LogIn(),
        "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);"
        "CREATE TABLE payments (id bigint PRIMARY KEY, account_id int REFERENCES accounts);"
        "INSERT INTO accounts SELECT generate_series(0, 5), 0");
    std::vector<std::unique_ptr<SqlClient>> clients;
    while (clients.size() < 12)
      clients.push_back(cluster.LogIn(GetCoordinatorId(clients.size() % 2)));
    for (const auto& client : clients)
      client->SendQuery(GenerateTransaction(simulation.GetRandom(), GetParam()));
    Duration commit_time = simulation.GetTime();
    for (const Duration end_time = commit_time + 4 * max_gap; simulation.GetTime() < end_time;
         simulation.RunFor(packet_delay)) {
      for (const auto& client : clients) {
        const std::string replies = client->TakeReplies();
        if (replies.empty()) continue;
        ASSERT_TRUE(replies.ends_with("COMMIT;Z;")) << "seed " << seed << ": " << replies;
        commit_time = simulation.GetTime();
        client->SendQuery(GenerateTransaction(simulation.GetRandom(), GetParam()));
      }
      ASSERT_LT(simulation.GetTime() - commit_time, max_gap) << "seed " << seed;
    }
  });
}

INSTANTIATE_TEST_SUITE_P(, DeadlockTrafficTest,
                         testing::Values("REPEATABLE READ", "READ COMMITTED"));

}  // namespace
}  // namespace snapshard::simulation
