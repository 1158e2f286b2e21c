// NOWAIT and SKIP LOCKED ignore the locks of every commit that was acknowledged before the client
// asked for the rows.

#include "pgwire/message_writer.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using pgwire::MessageWriter;

// The parameters are the isolation level and the wait policy.
class NonWaitingLockTest
    : public ContentionFixture,
      public testing::WithParamInterface<std::tuple<std::string, std::string>> {
 protected:
  NonWaitingLockTest() {
    RunSuccessfully(
        *client_, fmt::format("SET default_transaction_isolation = '{}'", std::get<0>(GetParam())));
    PrefetchIds();
    RunSuccessfully(*other_client_, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
  }

  // Sends one message for each of `types`, for an unnamed statement and portal of `query_`.
  void SendMessages(std::string_view types) {
    std::string bytes;
    for (const char type : types) {
      MessageWriter writer(bytes, type);
      if (type == 'P') writer.WriteString("").WriteString(query_).WriteInteger<int16_t>(0);
      if (type == 'D') writer.WriteString("S");
      if (type == 'B')
        writer.WriteString("").WriteString("").WriteInteger<int32_t>(0).WriteInteger<int16_t>(0);
      if (type == 'E') writer.WriteString("").WriteInteger<int32_t>(0);
    }
    client_->Send(bytes);
    simulation_.RunFor(kStepTime);
  }

  // Neither the row's primary nor the client's coordinator learns of the commit.
  void CommitHolder() {
    SimulatedNode& manager = cluster_.GetNode(GetManagerId(0));
    SimulatedNode& coordinator = cluster_.GetNode(GetCoordinatorId(1));
    simulation_.Block(coordinator, manager);
    StartQuery(*other_client_, "COMMIT");
    simulation_.HealNetwork();
    simulation_.Block(coordinator, primary_);
    simulation_.Block(manager, cluster_.GetNode(GetCoordinatorId(0)));
    EXPECT_EQ(other_client_->AwaitReplies(), "COMMIT;Z;");
  }

  // The primary still lacks the decision.
  std::string AwaitReplies() {
    simulation_.HealNetwork();
    simulation_.Block(cluster_.GetNode(GetCoordinatorId(1)), primary_);
    return client_->AwaitReplies();
  }

  SimulatedNode& primary_ = FindPrimaryOfAccount(1);
  const std::string query_ =
      "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE " + std::get<1>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(AllModes, NonWaitingLockTest,
                         testing::Combine(testing::Values("repeatable read", "read committed"),
                                          testing::Values("NOWAIT", "SKIP LOCKED")));

TEST_P(NonWaitingLockTest, AutocommitStatement) {
  CommitHolder();
  StartQuery(*client_, query_);
  EXPECT_EQ(AwaitReplies(), "100;SELECT 1;Z;");
}

TEST_P(NonWaitingLockTest, FirstStatementOfABlock) {
  RunSuccessfully(*client_, "BEGIN");
  CommitHolder();
  StartQuery(*client_, query_);
  EXPECT_EQ(AwaitReplies(), "100;SELECT 1;Z;");
}

TEST_P(NonWaitingLockTest, LaterStatementOfABlock) {
  RunSuccessfully(*client_, "BEGIN;" + FormatAddition(2, 1));
  CommitHolder();
  StartQuery(*client_, query_);
  EXPECT_EQ(AwaitReplies(), "100;SELECT 1;Z;");
}

TEST_P(NonWaitingLockTest, PortalThatWasBoundBeforeTheCommit) {
  SendMessages("PDBH");
  CommitHolder();
  SendMessages("ES");
  EXPECT_EQ(AwaitReplies(), "100;SELECT 1;Z;");
}

TEST_P(NonWaitingLockTest, PortalThatWasBoundInABlockBeforeTheCommit) {
  RunSuccessfully(*client_, "BEGIN");
  SendMessages("PDBH");
  CommitHolder();
  SendMessages("ES");
  EXPECT_EQ(AwaitReplies(), "100;SELECT 1;Z;");
}

TEST_P(NonWaitingLockTest, CursorThatWasDeclaredBeforeTheCommit) {
  // At READ COMMITTED, DECLARE itself takes the locks.
  RunSuccessfully(*client_,
                  "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE jobs CURSOR FOR " + query_);
  CommitHolder();
  StartQuery(*client_, "FETCH jobs");
  EXPECT_EQ(AwaitReplies(), "100;FETCH 1;Z;");
}

}  // namespace
}  // namespace snapshard::simulation
