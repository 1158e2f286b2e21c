// Statements that start before their turn give the results and the errors of a serial run.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

// The parameter is the isolation level.
class EarlyStatementTest : public ContentionFixture,
                           public testing::WithParamInterface<const char*> {
 protected:
  EarlyStatementTest() {
    for (SqlClient* client : {client_.get(), other_client_.get()})
      RunSuccessfully(*client, fmt::format("SET default_transaction_isolation = '{}'", GetParam()));
  }
};

TEST_P(EarlyStatementTest, ErrorDoesNotWaitForTheLockOfALaterStatement) {
  RunSuccessfully(*client_, "INSERT INTO accounts VALUES (3, 100)");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(3, 1));
  // One of the two is on the group of account 3.
  for (const int account_id : {1, 2}) {
    StartQuery(*client_,
               fmt::format("{}; {}; DELETE FROM accounts WHERE id >= 3",
                           FormatAddition(account_id, 1), FormatAddition(3 - account_id, -101)));
    EXPECT_EQ(client_->TakeReplies(), "101;UPDATE 1;error 23514;Z;");
  }
}

TEST_P(EarlyStatementTest, FirstErrorIsReportedAtItsStatement) {
  RunSuccessfully(*client_,
                  "CREATE TABLE payments (id int PRIMARY KEY, key int UNIQUE, account_id bigint "
                  "REFERENCES accounts); INSERT INTO payments VALUES (1, 1, 1)");
  const std::pair<std::string_view, std::string_view> kTestCases[] = {
      {"VALUES (2, 1, 1)", "error 23505;Z;"},
      {"VALUES (2, 2, 3)", "error 23503;Z;"},
      {"VALUES (2, 2, 3) ON CONFLICT (key) DO NOTHING", "error 23503;Z;"},
      {"VALUES (1, 2, 1) ON CONFLICT (key) DO NOTHING", "error 23505;Z;"},
      {"VALUES (2, 2, 1) ON CONFLICT (key) DO NOTHING", "INSERT 0 1;INSERT 0 1;error 23514;Z;"},
      {"VALUES (2, 1, 1) ON CONFLICT (key) DO NOTHING", "INSERT 0 0;INSERT 0 1;error 23514;Z;"},
  };
  for (const auto& [values, expected_replies] : kTestCases) {
    PrefetchIds();
    // The foreign key check must not see the account that the second statement inserts.
    EXPECT_EQ(client_->RunQuery(
                  fmt::format("INSERT INTO payments {}; INSERT INTO accounts VALUES (3, 0); {}; {}",
                              values, FormatAddition(1, -101), FormatAddition(2, -101))),
              expected_replies)
        << values;
  }
}

TEST_P(EarlyStatementTest, SuccessorSeesTheLastRoundOfItsPredecessor) {
  RunSuccessfully(*client_, "CREATE TABLE payments (id int PRIMARY KEY, key int UNIQUE)");
  PrefetchIds();
  EXPECT_EQ(client_->RunQuery("INSERT INTO payments VALUES (1, 2) ON CONFLICT (key) DO NOTHING;"
                              "INSERT INTO payments VALUES (2, 2) ON CONFLICT (key) DO NOTHING;"
                              "DELETE FROM payments WHERE id = 1 RETURNING key;"
                              "INSERT INTO payments VALUES (3, 2)"),
            "INSERT 0 1;INSERT 0 0;2;DELETE 1;INSERT 0 1;Z;");
}

TEST_P(EarlyStatementTest, ForeignKeyCheckSeesTheHolderOfAnEarlierLock) {
  RunSuccessfully(*client_, "CREATE TABLE payments (account_id bigint REFERENCES accounts)");
  // One of the two is not on the group of account 3.
  for (const int account_id : {1, 2}) {
    RunSuccessfully(*client_, "DELETE FROM payments; DELETE FROM accounts WHERE id = 3");
    RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(account_id, 1));
    PrefetchIds();
    StartQuery(*client_, FormatAddition(account_id, 1) + "; INSERT INTO payments VALUES (3)");
    RunSuccessfully(*other_client_, "INSERT INTO accounts VALUES (3, 0); COMMIT");
    EXPECT_EQ(client_->AwaitReplies(), "102;UPDATE 1;INSERT 0 1;Z;");
  }
}

TEST_P(EarlyStatementTest, LargeResultAwaitsTheLastRoundOfALaterStatement) {
  RunSuccessfully(*client_,
                  "CREATE TABLE payments (id int PRIMARY KEY, key int UNIQUE, amount int);"
                  "INSERT INTO payments VALUES (1, 2, 0)");
  for (const std::string_view table_lock : {"", "LOCK payments IN EXCLUSIVE MODE;"}) {
    RunSuccessfully(
        *other_client_,
        fmt::format("BEGIN; {} UPDATE payments SET amount = 1 WHERE id = 1", table_lock));
    PrefetchIds();
    StartQuery(*client_,
               FormatAddition(1, 1) +
                   ", repeat('x', 100000); INSERT INTO payments VALUES (2, 2) ON CONFLICT "
                   "(key) DO UPDATE SET amount = payments.amount + 1 RETURNING amount");
    RunSuccessfully(*other_client_, "COMMIT");
    const std::string replies = client_->AwaitReplies();
    EXPECT_EQ(replies.substr(replies.rfind('x')), "x;UPDATE 1;2;INSERT 0 1;Z;") << table_lock;
  }
}

TEST_P(EarlyStatementTest, SequenceValuesAreThoseOfASerialRun) {
  RunSuccessfully(*client_,
                  "CREATE TABLE entries (id serial PRIMARY KEY, amount int CHECK (amount > 0))");
  constexpr std::string_view kInsert = "INSERT INTO entries (amount) VALUES (1), (1) RETURNING id";
  EXPECT_EQ(client_->RunQuery(fmt::format("{0}; {0}", kInsert)),
            "1;2;INSERT 0 2;3;4;INSERT 0 2;Z;");
  EXPECT_EQ(client_->RunQuery(fmt::format("INSERT INTO entries (amount) VALUES (0); {}", kInsert)),
            "error 23514;Z;");
  EXPECT_EQ(client_->RunQuery(fmt::format("{}; {}", FormatAddition(1, -101), kInsert)),
            "error 23514;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT lastval(), nextval('entries_id_seq')"), "5 6;SELECT 1;Z;");
}

TEST_P(EarlyStatementTest, SequenceValuesIncreaseInTheOrderOfARowLock) {
  RunSuccessfully(*client_, "CREATE TABLE entries (id serial PRIMARY KEY, balance int)");
  const std::string queries[] = {
      FormatAddition(1, 1) + "; INSERT INTO entries (balance) VALUES (102)",
      fmt::format("WITH credit AS ({}) INSERT INTO entries (balance) SELECT * FROM credit",
                  FormatAddition(1, 1))};
  for (const std::string& query : queries) {
    RunSuccessfully(*other_client_, "DELETE FROM entries; UPDATE accounts SET balance = 100");
    PrefetchIds();
    RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
    StartQuery(*client_, query);
    RunSuccessfully(*other_client_, "INSERT INTO entries (balance) VALUES (101); COMMIT");
    client_->AwaitReplies();
    EXPECT_EQ(client_->RunQuery("SELECT balance FROM entries ORDER BY id"), "101;102;SELECT 2;Z;");
  }
}

INSTANTIATE_TEST_SUITE_P(BothLevels, EarlyStatementTest,
                         testing::Values("repeatable read", "read committed"));

}  // namespace
}  // namespace snapshard::simulation
