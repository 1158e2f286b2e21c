// The pipelined statements of an interactive transaction, of which an earlier one waits for a row.

#include "simulation/environment/seeds.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kBegin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

std::string FormatLock(int account_id) {
  return fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE", account_id);
}

class PipelinedLockOrderTest : public ContentionFixture {
 protected:
  // `client_` locks account 1, and then account 2 while `pipeline` waits for account 1.
  // Returns the replies to `pipeline`.
  std::string RunBesideHolder(std::string_view pipeline, bool is_holder_older) {
    if (is_holder_older) RunSuccessfully(*client_, kBegin);
    RunSuccessfully(*other_client_, fmt::format("{}; {}", kBegin, FormatAddition(3, 1)));
    if (!is_holder_older) RunSuccessfully(*client_, kBegin);
    RunSuccessfully(*client_, FormatLock(1));
    const uint64_t deadlock_count = GetCounterValue("data_deadlocks_total");
    StartQuery(*other_client_, pipeline);
    EXPECT_EQ(client_->RunQuery(FormatLock(2)), "100;SELECT 1;Z;");
    RunSuccessfully(*client_, "ROLLBACK");
    EXPECT_EQ(GetCounterValue("data_deadlocks_total"), deadlock_count);
    return other_client_->AwaitReplies();
  }
  void ResetAccounts() {
    RunSuccessfully(*client_,
                    "DELETE FROM accounts; INSERT INTO accounts SELECT generate_series(1, 3), 100");
  }
};

TEST_F(PipelinedLockOrderTest, LaterStatementsYieldTheirRowsAndTakeEffectOnce) {
  for (const bool is_holder_older : {true, false}) {
    for (const bool has_commit : {true, false}) {
      SCOPED_TRACE(fmt::format("is_holder_older {}, has_commit {}", is_holder_older, has_commit));
      ResetAccounts();
      const std::string pipeline =
          fmt::format("{}; {}; {}; {}{}", FormatAddition(1, 1), FormatAddition(2, 2),
                      FormatAddition(1, 4), FormatAddition(2, 8), has_commit ? "; COMMIT" : "");
      EXPECT_EQ(RunBesideHolder(pipeline, is_holder_older),
                fmt::format("101;UPDATE 1;102;UPDATE 1;105;UPDATE 1;110;UPDATE 1;{}Z;",
                            has_commit ? "COMMIT;" : ""));
      if (!has_commit) RunSuccessfully(*other_client_, "COMMIT");
      EXPECT_EQ(client_->RunQuery("SELECT balance FROM accounts ORDER BY id"),
                "105;110;101;SELECT 3;Z;");
    }
  }
}

TEST_F(PipelinedLockOrderTest, WithdrawnStatementConflictsWithACommitInBetween) {
  RunSuccessfully(*client_, fmt::format("{}; {}", kBegin, FormatLock(1)));
  RunSuccessfully(*other_client_, kBegin);
  RunSuccessfully(*other_client_, "SELECT FROM accounts");
  StartQuery(*other_client_, FormatAddition(1, 1) + ";" + FormatAddition(2, 1));
  RunSuccessfully(*client_, FormatLock(2));
  const auto writer = cluster_.LogIn(GetCoordinatorId(0));
  StartQuery(*writer, FormatAddition(2, 10));
  RunSuccessfully(*client_, "ROLLBACK");

  // The writer has waited for account 2 before the withdrawn statement is sent again.
  EXPECT_EQ(writer->AwaitReplies(), "110;UPDATE 1;Z;");
  EXPECT_EQ(other_client_->AwaitReplies(), "101;UPDATE 1;error 40001;Z;");
}

