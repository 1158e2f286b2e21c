// Drives the manager group of a cluster with production proxies, links and relays, and no data
// access. It takes the names and ports of all coordinators and of each group's first member, so
// start only the managers.

#include <CLI/CLI.hpp>

#include <atomic>
#include <list>
#include <thread>

#include "cli/network_loop.h"
#include "cluster/config_file.h"
#include "cluster/secrets.h"
#include "coordinator/transaction/manager_proxy.h"
#include "datanode/heartbeat_sender.h"
#include "files/system_file_system.h"
#include "routing/relay.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;
using coordinator::TransactionStart;

constexpr Term kDataTerm = 1;
// Simultaneous handshakes of all nodes would overload this process.
constexpr Duration kStartInterval = 10ms;
constexpr Duration kWarmupDuration = 2s;
// Paced clients start in groups, so that their timers cause few turns.
constexpr Duration kPacingResolution = 4ms;

struct Options {
  std::string config_file;
  uint16_t proxy_count = 1;
  size_t in_flight_count = 20000;
  size_t client_count = 16000;
  size_t rate = 0;
  uint64_t read_only_percentage = 0;
  uint64_t dependent_percentage = 0;
  bool shares_deltas = false;
  int duration_s = 10;
};

// The threads and listeners that every node has.
class NodeStub {
 public:
  NodeStub(const cli::SharedConfig& config, NodeId node_id)
      : policy_(config, node_id, [](const Status& reason) { Panic(reason.ToString()); }),
        node_loop_(config, policy_, BuildCredentials(config, node_id, /*is_relay=*/false)),
        relay_loop_(config, policy_, BuildCredentials(config, node_id, /*is_relay=*/true)),
        relay_(relay_loop_.routing_environment),
        environment_{*node_loop_.loop, node_loop_.network, GetSystemFileSystem(), node_id} {
    policy_.SetClusterKeys(*ReadClusterKeys(*config.Get()));
    const auto accept_link = [this](AcceptedSocket socket, uint8_t first_byte) {
      (first_byte == kRelayLinkFirstByte ? relay_loop_ : node_loop_).AddSocket(std::move(socket));
    };
    SystemEventLoop& loop = *relay_loop_.loop;
    const Address address = policy_.GetLinkAddress(node_id);
    listener_ = *loop.Listen(address, loop.PeekFirstByte(accept_link));
    local_listener_ = *loop.ListenLocally(address, loop.PeekFirstByte(accept_link));
  }

  NodeEnvironment& GetEnvironment() { return environment_; }

  void StartThreads() {
    for (cli::NetworkLoop* loop : {&node_loop_, &relay_loop_})
      std::thread([loop] { loop->loop->Run(); }).detach();
  }

 private:
  LinkCredentials BuildCredentials(const cli::SharedConfig& config, NodeId node_id, bool is_relay) {
    return {.cluster_id = config.Get()->cluster_id,
            .node_id = node_id,
            .policy = &policy_,
            .is_relay = is_relay};
  }

  cli::NodeLinkPolicy policy_;
  cli::NetworkLoop node_loop_;
  cli::NetworkLoop relay_loop_;
  routing::Relay relay_;
  NodeEnvironment environment_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Listener> local_listener_;
};

// One proxy, with its share of the clients and of the held transactions.
class ProxyDriver final : private coordinator::ProxyObserver {
 public:
  ProxyDriver(const Options& options, NodeEnvironment& environment, uint16_t loop_index,
              size_t driver_count, GroupId group_count,
              std::shared_ptr<coordinator::SharedDeltas> shared_deltas)
      : options_(options),
        loop_(environment.loop),
        max_held_count_(options.in_flight_count / driver_count),
        group_count_(group_count),
        proxy_(environment,
               {environment.node_id.index, loop_index, static_cast<uint64_t>(getpid())}, snapshots_,
               *this, std::move(shared_deltas)) {
    loop_.Post([this, client_count = options.client_count / driver_count] {
      while (clients_.size() < client_count) clients_.emplace_back(RunClient()).Start();
    });
  }

  uint64_t GetCommitCount() const { return commit_count_.load(std::memory_order_relaxed); }

 private:
  // Each new transaction takes the slot of a random held one, which then commits.
  Task<> RunClient() {
    const Duration period =
        options_.rate == 0 ? 0s : Duration(Duration(1s) * options_.client_count / options_.rate);
    const TimePoint start_time = loop_.GetTime();
    for (Duration offset(loop_.GenerateRandom() % (period.count() + 1));; offset += period) {
      const Duration delay = start_time + offset - offset % kPacingResolution - loop_.GetTime();
      if (delay > 0s) co_await Sleep(loop_, delay);
      const uint64_t percentile = loop_.GenerateRandom() % 100;
      TransactionStart start = *co_await proxy_.Begin();
      if (held_.size() < max_held_count_) {
        held_.push_back(std::move(start));
        continue;
      }
      if (!held_.empty()) std::swap(start, ChooseHeldTransaction());
      if (percentile < options_.read_only_percentage) {
        proxy_.CommitReadOnly(start.id);
      } else {
        const bool is_dependent = percentile + options_.dependent_percentage >= 100;
        if (!(co_await proxy_.Commit(BuildCommit(start, is_dependent))).IsOk()) continue;
      }
      commit_count_.store(GetCommitCount() + 1, std::memory_order_relaxed);
    }
  }

