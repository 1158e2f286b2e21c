// READ COMMITTED statements that take a row over from a transaction whose commit is in progress.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kBegin = "BEGIN ISOLATION LEVEL READ COMMITTED";
constexpr std::string_view kUpdated = "UPDATE 1;Z;";
constexpr std::string_view kLock = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";

std::string FormatIncrement(int amount, int account_id = 1) {
  return fmt::format("UPDATE accounts SET balance = balance + {} WHERE id = {}", amount,
                     account_id);
}

// The parameter says whether the head, which is the first holder, commits.
class LockHandoverTest : public ContentionFixture, public testing::WithParamInterface<bool> {
 protected:
  LockHandoverTest() { RunSuccessfully(*client_, "CREATE TABLE entries (id int PRIMARY KEY)"); }

  std::unique_ptr<SqlClient> BeginTransaction() {
    auto client = cluster_.LogIn();
    RunSuccessfully(*client, kBegin);
    return client;
  }

  // `query` waits for account 1, so the head hands its locks over. Its commit is held back.
  void StartHead(std::string_view query) {
    const auto holder = cluster_.LogIn();
    RunSuccessfully(*holder, "BEGIN;" + FormatIncrement(0));
    RunSuccessfully(*other_client_, fmt::format("{}; INSERT INTO entries VALUES (2)", kBegin));
    StartQuery(*other_client_, query);
    RunSuccessfully(*holder, "ROLLBACK");
    EXPECT_EQ(other_client_->AwaitReplies().find("error"), std::string::npos);
    for (uint16_t index = 0; index < kMemberCount; ++index)
      simulation_.Block(head_coordinator_, cluster_.GetNode(GetManagerId(index)));
    StartQuery(*other_client_, "COMMIT");
  }

  void EndHead() {
    if (!GetParam()) head_coordinator_.Kill();
    simulation_.HealNetwork();
    if (GetParam()) {
      EXPECT_EQ(other_client_->AwaitReplies(), "COMMIT;Z;");
    } else {
      CHECK_OK(head_coordinator_.Start());  // The new process ends the old one's manager session.
    }
  }

  // Returns the replies that arrive without a wait for the head.
  std::string TryQuery(SqlClient& client, std::string_view query) {
    StartQuery(client, query);
    return client.TakeReplies();
  }

  void ExpectBalance(int after_commit, int after_abort, int account_id = 1) {
    EXPECT_EQ(
        client_->RunQuery(fmt::format("SELECT balance FROM accounts WHERE id = {}", account_id)),
        fmt::format("{};SELECT 1;Z;", GetParam() ? after_commit : after_abort));
  }

  void ExpectWaitForHead(SqlClient& client, std::string_view query, std::string_view after_commit,
                         std::string_view after_abort) {
    EXPECT_EQ(TryQuery(client, query), "");
    EndHead();
    EXPECT_EQ(client.AwaitReplies(), GetParam() ? after_commit : after_abort);
  }

  // Returns a transaction that has added `amount` to an account that the head still holds.
  std::unique_ptr<SqlClient> StartSuccessor(int amount, int account_id = 1) {
    auto client = BeginTransaction();
    EXPECT_EQ(TryQuery(*client, FormatIncrement(amount, account_id)), kUpdated);
    return client;
  }

  // Returns the ID of a new account on the group of account 1.
  int InsertNeighbor() {
    const SimulatedNode& primary = FindPrimaryOfAccount(1);
    int account_id = 3;
    while (&FindPrimaryOfAccount(account_id) != &primary) ++account_id;
    RunSuccessfully(*client_, fmt::format("INSERT INTO accounts VALUES ({}, 100)", account_id));
    return account_id;
  }

  SimulatedNode& head_coordinator_ = cluster_.GetNode(GetCoordinatorId(1));
};

INSTANTIATE_TEST_SUITE_P(, LockHandoverTest, testing::Bool());

TEST_P(LockHandoverTest, SuccessorsCommitAfterEitherOutcome) {
  SimulatedNode& primary = FindPrimaryOfAccount(1);
  StartHead(FormatIncrement(-60));
  std::vector<std::unique_ptr<SqlClient>> successors;
  for (const int amount : {1, 2, 4})
    EXPECT_EQ(TryQuery(*successors.emplace_back(StartSuccessor(amount)), "COMMIT"), "");
  const auto last = BeginTransaction();
  EXPECT_EQ(TryQuery(*last, "UPDATE accounts SET balance = balance * 10 WHERE id = 1"), kUpdated);
  EndHead();
  for (const auto& successor : successors) EXPECT_EQ(successor->AwaitReplies(), "COMMIT;Z;");
  RunSuccessfully(*last, "COMMIT");
  ExpectBalance(470, 1070);
  primary.Kill();
  ExpectBalance(470, 1070);
}

