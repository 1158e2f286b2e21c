#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "simulation/environment/deployment.h"

namespace snapshard::simulation {

// Asks the group's primary to hand over to `member`. Returns false unless the group has a primary
// and `member` is a standby.
bool RequestPromotion(const Deployment& deployment, NodeId member);

// Gives `node` the backlog that the replay of a long log would leave, for a promotion after
// `duration`: its store hangs, and its work in slices becomes slow.
void DelayWriteBack(SimulatedNode& node, Duration duration, Random& random);

// Injects random faults into a deployment, independently of its workload. Each seed enables its own
// subset of the kinds, which lets rare combinations occur often in some runs.
//
// Faults overlap freely, with the one limit that the promises have too: a member loses durable
// data only after the last member of its group that did so has recovered.
//
// Only a primary is read, so in half of the seeds each restarted member is promoted once it has
// recovered.
class FaultInjector {
 public:
  explicit FaultInjector(Deployment& deployment);

  // Injects faults for `duration`, then ends them all and starts every node. `gap_factor`
  // multiplies the time between two faults.
  void Run(Duration duration, int gap_factor = 1);

  // Kills, pauses or cuts off `node`, and undoes that after a random time. Has no effect outside
  // Run().
  void InterruptNode(SimulatedNode& node);

  // How often each kind of fault was injected.
  const std::map<std::string_view, uint64_t>& GetFaultCounts() const { return fault_counts_; }

 private:
  struct FaultKind {
    std::string_view name;
    void (FaultInjector::*inject)(SimulatedNode&);
  };

  void InjectRandomFault();
  void Inject(const FaultKind& kind, SimulatedNode& node);
  SimulatedNode& ChooseNode();
  Duration GenerateDuration();
  void ScheduleUndo(Function<void()> undo);
  void Supervise();
  void InterruptSeeding(NodeId receiver);
  void PromoteIfRecovered(NodeId member);
  void StartNode(SimulatedNode& node);
  void EndFaults();

  void Kill(SimulatedNode& node);
  void CutPower(SimulatedNode& node);
  void Pause(SimulatedNode& node);
  void Throttle(SimulatedNode& node);
  void AlternatePauses(SimulatedNode& node, Duration pause_duration, Duration end_time);
  void CrashDuringDiskChange(SimulatedNode& node);
  void CutClusterPower(SimulatedNode& node);
  void InterruptEveryGroup(SimulatedNode& node);
  void TransferPrimary(SimulatedNode& node);
  void JumpClocks(SimulatedNode& node);

  void Isolate(SimulatedNode& node);
  void IsolateFromOtherGroups(SimulatedNode& node);
  void BlockRandomPaths(SimulatedNode& node);
  void BlockOneDirection(SimulatedNode& node);
  void BlockPaths(const std::vector<std::pair<SimulatedNode*, SimulatedNode*>>& paths);
  void DelayPackets(SimulatedNode& node);
  void BreakLinks(SimulatedNode& node);
  void BreakLinksAndPause(SimulatedNode& node);
  void DeposeUnnoticed(SimulatedNode& node);

  void FailFlushes(SimulatedNode& node);
  void HangFlushes(SimulatedNode& node);
  void HangStore(SimulatedNode& node);
  void PromoteLaggingMembers(SimulatedNode& node);
  void DelayFlushes(SimulatedNode& node);
  void FillDisk(SimulatedNode& node);
  void EraseDisk(SimulatedNode& node);
  void RevertDisk(SimulatedNode& node);
  void DamageFile(SimulatedNode& node);
  void DamageUnreadBlock(SimulatedNode& node);
  void ReplaceMachine(SimulatedNode& node);
  // Returns whether `node` may lose durable data now, and if so records that it does.
  bool BeginDataLoss(SimulatedNode& node);

  Deployment& deployment_;
  Simulation& simulation_;
  Random& random_;
  std::vector<FaultKind> enabled_kinds_;
  const bool promotes_recovered_members_;
  bool is_running_ = false;
  std::map<std::string_view, uint64_t> fault_counts_;
  // Nodes that stay down until their fault ends. Any other stopped node is restarted soon.
  std::multiset<NodeId> held_down_nodes_;
  std::set<NodeId> members_missing_data_;
  std::set<NodeId> restarted_nodes_;  // Those that have not been primary since.
  std::map<NodeId, SimulatedDisk::Image> old_images_;
};

}  // namespace snapshard::simulation
