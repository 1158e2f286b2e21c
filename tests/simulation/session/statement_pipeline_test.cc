// Statements that start before their turn give the results and the errors of a serial run.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using StatementPipelineTest = ContentionFixture;

TEST_F(StatementPipelineTest, ErrorDoesNotWaitForTheLockOfALaterStatement) {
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

TEST_F(StatementPipelineTest, FirstErrorIsReportedAtItsStatement) {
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

TEST_F(StatementPipelineTest, WithQueriesThatOverlapKeepTheirOrder) {
  RunSuccessfully(*client_,
                  "CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)");
  const auto run_queries = [&](const std::string& first, const std::string& second,
                               std::string_view root) {
    return client_->RunQuery(fmt::format("WITH a AS ({}), b AS ({}) {}", first, second, root));
  };
  EXPECT_EQ(run_queries(FormatAddition(1, -1), FormatAddition(2, 1), "SELECT * FROM a, b"),
            "99 101;SELECT 1;Z;");
  // A row changes only once in a statement.
  EXPECT_EQ(run_queries(FormatAddition(1, -1), FormatAddition(1, -10), "TABLE a UNION ALL TABLE b"),
            "98;SELECT 1;Z;");
  EXPECT_EQ(run_queries(FormatAddition(1, -1),
                        "UPDATE accounts SET balance = (TABLE a) WHERE id = 2 RETURNING balance",
                        "TABLE b"),
            "97;SELECT 1;Z;");
  // One of the two is not on the group of the payment.
  for (const int account_id : {1, 2}) {
    const std::string insertion = "INSERT INTO payments VALUES (1) RETURNING id";
    const std::string overdraft = FormatAddition(account_id, -1000);
    EXPECT_EQ(run_queries(insertion, overdraft, "SELECT * FROM a, b"), "error 23505;Z;");
    EXPECT_EQ(run_queries(overdraft, insertion, "SELECT * FROM a, b"), "error 23514;Z;");
    EXPECT_EQ(run_queries(FormatAddition(3 - account_id, 1), overdraft, "SELECT 1"),
              "error 23514;Z;");
  }
}

TEST_F(StatementPipelineTest, ReadOfARarelyWrittenTableIsCurrent) {
  RunSuccessfully(*client_,
                  "CREATE TABLE fees (id int PRIMARY KEY, fee int) DISTRIBUTE BY REPLICATION");
  const std::string payment = FormatAddition(1, 0) + "; SELECT fee FROM fees WHERE id = 1";
  PrefetchIds();
  EXPECT_EQ(client_->RunQuery("INSERT INTO fees VALUES (1, 1);" + payment),
            "INSERT 0 1;100;UPDATE 1;1;SELECT 1;Z;");
  for (const std::string_view end : {"COMMIT", "ROLLBACK"}) {
    PrefetchIds();
    // Coordinator 0 starts the payment before it can have heard of the new fee.
    simulation_.Block(cluster_.GetNode(GetManagerId(0)), cluster_.GetNode(GetCoordinatorId(0)));
    RunSuccessfully(*other_client_, fmt::format("UPDATE fees SET fee = {}", end.size()));
    StartQuery(*client_, fmt::format("BEGIN; {}; {}", payment, end));
    simulation_.HealNetwork();
    EXPECT_EQ(client_->AwaitReplies(),
              fmt::format("BEGIN;100;UPDATE 1;{};SELECT 1;{};Z;", end.size(), end));
  }
}

TEST_F(StatementPipelineTest, SequenceValuesAreThoseOfASerialRun) {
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

TEST_F(StatementPipelineTest, SequenceValuesIncreaseInTheOrderOfARowLock) {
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

}  // namespace
}  // namespace snapshard::simulation
