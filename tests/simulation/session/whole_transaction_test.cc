// A transaction that has arrived whole locks first, and takes its snapshot last or not at all.

#include <map>
#include <set>

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

// Observes the deadlocks of the only transaction that scans.
class DeadlockRecorder {
 public:
  void RecordMessage(const ObservedMessage& message) {
    if (message.sender.role != NodeRole::kData) {
      const auto request = *Decode<data_protocol::Request>(message.bytes);
      if (const auto* execute = std::get_if<data_protocol::Execute>(&request)) {
        attempts_[{message.sender, message.receiver, execute->request_id}] = {
            execute->transaction_id, execute->transaction_id - execute->age_offset};
      }
      return;
    }
    const auto reply = *Decode<data_protocol::Reply>(message.bytes);
    if (const auto* probe = std::get_if<data_protocol::Probe>(&reply)) {
      if (probe->has_found_cycle && probe->initiator.age < probe->victim.age)
        older_winner_ages_[probe->victim.age].insert(probe->initiator.age);
    } else if (const auto* response = std::get_if<data_protocol::Response>(&reply)) {
      const auto [id, age] = attempts_[{message.receiver, message.sender, response->request_id}];
      if (response->snapshot_use.has_unlocked_read && response->status.IsOk()) scan_age_ = age;
      if (!response->status.IsOk()) failed_ids_[age].insert(id);
    }
  }

  // Each older transaction accounts for at most one failed attempt.
  size_t CountScansLostToOlder() {
    return std::min(failed_ids_[scan_age_].size(), older_winner_ages_[scan_age_].size());
  }

 private:
  // The ID and the age of each request, by its coordinator, primary and request ID.
  std::map<std::tuple<NodeId, NodeId, data_protocol::RequestId>,
           std::pair<TransactionId, TransactionId>>
      attempts_;
  // The keys are the ages of the victims.
  std::map<TransactionId, std::set<TransactionId>> older_winner_ages_;
  std::map<TransactionId, std::set<TransactionId>> failed_ids_;
  TransactionId scan_age_ = kInvalidTransactionId;
};

class WholeTransactionTest : public ContentionFixture {
 protected:
  // Starts `query` on coordinator 0 before that can have heard of the commit of `earlier_query`.
  std::string RunWithOutdatedMirror(std::string_view earlier_query, std::string_view query) {
    PrefetchIds();
    simulation_.Block(manager_, coordinator_);
    RunSuccessfully(*other_client_, earlier_query);
    StartQuery(*client_, query);
    simulation_.HealNetwork();
    return client_->AwaitReplies();
  }

  // Starts `query` while `earlier_query` holds its locks, and commits that.
  std::string RunBehind(std::string_view earlier_query, std::string_view query) {
    RunSuccessfully(*other_client_, fmt::format("BEGIN; {}", earlier_query));
    StartQuery(*client_, query);
    EXPECT_EQ(client_->TakeReplies(), "");
    RunSuccessfully(*other_client_, "COMMIT");
    return client_->AwaitReplies();
  }

  SimulatedNode& coordinator_ = cluster_.GetNode(GetCoordinatorId(0));
  SimulatedNode& manager_ = cluster_.GetNode(GetManagerId(0));
};

TEST_F(WholeTransactionTest, PreparesWithoutAskingTheManager) {
  PrefetchIds();
  simulation_.Block(manager_, coordinator_);
  StartQuery(*client_,
             fmt::format("BEGIN; {}; {}; COMMIT", FormatAddition(1, -5), FormatAddition(2, 5)));
  EXPECT_EQ(other_client_->RunQuery("SELECT balance FROM accounts ORDER BY id"),
            "95;105;SELECT 2;Z;");
  EXPECT_EQ(client_->TakeReplies(), "");
}

TEST_F(WholeTransactionTest, ConflictIsAWaitAndNotARetry) {
  EXPECT_EQ(RunBehind(FormatAddition(1, 1), FormatAddition(1, 10)), "111;UPDATE 1;Z;");
  EXPECT_EQ(response_count_, 3);  // The interactive transaction's statement and vote, and one more.
  PrefetchIds();
  EXPECT_EQ(RunBehind(FormatAddition(1, 1), FormatAddition(1, 10)), "122;UPDATE 1;Z;");
  EXPECT_EQ(response_count_, 6);
}