TEST_P(LockHandoverTest, CheckThatFailsAfterTheCommitWaits) {
  StartHead(FormatIncrement(-60));
  ExpectWaitForHead(*BeginTransaction(), FormatIncrement(-60), "error 23514;Z;", kUpdated);
}

TEST_P(LockHandoverTest, CheckThatFailsAfterOneOfTwoCommitsWaits) {
  StartHead(FormatIncrement(60));
  const auto successor = StartSuccessor(-60);
  StartQuery(*successor, "COMMIT");
  ExpectWaitForHead(*BeginTransaction(), FormatIncrement(-60), kUpdated, "error 23514;Z;");
}

TEST_P(LockHandoverTest, ReturnedBalanceWaits) {
  StartHead(FormatIncrement(-60));
  ExpectWaitForHead(*BeginTransaction(), FormatAddition(1, 1), "41;UPDATE 1;Z;", "101;UPDATE 1;Z;");
}

TEST_P(LockHandoverTest, UpdateOfADeletedRowWaits) {
  StartHead("DELETE FROM accounts WHERE id = 1");
  ExpectWaitForHead(*BeginTransaction(), FormatIncrement(1), "UPDATE 0;Z;", kUpdated);
}

TEST_P(LockHandoverTest, UpdateOfAnIndexedColumnWaits) {
  RunSuccessfully(*client_, "CREATE INDEX ON accounts (balance)");
  StartHead(FormatIncrement(-60));
  ExpectWaitForHead(*BeginTransaction(), FormatIncrement(1), kUpdated, kUpdated);
}

TEST_P(LockHandoverTest, HeadWithDdlKeepsItsLocks) {
  StartHead(FormatIncrement(-60) + "; CREATE SEQUENCE numbers");
  ExpectWaitForHead(*BeginTransaction(), FormatIncrement(1), kUpdated, kUpdated);
}

TEST_P(LockHandoverTest, HeadWithAnAdvisoryLockKeepsItsLocks) {
  StartHead(FormatIncrement(-60) + "; SELECT pg_advisory_xact_lock(1)");
  ExpectWaitForHead(*BeginTransaction(), FormatIncrement(1), kUpdated, kUpdated);
}

TEST_P(LockHandoverTest, LockedReadOfTheOwnWriteWaits) {
  StartHead(FormatIncrement(-60));
  ExpectWaitForHead(*StartSuccessor(1), kLock, "41;SELECT 1;Z;", "101;SELECT 1;Z;");
}

// After an abort, the coordinator learns the outcome before the group does.
TEST_P(LockHandoverTest, PointReadOfTheOwnWriteWaits) {
  StartHead(FormatIncrement(-60));
  ExpectWaitForHead(*StartSuccessor(1), "SELECT balance FROM accounts WHERE id = 1",
                    "41;SELECT 1;Z;", "101;SELECT 1;Z;");
}

TEST_P(LockHandoverTest, ScanOfTheOwnWriteWaits) {
  StartHead(FormatIncrement(-60));
  ExpectWaitForHead(*StartSuccessor(1), "SELECT sum(balance) FROM accounts", "141;SELECT 1;Z;",
                    "201;SELECT 1;Z;");
}

TEST_P(LockHandoverTest, OtherSessionSeesTheHeadAfterALockingRead) {
  StartHead(kLock);
  const auto client = BeginTransaction();
  ExpectWaitForHead(*client, kLock, "100;SELECT 1;Z;", "100;SELECT 1;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT count(*) FROM entries"),
            GetParam() ? "1;SELECT 1;Z;" : "0;SELECT 1;Z;");
}

TEST_P(LockHandoverTest, LockingReadInTheModeOfAnUpdateWaits) {
  StartHead(kLock);
  ExpectWaitForHead(*BeginTransaction(), "SELECT 1 FROM accounts WHERE id = 1 FOR NO KEY UPDATE",
                    "1;SELECT 1;Z;", "1;SELECT 1;Z;");
}

TEST_P(LockHandoverTest, LockingReadAfterAnUpdateWaitsForAHeadWithoutAWrite) {
  StartHead(kLock);
  ExpectWaitForHead(*StartSuccessor(1), "SELECT 1 FROM accounts WHERE id = 1 FOR SHARE",
                    "1;SELECT 1;Z;", "1;SELECT 1;Z;");
}

TEST_P(LockHandoverTest, DeleteWaitsForAHeadWithoutAWrite) {
  StartHead(kLock);
  ExpectWaitForHead(*BeginTransaction(), "DELETE FROM accounts WHERE id = 1 RETURNING id",
                    "1;DELETE 1;Z;", "1;DELETE 1;Z;");
}

