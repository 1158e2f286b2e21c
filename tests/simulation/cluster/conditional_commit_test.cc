// The manager accepts a commit while its prepare on group 0 is not replicated. Each test also
// checks its whole history.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using enum OperationType;
using enum TransactionOutcome;

constexpr Duration kStepTime = 50ms;

class ConditionalCommitTest : public testing::Test {
 protected:
  ConditionalCommitTest() { simulation_.RunFor(1s); }

  void TearDown() override {
    simulation_.HealNetwork();
    for (SimulatedNode& node : simulation_.GetNodes()) {
      node.Resume();
      CHECK_OK(node.Start());
    }
    EXPECT_THAT(cluster_.Finish(), testing::IsEmpty());
  }

  SimulatedNode& GetMember(uint16_t index) { return cluster_.GetNode(GetDataNodeId(0, index)); }

  void BeginTransfer(bool is_final = false) {
    transaction_ = &cluster_.Begin(0);
    record_ = &transaction_->GetRecord();
    CHECK_OK(
        cluster_.Run(0, transaction_->Execute({{kAdd, {0, 0}, 5}, {kAdd, {1, 0}, -5}}, is_final)));
  }

  Future Start(uint16_t coordinator_index, Task<Status> task) {
    Future future = cluster_.GetCoordinator(coordinator_index).Start(std::move(task));
    simulation_.RunFor(kStepTime);
    return future;
  }

  // The standbys of group 0 receive nothing from its primary.
  void BlockAppends() {
    for (const uint16_t index : {1, 2}) simulation_.Block(GetMember(0), GetMember(index));
  }

  // The standbys of group 0 store the prepare, but its primary does not learn of that.
  void BlockAppendReplies() {
    for (const uint16_t index : {1, 2}) simulation_.Block(GetMember(index), GetMember(0));
  }

  bool HasLeftTheList() {
    RecordedTransaction& reader = cluster_.Begin(1);
    reader.GetTransaction().Abort();
    return reader.GetRecord().snapshot.IsVisible(record_->id);
  }

  Future StartConditionalCommit() {
    Future commit = Start(0, transaction_->Commit());
    EXPECT_TRUE(HasLeftTheList());
    EXPECT_FALSE(commit->has_value());
    return commit;
  }

  Future StartReport() {
    return Start(1, RunReport(cluster_.GetCoordinator(1).GetClient(), /*group_count=*/2, {}));
  }

  Future StartOutcomeQuery() {
    return Start(1, QueryOutcome(cluster_.GetCoordinator(1).GetClient(), *record_));
  }

  void ExpectOutcome(TransactionOutcome outcome) {
    EXPECT_TRUE(cluster_.Await(StartOutcomeQuery(), 5s).IsOk());
    EXPECT_THAT(record_->reported_outcomes,
                testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(outcome)));
    EXPECT_TRUE(cluster_.Await(StartReport()).IsOk());
  }

  SimulatedCluster cluster_{{.simulation = {.group_count = 2}}};
  Simulation& simulation_ = cluster_.simulation;
  SimulatedNode& coordinator_ = cluster_.GetNode(GetCoordinatorId(0));
  RecordedTransaction* transaction_ = nullptr;
  AttemptRecord* record_ = nullptr;  // It outlives the coordinator.
};

TEST_F(ConditionalCommitTest, GroupsAndManagerFlushAtTheSameTime) {
  BeginTransfer();
  GetMember(0).GetDisk().SetExtraFlushDelay(20ms);
  cluster_.GetNode(GetManagerId(0)).GetDisk().SetExtraFlushDelay(20ms);
  const Duration start_time = simulation_.GetTime();
  ASSERT_TRUE(cluster_.Run(0, transaction_->Commit()).IsOk());
  EXPECT_THAT((simulation_.GetTime() - start_time) / 1ms,
              testing::AllOf(testing::Ge(20), testing::Lt(40)));
}

TEST_F(ConditionalCommitTest, ClientReaderAndOutcomeQueryWaitForTheReplication) {
  BeginTransfer();
  BlockAppends();
  const Future commit = StartConditionalCommit();
  const Future read = Start(1, cluster_.Begin(1).Execute({{kRead, {0, 0}}}));
  const Future query = StartOutcomeQuery();
  for (const Future& future : {commit, read, query}) EXPECT_FALSE(future->has_value());
  simulation_.HealNetwork();
  for (const Future& future : {commit, read, query}) EXPECT_TRUE(cluster_.Await(future).IsOk());
  ExpectOutcome(kCommitted);
}

TEST_F(ConditionalCommitTest, AbortsIfTheNextPrimaryLacksThePrepare) {
  BeginTransfer();
  BlockAppends();
  const Future commit = StartConditionalCommit();
  GetMember(0).LosePower();
  EXPECT_TRUE(cluster_.Await(commit).HasCode(sql_state::kSerializationFailure));
  ExpectOutcome(kAborted);
}

