// Whole transactions with contended rows on several groups.

#include <fmt/ranges.h>

#include <span>

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr GroupId kGroupCount = 4;
constexpr Duration kRoundTrip = 4ms;
constexpr Duration kRecoveryTime = 3500ms;  // Exceeds the timeout of a manager session.
constexpr int kInitialBalance = 1'000'000;
constexpr int kClientCount = 60;
// One row that is held for a round trip cannot exceed this many transactions per second.
constexpr int kSerialRate = 1s / kRoundTrip;

struct TrafficResult {
  int commit_count = 0;
  int decline_count = 0;
  uint64_t retry_count = 0;  // Inside the coordinators.
  uint64_t dependent_abort_count = 0;
};

// There is one account on each group.
class OrderedLockTest : public testing::Test {
 protected:
  using QueryGenerator = Function<std::string(int client_index)>;

  explicit OrderedLockTest(Duration round_trip = kRoundTrip)
      : cluster_(
            {.simulation = {.group_count = kGroupCount, .packet_delay = {round_trip / 4, 5ms, 100}},
             .replication = {}}) {
    RunSuccessfully(
        *client_,
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0));"
        "CREATE TABLE notes (id bigint PRIMARY KEY)");
    NodeId responder;
    simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
      if (message.service == Service::kData && message.sender.role == NodeRole::kData)
        responder = message.sender;
    });
    for (int id = 1; std::ranges::count(account_ids_, 0) > 0; ++id) {
      RunSuccessfully(*client_, fmt::format("SELECT FROM accounts WHERE id = {}", id));
      if (account_ids_[responder.group] != 0) continue;
      account_ids_[responder.group] = id;
      RunSuccessfully(*client_,
                      fmt::format("INSERT INTO accounts VALUES ({}, {})", id, kInitialBalance));
    }
    simulation_.GetNetwork().SetObserver(nullptr);
    while (clients_.size() < kClientCount) clients_.push_back(LogIn(clients_.size()));
  }

  std::unique_ptr<SqlClient> LogIn(size_t client_index) {
    return cluster_.LogIn(GetCoordinatorId(client_index % 2));
  }
  SimulatedNode& GetPrimary(GroupId group) {
    return *cluster_.deployment.FindPrimary(GetDataNodeId(group, 0));
  }

  std::string FormatTransfer(GroupId payer, GroupId payee, int amount = 1) {
    return fmt::format("{}; {}", FormatAddition(account_ids_[payer], -amount),
                       FormatAddition(account_ids_[payee], amount));
  }
  // Between two of the first three accounts.
  std::string GenerateTransfer() {
    const auto payer = static_cast<GroupId>(simulation_.GetRandom().GenerateBelow(3));
    return FormatTransfer(payer, (payer + simulation_.GetRandom().GenerateBetween(1, 2)) % 3);
  }

  // Keeps all clients busy for `duration`. Their last queries continue in the next call.
  TrafficResult RunTraffic(Duration duration, QueryGenerator generate = nullptr) {
    TrafficResult result;
    const uint64_t initial_retry_count = GetCounterValue("coordinator_retries_total");
    const uint64_t initial_abort_count = GetCounterValue("data_dependent_aborts_total");
    for (const Duration end_time = simulation_.GetTime() + duration;
         simulation_.GetTime() < end_time; simulation_.RunFor(200us)) {
      for (int index = 0; index < std::ssize(clients_); ++index) {
        if (!clients_[index]->IsOpen()) continue;
        if (is_busy_[index]) {
          const std::string replies = clients_[index]->TakeReplies();
          if (replies.empty()) continue;
          const bool is_declined = replies.ends_with("error 23514;Z;");
          EXPECT_TRUE(is_declined || replies.find("error") == std::string::npos) << replies;
          ++(is_declined ? result.decline_count : result.commit_count);
        }
        clients_[index]->SendQuery(generate ? generate(index) : GenerateTransfer());
        is_busy_[index] = true;
      }
    }
    result.retry_count = GetCounterValue("coordinator_retries_total") - initial_retry_count;
    result.dependent_abort_count =
        GetCounterValue("data_dependent_aborts_total") - initial_abort_count;
    return result;
  }

  void ExpectFullRate(QueryGenerator generate = nullptr) {
    const TrafficResult result = RunTraffic(500ms, std::move(generate));
    EXPECT_GT(result.commit_count, kSerialRate);
    EXPECT_EQ(result.retry_count, 0);
  }

  void ExpectUnchangedTotal() {
    EXPECT_EQ(client_->RunQuery("SELECT sum(balance) FROM accounts"),
              fmt::format("{};SELECT 1;Z;", kGroupCount * kInitialBalance));
  }

  SqlCluster cluster_;
  Simulation& simulation_ = cluster_.simulation;
  std::unique_ptr<SqlClient> client_ = LogIn(0);
  std::array<int, kGroupCount> account_ids_{};
  std::vector<std::unique_ptr<SqlClient>> clients_;
  std::array<bool, kClientCount> is_busy_{};
};

