// Drives the manager group of a running cluster with production proxies and no data access. Proxy i
// takes the name of coordinator i, so stop the coordinators first.

#include <CLI/CLI.hpp>

#include <thread>

#include "cluster/config_file.h"
#include "cluster/secrets.h"
#include "coordinator/transaction/manager_proxy.h"
#include "files/system_file_system.h"
#include "net/system_event_loop.h"
#include "rpc/stream_network.h"

namespace snapshard {
namespace {

using coordinator::TransactionStart;

struct Options {
  std::string config_file;
  uint16_t proxy_count = 8;
  size_t in_flight_count = 20000;
  size_t client_count = 16000;
  int duration_s = 10;
};

struct Measurement {
  uint64_t commit_count = 0;
};

class ProxyDriver final : private coordinator::ProxyObserver {
 public:
  ProxyDriver(const Options& options, const cluster::Config& config, uint16_t index)
      : options_(options),
        node_id_{.role = NodeRole::kCoordinator, .index = index},
        network_(*loop_, {config.cluster_id, node_id_, *ReadClusterKey(config)},
                 [this, &config](NodeId peer) {
                   const Address address = config.nodes.at(peer).GetLinkAddress();
                   return PeerStream{.stream = loop_->Connect(address),
                                     .is_encrypted = !IsLoopbackHost(address.host)};
                 }),
        environment_{*loop_, network_, GetSystemFileSystem(), node_id_},
        proxy_(environment_, {index, 0, loop_->GenerateRandom()}, snapshots_, *this) {}

  Measurement Run() {
    std::vector<Task<>> tasks;
    for (size_t index = 0; index < options_.client_count / options_.proxy_count; ++index) {
      tasks.emplace_back(RunClient()).Start();
    }
    tasks.emplace_back(Measure()).Start();
    loop_->Run();
    return measurement_;
  }

 private:
  // Each new transaction takes the slot of a random held one, which then commits.
  Task<> RunClient() {
    while (true) {
      TransactionStart start = *co_await proxy_.Begin();
      if (held_.size() < options_.in_flight_count / options_.proxy_count) {
        held_.push_back(std::move(start));
        continue;
      }
      if (!held_.empty()) std::swap(start, held_[loop_->GenerateRandom() % held_.size()]);
      CHECK_OK(co_await proxy_.Commit({.transaction_id = start.id,
                                       .base_version = start.shared_snapshot->snapshot.GetVersion(),
                                       .used_table_ids = {1, 2}}));
      ++measurement_.commit_count;
    }
  }

  Task<> Measure() {
    co_await Sleep(*loop_, std::chrono::seconds(2));
    measurement_ = {};
    co_await Sleep(*loop_, std::chrono::seconds(options_.duration_s));
    loop_->Stop();
  }

  void HandleRoute(const session_protocol::Route& /*route*/) override {}
  std::vector<session_protocol::Route> ListUnreachableRoutes() const override { return {}; }
  void HandleLockView(session_protocol::LockView /*view*/) override {}
  void HandleLayout() override {}
  void PauseBegins(Duration /*timeout*/) override {}
  void HandleSessionExpiry() override {}

  const Options& options_;
  NodeId node_id_;
  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  StreamNetwork network_;
  NodeEnvironment environment_;
  coordinator::SnapshotCache snapshots_{/*initial_group_count=*/1};
  coordinator::ManagerProxy proxy_;
  std::vector<TransactionStart> held_;
  Measurement measurement_;
};

void RunBenchmark(const Options& options) {
  const cluster::Config config = *cluster::LoadConfig(options.config_file);
  std::vector<Measurement> measurements(options.proxy_count);
  {
    std::vector<std::jthread> threads;
    threads.reserve(options.proxy_count);
    for (uint16_t index = 0; index < options.proxy_count; ++index) {
      threads.emplace_back(
          [&, index] { measurements[index] = ProxyDriver(options, config, index).Run(); });
    }
  }
  uint64_t commit_count = 0;
  for (const Measurement& measurement : measurements) commit_count += measurement.commit_count;
  fmt::print("{} transactions/s\n", commit_count / options.duration_s);
}

}  // namespace
}  // namespace snapshard

int main(int argument_count, char** arguments) {
  snapshard::Options options;
  CLI::App application("Measures the throughput of the manager group alone.");
  application.option_defaults()->always_capture_default();
  application.add_option("--config", options.config_file, "cluster.toml")->required();
  application.add_option("--proxies", options.proxy_count)->check(CLI::PositiveNumber);
  application.add_option("--in-flight", options.in_flight_count, "Transactions that are held open");
  application.add_option("--clients", options.client_count, "Concurrent begins and commits");
  application.add_option("--duration", options.duration_s, "Seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  snapshard::RunBenchmark(options);
}
