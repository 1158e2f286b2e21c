// Whole transactions that take over the lock of an undecided one.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

class ChainedCommitTest : public ContentionFixture {
 protected:
  ChainedCommitTest() {
    RunSuccessfully(
        *client_,
        "CREATE TABLE entries (account_id bigint, id bigint, PRIMARY KEY (account_id, id))");
  }

  // `head_query` locks account 1 and passes it on, and its commit is held back.
  void StartHead(std::string_view head_query) {
    const auto holder = cluster_.LogIn();
    RunSuccessfully(*holder, "BEGIN;" + FormatAddition(1, 0));
    StartQuery(*other_client_, head_query);
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      simulation_.Block(head_coordinator_, cluster_.GetNode(GetManagerId(index)));
    }
    RunSuccessfully(*holder, "ROLLBACK");
    simulation_.RunFor(kStepTime);
  }

  void StartChain(std::string_view head_query, std::string_view query) {
    StartHead(head_query);
    chained_response_count_ = 0;
    StartQuery(*client_, query);
    EXPECT_GT(chained_response_count_, 0);
    EXPECT_EQ(client_->TakeReplies(), "");
  }

  // These return the replies to the second query of StartChain().
  std::string CommitHead() {
    simulation_.HealNetwork();
    EXPECT_EQ(other_client_->AwaitReplies().find("error"), std::string::npos);
    return client_->AwaitReplies();
  }
  std::string AbortHead() {
    head_coordinator_.Kill();
    simulation_.HealNetwork();
    CHECK_OK(head_coordinator_.Start());  // The new process ends the old one's manager session.
    std::string replies = client_->AwaitReplies();
    other_client_ = cluster_.LogIn(GetCoordinatorId(1));
    RunSuccessfully(*other_client_, "SELECT FROM accounts");
    return replies;
  }

  SimulatedNode& head_coordinator_ = cluster_.GetNode(GetCoordinatorId(1));
};

TEST_F(ChainedCommitTest, ResultsAndErrorsFollowTheOutcomeOfThePredecessor) {
  const std::string head_query = FormatAddition(1, -60) + "; INSERT INTO entries VALUES (1, 1)";
  const struct {
    std::string query, replies_after_commit, replies_after_abort;
  } kTestCases[] = {
      {FormatAddition(1, 1), "41;UPDATE 1;Z;", "101;UPDATE 1;Z;"},
      {FormatAddition(1, -60), "error 23514;Z;", "40;UPDATE 1;Z;"},
      {"INSERT INTO entries VALUES (1, 1)", "error 23505;Z;", "INSERT 0 1;Z;"},
      {"INSERT INTO entries VALUES (1, 1) ON CONFLICT DO NOTHING", "INSERT 0 0;Z;",
       "INSERT 0 1;Z;"},
      {"DELETE FROM accounts WHERE id = 1 AND balance = 100", "DELETE 0;Z;", "DELETE 1;Z;"},
      {"BEGIN;" + FormatAddition(1, 1) + "; ROLLBACK", "BEGIN;41;UPDATE 1;ROLLBACK;Z;",
       "BEGIN;101;UPDATE 1;ROLLBACK;Z;"},
      {"SELECT FROM accounts WHERE id = 1 FOR UPDATE; SELECT count(*) FROM entries",
       ";SELECT 1;1;SELECT 1;Z;", ";SELECT 1;0;SELECT 1;Z;"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.query);
    for (const bool is_committed : {true, false}) {
      RunSuccessfully(
          *client_,
          "DELETE FROM entries; DELETE FROM accounts; INSERT INTO accounts VALUES (1, 100)");
      StartChain(head_query, test_case.query);
      EXPECT_EQ(is_committed ? CommitHead() : AbortHead(),
                is_committed ? test_case.replies_after_commit : test_case.replies_after_abort);
    }
  }
}