TEST_F(WholeTransactionTest, ConditionIsEvaluatedOnTheNewestVersion) {
  constexpr std::string_view kDebit =
      "UPDATE accounts SET balance = 0 WHERE id = 1 AND balance >= 100";
  EXPECT_EQ(RunBehind(FormatAddition(1, -1), kDebit), "UPDATE 0;Z;");
  EXPECT_EQ(RunWithOutdatedMirror(FormatAddition(1, 1), kDebit), "UPDATE 1;Z;");
  EXPECT_EQ(RunBehind(FormatAddition(1, 5), FormatAddition(1, -5)), "0;UPDATE 1;Z;");
  EXPECT_EQ(RunBehind("DELETE FROM accounts WHERE id = 1", FormatAddition(1, 5)), "UPDATE 0;Z;");
  EXPECT_EQ(RunWithOutdatedMirror("INSERT INTO accounts VALUES (1, 7)", FormatAddition(1, 5)),
            "12;UPDATE 1;Z;");
  EXPECT_EQ(RunBehind("INSERT INTO accounts VALUES (3, 7)",
                      "INSERT INTO accounts AS a VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET "
                      "balance = a.balance + 1 RETURNING balance"),
            "8;INSERT 0 1;Z;");
}

TEST_F(WholeTransactionTest, UnlockedReadHasTheSameSnapshotAsTheLockedRows) {
  constexpr std::string_view kIncrement = "UPDATE accounts SET balance = balance + 1";
  constexpr std::string_view kRead = "SELECT balance FROM accounts WHERE id = 2";
  EXPECT_EQ(RunBehind(kIncrement, fmt::format("{}; {}", kRead, FormatAddition(1, 0))),
            "101;SELECT 1;101;UPDATE 1;Z;");
  EXPECT_EQ(RunBehind(kIncrement, fmt::format("{}; {}", FormatAddition(1, 0), kRead)),
            "102;UPDATE 1;102;SELECT 1;Z;");
  EXPECT_EQ(
      RunBehind(
          kIncrement,
          fmt::format("UPDATE accounts SET balance = balance - ({}) WHERE id = 1 RETURNING balance",
                      kRead)),
      "0;UPDATE 1;Z;");
}

TEST_F(WholeTransactionTest, ReadOfARarelyUsedTableIsRepeatedOnlyIfThatHasChanged) {
  RunSuccessfully(*client_,
                  "CREATE TABLE fees (id int PRIMARY KEY, fee int); INSERT INTO fees VALUES (1, "
                  "1); CREATE SEQUENCE attempts");
  const std::string payment =
      "BEGIN; SELECT nextval('attempts'), fee FROM fees WHERE id = 1;" + FormatAddition(1, 0);
  const std::string fee_change = FormatAddition(1, 1) + "; UPDATE fees SET fee = fee + 1";
  simulation_.RunFor(1s);
  EXPECT_EQ(RunBehind(FormatAddition(1, 1), payment + "; COMMIT"),
            "BEGIN;1 1;SELECT 1;101;UPDATE 1;COMMIT;Z;");
  EXPECT_EQ(RunBehind(fee_change, payment + "; COMMIT"),
            "BEGIN;3 2;SELECT 1;102;UPDATE 1;COMMIT;Z;");
  simulation_.RunFor(1s);
  EXPECT_EQ(RunBehind(fee_change, payment + "; ROLLBACK"),
            "BEGIN;5 3;SELECT 1;103;UPDATE 1;ROLLBACK;Z;");
}

TEST_F(WholeTransactionTest, SystemTablesAreAsRecentAsTheLockedRows) {
  EXPECT_EQ(RunBehind(FormatAddition(1, 1) + "; CREATE TABLE log (id int)",
                      "BEGIN; SELECT count(*) FROM pg_class WHERE relname = 'log';" +
                          FormatAddition(1, 0) + "; COMMIT"),
            "BEGIN;1;SELECT 1;101;UPDATE 1;COMMIT;Z;");
}

TEST_F(WholeTransactionTest, UsesEveryAcknowledgedDefinition) {
  EXPECT_EQ(RunWithOutdatedMirror("TRUNCATE accounts", FormatAddition(1, 5)), "UPDATE 0;Z;");
  EXPECT_EQ(RunWithOutdatedMirror("CREATE TABLE log (id int)", "INSERT INTO log VALUES (1)"),
            "INSERT 0 1;Z;");
  // The table to which the name referred is unchanged.
  RunSuccessfully(*client_, "CREATE SCHEMA first; SET search_path = first, public");
  EXPECT_EQ(RunWithOutdatedMirror("CREATE TABLE first.log (id int)", "INSERT INTO log VALUES (2)"),
            "INSERT 0 1;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT id FROM first.log"), "2;SELECT 1;Z;");
}

