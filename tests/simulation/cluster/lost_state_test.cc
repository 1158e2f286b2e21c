// Groups that lose committed entries on all members, which only another node can detect.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/log_format.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/fault_injector.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

class LostStateTest : public testing::Test {
 protected:
  // By default, each log has one segment.
  explicit LostStateTest(const ClusterOptions& options = {.replication = {}}) : cluster_(options) {
    simulation_.RunFor(1s);
    for (SimulatedNode& node : simulation_.GetNodes()) {
      old_images_[node.GetId()] = node.GetDisk().CreateImage();
    }
  }

  std::vector<SimulatedNode*> GetMembers(NodeRole role) {
    return {&cluster_.GetNode({role, 0, 0}), &cluster_.GetNode({role, 0, 1}),
            &cluster_.GetNode({role, 0, 2})};
  }

  RecordedTransaction& BeginTransfer() {
    RecordedTransaction& transaction = cluster_.Begin(0);
    CHECK_OK(cluster_.Run(0, transaction.Execute({{OperationType::kAdd, {0, 0}, 5},
                                                  {OperationType::kAdd, {1, 0}, -5}})));
    return transaction;
  }

  void KillNodes(NodeRole role) {
    for (SimulatedNode& node : simulation_.GetNodes()) {
      if (node.GetId().role == role) node.Kill();
    }
  }

  void StartNodes(NodeRole role) {
    for (SimulatedNode& node : simulation_.GetNodes()) {
      if (node.GetId().role == role) CHECK_OK(node.Start());
    }
  }

  void StartDataGroup(GroupId group) {
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      CHECK_OK(cluster_.GetNode({NodeRole::kData, group, index}).Start());
    }
  }

  void RestartWithOldDisks(NodeRole role) {
    KillNodes(role);
    for (SimulatedNode* node : GetMembers(role)) {
      node->GetDisk().RestoreImage(old_images_[node->GetId()]);
    }
    StartNodes(role);
  }

  void RestartDataGroupWithTwoEmptyDisks() {
    KillNodes(NodeRole::kData);
    for (const int index : {0, 1}) GetMembers(NodeRole::kData)[index]->GetDisk().Erase();
    StartNodes(NodeRole::kData);
  }

  // Runs the data nodes until the managers serve, which is before any inherited session expires.
  void ConfirmManagerState() {
    StartNodes(NodeRole::kData);
    simulation_.RunFor(1s);
    KillNodes(NodeRole::kData);
  }

  void SwapDataDisksWithOldImages() {
    for (SimulatedNode& node : simulation_.GetNodes()) {
      if (node.GetId().role != NodeRole::kData) continue;
      SimulatedDisk& disk = node.GetDisk();
      disk.RestoreImage(std::exchange(old_images_[node.GetId()], disk.CreateImage()));
    }
  }

  static void DamageLastFrame(SimulatedNode& node) {
    const Path path = "/data/log/000000000001.segment";
    const std::string contents = node.GetDisk().ReadFile(path);
    const std::string salt = contents.substr(replication::kSegmentHeaderSize, sizeof(uint64_t));
    node.GetDisk().DamageFile(path, contents.rfind(salt) + salt.size());
  }

  // Each election lengthens the log, which must not hide the loss.
  void ExpectStopAfterEachStart(NodeRole role) {
    for (int start_count = 0; start_count < 10; ++start_count) {
      StartNodes(role);
      simulation_.RunFor(5s);
      ASSERT_TRUE(std::ranges::any_of(GetMembers(role),
                                      [](SimulatedNode* node) {
                                        return !node->IsRunning() && node->GetStopReason().HasCode(
                                                                         sql_state::kDataCorrupted);
                                      }))
          << "start " << start_count;
    }
  }

  SimulatedCluster cluster_;
  Simulation& simulation_ = cluster_.simulation;
  std::map<NodeId, SimulatedDisk::Image> old_images_;
};

TEST_F(LostStateTest, DataGroupWithThreeOldDisksStops) {
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  RestartWithOldDisks(NodeRole::kData);
  ExpectStopAfterEachStart(NodeRole::kData);
}

