#include "cluster/launcher.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "cluster/data_directory.h"
#include "cluster/files.h"
#include "cluster/node_status.h"
#include "cluster/process.h"
#include "cluster/readiness.h"
#include "files/system_file_system.h"
#include "net/system_event_loop.h"

namespace snapshard::cluster {
namespace {

using std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(25);
// Includes opening a large store and scanning its log.
constexpr Duration kStartTimeout = std::chrono::seconds(120);
constexpr Duration kReloadTimeout = std::chrono::seconds(10);
constexpr Duration kExitTimeout = std::chrono::seconds(10);

std::string ReadLastLine(const Path& path) {
  std::string last_line;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

Result<std::vector<Process>> FindProcesses(const Config& config,
                                           const std::vector<NodeId>& node_ids) {
  std::vector<Process> processes;
  for (const NodeId node_id : node_ids) {
    const std::optional<pid_t> pid = FindNodeProcess(config, node_id);
    if (!pid) continue;
    ASSIGN_OR_RETURN(std::optional<Process> process, Process::Find(*pid));
    if (process) processes.push_back(*std::move(process));
  }
  return processes;
}

class Startup {
 public:
  Startup(const Config& config, std::vector<NodeId> node_ids)
      : config_(config), pending_nodes_(std::move(node_ids)) {}

  Status Run() {
    RETURN_IF_ERROR(CreatePrivateDirectories(config_.ResolvePath(config_.log_directory)));
    const auto deadline = steady_clock::now() + kStartTimeout;
    while (!pending_nodes_.empty()) {
      if (steady_clock::now() > deadline) return MakeTimeoutError(pending_nodes_.front());
      for (const NodeId node_id : pending_nodes_) RETURN_IF_ERROR(EnsureRunning(node_id));
      std::this_thread::sleep_for(kPollInterval);
      const ClusterStatus status = QueryStatus(config_, pending_nodes_);
      for (const auto& [node_id, node_status] : status) {
        RETURN_IF_ERROR(CheckAnsweringProcess(node_id, node_status));
      }
      std::erase_if(pending_nodes_, [&](NodeId id) {
        return status.at(id).state != NodeState::kDown || exit_errors_.contains(id);
      });
    }
    return exit_errors_.empty() ? Status() : exit_errors_.begin()->second;
  }

  Status KillStartedNodes() {
    for (const auto& [node_id, process] : processes_) RETURN_IF_ERROR(process.SendSignal(SIGKILL));
    for (const auto& [node_id, process] : processes_) process.WaitForExit(kExitTimeout);
    return {};
  }

  bool HasAddressConflict() const { return has_address_conflict_; }

 private:
  // Runs in every round, because a process that was just killed holds its lock a little longer.
  Status EnsureRunning(NodeId node_id) {
    const Path log_file = config_.GetLogFile(node_id);
    if (const auto entry = processes_.find(node_id); entry != processes_.end()) {
      if (!entry->second.WaitForExit(Duration::zero())) return {};
      exit_errors_[node_id] =
          MakeError(sql_state::kIoError, "{} exited; the end of {} is:\n{}", node_id.GetName(),
                    log_file.string(), ReadLastLine(log_file));
      has_address_conflict_ = !CheckPorts(config_, {node_id}).IsOk();
      return has_address_conflict_ ? exit_errors_[node_id] : Status();
    }
    if (FindNodeProcess(config_, node_id)) return {};
    ASSIGN_OR_RETURN(Process process, StartNodeProcess(config_, node_id));
    processes_.emplace(node_id, std::move(process));
    return {};
  }

  Status CheckAnsweringProcess(NodeId node_id, const NodeStatus& status) {
    if (status.state == NodeState::kDown || !processes_.contains(node_id) ||
        status.pid == processes_.at(node_id).GetPid() ||
        status.pid == FindNodeProcess(config_, node_id)) {
      return {};
    }
    has_address_conflict_ = true;
    return MakeError(sql_state::kObjectInUse, "{} already runs on {} as process {}",
                     node_id.GetName(), config_.nodes.at(node_id).host, status.pid.value_or(0));
  }

  Error MakeTimeoutError(NodeId node_id) const {
    return MakeError(sql_state::kCannotConnectNow, "{} runs but does not answer on {}; see {}",
                     node_id.GetName(), config_.nodes.at(node_id).GetMetricsAddress().ToString(),
                     config_.GetLogFile(node_id).string());
  }

  const Config& config_;
  std::vector<NodeId> pending_nodes_;
  std::map<NodeId, Process> processes_;
  std::map<NodeId, Status> exit_errors_;
  // Another cluster has the ports, or this is not the machine of the nodes.
  bool has_address_conflict_ = false;
};

// Fails if a node runs on this machine, but FindProcesses() cannot find it.
Status CheckProcessesAreKnown(const Config& config) {
  std::vector<NodeId> node_ids = config.GetNodes();
  std::erase_if(node_ids, [&](NodeId node_id) {
    return !HasLocalListener(config.nodes.at(node_id).GetLinkAddress()) ||
           FindNodeProcess(config, node_id);
  });
  for (const auto& [node_id, status] : QueryStatus(config, node_ids)) {
    if (status.state == NodeState::kDown) continue;
    return MakeError(sql_state::kObjectInUse,
                     "{} runs as process {}, but {} is not its data directory or is not readable",
                     node_id.GetName(), status.pid.value_or(0),
                     config.GetDataDirectory(node_id).string());
  }
  return {};
}

Status CheckReload(const Config& config, NodeId node_id, const NodeStatus& previous_status) {
  NodeStatus status;
  // A node that does not answer may be starting or paused, and handles the signal afterwards.
  const bool is_down = previous_status.state == NodeState::kDown;
  RETURN_IF_ERROR(PollUntilOk(is_down ? Duration::zero() : kReloadTimeout, [&]() -> Status {
    if (!is_down) status = QueryStatus(config, {node_id}).at(node_id);
    if (status.reload_count > previous_status.reload_count) return {};
    return MakeError(sql_state::kCannotConnectNow, "{} has not confirmed the reload; see its log",
                     node_id.GetName());
  }));
  if (status.reload_error.empty()) return {};
  return MakeError(sql_state::kConfigFileError, "{} keeps its previous configuration: {}",
                   node_id.GetName(), status.reload_error);
}

}  // namespace

Status CheckPorts(const Config& config, const std::vector<NodeId>& node_ids) {
  const auto loop = SystemEventLoop::Create();
  for (const NodeId node_id : node_ids) {
    const NodeConfig& node = config.nodes.at(node_id);
    for (const uint16_t port : node.GetPorts()) {
      RETURN_IF_ERROR(loop->Listen(config.GetListenAddress(node_id, port), nullptr).GetStatus());
    }
  }
  return {};
}

Status PrepareNodes(const Config& config, const std::vector<NodeId>& node_ids) {
  for (const NodeId node_id : node_ids) {
    ASSIGN_OR_RETURN(DataDirectory directory, DataDirectory::Open(config, node_id));
    if (node_id.role != NodeRole::kCoordinator) RETURN_IF_ERROR(directory.MarkAsFoundingMember());
    // The other nodes learn the version from the managers.
    if (node_id.role == NodeRole::kManager && directory.IsNew())
      RETURN_IF_ERROR(directory.RaiseFormatVersion(kMaxClusterVersion));
  }
  return {};
}

Result<Process> StartNodeProcess(const Config& config, NodeId node_id) {
  const Path log_file = config.GetLogFile(node_id);
  return Process::StartSelf(
      {"node", "--config", config.file, "--name", node_id.GetName(), "--log-file", log_file},
      log_file);
}

Status SignalNode(const Config& config, NodeId node_id, int signal_number) {
  ASSIGN_OR_RETURN(const std::vector<Process> processes, FindProcesses(config, {node_id}));
  return processes.empty() ? Status() : processes.front().SendSignal(signal_number);
}

Status SignalRemovedMembers(const Config& config) {
  const Path directory = config.ResolvePath(config.data_directory);
  if (!DoesFileExist(directory)) return {};
  ASSIGN_OR_RETURN(const auto names, GetSystemFileSystem().ListDirectory(directory));
  std::vector<NodeId> members;
  for (const std::string& name : names) {
    const Result<NodeId> node_id = ParseNodeName(name);
    if (node_id.IsOk() && node_id->role == NodeRole::kData && !config.nodes.contains(*node_id))
      members.push_back(*node_id);
  }
  ASSIGN_OR_RETURN(const std::vector<Process> processes, FindProcesses(config, members));
  for (const Process& process : processes) RETURN_IF_ERROR(process.SendSignal(SIGHUP));
  return {};
}

Status StartNodes(const Config& config, const std::vector<NodeId>& node_ids) {
  Startup startup(config, node_ids);
  Status status = startup.Run();
  if (startup.HasAddressConflict()) RETURN_IF_ERROR(startup.KillStartedNodes());
  return status;
}

Status WaitUntilServing(const Config& config, Duration timeout, bool needs_all_members) {
  const Status status = PollUntilOk(timeout, [&] {
    return CheckReadiness(QueryStatus(config, config.GetNodes()), needs_all_members);
  });
  if (status.IsOk()) return {};
  return MakeError(sql_state::kCannotConnectNow, "after {} s, {}; see the logs in {}",
                   timeout / std::chrono::seconds(1), status.GetError().message,
                   config.ResolvePath(config.log_directory).string());
}

Status StopNodes(const Config& config, const std::vector<NodeId>& node_ids, int signal_number) {
  std::map<NodeId, Process> processes;
  for (const NodeId node_id : node_ids) {
    ASSIGN_OR_RETURN(std::vector<Process> found, FindProcesses(config, {node_id}));
    if (!found.empty()) processes.emplace(node_id, std::move(found.front()));
  }
  for (const auto& [node_id, process] : processes) {
    RETURN_IF_ERROR(process.SendSignal(signal_number));
    RETURN_IF_ERROR(process.SendSignal(SIGCONT));
  }
  const auto deadline =
      steady_clock::now() + std::chrono::milliseconds(config.drain_timeout_ms) + kExitTimeout;
  Status first_error;
  for (const auto& [node_id, process] : processes) {
    Status status;
    if (process.WaitForExit(deadline - steady_clock::now())) {
      status = TakeStopError(config, node_id);
    } else {
      RETURN_IF_ERROR(process.SendSignal(SIGKILL));
      if (!process.WaitForExit(kExitTimeout))
        return MakeError(sql_state::kIoError, "a node has not exited after SIGKILL");
      if (node_id.role != NodeRole::kCoordinator && !config.archive_location.empty()) {
        status = MakeError(sql_state::kIoError,
                           "{} needed SIGKILL, so the archive may lack the end of its log",
                           node_id.GetName());
      }
    }
    if (first_error.IsOk()) first_error = status;
  }
  return first_error;
}

Status StopAllNodes(const Config& config) {
  RETURN_IF_ERROR(StopNodes(config, config.GetNodes(NodeRole::kCoordinator), SIGTERM));
  RETURN_IF_ERROR(
      StopNodes(config, config.GetNodes(), config.archive_location.empty() ? SIGINT : SIGTERM));
  return CheckProcessesAreKnown(config);
}

Result<size_t> ReloadLocalNodes(const Config& config, std::vector<NodeId> node_ids) {
  RETURN_IF_ERROR(SignalRemovedMembers(config));
  std::erase_if(node_ids, [&](NodeId node_id) { return !FindNodeProcess(config, node_id); });
  const ClusterStatus previous_status = QueryStatus(config, node_ids);
  ASSIGN_OR_RETURN(const std::vector<Process> processes, FindProcesses(config, node_ids));
  for (const Process& process : processes) RETURN_IF_ERROR(process.SendSignal(SIGHUP));
  for (const auto& [node_id, status] : previous_status) {
    RETURN_IF_ERROR(CheckReload(config, node_id, status));
  }
  RETURN_IF_ERROR(CheckProcessesAreKnown(config));
  return processes.size();
}

Status PollUntilOk(Duration timeout, Function<Status()> check) {
  const auto deadline = steady_clock::now() + timeout;
  while (true) {
    Status status = check();
    if (status.IsOk() || steady_clock::now() > deadline) return status;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace snapshard::cluster