TEST_F(ChainedCommitTest, ExceptionHandlerRunsOnlyAfterTheCommitOfThePredecessor) {
  RunSuccessfully(*client_,
                  "CREATE FUNCTION withdraw() RETURNS text LANGUAGE plpgsql AS $$ BEGIN "
                  "UPDATE accounts SET balance = balance - 60 WHERE id = 1; RETURN 'paid'; "
                  "EXCEPTION WHEN check_violation THEN UPDATE accounts SET balance = 0 WHERE id = "
                  "2; RETURN 'refused'; END $$");
  for (const bool is_committed : {true, false}) {
    RunSuccessfully(*client_, "UPDATE accounts SET balance = 100");
    StartChain(FormatAddition(1, -60), "SELECT withdraw()");
    RunSuccessfully(*cluster_.LogIn(), "SELECT FROM accounts WHERE id = 2 FOR UPDATE NOWAIT");
    EXPECT_EQ(is_committed ? CommitHead() : AbortHead(),
              is_committed ? "refused;SELECT 1;Z;" : "paid;SELECT 1;Z;");
  }
}

TEST_F(ChainedCommitTest, LockTimeoutEndsTheWaitForAPredecessor) {
  RunSuccessfully(*client_, "SET lock_timeout = 100");
  for (const int amount :
       {1, -1000}) {  // The first waits in its commit, the second before its error.
    RunSuccessfully(*client_, "UPDATE accounts SET balance = 100");
    StartChain(FormatAddition(1, -60), FormatAddition(1, amount));
    simulation_.RunFor(120ms);
    ASSERT_EQ(client_->TakeReplies(), "error 55P03;Z;") << amount;
    simulation_.HealNetwork();
    EXPECT_EQ(other_client_->AwaitReplies(), "40;UPDATE 1;Z;");
    EXPECT_EQ(client_->RunQuery(FormatAddition(1, 0)), "40;UPDATE 1;Z;");
  }
}

TEST_F(ChainedCommitTest, ReadSeesTheEntryOfAPredecessorThatOnlyLockedTheRow) {
  constexpr std::string_view kLock = "SELECT FROM accounts WHERE id = 1 FOR UPDATE";
  StartChain(fmt::format("{}; INSERT INTO entries VALUES (1, 1)", kLock),
             fmt::format("{}; SELECT count(*) FROM entries", kLock));
  EXPECT_EQ(CommitHead(), ";SELECT 1;1;SELECT 1;Z;");
}

// A transaction adds 1 to an uncontended account, follows the head on account 1, and does not
// commit.
class UncommittedChainMemberTest : public ChainedCommitTest {
 protected:
  UncommittedChainMemberTest() {
    while (&FindPrimaryOfAccount(uncontended_id_) != &primary_) ++uncontended_id_;
    RunSuccessfully(*client_,
                    fmt::format("INSERT INTO accounts VALUES ({}, 100)", uncontended_id_));
  }

  void StartMember(std::string_view prefix, std::string_view suffix) {
    StartChain(FormatAddition(1, -60),
               fmt::format("{} {}; {}", prefix, FormatAddition(uncontended_id_, 1), suffix));
  }

  // Tries to commit an update of `account_id` before the head. Returns the member's replies, which
  // must not miss that update if it has succeeded.
  std::string UpdateAndCommitHead(int account_id) {
    const auto writer = cluster_.LogIn();
    writer->SendQuery(FormatAddition(account_id, 1000));
    simulation_.RunFor(200ms);
    is_update_before_head_ = writer->TakeReplies() == "1100;UPDATE 1;Z;";
    simulation_.HealNetwork();
    return client_->AwaitReplies();
  }

  SimulatedNode& primary_ = FindPrimaryOfAccount(1);
  int uncontended_id_ = 3;
  bool is_update_before_head_ = false;
};