TEST_F(WholeTransactionTest, ErrorOfADeposedPrimaryIsNotReported) {
  SimulatedNode& old_primary = FindPrimaryOfAccount(1);
  PrefetchIds();
  simulation_.Block(manager_, coordinator_);
  // The standbys see their links close and elect a successor at once.
  old_primary.Pause();
  for (SimulatedNode& node : simulation_.GetNodes()) {
    if (&node == &coordinator_ || &node == &old_primary) continue;
    simulation_.GetNetwork().BreakLinksBetween(old_primary.GetHost(), node.GetHost());
  }
  RunSuccessfully(*other_client_, FormatAddition(1, 100));
  for (SimulatedNode& node : simulation_.GetNodes()) {
    if (&node != &coordinator_) simulation_.Partition(old_primary, node);
  }
  old_primary.Resume();
  StartQuery(*client_, FormatAddition(1, -150));
  ASSERT_EQ(last_responder_, old_primary.GetId());
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "50;UPDATE 1;Z;");
}

TEST_F(WholeTransactionTest, BecomesInteractiveAfterAnError) {
  EXPECT_EQ(RunBehind("UPDATE accounts SET balance = 5",
                      fmt::format("BEGIN; SAVEPOINT s; {}; {}; COMMIT", FormatAddition(1, 1),
                                  FormatAddition(1, -7))),
            "BEGIN;SAVEPOINT;6;UPDATE 1;error 23514;Z;");
  RunSuccessfully(*other_client_, FormatAddition(2, 1));
  EXPECT_EQ(client_->RunQuery("ROLLBACK TO s; SELECT balance FROM accounts WHERE id = 2"),
            "ROLLBACK;5;SELECT 1;Z;");
  EXPECT_EQ(client_->RunQuery(FormatAddition(2, 1) + "; COMMIT"), "error 40001;Z;");
}

TEST_F(WholeTransactionTest, RollbackDoesNotReportASnapshotTimeout) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_, fmt::format("BEGIN; {}; ROLLBACK", FormatAddition(1, 1)));
  simulation_.Block(manager_, coordinator_);
  RunSuccessfully(*other_client_, "COMMIT");
  simulation_.RunFor(kStepTime);
  // The wait for the snapshot times out, but the manager session survives.
  coordinator_.GetLoop().JumpClock(20s);
  simulation_.RunFor(150ms);
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "BEGIN;error 57P03;Z;");
}

TEST_F(WholeTransactionTest, LargeResultIsSentOnlyUnderAConfirmedSnapshot) {
  const std::string replies = RunWithOutdatedMirror(
      "INSERT INTO accounts VALUES (3, 7)",
      "UPDATE accounts SET balance = 1 WHERE id = 1 RETURNING repeat('x', 100000);" +
          FormatAddition(3, 1));
  EXPECT_EQ(replies, std::string(100000, 'x') + ";UPDATE 1;8;UPDATE 1;Z;");
}

TEST_F(WholeTransactionTest, LargeResultAwaitsTheStatementsThatStartedEarly) {
  constexpr std::string_view kLargeRead =
      "SELECT repeat('x', 100000) FROM accounts WHERE id = 1 FOR UPDATE";
  EXPECT_TRUE(
      RunBehind(FormatAddition(2, 1), fmt::format("{}; {}", kLargeRead, FormatAddition(2, 1)))
          .ends_with("x;SELECT 1;102;UPDATE 1;Z;"));
}

TEST_F(WholeTransactionTest, FunctionThatFixesAnOutdatedSnapshotCausesARetry) {
  int expected_total = 200;
  for (const char* function : {"txid_current", "pg_current_snapshot", "pg_export_snapshot"}) {
    expected_total += 2;
    EXPECT_EQ(
        RunBehind(
            "UPDATE accounts SET balance = balance + 1",
            fmt::format("WITH locked AS MATERIALIZED (SELECT id, balance, {}()::text AS label "
                        "FROM (SELECT * FROM accounts WHERE id = 1 FOR UPDATE) AS account) "
                        "SELECT balance + (SELECT balance FROM accounts WHERE id = 3 - locked.id), "
                        "label IS NULL FROM locked",
                        function)),
        fmt::format("{} f;SELECT 1;Z;", expected_total));
  }
}

TEST_F(WholeTransactionTest, RetryRestoresTheLastSequenceValue) {
  RunSuccessfully(*client_, "CREATE SEQUENCE attempts; SELECT nextval('attempts')");
  EXPECT_EQ(RunBehind(FormatAddition(1, 1),
                      "SELECT lastval(); SELECT nextval('attempts'), count(*) FROM accounts;" +
                          FormatAddition(1, 1)),
            "1;SELECT 1;3 2;SELECT 1;102;UPDATE 1;Z;");
}

