// Sends the wallet's writes, open loop, to a simulated cluster with a slow network. Time is
// simulated and CPU time is free, so the results show only round trips, flushes and lock waits.

#include <CLI/CLI.hpp>

#include <cmath>
#include <deque>
#include <list>

#include "bench/histogram.h"
#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kInitialBalance = 1'000'000'000;
// Accounts up to 0 are the shared ones.
constexpr int64_t kMerchantId = 0;
constexpr int64_t kSharedAccountCount = 1000;
constexpr uint64_t kCacheMissPeriod = 1000;
constexpr Duration kPollInterval = 200us;
constexpr Duration kWarmUpDuration = 1s;

struct Options {
  uint64_t seed = 1;
  GroupId group_count = 16;
  int64_t account_count = 400'000;
  uint64_t round_trip_us = 4000;
  uint64_t outlier_period = 200;
  uint64_t max_outlier_ms = 16;
  uint16_t coordinator_count = 8;
  uint64_t slow_coordinator_delay_us = 3000;
  double duration_seconds = 2;
  size_t connection_count = 2000;
  double transfer_rate = 4500;
  double hold_rate = 4500;
  double merchant_rate = 0;
  size_t merchant_connection_count = 400;
  uint64_t merchant_failure_percent = 0;
  bool is_merchant_nearly_empty = false;
  bool is_merchant_interactive = false;
  uint64_t transfer_failure_percent = 0;
  uint64_t interactive_percent = 0;
  uint64_t hot_account_count = 250;
  double zipf_exponent = 0;
  std::vector<uint64_t> fee_account_counts;
  bool updates_all_accounts = false;
  bool breaks_links = false;
};

using Statements = std::vector<std::string>;
using Amounts = std::map<int64_t, int64_t, std::greater<>>;  // By account.

struct TrafficClass;

struct Payment {
  TrafficClass* traffic_class = nullptr;
  TimePoint arrival_time;
  Statements requests;
  size_t request_index = 0;
  bool is_rolling_back = false;
  std::unique_ptr<SqlClient> client;
};

struct ConnectionPool {
  std::deque<std::unique_ptr<SqlClient>> idle_clients;
  std::list<Payment> backlog;
};

struct TrafficClass {
  std::string_view name;
  double rate = 0;
  uint64_t interactive_percent = 0;
  ConnectionPool* pool = nullptr;
  Function<Statements()> generate_statements;
  TimePoint next_arrival_time;
  bench::Histogram latencies_us;
  uint64_t retry_count = 0;
};

std::string FormatUpdate(int64_t account_id, int64_t amount) {
  return fmt::format("UPDATE accounts SET balance = balance + {} WHERE id = {}", amount,
                     account_id);
}

// They include the warm-up.
void PrintCounters() {
  for (const char* name : {"coordinator_retries", "data_deadlocks", "data_deadlock_probes",
                           "data_trials", "data_trial_mispredictions"}) {
    fmt::print("{} {}; ", name, GetCounterValue(fmt::format("{}_total", name)));
  }
  fmt::print("\n");
  std::fflush(stdout);
}

