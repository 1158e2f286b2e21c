// READ COMMITTED, where the interleavings of tests/cluster/isolation cannot reach: faults, cleanup,
// traffic, and steps within one statement.

#include "simulation/session/contention_fixture.h"
#include "txn/session_protocol.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kBegin = "BEGIN ISOLATION LEVEL READ COMMITTED";

class ReadCommittedTest : public ContentionFixture {
 protected:
  ReadCommittedTest() { RunSuccessfully(*client_, kBegin); }

  // Returns the replies that a new session gets to `query` without waiting for a lock.
  std::string RunInNewSession(std::string_view query) {
    const auto client = cluster_.LogIn(GetCoordinatorId(1));
    StartQuery(*client, query);
    return client->TakeReplies();
  }

  SimulatedNode& coordinator_ = cluster_.GetNode(GetCoordinatorId(0));
  SimulatedNode& manager_ = cluster_.GetNode(GetManagerId(0));
};

TEST_F(ReadCommittedTest, StatementThatLocksWhatItReadsRunsOnce) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_, FormatAddition(1, 10));
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "111;UPDATE 1;Z;");
  EXPECT_EQ(response_count_, 3);  // The other transaction's statement and vote, and one more.
}

TEST_F(ReadCommittedTest, StatementThatLocksWhatItReadsOverlapsItsConfirmation) {
  RunSuccessfully(*client_, "SELECT 1");
  simulation_.Block(manager_, coordinator_);
  StartQuery(*client_, FormatAddition(1, 10));
  EXPECT_EQ(RunInNewSession("SELECT id FROM accounts FOR UPDATE SKIP LOCKED"), "2;SELECT 1;Z;");
  EXPECT_EQ(client_->TakeReplies(), "");
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "110;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, StatementsOfAnIdleClusterNeedNoFlushOfTheManagers) {
  RunSuccessfully(*client_, "SELECT 1; SELECT 2");
  simulation_.RunFor(500ms);
  int read_count = 0;
  simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    read_count +=
        message.service == Service::kManagerWitness && message.sender == coordinator_.GetId();
  });
  RunSuccessfully(*client_, FormatAddition(1, 1));
  EXPECT_EQ(read_count, 1);
}

TEST_F(ReadCommittedTest, OneConfirmationServesAllStatementsThatHaveArrived) {
  RunSuccessfully(*client_, "SELECT 1");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_, FormatAddition(1, 10) + ";" + FormatAddition(2, 20));
  simulation_.Block(manager_, coordinator_);
  StartQuery(*other_client_, "ROLLBACK");
  EXPECT_EQ(client_->TakeReplies(), "110;UPDATE 1;120;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, StatementAfterANewerVersionNeedsAnotherConfirmation) {
  RunSuccessfully(*client_, "SELECT 1");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_, FormatAddition(1, 10) + ";" + FormatAddition(2, 20));
  simulation_.Block(manager_, coordinator_);
  StartQuery(*other_client_, "COMMIT");
  EXPECT_EQ(client_->TakeReplies(), "");
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "111;UPDATE 1;120;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, CachedSnapshotHidesNeitherARowNorATable) {
  RunSuccessfully(*other_client_, "CREATE SCHEMA first");
  RunSuccessfully(*client_, "SET search_path = first, public; SELECT 1");
  const std::pair<std::string_view, std::string_view> kChanges[] = {
      {"INSERT INTO accounts VALUES (3, 5)", "6;UPDATE 1;Z;"},
      {"CREATE TABLE first.accounts AS SELECT 3::bigint AS id, 70::bigint AS balance",
       "71;UPDATE 1;Z;"}};
  for (const auto& [change, expected_replies] : kChanges) {
    simulation_.Block(manager_, coordinator_);
    RunSuccessfully(*other_client_, change);
    StartQuery(*client_, FormatAddition(3, 1));
    simulation_.HealNetwork();
    EXPECT_EQ(client_->AwaitReplies(), expected_replies);
  }
}

// Writes that read without a lock, for which the coordinator's cached snapshot is too old.
class UnlockedReadTest : public ReadCommittedTest {
 protected:
  static constexpr std::string_view kRangeUpdate =
      "UPDATE entries SET amount = amount + 1 WHERE account_id = 1 AND amount > 0 RETURNING id";
  static constexpr std::string_view kFeeUpdate =
      "UPDATE accounts SET balance = balance - fee FROM fees WHERE id = 1 AND code = 1 RETURNING "
      "balance";