  TransactionStart& ChooseHeldTransaction() { return held_[loop_.GenerateRandom() % held_.size()]; }

  // Half of the commits have two participants.
  session_protocol::Commit BuildCommit(const TransactionStart& start, bool is_dependent) {
    session_protocol::Commit commit{.transaction_id = start.id,
                                    .base_version = start.shared_snapshot->snapshot.GetVersion(),
                                    .used_table_ids = {16384, 16385},
                                    .map_version = 0};
    for (uint64_t index = 0; index <= start.id % 2; ++index) {
      commit.write_positions.push_back({static_cast<GroupId>(loop_.GenerateRandom() % group_count_),
                                        kDataTerm, start.id / group_count_});
    }
    if (is_dependent && !held_.empty()) commit.predecessor_ids = {ChooseHeldTransaction().id};
    return commit;
  }

  void HandleRoute(const session_protocol::Route& /*route*/) override {}
  std::vector<session_protocol::Route> ListUnreachableRoutes() const override { return {}; }
  void HandleLockView(session_protocol::LockView /*view*/) override {}
  void HandleLayout() override {}
  void PauseBegins(Duration /*timeout*/) override {}
  void HandleSessionExpiry() override {}

  const Options& options_;
  EventLoop& loop_;
  const size_t max_held_count_;
  const GroupId group_count_;
  coordinator::SnapshotCache snapshots_{group_count_};
  coordinator::ManagerProxy proxy_;
  std::vector<TransactionStart> held_;
  std::vector<Task<>> clients_;
  std::atomic<uint64_t> commit_count_ = 0;
};

[[noreturn]] void RunBenchmark(const Options& options) {
  const cli::SharedConfig shared_config(*cluster::LoadConfig(options.config_file));
  const auto config = shared_config.Get();
  const size_t driver_count =
      options.proxy_count * std::ranges::count_if(config->nodes, [](const auto& entry) {
        return entry.first.role == NodeRole::kCoordinator;
      });
  std::list<NodeStub> nodes;
  std::list<ProxyDriver> drivers;
  std::list<datanode::HeartbeatSender> heartbeat_senders;
  for (const auto& [node_id, node] : config->nodes) {
    if (node_id.role == NodeRole::kCoordinator) {
      NodeEnvironment& environment = nodes.emplace_back(shared_config, node_id).GetEnvironment();
      const auto shared_deltas =
          options.shares_deltas ? std::make_shared<coordinator::SharedDeltas>() : nullptr;
      for (uint16_t index = 0; index < options.proxy_count; ++index)
        drivers.emplace_back(options, environment, index, driver_count,
                             config->GetInitialGroupCount(), shared_deltas);
    } else if (node_id.role == NodeRole::kData && node_id.index == 0) {
      heartbeat_senders.emplace_back(
          nodes.emplace_back(shared_config, node_id).GetEnvironment(),
          [] { return group_protocol::Heartbeat{.term = kDataTerm}; },
          [](const group_protocol::HeartbeatReply& /*reply*/) {});
    }
  }
  for (NodeStub& node : nodes) {
    node.StartThreads();
    std::this_thread::sleep_for(kStartInterval);
  }

  const auto count_commits = [&] {
    uint64_t commit_count = 0;
    for (const ProxyDriver& driver : drivers) commit_count += driver.GetCommitCount();
    return commit_count;
  };
  std::this_thread::sleep_for(kWarmupDuration);
  const uint64_t initial_count = count_commits();
  fmt::print(stderr, "measuring for {} s\n", options.duration_s);
  std::this_thread::sleep_for(std::chrono::seconds(options.duration_s));
  fmt::print("{} transactions/s\n", (count_commits() - initial_count) / options.duration_s);
  std::ignore = std::fflush(stdout);
  _exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace snapshard

int main(int argument_count, char** arguments) {
  snapshard::Options options;
  CLI::App application("Measures the throughput of the manager group alone.");
  application.option_defaults()->always_capture_default();
  application.add_option("--config", options.config_file, "cluster.toml")->required();
  application.add_option("--proxies", options.proxy_count, "Of each coordinator")
      ->check(CLI::PositiveNumber);
  application.add_flag("--share-deltas", options.shares_deltas,
                       "Among the proxies of a coordinator");
  application.add_option("--in-flight", options.in_flight_count, "Transactions that are held open");
  application.add_option("--clients", options.client_count, "Concurrent begins and commits");
  application.add_option("--rate", options.rate, "Transactions per second; 0 is a closed loop");
  application.add_option("--read-only", options.read_only_percentage, "Percent of transactions");
  application.add_option("--dependent", options.dependent_percentage,
                         "Percent of transactions that commit after a predecessor");
  application.add_option("--duration", options.duration_s, "Seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  snapshard::RunBenchmark(options);
}