TEST_F(WholeTransactionTest, EffectThatOutlastsARollbackPreventsTheRetry) {
  RunSuccessfully(*client_, "CREATE SEQUENCE numbers");
  for (const char* call :
       {"setval('numbers', 5)", "pg_cancel_backend(0)", "pg_terminate_backend(0)"}) {
    const std::string replies =
        RunBehind(FormatAddition(1, 1), fmt::format("SELECT {}; {}", call, FormatAddition(1, 1)));
    EXPECT_TRUE(replies.ends_with("SELECT 1;error 40001;Z;")) << call << ": " << replies;
  }
}

TEST_F(WholeTransactionTest, WaiterUsesTheViewOfThePreviousHolder) {
  RunSuccessfully(*client_, "CREATE VIEW fees AS SELECT 1 AS fee");
  EXPECT_EQ(
      RunBehind(
          "CREATE OR REPLACE VIEW fees AS SELECT 10 AS fee;" + FormatAddition(1, 900),
          "UPDATE accounts SET balance = balance - (TABLE fees) WHERE id = 1 RETURNING balance"),
      "990;UPDATE 1;Z;");
}

TEST_F(WholeTransactionTest, WaiterIsRetriedAfterTwoFailovers) {
  const NodeId member_id = FindPrimaryOfAccount(1).GetId();
  for (int round = 0; round < 2; ++round) {
    // Coordinator 0 must not retry before the other transaction has the lock.
    RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
    round == 0 ? client_->SendQuery(FormatAddition(1, 10)) : coordinator_.Resume();
    simulation_.RunFor(1s);
    SimulatedNode& primary = *cluster_.deployment.FindPrimary(member_id);
    coordinator_.Pause();
    primary.Kill();
    other_client_->RunQuery("ROLLBACK");
    RunSuccessfully(*other_client_, "SELECT FROM accounts");
    ASSERT_TRUE(primary.Start().IsOk());
  }
  coordinator_.Resume();
  EXPECT_EQ(client_->AwaitReplies(), "110;UPDATE 1;Z;");
}

TEST_F(WholeTransactionTest, DeadlockIsRetried) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_, fmt::format("{}; {}", FormatAddition(1, 10), FormatAddition(2, 10)));
  RunSuccessfully(*other_client_, FormatAddition(2, 1));
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "111;UPDATE 1;111;UPDATE 1;Z;");
}

TEST_F(WholeTransactionTest, DeadlockOfParallelRequestsIsNotBlamedOnTheApplication) {
  const auto holder = cluster_.LogIn();
  RunSuccessfully(*holder, "BEGIN;" + FormatAddition(2, 0));
  RunSuccessfully(*client_, "INSERT INTO accounts SELECT generate_series(3, 20), 0");
  // It locks the rows of account 2's group only after that account, and the others before.
  StartQuery(*client_, "UPDATE accounts SET balance = 0");
  RunSuccessfully(*other_client_, "BEGIN; SELECT FROM accounts FOR UPDATE SKIP LOCKED");
  RunSuccessfully(*holder, "ROLLBACK");
  EXPECT_EQ(other_client_->RunQuery(FormatAddition(1, 1)), "error 40001;Z;");
  EXPECT_EQ(client_->AwaitReplies(), "UPDATE 20;Z;");
}

// Each deadlock with an older transfer costs one more attempt, as it does for any transaction.
TEST_F(WholeTransactionTest, UpdateOfAllRowsFinishesBesideTrafficInTwoAttempts) {
  RunSuccessfully(
      *client_,
      "INSERT INTO accounts SELECT generate_series(3, 5000), 100; CREATE SEQUENCE attempts");
  std::vector<std::string> transfers;
  for (int id = 1; id <= 40; ++id) {
    transfers.push_back(
        fmt::format("{}; {}", FormatAddition(125 * id, 1), FormatAddition(5001 - 125 * id, 1)));
  }
  DeadlockRecorder deadlocks;
  data_message_observer_ = std::bind_front(&DeadlockRecorder::RecordMessage, &deadlocks);
  simulation_.Schedule(200ms, [&] {
    client_->SendQuery("SELECT nextval('attempts'); UPDATE accounts SET balance = balance - 100");
  });
  std::string replies;
  const int transfer_count =
      RunTraffic(transfers, [&] { return !(replies = client_->TakeReplies()).empty(); });
  data_message_observer_ = nullptr;
  EXPECT_EQ(replies,
            fmt::format("{};SELECT 1;UPDATE 5000;Z;", 2 + deadlocks.CountScansLostToOlder()));
  EXPECT_EQ(client_->RunQuery("SELECT sum(balance) FROM accounts"),
            fmt::format("{};SELECT 1;Z;", 2 * transfer_count));
}

}  // namespace
}  // namespace snapshard::simulation
