// The transfer that an interactive client repeats after a 40001 on one row.

#include <gtest/gtest.h>

#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using pgwire::MessageWriter;

// The transfer updates account 1 and then account 2. The parameter is the one that has conflicted.
class ClientRetryTest : public ContentionFixture, public testing::WithParamInterface<int> {
 protected:
  ClientRetryTest() {
    RunSuccessfully(*client_, "PREPARE debit AS " + FormatAddition(1, -5));
    PrefetchIds();
    StartQuery(*other_client_, "BEGIN;" + FormatAddition(GetParam(), 1));
    other_client_->AwaitReplies();
    StartTransfer();
    if (GetParam() == 2) {
      client_->AwaitReplies();
      client_->SendQuery(FormatAddition(2, 5));
    }
    simulation_.RunFor(kStepTime);
    RunSuccessfully(*other_client_, "COMMIT");
    EXPECT_EQ(client_->AwaitReplies(), "error 40001;Z;");
    RunSuccessfully(*client_, "ROLLBACK");
    simulation_.RunFor(kStepTime);
  }

  void StartTransfer() {
    RunSuccessfully(*client_, "BEGIN");
    std::string bytes;
    MessageWriter(bytes, pgwire::frontend::kBind)
        .WriteString("")
        .WriteString("debit")
        .WriteInteger<uint16_t>(0)
        .WriteInteger<uint16_t>(0)
        .WriteInteger<uint16_t>(0);
    MessageWriter(bytes, pgwire::frontend::kExecute).WriteString("").WriteInteger<int32_t>(0);
    std::ignore = MessageWriter(bytes, pgwire::frontend::kSync);
    client_->Send(bytes);
  }

  // `other_count` transactions have added 1 to the contended account.
  void ExpectCommit(int other_count) {
    EXPECT_EQ(client_->AwaitReplies(),
              fmt::format("{};UPDATE 1;Z;", GetParam() == 1 ? 95 + other_count : 95));
    RunSuccessfully(*client_, FormatAddition(2, 5));
    EXPECT_EQ(client_->RunQuery("COMMIT"), "COMMIT;Z;");
    EXPECT_EQ(GetCounterValue(kCounterName), initial_count_ + 1);
  }

  static constexpr std::string_view kCounterName = "coordinator_provisional_client_retries_total";
  SimulatedNode& coordinator_ = cluster_.GetNode(GetCoordinatorId(0));
  const uint64_t initial_count_ = GetCounterValue(kCounterName);
};

TEST_P(ClientRetryTest, FirstStatementTakesOneRoundTrip) {
  constexpr Duration kRoundTrip = 10ms;
  // The cached snapshot then has the other commit.
  RunSuccessfully(*cluster_.LogIn(GetCoordinatorId(0)), "SELECT 1");
  coordinator_.GetHost().extra_delay = kRoundTrip;
  const Duration start_time = simulation_.GetTime();
  StartTransfer();
  EXPECT_TRUE(client_->AwaitReplies().ends_with("UPDATE 1;Z;"));
  EXPECT_LT(simulation_.GetTime() - start_time, 2 * kRoundTrip);
}

TEST_P(ClientRetryTest, ReservesTheFreeRow) {
  StartTransfer();
  simulation_.RunFor(kStepTime);
  StartQuery(*other_client_, FormatAddition(GetParam(), 1));
  EXPECT_EQ(other_client_->TakeReplies(), "");
  ExpectCommit(/*other_count=*/1);
}

TEST_P(ClientRetryTest, QueuesForAHeldRowWithoutOtherLocks) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(GetParam(), 1));
  StartTransfer();
  simulation_.RunFor(kStepTime);
  RunSuccessfully(*other_client_, "SELECT FROM accounts WHERE id = 1 FOR UPDATE NOWAIT; COMMIT");
  ExpectCommit(/*other_count=*/2);
}

TEST_P(ClientRetryTest, SnapshotSeesAHolderThatHasPrecededADelayedReservation) {
  SimulatedNode* primary = nullptr;
  data_message_observer_ = [&](const ObservedMessage& message) {
    if (message.receiver.role == NodeRole::kData && message.sender == GetCoordinatorId(1))
      primary = &cluster_.GetNode(message.receiver);
  };
  RunSuccessfully(*other_client_, fmt::format("SELECT FROM accounts WHERE id = {}", GetParam()));
  simulation_.Block(coordinator_, *primary);
  StartTransfer();
  simulation_.RunFor(kStepTime);
  RunSuccessfully(*other_client_, FormatAddition(GetParam(), 1));
  simulation_.RunFor(kStepTime);
  coordinator_.GetHost().blocked_receivers.clear();
  ExpectCommit(/*other_count=*/2);
}

INSTANTIATE_TEST_SUITE_P(BothAccounts, ClientRetryTest, testing::Values(1, 2));

}  // namespace
}  // namespace snapshard::simulation
