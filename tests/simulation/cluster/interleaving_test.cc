// Interleavings that break simpler designs. Each test also checks its whole history.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"
#include "txn/data_protocol.h"
#include "txn/session_protocol.h"

namespace snapshard::simulation {
namespace {

using enum OperationType;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr RowKey kRow0{0, 0};
constexpr RowKey kRow1{1, 0};
constexpr Duration kStepTime = milliseconds(50);

class InterleavingTest : public testing::Test {
 protected:
  void TearDown() override {
    simulation_.HealNetwork();
    for (SimulatedNode& node : simulation_.GetNodes()) {
      node.Resume();
      CHECK_OK(node.Start());
    }
    EXPECT_THAT(cluster_.Finish(), testing::IsEmpty());
  }

  // Starts `task`, and lets it run as far as it gets without a timeout.
  Future Start(uint16_t coordinator_index, Task<Status> task) {
    Future future = cluster_.GetCoordinator(coordinator_index).Start(std::move(task));
    simulation_.RunFor(kStepTime);
    return future;
  }

  // These return the SQLSTATE.
  std::string Await(const Future& future) {
    const Status status = cluster_.Await(future, seconds(30));
    return status.IsOk() ? "OK" : std::string(status.GetError().code.GetText());
  }
  std::string Run(uint16_t coordinator_index, Task<Status> task) {
    return Await(cluster_.GetCoordinator(coordinator_index).Start(std::move(task)));
  }

  RecordedTransaction& BeginTransfer(uint16_t coordinator_index) {
    RecordedTransaction& transaction = cluster_.Begin(coordinator_index);
    EXPECT_EQ(Run(coordinator_index, transaction.Execute({{kAdd, kRow0, 5}, {kAdd, kRow1, -5}})),
              "OK");
    return transaction;
  }

  // Lets the horizon pass, and the data nodes write their committed rows back and flush them.
  void UpdateRepeatedly(uint16_t coordinator_index, RowKey key, int count) {
    for (; count > 0; --count) {
      RecordedTransaction& transaction = cluster_.Begin(coordinator_index);
      EXPECT_EQ(Run(coordinator_index, transaction.Execute({{kAdd, key}})), "OK");
      EXPECT_EQ(Run(coordinator_index, transaction.Commit()), "OK");
      cluster_.GetCoordinator(coordinator_index).DestroyTransactions();
      simulation_.RunFor(milliseconds(100));
    }
  }

  // Runs `action` once, when coordinator 0 sends a commit to the manager.
  void HandleNextCommit(Function<void()> action) {
    simulation_.GetNetwork().SetObserver(
        [action = std::move(action)](const ObservedMessage& message) mutable {
          if (message.sender != GetCoordinatorId(0) || message.service != Service::kManagerSession)
            return;
          const auto request = *Decode<session_protocol::Request>(message.bytes);
          const auto* submit = std::get_if<session_protocol::SubmitBatch>(&request);
          if (action && submit != nullptr && !submit->batch.commits.empty()) {
            std::exchange(action, nullptr)();
          }
        });
  }

  SimulatedNode& GetPrimary(GroupId group) {
    return *cluster_.deployment.FindPrimary(GetDataNodeId(group, 0));
  }

