// Functions that run on a data node. tests/models/call_reads.py models the rule for their reads.

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "common/metrics.h"
#include "common/query_memory.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

// `client_` uses READ COMMITTED. The entries of an account are on its group.
class DelegatedCallTest : public ContentionFixture {
 protected:
  DelegatedCallTest() {
    RunSuccessfully(*client_,
                    "CREATE TABLE entries (account_id bigint, id bigint, amount bigint, "
                    "PRIMARY KEY (account_id, id))");
    RunSuccessfully(*client_, "SET default_transaction_isolation = 'read committed'");
  }

  static uint64_t CountCalls(std::string_view outcome = "delegated") {
    return GetCounterValue(fmt::format("coordinator_{}_calls_total", outcome));
  }

  // Defines f(account, change), which adds `change` to the balance, and then runs `statements`.
  static std::string FormatFunction(std::string_view statements) {
    return fmt::format(
        "CREATE OR REPLACE FUNCTION f(account bigint, change bigint) RETURNS bigint LANGUAGE "
        "plpgsql AS $$ DECLARE result bigint; BEGIN UPDATE accounts SET balance = balance + change "
        "WHERE id = account RETURNING balance INTO result; {} RETURN result; END $$",
        statements);
  }

  // Calls the function without an effect until the coordinator delegates it.
  void WarmUp() {
    const uint64_t initial_count = CountCalls();
    for (int count = 0; count < 8; ++count)
      RunSuccessfully(*client_, fmt::format("SELECT f({}, 0)", 1 + count % 2));
    ASSERT_GT(CountCalls(), initial_count);
  }

  void DefineFunction(std::string_view statements) {
    RunSuccessfully(*client_, FormatFunction(statements));
    WarmUp();
  }

  // A transaction runs `head_query`, passes account 1 on, and cannot reach the manager.
  void StartUndecidedHead(std::string_view head_query) {
    const auto holder = cluster_.LogIn();
    RunSuccessfully(*holder, "BEGIN;" + FormatAddition(1, 0));
    StartQuery(*other_client_, head_query);
    for (uint16_t index = 0; index < kMemberCount; ++index)
      simulation_.Block(head_coordinator_, cluster_.GetNode(GetManagerId(index)));
    RunSuccessfully(*holder, "ROLLBACK");
    simulation_.RunFor(kStepTime);
  }

  std::string ReadBalances() {
    return client_->RunQuery("SELECT balance FROM accounts ORDER BY id");
  }

  // It depends on the first statement's result, and locks all that it reads.
  static constexpr std::string_view kDeletion =
      "DELETE FROM entries WHERE account_id = account AND id = result;";
  static constexpr std::string_view kSum =
      "SELECT result + coalesce(sum(amount), 0) INTO result FROM entries WHERE account_id = "
      "account;";

  SimulatedNode& head_coordinator_ = cluster_.GetNode(GetCoordinatorId(1));
};

TEST_F(DelegatedCallTest, TakesOneRequestAndSeesItsOwnWrites) {
  DefineFunction(
      "FOR n IN 1..change + 1 LOOP INSERT INTO entries VALUES (account, n, change) ON CONFLICT "
      "(account_id, id) DO UPDATE SET amount = excluded.amount; END LOOP;" +
      std::string(kSum));
  response_count_ = 0;
  EXPECT_EQ(client_->RunQuery("SELECT f(1, 9)"), "199;SELECT 1;Z;");
  EXPECT_EQ(response_count_, 1);
  EXPECT_EQ(ReadBalances(), "109;100;SELECT 2;Z;");
}

