// Functions beside prepares, retries, repetitions and timeouts. chained_commit_test.cc has the
// undecided predecessors.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

class RoutineTest : public ContentionFixture {
 protected:
  RoutineTest() {
    DefineFunction("add(account bigint, amount bigint)",
                   "RAISE NOTICE 'adding'; UPDATE accounts SET balance = balance + amount "
                   "WHERE id = account RETURNING balance INTO result; RETURN result;");
  }

  void DefineFunction(std::string_view signature, std::string_view statements,
                      std::string_view volatility = "VOLATILE") {
    RunSuccessfully(
        *client_, fmt::format("CREATE OR REPLACE FUNCTION {} RETURNS bigint LANGUAGE plpgsql {} AS "
                              "$$ DECLARE result bigint; BEGIN {} END $$",
                              signature, volatility, statements));
  }

  // Runs `query` while another transaction adds 1 to account 1, and then runs `ending`.
  std::string RunBehindHolder(std::string_view query, std::string_view ending = "COMMIT") {
    RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
    StartQuery(*client_, query);
    RunSuccessfully(*other_client_, ending);
    return client_->AwaitReplies();
  }

  std::string ReadBalances() {
    return other_client_->RunQuery("SELECT balance FROM accounts ORDER BY id");
  }
};

TEST_F(RoutineTest, CallerCarriesNoPrepareBeforeANestedWrite) {
  RunSuccessfully(*client_,
                  "CREATE TABLE entries (id bigint PRIMARY KEY); INSERT INTO entries VALUES (1)");
  EXPECT_EQ(client_->RunQuery("DELETE FROM entries WHERE id = 1 RETURNING add(id, 5)"),
            "105;DELETE 1;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT add(1, n) FROM generate_series(1, 2) n"),
            "106;108;SELECT 2;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT add(1, add(1, -100))"), "16;SELECT 1;Z;");
  DefineFunction(
      "repeat()",
      "FOR i IN 1..2 LOOP UPDATE accounts SET balance = balance + 1 WHERE id = 1; END LOOP; "
      "UPDATE accounts SET balance = balance + 1 WHERE id = 1; RETURN add(1, 1);");
  EXPECT_EQ(client_->RunQuery("SELECT repeat()"), "20;SELECT 1;Z;");
  EXPECT_EQ(ReadBalances(), "20;100;SELECT 2;Z;");
}

TEST_F(RoutineTest, IndependentStatementsOverlap) {
  DefineFunction("transfer(source bigint)",
                 "UPDATE accounts SET balance = balance - 5 WHERE id = source; IF NOT FOUND THEN "
                 "RAISE no_data_found; END IF; "
                 "UPDATE accounts SET balance = balance + 5 WHERE id = 2; RETURN 0;");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
  response_count_ = 0;
  StartQuery(*client_, "SELECT transfer(1)");
  EXPECT_GT(response_count_, 0);
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "0;SELECT 1;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT transfer(9)"), "error P0002;Z;");
  EXPECT_EQ(ReadBalances(), "96;105;SELECT 2;Z;");
}

class DeferredWriteTest : public RoutineTest {
 protected:
  // The updates of account 3, which is on the group of account 2, are awaited one by one.
  static constexpr std::string_view kLoop =
      "FOREACH result IN ARRAY '{3, 3, 3, 3, 1, 2}'::bigint[] LOOP "
      "UPDATE accounts SET balance = balance + amount WHERE id = result; END LOOP;";
  static constexpr std::string_view kInsertion =
      "INSERT INTO entries SELECT 1, unnest('{3, 3, 3, 3, 1, 2}'::bigint[])";

  DeferredWriteTest() {
    RunSuccessfully(*client_, R"(
        INSERT INTO accounts VALUES (3, 10000);
        CREATE TABLE entries (batch int, account bigint, amount bigint);
        CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account; RETURN NULL;
        END $$;
        CREATE TRIGGER post AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post())");
  }

  // Checks that `query` locks account 2 while it waits for account 1, and returns its replies.
  std::string RunOverlapped(std::string_view query) {
    RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
    StartQuery(*client_, query);
    EXPECT_EQ(cluster_.LogIn()->RunQuery("SELECT FROM accounts WHERE id = 2 FOR UPDATE NOWAIT"),
              "error 55P03;Z;");
    RunSuccessfully(*other_client_, "COMMIT");
    return client_->AwaitReplies();
  }
};

TEST_F(DeferredWriteTest, IterationsOverlap) {
  DefineFunction("add_to_all(amount bigint)",
                 fmt::format("{} RETURN sum(balance) FROM accounts;", kLoop));
  EXPECT_EQ(RunOverlapped("SELECT add_to_all(5)"), "10231;SELECT 1;Z;");
}

