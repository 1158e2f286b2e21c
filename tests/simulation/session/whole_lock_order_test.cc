// Whole transactions that all lock two hot accounts in one order, and clients that give up.

#include <map>

#include "common/cluster_version.h"
#include "simulation/environment/seeds.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kClientCount = 40;
constexpr int kHotAccountCount = 4;  // Of each of the two kinds.
constexpr int kAccountCount = 200;

struct TrafficCounts {
  int commit_count = 0;
  int cancel_count = 0;
  uint64_t deadlock_count = 0;
  uint64_t retry_count = 0;
  uint64_t dependent_abort_count = 0;
};

// Each transfer moves money from a customer to a fee account and to a shared account.
class FeeTraffic {
 public:
  explicit FeeTraffic(uint64_t seed)
      : cluster_({.simulation = {.seed = seed, .group_count = 4, .packet_delay = {200us, 2ms}}}) {
    RunSuccessfully(*cluster_.LogIn(),
                    fmt::format("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                                "CREATE TABLE entries (id bigserial PRIMARY KEY, amount bigint);"
                                "INSERT INTO accounts SELECT generate_series(0, {}), 0",
                                kAccountCount));
    while (clients_.size() < kClientCount) clients_.push_back(LogIn());
    for (const auto& client : clients_) client->SendQuery(GenerateTransfer());
  }

  Random& GetRandom() { return simulation_.GetRandom(); }
  int DrawHotAccount(int kind) {
    return kind * kHotAccountCount + static_cast<int>(GetRandom().GenerateBelow(kHotAccountCount));
  }
  int DrawCustomer() {
    return static_cast<int>(GetRandom().GenerateBetween(2 * kHotAccountCount, kAccountCount));
  }
  std::string GenerateTransfer(bool is_customer_last = false) {
    const std::string debit = FormatAddition(DrawCustomer(), -2);
    const std::string fee_credit = FormatAddition(DrawHotAccount(0), 1);
    const std::string credits = fee_credit + ";" + FormatAddition(DrawHotAccount(1), 1);
    return is_customer_last ? credits + ";" + debit : debit + ";" + credits;
  }

  // Keeps all clients busy for `duration`, and calls `handle_step` every 200 us.
  TrafficCounts Run(Duration duration, Function<std::string()> generate,
                    Function<void()> handle_step = nullptr) {
    const TrafficCounts initial = ReadCounters();
    int commit_count = 0;
    int cancel_count = 0;
    for (const Duration end_time = simulation_.GetTime() + duration;
         simulation_.GetTime() < end_time; simulation_.RunFor(200us)) {
      for (const auto& client : clients_) {
        const std::string replies = client->TakeReplies();
        if (replies.empty()) continue;
        const bool is_canceled = replies.ends_with("error 57014;Z;");
        EXPECT_TRUE(is_canceled || replies.find("error") == std::string::npos) << replies;
        ++(is_canceled ? cancel_count : commit_count);
        client->SendQuery(generate());
      }
      if (handle_step) handle_step();
    }
    const TrafficCounts total = ReadCounters();
    return {commit_count, cancel_count, total.deadlock_count - initial.deadlock_count,
            total.retry_count - initial.retry_count,
            total.dependent_abort_count - initial.dependent_abort_count};
  }
  TrafficCounts RunTransfers(Duration duration, Function<void()> handle_step = nullptr) {
    return Run(duration, [&] { return GenerateTransfer(); }, std::move(handle_step));
  }

  void AddSpareClients(size_t count) {
    while (spare_clients_.size() < count) spare_clients_.push_back(LogIn());
  }
  // Closes a connection during its transfer, and starts another on a spare one.
  void ReplaceRandomClient() {
    if (spare_clients_.empty()) return;
    auto& client = clients_[GetRandom().GenerateBelow(clients_.size())];
    client = std::move(spare_clients_.back());
    spare_clients_.pop_back();
    client->SendQuery(GenerateTransfer());
  }