TEST_F(DelegatedCallTest, QuerySeesEveryEarlierHolderOfTheCallsLocks) {
  DefineFunction("PERFORM FROM accounts WHERE id = account FOR UPDATE;" + std::string(kSum));
  for (const char* lock : {"UPDATE accounts SET balance = 100 WHERE id = 1",
                           "SELECT FROM accounts WHERE id = 1 FOR UPDATE",
                           "SELECT FROM accounts WHERE id = 1 FOR KEY SHARE"}) {
    SCOPED_TRACE(lock);
    RunSuccessfully(*other_client_, "DELETE FROM entries");
    RunSuccessfully(*other_client_, fmt::format("BEGIN; {}", lock));
    const uint64_t delegated_count = CountCalls();
    StartQuery(*client_, "SELECT f(1, 0)");
    RunSuccessfully(*other_client_, "INSERT INTO entries VALUES (1, 1, 5); COMMIT");
    EXPECT_EQ(client_->AwaitReplies(), "105;SELECT 1;Z;");
    EXPECT_EQ(CountCalls(), delegated_count + 1);
  }
}

TEST_F(DelegatedCallTest, QuerySeesTheSpilledRowsOfAnEarlierHolder) {
  DefineFunction(kSum);
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 0));
  // The rows that the function reads are the last ones, and so are spilled.
  RunSuccessfully(*other_client_,
                  "INSERT INTO entries SELECT CASE WHEN n <= 30000 THEN 10 + n % 50 ELSE 1 END, n, "
                  "1 FROM generate_series(1, 30003) n");
  StartQuery(*client_, "SELECT f(1, 0)");
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "103;SELECT 1;Z;");
}

TEST_F(DelegatedCallTest, QuerySeesARowThatHasReachedTheStoreDuringItsLockWait) {
  DefineFunction(kSum);
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 0));
  StartQuery(*client_, "SELECT f(1, 0)");
  const auto writer = cluster_.LogIn();
  RunSuccessfully(*writer, "INSERT INTO entries VALUES (1, 1, 5)");
  // The primary writes back only once enough commits have passed the horizon.
  for (int count = 0; count < 60; ++count) {
    RunSuccessfully(
        *writer,
        fmt::format("INSERT INTO entries SELECT n, {}, 0 FROM generate_series(3, 300) n", count));
    simulation_.RunFor(500ms);
  }
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "105;SELECT 1;Z;");
}

TEST_F(DelegatedCallTest, JoinsAChainAndPassesItsLocksOn) {
  DefineFunction(kDeletion);
  RunSuccessfully(*client_, "INSERT INTO entries VALUES (1, 41, 0), (1, 43, 0)");
  StartUndecidedHead(FormatAddition(1, -60));
  const uint64_t delegated_count = CountCalls();
  StartQuery(*client_, "SELECT f(1, 1)");
  const auto successor = cluster_.LogIn();
  chained_response_count_ = 0;
  StartQuery(*successor, FormatAddition(1, 2));
  EXPECT_GT(chained_response_count_, 0);
  EXPECT_EQ(client_->TakeReplies(), "");
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "41;SELECT 1;Z;");
  EXPECT_EQ(successor->AwaitReplies(), "43;UPDATE 1;Z;");
  EXPECT_EQ(CountCalls(), delegated_count + 1);
}

// The call works on the head's version, so it must see whatever commits before the head.
TEST_F(DelegatedCallTest, UnlockedReadAwaitsThePredecessors) {
  DefineFunction(
      "DELETE FROM entries WHERE account_id = account AND id = result AND amount > 0;"
      "IF FOUND THEN result := -1; END IF;");
  RunSuccessfully(*client_, "INSERT INTO entries VALUES (1, 40, 0)");
  StartUndecidedHead(FormatAddition(1, -60));
  StartQuery(*client_, "SELECT f(1, 0)");
  const auto writer = cluster_.LogIn();
  RunSuccessfully(*writer, "UPDATE entries SET amount = 1 WHERE account_id = 1 AND id = 40");
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "-1;SELECT 1;Z;");
}

TEST_F(DelegatedCallTest, OutdatedQueryRestartsOnThePrimaryAndWritesOnce) {
  DefineFunction(
      "INSERT INTO entries SELECT account, -result, count(*) FROM entries WHERE account_id = "
      "account AND id > 0 HAVING change > 0;");
  RunSuccessfully(*other_client_,
                  "BEGIN; INSERT INTO entries VALUES (1, 1, 5), (1, 2, 5);" + FormatAddition(1, 0));
  const uint64_t outdated_count = CountCalls("outdated");
  const uint64_t delegated_count = CountCalls();
  StartQuery(*client_, "SELECT f(1, 1)");
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "101;SELECT 1;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT amount FROM entries WHERE id < 0"), "2;SELECT 1;Z;");
  EXPECT_EQ(CountCalls("outdated"), outdated_count);
  EXPECT_EQ(CountCalls(), delegated_count + 1);
}

