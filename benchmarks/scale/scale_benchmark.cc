// Counts the packets and bytes between the hosts of a simulated cluster, idle and under the
// wallet's pipelined mix. Each data host has members of three groups. The rate, the coordinators
// and the hot accounts grow with the groups, so a figure that grows with them is a limit of scale.
// TCP's own acknowledgements and the clients' traffic are not counted.

#include <CLI/CLI.hpp>

#include <cmath>
#include <deque>
#include <list>
#include <map>

#include "bench/histogram.h"
#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kAccountCountPerGroup = 1000;
constexpr int64_t kHotAccountCountPerGroup = 16;
constexpr Duration kPollInterval = 250us;

struct Options {
  GroupId group_count = 64;
  uint16_t group_count_per_coordinator = 15;
  uint16_t loop_count = 2;
  size_t connection_count = 400;
  double rate_per_group = 450;
  double duration_seconds = 1;
  bool cuts_power = false;
};

struct Traffic {
  double packet_count = 0;
  double size = 0;
};

class ScaleBenchmark {
 public:
  explicit ScaleBenchmark(const Options& options)
      : options_(options),
        cluster_({.simulation = {.group_count = options.group_count,
                                 .packet_delay = {500us, 2ms},
                                 .flush_delay = {450us, 5ms},
                                 .has_host_per_group = true},
                  .replication = {},
                  .cache_miss_period = UINT64_MAX,
                  .has_row_cache = false,
                  .coordinator_count = static_cast<uint16_t>(
                      (options.group_count - 1) / options.group_count_per_coordinator + 1),
                  .loop_count = options.loop_count}) {
    topology_ = cluster_.simulation.GetTopology();
    cluster_.simulation.GetNetwork().SetPacketObserver([this](const ObservedPacket& packet) {
      if (!topology_->AreOnDifferentHosts(packet.sender, packet.receiver)) return;
      Traffic& traffic = traffic_[{packet.sender.role, packet.receiver.role}];
      traffic.packet_count += packet.extends_previous_packet ? 0 : 1;
      traffic.size += static_cast<double>(packet.size);
    });
    fmt::print("{} groups, {} coordinators, ready after {} ms\n", options.group_count,
               GetCoordinatorCount(), cluster_.simulation.GetTime() / 1ms);
    RunQuery(
        fmt::format("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                    "CREATE TABLE entries (account_id bigint, id bigint, amount bigint,"
                    "                      PRIMARY KEY (account_id, id));"
                    "INSERT INTO accounts SELECT generate_series(1, {}), 0",
                    kAccountCountPerGroup * options.group_count));
    for (uint16_t index = 0; index < GetCoordinatorCount(); ++index) {
      while (idle_clients_[index].size() < options.connection_count) {
        idle_clients_[index].push_back(cluster_.StartLogin(GetCoordinatorId(index)));
      }
    }
    for (const auto& [index, clients] : idle_clients_) {
      for (const auto& client : clients) CHECK_EQ(client->AwaitReplies(), "Z;");
    }
  }

  void Run() {
    cluster_.simulation.RunFor(3s);
    traffic_.clear();
    const Duration idle_time = 2s;
    cluster_.simulation.RunFor(idle_time);
    PrintTraffic("idle", idle_time);

    const auto duration = std::chrono::round<Duration>(options_.duration_seconds * 1s);
    RunLoad(1s);
    RunLoad(duration);
    PrintTraffic("load", duration);
    if (options_.cuts_power) {
      CutPower();
      for (int second = 0; second < 4; ++second) RunLoad(1s);
    }
    while (!running_queries_.empty()) PollClients();
    CHECK_EQ(RunQuery("SELECT sum(balance), sum(id * balance) - "
                      "(SELECT sum(account_id * amount) FROM entries) FROM accounts"),
             "0 0;SELECT 1;Z;");
  }

 private:
  struct RunningQuery {
    uint16_t coordinator_index = 0;
    std::unique_ptr<SqlClient> client;
    Duration start_time{};
    bool is_transfer = false;
  };

  uint16_t GetCoordinatorCount() const { return cluster_.GetOptions().coordinator_count; }

  std::string RunQuery(std::string_view text) {
    std::string replies = cluster_.LogIn()->RunQuery(text);
    CHECK_EQ(replies.find("error"), std::string::npos);
    return replies;
  }

  // The manager primary's host, and every tenth data host.
  void CutPower() {
    cluster_.deployment.FindPrimary(GetManagerId(0))->LosePower();
    for (GroupId host = kMemberCount; host < options_.group_count; host += 10) {
      for (uint16_t index = 0; index < kMemberCount; ++index) {
        cluster_.GetNode(GetDataNodeId(host - index, index)).LosePower();
      }
    }
  }

  uint64_t ChooseAccount() {
    const int64_t count = random_.IsOneIn(100) ? kHotAccountCountPerGroup : kAccountCountPerGroup;
    return random_.GenerateBetween(1, count * options_.group_count);
  }

  std::string FormatEntry(uint64_t account_id, int amount) {
    return fmt::format("INSERT INTO entries VALUES ({}, {}, {})", account_id, ++last_entry_id_,
                       amount);
  }

  std::string GenerateQuery(uint64_t percentile) {
    const uint64_t id = ChooseAccount();
    if (percentile < 30) {
      const uint64_t other_id = ChooseAccount();
      return fmt::format(
          "UPDATE accounts SET balance = balance - 1 WHERE id = {};"
          "UPDATE accounts SET balance = balance + 1 WHERE id = {}; {}; {}",
          id, other_id, FormatEntry(id, -1), FormatEntry(other_id, 1));
    }
    if (percentile < 60) {
      return fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE; {}", id,
                         FormatEntry(id, 0));
    }
    if (percentile < 90) return fmt::format("SELECT balance FROM accounts WHERE id = {}", id);
    return fmt::format("SELECT * FROM entries WHERE account_id = {} ORDER BY id DESC LIMIT 10", id);
  }