TEST_F(DeferredWriteTest, TriggersOverlapWithinAReadCommittedStatement) {
  RunSuccessfully(*client_, "BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_EQ(RunOverlapped(fmt::format("{}, 5; COMMIT", kInsertion)), "INSERT 0 6;COMMIT;Z;");
  EXPECT_EQ(ReadBalances(), "106;105;10020;SELECT 3;Z;");
}

TEST_F(DeferredWriteTest, StatementReportsTheErrorOfItsTrigger) {
  RunSuccessfully(*client_, "BEGIN");
  EXPECT_EQ(client_->RunQuery(fmt::format("{}, -101", kInsertion)), "error 23514;Z;");
}

TEST_F(DeferredWriteTest, ErrorPrecedesEveryLaterEffect) {
  RunSuccessfully(*client_, "CREATE SEQUENCE numbers");
  DefineFunction("draw_number()", "RETURN nextval('numbers');");
  for (const std::string_view later_statement :
       {"", "RAISE division_by_zero;", "RAISE NOTICE 'reached';", "PERFORM nextval('numbers');",
        "result := draw_number();",
        "BEGIN PERFORM FROM accounts; EXCEPTION WHEN OTHERS THEN NULL; END;"}) {
    SCOPED_TRACE(later_statement);
    DefineFunction("add_to_all(amount bigint)",
                   fmt::format("{} {} RETURN 0;", kLoop, later_statement));
    RunSuccessfully(*client_, "BEGIN");
    EXPECT_EQ(client_->RunQuery("SELECT add_to_all(-101)"), "error 23514;Z;");
    RunSuccessfully(*client_, "ROLLBACK");
  }
  EXPECT_EQ(client_->RunQuery("SELECT nextval('numbers')"), "1;SELECT 1;Z;");
  EXPECT_EQ(ReadBalances(), "100;100;10000;SELECT 3;Z;");
}

class GuardedTransferTest : public RoutineTest {
 protected:
  void DefineTransfer(std::string_view guard) {
    DefineFunction(
        "transfer(amount bigint)",
        fmt::format("UPDATE accounts SET balance = balance - amount WHERE id = 1 RETURNING balance "
                    "INTO result; {} "
                    "UPDATE accounts SET balance = balance + amount WHERE id = 2; RETURN result;",
                    guard));
  }

  void RunSuccessfulCalls() {
    RunSuccessfully(*client_, "SELECT transfer(0) FROM generate_series(1, 128)");
  }

  // Whether the credit runs while the debit waits for a lock.
  bool IsCreditEarly() {
    RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 1));
    response_count_ = 0;
    StartQuery(*client_, "SELECT transfer(5)");
    const bool is_early = response_count_ > 0;
    RunSuccessfully(*other_client_, "ROLLBACK");
    EXPECT_TRUE(client_->AwaitReplies().ends_with("SELECT 1;Z;"));
    return is_early;
  }
};

TEST_F(GuardedTransferTest, StatementsOverlapAcrossAnAssignmentThatTheyDoNotRead) {
  DefineTransfer("GET DIAGNOSTICS result = ROW_COUNT; result := result + 1;");
  EXPECT_TRUE(IsCreditEarly());
  DefineTransfer("amount := amount + 1;");
  EXPECT_FALSE(IsCreditEarly());
  DefineTransfer("GET DIAGNOSTICS amount = ROW_COUNT;");
  EXPECT_FALSE(IsCreditEarly());
  DefineTransfer("result := (SELECT balance FROM accounts WHERE id = 2);");
  EXPECT_EQ(client_->RunQuery("SELECT transfer(5)"), "112;SELECT 1;Z;");
  EXPECT_EQ(ReadBalances(), "80;117;SELECT 2;Z;");
}

TEST_F(GuardedTransferTest, TestOfAReturnedValueDelaysStatementsOnlyAfterARecentFailure) {
  for (const char* guard :
       {"IF result < 50 THEN RAISE assert_failure; END IF;", "ASSERT result >= 50;"}) {
    SCOPED_TRACE(guard);
    RunSuccessfully(*client_, "UPDATE accounts SET balance = 100");
    DefineTransfer(guard);
    RunSuccessfulCalls();
    EXPECT_TRUE(IsCreditEarly());
    EXPECT_EQ(client_->RunQuery("SELECT transfer(60)"), "error P0004;Z;");
    EXPECT_EQ(ReadBalances(), "95;105;SELECT 2;Z;");
    EXPECT_FALSE(IsCreditEarly());
  }
}

TEST_F(GuardedTransferTest, HandlerOfTheCallerUndoesAnUnexpectedRaise) {
  DefineTransfer("IF result < 50 THEN RAISE 'insufficient funds'; END IF;");
  DefineFunction("try_transfer()",
                 "RETURN transfer(60); EXCEPTION WHEN raise_exception THEN RETURN transfer(1);");
  RunSuccessfulCalls();
  EXPECT_EQ(client_->RunQuery("SELECT try_transfer()"), "99;SELECT 1;Z;");
  EXPECT_EQ(ReadBalances(), "99;101;SELECT 2;Z;");
  EXPECT_FALSE(IsCreditEarly());
}