// The first query reads no version of the holder, so only the second is outdated.
TEST_F(DelegatedCallTest, QueryOfAStableFunctionDoesNotRestartAlone) {
  RunSuccessfully(*client_, R"(
    CREATE FUNCTION add_entries(account bigint) RETURNS bigint STABLE LANGUAGE plpgsql AS $$
    DECLARE total bigint := (SELECT count(*) FROM entries WHERE account_id = account AND id = 1);
    BEGIN
      RETURN total + (SELECT count(*) FROM entries WHERE account_id = account AND id = 2);
    END $$)");
  DefineFunction("result := add_entries(account);");
  RunSuccessfully(*other_client_,
                  "BEGIN; INSERT INTO entries VALUES (1, 2, 5);" + FormatAddition(1, 0));
  const uint64_t outdated_count = CountCalls("outdated");
  StartQuery(*client_, "SELECT f(1, 0)");
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "1;SELECT 1;Z;");
  EXPECT_EQ(CountCalls("outdated"), outdated_count + 1);
}

// Each call counts the entries of all earlier ones, so a missed entry gives a duplicate number.
TEST_F(DelegatedCallTest, QueuedCallsThatReadEachOthersWritesAreNotRepeated) {
  DefineFunction(
      "INSERT INTO entries VALUES (account, result * change, (SELECT count(*) FROM entries WHERE "
      "account_id = account AND id > 0)) ON CONFLICT DO NOTHING;");
  RunSuccessfully(*client_, "ALTER ROLE ALL SET default_transaction_isolation = 'read committed'");
  const uint64_t outdated_count = CountCalls("outdated");
  const uint64_t delegated_count = CountCalls();
  const Duration end_time = simulation_.GetTime() + 500ms;
  const int call_count = RunTraffic(std::vector<std::string>(8, "SELECT f(1, 1)"),
                                    [&] { return simulation_.GetTime() > end_time; });
  EXPECT_EQ(client_->RunQuery("SELECT count(*) FROM entries WHERE amount = id - 101"),
            fmt::format("{};SELECT 1;Z;", call_count));
  EXPECT_GT(CountCalls(), delegated_count + call_count / 2);
  EXPECT_EQ(CountCalls("outdated"), outdated_count);
}

TEST_F(DelegatedCallTest, ErrorFromAnAbortedPredecessorIsNotReported) {
  DefineFunction(std::string(kDeletion) + "IF result < 50 THEN RAISE no_data_found; END IF;");
  StartUndecidedHead(FormatAddition(1, -60));
  StartQuery(*client_, "SELECT f(1, 1)");
  head_coordinator_.Kill();
  simulation_.HealNetwork();
  CHECK_OK(head_coordinator_.Start());  // The new process ends the old one's manager session.
  EXPECT_EQ(client_->AwaitReplies(), "101;SELECT 1;Z;");
}

TEST_F(DelegatedCallTest, RaiseAbortsNoOtherTransaction) {
  DefineFunction(std::string(kDeletion) + "IF change = 7 THEN RAISE no_data_found; END IF;");
  const uint64_t abort_count = GetCounterValue("data_dependent_aborts_total");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 0));
  StartQuery(*client_, "SELECT f(1, 7)");
  const auto successor = cluster_.LogIn();
  StartQuery(*successor, FormatAddition(1, 2));
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "error P0002;Z;");
  EXPECT_EQ(successor->AwaitReplies(), "102;UPDATE 1;Z;");
  EXPECT_EQ(GetCounterValue("data_dependent_aborts_total"), abort_count);
}