TEST_P(LockHandoverTest, LockingSubqueryOfAnUpdateWaits) {
  StartHead(kLock);
  ExpectWaitForHead(*BeginTransaction(),
                    fmt::format("UPDATE accounts SET balance = ({}) WHERE id = 1", kLock), kUpdated,
                    kUpdated);
}

TEST_P(LockHandoverTest, CheckAfterAnUpdateSeesTheHead) {
  StartHead(kLock);
  const auto client = StartSuccessor(1);
  EXPECT_EQ(TryQuery(*client, "INSERT INTO entries VALUES (1)"), "INSERT 0 1;Z;");
  ExpectWaitForHead(*client, "SELECT count(*) FROM entries", "2;SELECT 1;Z;", "1;SELECT 1;Z;");
}

TEST_P(LockHandoverTest, SubqueryBesideALockSeesTheHead) {
  StartHead(kLock);
  ExpectWaitForHead(*BeginTransaction(),
                    "SELECT (SELECT count(*) FROM entries) FROM accounts WHERE id = 1 FOR UPDATE",
                    "1;SELECT 1;Z;", "0;SELECT 1;Z;");
}

TEST_P(LockHandoverTest, DuplicateKeyOfTheHeadWaits) {
  StartHead(FormatIncrement(-60));
  ExpectWaitForHead(*StartSuccessor(1), "INSERT INTO entries VALUES (2)", "error 23505;Z;",
                    "INSERT 0 1;Z;");
}

TEST_P(LockHandoverTest, RollbackToASavepointDiscardsTheUncertainWrite) {
  const int neighbor_id = InsertNeighbor();
  StartHead(FormatIncrement(-60));
  const auto client = BeginTransaction();
  RunSuccessfully(*client, fmt::format("SAVEPOINT s; {}; ROLLBACK TO s", FormatIncrement(1)));
  EXPECT_EQ(TryQuery(*client, FormatIncrement(7, neighbor_id)), kUpdated);
  ExpectWaitForHead(*client, "COMMIT", "COMMIT;Z;", "COMMIT;Z;");
  ExpectBalance(40, 100);
  ExpectBalance(107, 107, neighbor_id);
}

TEST_P(LockHandoverTest, RepeatedPrepareKeepsTheOrderOfAnotherRow) {
  const int neighbor_id = InsertNeighbor();
  StartHead(FormatIncrement(-60));
  const auto second = StartSuccessor(1);
  RunSuccessfully(*second, FormatIncrement(2, neighbor_id));
  StartQuery(*second, "COMMIT");
  ExpectWaitForHead(*StartSuccessor(4, neighbor_id), "COMMIT", "COMMIT;Z;", "COMMIT;Z;");
  ExpectBalance(41, 101);
  ExpectBalance(106, 106, neighbor_id);
}

TEST_P(LockHandoverTest, TimeoutsAbortACommitThatWaits) {
  StartHead(FormatIncrement(-60));
  const auto second = StartSuccessor(1);
  RunSuccessfully(*second, "SET lock_timeout = 200");
  StartQuery(*second, "COMMIT");
  const auto third = StartSuccessor(2);
  RunSuccessfully(*third, "SET statement_timeout = 200");
  StartQuery(*third, "COMMIT");
  const auto fourth = StartSuccessor(4);
  StartQuery(*fourth, "COMMIT");
  simulation_.RunFor(250ms);
  EXPECT_EQ(second->TakeReplies(), "error 55P03;Z;");
  EXPECT_EQ(third->TakeReplies(), "error 57014;Z;");
  EndHead();
  EXPECT_EQ(fourth->AwaitReplies(), "COMMIT;Z;");
  ExpectBalance(44, 104);
}

TEST_P(LockHandoverTest, NewPrimaryDoesNotRenewAVote) {
  SimulatedNode& primary = FindPrimaryOfAccount(1);
  StartHead(FormatIncrement(-60));
  const auto client = StartSuccessor(1);
  StartQuery(*client, "COMMIT");
  primary.Kill();
  simulation_.RunFor(400ms);
  EndHead();
  EXPECT_EQ(client->AwaitReplies(), GetParam() ? "COMMIT;Z;" : "error 40001;Z;");
  ExpectBalance(41, 100);
}

TEST_P(LockHandoverTest, OlderWholeTransactionEndsTheHandovers) {
  StartHead(FormatIncrement(-60));
  EXPECT_EQ(TryQuery(*client_, FormatAddition(1, 1)), "");
  ExpectWaitForHead(*BeginTransaction(), FormatIncrement(2), kUpdated, kUpdated);
  EXPECT_EQ(client_->AwaitReplies(), GetParam() ? "41;UPDATE 1;Z;" : "101;UPDATE 1;Z;");
}

}  // namespace
}  // namespace snapshard::simulation
