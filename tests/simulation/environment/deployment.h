#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replication/replicated_log.h"
#include "simulation/environment/simulation.h"

namespace snapshard::simulation {

// The objects of one process of a Deployment.
class Application {
 public:
  virtual ~Application() = default;
  // Null unless the node is a member of a replication group.
  virtual ReplicatedLog* GetLog() = 0;
};

using ApplicationFactory =
    Function<Result<std::unique_ptr<Application>>(NodeEnvironment&, const ReplicationOptions&)>;

// Returns random delays, so that different seeds make different parts of the system the slowest.
SimulationOptions GenerateSimulationOptions(uint64_t seed, GroupId group_count);
// Returns sizes so small that short runs recycle segments, evict entries and need checkpoints.
ReplicationOptions GenerateReplicationOptions(Random& random);

// The configuration of a simulated cluster: which machine runs each node, in which generation.
class Deployment {
 public:
  Deployment(Simulation& simulation, const ReplicationOptions& options, ApplicationFactory factory);

  // For the first machine of each of those nodes.
  void SetInitialDisks(std::map<NodeId, SimulatedDisk::Image> images) {
    initial_disks_ = std::move(images);
  }
  // Adds a node and starts it.
  void AddNode(NodeId node_id);
  void AddGroup(NodeRole role, GroupId group);
  // Starts the next generation of a member on a new machine. The old machine is left as it is.
  // The configuration of the other members is not updated.
  SimulatedNode& ReplaceMember(NodeId node_id);
  // The node's next start knows the current generations of its group.
  void UpdateConfiguration(NodeId node_id);
  // Whether a replaced machine of that group still runs, and has two voters in its log.
  bool HasReplacedVoterOfTwo(NodeId member) const;

  SimulatedNode& GetNode(NodeId node_id) const { return *nodes_.at(node_id); }
  // Without the machines that were replaced.
  std::vector<SimulatedNode*> GetNodes() const;
  // Nothing unless the node is a running member.
  std::optional<MemberState> GetState(NodeId node_id) const;
  // A member of the group of `member` that is not paused and acts as its primary, or null.
  SimulatedNode* FindPrimary(NodeId member) const;

  template <typename T>
  T* GetApplication(NodeId node_id) const {
    return static_cast<T*>(GetNode(node_id).Get<Application>());
  }

  Simulation& GetSimulation() const { return simulation_; }

 private:
  SimulatedNode& AddMachine(NodeId node_id);

  Simulation& simulation_;
  ReplicationOptions options_;
  std::shared_ptr<ApplicationFactory> factory_;
  std::map<NodeId, SimulatedNode*> nodes_;
  std::vector<SimulatedNode*> replaced_machines_;
  std::map<NodeId, uint32_t> generations_;
  std::map<NodeId, std::shared_ptr<ReplicationOptions>> node_options_;
  std::map<NodeId, SimulatedDisk::Image> initial_disks_;
};

}  // namespace snapshard::simulation