TEST_F(UncommittedChainMemberTest, KeepsItsLocksAfterAFailure) {
  StartMember("", FormatAddition(1, -60));
  EXPECT_EQ(UpdateAndCommitHead(uncontended_id_), "101;UPDATE 1;error 23514;Z;");
  EXPECT_FALSE(is_update_before_head_);
}

TEST_F(UncommittedChainMemberTest, KeepsItsLocksAfterAFailureOnAnotherGroup) {
  // Without a final request it is not ordered, and gets no dry run.
  StartMember("", FormatAddition(1, 1) + ";" + FormatAddition(2, -200) + "; SELECT 1");
  EXPECT_EQ(UpdateAndCommitHead(uncontended_id_), "101;UPDATE 1;41;UPDATE 1;error 23514;Z;");
  EXPECT_FALSE(is_update_before_head_);
}

TEST_F(UncommittedChainMemberTest, RunsAgainIfAFailoverReleasesItsLocks) {
  StartMember("", FormatAddition(1, -60));
  primary_.Kill();
  EXPECT_EQ(UpdateAndCommitHead(uncontended_id_), "1101;UPDATE 1;error 23514;Z;");
  EXPECT_TRUE(is_update_before_head_);
}

TEST_F(UncommittedChainMemberTest, KeepsItsLocksWhenItsLinkCloses) {
  StartMember("", FormatAddition(1, -60));
  simulation_.GetNetwork().BreakLinks(cluster_.GetNode(GetCoordinatorId(0)).GetHost());
  EXPECT_TRUE(UpdateAndCommitHead(uncontended_id_).ends_with("error 23514;Z;"));
  EXPECT_FALSE(is_update_before_head_);
}

TEST_F(UncommittedChainMemberTest, KeepsItsLocksAtARollbackToASavepoint) {
  StartMember("BEGIN; SAVEPOINT s;", FormatAddition(1, 1) + "; ROLLBACK TO s; COMMIT");
  EXPECT_EQ(UpdateAndCommitHead(uncontended_id_),
            "BEGIN;SAVEPOINT;101;UPDATE 1;41;UPDATE 1;ROLLBACK;COMMIT;Z;");
  EXPECT_FALSE(is_update_before_head_);
}

TEST_F(UncommittedChainMemberTest, ShowsNoResultIfATimeoutReleasesItsLocks) {
  RunSuccessfully(*client_, "SET statement_timeout = 100");
  StartMember("", FormatAddition(1, -60));
  EXPECT_EQ(UpdateAndCommitHead(uncontended_id_), "error 57014;Z;");
  EXPECT_TRUE(is_update_before_head_);
}

TEST_F(ChainedCommitTest, DryRunFindsTheErrorWithoutThePredecessor) {
  StartHead(FormatAddition(1, -60));
  StartQuery(*client_,
             FormatAddition(1, 1) + ";" + FormatAddition(1, 1) + ";" + FormatAddition(2, -200));
  EXPECT_EQ(client_->TakeReplies(), "101;UPDATE 1;102;UPDATE 1;error 23514;Z;");
}

TEST_F(ChainedCommitTest, DryRunThatSucceedsDoesNotCommit) {
  RunTraffic(std::vector(8, FormatAddition(2, 0)), [&] { return chained_response_count_ >= 200; });
  // It fails only on the head's version. After its last dry run it keeps both hot rows.
  StartChain(FormatAddition(1, -60), FormatAddition(2, 60) + ";" + FormatAddition(1, -60));
  const auto writer = cluster_.LogIn();
  simulation_.RunFor(100ms);
  StartQuery(*writer, FormatAddition(2, 1000));
  EXPECT_EQ(writer->TakeReplies(), "");
  EXPECT_EQ(CommitHead(), "160;UPDATE 1;error 23514;Z;");
  EXPECT_EQ(writer->AwaitReplies(), "1100;UPDATE 1;Z;");
}