  // Terminates a session during its transfer, and starts another on a spare one. Another spare
  // session sends the request, because a wait for its result would pause all clients.
  void TerminateRandomClient() {
    if (spare_clients_.size() < 2) return;
    const size_t index = GetRandom().GenerateBelow(clients_.size());
    used_clients_.push_back(std::move(spare_clients_.back()));
    spare_clients_.pop_back();
    used_clients_.back()->SendQuery(
        fmt::format("SELECT pg_terminate_backend({})", process_ids_.at(clients_[index].get())));
    used_clients_.push_back(std::exchange(clients_[index], std::move(spare_clients_.back())));
    spare_clients_.pop_back();
    clients_[index]->SendQuery(GenerateTransfer());
  }
  void ExpectTerminatedSessions() {
    simulation_.RunFor(200ms);
    EXPECT_FALSE(used_clients_.empty());
    for (size_t index = 1; index < used_clients_.size(); index += 2) {
      EXPECT_NE(used_clients_[index]->TakeReplies().find("57P01"), std::string::npos);
      EXPECT_FALSE(used_clients_[index]->IsOpen());
    }
  }
  // Lets the running transfers finish, and starts new ones.
  void RecordProcessIds() {
    for (const auto& client : clients_) client->AwaitReplies();
    for (const auto* clients : {&clients_, &spare_clients_}) {
      for (const auto& client : *clients)
        process_ids_[client.get()] = std::stoi(client->RunQuery("SELECT pg_backend_pid()"));
    }
    for (const auto& client : clients_) client->SendQuery(GenerateTransfer());
  }

  void ExpectBalancedAccounts() {
    EXPECT_EQ(cluster_.LogIn()->RunQuery("SELECT sum(balance) FROM accounts"), "0;SELECT 1;Z;");
  }

 private:
  static TrafficCounts ReadCounters() {
    return {.deadlock_count = GetCounterValue("data_deadlocks_total"),
            .retry_count = GetCounterValue("coordinator_retries_total"),
            .dependent_abort_count = GetCounterValue("data_dependent_aborts_total")};
  }
  std::unique_ptr<SqlClient> LogIn() {
    return cluster_.LogIn(GetCoordinatorId(login_count_++ % 2));
  }

  SqlCluster cluster_;
  Simulation& simulation_ = cluster_.simulation;
  size_t login_count_ = 0;
  std::vector<std::unique_ptr<SqlClient>> clients_;
  std::vector<std::unique_ptr<SqlClient>> spare_clients_;
  std::vector<std::unique_ptr<SqlClient>> used_clients_;  // Each operator precedes its target.
  std::map<const SqlClient*, int> process_ids_;
};

class WholeLockOrderTest : public testing::Test {
 protected:
  // Primaries report waits and waiters from this version on.
  WholeLockOrderTest() { CHECK_OK(ActivateClusterVersion(5)); }
};

TEST_F(WholeLockOrderTest, TransactionsThatLockInOneOrderNeverDeadlock) {
  const struct {
    std::string_view prefix, suffix;
    uint64_t interval;  // One transfer in this many has them.
    bool is_customer_last = false;
  } kTestCases[] = {
      {"SELECT balance FROM accounts WHERE id = 100;", "", 1},
      {"SELECT balance FROM accounts WHERE id = 100;", "", 10},
      {"", "; INSERT INTO entries (amount) VALUES (2)", 1},
      {"", "; INSERT INTO entries (amount) VALUES (2)", 1, true},
      {"", "; NOTIFY transfers", 10},
      {"", "; NOTIFY transfers", 10, true},
  };
  ForEachSeed(2, [&](uint64_t seed) {
    for (const auto& test_case : kTestCases) {
      SCOPED_TRACE(fmt::format("seed {}: {} {} in 1 of {}, is_customer_last {}", seed,
                               test_case.prefix, test_case.suffix, test_case.interval,
                               test_case.is_customer_last));
      FeeTraffic traffic(seed);
      const auto generate_plain = [&] {
        return traffic.GenerateTransfer(test_case.is_customer_last);
      };
      traffic.Run(200ms, generate_plain);
      const TrafficCounts earlier = traffic.Run(200ms, generate_plain);
      const TrafficCounts counts = traffic.Run(1s, [&] {
        if (!traffic.GetRandom().IsOneIn(test_case.interval)) return generate_plain();
        return fmt::format("{}{}{}", test_case.prefix, generate_plain(), test_case.suffix);
      });
      EXPECT_EQ(counts.deadlock_count, 0);
      EXPECT_GT(counts.commit_count, 2 * kClientCount);
      traffic.Run(500ms, generate_plain);
      EXPECT_GT(traffic.Run(200ms, generate_plain).commit_count, earlier.commit_count / 2);
      traffic.ExpectBalancedAccounts();
    }
  });
}

