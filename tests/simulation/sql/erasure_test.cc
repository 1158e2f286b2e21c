#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "datanode/data_node.h"
#include "simulation/base_cluster/random_resizes.h"
#include "simulation/environment/seeds.h"
#include "simulation/sql/sql_workload.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kCompletion = "VACUUM;Z;";

void DeleteSecrets(SqlClient& client) {
  for (const char* statement :
       {"CREATE TABLE cards (pan text PRIMARY KEY, holder text UNIQUE)",
        "INSERT INTO cards SELECT 'SECRET' || n, 'SECRET' || n FROM generate_series(1, 9) n",
        "INSERT INTO cards VALUES ('kept', 'SECRET')", "CREATE TABLE dropped AS TABLE cards",
        "CREATE TABLE narrowed AS SELECT length(pan), holder FROM cards",
        "BEGIN; INSERT INTO cards SELECT 'SECRET' || generate_series(10, 300); ROLLBACK",
        "DELETE FROM cards WHERE pan <> 'kept'", "UPDATE cards SET holder = NULL",
        "DROP TABLE dropped", "ALTER TABLE narrowed DROP holder"})
    ASSERT_THAT(client.RunQuery(statement),
                testing::Not(testing::ContainsRegex("[0-9][0-9A-Z]{4};")));
}

std::vector<std::string> ListFilesWithSecrets(SqlCluster& cluster, GroupId group_count) {
  std::vector<std::string> names;
  for (GroupId group = 0; group < group_count; ++group) {
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      SimulatedNode& node = cluster.GetNode(GetDataNodeId(group, index));
      for (const Path& path : node.GetDisk().ListFiles()) {
        if (node.GetDisk().ReadFile(path).find("SECRET") != std::string::npos)
          names.push_back(node.GetId().GetName() + path.string());
      }
    }
  }
  return names;
}

TEST(RandomErasureTest, LeavesNoDeletedValue) {
  ForEachSeed(20, [](uint64_t seed) {
    SqlCluster cluster(GenerateClusterOptions(seed));
    Random& random = cluster.simulation.GetRandom();
    auto client = cluster.LogIn();
    auto report = cluster.LogIn();
    if (seed % 2 == 0) report->RunQuery("BEGIN; SELECT 1");
    DeleteSecrets(*client);
    ASSERT_THAT(ListFilesWithSecrets(cluster, cluster.GetGroupCount()), testing::Not(IsEmpty()));
    client->SendQuery("VACUUM FULL");
    cluster.simulation.RunFor(300ms);
    std::optional<SqlWorkload> workload;
    if (seed % 3 != 0) workload.emplace(cluster, /*mixes_isolation_levels=*/true);
    int fault_count = 0;
    for (int step = 0; client->TakeReplies() != kCompletion; ++step) {
      ASSERT_LT(step, 12'000);
      if (step == 700) report.reset();
      if (fault_count < 6 && random.GenerateBelow(100) == 0) {
        ++fault_count;
        SimulatedNode& node = cluster.GetNode(GetDataNodeId(
            random.GenerateBelow(cluster.GetGroupCount()), random.GenerateBelow(kMemberCount)));
        random.GenerateBelow(2) == 0 ? node.Kill() : node.LosePower();
        cluster.simulation.Schedule(random.GenerateDuration(0s, 4s),
                                    [&node] { CHECK_OK(node.Start()); });
      }
      cluster.simulation.RunFor(10ms);
    }
    EXPECT_THAT(ListFilesWithSecrets(cluster, cluster.GetGroupCount()), IsEmpty());
    cluster.simulation.RunFor(8s);
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      cluster.GetNode(GetDataNodeId(0, index)).LosePower();
      CHECK_OK(cluster.GetNode(GetDataNodeId(0, index)).Start());
    }
    EXPECT_THAT(ListFilesWithSecrets(cluster, cluster.GetGroupCount()), IsEmpty());
    EXPECT_THAT(client->RunQuery("SELECT pan || count(*) FROM cards, narrowed GROUP BY pan"),
                HasSubstr("kept10;"));
    if (!workload) return;
    ASSERT_EQ(client->RunQuery("DROP TABLE cards, narrowed"), "DROP TABLE;Z;");
    client.reset();
    report.reset();
    const Status status = workload->Finish();
    EXPECT_TRUE(status.IsOk()) << status.ToString();
  });
}

class ErasureTest : public testing::Test {
 protected:
  void ExpectWait() {
    client_->SendQuery("VACUUM FULL");
    cluster_.simulation.RunFor(30s);
    EXPECT_EQ(client_->TakeReplies(), "");
    EXPECT_GT(client_->GetNoticeCount(), 0);
  }
  void ExpectCompletion(GroupId group_count = 2) {
    EXPECT_EQ(client_->AwaitReplies(), kCompletion);
    EXPECT_THAT(ListFilesWithSecrets(cluster_, group_count), IsEmpty());
  }

  SqlCluster cluster_{1};
  std::unique_ptr<SqlClient> client_ = cluster_.LogIn();
};

TEST_F(ErasureTest, WaitsForASnapshotThatSeesAValue) {
  client_->RunQuery("CREATE TABLE notes AS SELECT 'SECRET' AS note");
  const auto report = cluster_.LogIn();
  report->RunQuery("BEGIN; TABLE notes");
  client_->RunQuery("DELETE FROM notes");
  ExpectWait();
  EXPECT_THAT(report->RunQuery("TABLE notes; COMMIT"), HasSubstr("SECRET"));
  ExpectCompletion();
}

TEST_F(ErasureTest, WaitsForAStoppedMember) {
  DeleteSecrets(*client_);
  cluster_.GetNode(GetDataNodeId(1, 2)).Kill();
  ExpectWait();
  CHECK_OK(cluster_.GetNode(GetDataNodeId(1, 2)).Start());
  ExpectCompletion();
}

TEST_F(ErasureTest, WaitsForAResize) {
  cluster_.deployment.AddGroup(NodeRole::kData, 2);
  client_->RunQuery(
      "CREATE TABLE notes AS SELECT 'SECRET' || generate_series(1, 600) AS note;"
      "CREATE TABLE others AS SELECT generate_series(1, 6000)");
  const auto start_resize = [&](uint64_t max_rows_per_second) {
    const SnapshotVersion revision = cluster_.SendResizeRequest({})->layout.revision;
    CHECK_OK(
        cluster_
            .SendResizeRequest({ResizeRequest::Action::kStart, revision, 3, {max_rows_per_second}})
            .GetStatus());
  };
  start_resize(5);
  cluster_.simulation.RunFor(5s);
  client_->RunQuery("DELETE FROM notes");
  ExpectWait();
  start_resize(100'000);
  ExpectCompletion(3);
}

}  // namespace
}  // namespace snapshard::simulation
