// Functions with loops of writes at READ COMMITTED, which stay one-shot or become so again.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kBegin = "BEGIN ISOLATION LEVEL READ COMMITTED";
constexpr std::string_view kUnlockedRead = "PERFORM count(*) FROM entries;";

// Returns a loop that adds 1 to the accounts from `last_id` down to 1, and counts them in `result`.
std::string FormatLoop(int last_id) {
  return fmt::format(
      "FOR item IN SELECT generate_series({}, 1, -1) AS id LOOP "
      "UPDATE accounts SET balance = balance + 1 WHERE id = item.id; "
      "IF FOUND THEN result := result + 1; END IF; END LOOP;",
      last_id);
}

class ReadCommittedLoopTest : public ContentionFixture {
 protected:
  ReadCommittedLoopTest() {
    RunSuccessfully(
        *client_,
        "INSERT INTO accounts SELECT generate_series(3, 40), 100;"
        "CREATE TABLE entries (id bigserial PRIMARY KEY, balance bigint);"
        "CREATE TABLE legs (id uuid PRIMARY KEY, account_id bigint REFERENCES accounts);"
        "CREATE TYPE state AS ENUM ('open')");
  }

  void DefineFunction(std::string_view statements) {
    RunSuccessfully(*client_,
                    fmt::format("CREATE OR REPLACE FUNCTION run() RETURNS bigint LANGUAGE plpgsql "
                                "AS $$ DECLARE result bigint := 0; item record; "
                                "BEGIN {} RETURN result; END $$",
                                statements));
  }

  // Calls the function while another transaction has locked `account_id`, and then runs `ending`.
  std::string CallBehindHolder(int account_id, std::string_view ending) {
    RunSuccessfully(*other_client_, fmt::format("{}; {}", kBegin, FormatAddition(account_id, 1)));
    StartQuery(*client_, call_);
    simulation_.RunFor(100ms);
    const std::string early_replies = client_->TakeReplies();
    EXPECT_FALSE(early_replies.ends_with("Z;"));
    RunSuccessfully(*other_client_, ending);
    return early_replies + client_->AwaitReplies();
  }

  int RunConcurrentCalls() {
    const Duration end_time = simulation_.GetTime() + 500ms;
    return RunTraffic(std::vector(12, call_), [&] { return simulation_.GetTime() >= end_time; });
  }

  std::string ReadBalance(int account_id) {
    return client_->RunQuery(fmt::format("SELECT balance FROM accounts WHERE id = {}", account_id));
  }

  std::string call_ = fmt::format("{}; SELECT run(); COMMIT", kBegin);
};

TEST_F(ReadCommittedLoopTest, CommitsOverlapBesideUnnestAndSequences) {
  DefineFunction(
      "FOR item IN SELECT * FROM unnest(ARRAY[1]) AS id LOOP "
      "UPDATE accounts SET balance = balance + 1 WHERE id = item.id RETURNING balance INTO result; "
      "INSERT INTO entries (balance) VALUES (result); END LOOP;");
  const int call_count = RunConcurrentCalls();
  EXPECT_GT(chained_response_count_, call_count / 2);
  EXPECT_EQ(ReadBalance(1), fmt::format("{};SELECT 1;Z;", 100 + call_count));
  // The values of the sequence follow the order of the row lock, and no call was retried.
  EXPECT_EQ(client_->RunQuery("SELECT count(*) FROM entries WHERE balance = 100 + id"),
            fmt::format("{};SELECT 1;Z;", call_count));
}

TEST_F(ReadCommittedLoopTest, ComputationSeesTheLabelOfAnAwaitedHolder) {
  DefineFunction(FormatLoop(2) + "PERFORM label::state FROM unnest(ARRAY['closed']) label;");
  EXPECT_EQ(CallBehindHolder(1, "ALTER TYPE state ADD VALUE 'closed'; COMMIT"),
            "BEGIN;2;SELECT 1;COMMIT;Z;");
}

TEST_F(ReadCommittedLoopTest, WritesAfterAnUnlockedReadOverlap) {
  constexpr Duration kRoundTrip = 10ms;
  DefineFunction(fmt::format(
      "{} FOR n IN 1..40 LOOP UPDATE accounts SET balance = balance + 1 WHERE id = n; END LOOP;",
      kUnlockedRead));
  RunSuccessfully(*client_, call_);
  cluster_.GetNode(GetCoordinatorId(0)).GetHost().extra_delay = kRoundTrip;
  const Duration start_time = simulation_.GetTime();
  RunSuccessfully(*client_, call_);
  EXPECT_LT(simulation_.GetTime() - start_time, 25 * kRoundTrip);
  EXPECT_EQ(ReadBalance(40), "102;SELECT 1;Z;");
}