TEST_F(DelegatedCallTest, CommitRequiresAnUnchangedCatalog) {
  RunSuccessfully(*client_, "CREATE ROLE teller; GRANT ALL ON accounts, entries TO teller");
  const struct {
    std::string ddl, expected_replies;
  } kTestCases[] = {{FormatFunction(std::string(kSum) + "result := -1;"), "-1;SELECT 1;Z;"},
                    {"REVOKE EXECUTE ON FUNCTION f FROM PUBLIC", "error 42501;Z;"}};
  for (const auto& test_case : kTestCases) {
    RunSuccessfully(*client_, "RESET ROLE;" + FormatFunction(kSum) + "; SET ROLE teller");
    WarmUp();
    // A wait for a lock would by itself require a newer snapshot.
    simulation_.Block(cluster_.GetNode(GetCoordinatorId(0)), FindPrimaryOfAccount(1));
    StartQuery(*client_, "SELECT f(1, 1)");
    RunSuccessfully(*other_client_, test_case.ddl);
    simulation_.HealNetwork();
    EXPECT_EQ(client_->AwaitReplies(), test_case.expected_replies);
  }
  EXPECT_EQ(ReadBalances(), "101;100;SELECT 2;Z;");
}

TEST_F(DelegatedCallTest, RunsOnceAcrossAFailover) {
  DefineFunction(kSum);
  SimulatedNode& primary = FindPrimaryOfAccount(1);
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 50));
  StartQuery(*client_, "SELECT f(1, 1)");
  primary.Kill();
  EXPECT_EQ(client_->AwaitReplies(), "101;SELECT 1;Z;");
  EXPECT_EQ(ReadBalances(), "101;100;SELECT 2;Z;");
}

TEST_F(DelegatedCallTest, LockTimeoutIsNotSpentTwice) {
  DefineFunction(kSum);
  RunSuccessfully(*client_, "SET lock_timeout = 1000");
  RunSuccessfully(*other_client_, "BEGIN;" + FormatAddition(1, 0));
  const Duration start_time = simulation_.GetTime();
  EXPECT_EQ(client_->RunQuery("SELECT f(1, 1)"), "error 55P03;Z;");
  EXPECT_LT(simulation_.GetTime() - start_time, 1500ms);
}

TEST_F(DelegatedCallTest, CoordinatorRunsWhatTheDataNodeDeclines) {
  RunSuccessfully(*client_, "CREATE SEQUENCE numbers; CREATE TABLE fees (id bigint PRIMARY KEY)");
  const struct {
    std::string_view statements, expected_result;
    int notice_count = 0;
  } kTestCases[] = {
      {"SELECT balance INTO result FROM accounts WHERE id = 2;", "100"},
      {"SELECT sum(balance) INTO result FROM accounts;", "201"},
      {"INSERT INTO fees VALUES (account);", "101"},
      {"result := nextval('numbers');", "1"},
      {"result := length(current_setting('transaction_isolation'));", "14"},
      {"DECLARE relation regclass; BEGIN relation := 'fees'::text; END;", "101"},
      {"RAISE NOTICE 'large change';", "101", 1},
      {"EXECUTE 'SELECT 5' INTO result;", "5"},
      {"BEGIN result := 1 / 0; EXCEPTION WHEN division_by_zero THEN result := 6; END;", "6"},
      {"SELECT count(*) INTO result FROM pg_class WHERE relname = 'fees';", "1"},
      {"FOR n IN 1..20000 LOOP result := n; END LOOP;", "20000"},
      {"FOR n IN 1..3000000 LOOP END LOOP;", "101"},
      {"INSERT INTO entries SELECT account, n, 0 FROM generate_series(1, 6000) n;", "101"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.statements);
    RunSuccessfully(*client_, "UPDATE accounts SET balance = 100");
    DefineFunction(fmt::format("{} IF change > 0 THEN {} END IF;", kSum, test_case.statements));
    const uint64_t declined_count = CountCalls("declined");
    const int notice_count = client_->GetNoticeCount();
    EXPECT_EQ(client_->RunQuery("SELECT f(1, 1)"),
              fmt::format("{};SELECT 1;Z;", test_case.expected_result));
    EXPECT_EQ(CountCalls("declined"), declined_count + 1);
    EXPECT_EQ(client_->GetNoticeCount(), notice_count + test_case.notice_count);
    EXPECT_EQ(ReadBalances(), "101;100;SELECT 2;Z;");
  }
}