TEST_F(PipelinedLockOrderTest, RequestsOfOneStatementDoNotFailAReadCommittedTransaction) {
  FindPrimaryOfAccount(1);
  const GroupId first_group = last_responder_.group;
  FindPrimaryOfAccount(2);
  const bool is_ascending = first_group < last_responder_.group;
  RunSuccessfully(*other_client_, fmt::format("{}; SELECT FROM accounts", kBegin));
  RunSuccessfully(
      *client_, "BEGIN ISOLATION LEVEL READ COMMITTED;" + FormatAddition(is_ascending ? 1 : 2, 1));
  StartQuery(*other_client_, "UPDATE accounts SET balance = 0 WHERE id IN (1, 2)");

  EXPECT_EQ(client_->RunQuery(FormatAddition(is_ascending ? 2 : 1, 1) + "; COMMIT"),
            "101;UPDATE 1;COMMIT;Z;");
  EXPECT_EQ(other_client_->AwaitReplies(), "error 40001;Z;");
}

// Each client updates a subset of the rows in ascending order, and usually rolls back.
TEST(PipelinedTrafficTest, PipelinesThatLockInOneOrderNeverDeadlock) {
  constexpr int kClientCount = 12;
  constexpr int kRowCount = 8;
  ForEachSeed(3, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    SqlCluster cluster(
        {.simulation = {.seed = seed, .group_count = 4, .packet_delay = {200us, 2ms}}});
    Random& random = cluster.simulation.GetRandom();
    RunSuccessfully(*cluster.LogIn(),
                    fmt::format("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                                "INSERT INTO accounts SELECT generate_series(1, {}), 0",
                                kRowCount));
    struct Client {
      std::unique_ptr<SqlClient> connection;
      int step = 0;  // Of the request that is running: BEGIN, the updates, or the end.
      int update_count = 0;
    };
    std::vector<Client> clients(kClientCount);
    for (size_t index = 0; index < clients.size(); ++index)
      clients[index].connection = cluster.LogIn(GetCoordinatorId(index % 2));
    for (const Client& client : clients) client.connection->SendQuery(kBegin);
    const uint64_t deadlock_count = GetCounterValue("data_deadlocks_total");
    const uint64_t withdrawal_count = GetCounterValue("coordinator_withdrawn_requests_total");
    int expected_total = 0;
    for (int remaining_count = 300, idle_count = 0; idle_count < kClientCount;) {
      cluster.simulation.RunFor(200us);
      ASSERT_LT(cluster.simulation.GetTime(), 120s);
      for (Client& client : clients) {
        const std::string replies = client.connection->TakeReplies();
        if (replies.empty()) continue;
        client.step = (client.step + 1) % 3;
        if (client.step == 1) {
          std::string pipeline = "SELECT 1";
          client.update_count = 0;
          for (int id = 1; id <= kRowCount; ++id) {
            if (!random.IsOneIn(2)) continue;
            pipeline += ";" + FormatAddition(id, 1);
            ++client.update_count;
          }
          client.connection->SendQuery(pipeline);
        } else if (client.step == 2) {
          const bool has_failed = replies.ends_with("error 40001;Z;");
          EXPECT_TRUE(has_failed || replies.find("error") == std::string::npos) << replies;
          const bool commits = !has_failed && random.IsOneIn(10);
          expected_total += commits ? client.update_count : 0;
          client.connection->SendQuery(commits ? "COMMIT" : "ROLLBACK");
        } else if (--remaining_count > 0) {
          // The same text would make it a retry, which reserves the row of its conflict first.
          client.connection->SendQuery(fmt::format("{}, {}", kBegin, remaining_count));
        } else {
          ++idle_count;
        }
      }
    }
    EXPECT_EQ(GetCounterValue("data_deadlocks_total"), deadlock_count);
    EXPECT_GT(GetCounterValue("coordinator_withdrawn_requests_total"), withdrawal_count);
    EXPECT_EQ(cluster.LogIn()->RunQuery("SELECT sum(balance) FROM accounts"),
              fmt::format("{};SELECT 1;Z;", expected_total));
  });
}

}  // namespace
}  // namespace snapshard::simulation
