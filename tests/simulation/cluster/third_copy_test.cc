// A group votes at two copies, and the client's acknowledgement waits for the third.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"
#include "txn/data_protocol.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStandbyWait = 100ms;

class ThirdCopyTest : public testing::Test {
 protected:
  ThirdCopyTest() { simulation_.RunFor(1s); }

  void TearDown() override {
    simulation_.GetNetwork().SetObserver(nullptr);
    simulation_.HealNetwork();
    primary_.Resume();
    CHECK_OK(primary_.Start());
    CHECK_OK(standby_.Start());
    EXPECT_THAT(cluster_.Finish(), testing::IsEmpty());
  }

  RecordedTransaction& BeginTransfer(uint16_t coordinator_index = 0, uint8_t row_index = 0) {
    RecordedTransaction& transaction = cluster_.Begin(coordinator_index);
    CHECK_OK(cluster_.Run(coordinator_index,
                          transaction.Execute({{OperationType::kAdd, {0, row_index}, 5},
                                               {OperationType::kAdd, {1, row_index}, -5}})));
    return transaction;
  }

  int64_t MeasureCommitMs() {
    RecordedTransaction& transaction = BeginTransfer();
    const Duration start_time = simulation_.GetTime();
    CHECK_OK(cluster_.Run(0, transaction.Commit()));
    return (simulation_.GetTime() - start_time) / 1ms;
  }

  // Returns once the manager has decided the commit, which the standby lacks.
  Future CommitWithTwoCopies(RecordedTransaction& transaction) {
    standby_.GetDisk().HangFlushes(1s);
    Future commit = cluster_.GetCoordinator(0).Start(transaction.Commit());
    simulation_.RunFor(kStandbyWait / 4);
    CHECK_OK(cluster_.Run(
        1, QueryOutcome(cluster_.GetCoordinator(1).GetClient(), transaction.GetRecord())));
    EXPECT_THAT(transaction.GetRecord().reported_outcomes,
                testing::ElementsAre(TransactionOutcome::kCommitted));
    EXPECT_FALSE(commit->has_value());
    return commit;
  }

  SimulatedCluster cluster_{{.replication = {.second_standby_wait = kStandbyWait}}};
  Simulation& simulation_ = cluster_.simulation;
  SimulatedNode& primary_ = cluster_.GetNode(GetDataNodeId(0, 0));
  SimulatedNode& standby_ = cluster_.GetNode(GetDataNodeId(0, 2));
};

TEST_F(ThirdCopyTest, AcknowledgementFollowsTheThirdFlushWhichOverlapsTheDecision) {
  standby_.GetDisk().SetExtraFlushDelay(60ms);
  cluster_.GetNode(GetManagerId(0)).GetDisk().SetExtraFlushDelay(20ms);
  EXPECT_THAT(MeasureCommitMs(), testing::AllOf(testing::Ge(60), testing::Lt(80)));
}

TEST_F(ThirdCopyTest, LocksAreReleasedBeforeTheAcknowledgement) {
  const Future commit = CommitWithTwoCopies(BeginTransfer());
  BeginTransfer(1).GetTransaction().Abort();
  EXPECT_FALSE(commit->has_value());
  EXPECT_TRUE(cluster_.Await(commit, kStandbyWait).IsOk());
}

TEST_F(ThirdCopyTest, CommitSucceedsWhenThePrimaryDiesBeforeItsNotice) {
  const Future commit = CommitWithTwoCopies(BeginTransfer());
  primary_.Kill();
  EXPECT_TRUE(cluster_.Await(commit, 20ms).IsOk());
}

TEST_F(ThirdCopyTest, CommitSucceedsWhenThePrimaryFallsSilent) {
  const Future commit = CommitWithTwoCopies(BeginTransfer());
  primary_.Pause();
  EXPECT_TRUE(cluster_.Await(commit, kStandbyWait + 250ms).IsOk());
}

TEST_F(ThirdCopyTest, CommitSucceedsWhenItIsCancelledDuringTheWait) {
  RecordedTransaction& transaction = BeginTransfer();
  const Future commit = CommitWithTwoCopies(transaction);
  transaction.GetTransaction().Interrupt(MakeError(sql_state::kQueryCanceled, "cancelled"));
  EXPECT_TRUE(cluster_.Await(commit, kStandbyWait).IsOk());
}

TEST_F(ThirdCopyTest, CommitThatTheExcludedStandbyLacksSurvivesThePrimary) {
  // Member 1 campaigns first.
  simulation_.Partition(primary_, cluster_.GetNode(GetDataNodeId(0, 1)));
  EXPECT_GE(MeasureCommitMs(), kStandbyWait / 1ms);
  EXPECT_LT(MeasureCommitMs(), kStandbyWait / 2ms);
  primary_.LosePower();
  EXPECT_TRUE(cluster_.Run(1, RunReport(cluster_.GetCoordinator(1).GetClient(), 2, {})).IsOk());
  EXPECT_EQ(cluster_.deployment.FindPrimary(primary_.GetId()), &standby_);
}

TEST_F(ThirdCopyTest, CrashedStandbyDelaysNoCommit) {
  standby_.Kill();
  EXPECT_LT(MeasureCommitMs(), kStandbyWait / 2ms);
}

TEST_F(ThirdCopyTest, SlowStandbyRejoinsWithExponentialBackoff) {
  standby_.GetDisk().SetExtraFlushDelay(kStandbyWait * 3 / 2);
  int delayed_count = 0;
  for (int count = 0; count < 60; ++count) {
    delayed_count += MeasureCommitMs() >= kStandbyWait / 1ms ? 1 : 0;
    cluster_.GetCoordinator(0).DestroyTransactions();
    simulation_.RunFor(1500ms);  // The standby catches up with the decision and the cleanup too.
  }
  EXPECT_THAT(delayed_count, testing::AllOf(testing::Ge(5), testing::Le(20)));
  standby_.GetDisk().SetExtraFlushDelay(kStandbyWait / 4);
  simulation_.RunFor(11s);
  // The prepare is early by now, so the standby's flush starts before the commit does.
  const Duration start_time = simulation_.GetTime();
  CHECK_OK(cluster_.Run(0, BeginTransfer().Commit()));
  EXPECT_GE(simulation_.GetTime() - start_time, kStandbyWait / 4);
}

TEST_F(ThirdCopyTest, OneNoticeCoversTheVotesOfABatch) {
  int notice_count = 0;
  simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    if (message.sender != primary_.GetId() || message.service != Service::kData) return;
    notice_count += std::holds_alternative<data_protocol::CopyNotice>(
                        *Decode<data_protocol::Reply>(message.bytes))
                        ? 1
                        : 0;
  });
  standby_.GetDisk().SetExtraFlushDelay(20ms);
  std::vector<Future> commits;
  for (RecordedTransaction* transaction :
       {&BeginTransfer(0, 0), &BeginTransfer(0, 1), &BeginTransfer(0, 2)}) {
    commits.push_back(cluster_.GetCoordinator(0).Start(transaction->Commit()));
  }
  for (const Future& commit : commits) EXPECT_TRUE(cluster_.Await(commit, kStandbyWait).IsOk());
  EXPECT_EQ(notice_count, 1);
}

}  // namespace
}  // namespace snapshard::simulation
