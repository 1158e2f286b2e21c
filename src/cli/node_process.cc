#include "cli/node_process.h"

#include <profile/instr_prof_interface.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <set>
#include <thread>

#include "cli/node_role.h"
#include "cluster/config_file.h"
#include "cluster/data_directory.h"
#include "cluster/http.h"
#include "cluster/machine_share.h"
#include "cluster/secrets.h"
#include "common/cluster_version.h"
#include "common/logging.h"
#include "common/metrics.h"
#include "common/query_memory.h"
#include "files/system_file_system.h"
#include "net/host_cache.h"
#include "routing/relay.h"
#include "runtime/thread_worker.h"
#include "sql/executor/spill_file.h"

namespace snapshard::cli {
namespace {

using cluster::Config;
using cluster::NodeState;

// For the recursion over deeply nested SQL. Only the pages that a thread touches take memory.
constexpr size_t kThreadStackSize = size_t{64} << 20;

Gauge primary_gauge("node_is_primary", "1 if this member is its group's primary.");
Gauge ready_gauge("node_is_ready", "1 if the node's /ready answers 200.");

// A node must survive SIGKILL at any moment, so a shutdown has nothing to save. Taking the same
// path keeps one way to recover, which every restart tests.
[[noreturn]] void ExitProcess(int exit_status) {
  std::ignore = __llvm_profile_dump();  // Only `make profile` builds a program in which it acts.
  _exit(exit_status);
}

[[noreturn]] void StopAfterError(const Status& reason) {
  LogError("stopping: {}", reason.ToString());
  ExitProcess(EXIT_FAILURE);
}

// Every later thread inherits these settings.
sigset_t PrepareThreads() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kThreadStackSize);
  CHECK_EQ(pthread_setattr_default_np(&attributes), 0);
  pthread_attr_destroy(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

struct RelayLoop : NetworkLoop {
  using NetworkLoop::NetworkLoop;

  routing::Relay relay{routing_environment};
};

// Threads share no trunks, so several suit only a node whose peers open all its relayed links.
size_t ChooseRelayThreadCount(const routing::Topology& topology, NodeId node_id) {
  constexpr size_t kManagerThreadCount = 3;
  return topology.IsLoneManager(node_id) && topology.HasRelays(node_id) ? kManagerThreadCount : 1;
}

class NodeProcess {
 public:
  NodeProcess(Config config, NodeId node_id) : config_(std::move(config)), node_id_(node_id) {}

  Status Open(const cluster::DataDirectory& directory) {
    const auto config = config_.Get();
    ASSIGN_OR_RETURN(auto cluster_keys, ReadClusterKeys(*config));
    link_policy_.SetClusterKeys(std::move(cluster_keys));
    const bool is_coordinator = node_id_.role == NodeRole::kCoordinator;
    loops_.resize(is_coordinator ? ChooseEventLoopCount(*config, node_id_) : 1);
    LinkCredentials credentials{
        .cluster_id = config->cluster_id, .node_id = node_id_, .policy = &link_policy_};
    for (auto& loop : loops_) loop = std::make_unique<NodeLoop>(config_, link_policy_, credentials);
    credentials.is_relay = true;
    while (relay_loops_.size() < ChooseRelayThreadCount(*config_.GetTopology(), node_id_))
      relay_loops_.emplace_back(config_, link_policy_, credentials);
    if (directory.IsNew() && !is_coordinator) {
      LogWarning(
          "the data directory is empty, so this member copies its group's state; the members of a "
          "new cluster need `snapshard cluster prepare` instead");
    }
    was_upload_pending_ = cluster::IsUploadPending(*config, node_id_);
    // A member on a full disk must still start.
    const Status marked = cluster::SetUploadPending(
        *config, node_id_, !is_coordinator && !config->archive_location.empty());
    if (!marked.IsOk()) LogWarning("cannot record the pending upload: {}", marked.ToString());
    ASSIGN_OR_RETURN(
        role_, is_coordinator ? OpenCoordinator(config_, loops_)
                              : OpenMember(*config, *loops_.front(), directory.IsFoundingMember()));
    // Until now peers were refused, which moves them on sooner than a connection without answers.
    return Listen(*config);
  }

  [[noreturn]] void Run(const sigset_t& signals) {
    for (size_t index = 0; index < loops_.size(); ++index) {
      std::thread([this, index] {
        SetThreadName(fmt::format("loop-{}", index));
        loops_[index]->loop->Run();
        LogInfo("stopped");
        ExitProcess(EXIT_SUCCESS);
      }).detach();
    }
    for (RelayLoop& relay_loop : relay_loops_) {
      std::thread([&relay_loop] {
        SetThreadName("relay");
        relay_loop.loop->Run();
      }).detach();
    }
    StartResolvingHosts();
    while (true) {
      int signal_number = 0;
      sigwait(&signals, &signal_number);
      if (signal_number == SIGHUP) {
        HandleReloadSignal();
      } else if (signal_number == SIGTERM) {
        GetLoop().Post([this] { Drain(); });
      } else {
        LogInfo("stopped");
        ExitProcess(EXIT_SUCCESS);
      }
    }
  }

 private:
  SystemEventLoop& GetLoop() { return *loops_.front()->loop; }

  Status Listen(const Config& config) {
    const cluster::NodeConfig& node = config.nodes.at(node_id_);
    const auto accept_link = std::bind_front(&NodeProcess::AcceptLink, this);
    SystemEventLoop& link_loop = *relay_loops_.front().loop;
    ASSIGN_OR_RETURN(link_listener_, link_loop.Listen(config.GetListenAddress(node_id_, node.port),
                                                      link_loop.PeekFirstByte(accept_link)));
    ASSIGN_OR_RETURN(
        local_link_listener_,
        link_loop.ListenLocally(node.GetLinkAddress(), link_loop.PeekFirstByte(accept_link)));
    http_server_.emplace(GetLoop(), [this](std::string_view path) { return Respond(path); });
    ASSIGN_OR_RETURN(
        http_listener_,
        GetLoop().Listen(config.GetListenAddress(node_id_, node.metrics_port),
                         [this](AcceptedSocket socket) {
                           http_server_->AddConnection(GetLoop().Adopt(std::move(socket)));
                         }));
    LogInfo("started version {} as process {} with {} event loops", SNAPSHARD_VERSION, getpid(),
            loops_.size());
    return {};
  }

  void AcceptLink(AcceptedSocket socket, uint8_t first_byte) {
    if (first_byte != kRelayLinkFirstByte) return loops_.front()->AddSocket(std::move(socket));
    relay_loops_[relay_loops_.front().loop->GenerateRandom() % relay_loops_.size()].AddSocket(
        std::move(socket));
  }

  cluster::HttpResponse Respond(std::string_view path) {
    cluster::NodeStatus status = role_->GetStatus();
    status.pid = getpid();
    status.reload_count = reload_count_;
    status.reload_error = reload_error_;
    status.cluster_version = GetActiveClusterVersion();
    status.max_cluster_version = kMaxClusterVersion;
    status.is_ready &= drain_timer_ == nullptr;
    if (path == "/ready") {
      return status.is_ready ? cluster::HttpResponse{.body = "ready\n"}
                             : cluster::HttpResponse{.status_code = 503, .body = "not ready\n"};
    }
    if (path == "/status") {
      return {.content_type = "application/json",
              .body = cluster::FormatNodeStatus(config_.Get()->cluster_id, node_id_, status)};
    }
    if (path != "/metrics")
      return {.status_code = 404, .body = "use /metrics, /ready or /status\n"};
    primary_gauge.Set(status.state == NodeState::kPrimary ? 1 : 0);
    ready_gauge.Set(status.is_ready ? 1 : 0);
    std::vector<std::string_view> subsystems = role_->GetMetricSubsystems();
    subsystems.emplace_back("node");
    return {.content_type = "text/plain; version=0.0.4", .body = FormatMetrics(subsystems)};
  }

  void Drain() {
    if (drain_timer_) return;
    drain_timer_ = GetLoop().CreateTimer([this] {
      LogWarning("drain_timeout_ms has expired");
      FinishDrain();
    });
    drain_timer_->Start(std::chrono::milliseconds(config_.Get()->drain_timeout_ms));
    role_->Drain([this] { FinishDrain(); });
  }

  void FinishDrain() {
    Status status = role_->GetDrainStatus();
    if (status.IsOk() && (!was_upload_pending_ || role_->HasKnownPrimary()))
      status = cluster::SetUploadPending(*config_.Get(), node_id_, false);
    if (status.IsOk()) return GetLoop().Stop();
    const Status recorded = cluster::RecordStopError(*config_.Get(), node_id_, status.GetError());
    if (!recorded.IsOk()) LogError("cannot record the failed stop: {}", recorded.ToString());
    StopAfterError(status);
  }

  void HandleReloadSignal() {
    const Status status = ReloadConfig();
    const std::string error = status.IsOk() ? "" : status.GetError().message;
    if (!status.IsOk()) LogError("the configuration was not reloaded: {}", error);
    GetLoop().Post([this, error] {
      ++reload_count_;
      reload_error_ = error;
    });
  }

  Status ReloadConfig() {
    const auto current = config_.Get();
    ASSIGN_OR_RETURN(Config config, cluster::LoadConfig(current->file));
    if (config.cluster_id != current->cluster_id ||
        config.GetInitialGroupCount() != current->GetInitialGroupCount()) {
      return MakeError(sql_state::kConfigFileError, "cluster_id and the groups cannot change");
    }
    ASSIGN_OR_RETURN(auto cluster_keys, ReadClusterKeys(config));
    RETURN_IF_ERROR(cluster::CheckKeyChange(link_policy_.GetClusterKeys(), cluster_keys));
    RETURN_IF_ERROR(role_->ApplyConfig(config));
    link_policy_.SetClusterKeys(std::move(cluster_keys));
    config_.Set(std::move(config));
    // The last member of a removed group has no peer left that could refuse it.
    if (node_id_.role == NodeRole::kData) link_policy_.StopNodeIfRemoved();
    LogInfo("reloaded the configuration");
    StartResolvingHosts();
    return {};
  }

  // A failover can need the first connection to a host while the name server is down.
  void StartResolvingHosts() const {
    std::set<std::string> hosts;
    const auto config = config_.Get();
    for (const auto& [node_id, node] : config->nodes) {
      if (!IsIpAddress(node.host)) hosts.insert(node.host);
    }
    if (hosts.empty()) return;
    std::thread([hosts] {
      for (const std::string& host : hosts) std::ignore = ResolveHost(host);
    }).detach();
  }

  SharedConfig config_;
  NodeId node_id_;
  NodeLinkPolicy link_policy_{config_, node_id_, StopAfterError};
  std::vector<std::unique_ptr<NodeLoop>> loops_;
  std::deque<RelayLoop> relay_loops_;
  std::unique_ptr<Role> role_;
  std::optional<cluster::HttpServer> http_server_;
  std::unique_ptr<Listener> link_listener_;
  std::unique_ptr<Listener> local_link_listener_;
  std::unique_ptr<Listener> http_listener_;
  std::unique_ptr<Timer> drain_timer_;  // Null until SIGTERM.
  bool was_upload_pending_ = false;     // Before this process started.
  uint64_t reload_count_ = 0;
  std::string reload_error_;
};

}  // namespace

NodeLoop::NodeLoop(const SharedConfig& config, const NodeLinkPolicy& policy,
                   const LinkCredentials& credentials)
    : NetworkLoop(config, policy, credentials),
      environment{.loop = *loop,
                  .network = network,
                  .file_system = GetSystemFileSystem(),
                  .node_id = credentials.node_id,
                  .cluster_id = config.Get()->cluster_id,
                  .group_count = config.Get()->GetInitialGroupCount(),
                  .data_directory = config.Get()->GetDataDirectory(credentials.node_id),
                  .stop_node = StopAfterError} {}

Status RunNode(const Path& config_file, const std::string& name, const Path& log_file) {
  const sigset_t signals = PrepareThreads();
  umask(S_IRWXG | S_IRWXO);
  std::ignore = signal(SIGPIPE, SIG_IGN);  // The reader of stderr may go away.
  ASSIGN_OR_RETURN(Config config, cluster::LoadConfig(config_file));
  ASSIGN_OR_RETURN(const NodeId node_id, config.FindNode(name));
  if (const std::string error = ConfigureLogging(name, log_file); !error.empty()) {
    return MakeError(sql_state::kIoError, "{}", error);
  }
  cluster::YieldCpuIfOversubscribed(config, node_id);
  ASSIGN_OR_RETURN(auto directory, cluster::DataDirectory::Open(config, node_id));
  RETURN_IF_ERROR(ActivateClusterVersion(directory.GetFormatVersion()));
  SetClusterVersionRecorder([&directory](ClusterVersion version) {
    LogInfo("raising the cluster version to {}", version);
    return directory.RaiseFormatVersion(version);
  });
  SetQueryMemoryLimit(static_cast<int64_t>(ChooseQueryMemorySize(config, node_id)));
  sql::SpillFile::Configure(
      config.GetDataDirectory(node_id),
      config.spill_limit_mb == 0 ? UINT64_MAX : uint64_t{config.spill_limit_mb} << 20);
  NodeProcess process(std::move(config), node_id);
  RETURN_IF_ERROR(process.Open(directory));
  process.Run(signals);
}

}  // namespace snapshard::cli
