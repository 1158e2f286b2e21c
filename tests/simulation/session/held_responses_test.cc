#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

class HeldResponsesTest : public testing::Test {
 protected:
  HeldResponsesTest() {
    RunSuccessfully(*client_,
                    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                    "INSERT INTO accounts VALUES (1, 100), (2, 100)");
    for (int index = 0; index < 3; ++index) RunSuccessfully(*client_, transfer_);
    cluster_.simulation.RunFor(100ms);
    cluster_.simulation.GetNetwork().SetObserver([this](const ObservedMessage& message) {
      if (message.service != Service::kData || message.sender.role != NodeRole::kData) return;
      if (holds_alternative<data_protocol::Response>(*Decode<data_protocol::Reply>(message.bytes)))
        response_times_.push_back(cluster_.simulation.GetTime());
    });
  }

  const std::string transfer_ = FormatAddition(1, -1) + ";" + FormatAddition(2, 1);
  std::vector<Duration> response_times_;
  SqlCluster cluster_{{.simulation = {.group_count = 1, .host_count = 9}, .coordinator_count = 3}};
  std::unique_ptr<SqlClient> client_ = cluster_.LogIn();
};

TEST_F(HeldResponsesTest, EarlierResponseLeavesWithTheVote) {
  RunSuccessfully(*client_, transfer_);
  ASSERT_THAT(response_times_, testing::SizeIs(2));
  EXPECT_EQ(response_times_[0], response_times_[1]);
}

TEST_F(HeldResponsesTest, ResponseDoesNotWaitForALock) {
  const auto holder = cluster_.LogIn(GetCoordinatorId(1));
  holder->RunQuery("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE");
  cluster_.simulation.RunFor(100ms);
  response_times_.clear();
  client_->SendQuery(transfer_);
  cluster_.simulation.RunFor(100ms);
  EXPECT_THAT(response_times_, testing::SizeIs(1));
  RunSuccessfully(*holder, "ROLLBACK");
  EXPECT_THAT(client_->AwaitReplies(), testing::Not(testing::HasSubstr("error")));
}

}  // namespace
}  // namespace snapshard::simulation