  SimulatedCluster cluster_{
      {.replication = {
           .initial_segment_size = 512, .max_segment_size = 512, .flush_request_size = 512}}};
  Simulation& simulation_ = cluster_.simulation;
  SimulatedNode& coordinator_ = cluster_.GetNode(GetCoordinatorId(0));
  SimulatedNode& manager_ = cluster_.GetNode(GetManagerId(0));
};

TEST_F(InterleavingTest, NewPrimaryServesAPrepareWhoseCommitIndexItNeverReceived) {
  RecordedTransaction& transaction = BeginTransfer(0);
  HandleNextCommit([&] { GetPrimary(0).Kill(); });
  EXPECT_EQ(Run(0, transaction.Commit()), "OK");
  coordinator_.Kill();
  EXPECT_EQ(Run(1, RunReport(cluster_.GetCoordinator(1).GetClient(), 2, {})), "OK");
}

TEST_F(InterleavingTest, ParallelRequestsThatEachGetOneRowDoNotDeadlock) {
  RecordedTransaction& older = cluster_.Begin(0);
  RecordedTransaction& younger = cluster_.Begin(1);
  simulation_.Block(coordinator_, GetPrimary(1));
  simulation_.Block(cluster_.GetNode(GetCoordinatorId(1)), GetPrimary(0));
  const Future first = Start(0, older.Execute({{kAdd, kRow0}, {kAdd, kRow1}}));
  const Future second = Start(1, younger.Execute({{kAdd, kRow0}, {kAdd, kRow1}}));
  simulation_.HealNetwork();
  EXPECT_EQ(Await(second), "40001");
  younger.GetTransaction().Abort();
  EXPECT_EQ(Await(first), "OK");
}

TEST_F(InterleavingTest, DeadlockThatFormsWhenTheHolderChangesIsDetected) {
  constexpr RowKey kOtherRow{0, 1};
  RecordedTransaction& oldest = cluster_.Begin(0);
  RecordedTransaction& middle = cluster_.Begin(0);
  RecordedTransaction& youngest = cluster_.Begin(0);
  ASSERT_EQ(Run(0, youngest.Execute({{kAdd, kRow0}})), "OK");
  ASSERT_EQ(Run(0, middle.Execute({{kAdd, kOtherRow}})), "OK");
  const Future oldest_request = Start(0, oldest.Execute({{kAdd, kRow0}, {kAdd, kOtherRow}}));
  const Future middle_request = Start(0, middle.Execute({{kAdd, kRow0}}));
  youngest.GetTransaction().Abort();
  EXPECT_EQ(Await(middle_request), "40P01");
  middle.GetTransaction().Abort();
  EXPECT_EQ(Await(oldest_request), "OK");
}

TEST_F(InterleavingTest, CommitWhoseReplyIsLostSurvivesTheExpiryOfItsSession) {
  RecordedTransaction& transaction = BeginTransfer(0);
  HandleNextCommit([&] { simulation_.Block(manager_, coordinator_); });
  const Future commit = Start(0, transaction.Commit());
  coordinator_.Pause();
  simulation_.RunFor(seconds(6));
  coordinator_.Resume();
  simulation_.RunFor(seconds(3));  // The link times out, so the reply is never retransmitted.
  simulation_.HealNetwork();
  EXPECT_EQ(Await(commit), "OK");
}

TEST_F(InterleavingTest, CommitThatTimesOutIsUnknownAndNotRolledBack) {
  RecordedTransaction& transaction = BeginTransfer(0);
  HandleNextCommit([&] {
    // The manager records the commit, and then nobody can reach it.
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      SimulatedNode& member = cluster_.GetNode(GetManagerId(index));
      for (SimulatedNode& node : simulation_.GetNodes()) {
        if (node.GetId().role != NodeRole::kManager) simulation_.Block(member, node);
      }
    }
  });
  EXPECT_EQ(Run(0, transaction.Commit()), "08007");
  transaction.GetTransaction().Abort();
  simulation_.RunFor(kStepTime);
  simulation_.HealNetwork();
  EXPECT_EQ(Run(1, QueryOutcome(cluster_.GetCoordinator(1).GetClient(), transaction.GetRecord())),
            "OK");
  EXPECT_THAT(transaction.GetRecord().reported_outcomes,
              testing::ElementsAre(TransactionOutcome::kCommitted));
}

TEST_F(InterleavingTest, PreparedWritesSurviveAFlushOfLaterEntriesAndARestart) {
  RecordedTransaction& transaction = cluster_.Begin(0);
  ASSERT_EQ(Run(0, transaction.Execute({{kAdd, kRow0, 5}, {kAdd, kRow1, -5}}, /*is_final=*/true)),
            "OK");
  UpdateRepeatedly(1, {0, 1}, 100);
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    cluster_.GetNode(GetDataNodeId(0, index)).LosePower();
  }
  for (SimulatedNode& node : simulation_.GetNodes()) CHECK_OK(node.Start());
  EXPECT_EQ(Run(0, transaction.Commit()), "OK");
}