TEST_F(ChainedCommitTest, TimeoutShowsNoUndecidedValue) {
  RunSuccessfully(*client_, "SET statement_timeout = 100");
  StartChain(FormatAddition(1, -60), "BEGIN;" + FormatAddition(1, 1) + "; SELECT 1; COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "BEGIN;error 57014;Z;");
}

TEST_F(ChainedCommitTest, UnknownOutcomeShowsNoUndecidedValue) {
  StartChain(FormatAddition(1, -60), FormatAddition(1, 1));
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster_.GetNode(GetManagerId(index)).Pause();
  EXPECT_EQ(client_->AwaitReplies(), "error 08007;Z;");
}

TEST_F(ChainedCommitTest, RemovalOfAParentSeesTheChildOfItsPredecessor) {
  RunSuccessfully(*client_, "ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts");
  StartChain("INSERT INTO entries VALUES (1, 1);" + FormatAddition(1, 1),
             "DELETE FROM accounts WHERE id = 1");
  EXPECT_EQ(CommitHead(), "error 23503;Z;");
}

TEST_F(ChainedCommitTest, IndexEntryThatThePredecessorDeletedIsInsertedAgain) {
  RunSuccessfully(*client_, "CREATE INDEX ON accounts (balance)");
  StartChain(FormatAddition(1, 1), FormatAddition(1, -1));
  EXPECT_EQ(CommitHead(), "100;UPDATE 1;Z;");
  EXPECT_EQ(
      client_->RunQuery("SELECT id FROM accounts WHERE balance IN (100, 101) ORDER BY id + 0"),
      "1;2;SELECT 2;Z;");
}

TEST_F(ChainedCommitTest, WaitBehindAStalledPredecessorEndsAtTheLockTimeout) {
  RunSuccessfully(*client_, "SET lock_timeout = 100");
  StartChain(FormatAddition(1, 1), FormatAddition(1, 1));
  EXPECT_EQ(client_->AwaitReplies(), "error 55P03;Z;");
}

TEST_F(ChainedCommitTest, TransfersInBothDirectionsNeverWaitForEachOthersCommits) {
  std::vector<std::string> transfers;
  transfers.reserve(24);
  for (int id = 0; id < 24; ++id) {
    transfers.push_back(fmt::format("{}; {}", FormatAddition(1 + id / 2 % 2, 1),
                                    FormatAddition(2 - id / 2 % 2, 1)));
  }
  const Duration start_time = simulation_.GetTime();
  const int transfer_count = RunTraffic(transfers, [&] { return chained_response_count_ >= 500; });
  EXPECT_LT(simulation_.GetTime() - start_time, 1s);  // A cycle of commits would last that long.
  EXPECT_EQ(client_->RunQuery("SELECT DISTINCT balance - 100 FROM accounts"),
            fmt::format("{};SELECT 1;Z;", transfer_count));
}

TEST_F(ChainedCommitTest, InteractiveWriterFailsOnceAndIsNotStarved) {
  const std::array<std::string, 6> requests = {"BEGIN", FormatAddition(1, -100), "ROLLBACK",
                                               "BEGIN", FormatAddition(1, -100), "COMMIT"};
  std::vector<std::string> replies;
  simulation_.Schedule(200ms, [&] { client_->SendQuery(requests[0]); });
  const int payment_count = RunTraffic(std::vector(20, FormatAddition(1, 1)), [&] {
    if (std::string reply = client_->TakeReplies(); !reply.empty()) {
      replies.push_back(std::move(reply));
      if (replies.size() < requests.size()) client_->SendQuery(requests[replies.size()]);
    }
    return replies.size() == requests.size();
  });
  ASSERT_EQ(replies.size(), requests.size());
  EXPECT_EQ(replies[1], "error 40001;Z;");
  EXPECT_EQ(replies[5], "COMMIT;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT balance FROM accounts WHERE id = 1"),
            fmt::format("{};SELECT 1;Z;", payment_count));
}

}  // namespace
}  // namespace snapshard::simulation