class ContentionBenchmark {
 public:
  explicit ContentionBenchmark(const Options& options)
      : options_(options),
        cluster_(
            {.simulation = {.seed = options.seed,
                            .group_count = options.group_count,
                            .packet_delay = {options.round_trip_us * 250ns,
                                             options.max_outlier_ms * 1ms, options.outlier_period},
                            .flush_delay = {450us, 5ms}},
             .replication = {},
             .cache_miss_period = kCacheMissPeriod,
             .has_row_cache = false,
             .coordinator_count = options.coordinator_count,
             .loop_count = 2}) {
    for (int64_t rank = 1; options.zipf_exponent > 0 && rank <= options.account_count; ++rank) {
      zipf_sums_.push_back((rank > 1 ? zipf_sums_.back() : 0) +
                           std::pow(rank, -options.zipf_exponent));
    }
    std::string replies = administrator_->RunQuery(fmt::format(
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0));"
        "CREATE TABLE entries (account_id bigint, id bigint, amount bigint,"
        "                      PRIMARY KEY (account_id, id));"
        "INSERT INTO accounts SELECT generate_series({}, {}), {}",
        -kSharedAccountCount, options.account_count, kInitialBalance));
    CHECK_EQ(replies.find("error"), std::string::npos);
    if (options.is_merchant_nearly_empty) {
      const Statements payout =
          FormatPayment({{kMerchantId, -kInitialBalance}, {1, kInitialBalance}});
      administrator_->RunQuery(fmt::format("{}", fmt::join(payout, ";")));
    }
    OpenConnections(pool_, options.connection_count);
    if (options.merchant_rate > 0)
      OpenConnections(merchant_pool_, options.merchant_connection_count);
    cluster_.GetNode(GetCoordinatorId(0)).GetHost().extra_delay =
        options.slow_coordinator_delay_us * 1us;
  }

  void Run() {
    const TimePoint start_time = GetTime();
    std::array<TrafficClass, 3> classes = {{
        {"transfer", options_.transfer_rate, options_.interactive_percent, &pool_,
         [this] { return GenerateTransfer(); }, start_time},
        {"hold", options_.hold_rate, options_.interactive_percent, &pool_,
         [this] { return GenerateHold(); }, start_time},
        {"merchant", options_.merchant_rate, options_.is_merchant_interactive ? 100U : 0U,
         &merchant_pool_, [this] { return GenerateMerchantPayment(); }, start_time},
    }};
    RunTraffic(classes, kWarmUpDuration);
    for (TrafficClass& traffic_class : classes) {
      traffic_class.latencies_us = {};
      traffic_class.retry_count = 0;
    }
    cluster_.simulation.GetNetwork().SetObserver([this](const ObservedMessage& message) {
      message_count_ += message.service == Service::kData ? 1 : 0;
    });
    if (options_.updates_all_accounts)
      administrator_->SendQuery("UPDATE accounts SET balance = balance");
    if (options_.breaks_links)
      cluster_.simulation.GetNetwork().BreakLinks(cluster_.GetNode(GetCoordinatorId(0)).GetHost());
    RunTraffic(classes, std::chrono::round<Duration>(options_.duration_seconds * 1s));
    PrintResults(classes);
    PrintCounters();
    running_payments_.clear();
    CHECK_EQ(cluster_.LogIn()->RunQuery(
                 fmt::format("SELECT sum(balance - {0}), sum((id + {1}) * (balance - {0})) - "
                             "(SELECT sum((account_id + {1}) * amount) FROM entries) FROM accounts",
                             kInitialBalance, kSharedAccountCount + 1)),
             "0 0;SELECT 1;Z;");
  }

 private:
  TimePoint GetTime() const { return TimePoint(cluster_.simulation.GetTime()); }
  void OpenConnections(ConnectionPool& pool, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      pool.idle_clients.push_back(
          cluster_.LogIn(GetCoordinatorId(index % options_.coordinator_count)));
    }
  }
  double GenerateFraction() { return std::ldexp(random_.Generate() >> 11, -53); }

  int64_t ChooseAccount() {
    if (!zipf_sums_.empty()) {
      return 1 + (std::ranges::lower_bound(zipf_sums_, GenerateFraction() * zipf_sums_.back()) -
                  zipf_sums_.begin());
    }
    return static_cast<int64_t>(random_.GenerateBetween(
        1, random_.IsOneIn(10) ? options_.hot_account_count : options_.account_count));
  }

  std::string FormatEntry(int64_t account_id, int64_t amount) {
    return fmt::format("INSERT INTO entries VALUES ({}, {}, {})", account_id, ++last_entry_id_,
                       amount);
  }

  // Locks the accounts in descending order, so the shared ones come last.
  Statements FormatPayment(const Amounts& amounts) {
    Statements statements;
    statements.reserve(2 * amounts.size());
    for (const auto& [account_id, amount] : amounts)
      statements.push_back(FormatUpdate(account_id, amount));
    for (const auto& [account_id, amount] : amounts)
      statements.push_back(FormatEntry(account_id, amount));
    return statements;
  }

  Statements FormatPaymentWithFees(int64_t payer_id, int64_t payee_id, int64_t amount) {
    Amounts amounts{{payer_id, -amount - std::ssize(options_.fee_account_counts)}};
    amounts[payee_id] += amount;
    uint64_t offset = 0;
    for (const uint64_t account_count : options_.fee_account_counts) {
      amounts[-static_cast<int64_t>(offset + random_.GenerateBetween(1, account_count))] += 1;
      offset += account_count;
    }
    return FormatPayment(amounts);
  }

  int64_t GenerateAmount(uint64_t failure_percent) {
    return random_.GenerateBelow(100) < failure_percent ? 3 * kInitialBalance : 1;
  }

  Statements GenerateTransfer() {
    const int64_t payer_id = ChooseAccount();
    const int64_t payee_id = ChooseAccount();
    return FormatPaymentWithFees(payer_id, payee_id,
                                 GenerateAmount(options_.transfer_failure_percent));
  }

  Statements GenerateHold() {
    const int64_t account_id = ChooseAccount();
    return {fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE", account_id),
            FormatEntry(account_id, 0)};
  }

  Statements GenerateMerchantPayment() {
    const int64_t amount = GenerateAmount(options_.merchant_failure_percent);
    const auto account_id =
        static_cast<int64_t>(random_.GenerateBetween(1, options_.account_count));
    const bool is_deposit = options_.is_merchant_nearly_empty && random_.IsOneIn(2);
    return is_deposit ? FormatPaymentWithFees(account_id, kMerchantId, amount)
                      : FormatPaymentWithFees(kMerchantId, account_id, amount);
  }

  void StartPayments(ConnectionPool& pool) {
    for (; !pool.backlog.empty() && !pool.idle_clients.empty(); pool.idle_clients.pop_front()) {
      running_payments_.splice(running_payments_.end(), pool.backlog, pool.backlog.begin());
      Payment& payment = running_payments_.back();
      payment.client = std::move(pool.idle_clients.front());
      payment.client->SendQuery(payment.requests.front());
    }
  }

  void RunTraffic(std::span<TrafficClass> classes, Duration duration) {
    for (const TimePoint start_time = GetTime(); GetTime() < start_time + duration;) {
      for (TrafficClass& traffic_class : classes) AddArrivals(traffic_class);
      StartPayments(pool_);
      StartPayments(merchant_pool_);
      cluster_.simulation.RunFor(kPollInterval);
      running_payments_.remove_if([this](Payment& payment) { return AdvancePayment(payment); });
      if (const std::string replies = administrator_->TakeReplies(); !replies.empty()) {
        fmt::print("{} after {} ms\n", replies, (GetTime() - start_time) / 1ms);
      }
    }
  }

  void AddArrivals(TrafficClass& traffic_class) {
    while (traffic_class.rate > 0 && traffic_class.next_arrival_time <= GetTime()) {
      Statements requests = traffic_class.generate_statements();
      requests.insert(requests.begin(), "BEGIN");
      requests.emplace_back("COMMIT");
      if (random_.GenerateBelow(100) >= traffic_class.interactive_percent) {
        requests = {fmt::format("{}", fmt::join(requests, ";"))};
      }
      traffic_class.pool->backlog.push_back(
          {&traffic_class, traffic_class.next_arrival_time, std::move(requests)});
      traffic_class.next_arrival_time +=
          std::chrono::round<Duration>(-std::log1p(-GenerateFraction()) / traffic_class.rate * 1s);
    }
  }

  // Returns whether the payment has committed or was declined.
  bool AdvancePayment(Payment& payment) {
    const std::string replies = payment.client->TakeReplies();
    if (replies.empty()) return false;
    if (replies.find("error") != std::string::npos) {
      const bool is_declined = replies.ends_with("error 23514;Z;");
      CHECK(is_declined || replies.ends_with("error 40001;Z;"));
      payment.traffic_class->retry_count += is_declined ? 0 : 1;
      payment.request_index = is_declined ? payment.requests.size() : 0;
      payment.is_rolling_back = true;
      payment.client->SendQuery("ROLLBACK");
      return false;
    }
    if (!std::exchange(payment.is_rolling_back, false)) ++payment.request_index;
    if (payment.request_index < payment.requests.size()) {
      payment.client->SendQuery(payment.requests[payment.request_index]);
      return false;
    }
    payment.traffic_class->latencies_us.Record((GetTime() - payment.arrival_time) / 1us);
    payment.traffic_class->pool->idle_clients.push_back(std::move(payment.client));
    return true;
  }

  void PrintResults(std::span<const TrafficClass> classes) const {
    uint64_t total_count = 0;
    for (const TrafficClass& traffic_class : classes) {
      const bench::Histogram& latencies = traffic_class.latencies_us;
      if (traffic_class.rate == 0) continue;
      total_count += latencies.GetCount();
      const auto count = static_cast<double>(latencies.GetCount());
      fmt::print("{}: {:.0f}/s, p50 {} ms, p99 {} ms, max {} ms, {:.2f}% client retries\n",
                 traffic_class.name, count / options_.duration_seconds,
                 latencies.GetQuantile(0.5) / 1000, latencies.GetQuantile(0.99) / 1000,
                 latencies.GetQuantile(1) / 1000,
                 static_cast<double>(100 * traffic_class.retry_count) / count);
    }
    fmt::print("{} unfinished, {:.1f} data messages per transaction\n",
               pool_.backlog.size() + merchant_pool_.backlog.size() + running_payments_.size(),
               static_cast<double>(message_count_) / static_cast<double>(total_count));
  }

  const Options options_;
  uint64_t message_count_ = 0;
  SqlCluster cluster_;
  Random random_{options_.seed};
  std::unique_ptr<SqlClient> administrator_ = cluster_.LogIn();
  std::vector<double> zipf_sums_;
  uint64_t last_entry_id_ = 0;
  ConnectionPool pool_;
  ConnectionPool merchant_pool_;
  std::list<Payment> running_payments_;
};

}  // namespace
}  // namespace snapshard::simulation

