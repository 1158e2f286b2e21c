// Retries of one-shot transactions whose rows and global locks all have other holders.

#include <gmock/gmock.h>

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;

class RetainedLocksTest : public ContentionFixture {
 protected:
  static constexpr int kAccountCount = 12;

  RetainedLocksTest() {
    RunSuccessfully(*client_, fmt::format("INSERT INTO accounts SELECT generate_series(3, {}), 100;"
                                          "CREATE TABLE entries (id int); CREATE SEQUENCE attempts",
                                          kAccountCount));
  }

  void DefineFunction(std::string_view signature, std::string_view statements) {
    RunSuccessfully(*client_,
                    fmt::format("CREATE FUNCTION {} LANGUAGE plpgsql AS $$ DECLARE result bigint; "
                                "BEGIN {} END $$",
                                signature, statements));
  }

  // Each account has a holder that adds 1, and commits once `query` waits for it.
  std::string RunBehindHolders(std::string_view query) {
    std::map<std::string, std::unique_ptr<SqlClient>> holders;  // By the result with their pid.
    for (int id = 1; id <= kAccountCount; ++id) {
      auto holder = cluster_.LogIn(GetCoordinatorId(1));
      const std::string process_id = holder->RunQuery("SELECT pg_backend_pid()");
      RunSuccessfully(*holder, "BEGIN;" + FormatAddition(id, 1));
      holders[process_id] = std::move(holder);
    }
    StartQuery(*client_, fmt::format("SELECT FROM nextval('attempts'); {}", query));
    for (int step = 0; step < 10 * kAccountCount && !holders.empty(); ++step) {
      const auto holder = holders.extract(
          other_client_->RunQuery("SELECT min(holder_pid) FROM snapshard_lock_waits"));
      if (holder) RunSuccessfully(*holder.mapped(), "COMMIT");
      simulation_.RunFor(kStepTime);
    }
    return client_->AwaitReplies();
  }

  int GetAttemptCount() { return std::stoi(client_->RunQuery("SELECT last_value FROM attempts")); }
};

TEST_F(RetainedLocksTest, OutdatedAttemptLocksTheRowsOfAllCalls) {
  DefineFunction("credit(account bigint) RETURNS bigint",
                 "UPDATE accounts SET balance = balance + 1 WHERE id = account "
                 "RETURNING balance INTO result; RETURN result;");
  EXPECT_THAT(RunBehindHolders("SELECT pg_advisory_lock(1); "
                               "SELECT sum(credit(id) - balance) FROM accounts"),
              EndsWith(";12;SELECT 1;Z;"));
  EXPECT_LE(GetAttemptCount(), 5);
  // The lock counts once, although each attempt has taken it.
  EXPECT_THAT(client_->RunQuery("SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)"),
              EndsWith("t f;SELECT 1;Z;"));
}

TEST_F(RetainedLocksTest, LoopOnInconsistentValuesEnds) {
  DefineFunction("await_balance(account bigint, expected bigint) RETURNS bigint",
                 "LOOP SELECT balance INTO result FROM accounts WHERE id = account FOR UPDATE; "
                 "EXIT WHEN result = expected; END LOOP; RETURN 1;");
  EXPECT_THAT(RunBehindHolders("SELECT sum(await_balance(id, balance)) FROM accounts"),
              EndsWith(";12;SELECT 1;Z;"));
}

TEST_F(RetainedLocksTest, LoopThatCallsAFunctionInAnExpressionEnds) {
  DefineFunction("lock_balance(account bigint) RETURNS bigint",
                 "SELECT balance INTO result FROM accounts WHERE id = account FOR UPDATE; "
                 "RETURN result;");
  DefineFunction("await_balance(account bigint, expected bigint) RETURNS bigint",
                 "LOOP EXIT WHEN lock_balance(account) = expected; END LOOP; RETURN 1;");
  RunSuccessfully(*client_, "SET statement_timeout = '5s'");
  EXPECT_THAT(RunBehindHolders("SELECT sum(await_balance(id, balance)) FROM accounts"),
              EndsWith(";12;SELECT 1;Z;"));
}