TEST_F(LostStateTest, DataGroupWithThreeDamagedCopiesOfItsLastFrameStops) {
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
  for (SimulatedNode* node : GetMembers(NodeRole::kData)) DamageLastFrame(*node);
  StartNodes(NodeRole::kManager);
  StartNodes(NodeRole::kCoordinator);
  ExpectStopAfterEachStart(NodeRole::kData);
}

TEST_F(LostStateTest, ManagersWithThreeDamagedCopiesOfTheirLastFrameStop) {
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
  for (SimulatedNode* node : GetMembers(NodeRole::kManager)) DamageLastFrame(*node);
  ExpectStopAfterEachStart(NodeRole::kManager);
}

// The parameter lists the damaged offsets of the end file, whose slots have 4,096 bytes.
class DamagedEndFileTest : public LostStateTest,
                           public testing::WithParamInterface<std::vector<uint64_t>> {};

INSTANTIATE_TEST_SUITE_P(Slots, DamagedEndFileTest,
                         testing::ValuesIn(std::vector<std::vector<uint64_t>>{
                             {0}, {4096}, {0, 4096}}));

TEST_P(DamagedEndFileTest, ManagersStopIfTheirLastFrameIsDamagedToo) {
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
  for (SimulatedNode* node : GetMembers(NodeRole::kManager)) {
    DamageLastFrame(*node);
    for (const uint64_t offset : GetParam()) node->GetDisk().DamageFile("/data/log/end", offset);
  }
  ExpectStopAfterEachStart(NodeRole::kManager);
}

TEST_F(LostStateTest, ManagersWithThreeTornWritesOfTheirEndFileServe) {
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  simulation_.RunFor(10ms);
  KillNodes(NodeRole::kManager);
  for (SimulatedNode* node : GetMembers(NodeRole::kManager)) {
    const std::string contents = node->GetDisk().ReadFile("/data/log/000000000001.segment");
    const auto frames = std::string_view(contents).substr(replication::kSegmentHeaderSize);
    const auto last_frame =
        replication::DecodeFrame(frames.substr(frames.rfind(frames.substr(0, sizeof(uint64_t)))),
                                 *replication::FindFrameSalt(frames));
    node->GetDisk().DamageFile("/data/log/end", last_frame->number % 2 * 4096);
  }
  StartNodes(NodeRole::kManager);
  simulation_.RunFor(5s);
  EXPECT_TRUE(cluster_.Run(0, BeginTransfer().Commit()).IsOk());
}

// The outcome of another transaction with the same ID would otherwise decide the prepare.
TEST_F(LostStateTest, ManagersWithOldDisksStopIfAGroupHasPreparedALaterId) {
  RecordedTransaction& transaction = cluster_.Begin(0);
  CHECK_OK(
      cluster_.Run(0, transaction.Execute({{OperationType::kAdd, {0, 0}, 5}}, /*is_final=*/true)));
  for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
  RestartWithOldDisks(NodeRole::kManager);
  StartNodes(NodeRole::kData);
  ExpectStopAfterEachStart(NodeRole::kManager);
}

// The parameter tells whether the managers restart between the disk image and the prepare.
// Otherwise both histories have the prepare's HistoryId, and only its version differs.
class UndecidedPrepareTest : public LostStateTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(ManagerRestart, UndecidedPrepareTest, testing::Bool());

TEST_P(UndecidedPrepareTest, GroupServesOnlyUnderTheHistoryThatIssuedTheId) {
  if (GetParam()) {
    KillNodes(NodeRole::kManager);
    StartNodes(NodeRole::kManager);
    simulation_.RunFor(3s);
  }
  CHECK_OK(cluster_.Run(
      0, cluster_.Begin(0).Execute({{OperationType::kAdd, {0, 0}, 5}}, /*is_final=*/true)));
  simulation_.RunFor(1s);
  std::map<NodeId, SimulatedDisk::Image> newest_images;
  for (SimulatedNode& node : simulation_.GetNodes()) {
    node.Kill();
    newest_images[node.GetId()] = node.GetDisk().CreateImage();
  }

  RestartWithOldDisks(NodeRole::kManager);
  StartDataGroup(1);
  StartNodes(NodeRole::kCoordinator);
  for (int count = 0; count < 50; ++count) {
    CHECK_OK(cluster_.Run(0, cluster_.Begin(0).Commit()));
    simulation_.RunFor(500ms);
  }
  ASSERT_NO_FATAL_FAILURE(ExpectStopAfterEachStart(NodeRole::kData));

  for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
  old_images_ = newest_images;
  RestartWithOldDisks(NodeRole::kManager);
  StartNodes(NodeRole::kData);
  StartNodes(NodeRole::kCoordinator);
  simulation_.RunFor(5s);
  EXPECT_TRUE(cluster_.Run(0, BeginTransfer().Commit()).IsOk());
}

