// Increments of reservable columns, where the interleavings of tests/cluster/isolation cannot
// reach.

#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

std::string FormatIncrement(int account_id, int amount) {
  return fmt::format("UPDATE accounts SET balance = balance + {} WHERE id = {}", amount,
                     account_id);
}

class ReservableColumnTest : public ContentionFixture {
 protected:
  ReservableColumnTest() {
    RunSuccessfully(*client_, "ALTER TABLE accounts ALTER balance SET (reservable = true)");
  }

  // Returns a session that has run `queries` in an open transaction, without a wait.
  std::unique_ptr<SqlClient> BeginWith(const std::vector<std::string>& queries,
                                       uint16_t coordinator_index = 0) {
    auto client = cluster_.LogIn(GetCoordinatorId(coordinator_index));
    RunSuccessfully(*client, "BEGIN ISOLATION LEVEL READ COMMITTED");
    for (const std::string& query : queries) {
      StartQuery(*client, query);
      EXPECT_EQ(client->TakeReplies(), "UPDATE 1;Z;") << query;
    }
    return client;
  }

  // Keeps the commits of coordinator 0 from the managers.
  void BlockCommits() {
    for (uint16_t index = 0; index < kMemberCount; ++index)
      simulation_.Block(cluster_.GetNode(GetCoordinatorId(0)),
                        cluster_.GetNode(GetManagerId(index)));
  }

  std::string ReadBalances() {
    return other_client_->RunQuery("SELECT balance FROM accounts ORDER BY id");
  }
};