TEST_F(RetainedLocksTest, LoopOfADeferredTriggerEnds) {
  DefineFunction(
      "await_balance() RETURNS trigger",
      "DECLARE expected bigint := (SELECT balance FROM accounts WHERE id = NEW.id); "
      "BEGIN LOOP SELECT balance INTO result FROM accounts WHERE id = NEW.id FOR UPDATE; "
      "EXIT WHEN result = expected; END LOOP; END; RETURN NEW;");
  RunSuccessfully(*client_,
                  "CREATE CONSTRAINT TRIGGER await AFTER INSERT ON entries INITIALLY DEFERRED "
                  "FOR EACH ROW EXECUTE FUNCTION await_balance(); SET statement_timeout = '5s'");
  EXPECT_THAT(RunBehindHolders("INSERT INTO entries SELECT generate_series(1, 12)"),
              EndsWith("INSERT 0 12;Z;"));
}

TEST_F(RetainedLocksTest, DeferredTriggerReportsNoErrorOfInconsistentValues) {
  DefineFunction("compare_totals() RETURNS trigger",
                 "SELECT sum(balance) INTO result FROM accounts; "
                 "FOR i IN 1..12 LOOP UPDATE accounts SET balance = balance + 1 WHERE id = i "
                 "RETURNING result - balance + 1 INTO result; END LOOP; "
                 "IF result <> 0 THEN RAISE data_exception; END IF; RETURN NEW;");
  RunSuccessfully(*client_,
                  "CREATE CONSTRAINT TRIGGER compare AFTER INSERT ON entries INITIALLY DEFERRED "
                  "FOR EACH ROW EXECUTE FUNCTION compare_totals()");
  EXPECT_THAT(RunBehindHolders("INSERT INTO entries VALUES (1)"), EndsWith("INSERT 0 1;Z;"));
  EXPECT_LE(GetAttemptCount(), 5);
}

TEST_F(RetainedLocksTest, LateLockKeepsItsTimeoutAcrossAttempts) {
  // Only the first attempt requests advisory lock 2, after its row.
  DefineFunction("fail_twice() RETURNS void",
                 "result := nextval('attempts'); PERFORM pg_advisory_lock(1); "
                 "UPDATE accounts SET balance = balance + 1 WHERE id = 1; "
                 "IF result = 1 THEN PERFORM pg_advisory_lock(2); END IF; "
                 "IF result <= 2 THEN RAISE serialization_failure; END IF; PERFORM pg_sleep(2);");
  StartQuery(*client_, "SELECT fail_twice()");
  simulation_.RunFor(1s);
  EXPECT_EQ(other_client_->RunQuery("SELECT pg_try_advisory_lock(2)"), "t;SELECT 1;Z;");
  EXPECT_THAT(client_->AwaitReplies(), EndsWith("SELECT 1;Z;"));
  EXPECT_EQ(GetAttemptCount(), 3);
}

TEST_F(RetainedLocksTest, TriggerGetsABusyRowBehindABusyTableLock) {
  DefineFunction("credit() RETURNS trigger",
                 "UPDATE accounts SET balance = balance + 1 WHERE id = 1; RETURN NEW;");
  RunSuccessfully(*client_,
                  "CREATE TABLE mutex (); CREATE TRIGGER credit BEFORE INSERT ON entries "
                  "FOR EACH ROW EXECUTE FUNCTION credit()");
  constexpr std::string_view kLock = "BEGIN; LOCK TABLE mutex";
  auto lock_holder = cluster_.LogIn(), next_lock_holder = cluster_.LogIn();
  RunSuccessfully(*lock_holder, kLock);
  StartQuery(*client_, fmt::format("{}; INSERT INTO entries VALUES (1); COMMIT", kLock));
  std::string replies;
  for (int turn = 0; turn < 8 && replies.empty(); ++turn) {
    RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
    StartQuery(*next_lock_holder, kLock);
    RunSuccessfully(*lock_holder, "COMMIT");
    simulation_.RunFor(kStepTime);
    RunSuccessfully(*other_client_, "COMMIT");
    EXPECT_EQ(next_lock_holder->AwaitReplies(), "BEGIN;LOCK TABLE;Z;");
    std::swap(lock_holder, next_lock_holder);
    simulation_.RunFor(100ms);
    replies = client_->TakeReplies();
  }
  EXPECT_EQ(replies, "BEGIN;LOCK TABLE;INSERT 0 1;COMMIT;Z;");
}

}  // namespace
}  // namespace snapshard::simulation