TEST_F(OrderedLockTest, NoRowIsHeldForARoundTripWhateverTheClocksShow) {
  RunTraffic(200ms);
  ExpectFullRate();
  GetPrimary(0).GetLoop().JumpWallClock(1h);
  GetPrimary(1).GetLoop().JumpWallClock(-1h);
  ExpectFullRate();
  ExpectUnchangedTotal();
}

TEST_F(OrderedLockTest, PredictedFailureAbortsNoOtherTransaction) {
  RunTraffic(200ms);
  const TrafficResult result = RunTraffic(1s, [&](int index) {
    if (index % 20 == 0)
      return FormatTransfer(index / 20, (index / 20 + 1) % 3, 9 * kInitialBalance);
    return GenerateTransfer();
  });
  EXPECT_GT(result.decline_count, 20);
  EXPECT_GT(result.commit_count, 2 * kSerialRate);
  EXPECT_EQ(result.dependent_abort_count, 0);
  ExpectUnchangedTotal();
}

TEST_F(OrderedLockTest, OtherGroupsWaitForARowWhoseTrialsMispredict) {
  RunSuccessfully(*client_, FormatTransfer(0, 3, kInitialBalance));
  int note_count = 0;
  const auto generate = [&](int index) {
    return fmt::format("{}; INSERT INTO notes VALUES ({})",
                       index % 15 < 7 ? FormatTransfer(1, 0) : FormatTransfer(0, 1 + index % 2),
                       ++note_count);
  };
  int commit_count = RunTraffic(1500ms, generate).commit_count;
  const uint64_t initial_count = GetCounterValue("data_trial_mispredictions_total");
  const TrafficResult result = RunTraffic(1s, generate);
  EXPECT_GT(result.commit_count + result.decline_count, kSerialRate);
  EXPECT_EQ(result.dependent_abort_count, 0);
  EXPECT_GT(GetCounterValue("data_trial_mispredictions_total"), initial_count + 10);
  // Some of these have succeeded in a dry run first.
  commit_count += result.commit_count;
  for (const auto& client : clients_) {
    commit_count += client->AwaitReplies().ends_with("INSERT 0 1;Z;") ? 1 : 0;
  }
  EXPECT_EQ(client_->RunQuery("SELECT count(*) FROM notes"),
            fmt::format("{};SELECT 1;Z;", commit_count));
  ExpectUnchangedTotal();
}

TEST_F(OrderedLockTest, TransactionThatLocksOneGroupAtATimeKeepsTheOrder) {
  GetPrimary(0).GetLoop().JumpWallClock(1h);
  RunTraffic(200ms);
  const TrafficResult result = RunTraffic(2s, [&](int index) {
    // The last statement is not sent with the others.
    return index % 30 == 0 ? GenerateTransfer() + "; SELECT pg_sleep(0.001)" : GenerateTransfer();
  });
  EXPECT_GT(result.commit_count, kSerialRate);
  ExpectUnchangedTotal();
}

TEST_F(OrderedLockTest, WaitOnOneGroupDoesNotStopARowOnAnother) {
  const auto holder = LogIn(0);
  RunTraffic(200ms);
  // Only the wait for an exclusive lock is reported to the coordinator.
  for (const std::string_view mode : {"UPDATE", "SHARE"}) {
    SCOPED_TRACE(mode);
    const std::string lock = fmt::format("SELECT FROM accounts WHERE id = {} FOR", account_ids_[3]);
    holder->SendQuery(fmt::format("BEGIN; {} UPDATE", lock));
    RunTraffic(200ms);
    client_->SendQuery(fmt::format("{} {}; {}", lock, mode, FormatTransfer(0, 1)));
    ExpectFullRate();
    EXPECT_EQ(client_->TakeReplies(), "");
    EXPECT_EQ(holder->TakeReplies(), "BEGIN;;SELECT 1;Z;");
    RunSuccessfully(*holder, "ROLLBACK");
    EXPECT_EQ(client_->AwaitReplies().find("error"), std::string::npos);
  }
}