TEST_F(InterleavingTest, ScanSeesACommitThatIsStillPreparedOnItsGroup) {
  constexpr RowKey kNewRow{0, kAccountCountPerGroup};
  RecordedTransaction& transaction = BeginTransfer(0);
  ASSERT_EQ(Run(0, transaction.Execute({{kInsert, kNewRow}})), "OK");
  HandleNextCommit([&] { simulation_.Block(coordinator_, GetPrimary(0)); });
  ASSERT_EQ(Run(0, transaction.Commit()), "OK");
  EXPECT_EQ(Run(1, RunReport(cluster_.GetCoordinator(1).GetClient(), 2, {})), "OK");
}

TEST_F(InterleavingTest, WriteThatABackfillMissedAbortsTheBackfill) {
  RecordedTransaction& backfill = cluster_.Begin(1);
  ASSERT_EQ(Run(0, BeginTransfer(0).Commit()), "OK");
  backfill.ChangeSchema(SchemaChange::kBackfill);
  EXPECT_EQ(Run(1, backfill.Commit()), "40001");
}

TEST_F(InterleavingTest, WriteUnderAnOutdatedDefinitionIsRejected) {
  RecordedTransaction& writer = BeginTransfer(0);
  RecordedTransaction& backfill = cluster_.Begin(1);
  backfill.ChangeSchema(SchemaChange::kBackfill);
  ASSERT_EQ(Run(1, backfill.Commit()), "OK");
  EXPECT_EQ(Run(0, writer.Commit()), "40001");
}

TEST_F(InterleavingTest, TransactionDoesNotMissItsOwnWriteAfterAFailover) {
  RecordedTransaction& transaction = BeginTransfer(0);
  GetPrimary(0).Kill();
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(Run(0, transaction.Execute({{kRead, kRow0}})), "40001");
}

TEST_F(InterleavingTest, PreparedLockSurvivesAFailover) {
  RecordedTransaction& locker = cluster_.Begin(0);
  ASSERT_EQ(Run(0, locker.Execute({{kLockShared, kRow0}, {kAdd, kRow1}}, /*is_final=*/true)), "OK");
  GetPrimary(0).Kill();
  simulation_.RunFor(seconds(1));
  RecordedTransaction& writer = cluster_.Begin(1);
  const Future write = Start(1, writer.Execute({{kAdd, kRow0}}));
  EXPECT_FALSE(write->has_value());
  EXPECT_EQ(Run(0, locker.Commit()), "OK");
  EXPECT_EQ(Await(write), "OK");
}

TEST_F(InterleavingTest, RecentSnapshotOutlivesAClosedLink) {
  RecordedTransaction& report = cluster_.Begin(0);
  coordinator_.Pause();
  simulation_.GetNetwork().BreakLinks(coordinator_.GetHost());
  UpdateRepeatedly(1, kRow0, 80);
  coordinator_.Resume();
  UpdateRepeatedly(1, kRow0, 20);
  EXPECT_EQ(Run(0, report.Execute({{kRead, kRow0}})), "OK");
}

TEST_F(InterleavingTest, SnapshotThatLapsedIsNeverServedAgain) {
  RecordedTransaction& report = cluster_.Begin(0);
  coordinator_.Pause();
  simulation_.GetNetwork().BreakLinks(coordinator_.GetHost());
  simulation_.RunFor(seconds(61));  // The pins of the expired session end after 60 s.
  UpdateRepeatedly(1, kRow0, 80);
  coordinator_.Resume();
  // The new session reports the snapshot as pinned.
  UpdateRepeatedly(1, kRow0, 20);
  EXPECT_TRUE(IsSnapshotLapsed(cluster_.Run(0, report.Execute({{kRead, kRow0}}))));
}

TEST_F(InterleavingTest, PinnedSnapshotOutlivesItsSession) {
  RecordedTransaction& report = cluster_.Begin(0);
  UpdateRepeatedly(1, kRow0, 70);
  coordinator_.Pause();
  UpdateRepeatedly(1, kRow0, 80);
  coordinator_.Resume();
  UpdateRepeatedly(1, kRow0, 20);
  EXPECT_EQ(Run(0, report.Execute({{kRead, kRow0}})), "OK");
}

