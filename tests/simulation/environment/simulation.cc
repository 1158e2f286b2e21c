#include "simulation/environment/simulation.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

#include "common/cluster_version.h"
#include "common/logging.h"

namespace snapshard::simulation {
namespace {

class SimulationFormatter final : public spdlog::formatter {
 public:
  explicit SimulationFormatter(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const Process* process = scheduler_.GetCurrentProcess();
    fmt::format_to(std::back_inserter(output), "{:10.6f} {:14} {}\n",
                   std::chrono::duration<double>(scheduler_.GetTime()).count(),
                   process != nullptr ? process->name : "simulation", record.payload);
  }

  std::unique_ptr<spdlog::formatter> clone() const override {
    return std::make_unique<SimulationFormatter>(scheduler_);
  }

 private:
  const Scheduler& scheduler_;
};

// Aborts the process at 4 GiB of resident memory, so that an infinite loop that allocates fails
// only its own test. An rlimit would also count the untouched stacks of fibers.
void StartMemoryWatchdog() {
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
  std::thread([] {
    constexpr int64_t kMaxResidentSizeKib = int64_t{4} << 20;
    for (rusage usage{}; getrusage(RUSAGE_SELF, &usage) == 0;) {
      CHECK_LT(usage.ru_maxrss, kMaxResidentSizeKib);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }).detach();
#endif
}

}  // namespace

SimulatedNode::Instance::Instance(SimulatedNode& node)
    : process(std::make_shared<Process>(Process{.name = node.GetId().GetName()})),
      loop(node.simulation_.GetScheduler(), process, node.disk_,
           node.simulation_.GetOptions().worker_delay),
      network(node.simulation_.GetNetwork(), node.host_, process, loop,
              [&node] { return node.simulation_.GetTopology(); }),
      file_system(node.disk_.Mount(process)),
      environment{.loop = loop,
                  .network = network,
                  .file_system = *file_system,
                  .node_id = node.GetId(),
                  .cluster_id = node.simulation_.GetOptions().cluster_id,
                  .group_count = node.simulation_.GetOptions().group_count,
                  .data_directory = kDataDirectory,
                  .stop_node = [this, &node](const Status& reason) {
                    if (!process->is_alive) return;
                    LogInfo("stopping: {}", reason.ToString());
                    node.stop_reason_ = reason;
                    node.Kill();
                  }} {}

SimulatedNode::SimulatedNode(Simulation& simulation, NodeId node_id, ProcessFactory factory)
    : simulation_(simulation),
      host_{node_id},
      factory_(std::move(factory)),
      disk_(simulation.GetScheduler(), simulation.GetOptions().flush_delay) {
  simulation.GetNetwork().AssignAddress(host_);
}

Status SimulatedNode::Start() {
  if (IsRunning()) return {};
  host_.has_power = true;
  stop_reason_ = {};
  instance_ = std::make_shared<Instance>(*this);
  const std::shared_ptr<Instance> instance = instance_;  // The node can crash while it starts.
  Result<std::shared_ptr<void>> application = factory_(instance->environment);
  if (!application.IsOk()) {
    Kill();
    return application.GetStatus();
  }
  instance->application = *std::move(application);
  return IsRunning() ? Status() : MakeError(sql_state::kIoError, "the node crashed while starting");
}

void SimulatedNode::Kill() {
  if (!IsRunning()) return;
  instance_->process->is_alive = false;
  instance_->process->events_during_pause.clear();
  simulation_.GetScheduler().Retire(std::exchange(instance_, nullptr));
}

void SimulatedNode::LosePower() {
  host_.has_power = false;
  if (IsRunning()) instance_->process->has_lost_power = true;
  Kill();
  disk_.LosePower();
}

void SimulatedNode::HangStore(Duration duration) {
  if (!IsRunning()) return;
  for (const char* name : {"read", "write-back", "store"}) GetLoop().HangWorker(name, duration);
}

void SimulatedNode::Pause() {
  if (IsRunning()) instance_->process->is_paused = true;
}

void SimulatedNode::Resume() {
  if (IsRunning()) simulation_.GetScheduler().Resume(instance_->process);
}

Simulation::Simulation(const SimulationOptions& options)
    : options_(options), scheduler_(options.seed), network_(scheduler_, options.packet_delay) {
  static std::once_flag watchdog_flag;
  std::call_once(watchdog_flag, StartMemoryWatchdog);
  // A new cluster starts at the highest version.
  const char* text = std::getenv("SNAPSHARD_CLUSTER_VERSION");
  const ClusterVersion version = text != nullptr ? std::stoul(text) : kMaxClusterVersion;
  CHECK(version >= kMinClusterVersion);
  CHECK_OK(ActivateClusterVersion(version));
  // Errors remain visible, because a failed assertion reports itself as one.
  SetLogLevel(std::getenv("SNAPSHARD_SIMULATION_LOG") != nullptr ? LogLevel::kInfo
                                                                 : LogLevel::kError);
  spdlog::set_formatter(std::make_unique<SimulationFormatter>(scheduler_));
}

Simulation::~Simulation() {
  for (SimulatedNode& node : nodes_) node.Kill();
  spdlog::set_formatter(std::make_unique<spdlog::pattern_formatter>());
}

std::shared_ptr<const routing::Topology> Simulation::GetTopology() {
  if (topology_) return topology_;
  std::map<NodeId, std::string> hosts;
  for (const SimulatedNode& node : nodes_) {
    const NodeId id = node.GetId();
    std::string host = std::to_string(hosts.size() % options_.host_count);
    if (options_.has_host_per_group) {
      host = id.role == NodeRole::kData
                 ? std::to_string((id.group + id.index) % options_.group_count)
                 : id.GetName();
    }
    hosts.try_emplace(id, std::move(host));
  }
  return topology_ = std::make_shared<const routing::Topology>(hosts);
}

void Simulation::RunFor(Duration duration) {
  const Duration deadline = GetTime() + duration;
  while (scheduler_.RunNextEvent(deadline)) {
  }
}

void Simulation::Block(SimulatedNode& sender, SimulatedNode& receiver) {
  sender.GetHost().blocked_receivers.insert(&receiver.GetHost());
}

void Simulation::Partition(SimulatedNode& left, SimulatedNode& right) {
  Block(left, right);
  Block(right, left);
}

void Simulation::Isolate(SimulatedNode& node) {
  for (SimulatedNode& other : nodes_) Partition(node, other);
}

void Simulation::HealNetwork() {
  for (SimulatedNode& node : nodes_) {
    node.GetHost().blocked_receivers.clear();
    node.GetHost().extra_delay = {};
  }
}

}  // namespace snapshard::simulation