// The groups flush their stores at every entry, so a restart does not find the writes in the log.
// The parameter tells whether group 0 has only spilled rows, or a prepare.
class StoredWriteTest : public LostStateTest, public testing::WithParamInterface<bool> {
 protected:
  StoredWriteTest()
      : LostStateTest({.replication = {.flush_request_size = 1},
                       .data_node = {.spill_threshold = 0, .spill_batch_size = 1}}) {}

  RecordedTransaction& BeginWrite() {
    RecordedTransaction& transaction = cluster_.Begin(0);
    const Operation operation = GetParam()
                                    ? Operation{OperationType::kInsert, {0, kAccountCountPerGroup}}
                                    : Operation{OperationType::kAdd, {0, 0}};
    CHECK_OK(cluster_.Run(0, transaction.Execute({operation}, /*is_final=*/true)));
    return transaction;
  }

  // Kills all nodes, and exchanges the managers' disks with `old_images_`.
  void SwapManagerDisks() {
    for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
    for (SimulatedNode* node : GetMembers(NodeRole::kManager)) {
      SimulatedDisk& disk = node->GetDisk();
      disk.RestoreImage(std::exchange(old_images_[node->GetId()], disk.CreateImage()));
    }
    StartNodes(NodeRole::kManager);
    StartNodes(NodeRole::kCoordinator);
  }

  // Ends with the newest managers running, and all data nodes down.
  void AbortUnderOldManagers(bool is_committed) {
    RecordedTransaction& transaction = BeginWrite();
    simulation_.RunFor(2s);
    KillNodes(NodeRole::kData);
    for (SimulatedNode* node : GetMembers(NodeRole::kManager))
      old_images_[node->GetId()] = node->GetDisk().CreateImage();
    if (is_committed) CHECK_OK(cluster_.Run(0, transaction.Commit()));
    SwapManagerDisks();
    StartNodes(NodeRole::kData);
    simulation_.RunFor(10s);
    ASSERT_TRUE(std::ranges::all_of(GetMembers(NodeRole::kData), &SimulatedNode::IsRunning));
    SwapManagerDisks();
  }
};

INSTANTIATE_TEST_SUITE_P(BulkLoad, StoredWriteTest, testing::Bool());

TEST_P(StoredWriteTest, GroupStopsIfOldManagersHaveIssuedItsIdAgain) {
  BeginWrite();
  SwapManagerDisks();
  StartDataGroup(1);
  for (int count = 0; count < 50; ++count) {
    CHECK_OK(cluster_.Run(0, cluster_.Begin(0).Commit()));
    simulation_.RunFor(500ms);
  }
  ExpectStopAfterEachStart(NodeRole::kData);
}

TEST_P(StoredWriteTest, GroupStopsIfOldManagersHaveAbortedACommit) {
  AbortUnderOldManagers(/*is_committed=*/true);
  ExpectStopAfterEachStart(NodeRole::kData);
}

TEST_P(StoredWriteTest, GroupServesIfBothHistoriesAbort) {
  AbortUnderOldManagers(/*is_committed=*/false);
  StartNodes(NodeRole::kData);
  simulation_.RunFor(10s);
  EXPECT_TRUE(cluster_.Run(0, BeginTransfer().Commit()).IsOk());
}

// Group 0 runs throughout the exchange of the managers' disks, and cannot reach them meanwhile.
class RunningPrimaryTest : public LostStateTest {
 protected:
  void PartitionFromManagers(const std::vector<SimulatedNode*>& nodes) {
    for (SimulatedNode* node : nodes) {
      for (SimulatedNode* manager : GetMembers(NodeRole::kManager))
        simulation_.Partition(*node, *manager);
    }
  }