  UnlockedReadTest() {
    RunSuccessfully(
        *other_client_,
        "CREATE TABLE entries (account_id bigint, id int, amount int, PRIMARY KEY (account_id, "
        "id));"
        "CREATE TABLE fees (code int PRIMARY KEY, fee int) DISTRIBUTE BY REPLICATION;"
        "INSERT INTO entries VALUES (1, 1, 5), (1, 2, 0); INSERT INTO fees VALUES (1, 1)");
    RunSuccessfully(*client_, "SELECT FROM accounts");
  }

  // Starts `query` after the commit of `change`, while the cached snapshot lacks that commit.
  std::string RunAfterUnknownCommit(std::string_view change, std::string_view query) {
    simulation_.Block(manager_, coordinator_);
    RunSuccessfully(*other_client_, change);
    StartQuery(*client_, query);
    simulation_.HealNetwork();
    return client_->AwaitReplies();
  }
};

TEST_F(UnlockedReadTest, RangeUpdateSeesAnInsertedRow) {
  EXPECT_EQ(RunAfterUnknownCommit("INSERT INTO entries VALUES (1, 3, 5)", kRangeUpdate),
            "1;3;UPDATE 2;Z;");
}

TEST_F(UnlockedReadTest, RangeUpdateSeesARowThatHasBegunToMatch) {
  EXPECT_EQ(RunAfterUnknownCommit("UPDATE entries SET amount = 5 WHERE account_id = 1 AND id = 2",
                                  kRangeUpdate),
            "1;2;UPDATE 2;Z;");
}

TEST_F(UnlockedReadTest, UpdateSeesAChangeOfTheRowThatItOnlyReads) {
  EXPECT_EQ(RunAfterUnknownCommit("UPDATE fees SET fee = 7", kFeeUpdate), "93;UPDATE 1;Z;");
}

TEST_F(UnlockedReadTest, UpdatesSeeSpilledRows) {
  // The buffered rows precede the range of each update.
  constexpr std::string_view kLoad =
      "INSERT INTO entries SELECT 1, {} + n, 1 FROM generate_series(1, 6000) n";
  EXPECT_EQ(
      RunAfterUnknownCommit(fmt::format(kLoad, 10000),
                            "UPDATE entries SET amount = 0 WHERE account_id = 1 AND id > 15990"),
      "UPDATE 10;Z;");
  EXPECT_EQ(
      RunAfterUnknownCommit(fmt::format(kLoad, 20000),
                            "UPDATE entries SET amount = 0 WHERE account_id = 1 AND id = 26000"),
      "UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, RemovedIndexRejectsNoNewerVersion) {
  const auto builder = cluster_.LogIn(GetCoordinatorId(1));
  const auto waiter = cluster_.LogIn(GetCoordinatorId(0));
  RunSuccessfully(*builder, "SET statement_timeout = 300");
  RunSuccessfully(*waiter, kBegin);
  FindPrimaryOfAccount(1).Pause();  // The build publishes the index, but cannot fill it.
  RunSuccessfully(*client_, "COMMIT AND CHAIN; SELECT 1");  // It is older than the waiter.
  StartQuery(*builder, "CREATE UNIQUE INDEX ON accounts (balance, id)");
  RunSuccessfully(*other_client_, "INSERT INTO accounts VALUES (3, 101)");  // On the other group.
  RunSuccessfully(*other_client_, "BEGIN; SELECT FROM accounts WHERE id = 3 FOR UPDATE");
  StartQuery(*waiter, FormatAddition(3, -1));
  EXPECT_TRUE(builder->AwaitReplies().ends_with("57014;Z;"));
  StartQuery(*client_, FormatAddition(3, 1) + "; COMMIT");  // Leaves the entry for 101.
  RunSuccessfully(*other_client_, "ROLLBACK");
  EXPECT_EQ(waiter->AwaitReplies(), "101;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, SlowStatementFinishesBesideUpdatesOfNewRows) {
  RunSuccessfully(*client_, "SELECT 1");
  std::vector<std::unique_ptr<SqlClient>> writers;
  std::string replies;
  for (int id = 3; id < 150 && replies.empty(); ++id) {
    if (id == 10) {
      client_->SendQuery(
          "UPDATE accounts SET balance = 0 WHERE (SELECT pg_sleep(0.2) IS NOT NULL); COMMIT");
    }
    StartQuery(
        *writers.emplace_back(cluster_.LogIn()),
        fmt::format("INSERT INTO accounts VALUES ({}, 1); COMMIT; SELECT pg_sleep(0.1); COMMIT; {}",
                    id, FormatAddition(id, 1)));
    replies = client_->TakeReplies();
  }
  EXPECT_TRUE(replies.starts_with("UPDATE") && replies.ends_with("COMMIT;Z;")) << replies;
  for (const auto& writer : writers) EXPECT_TRUE(writer->AwaitReplies().ends_with("UPDATE 1;Z;"));
}

TEST_F(ReadCommittedTest, RepeatedStatementKeepsItsLocks) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_, "UPDATE accounts SET balance = balance * 2");
  // The second run waits for its snapshot.
  simulation_.Block(manager_, coordinator_);
  RunSuccessfully(*other_client_, "COMMIT");
  simulation_.RunFor(kStepTime);
  EXPECT_EQ(RunInNewSession("SELECT id FROM accounts FOR UPDATE SKIP LOCKED"), "SELECT 0;Z;");
  EXPECT_EQ(client_->TakeReplies(), "");
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "UPDATE 2;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT sum(balance) FROM accounts"), "402;SELECT 1;Z;");
}

