#include "simulation/environment/deployment.h"

#include <array>
#include <utility>

namespace snapshard::simulation {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

DelayDistribution GenerateDelayDistribution(Random& random) {
  constexpr std::array kTypicalDelays = {microseconds(20), microseconds(200), microseconds(1500)};
  return {random.Choose(kTypicalDelays), milliseconds(random.IsOneIn(2) ? 5 : 60),
          random.IsOneIn(2) ? 50U : 1000U};
}

}  // namespace

SimulationOptions GenerateSimulationOptions(uint64_t seed, GroupId group_count) {
  constexpr std::array<size_t, 4> kHostCounts = {1, 3, 5, 100};
  Random random(~seed);
  return {.seed = seed,
          .group_count = group_count,
          .packet_delay = GenerateDelayDistribution(random),
          .flush_delay = GenerateDelayDistribution(random),
          .worker_delay = GenerateDelayDistribution(random),
          .host_count = random.Choose(kHostCounts)};
}

ReplicationOptions GenerateReplicationOptions(Random& random) {
  const size_t segment_size = size_t{512} << random.GenerateBelow(5);
  return {.second_standby_wait = std::chrono::milliseconds(random.IsOneIn(4) ? 0 : 20),
          // The longer faults then remove a voter.
          .voter_removal_delay = segment_size % 3 == 2
                                     ? milliseconds(segment_size >= 2048 ? 600 : 1500)
                                     : ReplicationOptions().voter_removal_delay,
          .max_batch_interval = std::chrono::milliseconds(segment_size >= 4096 ? 3 : 0),
          .placement = {.leaves_degraded_member = true,
                        .returns_to_preferred_member = true,
                        .prefers_last_member = segment_size % 3 == 1},
          .scrub = {.interval = std::chrono::seconds(1 << random.GenerateBelow(4))},
          .max_seeding_bytes_per_second = segment_size << 5,
          .initial_segment_size = 512,
          .max_segment_size = segment_size,
          .flush_request_size = segment_size << random.GenerateBelow(3),
          .max_retained_size = segment_size << random.GenerateBelow(5),
          .min_summarized_size = segment_size,
          .max_cache_size = size_t{256} << random.GenerateBelow(8),
          .max_batch_size = size_t{512} << random.GenerateBelow(6)};
}

Deployment::Deployment(Simulation& simulation, const ReplicationOptions& options,
                       ApplicationFactory factory)
    : simulation_(simulation),
      options_(options),
      factory_(std::make_shared<ApplicationFactory>(std::move(factory))) {}

void Deployment::AddNode(NodeId node_id) { CHECK_OK(AddMachine(node_id).Start()); }

void Deployment::AddGroup(NodeRole role, GroupId group) {
  for (uint16_t index = 0; index < kMemberCount; ++index) AddNode({role, group, index});
}

SimulatedNode& Deployment::ReplaceMember(NodeId node_id) {
  ++generations_[node_id];
  replaced_machines_.push_back(&GetNode(node_id));
  AddNode(node_id);
  return GetNode(node_id);
}

void Deployment::UpdateConfiguration(NodeId node_id) {
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    node_options_.at(node_id)->member_generations[index] =
        generations_[{node_id.role, node_id.group, index}];
  }
}

bool Deployment::HasReplacedVoterOfTwo(NodeId member) const {
  return std::ranges::any_of(replaced_machines_, [&](const SimulatedNode* machine) {
    auto* application = machine->Get<Application>();
    return machine->GetId().role == member.role && machine->GetId().group == member.group &&
           application != nullptr && application->GetLog()->GetGroupView().non_voters.any();
  });
}

SimulatedNode& Deployment::AddMachine(NodeId node_id) {
  const auto options = node_options_[node_id] = std::make_shared<ReplicationOptions>(options_);
  UpdateConfiguration(node_id);
  SimulatedNode& node =
      simulation_.AddNode(node_id, [factory = factory_, options](NodeEnvironment& environment) {
        return (*factory)(environment, *options);
      });
  nodes_[node_id] = &node;
  if (const auto disk = initial_disks_.extract(node_id)) node.GetDisk().RestoreImage(disk.mapped());
  return node;
}

std::vector<SimulatedNode*> Deployment::GetNodes() const {
  std::vector<SimulatedNode*> nodes;
  nodes.reserve(nodes_.size());
  for (const auto& [node_id, node] : nodes_) nodes.push_back(node);
  return nodes;
}

std::optional<MemberState> Deployment::GetState(NodeId node_id) const {
  auto* application = GetApplication<Application>(node_id);
  if (application == nullptr || application->GetLog() == nullptr) return std::nullopt;
  return application->GetLog()->GetState();
}

SimulatedNode* Deployment::FindPrimary(NodeId member) const {
  for (member.index = 0; member.index < kMemberCount; ++member.index) {
    SimulatedNode& node = GetNode(member);
    if (GetState(member) == MemberState::kPrimary && !node.IsPaused()) return &node;
  }
  return nullptr;
}

}  // namespace snapshard::simulation