TEST_F(ConditionalCommitTest, CommitsIfTheNextPrimaryHasThePrepare) {
  BeginTransfer();
  BlockAppendReplies();
  const Future commit = StartConditionalCommit();
  GetMember(0).LosePower();
  EXPECT_TRUE(cluster_.Await(commit).IsOk());
  ExpectOutcome(kCommitted);
}

TEST_F(ConditionalCommitTest, AbortsWithoutItsCoordinatorIfThePrepareIsLost) {
  BeginTransfer();
  BlockAppends();
  StartConditionalCommit();
  coordinator_.Kill();
  GetMember(0).LosePower();
  ExpectOutcome(kAborted);
}

TEST_F(ConditionalCommitTest, CommitsWithoutItsCoordinatorWhoseLinkClosesBeforeTheReplication) {
  BeginTransfer();
  BlockAppends();
  StartConditionalCommit();
  coordinator_.Kill();
  simulation_.RunFor(kStepTime);
  simulation_.HealNetwork();
  ExpectOutcome(kCommitted);
}

TEST_F(ConditionalCommitTest, AcknowledgedCommitSurvivesTheLossOfItsConfirmationAndOfTheManager) {
  BeginTransfer();
  ASSERT_TRUE(cluster_.Run(0, transaction_->Commit()).IsOk());
  coordinator_.LosePower();
  for (GroupId group = 0; group < 2; ++group) cluster_.GetNode(GetDataNodeId(group, 0)).Pause();
  CHECK_OK(coordinator_.Start());  // Its new session expires the old one.
  simulation_.RunFor(2 * kStepTime);
  cluster_.GetNode(GetManagerId(0)).LosePower();
  ExpectOutcome(kCommitted);
}

TEST_F(ConditionalCommitTest, CommitThatArrivesAfterTheNextPrimaryIsRejectedIfThePrepareIsLost) {
  BlockAppends();
  BeginTransfer(/*is_final=*/true);
  GetMember(0).LosePower();
  simulation_.RunFor(2s);
  const Future commit = Start(0, transaction_->Commit());
  ASSERT_TRUE(commit->has_value());
  EXPECT_TRUE((*commit)->HasCode(sql_state::kSerializationFailure));
  ExpectOutcome(kAborted);
}

TEST_F(ConditionalCommitTest, SnapshotIsNotConfirmedAfterTheLocksOfAVoteMayHaveBeenLost) {
  BlockAppends();
  BeginTransfer(/*is_final=*/true);
  GetMember(0).LosePower();
  simulation_.RunFor(2s);
  EXPECT_TRUE(cluster_.Run(0, transaction_->GetTransaction().ConfirmSnapshot())
                  .HasCode(sql_state::kSerializationFailure));
  transaction_->GetTransaction().Abort();
}

TEST_F(ConditionalCommitTest, EntryOfAnUnregisteredTermDoesNotCountAsThePrepare) {
  BeginTransfer();
  BlockAppends();
  StartConditionalCommit();
  coordinator_.Kill();
  GetMember(0).LosePower();
  for (uint16_t manager_index = 0; manager_index < kMemberCount; ++manager_index) {
    for (const uint16_t index : {1, 2})
      simulation_.Partition(GetMember(index), cluster_.GetNode(GetManagerId(manager_index)));
  }
  simulation_.RunFor(2s);
  SimulatedNode& successor = *cluster_.deployment.FindPrimary(GetDataNodeId(0, 0));
  successor.Get<Application>()->GetLog()->TransferPrimary(std::nullopt);
  simulation_.RunFor(kStepTime);
  simulation_.HealNetwork();
  ExpectOutcome(kAborted);
}

TEST_F(ConditionalCommitTest, CoordinatorAbortsWhileTheGroupHasNoMajority) {
  BeginTransfer();
  BlockAppends();
  const Future commit = StartConditionalCommit();
  for (const uint16_t index : {0, 1}) GetMember(index).Kill();
  EXPECT_TRUE(cluster_.Await(commit, 2s).HasCode(sql_state::kSerializationFailure));
  EXPECT_TRUE(cluster_.Run(1, cluster_.Begin(1).Execute({{kRead, {1, 0}}})).IsOk());
}

TEST_F(ConditionalCommitTest, CancellationAbortsThroughTheManager) {
  BeginTransfer();
  BlockAppends();
  const Future commit = StartConditionalCommit();
  transaction_->GetTransaction().Interrupt(MakeError(sql_state::kQueryCanceled, "cancelled"));
  EXPECT_TRUE(cluster_.Await(commit, kStepTime).HasCode(sql_state::kQueryCanceled));
  simulation_.HealNetwork();
  ExpectOutcome(kAborted);
}

TEST_F(ConditionalCommitTest, SchemaChangeWaitsForTheReplicationOfItsWrites) {
  BeginTransfer();
  transaction_->GetTransaction().SetCatalogChange({.dropped_storage_ids = {1'000'000}});
  BlockAppends();
  const Future commit = Start(0, transaction_->Commit());
  EXPECT_FALSE(HasLeftTheList());
  GetMember(0).LosePower();
  EXPECT_TRUE(cluster_.Await(commit).HasCode(sql_state::kSerializationFailure));
}

}  // namespace
}  // namespace snapshard::simulation