  // Group 1 is down from here on, so it has no evidence of later steps.
  void CopyManagerDisks() {
    for (uint16_t index = 0; index < kMemberCount; ++index)
      cluster_.GetNode(GetDataNodeId(1, index)).Kill();
    simulation_.RunFor(20ms);
    for (SimulatedNode* node : GetMembers(NodeRole::kManager))
      old_images_[node->GetId()] = node->GetDisk().CreateImage();
  }

  void SwapManagerDisks() {
    KillNodes(NodeRole::kManager);
    for (SimulatedNode* node : GetMembers(NodeRole::kManager)) {
      SimulatedDisk& disk = node->GetDisk();
      disk.RestoreImage(std::exchange(old_images_[node->GetId()], disk.CreateImage()));
    }
    StartNodes(NodeRole::kManager);
    StartNodes(NodeRole::kCoordinator);
    StartDataGroup(1);
  }

  // Returns the sum of the balances of group 0.
  Result<int64_t> ReadSum(uint16_t coordinator_index, RecordedTransaction& transaction) {
    const auto scan = [](RecordedTransaction& reader, int64_t& sum) -> Task<Status> {
      const Result<int64_t> result = co_await reader.Scan(0);
      if (result.IsOk()) sum = *result;
      co_return result.GetStatus();
    };
    RETURN_IF_ERROR(cluster_.Run(coordinator_index, scan(transaction, sum_)));
    return sum_;
  }

  RecordedTransaction& PrepareDeposit() {
    RecordedTransaction& transaction = cluster_.Begin(0);
    CHECK_OK(cluster_.Run(
        0, transaction.Execute({{OperationType::kAdd, {0, 0}, 5}}, /*is_final=*/true)));
    return transaction;
  }

  int64_t sum_ = 0;
};

TEST_F(RunningPrimaryTest, RefusesReadsOfANewCoordinator) {
  PartitionFromManagers(GetMembers(NodeRole::kData));
  CopyManagerDisks();
  CHECK_OK(cluster_.Run(0, PrepareDeposit().Commit()));
  KillNodes(NodeRole::kCoordinator);
  SwapManagerDisks();
  EXPECT_FALSE(ReadSum(0, cluster_.Begin(0)).IsOk());
}

TEST_F(RunningPrimaryTest, KeepsACommittedWriteWhoseIdAnotherHistoryAborts) {
  const int64_t initial_sum = *ReadSum(0, cluster_.Begin(0));
  PartitionFromManagers(GetMembers(NodeRole::kData));
  CopyManagerDisks();
  RecordedTransaction& deposit = PrepareDeposit();
  const TransactionId deposit_id = deposit.GetTransaction().GetId();
  for (SimulatedNode* member : GetMembers(NodeRole::kData))
    simulation_.Partition(*member, cluster_.GetNode(GetCoordinatorId(0)));
  CHECK_OK(cluster_.Run(0, deposit.Commit()));
  simulation_.RunFor(5s);  // The link closes, and the decision is lost.
  KillNodes(NodeRole::kCoordinator);
  SwapManagerDisks();

  RecordedTransaction& other = cluster_.Begin(1);
  ASSERT_EQ(other.GetTransaction().GetId(), deposit_id);
  std::ignore = cluster_.Run(1, other.Execute({{OperationType::kAdd, {0, 1}, 7}}));
  cluster_.GetCoordinator(1).DestroyTransactions();
  simulation_.RunFor(1s);

  KillNodes(NodeRole::kCoordinator);
  SwapManagerDisks();
  simulation_.HealNetwork();
  const Result<int64_t> sum = ReadSum(0, cluster_.Begin(0));
  ASSERT_TRUE(sum.IsOk()) << sum.GetStatus().ToString();
  EXPECT_EQ(*sum, initial_sum + 5);
}

// Coordinator 1 knows nothing that the copy lacks, so it continues under it with its open link.
TEST_F(RunningPrimaryTest, RefusesReadsOfACoordinatorThatHasChangedHistories) {
  PartitionFromManagers(GetMembers(NodeRole::kData));
  PartitionFromManagers({&cluster_.GetNode(GetCoordinatorId(1))});
  CopyManagerDisks();
  CHECK_OK(cluster_.Run(0, PrepareDeposit().Commit()));
  cluster_.GetNode(GetCoordinatorId(0)).Kill();
  simulation_.RunFor(5s);
  SwapManagerDisks();
  simulation_.HealNetwork();
  PartitionFromManagers(GetMembers(NodeRole::kData));
  EXPECT_FALSE(ReadSum(1, cluster_.Begin(1)).IsOk());
}