TEST_F(OrderedLockTest, OlderWaiterRevokesTheClaimOfATransactionThatWaitsElsewhere) {
  RunTraffic(200ms);
  const auto older = LogIn(0);
  const auto holder = LogIn(0);
  RunSuccessfully(*older, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM notes");
  RunSuccessfully(*holder, "BEGIN;" + FormatAddition(account_ids_[3], 0));
  client_->SendQuery(FormatTransfer(0, 3));
  RunTraffic(50ms);
  older->SendQuery(FormatAddition(account_ids_[0], 0));
  simulation_.RunFor(300ms);
  EXPECT_TRUE(older->TakeReplies().ends_with("UPDATE 1;Z;"));
  RunSuccessfully(*older, "COMMIT");
  RunSuccessfully(*holder, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies().find("error"), std::string::npos);
  ExpectUnchangedTotal();
}

TEST_F(OrderedLockTest, VictimsOfDeadlocksInTrialsDoNotStarveAnOlderTransaction) {
  const int note_id = account_ids_[1];
  RunSuccessfully(*client_, fmt::format("INSERT INTO notes VALUES ({})", note_id));
  RunSuccessfully(*client_, "BEGIN;" + FormatAddition(account_ids_[0], 0));
  // Each waits for the account on one group, and holds a shared lock of the note on another.
  const auto sharers = std::span(clients_).first(6);
  for (const auto& sharer : sharers) {
    sharer->SendQuery(fmt::format("{}; INSERT INTO notes VALUES ({}) ON CONFLICT DO NOTHING",
                                  FormatAddition(account_ids_[0], 0), note_id));
  }
  simulation_.RunFor(100ms);
  client_->SendQuery(fmt::format("DELETE FROM notes WHERE id = {}; COMMIT", note_id));
  simulation_.RunFor(1s);
  EXPECT_EQ(client_->TakeReplies(), "DELETE 1;COMMIT;Z;");
  for (const auto& sharer : sharers)
    EXPECT_EQ(sharer->AwaitReplies().find("error"), std::string::npos);
}

TEST_F(OrderedLockTest, WaitBehindTheClaimsOfAPausedCoordinatorEndsAtTheLockTimeout) {
  RunSuccessfully(*client_, "SET lock_timeout = 50");
  bool has_timed_out = false;
  std::set<std::pair<NodeId, data_protocol::RequestId>> unanswered_requests;  // Of `client_`.
  simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    has_timed_out |= message.bytes.find("due to lock timeout") != std::string_view::npos;
    if (message.service != Service::kData) return;
    if (message.sender == GetCoordinatorId(0)) {
      const auto request = *Decode<data_protocol::Request>(message.bytes);
      const auto* execute = std::get_if<data_protocol::Execute>(&request);
      if (execute != nullptr && execute->lock_timeout_ms > 0)
        unanswered_requests.emplace(message.receiver, execute->request_id);
    } else if (message.receiver == GetCoordinatorId(0)) {
      const auto reply = *Decode<data_protocol::Reply>(message.bytes);
      if (const auto* response = std::get_if<data_protocol::Response>(&reply))
        unanswered_requests.erase({message.sender, response->request_id});
    }
  });
  SimulatedNode& coordinator = cluster_.GetNode(GetCoordinatorId(1));
  int timeout_count = 0;
  for (int count = 0; count < 20; ++count) {
    RunTraffic(200ms);
    coordinator.Pause();
    has_timed_out = false;
    unanswered_requests.clear();  // An abort ends a request without a response.
    client_->SendQuery(FormatTransfer(0, 1));
    simulation_.RunFor(200ms);
    const std::string replies = client_->TakeReplies();
    // Without a group's timeout it has got both rows. Its commit may time out behind a predecessor.
    EXPECT_TRUE(has_timed_out || unanswered_requests.empty());
    if (has_timed_out) EXPECT_EQ(replies, "error 55P03;Z;");
    timeout_count += has_timed_out ? 1 : 0;
    coordinator.Resume();
    EXPECT_TRUE(replies == "error 55P03;Z;" || replies.ends_with("UPDATE 1;Z;")) << replies;
  }
  EXPECT_GT(timeout_count, 10);
  simulation_.GetNetwork().SetObserver(nullptr);
}

TEST_F(OrderedLockTest, WaitInATrialDoesNotDelayTheErrorOfAnEarlierStatement) {
  const std::string insertion = fmt::format("INSERT INTO notes VALUES ({})", account_ids_[0]);
  const auto holder = LogIn(0);
  RunSuccessfully(*holder, "BEGIN;" + insertion);
  RunTraffic(200ms);
  client_->SendQuery(FormatAddition(account_ids_[0], -9 * kInitialBalance) + ";" + insertion);
  simulation_.RunFor(200ms);
  EXPECT_EQ(client_->TakeReplies(), "error 23514;Z;");
}

