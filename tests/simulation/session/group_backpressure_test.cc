// A group that is slow or out delays only the transactions that need it. Times are simulated.

#include <gmock/gmock.h>

#include <set>

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

// More than the window of an idle link holds, and than a coordinator has for all groups.
constexpr int kWaiterCount = 1200;
constexpr std::string_view kFirstRead = "SELECT balance FROM accounts WHERE id = 1";
constexpr std::string_view kSecondRead = "SELECT balance FROM accounts WHERE id = 2";
constexpr std::string_view kBalance = "100;SELECT 1;Z;";

class GroupBackpressureTest : public ContentionFixture {
 protected:
  GroupBackpressureTest() {
    while (waiters_.size() < kWaiterCount) waiters_.push_back(cluster_.LogIn());
  }

  void StartWaiters(std::string_view query) {
    for (const auto& waiter : waiters_) waiter->SendQuery(query);
    simulation_.RunFor(2 * kStepTime);
  }

  void ExpectWaitersToSucceed() {
    for (const auto& waiter : waiters_)
      ASSERT_THAT(waiter->AwaitReplies(), AllOf(EndsWith("Z;"), Not(HasSubstr("error"))));
  }

  void StopFirstGroup() {
    NodeId member = primary_.GetId();
    for (member.index = 0; member.index < kMemberCount; ++member.index)
      cluster_.GetNode(member).Kill();
  }

  SimulatedNode& primary_ = FindPrimaryOfAccount(1);
  std::vector<std::unique_ptr<SqlClient>> waiters_;
};

TEST_F(GroupBackpressureTest, TransactionsWaitForASlowGroupWithoutLocksAndDelayNoOthers) {
  const auto transfer_client = cluster_.LogIn();
  primary_.Pause();
  StartWaiters(kFirstRead);
  StartQuery(*transfer_client,
             "UPDATE accounts SET balance = balance - 1 WHERE id = 1;"
             "UPDATE accounts SET balance = balance + 1 WHERE id = 2");
  StartQuery(*client_, "SELECT balance FROM accounts WHERE id = 2 FOR UPDATE");
  EXPECT_EQ(client_->TakeReplies(), kBalance);
  primary_.Resume();
  ExpectWaitersToSucceed();
  EXPECT_EQ(transfer_client->AwaitReplies(), "UPDATE 1;UPDATE 1;Z;");
}

TEST_F(GroupBackpressureTest, ATransactionWithALockPassesTheQueue) {
  RunSuccessfully(*client_, "BEGIN;" + FormatAddition(2, 1));
  primary_.Pause();
  StartWaiters(kFirstRead);
  StartQuery(*client_, FormatAddition(1, -1));
  response_count_ = 0;
  primary_.Resume();
  EXPECT_EQ(client_->AwaitReplies(), "99;UPDATE 1;Z;");
  EXPECT_LT(response_count_, kWaiterCount / 2);
}

TEST_F(GroupBackpressureTest, LockWaitsDoNotFillTheWindow) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartWaiters("BEGIN ISOLATION LEVEL READ COMMITTED;" + FormatAddition(1, 1));
  StartQuery(*client_, kFirstRead);
  EXPECT_EQ(client_->TakeReplies(), kBalance);
}

TEST_F(GroupBackpressureTest, WaitersSurviveAFailover) {
  primary_.Pause();
  StartWaiters(kFirstRead);
  primary_.Kill();
  ExpectWaitersToSucceed();
}

TEST_F(GroupBackpressureTest, ANewPrimaryGetsTheWritesThatWaitedForItThroughTheWindow) {
  NodeId group = primary_.GetId();
  StopFirstGroup();
  simulation_.RunFor(kStepTime);
  for (int index = 0; index < kWaiterCount; ++index) {
    // The second statement must not overtake the first.
    waiters_[index]->SendQuery(
        fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id = 1; {}", kFirstRead));
  }
  simulation_.RunFor(2 * kStepTime);
  int request_count = 0;
  simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    if (message.service != Service::kData || message.sender.role != NodeRole::kCoordinator ||
        message.receiver.group != group.group)
      return;
    // The new primary stops as soon as the first requests follow the Open.
    if (++request_count == 10)
      simulation_.Schedule({}, [&, id = message.receiver] { cluster_.GetNode(id).Pause(); });
  });
  for (SimulatedNode& node : simulation_.GetNodes()) CHECK_OK(node.Start());
  ASSERT_TRUE(simulation_.RunUntil([&] { return request_count >= 10; }, 5s));
  simulation_.RunFor(200ms);
  EXPECT_LT(request_count, kWaiterCount / 2);
  simulation_.GetNetwork().SetObserver({});
  for (group.index = 0; group.index < kMemberCount; ++group.index) cluster_.GetNode(group).Resume();
  std::set<std::string> replies;
  for (const auto& waiter : waiters_) replies.insert(waiter->AwaitReplies());
  EXPECT_EQ(replies.size(), kWaiterCount);
  EXPECT_THAT(replies, Not(testing::Contains(HasSubstr("error"))));
  EXPECT_EQ(client_->RunQuery(kFirstRead), fmt::format("{};SELECT 1;Z;", 100 + kWaiterCount));
}

TEST_F(GroupBackpressureTest, AWaiterCanTimeOut) {
  RunSuccessfully(*client_, "SET statement_timeout = 100");
  primary_.Pause();
  StartWaiters(kFirstRead);
  EXPECT_EQ(client_->RunQuery("UPDATE accounts SET balance = balance + 1"), "error 57014;Z;");
  primary_.Resume();
  ExpectWaitersToSucceed();
  EXPECT_EQ(client_->RunQuery("SELECT sum(balance) FROM accounts"), "200;SELECT 1;Z;");
}

TEST_F(GroupBackpressureTest, OnlyLongTransactionsWaitForAGroupThatHasBeenOutFor10Seconds) {
  SqlClient& report = *waiters_.front();
  RunSuccessfully(report, fmt::format("BEGIN READ ONLY; {}", kSecondRead));
  simulation_.RunFor(2s);
  StopFirstGroup();
  client_->SendQuery(kFirstRead);
  simulation_.RunFor(9500ms);
  EXPECT_EQ(client_->TakeReplies(), "");
  simulation_.RunFor(1s);
  EXPECT_EQ(client_->TakeReplies(), "error 57P03;Z;");
  for (const std::string& query : {std::string(kFirstRead), FormatAddition(1, 1)}) {
    StartQuery(*client_, query);
    EXPECT_EQ(client_->TakeReplies(), "error 57P03;Z;");
  }
  EXPECT_EQ(client_->RunQuery(kSecondRead), kBalance);

  report.SendQuery(kFirstRead);
  simulation_.RunFor(25s);
  for (SimulatedNode& node : simulation_.GetNodes()) CHECK_OK(node.Start());
  EXPECT_EQ(report.AwaitReplies(), kBalance);
  EXPECT_EQ(client_->RunQuery(kFirstRead), kBalance);
}

}  // namespace
}  // namespace snapshard::simulation