TEST_F(ReadCommittedTest, RollbackReleasesTheLocksOfEveryRun) {
  RunSuccessfully(*client_, "SAVEPOINT s");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_, "UPDATE accounts SET balance = 0");
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "UPDATE 2;Z;");
  RunSuccessfully(*client_, "ROLLBACK TO s");
  EXPECT_EQ(RunInNewSession("SELECT id FROM accounts ORDER BY id FOR UPDATE NOWAIT"),
            "1;2;SELECT 2;Z;");
}

TEST_F(ReadCommittedTest, RollbackReleasesTheLockOfASpilledRow) {
  RunSuccessfully(*client_,
                  "SAVEPOINT s; INSERT INTO accounts SELECT generate_series(3, 30000), 100");
  RunSuccessfully(*client_, "SELECT count(*) FROM accounts");  // It makes the groups store them.
  StartQuery(*other_client_, "INSERT INTO accounts VALUES (29000, 1)");
  ASSERT_EQ(other_client_->TakeReplies(), "");
  // The waiter reads the row again before the rollback has been replicated.
  std::vector<SimulatedNode*> standbys;
  for (GroupId group = 0; group < cluster_.GetGroupCount(); ++group) {
    for (const uint16_t index : {1, 2})
      standbys.push_back(&cluster_.GetNode(GetDataNodeId(group, index)));
  }
  for (SimulatedNode* standby : standbys) standby->Pause();
  RunSuccessfully(*client_, "ROLLBACK TO s");
  simulation_.RunFor(100ms);
  for (SimulatedNode* standby : standbys) standby->Resume();
  simulation_.RunFor(1s);
  EXPECT_EQ(other_client_->TakeReplies(), "INSERT 0 1;Z;");
}

TEST_F(ReadCommittedTest, UpdateOfAllRowsFinishesBesideTrafficInTwoRuns) {
  RunSuccessfully(
      *other_client_,
      "INSERT INTO accounts SELECT generate_series(3, 5000), 100; CREATE SEQUENCE runs");
  std::vector<std::string> additions;
  for (int id = 1; id <= 40; ++id) additions.push_back(FormatAddition(125 * id, 1));
  simulation_.Schedule(200ms, [&] {
    client_->SendQuery(
        "SELECT pg_current_xact_id() IS NULL;"
        "UPDATE accounts SET balance = balance - 100 * sign((SELECT nextval('runs')));"
        "SELECT currval('runs'); COMMIT");
  });
  std::string replies;
  const int addition_count =
      RunTraffic(additions, [&] { return !(replies = client_->TakeReplies()).empty(); });
  EXPECT_EQ(replies, "f;SELECT 1;UPDATE 5000;2;SELECT 1;COMMIT;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT sum(balance) FROM accounts"),
            fmt::format("{};SELECT 1;Z;", addition_count));
}

TEST_F(ReadCommittedTest, SkipLockedSkipsARowThatChangesDuringTheStatement) {
  StartQuery(*client_,
             "SELECT id FROM accounts WHERE (SELECT pg_sleep(0.5) IS NOT NULL) "
             "ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
  RunSuccessfully(*other_client_, FormatAddition(1, 1));
  EXPECT_EQ(client_->AwaitReplies(), "2;SELECT 1;Z;");
  EXPECT_EQ(RunInNewSession("SELECT id FROM accounts FOR UPDATE SKIP LOCKED"), "1;SELECT 1;Z;");
}

TEST_F(ReadCommittedTest, WaiterTakesNoUndecidedVersion) {
  const std::vector<std::string> additions(8, FormatAddition(1, 1));
  std::string replies;
  int own_chained_response_count = 0;
  simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    if (message.service != Service::kData || message.sender.role != NodeRole::kData) return;
    const auto reply = *Decode<data_protocol::Reply>(message.bytes);
    const auto* response = std::get_if<data_protocol::Response>(&reply);
    if (response == nullptr || response->predecessor_ids.empty()) return;
    ++chained_response_count_;
    // The others return a row.
    own_chained_response_count += response->chunk.affected_row_count > response->chunk.row_count;
  });
  simulation_.Schedule(100ms, [&] {
    client_->SendQuery("UPDATE accounts SET balance = balance + 1000 WHERE id = 1");
  });
  RunTraffic(additions, [&] {
    replies += client_->TakeReplies();
    if (replies != "UPDATE 1;Z;") return false;
    client_->SendQuery("COMMIT");
    return true;
  });
  EXPECT_GT(chained_response_count_, 0);
  EXPECT_EQ(own_chained_response_count, 0);
}

