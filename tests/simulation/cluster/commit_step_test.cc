// A coordinator fails at each step of a commit on five groups.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr GroupId kGroupCount = 5;
constexpr Duration kStepTime = milliseconds(100);
constexpr Duration kSettlementBound = seconds(5);

enum class Step { kTwoPrepared, kAllPrepared, kDecisionRecorded, kTwoDecided };
enum class Failure { kKill, kPowerLoss, kPause, kIsolation };

class CommitStepTest : public testing::TestWithParam<std::tuple<Step, Failure>> {
 protected:
  void BlockGroupsFrom(GroupId first_group) {
    for (GroupId group = first_group; group < kGroupCount; ++group) {
      cluster_.simulation.Block(coordinator_, cluster_.GetNode(GetDataNodeId(group, 0)));
    }
  }

  // Starts the commit, and blocks the path on which it would go beyond `step`.
  Future CommitUpTo(RecordedTransaction& transaction, Step step) {
    Simulation& simulation = cluster_.simulation;
    SimulatedNode& manager = cluster_.GetNode(GetManagerId(0));
    if (step == Step::kTwoPrepared) BlockGroupsFrom(2);
    if (step != Step::kTwoPrepared) simulation.Block(coordinator_, manager);
    const Future commit = cluster_.GetCoordinator(0).Start(transaction.Commit());
    simulation.RunFor(kStepTime);
    if (step == Step::kTwoPrepared || step == Step::kAllPrepared) return commit;

    simulation.HealNetwork();
    if (step == Step::kDecisionRecorded) BlockGroupsFrom(0);
    if (step == Step::kTwoDecided) BlockGroupsFrom(2);
    EXPECT_TRUE(cluster_.Await(commit).IsOk());
    simulation.RunFor(milliseconds(5));
    return commit;
  }

  void Fail(Failure failure) {
    if (failure == Failure::kKill) coordinator_.Kill();
    if (failure == Failure::kPowerLoss) coordinator_.LosePower();
    if (failure == Failure::kPause) coordinator_.Pause();
    if (failure == Failure::kIsolation) cluster_.simulation.Isolate(coordinator_);
  }

  SimulatedCluster cluster_{{.simulation = {.group_count = kGroupCount}}};
  SimulatedNode& coordinator_ = cluster_.GetNode(GetCoordinatorId(0));
};

TEST_P(CommitStepTest, IsAllOrNothingAndReleasesItsLocks) {
  const auto [step, failure] = GetParam();
  RecordedTransaction& transaction = cluster_.Begin(0);
  AttemptRecord& record = transaction.GetRecord();
  std::vector<Operation> transfer(kGroupCount);
  for (GroupId group = 0; group < kGroupCount; ++group) {
    transfer[group] = {OperationType::kAdd, {group, 0}, group == 0 ? 1 - kGroupCount : 1};
  }
  ASSERT_TRUE(cluster_.Run(0, transaction.Execute(transfer)).IsOk());
  const Future commit = CommitUpTo(transaction, step);
  Fail(failure);

  // Another coordinator reads at once, and can soon write the same rows.
  const Duration failure_time = cluster_.simulation.GetTime();
  const Client client = cluster_.GetCoordinator(1).GetClient();
  EXPECT_TRUE(cluster_.Run(1, RunReport(client, kGroupCount, {})).IsOk());
  EXPECT_TRUE(cluster_.Run(1, UpdateAllRows(client, kGroupCount)).IsOk());
  EXPECT_TRUE(cluster_.Run(1, QueryOutcome(client, record)).IsOk());
  EXPECT_LE((cluster_.simulation.GetTime() - failure_time).count(), kSettlementBound.count());
  EXPECT_THAT(record.reported_outcomes,
              testing::ElementsAre(step >= Step::kDecisionRecorded ? TransactionOutcome::kCommitted
                                                                   : TransactionOutcome::kAborted));
  EXPECT_GT(cluster_.Begin(1).GetRecord().snapshot.GetXmin(), record.id);

  // A coordinator that returns continues its commit, and must reach the same outcome.
  cluster_.simulation.HealNetwork();
  coordinator_.Resume();
  if (coordinator_.IsRunning())
    EXPECT_EQ(cluster_.Await(commit).IsOk(), step >= Step::kDecisionRecorded);
  EXPECT_THAT(cluster_.Finish(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(AllSteps, CommitStepTest,
                         testing::Combine(testing::Values(Step::kTwoPrepared, Step::kAllPrepared,
                                                          Step::kDecisionRecorded,
                                                          Step::kTwoDecided),
                                          testing::Values(Failure::kKill, Failure::kPowerLoss,
                                                          Failure::kPause, Failure::kIsolation)));

}  // namespace
}  // namespace snapshard::simulation