TEST_F(ReadCommittedLoopTest, WriteFindsTheRowOfAnAwaitedHolder) {
  RunSuccessfully(*client_, "DELETE FROM accounts WHERE id = 1");
  DefineFunction(fmt::format("{} {}", kUnlockedRead, FormatLoop(10)));
  EXPECT_EQ(CallBehindHolder(3, "INSERT INTO accounts VALUES (1, 0); COMMIT"),
            "BEGIN;10;SELECT 1;COMMIT;Z;");
  EXPECT_EQ(ReadBalance(1), "1;SELECT 1;Z;");
  EXPECT_EQ(ReadBalance(10), "101;SELECT 1;Z;");
}

TEST_F(ReadCommittedLoopTest, LaterQuerySeesAnAwaitedHolder) {
  DefineFunction(fmt::format("{} {} SELECT count(*) INTO result FROM entries;", kUnlockedRead,
                             FormatLoop(10)));
  EXPECT_EQ(CallBehindHolder(1, "INSERT INTO entries DEFAULT VALUES; COMMIT"),
            "BEGIN;1;SELECT 1;COMMIT;Z;");
}

TEST_F(ReadCommittedLoopTest, StableFunctionKeepsTheSnapshotOfItsCallingStatement) {
  DefineFunction(FormatLoop(10));
  RunSuccessfully(*client_,
                  "CREATE FUNCTION count_entries() RETURNS bigint STABLE LANGUAGE plpgsql "
                  "AS $$ BEGIN RETURN (SELECT count(*) FROM entries); END $$;"
                  "CREATE FUNCTION count_new_entries() RETURNS bigint STABLE LANGUAGE plpgsql "
                  "AS $$ DECLARE initial_count bigint := (SELECT count(*) FROM entries); BEGIN "
                  "PERFORM run(); RETURN (SELECT count(*) FROM entries) - initial_count; END $$");
  for (const std::string_view difference :
       {"-count_entries() + 0 * run() + count_entries()", "count_new_entries()"}) {
    SCOPED_TRACE(difference);
    call_ = fmt::format("{}; SELECT {}; COMMIT", kBegin, difference);
    EXPECT_EQ(CallBehindHolder(1, "INSERT INTO entries DEFAULT VALUES; COMMIT"),
              "BEGIN;0;SELECT 1;COMMIT;Z;");
  }
}

TEST_F(ReadCommittedLoopTest, CallSurvivesDdlAndMissingRowsWhetherOrNotItCanBeRetried) {
  for (const std::string_view first_statement :
       {kUnlockedRead, std::string_view("PERFORM txid_current();"),
        std::string_view("PERFORM pg_advisory_lock(1); PERFORM pg_advisory_unlock(1);"),
        std::string_view("FOR n IN 1..50 LOOP RAISE NOTICE '%', repeat('x', 99999); END LOOP;")}) {
    SCOPED_TRACE(first_statement);
    DefineFunction(fmt::format("{} {} {} DELETE FROM accounts WHERE id = 0;", first_statement,
                               kUnlockedRead, FormatLoop(10)));
    EXPECT_TRUE(CallBehindHolder(2,
                                 "CREATE TABLE spare (); DROP TABLE spare; CREATE OR REPLACE "
                                 "VIEW one AS SELECT 1; COMMIT")
                    .ends_with("10;SELECT 1;COMMIT;Z;"));
  }
  EXPECT_EQ(ReadBalance(10), "104;SELECT 1;Z;");
}

TEST_F(ReadCommittedLoopTest, InsertionsBesideContendedUpdatesAreNoLockInversions) {
  DefineFunction(
      "FOR n IN 1..2 LOOP UPDATE accounts SET balance = balance + 1 WHERE id = n; "
      "INSERT INTO legs VALUES (gen_random_uuid(), n); END LOOP;");
  const uint64_t initial_count = GetCounterValue("coordinator_retries_total");
  const int call_count = RunConcurrentCalls();
  EXPECT_LT(GetCounterValue("coordinator_retries_total") - initial_count, call_count / 4);
  EXPECT_EQ(ReadBalance(2), fmt::format("{};SELECT 1;Z;", 100 + call_count));
}

}  // namespace
}  // namespace snapshard::simulation