TEST_F(DelegatedCallTest, PrimaryResolvesNamesWithTheCallersSearchPath) {
  RunSuccessfully(*client_, R"(
    CREATE SCHEMA tenant;
    CREATE FUNCTION public.get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
    CREATE FUNCTION tenant.get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END')");
  for (const char* setting : {"ALTER FUNCTION f SECURITY DEFINER SET search_path = tenant, public",
                              "SET search_path = tenant, public"}) {
    SCOPED_TRACE(setting);
    RunSuccessfully(*client_, FormatFunction(std::string(kSum) + "result := get_fee();"));
    RunSuccessfully(*client_, setting);
    WarmUp();
    const uint64_t delegated_count = CountCalls();
    EXPECT_EQ(client_->RunQuery("SELECT f(1, 0)"), "2;SELECT 1;Z;");
    EXPECT_EQ(CountCalls(), delegated_count + 1);
  }
}

// A coordinator can have more query memory than the primary.
TEST_F(DelegatedCallTest, PrimaryDeclinesACallThatExceedsItsQueryMemory) {
  DefineFunction(std::string(kSum) +
                 "IF change > 0 THEN SELECT cardinality(array_agg(repeat('x', 1000 + n % 2))) "
                 "INTO result FROM generate_series(1, 20000) n; END IF;");
  const uint64_t declined_count = CountCalls("declined");
  const absl::Cleanup remove_limit = [] { SetQueryMemoryLimit(INT64_MAX); };
  SetQueryMemoryLimit(int64_t{8} << 20);
  data_message_observer_ = [&](const ObservedMessage&) {
    if (CountCalls("declined") > declined_count) SetQueryMemoryLimit(INT64_MAX);
  };
  EXPECT_EQ(client_->RunQuery("SELECT f(1, 1)"), "20000;SELECT 1;Z;");
}

TEST_F(DelegatedCallTest, StableCallDoesNotSeeAVolatileCallOfTheSameExpression) {
  RunSuccessfully(*client_, R"(
    CREATE FUNCTION get_balance(bigint) RETURNS bigint STABLE LANGUAGE plpgsql AS
      'BEGIN RETURN (SELECT balance FROM accounts WHERE id = $1); END';
    CREATE FUNCTION credit(bigint) RETURNS bigint LANGUAGE plpgsql AS
      'BEGIN UPDATE accounts SET balance = balance + 5 WHERE id = $1; RETURN $1; END')");
  DefineFunction(std::string(kSum) +
                 "IF change > 0 THEN result := get_balance(credit(account)); END IF;");
  EXPECT_EQ(client_->RunQuery("SELECT f(1, 1)"), "101;SELECT 1;Z;");
  RunSuccessfully(*client_, "SET default_transaction_isolation = 'repeatable read'");
  EXPECT_EQ(client_->RunQuery("SELECT f(1, 1)"), "107;SELECT 1;Z;");
}

// The call reads without a lock, so each of its queries has its own snapshot.
class CallAcrossGroupsTest : public DelegatedCallTest {
 protected:
  // `other_client_` finishes `query` behind a holder of account 1, and cannot reach the manager.
  // Then `client_` calls a function on that account.
  void StartCallBehind(std::string_view query) {
    DefineFunction(kDeletion);
    RunSuccessfully(*client_, "INSERT INTO entries VALUES (1, 41, 0)");
    RunSuccessfully(*other_client_, "SET default_transaction_isolation = 'read committed'");
    StartUndecidedHead(query);
    chained_response_count_ = 0;
    StartQuery(*client_, "SELECT f(1, 1)");
  }

  void DefineTransfer() {
    RunSuccessfully(*client_, R"(
      CREATE FUNCTION transfer() RETURNS bigint LANGUAGE plpgsql AS $$
      DECLARE amount bigint := (SELECT 60 + count(*) FROM entries WHERE account_id = 2);
      BEGIN
        UPDATE accounts SET balance = balance + amount WHERE id = 2;
        UPDATE accounts SET balance = balance - amount WHERE id = 1;
        RETURN amount;
      END $$)");
  }
};

TEST_F(CallAcrossGroupsTest, PassesItsLocksOnWhenItReturns) {
  DefineTransfer();
  StartCallBehind("SELECT transfer()");
  EXPECT_EQ(chained_response_count_, 1);
  EXPECT_EQ(client_->TakeReplies(), "");
  simulation_.HealNetwork();
  EXPECT_EQ(other_client_->AwaitReplies(), "60;SELECT 1;Z;");
  EXPECT_EQ(client_->AwaitReplies(), "41;SELECT 1;Z;");
  EXPECT_EQ(ReadBalances(), "41;160;SELECT 2;Z;");
}

TEST_F(CallAcrossGroupsTest, SuccessorRunsAgainAfterItsAbort) {
  DefineTransfer();
  StartCallBehind("SELECT transfer()");
  ASSERT_EQ(chained_response_count_, 1);
  head_coordinator_.Kill();
  simulation_.HealNetwork();
  CHECK_OK(head_coordinator_.Start());
  EXPECT_EQ(client_->AwaitReplies(), "101;SELECT 1;Z;");
  EXPECT_EQ(ReadBalances(), "101;100;SELECT 2;Z;");
}

// The prepare of that increment could wait for a transaction that depends on the successor.
TEST_F(CallAcrossGroupsTest, KeepsItsLocksIfItHasAnIncrement) {
  RunSuccessfully(*client_, R"(
    CREATE TABLE totals (id bigint PRIMARY KEY, total bigint);
    ALTER TABLE totals ALTER COLUMN total SET (reservable = true);
    INSERT INTO totals VALUES (2, 0);
    CREATE FUNCTION withdraw() RETURNS void LANGUAGE plpgsql AS $$
    DECLARE amount bigint := (SELECT 60 + count(*) FROM entries WHERE account_id = 2);
    BEGIN
      UPDATE totals SET total = total + amount WHERE id = 2;
      UPDATE accounts SET balance = balance - amount WHERE id = 1;
    END $$)");
  StartCallBehind("SELECT withdraw()");
  EXPECT_EQ(chained_response_count_, 0);
  simulation_.HealNetwork();
  EXPECT_EQ(client_->AwaitReplies(), "41;SELECT 1;Z;");
}

TEST_F(DelegatedCallTest, OnlyASoleCallAtReadCommittedIsDelegated) {
  DefineFunction(kSum);
  const uint64_t delegated_count = CountCalls();
  for (const char* query :
       {"SELECT f(1, 0), f(1, 0)", "SELECT f(id, 0) FROM accounts WHERE id = 1",
        "SELECT f(1, 0); SELECT 1", "UPDATE accounts SET balance = 0 WHERE id = 2; SELECT f(1, 0)",
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT f(1, 0); COMMIT",
        "BEGIN; SAVEPOINT s; SELECT f(1, 0); COMMIT",
        "BEGIN; SET LOCAL snapshard.delegate_calls = off; SELECT f(1, 0); COMMIT"})
    RunSuccessfully(*client_, query);
  EXPECT_EQ(client_->RunQuery("BEGIN READ ONLY; SELECT f(1, 0); COMMIT"), "BEGIN;error 25006;Z;");
  RunSuccessfully(*client_, "ROLLBACK");
  EXPECT_EQ(CountCalls(), delegated_count);
  RunSuccessfully(*client_, "BEGIN; SELECT f(1, 0); COMMIT");
  EXPECT_EQ(CountCalls(), delegated_count + 1);
}

// Each routine has the same result in every call, and the first calls run on the coordinator.
TEST_F(DelegatedCallTest, ResultsEqualThoseOfTheCoordinator) {
  RunSuccessfully(*client_, R"(
    CREATE TYPE level AS ENUM ('low', 'high');
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE TABLE events (account_id bigint REFERENCES accounts, day int, level level, size positive)
      PARTITION BY LIST (day);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
    CREATE TABLE marks (account_id bigint, id int, PRIMARY KEY (account_id, id));
    CREATE TABLE notes (account_id bigint, id int, PRIMARY KEY (account_id, id),
                        FOREIGN KEY (account_id, id) REFERENCES marks);
    CREATE TABLE rates (id int PRIMARY KEY, rate numeric) DISTRIBUTE BY REPLICATION;
    INSERT INTO rates VALUES (1, 1.50);
    INSERT INTO entries VALUES (1, 1, 10), (1, 2, 20), (1, 3, 30);
    CREATE VIEW large_entries AS SELECT * FROM entries WHERE amount > 10;
    CREATE FUNCTION count_entries(bigint) RETURNS bigint STABLE LANGUAGE plpgsql AS
      'BEGIN RETURN (SELECT count(*) FROM entries WHERE account_id = $1); END';
    CREATE ROLE teller;
    GRANT ALL ON accounts, entries TO teller;
    ALTER TABLE entries ENABLE ROW LEVEL SECURITY;
    CREATE POLICY small ON entries USING (amount < 30);
    SET TimeZone = 'Asia/Tokyo')");
  const struct {
    std::string_view result_type, statements, expected_rows, prefix;
  } kTestCases[] = {
      {"accounts", "RETURN r;", "(1,100);"},
      {"SETOF entries",
       "RETURN QUERY SELECT * FROM large_entries WHERE account_id = k ORDER BY id;",
       "(1,2,20);(1,3,30);"},
      {"level[]", "RETURN ARRAY['high', 'low']::level[];", "{high,low};"},
      {"numeric", "PERFORM count_entries(k); RETURN r.balance * (SELECT rate FROM rates);",
       "150.00;"},
      {"bigint", "SELECT count_entries(k) INTO n; RETURN n + count_entries(k);", "6;"},
      {"bigint",
       "SELECT amount INTO n FROM entries WHERE account_id = k ORDER BY id DESC; RETURN n;", "30;"},
      {"text", "RETURN timestamptz '2027-01-01 00:00' AT TIME ZONE 'UTC';", "2026-12-31 15:00:00;"},
      {"bigint",
       "INSERT INTO events VALUES (k, 1, 'low', 1), (k, 1, 'low', 2); WITH gone AS (DELETE FROM "
       "events WHERE account_id = k RETURNING size) SELECT sum(size) INTO n FROM gone; RETURN n;",
       "3;"},
      {"bigint",
       "UPDATE entries SET amount = amount WHERE account_id = k; GET DIAGNOSTICS n = "
       "ROW_COUNT; RETURN n;",
       "3;"},
      {"bigint",
       "INSERT INTO notes VALUES (k, 7); DELETE FROM notes WHERE account_id = k AND id = 7; "
       "GET DIAGNOSTICS n = ROW_COUNT; RETURN n;",
       "1;", "SET session_replication_role = replica;"},
      {"bigint SECURITY DEFINER", "RETURN count_entries(k);", "3;", "SET ROLE teller;"},
      {"bigint", "RETURN count_entries(k);", "2;", "SET ROLE teller;"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.statements);
    RunSuccessfully(
        *client_,
        fmt::format(
            "RESET ROLE; RESET session_replication_role; DROP FUNCTION IF EXISTS g; CREATE "
            "FUNCTION g(k bigint) RETURNS {} "
            "LANGUAGE plpgsql AS $$ DECLARE r accounts; n positive := 1; BEGIN SELECT * INTO "
            "r FROM accounts WHERE id = k FOR UPDATE; UPDATE accounts SET balance = "
            "r.balance WHERE id = k; {} END $$; {}",
            test_case.result_type, test_case.statements, test_case.prefix));
    const uint64_t delegated_count = CountCalls();
    for (int count = 0; count < 6; ++count) {
      EXPECT_THAT(client_->RunQuery("SELECT g(1)"),
                  testing::StartsWith(fmt::format("{}SELECT", test_case.expected_rows)));
    }
    EXPECT_GT(CountCalls(), delegated_count);
  }
}

}  // namespace
}  // namespace snapshard::simulation