TEST_F(ReservableColumnTest, CommitsOnOneRowOverlap) {
  const auto first = BeginWith({FormatIncrement(1, 1)});
  const auto second = BeginWith({FormatIncrement(1, 10)}, 1);
  BlockCommits();
  StartQuery(*first, "COMMIT");
  StartQuery(*second, "COMMIT");
  EXPECT_EQ(chained_response_count_, 1);
  EXPECT_EQ(second->TakeReplies(), "");
  // An increment does not wait for the outcomes in the chain either.
  const auto third = BeginWith({FormatIncrement(1, -100)}, 1);
  EXPECT_EQ(third->RunQuery("SELECT balance FROM accounts WHERE id = 1"), "0;SELECT 1;Z;");
  simulation_.HealNetwork();
  EXPECT_EQ(first->AwaitReplies() + second->AwaitReplies(), "COMMIT;Z;COMMIT;Z;");
  EXPECT_EQ(third->RunQuery("COMMIT"), "COMMIT;Z;");
  EXPECT_EQ(ReadBalances(), "11;100;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, ListsAndUpsertsShareTheirRows) {
  RunSuccessfully(
      *client_,
      "CREATE TABLE totals (shop int, day int, id int, total numeric(8, 2) CHECK (total "
      ">= 0), PRIMARY KEY (shop, id), UNIQUE (shop, day)); INSERT INTO totals VALUES (1, "
      "1, 1, 0); ALTER TABLE totals ALTER total SET (reservable = true)");
  const auto holder = BeginWith({FormatIncrement(1, 1), FormatIncrement(2, 1),
                                 "UPDATE totals SET total = total + 1 WHERE shop = 1 AND id = 1"});
  const auto client = BeginWith({}, 1);
  const std::string upsert =
      "INSERT INTO accounts AS a VALUES {} ON CONFLICT (id) DO UPDATE SET balance = a.balance + "
      "excluded.balance";
  const struct {
    std::string query, expected_replies;
  } kTestCases[] = {
      {"UPDATE accounts SET balance = balance + 2 WHERE id IN (2, NULL, 1, 2)", "UPDATE 2;Z;"},
      {"UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -10 ELSE 10 END WHERE id = "
       "ANY('{0,1,2}')",
       "UPDATE 2;Z;"},
      {fmt::format(fmt::runtime(upsert), "(1, 100)") + " WHERE a.balance > 0", "INSERT 0 1;Z;"},
      {fmt::format(fmt::runtime(upsert), "(2, 1000), (3, 7)"), "INSERT 0 2;Z;"},
      {"INSERT INTO totals VALUES (1, 1, 9, 0.25) ON CONFLICT (shop, day) DO UPDATE SET total = "
       "totals.total + excluded.total",
       "INSERT 0 1;Z;"},
      // The proposed row must be valid, as in PostgreSQL.
      {"SAVEPOINT s;" + fmt::format(fmt::runtime(upsert), "(1, -1)"), "SAVEPOINT;error 23514;Z;"},
      {"ROLLBACK TO s; COMMIT", "ROLLBACK;COMMIT;Z;"},
  };
  for (const auto& test_case : kTestCases) {
    client->SendQuery(test_case.query);
    simulation_.RunFor(10 * kStepTime);
    ASSERT_EQ(client->TakeReplies(), test_case.expected_replies) << test_case.query;
  }
  RunSuccessfully(*holder, "COMMIT");
  EXPECT_EQ(ReadBalances(), "193;1113;7;SELECT 3;Z;");
  EXPECT_EQ(client->RunQuery("SELECT total FROM totals"), "1.25;SELECT 1;Z;");
  RunSuccessfully(*client, "BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_EQ(client->RunQuery(fmt::format(fmt::runtime(upsert), "(1, 1), (1, 2)")),
            "error 21000;Z;");
}

TEST_F(ReservableColumnTest, ListUpdatesEachRowOnceIfOnlySomeAreAdmitted) {
  RunSuccessfully(*client_, "INSERT INTO accounts SELECT n, 100 FROM generate_series(3, 8) n");
  const auto holder = BeginWith({FormatIncrement(5, -60)});
  const auto client = BeginWith({}, 1);
  StartQuery(*client,
             "UPDATE accounts SET balance = balance - 50 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)");
  EXPECT_EQ(client->TakeReplies(), "");
  RunSuccessfully(*holder, "ROLLBACK");
  EXPECT_EQ(client->AwaitReplies(), "UPDATE 8;Z;");
  RunSuccessfully(*client, "COMMIT");
  EXPECT_EQ(ReadBalances(), "50;50;50;50;50;50;50;50;SELECT 8;Z;");
}

TEST_F(ReservableColumnTest, PreparesThatArriveInOppositeOrdersCommit) {
  SimulatedNode& first_primary = FindPrimaryOfAccount(1);
  SimulatedNode& second_primary = FindPrimaryOfAccount(2);
  const auto first = BeginWith({FormatIncrement(1, -1), FormatIncrement(2, 1)});
  const auto second = BeginWith({FormatIncrement(2, -10), FormatIncrement(1, 10)}, 1);
  simulation_.Block(cluster_.GetNode(GetCoordinatorId(0)), second_primary);
  simulation_.Block(cluster_.GetNode(GetCoordinatorId(1)), first_primary);
  StartQuery(*first, "COMMIT");
  StartQuery(*second, "COMMIT");
  simulation_.HealNetwork();
  EXPECT_EQ(first->AwaitReplies() + second->AwaitReplies(), "COMMIT;Z;COMMIT;Z;");
  EXPECT_EQ(ReadBalances(), "109;91;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, UnreachableGroupDoesNotStopARowOnAnother) {
  SimulatedNode& second_primary = FindPrimaryOfAccount(2);
  const auto idle = BeginWith({FormatIncrement(1, 1), FormatIncrement(2, 1)}, 1);
  const auto first = BeginWith({FormatIncrement(1, -1), FormatIncrement(2, 1)});
  const auto second = BeginWith({FormatIncrement(1, 10)}, 1);
  simulation_.Block(cluster_.GetNode(GetCoordinatorId(0)), second_primary);
  StartQuery(*first, "COMMIT");
  StartQuery(*second, "COMMIT");
  EXPECT_EQ(second->TakeReplies(), "COMMIT;Z;");
  simulation_.HealNetwork();
  EXPECT_EQ(first->AwaitReplies(), "COMMIT;Z;");
}

TEST_F(ReservableColumnTest, FailoverOfAnotherGroupAbortsNoSuccessor) {
  SimulatedNode& second_primary = FindPrimaryOfAccount(2);
  const auto second = BeginWith({FormatIncrement(1, 10)}, 1);
  const auto first =
      BeginWith({FormatIncrement(1, -1), "UPDATE accounts SET balance = 0 WHERE id = 2"});
  simulation_.Block(cluster_.GetNode(GetCoordinatorId(0)), second_primary);
  StartQuery(*first, "COMMIT");
  StartQuery(*second, "COMMIT");
  EXPECT_EQ(second->TakeReplies(), "COMMIT;Z;");
  second_primary.Kill();
  simulation_.HealNetwork();
  EXPECT_EQ(first->AwaitReplies(), "error 40001;Z;");
  EXPECT_EQ(ReadBalances(), "110;100;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, AbortOfAPredecessorFailsTheCommit) {
  const auto first = BeginWith({FormatIncrement(1, 1)});
  const auto second = BeginWith({FormatIncrement(1, 10)}, 1);
  const auto third = BeginWith({FormatIncrement(1, -100)}, 1);
  BlockCommits();
  StartQuery(*first, "COMMIT");
  StartQuery(*second, "COMMIT");
  cluster_.GetNode(GetCoordinatorId(0)).Kill();
  EXPECT_EQ(second->AwaitReplies(), "error 40001;Z;");
  EXPECT_EQ(third->RunQuery("COMMIT"), "COMMIT;Z;");
  EXPECT_EQ(ReadBalances(), "0;100;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, FailoverBeforeThePrepareFailsTheCommit) {
  SimulatedNode& primary = FindPrimaryOfAccount(1);
  const auto first = BeginWith({FormatIncrement(1, -100)});
  primary.Kill();
  RunSuccessfully(*other_client_, FormatIncrement(1, -100));
  EXPECT_EQ(first->RunQuery("COMMIT"), "error 40001;Z;");
  EXPECT_EQ(ReadBalances(), "0;100;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, DisconnectDuringThePrepareAbortsNoSuccessor) {
  SimulatedNode& primary = FindPrimaryOfAccount(1);
  const auto second = BeginWith({FormatIncrement(1, 10)}, 1);
  auto first = BeginWith({FormatIncrement(1, 1)});
  simulation_.Block(primary, cluster_.GetNode(GetCoordinatorId(0)));
  StartQuery(*first, "COMMIT");
  StartQuery(*second, "COMMIT");
  EXPECT_EQ(chained_response_count_, 1);
  first.reset();
  simulation_.RunFor(kStepTime);
  simulation_.HealNetwork();
  EXPECT_EQ(second->AwaitReplies(), "COMMIT;Z;");
  EXPECT_EQ(ReadBalances(), "111;100;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, WithdrawnEarlyPrepareMakesItsIncrementPendingAgain) {
  for (int count = 0; count < 10; ++count)
    RunSuccessfully(*BeginWith({FormatIncrement(1, 1)}), "COMMIT");
  const uint64_t early_prepare_count = GetCounterValue("coordinator_early_prepares_total");
  const auto first = BeginWith({FormatIncrement(1, 1)});
  ASSERT_EQ(GetCounterValue("coordinator_early_prepares_total"), early_prepare_count + 1);
  const auto second = BeginWith({}, 1);
  StartQuery(*second, FormatIncrement(1, 1000));
  EXPECT_EQ(second->TakeReplies(), "UPDATE 1;Z;");
  EXPECT_EQ(second->RunQuery("COMMIT"), "COMMIT;Z;");
  EXPECT_EQ(first->RunQuery("COMMIT"), "COMMIT;Z;");
  EXPECT_EQ(ReadBalances(), "1111;100;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, WaitingIncrementsAreGrantedTogether) {
  const auto holder = BeginWith({"UPDATE accounts SET balance = 0 WHERE id = 1"});
  std::vector<std::unique_ptr<SqlClient>> waiters;
  for (const std::string& query :
       {FormatIncrement(1, 1), FormatAddition(1, 10), FormatIncrement(1, 100)})
    StartQuery(*waiters.emplace_back(BeginWith({})), query);
  StartQuery(*holder, "COMMIT");
  EXPECT_EQ(waiters[0]->TakeReplies() + waiters[2]->TakeReplies(), "UPDATE 1;Z;UPDATE 1;Z;");
  // A later one does not keep the exclusive request waiting.
  StartQuery(*waiters.emplace_back(BeginWith({})), FormatIncrement(1, 1000));
  StartQuery(*waiters[0], "COMMIT");
  StartQuery(*waiters[2], "COMMIT");
  EXPECT_EQ(waiters[1]->TakeReplies(), "111;UPDATE 1;Z;");
  EXPECT_EQ(waiters[3]->TakeReplies(), "");
}

TEST_F(ReservableColumnTest, FirstStatementUnderAProvisionalSnapshotSharesItsRow) {
  RunSuccessfully(*client_, "PREPARE credit AS " + FormatIncrement(1, 1) + "; EXECUTE credit");
  PrefetchIds();
  RunSuccessfully(*client_, "BEGIN ISOLATION LEVEL READ COMMITTED");
  std::string bytes;
  pgwire::MessageWriter(bytes, pgwire::frontend::kBind)
      .WriteString("")
      .WriteString("credit")
      .WriteInteger<uint16_t>(0)
      .WriteInteger<uint16_t>(0)
      .WriteInteger<uint16_t>(0);
  pgwire::MessageWriter(bytes, pgwire::frontend::kExecute).WriteString("").WriteInteger<int32_t>(0);
  pgwire::MessageWriter(bytes, pgwire::frontend::kSync).WriteBytes("");
  int provisional_count = 0;
  data_message_observer_ = [&](const ObservedMessage& message) {
    if (message.sender.role != NodeRole::kCoordinator) return;
    const auto request = *Decode<data_protocol::Request>(message.bytes);
    const auto* execute = std::get_if<data_protocol::Execute>(&request);
    provisional_count +=
        execute != nullptr && execute->is_snapshot_provisional && !execute->locks_first;
  };
  client_->Send(bytes);
  EXPECT_EQ(client_->AwaitReplies(), "UPDATE 1;Z;");
  data_message_observer_ = nullptr;
  EXPECT_EQ(provisional_count, 1);
  RunSuccessfully(*client_, "SELECT balance FROM accounts WHERE id = 1");  // Withdraws its prepare.
  RunSuccessfully(*BeginWith({FormatIncrement(1, 10)}, 1), "COMMIT");
  RunSuccessfully(*client_, "COMMIT");
  EXPECT_EQ(ReadBalances(), "112;100;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, OneShotCallsThatTestTheirResultsShareARow) {
  RunSuccessfully(*client_, R"(
      CREATE FUNCTION pay() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance + 1 WHERE id = 1;
        PERFORM pg_sleep(0.05) WHERE FOUND;
        UPDATE accounts SET balance = balance + 1 WHERE id = 2;
      END $$)");
  const std::vector<std::string> queries(
      10, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pay(); COMMIT");
  const Duration end_time = simulation_.GetTime() + 1s;
  const int count = RunTraffic(queries, [&] { return simulation_.GetTime() > end_time; });
  EXPECT_GT(count, 100);  // Exclusive locks admit 30.
  EXPECT_EQ(ReadBalances(), fmt::format("{0};{0};SELECT 2;Z;", 100 + count));
}

TEST_F(ReservableColumnTest, StatementWhoseConditionSeesANewerCommitIsRestarted) {
  const auto holder = BeginWith({FormatIncrement(1, 0)});
  const auto writer = BeginWith({FormatIncrement(1, 50), FormatIncrement(2, -50)}, 1);
  const auto reader = BeginWith({});
  simulation_.Block(cluster_.GetNode(GetCoordinatorId(0)), FindPrimaryOfAccount(1));
  StartQuery(*reader,
             "WITH debit AS (UPDATE accounts SET balance = balance - 150 WHERE id = 1 AND "
             "balance >= 150) SELECT balance FROM accounts WHERE id = 2");
  RunSuccessfully(*writer, "COMMIT");
  simulation_.RunFor(kStepTime);
  simulation_.HealNetwork();
  RunSuccessfully(*holder, "ROLLBACK");
  EXPECT_EQ(reader->AwaitReplies(), "50;SELECT 1;Z;");
  RunSuccessfully(*reader, "COMMIT");
  EXPECT_EQ(ReadBalances(), "0;50;SELECT 2;Z;");
}

TEST_F(ReservableColumnTest, IncrementWaitsForAChainMemberWithAnAssignment) {
  for (int count = 0; count < 10; ++count) {  // Makes the row hot.
    const auto first = BeginWith({FormatIncrement(1, 1)});
    RunSuccessfully(*BeginWith({FormatIncrement(1, 1)}), "ROLLBACK");
    RunSuccessfully(*BeginWith({FormatIncrement(1, 1)}), "ROLLBACK");
  }
  const auto holder =
      BeginWith({FormatIncrement(1, 1), "UPDATE accounts SET balance = 5 WHERE id = 1"});
  const auto waiter = BeginWith({}, 1);
  StartQuery(*waiter, FormatIncrement(1, -50));
  const uint64_t ordered_count = GetCounterValue("data_ordered_increment_prepares_total");
  StartQuery(*holder, "COMMIT");
  EXPECT_EQ(GetCounterValue("data_ordered_increment_prepares_total"), ordered_count + 1);
  EXPECT_EQ(waiter->AwaitReplies(), "error 23514;Z;");
}

TEST_F(ReservableColumnTest, IncrementWaitsForTheChainOfOneShotTransactions) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 0));
  PrefetchIds();
  BlockCommits();
  StartQuery(*client_, "UPDATE accounts SET balance = 5 WHERE id = 1");
  StartQuery(*other_client_, "ROLLBACK");
  const auto waiter = BeginWith({}, 1);
  StartQuery(*waiter, FormatIncrement(1, -50));
  EXPECT_EQ(waiter->TakeReplies(), "");
  simulation_.HealNetwork();
  EXPECT_EQ(waiter->AwaitReplies(), "error 23514;Z;");
}

}  // namespace
}  // namespace snapshard::simulation