TEST_F(OrderedLockTest, PausedRequestResumesWhenAnotherGroupStaysUnreachable) {
  RunTraffic(200ms);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster_.GetNode(GetDataNodeId(3, index)).Kill();
  RunTraffic(100ms);
  EXPECT_TRUE(client_->RunQuery(FormatTransfer(0, 3)).ends_with("error 57P03;Z;"));
}

// A retry returns before the next deadlock probe.
class FastNetworkOrderedLockTest : public OrderedLockTest {
 protected:
  FastNetworkOrderedLockTest() : OrderedLockTest(200us) {}
};

TEST_F(FastNetworkOrderedLockTest, ForeignKeyChecksAndForUpdateLocksMakeProgress) {
  RunSuccessfully(
      *client_,
      "CREATE TABLE payments (id bigint PRIMARY KEY, account_id bigint REFERENCES accounts)");
  clients_.resize(6);
  Random& random = simulation_.GetRandom();
  int payment_count = 0;
  const auto generate = [&](int /*index*/) {
    const int payer_id = random.Choose(account_ids_);
    std::vector<std::string> statements = {FormatAddition(payer_id, 0),
                                           FormatAddition(random.Choose(account_ids_), 0)};
    if (random.IsOneIn(3)) {
      statements.insert(statements.begin() + static_cast<int>(random.GenerateBelow(3)),
                        fmt::format("SELECT FROM accounts WHERE id = {} FOR UPDATE",
                                    random.Choose(account_ids_)));
    }
    statements.insert(
        random.IsOneIn(2) ? statements.begin() : statements.end(),
        fmt::format("INSERT INTO payments VALUES ({}, {})", ++payment_count, payer_id));
    return fmt::format("{}", fmt::join(statements, ";"));
  };
  for (int count = 0; count < 10; ++count) ASSERT_GT(RunTraffic(1s, generate).commit_count, 0);
}

TEST_F(OrderedLockTest, TableLockIsGrantedBetweenOrderedTransactions) {
  RunTraffic(200ms);
  client_->SendQuery("BEGIN; LOCK accounts IN EXCLUSIVE MODE; SELECT sum(balance) FROM accounts");
  RunTraffic(500ms);
  EXPECT_EQ(client_->TakeReplies(),
            fmt::format("BEGIN;LOCK TABLE;{};SELECT 1;Z;", kGroupCount * kInitialBalance));
  EXPECT_EQ(RunTraffic(200ms).commit_count, 0);
  RunSuccessfully(*client_, "COMMIT");
  RunTraffic(500ms);
  ExpectFullRate();
}

TEST_F(OrderedLockTest, AbortsInMidChainDieOut) {
  std::pair<std::string_view, Function<void()>> faults[] = {
      {"broken links", [&] { simulation_.GetNetwork().BreakLinks(GetPrimary(0).GetHost()); }},
      {"failover", [&] { GetPrimary(1).Kill(); }},
      // The index build drains the writers, so only the new table is sure to abort some.
      {"DDL",
       [&] {
         client_->SendQuery("CREATE TABLE ledger (id bigint PRIMARY KEY)");
         client_->SendQuery("CREATE INDEX CONCURRENTLY ON accounts (balance)");
       }},
      {"coordinator death",
       [&] {
         // Its commits are held back, so that a chain has one of them when it dies.
         SimulatedNode& coordinator = cluster_.GetNode(GetCoordinatorId(1));
         simulation_.Block(coordinator, cluster_.GetNode(GetManagerId(0)));
         RunTraffic(50ms);
         coordinator.Kill();
       }},
  };
  for (auto& [name, inject_fault] : faults) {
    SCOPED_TRACE(name);
    RunTraffic(200ms);
    inject_fault();
    EXPECT_GT(RunTraffic(kRecoveryTime).retry_count, 0);
    ExpectFullRate();
  }
  EXPECT_EQ(client_->TakeReplies(), "CREATE TABLE;Z;CREATE INDEX;Z;");
  ExpectUnchangedTotal();
}

TEST_F(OrderedLockTest, QueueOfARowDoesNotDelayTheAdmissionOfOthers) {
  constexpr size_t kWaiterCount = 1100;  // More than a coordinator runs at once.
  std::vector<std::unique_ptr<SqlClient>> waiters;
  while (waiters.size() < kWaiterCount) waiters.push_back(LogIn(0));
  RunSuccessfully(*clients_[0], "BEGIN;" + FormatAddition(account_ids_[0], 0));
  for (const auto& waiter : waiters) waiter->SendQuery(FormatAddition(account_ids_[0], 0));
  const Duration start_time = simulation_.GetTime();
  RunSuccessfully(*client_, FormatAddition(account_ids_[1], 0));
  EXPECT_LT(simulation_.GetTime() - start_time, 100ms);  // Statements count for that long.
}

}  // namespace
}  // namespace snapshard::simulation