TEST_F(RoutineTest, RetryRepeatsNoNoticeAndNoEffect) {
  DefineFunction(
      "add_total()",
      "SELECT sum(balance) INTO result FROM accounts; PERFORM add(2, 1); RETURN add(1, result);");
  EXPECT_EQ(RunBehindHolder("SELECT add_total()"), "302;SELECT 1;Z;");
  EXPECT_EQ(client_->GetNoticeCount(), 2);
  EXPECT_EQ(ReadBalances(), "302;101;SELECT 2;Z;");
}

TEST_F(RoutineTest, RepetitionRepeatsNoNoticeAndNoEffect) {
  RunSuccessfully(*client_, "CREATE TABLE entries (id bigint)");
  DefineFunction(
      "add_total()",
      "SELECT sum(balance) INTO result FROM accounts; PERFORM add(2, 1); RETURN add(1, result);");
  RunSuccessfully(*client_, "BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_EQ(RunBehindHolder("INSERT INTO entries VALUES (add_total()) RETURNING id"),
            "302;INSERT 0 1;Z;");
  EXPECT_EQ(client_->GetNoticeCount(), 2);
  EXPECT_EQ(client_->RunQuery("COMMIT; TABLE entries"), "COMMIT;302;SELECT 1;Z;");
  EXPECT_EQ(ReadBalances(), "302;101;SELECT 2;Z;");
}

TEST_F(RoutineTest, EnclosingRunValidatesAReadAfterANewerVersion) {
  RunSuccessfully(*client_, "CREATE TABLE entries (id bigint)");
  DefineFunction("add_and_read()", "PERFORM add(1, 10); RETURN sum(balance) FROM accounts;");
  RunSuccessfully(*client_, "BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_EQ(RunBehindHolder("INSERT INTO entries VALUES (add_and_read()) RETURNING id"),
            "211;INSERT 0 1;Z;");
}

TEST_F(RoutineTest, OnlyAVolatileFunctionTakesNewSnapshotsAtReadCommitted) {
  DefineFunction("read_stable()", "RETURN sum(balance) FROM accounts;", "STABLE");
  DefineFunction("read_volatile()", "RETURN sum(balance) FROM accounts;");
  RunSuccessfully(*client_, "BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_EQ(RunBehindHolder(
                "SELECT concat_ws(' ', add(1, 10), read_stable(), read_volatile(), read_stable())"),
            "111 200 211 200;SELECT 1;Z;");
}

TEST_F(RoutineTest, HandlerCatchesNeitherAConflictNorATimeout) {
  DefineFunction("try_add()",
                 "RETURN add(1, 10); EXCEPTION WHEN serialization_failure OR query_canceled OR "
                 "OTHERS THEN RETURN -1;");
  RunSuccessfully(*client_, "BEGIN; TABLE accounts");
  EXPECT_EQ(RunBehindHolder("SELECT try_add()"), "error 40001;Z;");
  RunSuccessfully(*client_, "ROLLBACK; SET statement_timeout = 10");
  EXPECT_EQ(RunBehindHolder("SELECT try_add()"), "error 57014;Z;");
  EXPECT_EQ(ReadBalances(), "102;100;SELECT 2;Z;");
}

TEST_F(RoutineTest, HandlerRunsUnderASnapshotThatExplainsItsError) {
  DefineFunction("try_add()",
                 "IF add(1, 0) > 100 THEN RAISE 'changed'; END IF; RETURN 0; "
                 "EXCEPTION WHEN OTHERS THEN RETURN sum(balance) FROM accounts;");
  EXPECT_EQ(RunBehindHolder("SELECT try_add()"), "201;SELECT 1;Z;");
}

TEST_F(RoutineTest, CallUsesADefinitionThatItsCoordinatorHasNotReceived) {
  for (const char* statements : {"RETURN 1;", "RETURN add(1, 1);"}) {
    DefineFunction("get_version()", statements);
    for (uint16_t index = 0; index < kMemberCount; ++index)
      simulation_.Block(cluster_.GetNode(GetManagerId(index)),
                        cluster_.GetNode(GetCoordinatorId(0)));
    RunSuccessfully(
        *other_client_,
        "CREATE OR REPLACE FUNCTION get_version() RETURNS bigint LANGUAGE sql AS 'SELECT 2'");
    StartQuery(*client_, "SELECT get_version()");
    simulation_.HealNetwork();
    EXPECT_EQ(client_->AwaitReplies(), "2;SELECT 1;Z;");
  }
  EXPECT_EQ(ReadBalances(), "100;100;SELECT 2;Z;");
}

}  // namespace
}  // namespace snapshard::simulation