// Group 0 knows nothing that the copy lacks, so it continues under it with its open links.
TEST_F(RunningPrimaryTest, RefusesSnapshotsThatItsNewHistoryLacks) {
  PartitionFromManagers(GetMembers(NodeRole::kData));
  CopyManagerDisks();
  CHECK_OK(cluster_.Run(0, cluster_.Begin(0).Commit()));
  RecordedTransaction& reader = cluster_.Begin(0);
  cluster_.GetNode(GetCoordinatorId(1)).Kill();
  SwapManagerDisks();
  simulation_.HealNetwork();
  PartitionFromManagers({&cluster_.GetNode(GetCoordinatorId(0))});
  ASSERT_TRUE(ReadSum(1, cluster_.Begin(1)).IsOk());
  EXPECT_FALSE(ReadSum(0, reader).IsOk());
}

// Group 1 has no evidence of the loss, and is the first to report.
TEST_F(LostStateTest, ManagersWithOldDisksServeNothingBeforeTheyStop) {
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster_.GetNode({NodeRole::kData, 1, index}).Kill();
  RecordedTransaction& transaction = cluster_.Begin(0);
  CHECK_OK(cluster_.Run(0, transaction.Execute({{OperationType::kAdd, {0, 0}, 5}})));
  CHECK_OK(cluster_.Run(0, transaction.Commit()));
  simulation_.RunFor(1s);
  for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
  RestartWithOldDisks(NodeRole::kManager);
  StartNodes(NodeRole::kCoordinator);
  Coordinator& coordinator = cluster_.GetCoordinator(0);
  const Future begin_result = coordinator.Start(coordinator.CreateTransaction().Begin());
  simulation_.RunFor(3s);
  StartDataGroup(1);
  simulation_.RunFor(1500ms);
  StartDataGroup(0);
  ExpectStopAfterEachStart(NodeRole::kManager);
  EXPECT_FALSE(cluster_.Await(begin_result).IsOk());
}

TEST_F(LostStateTest, RestartedClusterServesWhileADataGroupIsDown) {
  for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
  StartNodes(NodeRole::kManager);
  StartNodes(NodeRole::kCoordinator);
  StartDataGroup(1);
  RecordedTransaction& transaction = cluster_.Begin(0);
  CHECK_OK(cluster_.Run(0, transaction.Execute({{OperationType::kAdd, {1, 0}, 5}})));
  EXPECT_TRUE(cluster_.Run(0, transaction.Commit()).IsOk());
}

TEST_F(LostStateTest, ManagersWithOldDisksStopIfACoordinatorKnowsALaterVersion) {
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  KillNodes(NodeRole::kData);
  RestartWithOldDisks(NodeRole::kManager);
  ExpectStopAfterEachStart(NodeRole::kManager);
}

TEST_F(LostStateTest, ManagersWithOldDisksStopEvenIfTheirVersionHasCaughtUp) {
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  simulation_.RunFor(1s);
  KillNodes(NodeRole::kData);
  KillNodes(NodeRole::kCoordinator);
  RestartWithOldDisks(NodeRole::kManager);
  SwapDataDisksWithOldImages();
  ConfirmManagerState();
  SwapDataDisksWithOldImages();
  StartNodes(NodeRole::kCoordinator);
  for (int count = 0; count < 50; ++count) {
    CHECK_OK(cluster_.Run(0, cluster_.Begin(0).Commit()));
    simulation_.RunFor(500ms);
  }
  StartNodes(NodeRole::kData);
  ExpectStopAfterEachStart(NodeRole::kManager);
}