TEST_F(WholeLockOrderTest, TransfersWithAScanNeverDeadlock) {
  ForEachSeed(2, [&](uint64_t seed) {
    for (const bool is_scan_first : {true, false}) {
      SCOPED_TRACE(fmt::format("seed {}, is_scan_first {}", seed, is_scan_first));
      FeeTraffic traffic(seed);
      const TrafficCounts counts = traffic.Run(1s, [&] {
        const std::string scan = "UPDATE entries SET amount = 1 WHERE amount = 0";
        return is_scan_first ? scan + ";" + traffic.GenerateTransfer()
                             : traffic.GenerateTransfer() + ";" + scan;
      });
      EXPECT_EQ(counts.deadlock_count, 0);
      EXPECT_GT(counts.commit_count, kClientCount);
      traffic.ExpectBalancedAccounts();
    }
  });
}

TEST_F(WholeLockOrderTest, StatementsWithListsOfKeysNeverDeadlock) {
  ForEachSeed(2, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    FeeTraffic traffic(seed);
    const auto generate = [&] {
      return fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id IN ({}, {}, {})",
                         traffic.DrawCustomer(), traffic.DrawHotAccount(0),
                         traffic.DrawHotAccount(1));
    };
    traffic.Run(1s, generate);  // The first transfers lock in another order.
    const TrafficCounts counts = traffic.Run(1s, generate);
    EXPECT_EQ(counts.deadlock_count, 0);
    EXPECT_GT(counts.commit_count, 2 * kClientCount);
  });
}

// The cycles are the application's. Each stops the queues of its rows until a probe finds it.
TEST_F(WholeLockOrderTest, BurstInOppositeOrdersEndsWithinTenSeconds) {
  constexpr int kTransferCount = 1000;
  ForEachSeed(1, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    SqlCluster cluster(
        {.simulation = {.seed = seed, .group_count = 4, .packet_delay = {50us, 200us}}});
    Simulation& simulation = cluster.simulation;
    RunSuccessfully(*cluster.LogIn(),
                    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                    "CREATE TABLE entries (id bigserial PRIMARY KEY, amount bigint);"
                    "INSERT INTO accounts SELECT generate_series(0, 2), 0");
    std::vector<std::unique_ptr<SqlClient>> clients;
    while (clients.size() < kTransferCount)
      clients.push_back(cluster.LogIn(GetCoordinatorId(clients.size() % 2)));
    const Duration start_time = simulation.GetTime();
    const uint64_t deadlock_count = GetCounterValue("data_deadlocks_total");
    for (const auto& client : clients) {
      const auto source_id = static_cast<int>(simulation.GetRandom().GenerateBelow(3));
      const int target_id = (source_id + (simulation.GetRandom().IsOneIn(2) ? 1 : 2)) % 3;
      client->SendQuery(fmt::format("{}; {}; INSERT INTO entries (amount) VALUES (1)",
                                    FormatAddition(source_id, -1), FormatAddition(target_id, 1)));
    }
    for (const auto& client : clients)
      EXPECT_TRUE(client->AwaitReplies().ends_with("INSERT 0 1;Z;"));
    EXPECT_LT(simulation.GetTime() - start_time, 10s);
    EXPECT_GT(GetCounterValue("data_deadlocks_total"), deadlock_count + kTransferCount / 10);
    EXPECT_EQ(clients[0]->RunQuery("SELECT sum(balance) FROM accounts"), "0;SELECT 1;Z;");
  });
}

