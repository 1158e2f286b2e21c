// The manager moves data primaries under load. Times are simulated.

#include <gmock/gmock.h>

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Ne;

constexpr GroupId kGroupCount = 2;
constexpr int kClientCount = 8;

class PrimaryMoveTest : public testing::Test {
 protected:
  PrimaryMoveTest() {
    RunSuccessfully(*cluster_.LogIn(),
                    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                    "INSERT INTO accounts SELECT generate_series(0, 999), 0");
    for (size_t index = 0; index < clients_.size(); ++index)
      clients_[index].connection = cluster_.LogIn(GetCoordinatorId(index % 2));
  }

  // Runs interactive transfers, none of which may fail. Returns the longest time of a statement.
  Duration RunTransfers(Duration duration) {
    Duration longest_time{};
    for (Duration time{}; time < duration; time += 5ms, simulation_.RunFor(5ms)) {
      for (int index = 0; index < kClientCount; ++index) {
        Client& client = clients_[index];
        if (client.statement_count > 0) {
          longest_time = std::max(longest_time, simulation_.GetTime() - client.send_time);
          const std::string replies = client.connection->TakeReplies();
          if (replies.empty()) continue;
          EXPECT_THAT(replies, testing::Not(testing::HasSubstr("error")));
        }
        const int id = simulation_.GetRandom().GenerateBelow(100) * kClientCount + index;
        const std::array queries = {"BEGIN;" + FormatAddition(id, -1), FormatAddition(id + 200, 1),
                                    std::string("COMMIT")};
        client.connection->SendQuery(queries[client.statement_count++ % queries.size()]);
        client.send_time = simulation_.GetTime();
      }
    }
    return longest_time;
  }

  std::vector<int> ListPrimaryIndexes() {
    std::vector<int> indexes(kGroupCount);
    for (GroupId group = 0; group < kGroupCount; ++group)
      indexes[group] = cluster_.deployment.FindPrimary(GetDataNodeId(group, 0))->GetId().index;
    return indexes;
  }

  // Pauses the first primary of group 0 for `pause_time` in each `period`.
  void RunWithPauses(Duration duration, Duration pause_time, Duration period) {
    SimulatedNode& node = cluster_.GetNode(GetDataNodeId(0, 0));
    for (Duration time{}; time < duration; time += period) {
      node.Pause();
      simulation_.RunFor(pause_time);
      node.Resume();
      simulation_.RunFor(period - pause_time);
    }
  }

  struct Client {
    std::unique_ptr<SqlClient> connection;
    size_t statement_count = 0;
    Duration send_time{};
  };

  SqlCluster cluster_{{.simulation = {.group_count = kGroupCount, .host_count = 100},
                       .replication = {.placement = {.leaves_degraded_member = true,
                                                     .returns_to_preferred_member = true}}}};
  Simulation& simulation_ = cluster_.simulation;
  std::array<Client, kClientCount> clients_;
};

TEST_F(PrimaryMoveTest, PrimariesLeaveAContendedHostWithoutAnAbortAndReturnLater) {
  BaseCluster::SetContendedHost(0);
  simulation_.RunFor(6s);
  EXPECT_THAT(ListPrimaryIndexes(), Each(0));
  EXPECT_LE(RunTransfers(8s) / 1ms, 100);
  EXPECT_THAT(ListPrimaryIndexes(), testing::UnorderedElementsAre(1, 2));
  for (Client& client : clients_) client.connection.reset();

  BaseCluster::SetContendedHost(std::nullopt);
  simulation_.RunFor(290s);
  EXPECT_THAT(ListPrimaryIndexes(), Each(Ne(0)));
  simulation_.RunFor(15s);
  EXPECT_THAT(ListPrimaryIndexes(), Each(0));
}

TEST_F(PrimaryMoveTest, ANewManagerPrimaryUndoesNoRecentMove) {
  BaseCluster::SetContendedHost(0);
  simulation_.RunFor(14s);
  BaseCluster::SetContendedHost(std::nullopt);
  cluster_.deployment.FindPrimary(GetManagerId(0))->Kill();
  simulation_.RunFor(290s);
  EXPECT_THAT(ListPrimaryIndexes(), Each(Ne(0)));
  simulation_.RunFor(15s);
  EXPECT_THAT(ListPrimaryIndexes(), Each(0));
}

TEST_F(PrimaryMoveTest, MildPausesMoveAPrimaryOnlyIfTheyLast) {
  for (const Duration period : {100ms, 150ms, 200ms}) {
    RunWithPauses(6s, period / 2, period);
    simulation_.RunFor(10s);
    EXPECT_THAT(ListPrimaryIndexes(), Each(0));
  }
  RunWithPauses(30s, 100ms, 200ms);
  EXPECT_NE(ListPrimaryIndexes().front(), 0);
}

TEST_F(PrimaryMoveTest, SeverePausesMoveAPrimaryWithinSeconds) {
  for (int count = 0; count < 5; ++count) {
    RunWithPauses(1s, 40ms, 50ms);
    simulation_.RunFor(400ms);
  }
  EXPECT_NE(ListPrimaryIndexes().front(), 0);
}

TEST_F(PrimaryMoveTest, ElectionsNeedNoManager) {
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster_.GetNode(GetManagerId(index)).Kill();
  cluster_.GetNode(GetDataNodeId(0, 0)).Kill();
  simulation_.RunFor(1s);
  EXPECT_NE(cluster_.deployment.FindPrimary(GetDataNodeId(0, 0)), nullptr);
}

}  // namespace
}  // namespace snapshard::simulation