int main(int argument_count, char** arguments) {
  snapshard::simulation::Options options;
  CLI::App app("Measures contention on a simulated cluster");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--groups", options.group_count)->check(CLI::PositiveNumber);
  app.add_option("--accounts", options.account_count)->check(CLI::PositiveNumber);
  app.add_option("--round-trip-us", options.round_trip_us,
                 "The mean; a packet's delay varies by half");
  app.add_option("--outlier-period", options.outlier_period,
                 "One in this many messages is delayed further, and its link with it")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-outlier-ms", options.max_outlier_ms);
  app.add_option("--coordinators", options.coordinator_count)->check(CLI::PositiveNumber);
  app.add_option("--slow-coordinator-delay-us", options.slow_coordinator_delay_us,
                 "Added to each message from the first coordinator");
  app.add_option("--duration", options.duration_seconds, "Simulated seconds");
  app.add_option("--connections", options.connection_count);
  app.add_option("--transfer-rate", options.transfer_rate);
  app.add_option("--hold-rate", options.hold_rate);
  app.add_option("--merchant-rate", options.merchant_rate, "Payments out of one account");
  app.add_option("--merchant-connections", options.merchant_connection_count);
  app.add_flag("--merchant-interactive", options.is_merchant_interactive);
  app.add_flag("--merchant-nearly-empty", options.is_merchant_nearly_empty,
               "Half of its payments are deposits, and its CHECK declines many of the others");
  app.add_option("--merchant-failure-percent", options.merchant_failure_percent,
                 "They violate a CHECK");
  app.add_option("--transfer-failure-percent", options.transfer_failure_percent,
                 "They violate the payer's CHECK");
  app.add_option("--interactive-percent", options.interactive_percent, "The others arrive whole");
  app.add_option("--hot-accounts", options.hot_account_count, "They get 10% of the selections")
      ->check(CLI::PositiveNumber);
  app.add_option("--zipf", options.zipf_exponent, "An exponent, in place of the hot accounts");
  app.add_option("--fee-accounts", options.fee_account_counts,
                 "Sets of which each payment credits one account")
      ->check(CLI::Range(1, 250))
      ->expected(1, 4);
  app.add_flag("--update-all", options.updates_all_accounts,
               "Update all accounts beside the traffic");
  app.add_flag("--break-links", options.breaks_links,
               "Reset one coordinator's links after the warm-up, which aborts its transactions");
  CLI11_PARSE(app, argument_count, arguments);
  snapshard::simulation::ContentionBenchmark(options).Run();
}