// One wait is in a cycle with each holder of a shared lock, and a probe ends only one cycle.
TEST_F(WholeLockOrderTest, CyclesThroughOneWaitEndWithoutBackoff) {
  constexpr size_t kHolderCount = 200;
  ForEachSeed(2, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    SqlCluster cluster(
        {.simulation = {.seed = seed, .group_count = 4, .packet_delay = {50us, 200us}}});
    const std::unique_ptr<SqlClient> oldest = cluster.LogIn();
    RunSuccessfully(*oldest,
                    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                    "INSERT INTO accounts VALUES (0, 0), (1, 0)");
    RunSuccessfully(*oldest, "BEGIN; " + FormatAddition(0, 1));
    std::vector<std::unique_ptr<SqlClient>> holders;
    while (holders.size() < kHolderCount) {
      holders.push_back(cluster.LogIn());
      RunSuccessfully(*holders.back(), "BEGIN; SELECT FROM accounts WHERE id = 1 FOR SHARE");
      holders.back()->SendQuery(FormatAddition(0, 1));
    }
    cluster.simulation.RunFor(1s);
    const Duration start_time = cluster.simulation.GetTime();
    RunSuccessfully(*oldest, FormatAddition(1, -1));
    EXPECT_LT(cluster.simulation.GetTime() - start_time, 2s);
    for (const auto& holder : holders) EXPECT_EQ(holder->AwaitReplies(), "error 40P01;Z;");
  });
}

TEST_F(WholeLockOrderTest, DisconnectsAbortNoOtherTransaction) {
  ForEachSeed(2, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    FeeTraffic traffic(seed);
    traffic.AddSpareClients(100);
    traffic.RunTransfers(200ms);
    const TrafficCounts counts = traffic.RunTransfers(500ms, [&] {
      if (traffic.GetRandom().IsOneIn(20)) traffic.ReplaceRandomClient();
    });
    EXPECT_EQ(counts.dependent_abort_count, 0);
    traffic.ExpectBalancedAccounts();
  });
}

TEST_F(WholeLockOrderTest, TerminationsAbortNoOtherTransaction) {
  ForEachSeed(2, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    FeeTraffic traffic(seed);
    traffic.AddSpareClients(200);
    traffic.RecordProcessIds();
    traffic.RunTransfers(200ms);
    const TrafficCounts counts = traffic.RunTransfers(500ms, [&] {
      if (traffic.GetRandom().IsOneIn(20)) traffic.TerminateRandomClient();
    });
    EXPECT_EQ(counts.dependent_abort_count, 0);
    traffic.ExpectTerminatedSessions();
    traffic.ExpectBalancedAccounts();
  });
}

TEST_F(WholeLockOrderTest, StatementTimeoutsAbortNoOtherTransaction) {
  ForEachSeed(2, [&](uint64_t seed) {
    SCOPED_TRACE(seed);
    FeeTraffic traffic(seed);
    traffic.RunTransfers(200ms);
    const TrafficCounts counts = traffic.Run(500ms, [&] {
      const uint64_t timeout_ms =
          traffic.GetRandom().IsOneIn(5) ? traffic.GetRandom().GenerateBetween(1, 4) : 0;
      return fmt::format("SET statement_timeout = {}; {}", timeout_ms, traffic.GenerateTransfer());
    });
    EXPECT_GT(counts.cancel_count, 0);
    EXPECT_EQ(counts.dependent_abort_count, 0);
    traffic.ExpectBalancedAccounts();
  });
}

}  // namespace
}  // namespace snapshard::simulation