TEST_F(ReadCommittedTest, CursorSurvivesCleanup) {
  RunSuccessfully(*client_, "DECLARE old CURSOR FOR SELECT balance FROM accounts ORDER BY id");
  for (int round = 0; round < 10; ++round) {
    RunSuccessfully(*other_client_, "UPDATE accounts SET balance = balance + 1");
    RunSuccessfully(*client_, "SELECT 1");
    simulation_.RunFor(2s);
  }
  EXPECT_EQ(client_->RunQuery("FETCH ALL old"), "100;100;FETCH 2;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT sum(balance) FROM accounts"), "220;SELECT 1;Z;");
}

TEST_F(ReadCommittedTest, IdleTransactionRetainsNoSnapshot) {
  RunSuccessfully(*client_, "SELECT count(*) FROM accounts");
  size_t pinned_count = 0;
  int report_count = 0;
  simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    if (message.service != Service::kManagerSession || message.sender != coordinator_.GetId())
      return;
    const auto request = *Decode<session_protocol::Request>(message.bytes);
    const auto* submission = std::get_if<session_protocol::SubmitBatch>(&request);
    if (submission == nullptr || !submission->batch.retention) return;
    ++report_count;
    pinned_count += submission->batch.retention->pinned_snapshots.size();
  });
  for (int round = 0; round < 10; ++round) {
    RunSuccessfully(*other_client_, FormatAddition(1, 1));
    simulation_.RunFor(1s);
  }
  EXPECT_GT(report_count, 0);
  EXPECT_EQ(pinned_count, 0);
  EXPECT_EQ(client_->RunQuery(FormatAddition(1, 1) + "; COMMIT"), "111;UPDATE 1;COMMIT;Z;");
}

TEST_F(ReadCommittedTest, NewestVersionsOfSeveralGroupsAwaitASnapshot) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_,
             "INSERT INTO accounts AS a VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET "
             "balance = a.balance + 1");
  simulation_.Block(manager_, coordinator_);
  RunSuccessfully(*other_client_, "COMMIT");
  simulation_.RunFor(kStepTime);
  EXPECT_EQ(client_->TakeReplies(), "");
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "INSERT 0 2;Z;");
}

TEST_F(ReadCommittedTest, StatementsThatLockOnBothGroupsDoNotFailEachOther) {
  const std::vector<std::string> updates(
      6, fmt::format(
             "{}; SELECT pg_current_xact_id(); UPDATE accounts SET balance = balance + 1; COMMIT",
             kBegin));
  const Duration end_time = simulation_.GetTime() + 1s;
  const int update_count = RunTraffic(updates, [&] { return simulation_.GetTime() > end_time; });
  EXPECT_EQ(client_->RunQuery("SELECT min(balance), max(balance) FROM accounts"),
            fmt::format("{0} {0};SELECT 1;Z;", 100 + update_count));
}

TEST_F(ReadCommittedTest, ParallelLocksDoNotFailAYoungerTransactionThatLocksInOrder) {
  RunSuccessfully(*client_, "SELECT 1");  // It is now the oldest.
  RunSuccessfully(*other_client_, fmt::format("{}; {}", kBegin, FormatAddition(1, 1)));
  StartQuery(*client_, "UPDATE accounts SET balance = 0 WHERE id IN (1, 2)");
  EXPECT_EQ(other_client_->RunQuery(FormatAddition(2, 2) + "; COMMIT"), "102;UPDATE 1;COMMIT;Z;");
  EXPECT_EQ(client_->AwaitReplies(), "UPDATE 2;Z;");
}

