#include "coordinator/transaction/shared_deltas.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster/simulated_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using coordinator::SharedDeltas;

TEST(SharedDeltasTest, ReturnsOnlyCompleteRangesOfOnePrimary) {
  constexpr HistoryId kHistoryId = 7;
  SharedDeltas deltas;
  int wake_up_count = 0;
  const auto read_deltas = [&] {
    return deltas.ReadDeltas(kHistoryId, 4, 6, /*loop_index=*/0, [&] { ++wake_up_count; });
  };
  deltas.AddDeltas(kHistoryId, {6, "\1y"});
  deltas.AddDeltas(kHistoryId + 2, {5, "\1z"});
  EXPECT_EQ(read_deltas(), std::nullopt);
  EXPECT_EQ(read_deltas(), std::nullopt);
  deltas.AddDeltas(kHistoryId, {4, "\1w\1x"});
  EXPECT_EQ(wake_up_count, 1);
  EXPECT_EQ(read_deltas(), "\1x\1y");

  deltas.AddDeltas(kHistoryId, {7, Encode(std::string(SharedDeltas::kMaxSize, 'z'))});
  EXPECT_EQ(read_deltas(), std::nullopt);
}

TEST(SharedDeltasTest, ManagerSendsEachDeltaOncePerCoordinator) {
  SimulatedCluster cluster({.coordinator_count = 2, .loop_count = 3});
  cluster.StartWorkload();
  cluster.simulation.RunFor(500ms);
  std::map<std::pair<NodeId, SnapshotVersion>, int> copy_counts;
  std::set<TransactionId> skipped_end_ids;
  size_t full_snapshot_count = 0;
  cluster.simulation.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    if (message.service != Service::kManagerSession || message.sender.role != NodeRole::kManager)
      return;
    const auto count_deltas = [&](const auto& reply) {
      if constexpr (requires { reply.skipped_end_id; })
        skipped_end_ids.insert(reply.skipped_end_id);
      if constexpr (requires { reply.update; }) {
        if (std::holds_alternative<Snapshot>(reply.update.snapshot)) {
          ++full_snapshot_count;
          return;
        }
        auto [version, bytes] = std::get<DeltaRange>(reply.update.snapshot);
        for (Decoder decoder(bytes); !decoder.IsAtEnd(); decoder.Read<std::string_view>())
          ++copy_counts[{message.receiver, version++}];
      }
    };
    std::visit(count_deltas, *Decode<session_protocol::Reply>(message.bytes));
  });
  cluster.simulation.RunFor(1s);
  // The workload skips IDs at random times. No delta describes that, so each loop gets a snapshot.
  while (skipped_end_ids.size() > 1) {
    cluster.simulation.RunFor(100ms);
    copy_counts.clear();
    skipped_end_ids = {*skipped_end_ids.rbegin()};
    full_snapshot_count = 0;
    cluster.simulation.RunFor(1s);
  }
  cluster.simulation.GetNetwork().SetObserver(nullptr);
  EXPECT_GT(copy_counts.size(), 100);
  EXPECT_THAT(copy_counts, testing::Each(testing::Pair(testing::_, 1)));
  EXPECT_EQ(full_snapshot_count, 0);
  EXPECT_THAT(cluster.Finish(), testing::IsEmpty());
}

// The loops of one process, to which the manager's replies to the other loop appear lost.
struct IsolatedLoops {
  explicit IsolatedLoops(NodeEnvironment& environment) {
    for (uint16_t index = 0; index < 2; ++index) {
      services.emplace_back(environment,
                            ProcessIdentity{index, 1, std::make_shared<SharedDeltas>()});
    }
  }

  std::deque<DistributedTransactionService> services;
};

TEST(SharedDeltasTest, LoopReconnectsIfAnotherDoesNotPassDeltasOn) {
  SimulatedCluster cluster;
  SimulatedNode& node = cluster.simulation.AddNode(
      GetCoordinatorId(2),
      [](NodeEnvironment& environment) { return std::make_unique<IsolatedLoops>(environment); });
  CHECK_OK(node.Start());
  for (size_t index = 0; index < 10; ++index) {
    auto begin = node.Get<IsolatedLoops>()->services[index % 2].Begin();
    begin.Start();
    ASSERT_TRUE(cluster.simulation.RunUntil([&] { return begin.IsDone(); }, 2s));
    EXPECT_TRUE(begin.TakeResult().IsOk());
  }
}

}  // namespace
}  // namespace snapshard::simulation
