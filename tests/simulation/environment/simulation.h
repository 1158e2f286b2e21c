#pragma once

// Runs production code for many nodes in one thread, from one seed:
//
//   Simulation simulation({.seed = 7});
//   SimulatedNode& node = simulation.AddNode(node_id, [](NodeEnvironment& environment) {
//     return Server::Open(environment);  // A Result<std::unique_ptr<T>>, or a plain unique_ptr.
//   });
//   CHECK_OK(node.Start());
//   CHECK(simulation.RunUntil([&] { return node.Get<Server>()->IsReady(); }, seconds(10)));
//   node.LosePower();
//
// A test may call a node's objects directly, between runs or from a scheduled event.

#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>

#include "rpc/node_environment.h"
#include "simulation/environment/node_network.h"
#include "simulation/environment/scheduler.h"
#include "simulation/environment/simulated_disk.h"
#include "simulation/environment/simulated_loop.h"
#include "simulation/environment/simulated_network.h"

namespace snapshard::simulation {

struct SimulationOptions {
  uint64_t seed = 1;
  uint64_t cluster_id = 1;
  GroupId group_count = 1;
  DelayDistribution packet_delay{std::chrono::microseconds(100), std::chrono::milliseconds(5)};
  DelayDistribution flush_delay{std::chrono::microseconds(150), std::chrono::milliseconds(5)};
  DelayDistribution worker_delay{std::chrono::microseconds(30), std::chrono::milliseconds(5)};
  // The nodes are spread over this many hosts of the configuration, and links between those run
  // through src/routing. Faults still apply to single nodes.
  size_t host_count = 1;
  // In place of `host_count`: member i of data group g runs on host g + i, and any other node
  // alone.
  bool has_host_per_group = false;
};

// Builds the objects of a process. A crash destroys them; their destructors have no outside effect.
using ProcessFactory = Function<Result<std::shared_ptr<void>>(NodeEnvironment&)>;

class Simulation;

// A machine that runs one node. Its faults may be injected at any time, also by the node's own
// code.
class SimulatedNode {
 public:
  SimulatedNode(Simulation& simulation, NodeId node_id, ProcessFactory factory);
  ~SimulatedNode() { Kill(); }

  // Has no effect if the node is running. After an error it is not running.
  Status Start();
  // The links close, and the disk keeps the writes that were not flushed.
  void Kill();
  // The links fall silent, and writes that were not flushed may be lost.
  void LosePower();
  // The workers that use the store hang, and those of the log do not.
  void HangStore(Duration duration);
  void Pause();
  void Resume();

  bool IsRunning() const { return instance_ != nullptr; }
  bool IsPaused() const { return IsRunning() && instance_->process->is_paused; }
  // The argument of NodeEnvironment::stop_node() since the last Start(), or success.
  const Status& GetStopReason() const { return stop_reason_; }

  // What the factory returned, or null if the node is not running.
  template <typename T>
  T* Get() const {
    return IsRunning() ? static_cast<T*>(instance_->application.get()) : nullptr;
  }
  // These require IsRunning().
  NodeEnvironment& GetEnvironment() { return instance_->environment; }
  SimulatedLoop& GetLoop() { return instance_->loop; }

  NodeId GetId() const { return host_.node_id; }
  SimulatedDisk& GetDisk() { return disk_; }
  Host& GetHost() { return host_; }

 private:
  struct Instance {
    explicit Instance(SimulatedNode& node);

    std::shared_ptr<Process> process;
    SimulatedLoop loop;
    NodeNetwork network;
    std::unique_ptr<FileSystem> file_system;
    NodeEnvironment environment;
    std::shared_ptr<void> application;
  };

  Simulation& simulation_;
  Host host_;
  ProcessFactory factory_;
  SimulatedDisk disk_;
  std::shared_ptr<Instance> instance_;
  Status stop_reason_;
};

class Simulation {
 public:
  // Log records are discarded, unless the environment variable SNAPSHARD_SIMULATION_LOG is set.
  // Then they are prefixed with the simulated time and the node.
  explicit Simulation(const SimulationOptions& options);
  ~Simulation();

  // Adds a node that is not running. It takes over the address of an earlier one with `node_id`.
  template <typename Factory>
  SimulatedNode& AddNode(NodeId node_id, Factory factory) {
    topology_.reset();
    return nodes_.emplace_back(
        *this, node_id, [factory = std::move(factory)](NodeEnvironment& environment) mutable {
          return EraseType(factory(environment));
        });
  }
  std::deque<SimulatedNode>& GetNodes() { return nodes_; }

  void RunFor(Duration duration);
  // Evaluates `condition` after each event. Returns false if it did not hold within `timeout`.
  template <typename Predicate>
  [[nodiscard]] bool RunUntil(Predicate condition, Duration timeout) {
    const Duration deadline = GetTime() + timeout;
    while (!condition()) {
      if (!scheduler_.RunNextEvent(deadline)) return false;
    }
    return true;
  }
  void Schedule(Duration delay, Function<void()> event) {
    scheduler_.Schedule(delay, std::move(event));
  }

  // Blocks one direction.
  void Block(SimulatedNode& sender, SimulatedNode& receiver);
  // Blocks both directions.
  void Partition(SimulatedNode& left, SimulatedNode& right);
  void Isolate(SimulatedNode& node);
  // Removes all blocks and extra delays.
  void HealNetwork();

  Duration GetTime() const { return scheduler_.GetTime(); }
  Random& GetRandom() { return scheduler_.GetRandom(); }
  Scheduler& GetScheduler() { return scheduler_; }
  SimulatedNetwork& GetNetwork() { return network_; }
  std::shared_ptr<const routing::Topology> GetTopology();
  const SimulationOptions& GetOptions() const { return options_; }

 private:
  template <typename T>
  static Result<std::shared_ptr<void>> EraseType(std::unique_ptr<T> object) {
    return std::shared_ptr<void>(std::move(object));
  }
  template <typename T>
  static Result<std::shared_ptr<void>> EraseType(Result<std::unique_ptr<T>> object) {
    RETURN_IF_ERROR(object.GetStatus());
    return EraseType(*std::move(object));
  }

  SimulationOptions options_;
  Scheduler scheduler_;
  SimulatedNetwork network_;
  std::shared_ptr<const routing::Topology> topology_;  // Null if a node has been added since.
  std::deque<SimulatedNode> nodes_;
};

}  // namespace snapshard::simulation