TEST_F(ReadCommittedTest, WholeTransactionDoesNotFailAYoungerOneThatLocksInOrder) {
  StartQuery(*other_client_, fmt::format("SELECT pg_sleep(0.1); {}; {}", FormatAddition(1, 10),
                                         FormatAddition(2, 10)));
  RunSuccessfully(*client_, FormatAddition(1, 1));
  simulation_.RunFor(200ms);

  EXPECT_EQ(client_->RunQuery(FormatAddition(2, 1) + "; COMMIT"), "101;UPDATE 1;COMMIT;Z;");
  EXPECT_EQ(other_client_->AwaitReplies(), ";SELECT 1;111;UPDATE 1;111;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, PipelinedStatementsDoNotFailAYoungerTransactionThatLocksInOrder) {
  RunSuccessfully(*other_client_, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts");
  const auto younger = cluster_.LogIn(GetCoordinatorId(1));
  RunSuccessfully(*younger, fmt::format("{}; {}", kBegin, FormatAddition(1, 1)));
  StartQuery(*other_client_, FormatAddition(1, 10) + ";" + FormatAddition(2, 10));

  EXPECT_EQ(younger->RunQuery(FormatAddition(2, 1) + "; COMMIT"), "101;UPDATE 1;COMMIT;Z;");
  EXPECT_EQ(other_client_->AwaitReplies(), "error 40001;Z;");
}

TEST_F(ReadCommittedTest, ReservationOfAClientRetryYieldsToAYoungerTransactionThatLocksInOrder) {
  constexpr std::string_view kFirstRequest = "BEGIN ISOLATION LEVEL REPEATABLE READ";
  RunSuccessfully(*other_client_, kFirstRequest);
  RunSuccessfully(*other_client_, FormatAddition(1, 10));
  RunSuccessfully(*client_, FormatAddition(2, 1) + "; COMMIT");
  ASSERT_EQ(other_client_->RunQuery(FormatAddition(2, 10)), "error 40001;Z;");
  RunSuccessfully(*other_client_, "ROLLBACK");

  const auto younger = cluster_.LogIn(GetCoordinatorId(1));
  RunSuccessfully(*younger, fmt::format("{}; {}", kBegin, FormatAddition(1, 1)));
  RunSuccessfully(*other_client_, kFirstRequest);
  StartQuery(*other_client_, FormatAddition(1, 10));
  EXPECT_EQ(younger->RunQuery(FormatAddition(2, 1)), "102;UPDATE 1;Z;");
  RunSuccessfully(*younger, "ROLLBACK");
  EXPECT_EQ(other_client_->AwaitReplies(), "110;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, OldestWholeTransactionYieldsOnlyEightTimes) {
  constexpr size_t kMaxYieldCount = 8;
  RunSuccessfully(*other_client_, FormatAddition(1, 0));
  const GroupId group = last_responder_.group;
  std::vector<std::string> updates;  // Of rows on one group, which does not have account 2.
  std::string query = "SELECT pg_sleep(0.1);" + FormatAddition(2, 1) + ";";
  for (int id = 3; updates.size() <= kMaxYieldCount; ++id) {
    RunSuccessfully(*other_client_, fmt::format("INSERT INTO accounts VALUES ({}, 100)", id));
    if (last_responder_.group == group) query += updates.emplace_back(FormatAddition(id, 0)) + ";";
  }
  StartQuery(*other_client_, query);
  std::vector<std::unique_ptr<SqlClient>> holders;
  for (const std::string& update : updates)
    RunSuccessfully(*holders.emplace_back(cluster_.LogIn()), fmt::format("{}; {}", kBegin, update));

  for (const auto& holder : holders) {
    simulation_.RunFor(300ms);
    ASSERT_EQ(holder->RunQuery(FormatAddition(2, 0)),
              holder == holders.back() ? "error 40P01;Z;" : "100;UPDATE 1;Z;");
    RunSuccessfully(*holder, "ROLLBACK");
  }
  const std::string replies = other_client_->AwaitReplies();
  EXPECT_TRUE(replies.starts_with(";SELECT 1;101;UPDATE 1;") && replies.ends_with("UPDATE 1;Z;"));
}

TEST_F(ReadCommittedTest, ParallelLocksYieldInACycleWithAnOlderTransaction) {
  const auto parallel_client = cluster_.LogIn();
  RunSuccessfully(*client_, "SELECT 1");  // It is now the oldest.
  RunSuccessfully(*parallel_client, fmt::format("{}; SELECT 1", kBegin));
  RunSuccessfully(*other_client_, fmt::format("{}; INSERT INTO accounts VALUES (4)", kBegin));
  RunSuccessfully(*client_, FormatAddition(1, 1));
  StartQuery(*client_, "INSERT INTO accounts VALUES (4)");
  StartQuery(*parallel_client, "UPDATE accounts SET balance = 0 WHERE id IN (1, 2)");
  EXPECT_EQ(other_client_->RunQuery(FormatAddition(2, 2)), "102;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, OrderByIsTheOrderOfTheLocks) {
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(2, 1));
  StartQuery(*client_,
             "SELECT balance FROM accounts WHERE id IN (1, 2) ORDER BY id DESC FOR UPDATE");
  EXPECT_EQ(RunInNewSession("SELECT id FROM accounts FOR UPDATE SKIP LOCKED"), "1;SELECT 1;Z;");
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "101;100;SELECT 2;Z;");
}

TEST_F(ReadCommittedTest, DeadlockVictimsDoNotRetakeASharedLockInTurn) {
  RunSuccessfully(*client_, FormatAddition(1, 1));
  std::vector<std::unique_ptr<SqlClient>> sharers;
  for (int id = 3; id < 23; ++id) {
    SqlClient& sharer = *sharers.emplace_back(cluster_.LogIn());
    RunSuccessfully(sharer, kBegin);
    if (id % 2 == 0) RunSuccessfully(sharer, fmt::format("INSERT INTO accounts VALUES ({})", id));
    StartQuery(sharer, "SELECT balance FROM accounts WHERE id < 3 FOR SHARE");
  }
  client_->SendQuery("UPDATE accounts SET balance = 7; COMMIT");
  simulation_.RunFor(5s);
  ASSERT_EQ(client_->TakeReplies(), "UPDATE 2;COMMIT;Z;");
  for (const auto& sharer : sharers) EXPECT_EQ(sharer->AwaitReplies(), "7;7;SELECT 2;Z;");
}

TEST_F(ReadCommittedTest, ShortMigrationDoesNotFailTheHolderOfAContendedRow) {
  const auto migrator = cluster_.LogIn();
  RunSuccessfully(*migrator, "CREATE TABLE entries (id int PRIMARY KEY)");
  RunSuccessfully(*migrator, "BEGIN; ALTER TABLE entries ADD amount int");
  RunSuccessfully(*client_, FormatAddition(1, 1));
  StartQuery(*other_client_, FormatAddition(1, 1));
  StartQuery(*client_, "INSERT INTO entries VALUES (1); COMMIT");
  simulation_.RunFor(500ms);
  RunSuccessfully(*migrator, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "INSERT 0 1;COMMIT;Z;");
}

TEST_F(ReadCommittedTest, WriterThatAMigrationAwaitsPassesTheQueueOfItsRow) {
  const auto migrator = cluster_.LogIn();
  RunSuccessfully(*migrator, "CREATE TABLE entries (id int PRIMARY KEY)");
  RunSuccessfully(*client_, FormatAddition(1, 1));
  std::vector<std::unique_ptr<SqlClient>> waiters;
  for (int id = 1; id <= 10; ++id) {
    StartQuery(*waiters.emplace_back(cluster_.LogIn()),
               fmt::format("{}; {}; INSERT INTO entries (id) VALUES ({})", kBegin,
                           FormatAddition(1, 1), id));
  }
  // The migration blocks new writers only once the first one has ended.
  const auto first_writer = cluster_.LogIn();
  RunSuccessfully(*first_writer, "BEGIN; INSERT INTO entries VALUES (-1)");
  StartQuery(*migrator, "ALTER TABLE entries ADD amount int");
  StartQuery(*other_client_,
             fmt::format("{}; INSERT INTO entries VALUES (0); {}", kBegin, FormatAddition(1, 1)));
  StartQuery(*first_writer, "COMMIT");
  RunSuccessfully(*client_, "COMMIT");
  simulation_.RunFor(kStepTime);
  ASSERT_EQ(other_client_->TakeReplies(), "BEGIN;INSERT 0 1;102;UPDATE 1;Z;");
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(migrator->AwaitReplies(), "ALTER TABLE;Z;");
  for (const auto& waiter : waiters) {
    EXPECT_TRUE(waiter->AwaitReplies().ends_with("INSERT 0 1;Z;"));
    RunSuccessfully(*waiter, "COMMIT");
  }
}

TEST_F(ReadCommittedTest, HolderOfATableLockPassesTheQueueOfItsRow) {
  RunSuccessfully(*client_, FormatAddition(1, 1));
  StartQuery(*other_client_, fmt::format("{}; {}", kBegin, FormatAddition(1, 1)));
  const auto migrator = cluster_.LogIn();
  RunSuccessfully(*migrator, "CREATE TABLE entries (id int PRIMARY KEY)");
  RunSuccessfully(*migrator, fmt::format("{}; LOCK entries", kBegin));
  StartQuery(*migrator, FormatAddition(1, 10));
  StartQuery(*client_, "COMMIT");
  EXPECT_EQ(migrator->TakeReplies(), "111;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, BlockerOfATableLockHolderPassesTheQueueOfItsRow) {
  const auto migrator = cluster_.LogIn();
  RunSuccessfully(*migrator, "CREATE TABLE entries (id int PRIMARY KEY)");
  RunSuccessfully(*client_, FormatAddition(1, 1));
  StartQuery(*other_client_, fmt::format("{}; {}", kBegin, FormatAddition(1, 1)));
  const auto blocker = cluster_.LogIn();
  RunSuccessfully(*blocker, fmt::format("{}; {}", kBegin, FormatAddition(2, 1)));
  StartQuery(*blocker, FormatAddition(1, 10));
  RunSuccessfully(*migrator, fmt::format("{}; LOCK entries", kBegin));
  StartQuery(*migrator, FormatAddition(2, 1));
  simulation_.RunFor(kStepTime);
  StartQuery(*client_, "COMMIT");
  EXPECT_EQ(blocker->TakeReplies(), "111;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, DeadlocksOfATableLockHolderShareOneTimeout) {
  const auto migrator = cluster_.LogIn();
  RunSuccessfully(*migrator, "CREATE TABLE entries (id int PRIMARY KEY)");
  RunSuccessfully(*migrator, fmt::format("{}; LOCK entries", kBegin));
  StartQuery(*client_, FormatAddition(1, 1) + "; INSERT INTO entries VALUES (1)");
  StartQuery(*migrator, FormatAddition(1, 10));
  simulation_.RunFor(500ms);
  EXPECT_EQ(migrator->TakeReplies(), "");
  EXPECT_EQ(migrator->AwaitReplies(), "110;UPDATE 1;Z;");
  StartQuery(*other_client_, FormatAddition(2, 1) + "; INSERT INTO entries VALUES (2)");
  StartQuery(*migrator, FormatAddition(2, 10));
  EXPECT_EQ(migrator->TakeReplies(), "110;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, DeadlockReleasesTheLocksOfEveryRun) {
  RunSuccessfully(*client_, "SELECT 1");  // It is now the oldest.
  const auto holder = cluster_.LogIn();
  RunSuccessfully(*holder,
                  fmt::format("BEGIN; {}; {}", FormatAddition(1, 1), FormatAddition(2, 1)));
  // Its first run locks only account 1. The second also needs account 2.
  StartQuery(
      *other_client_,
      fmt::format("{}; UPDATE accounts SET balance = 0 WHERE balance > 100 OR id = 1", kBegin));
  StartQuery(*client_, FormatAddition(2, 1));
  RunSuccessfully(*holder, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "102;UPDATE 1;Z;");
  simulation_.RunFor(kStepTime);
  EXPECT_EQ(client_->RunQuery(FormatAddition(1, 1) + "; COMMIT"), "102;UPDATE 1;COMMIT;Z;");
  EXPECT_EQ(other_client_->AwaitReplies(), "BEGIN;UPDATE 2;Z;");
}

TEST_F(ReadCommittedTest, DeadlockReleasesTheReservationsOfAnEarlierAttempt) {
  RunSuccessfully(*client_, "SELECT 1");  // It is now the oldest.
  const auto holder = cluster_.LogIn();
  RunSuccessfully(*holder, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*other_client_, fmt::format("{}; SELECT count(*) FROM accounts; {}; {}; COMMIT",
                                         kBegin, FormatAddition(2, 1), FormatAddition(1, 1)));
  // That transaction loses this deadlock, and reserves account 1 for its next attempt.
  RunSuccessfully(*holder, FormatAddition(2, 1));
  StartQuery(*client_, FormatAddition(2, 1));
  RunSuccessfully(*holder, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "102;UPDATE 1;Z;");
  simulation_.RunFor(kStepTime);
  client_->SendQuery(FormatAddition(1, 1));
  simulation_.RunFor(1s);
  EXPECT_EQ(client_->TakeReplies(), "102;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, ParallelStatementDoesNotRepeatAPersistentDeadlock) {
  RunSuccessfully(*client_, FormatAddition(1, 1));
  RunSuccessfully(*other_client_, fmt::format("{}; {}", kBegin, FormatAddition(2, 1)));
  client_->SendQuery("UPDATE accounts SET balance = 1");
  other_client_->SendQuery("UPDATE accounts SET balance = 2");
  simulation_.RunFor(1500ms);
  ASSERT_EQ(other_client_->TakeReplies(), "error 40P01;Z;");
  RunSuccessfully(*other_client_, "ROLLBACK");
  EXPECT_EQ(client_->AwaitReplies(), "UPDATE 2;Z;");
}

TEST_F(ReadCommittedTest, DeadlockVictimDoesNotWaitForItsOwnLock) {
  RunSuccessfully(*client_, "SELECT 1 FROM accounts WHERE id = 1 FOR KEY SHARE");
  RunSuccessfully(*other_client_, fmt::format("{}; {}", kBegin, FormatAddition(1, 1)));
  StartQuery(*client_, FormatAddition(1, 1));
  other_client_->SendQuery("SELECT 1 FROM accounts FOR UPDATE");
  simulation_.RunFor(5s);
  EXPECT_EQ(other_client_->TakeReplies(), "error 40P01;Z;");
}

TEST_F(ReadCommittedTest, DeadlockOfAParallelStatementEndsAfterTwoProbes) {
  for (const std::string_view mode : {"KEY SHARE", "SHARE", "UPDATE"}) {
    RunSuccessfully(*client_, fmt::format("SELECT FROM accounts WHERE id = 1 FOR {}", mode));
    // The younger transaction is the victim, so the other coordinator's prefetched IDs must expire.
    simulation_.RunFor(500ms);
    RunSuccessfully(*other_client_, fmt::format("{}; {}", kBegin, FormatAddition(2, 1)));
    client_->SendQuery(FormatAddition(2, 1));
    other_client_->SendQuery("SELECT FROM accounts FOR UPDATE");
    simulation_.RunFor(50ms);
    ASSERT_EQ(other_client_->TakeReplies(), "error 40P01;Z;") << mode;
    EXPECT_EQ(client_->AwaitReplies(), "101;UPDATE 1;Z;");
    RunSuccessfully(*other_client_, "ROLLBACK");
    RunSuccessfully(*client_, "ROLLBACK AND CHAIN");
  }
}

TEST_F(ReadCommittedTest, ReservationOfARetryDoesNotFailAYoungerTransaction) {
  const auto holder = cluster_.LogIn();
  RunSuccessfully(*holder, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*other_client_,
             fmt::format("{}; SELECT count(*) FROM accounts; INSERT INTO accounts VALUES (3); {}; "
                         "{}; COMMIT",
                         kBegin, FormatAddition(2, 1), FormatAddition(1, 1)));
  // That transaction loses this deadlock, and reserves account 1 for its next attempt.
  RunSuccessfully(*holder, FormatAddition(2, 1));
  RunSuccessfully(*client_, "INSERT INTO accounts VALUES (3)");
  RunSuccessfully(*holder, "COMMIT");
  client_->SendQuery(FormatAddition(1, 1));
  simulation_.RunFor(500ms);
  EXPECT_EQ(client_->TakeReplies(), "102;UPDATE 1;Z;");
}

TEST_F(ReadCommittedTest, WholeTransactionBecomesInteractiveAfterATimeout) {
  RunSuccessfully(*client_, "COMMIT; SET statement_timeout = 50");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  EXPECT_EQ(
      client_->RunQuery(fmt::format("{}; SAVEPOINT s; {}; COMMIT", kBegin, FormatAddition(1, 10))),
      "BEGIN;SAVEPOINT;error 57014;Z;");
  RunSuccessfully(*other_client_, "COMMIT");
  RunSuccessfully(*client_, "ROLLBACK TO s");
  EXPECT_EQ(client_->RunQuery(FormatAddition(1, 10)), "111;UPDATE 1;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT 1 / 0"), "error 22012;Z;");
}

TEST_F(ReadCommittedTest, WholeTransactionOutlastsTheRetryDeadline) {
  SimulatedNode& primary = FindPrimaryOfAccount(1);
  RunSuccessfully(*client_, "COMMIT");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  StartQuery(*client_,
             fmt::format("{}; UPDATE accounts SET balance = balance * 2 WHERE id IN (1, 2); COMMIT",
                         kBegin));
  // The first retry starts the deadline.
  simulation_.GetNetwork().BreakLinksBetween(primary.GetHost(), coordinator_.GetHost());
  simulation_.RunFor(22s);
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "BEGIN;UPDATE 2;COMMIT;Z;");
}

TEST_F(ReadCommittedTest, LostLocksFailTheTransaction) {
  SimulatedNode& primary = FindPrimaryOfAccount(1);
  RunSuccessfully(*client_, FormatAddition(1, 1));
  primary.Kill();
  RunSuccessfully(*other_client_, FormatAddition(1, 10));
  EXPECT_EQ(client_->RunQuery("SELECT balance FROM accounts WHERE id = 2"), "error 40001;Z;");
}

}  // namespace
}  // namespace snapshard::simulation