  // An arrival that finds no idle client counts as an error.
  void StartQuery() {
    const auto index = static_cast<uint16_t>(random_.GenerateBelow(GetCoordinatorCount()));
    std::deque<std::unique_ptr<SqlClient>>& clients = idle_clients_[index];
    if (clients.empty()) {
      ++error_count_;
      return;
    }
    const uint64_t percentile = random_.GenerateBelow(100);
    clients.front()->SendQuery(GenerateQuery(percentile));
    running_queries_.push_back(
        {index, std::move(clients.front()), cluster_.simulation.GetTime(), percentile < 30});
    clients.pop_front();
  }

  void PollClients() {
    cluster_.simulation.RunFor(kPollInterval);
    running_queries_.remove_if([this](RunningQuery& query) {
      const std::string replies = query.client->TakeReplies();
      error_count_ += replies.find("error") == std::string::npos ? 0 : 1;
      if (!replies.ends_with("Z;")) return false;
      ++finished_count_;
      if (query.is_transfer)
        latencies_us_.Record((cluster_.simulation.GetTime() - query.start_time) / 1us);
      idle_clients_[query.coordinator_index].push_back(std::move(query.client));
      return true;
    });
  }

  void RunLoad(Duration duration) {
    traffic_.clear();
    latencies_us_ = {};
    finished_count_ = error_count_ = 0;
    const double rate = options_.rate_per_group * options_.group_count;
    Duration arrival_time = cluster_.simulation.GetTime();
    for (const Duration end_time = arrival_time + duration; arrival_time < end_time;) {
      while (cluster_.simulation.GetTime() < arrival_time) PollClients();
      StartQuery();
      const double fraction = std::ldexp(random_.Generate() >> 11, -53);
      arrival_time += std::chrono::round<Duration>(-std::log1p(-fraction) / rate * 1s);
    }
    fmt::print("{:.0f} transactions/s, {} failed or unsent, transfer p50 {} ms, p99 {} ms\n",
               static_cast<double>(finished_count_) / (duration / 1.0s), error_count_,
               latencies_us_.GetQuantile(0.5) / 1000, latencies_us_.GetQuantile(0.99) / 1000);
    std::fflush(stdout);
  }

  // The manager counts as one host, and its primary has nearly all of its traffic.
  void PrintTraffic(std::string_view phase, Duration duration) const {
    const std::map<NodeRole, std::pair<std::string_view, int>> roles = {
        {NodeRole::kCoordinator, {"coordinator", GetCoordinatorCount()}},
        {NodeRole::kData, {"data", options_.group_count}},
        {NodeRole::kManager, {"manager", 1}}};
    const auto transaction_count = static_cast<double>(finished_count_);
    for (const auto& [path, traffic] : traffic_) {
      const auto [sender_name, host_count] = roles.at(path.first);
      fmt::print("  {} {:>11} to {:<11} {:7.0f} packets/s per host", phase, sender_name,
                 roles.at(path.second).first,
                 traffic.packet_count / (duration / 1.0s) / host_count);
      if (finished_count_ > 0) {
        fmt::print("; per transaction {:5.2f} packets, {:5.0f} bytes",
                   traffic.packet_count / transaction_count, traffic.size / transaction_count);
      }
      fmt::print("\n");
    }
    std::fflush(stdout);
  }

  const Options options_;
  std::map<std::pair<NodeRole, NodeRole>, Traffic> traffic_;  // By sender and receiver.
  std::shared_ptr<const routing::Topology> topology_;
  SqlCluster cluster_;
  Random random_{1};
  std::map<uint16_t, std::deque<std::unique_ptr<SqlClient>>> idle_clients_;  // By coordinator.
  std::list<RunningQuery> running_queries_;
  uint64_t last_entry_id_ = 0;
  bench::Histogram latencies_us_;
  uint64_t finished_count_ = 0;
  uint64_t error_count_ = 0;
};

}  // namespace
}  // namespace snapshard::simulation

int main(int argument_count, char** arguments) {
  snapshard::simulation::Options options;
  CLI::App app("Measures the traffic of a simulated cluster against its size");
  app.option_defaults()->always_capture_default();
  app.add_option("--groups", options.group_count)->check(CLI::Range(4, 4096));
  app.add_option("--groups-per-coordinator", options.group_count_per_coordinator)
      ->check(CLI::PositiveNumber);
  app.add_option("--loops", options.loop_count, "Of each coordinator")->check(CLI::PositiveNumber);
  app.add_option("--connections", options.connection_count, "Of each coordinator");
  app.add_option("--rate-per-group", options.rate_per_group)->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_seconds, "Simulated seconds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--cut-power", options.cuts_power,
               "Then run 4 s without the manager primary and a tenth of the data hosts");
  CLI11_PARSE(app, argument_count, arguments);
  snapshard::simulation::ScaleBenchmark(options).Run();
}