TEST_F(InterleavingTest, PinnedSnapshotOfALostCoordinatorIsReleasedAfterTheGracePeriod) {
  RecordedTransaction& report = cluster_.Begin(0);
  UpdateRepeatedly(1, kRow0, 70);
  coordinator_.Pause();
  simulation_.RunFor(seconds(80));
  coordinator_.Resume();
  UpdateRepeatedly(1, kRow0, 20);
  EXPECT_TRUE(IsSnapshotLapsed(cluster_.Run(0, report.Execute({{kRead, kRow0}}))));
}

TEST_F(InterleavingTest, DeposedDataPrimaryServesNoStaleRead) {
  // The old primary keeps its link from coordinator 0, and cannot notice the election.
  SimulatedNode& old_primary = GetPrimary(0);
  EXPECT_EQ(Run(0, cluster_.Begin(0).Execute({{kRead, kRow0}})), "OK");
  old_primary.Pause();
  for (SimulatedNode& node : simulation_.GetNodes()) {
    if (&node != &coordinator_) simulation_.Partition(old_primary, node);
  }
  simulation_.RunFor(milliseconds(1700));
  ASSERT_EQ(Run(1, BeginTransfer(1).Commit()), "OK");
  old_primary.Resume();
  EXPECT_EQ(Run(0, cluster_.Begin(0).Execute({{kRead, kRow0}})), "OK");
}

TEST_F(InterleavingTest, DataPrimaryServesOnlyTheTermThatTheRouteNames) {
  struct Handler final : LinkHandler {
    void HandleMessage(std::string_view /*message*/) override { is_served = true; }
    void HandleClose(const Status& /*reason*/) override { is_served = false; }
    std::optional<bool> is_served;
  };
  for (const Term term : {0, 1, 2}) {
    Handler handler;
    const std::unique_ptr<Link> link = coordinator_.GetEnvironment().network.Connect(
        GetPrimary(0).GetId(), Service::kData, handler);
    link->Send(data_protocol::Request(data_protocol::Open{term}));
    simulation_.RunFor(kStepTime);
    EXPECT_EQ(handler.is_served, term == 1) << "term " << term;
  }
}

TEST_F(InterleavingTest, DeposedManagerPrimaryIssuesNoSnapshot) {
  manager_.Pause();
  coordinator_.Pause();
  for (SimulatedNode& node : simulation_.GetNodes()) {
    if (&node != &coordinator_) simulation_.Partition(manager_, node);
  }
  ASSERT_EQ(Run(1, BeginTransfer(1).Commit()), "OK");
  manager_.Resume();
  coordinator_.Resume();
  EXPECT_EQ(Run(0, cluster_.Begin(0).Execute({{kRead, kRow0}})), "OK");
}

class EarlyPrepareTest : public InterleavingTest {
 protected:
  // Teaches coordinator 0 that the requests of BeginTransfer() are the last ones.
  EarlyPrepareTest() {
    for (int count = 0; count < 3; ++count) EXPECT_EQ(Run(0, BeginTransfer(0).Commit()), "OK");
    simulation_.RunFor(seconds(1));
  }

  size_t CountPreparedTransactions(GroupId group) {
    auto task = cluster_.GetCoordinator(1).GetClient().service.GetGroupActivity(group);
    task.Start();
    simulation_.RunFor(kStepTime);
    return task.TakeResult()->prepared_transactions.size();
  }
};

TEST_F(EarlyPrepareTest, CommitNeedsNoFurtherRequestToTheGroups) {
  RecordedTransaction& transaction = BeginTransfer(0);
  simulation_.RunFor(kStepTime);
  for (const GroupId group : {0, 1}) simulation_.Block(coordinator_, GetPrimary(group));
  const Future commit = Start(0, transaction.Commit());
  ASSERT_TRUE(commit->has_value());
  EXPECT_EQ(Await(commit), "OK");
}

