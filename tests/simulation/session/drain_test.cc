#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

TEST(DrainTest, SessionsEndGraduallyAndWorkUntilThen) {
  SqlCluster cluster(/*seed=*/1);
  std::vector<std::unique_ptr<SqlClient>> clients(100);
  for (auto& client : clients) client = cluster.LogIn();
  bool is_drained = false;
  cluster.Drain(1s, [&] { is_drained = true; });
  cluster.simulation.RunFor(495ms);
  EXPECT_EQ(cluster.GetConnectionCount(), 50);

  int served_count = 0;
  for (const auto& client : clients) {
    if (client->IsOpen()) served_count += client->RunQuery("SELECT 1") == "1;SELECT 1;Z;";
  }
  EXPECT_GE(served_count, 35);
  EXPECT_TRUE(cluster.simulation.RunUntil([&] { return is_drained; }, 510ms));
  EXPECT_TRUE(std::ranges::none_of(clients, &SqlClient::IsOpen));
}

}  // namespace
}  // namespace snapshard::simulation