TEST_F(LostStateTest, CommitFailsIfANewPrimaryLacksItsPrepare) {
  const std::vector<SimulatedNode*> members = GetMembers(NodeRole::kData);
  members[2]->Kill();
  RecordedTransaction& transaction = cluster_.Begin(1);
  CHECK_OK(cluster_.Run(
      1, transaction.Execute({{OperationType::kAdd, {0, 1}, 7}, {OperationType::kAdd, {1, 1}, -7}},
                             /*is_final=*/true)));
  RestartDataGroupWithTwoEmptyDisks();
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));  // Its write has a higher log index.
  EXPECT_TRUE(cluster_.Run(1, transaction.Commit()).HasCode(sql_state::kSerializationFailure));
  EXPECT_THAT(cluster_.Finish(), testing::IsEmpty());
}

TEST_F(LostStateTest, NewestManagerDisksServeAfterAllNodesHaveRunWithOldOnes) {
  const auto run_empty_transactions = [&](int count) {
    for (int index = 0; index < count; ++index) {
      RecordedTransaction& transaction = cluster_.Begin(0);
      CHECK_OK(cluster_.Run(0, transaction.Execute({{OperationType::kRead, {0, 0}}})));
      CHECK_OK(cluster_.Run(0, transaction.Commit()));
      simulation_.RunFor(500ms);
    }
  };
  run_empty_transactions(3);
  for (SimulatedNode& node : simulation_.GetNodes()) node.Kill();
  std::map<NodeId, SimulatedDisk::Image> newest_images;
  for (SimulatedNode* node : GetMembers(NodeRole::kManager)) {
    newest_images[node->GetId()] = node->GetDisk().CreateImage();
  }
  RestartWithOldDisks(NodeRole::kManager);
  StartNodes(NodeRole::kData);
  StartNodes(NodeRole::kCoordinator);
  run_empty_transactions(50);

  old_images_ = newest_images;
  RestartWithOldDisks(NodeRole::kManager);
  simulation_.RunFor(5s);
  for (SimulatedNode& node : simulation_.GetNodes()) {
    ASSERT_EQ(node.IsRunning(), node.GetId().role != NodeRole::kCoordinator)
        << node.GetId().GetName();
  }
  StartNodes(NodeRole::kCoordinator);
  for (int count = 0; count < 20; ++count) CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
}

TEST_F(LostStateTest, CleanupHorizonOfAnotherHistoryDoesNotStopTheManagers) {
  cluster_.Begin(1);  // Its snapshot defers the cleanup.
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  simulation_.RunFor(1s);
  for (SimulatedNode& node : simulation_.GetNodes()) {
    node.Kill();
    old_images_[node.GetId()] = node.GetDisk().CreateImage();
  }
  StartNodes(NodeRole::kManager);
  ConfirmManagerState();
  StartNodes(NodeRole::kCoordinator);
  for (int count = 0; count < 50; ++count) {
    CHECK_OK(cluster_.Run(0, cluster_.Begin(0).Commit()));
    simulation_.RunFor(500ms);
  }
  StartNodes(NodeRole::kData);
  simulation_.RunFor(5s);

  RestartWithOldDisks(NodeRole::kManager);
  simulation_.RunFor(5s);
  EXPECT_TRUE(std::ranges::all_of(GetMembers(NodeRole::kManager), &SimulatedNode::IsRunning));

  // Each failed attempt advances the managers' version toward that horizon.
  StartNodes(NodeRole::kCoordinator);
  for (int count = 0; count < 200; ++count) {
    std::ignore = cluster_.Run(0, cluster_.Begin(0).Execute({{OperationType::kRead, {0, 0}}}));
    cluster_.GetCoordinator(0).DestroyTransactions();
  }
  EXPECT_TRUE(cluster_.Run(0, BeginTransfer().Commit()).IsOk());
}

// After one handover, the group repeats the registered term with another primary.
TEST_F(LostStateTest, DataGroupThatHasLostOnlyATermServes) {
  const std::vector<SimulatedNode*> members = GetMembers(NodeRole::kData);
  members[2]->Kill();
  ASSERT_TRUE(RequestPromotion(cluster_.deployment, members[1]->GetId()));
  simulation_.RunFor(1s);
  KillNodes(NodeRole::kData);
  members[0]->GetDisk().Erase();
  members[1]->GetDisk().Erase();
  StartNodes(NodeRole::kData);
  EXPECT_THAT(cluster_.Finish(), testing::IsEmpty());
}

}  // namespace
}  // namespace snapshard::simulation