TEST_F(EarlyPrepareTest, LaterWritesSurviveAFailover) {
  RecordedTransaction& transaction = BeginTransfer(0);
  ASSERT_EQ(Run(0, transaction.Execute({{kAdd, kRow0, 2}, {kAdd, {0, 1}, -2}})), "OK");
  HandleNextCommit([&] { GetPrimary(0).Kill(); });
  EXPECT_EQ(Run(0, transaction.Commit()), "OK");
}

TEST_F(EarlyPrepareTest, RolledBackWritesStayInvisibleAfterAFailover) {
  RecordedTransaction& transaction = cluster_.Begin(0);
  const RecordedTransaction::Savepoint savepoint = transaction.CreateSavepoint();
  ASSERT_EQ(Run(0, transaction.Execute({{kAdd, kRow0, 5}, {kAdd, kRow1, -5}})), "OK");
  ASSERT_EQ(CountPreparedTransactions(0), 1);
  ASSERT_TRUE(transaction.RollBackTo(savepoint).IsOk());
  HandleNextCommit([&] { GetPrimary(0).Kill(); });
  ASSERT_EQ(Run(0, transaction.Commit()), "OK");
  EXPECT_EQ(Run(1, RunReport(cluster_.GetCoordinator(1).GetClient(), 2, {})), "OK");
}

TEST_F(EarlyPrepareTest, IdleTransactionWithdrawsAndCanStillCommit) {
  RecordedTransaction& transaction = BeginTransfer(0);
  ASSERT_EQ(CountPreparedTransactions(0), 1);
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(CountPreparedTransactions(0), 0);
  EXPECT_EQ(Run(0, transaction.Commit()), "OK");
}

TEST_F(EarlyPrepareTest, IdleTransactionDoesNotStayPreparedOnANewPrimary) {
  RecordedTransaction& transaction = BeginTransfer(0);
  ASSERT_EQ(CountPreparedTransactions(0), 1);
  GetPrimary(0).Kill();
  simulation_.RunFor(seconds(2));
  EXPECT_EQ(CountPreparedTransactions(0), 0);
  EXPECT_EQ(Run(0, transaction.Commit()), "40001");
}

class ProvisionalSnapshotTest : public InterleavingTest {
 protected:
  // The row is locked under a provisional snapshot, whose confirmation cannot arrive yet.
  ProvisionalSnapshotTest() {
    for (int begin_count = 0; begin_count < 300; ++begin_count) {
      cluster_.Begin(0).GetTransaction().Abort();
      simulation_.RunFor(milliseconds(2));
    }
    simulation_.Block(manager_, coordinator_);
    begin_ = Start(0, transaction_.BeginProvisionally({{kLockShared, kRow0}}));
  }

  RecordedTransaction& transaction_ = cluster_.GetCoordinator(0).CreateTransaction();
  Future begin_;
};

TEST_F(ProvisionalSnapshotTest, ResultOfAnEarlierPrimaryIsNotUsed) {
  GetPrimary(0).Kill();
  ASSERT_EQ(Run(1, BeginTransfer(1).Commit()), "OK");
  simulation_.HealNetwork();
  EXPECT_EQ(Await(begin_), "40001");
  transaction_.GetTransaction().Abort();
}

TEST_F(ProvisionalSnapshotTest, LockOutlastsItsLink) {
  simulation_.GetNetwork().BreakLinksBetween(coordinator_.GetHost(), GetPrimary(0).GetHost());
  const Future write = Start(1, cluster_.Begin(1).Execute({{kAdd, kRow0}}));
  EXPECT_FALSE(write->has_value());
  simulation_.HealNetwork();
  EXPECT_EQ(Await(begin_), "40001");
  transaction_.GetTransaction().Abort();
  EXPECT_EQ(Await(write), "OK");
}

TEST_F(InterleavingTest, TransactionInFlightSurvivesAManagerFailover) {
  RecordedTransaction& transaction = BeginTransfer(0);
  manager_.LosePower();
  simulation_.RunFor(seconds(8));
  EXPECT_EQ(Run(0, transaction.Commit()), "OK");
}

}  // namespace
}  // namespace snapshard::simulation
