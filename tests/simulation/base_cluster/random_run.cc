#include "simulation/base_cluster/random_run.h"

#include "txn/data_protocol.h"
#include "txn/session_protocol.h"

namespace snapshard::simulation {
namespace {

DataNodeOptions GenerateDataNodeOptions(Random& random) {
  if (random.IsOneIn(3)) return {};
  return {.spill_threshold = random.GenerateBelow(2),
          .spill_batch_size = size_t{1} << random.GenerateBelow(8),
          .prepare_part_size = size_t{1} << random.GenerateBelow(8),
          .lock_slice_count = size_t{1} << random.GenerateBelow(4),
          .removal_slice_size = size_t{1} << random.GenerateBelow(6),
          .max_backlog_size = size_t{1} << random.GenerateBelow(20)};
}

// Whether a coordinator sends a prepare, a commit or a decision.
bool IsCommitStep(const ObservedMessage& message) {
  if (message.sender.role != NodeRole::kCoordinator) return false;
  if (message.service == Service::kManagerSession) {
    const auto request = *Decode<session_protocol::Request>(message.bytes);
    const auto* submit = std::get_if<session_protocol::SubmitBatch>(&request);
    return submit != nullptr && !submit->batch.commits.empty();
  }
  if (message.service != Service::kData) return false;
  const auto request = *Decode<data_protocol::Request>(message.bytes);
  const auto* execute = std::get_if<data_protocol::Execute>(&request);
  return std::holds_alternative<data_protocol::Prepare>(request) ||
         std::holds_alternative<data_protocol::Decide>(request) ||
         (execute != nullptr && execute->prepares);
}

// Interrupts the sender or the receiver of some commit steps, at once or while the step runs.
// Also counts the answers of witnesses.
void ObserveMessages(BaseCluster& cluster, FaultInjector& faults, uint64_t& witness_count) {
  Random& random = cluster.simulation.GetRandom();
  const uint64_t period = uint64_t{50} << random.GenerateBelow(10);
  cluster.simulation.GetNetwork().SetObserver([&, period](const ObservedMessage& message) {
    if (message.service == Service::kManagerWitness && message.sender.role == NodeRole::kManager) {
      ++witness_count;
    }
    if (!random.IsOneIn(period) || !IsCommitStep(message)) return;
    SimulatedNode& node = cluster.GetNode(random.IsOneIn(2) ? message.sender : message.receiver);
    if (random.IsOneIn(3)) return faults.InterruptNode(node);
    const SimulationOptions& options = cluster.simulation.GetOptions();
    const Duration step_time = 8 * options.packet_delay.typical + 2 * options.flush_delay.typical;
    cluster.simulation.Schedule(random.GenerateDuration({}, step_time),
                                [&faults, &node] { faults.InterruptNode(node); });
  });
}

}  // namespace

ClusterOptions GenerateClusterOptions(uint64_t seed) {
  constexpr std::array<GroupId, 6> kGroupCounts = {1, 2, 2, 2, 3, 5};
  Random random(seed);
  return {.simulation = GenerateSimulationOptions(seed, random.Choose(kGroupCounts)),
          .replication = GenerateReplicationOptions(random),
          .data_node = GenerateDataNodeOptions(random),
          // The few clients fill only such a window.
          .send_window = seed % 2 == 0 ? coordinator::SendWindowOptions{1, Duration::zero()}
                                       : coordinator::SendWindowOptions{},
          .coordinator_count = static_cast<uint16_t>(random.GenerateBetween(2, 3)),
          .loop_count = static_cast<uint16_t>(random.IsOneIn(4) ? 2 : 1),
          .client_count = static_cast<int>(random.GenerateBetween(1, 3))};
}

void InjectRandomFaults(BaseCluster& cluster, FaultInjector& faults, EventCounts& totals,
                        int gap_factor) {
  using std::chrono::seconds;
  ObserveMessages(cluster, faults, totals["witnessed snapshots"]);
  if (cluster.simulation.GetOptions().seed % 3 == 0) BaseCluster::SetContendedHost(0);
  faults.Run(cluster.simulation.GetRandom().GenerateDuration(seconds(5), seconds(25)), gap_factor);
  BaseCluster::SetContendedHost(std::nullopt);
  for (const auto& [name, count] : faults.GetFaultCounts()) totals[std::string(name)] += count;
}

void CopyContentionCounters(EventCounts& totals) {
  for (const char* name : {"data_trials_total", "data_timestamp_agreements_total",
                           "data_trial_mispredictions_total", "data_dependent_aborts_total"})
    totals[name] = GetCounterValue(name);
}

}  // namespace snapshard::simulation
