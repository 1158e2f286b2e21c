#include "simulation/environment/fault_injector.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/logging.h"
#include "simulation/environment/latent_damage.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kSupervisionInterval = milliseconds(100);

bool AreInSameGroup(NodeId left, NodeId right) {
  return left.role == right.role && left.group == right.group;
}

}  // namespace

bool RequestPromotion(const Deployment& deployment, NodeId member) {
  SimulatedNode* const primary = deployment.GetState(member) == MemberState::kStandby
                                     ? deployment.FindPrimary(member)
                                     : nullptr;
  if (primary == nullptr) return false;
  LogInfo("promoting {}", member.GetName());
  primary->Get<Application>()->GetLog()->TransferPrimary(member.index);
  return true;
}

void DelayWriteBack(SimulatedNode& node, Duration duration, Random& random) {
  constexpr Duration kPromotionTime = milliseconds(300);
  if (!node.IsRunning()) return;
  node.HangStore(duration + kPromotionTime);
  node.GetLoop().SetExtraSliceTime(random.GenerateDuration({}, milliseconds(5)));
}

FaultInjector::FaultInjector(Deployment& deployment)
    : deployment_(deployment),
      simulation_(deployment.GetSimulation()),
      random_(simulation_.GetRandom()),
      promotes_recovered_members_(random_.IsOneIn(2)) {
  constexpr auto kKinds = std::to_array<FaultKind>({
      {"kill", &FaultInjector::Kill},
      {"cut power", &FaultInjector::CutPower},
      {"pause", &FaultInjector::Pause},
      {"throttle", &FaultInjector::Throttle},
      {"crash during a disk change", &FaultInjector::CrashDuringDiskChange},
      {"cut the cluster's power", &FaultInjector::CutClusterPower},
      {"interrupt every group", &FaultInjector::InterruptEveryGroup},
      {"transfer the primary", &FaultInjector::TransferPrimary},
      {"jump the clocks", &FaultInjector::JumpClocks},
      {"isolate", &FaultInjector::Isolate},
      {"isolate from other groups", &FaultInjector::IsolateFromOtherGroups},
      {"block random paths", &FaultInjector::BlockRandomPaths},
      {"block one direction", &FaultInjector::BlockOneDirection},
      {"delay packets", &FaultInjector::DelayPackets},
      {"break links", &FaultInjector::BreakLinks},
      {"depose unnoticed", &FaultInjector::DeposeUnnoticed},
      {"fail flushes", &FaultInjector::FailFlushes},
      {"hang flushes", &FaultInjector::HangFlushes},
      {"hang the store", &FaultInjector::HangStore},
      {"promote lagging members", &FaultInjector::PromoteLaggingMembers},
      {"delay flushes", &FaultInjector::DelayFlushes},
      {"fill the disk", &FaultInjector::FillDisk},
      {"erase the disk", &FaultInjector::EraseDisk},
      {"revert the disk", &FaultInjector::RevertDisk},
      {"damage a file", &FaultInjector::DamageFile},
      {"damage an unread block", &FaultInjector::DamageUnreadBlock},
      {"replace the machine", &FaultInjector::ReplaceMachine},
  });
  const uint64_t period = random_.GenerateBetween(1, 6);
  enabled_kinds_.push_back(random_.Choose(kKinds));
  for (const FaultKind& kind : kKinds) {
    if (random_.IsOneIn(period)) enabled_kinds_.push_back(kind);
  }
}

void FaultInjector::Run(Duration duration, int gap_factor) {
  const Duration end_time = simulation_.GetTime() + duration;
  const Duration max_gap = gap_factor * milliseconds(250 << random_.GenerateBelow(6));
  Duration fault_time = simulation_.GetTime();
  is_running_ = true;
  while (simulation_.GetTime() < end_time) {
    simulation_.RunFor(std::min(kSupervisionInterval, fault_time - simulation_.GetTime()));
    Supervise();
    if (simulation_.GetTime() < fault_time) continue;
    InjectRandomFault();
    // Some faults follow each other closely, to hit the reaction to the first.
    fault_time += random_.GenerateDuration({}, random_.IsOneIn(4) ? milliseconds(20) : max_gap);
  }
  EndFaults();
}

void FaultInjector::InterruptNode(SimulatedNode& node) {
  constexpr auto kKinds = std::to_array<FaultKind>({
      {"kill", &FaultInjector::Kill},
      {"cut power", &FaultInjector::CutPower},
      {"pause", &FaultInjector::Pause},
      {"isolate", &FaultInjector::Isolate},
      {"break links", &FaultInjector::BreakLinks},
      {"break links and pause", &FaultInjector::BreakLinksAndPause},
  });
  if (is_running_) Inject(random_.Choose(kKinds), node);
}

void FaultInjector::InjectRandomFault() {
  const FaultKind& kind = random_.Choose(enabled_kinds_);
  Inject(kind, ChooseNode());
}

void FaultInjector::Inject(const FaultKind& kind, SimulatedNode& node) {
  LogInfo("fault: {} ({})", kind.name, node.GetId().GetName());
  ++fault_counts_[kind.name];
  (this->*kind.inject)(node);
}

SimulatedNode& FaultInjector::ChooseNode() {
  const std::vector<SimulatedNode*> nodes = deployment_.GetNodes();
  // Every transaction depends on the first group, which is the manager's.
  SimulatedNode& node =
      *nodes[random_.GenerateBelow(random_.IsOneIn(5) ? kMemberCount : nodes.size())];
  if (node.GetId().role == NodeRole::kCoordinator || random_.IsOneIn(2)) return node;
  SimulatedNode* const primary = deployment_.FindPrimary(node.GetId());
  return primary != nullptr ? *primary : node;
}

// The longest faults outlast every timeout of the product.
Duration FaultInjector::GenerateDuration() {
  constexpr std::array<Duration, 3> kMaxDurations = {milliseconds(50), seconds(2), seconds(6)};
  return random_.GenerateDuration({}, random_.Choose(kMaxDurations));
}

void FaultInjector::ScheduleUndo(Function<void()> undo) {
  simulation_.Schedule(GenerateDuration(), [this, undo = std::move(undo)]() mutable {
    if (is_running_) undo();
  });
}

void FaultInjector::Supervise() {
  std::erase_if(members_missing_data_, [&](NodeId node_id) {
    const std::vector<Path> paths = deployment_.GetNode(node_id).GetDisk().ListFiles();
    if (std::ranges::count(paths, kLatentDamagePath) > 0) return false;
    return deployment_.GetState(node_id).value_or(MemberState::kRecovering) !=
           MemberState::kRecovering;
  });
  for (SimulatedNode* node : deployment_.GetNodes()) {
    if (!node->IsRunning() && !held_down_nodes_.contains(node->GetId())) StartNode(*node);
    InterruptSeeding(node->GetId());
    if (promotes_recovered_members_) PromoteIfRecovered(node->GetId());
    if (node->GetId().role != NodeRole::kCoordinator && random_.IsOneIn(100)) {
      old_images_[node->GetId()] = node->GetDisk().CreateImage();
    }
  }
}

// A download is short, so the random faults would rarely hit it.
void FaultInjector::InterruptSeeding(NodeId receiver) {
  SimulatedNode& node = deployment_.GetNode(receiver);
  const auto is_download = [](const Path& path) {
    return path.native().starts_with("/data/transfers/from-");
  };
  if (!node.IsRunning() || node.IsPaused() ||
      std::ranges::none_of(node.GetDisk().ListFiles("/data/transfers"), is_download) ||
      !random_.IsOneIn(4)) {
    return;
  }
  ++fault_counts_["interrupt a download"];
  receiver.index = random_.GenerateBelow(kMemberCount);
  SimulatedNode& member = deployment_.GetNode(receiver);
  random_.IsOneIn(3) ? TransferPrimary(member) : InterruptNode(member);
}

void FaultInjector::PromoteIfRecovered(NodeId member) {
  const std::optional<MemberState> state = deployment_.GetState(member);
  if (state == MemberState::kPrimary) restarted_nodes_.erase(member);
  if (state != MemberState::kStandby || !restarted_nodes_.contains(member)) return;
  if (!RequestPromotion(deployment_, member)) return;
  ++fault_counts_["promote a recovered member"];
  restarted_nodes_.erase(member);
}

void FaultInjector::StartNode(SimulatedNode& node) {
  if (node.IsRunning() || &deployment_.GetNode(node.GetId()) != &node) return;
  const Status status = node.Start();
  restarted_nodes_.insert(node.GetId());
  LogInfo("started {}: {}", node.GetId().GetName(), status.ToString());
  if (!status.IsOk() && !status.HasCode(sql_state::kIoError) &&
      !status.HasCode(sql_state::kDiskFull)) {
    Panic(fmt::format("{} cannot start: {}", node.GetId().GetName(), status.ToString()));
  }
}

void FaultInjector::EndFaults() {
  LogInfo("the faults end");
  is_running_ = false;
  simulation_.HealNetwork();
  for (SimulatedNode& node : simulation_.GetNodes()) {
    SimulatedDisk& disk = node.GetDisk();
    disk.CancelCrash();
    disk.SetFull(false);
    disk.SetFlushesFailing(false);
    disk.HangFlushes({});
    disk.SetExtraFlushDelay({});
    if (node.IsRunning()) node.GetLoop().SetExtraSliceTime({});
    node.Resume();
  }
  // A node may not have noticed an earlier disk fault yet.
  constexpr Duration kMaxDetectionTime = seconds(7);
  for (Duration delay{}; delay <= kMaxDetectionTime; delay += kSupervisionInterval) {
    simulation_.Schedule(delay, [this] {
      for (SimulatedNode* node : deployment_.GetNodes()) StartNode(*node);
    });
  }
}

void FaultInjector::Kill(SimulatedNode& node) {
  node.Kill();
  const auto entry = held_down_nodes_.insert(node.GetId());
  ScheduleUndo([this, &node, entry] {
    held_down_nodes_.erase(entry);
    if (!held_down_nodes_.contains(node.GetId())) StartNode(node);
  });
}

void FaultInjector::CutPower(SimulatedNode& node) {
  node.LosePower();
  Kill(node);
}

void FaultInjector::Pause(SimulatedNode& node) {
  node.Pause();
  ScheduleUndo([&node] { node.Resume(); });
}

// It lasts long enough for a coordinator to count as slow.
void FaultInjector::Throttle(SimulatedNode& node) {
  AlternatePauses(node, milliseconds(50 << random_.GenerateBelow(5)),
                  simulation_.GetTime() + random_.GenerateDuration(seconds(3), seconds(8)));
}

void FaultInjector::AlternatePauses(SimulatedNode& node, Duration pause_duration,
                                    Duration end_time) {
  if (!is_running_ || simulation_.GetTime() >= end_time) return;
  node.Pause();
  simulation_.Schedule(pause_duration, [=, this, &node] {
    node.Resume();
    simulation_.Schedule(random_.GenerateDuration({}, milliseconds(10)),
                         [=, this, &node] { AlternatePauses(node, pause_duration, end_time); });
  });
}

void FaultInjector::CrashDuringDiskChange(SimulatedNode& node) {
  node.GetDisk().ScheduleCrash(random_.GenerateBelow(20),
                               [this, &node] { random_.IsOneIn(3) ? Kill(node) : CutPower(node); });
  if (random_.IsOneIn(3)) node.Kill();  // The crash then hits the next start.
}

void FaultInjector::CutClusterPower(SimulatedNode& /*node*/) {
  if (!random_.IsOneIn(3)) return;  // Otherwise the cluster would hardly ever be up.
  for (SimulatedNode* node : deployment_.GetNodes()) node->LosePower();
}

void FaultInjector::InterruptEveryGroup(SimulatedNode& node) {
  for (SimulatedNode* other : deployment_.GetNodes()) {
    if (other->GetId().index == node.GetId().index) InterruptNode(*other);
  }
}

void FaultInjector::TransferPrimary(SimulatedNode& node) {
  if (!deployment_.GetState(node.GetId())) return;
  const auto target = static_cast<uint16_t>(random_.GenerateBelow(kMemberCount + 1));
  if (target == (node.GetId().index + 1) % kMemberCount)
    return node.Get<Application>()->GetLog()->AssignPrimary(target);  // It drains first.
  node.Get<Application>()->GetLog()->TransferPrimary(target < kMemberCount ? std::optional(target)
                                                                           : std::nullopt);
}

void FaultInjector::JumpClocks(SimulatedNode& node) {
  if (!node.IsRunning()) return;
  node.GetLoop().JumpClock(random_.IsOneIn(4) ? std::chrono::hours(1) : GenerateDuration());
  node.GetLoop().JumpWallClock(random_.GenerateDuration({}, std::chrono::days(2)) -
                               std::chrono::days(1));
}

void FaultInjector::Isolate(SimulatedNode& node) {
  std::vector<std::pair<SimulatedNode*, SimulatedNode*>> paths;
  for (SimulatedNode& other : simulation_.GetNodes()) {
    paths.insert(paths.end(), {{&node, &other}, {&other, &node}});
  }
  BlockPaths(paths);
}

void FaultInjector::IsolateFromOtherGroups(SimulatedNode& node) {
  const bool is_manager_reachable = random_.IsOneIn(3);
  const bool are_coordinators_reachable = !is_manager_reachable && random_.IsOneIn(2);
  std::vector<std::pair<SimulatedNode*, SimulatedNode*>> paths;
  for (SimulatedNode* other : deployment_.GetNodes()) {
    const NodeRole role = other->GetId().role;
    if (AreInSameGroup(node.GetId(), other->GetId()) ||
        (role == NodeRole::kManager && is_manager_reachable) ||
        (role == NodeRole::kCoordinator && are_coordinators_reachable)) {
      continue;
    }
    paths.insert(paths.end(), {{&node, other}, {other, &node}});
  }
  BlockPaths(paths);
}

void FaultInjector::BlockRandomPaths(SimulatedNode& node) {
  std::vector<std::pair<SimulatedNode*, SimulatedNode*>> paths;
  for (SimulatedNode* other : deployment_.GetNodes()) {
    if (random_.IsOneIn(3)) paths.emplace_back(&node, other);
    if (random_.IsOneIn(3)) paths.emplace_back(other, &node);
  }
  BlockPaths(paths);
}

void FaultInjector::BlockOneDirection(SimulatedNode& node) {
  const bool is_outgoing = random_.IsOneIn(2);
  std::vector<std::pair<SimulatedNode*, SimulatedNode*>> paths;
  for (SimulatedNode* other : deployment_.GetNodes()) {
    paths.push_back(is_outgoing ? std::pair(&node, other) : std::pair(other, &node));
  }
  BlockPaths(paths);
}

void FaultInjector::BlockPaths(
    const std::vector<std::pair<SimulatedNode*, SimulatedNode*>>& paths) {
  for (const auto& [sender, receiver] : paths) simulation_.Block(*sender, *receiver);
  ScheduleUndo([paths] {
    for (const auto& [sender, receiver] : paths) {
      sender->GetHost().blocked_receivers.erase(&receiver->GetHost());
    }
  });
}

void FaultInjector::DelayPackets(SimulatedNode& node) {
  node.GetHost().extra_delay = GenerateDuration() / 4;
  ScheduleUndo([&node] { node.GetHost().extra_delay = {}; });
}

void FaultInjector::BreakLinks(SimulatedNode& node) {
  simulation_.GetNetwork().BreakLinks(node.GetHost(), random_.GenerateBetween(1, 3));
}

void FaultInjector::BreakLinksAndPause(SimulatedNode& node) {
  simulation_.GetNetwork().BreakLinks(node.GetHost());
  Pause(node);
}

// The peers see their links close and elect at once, while `node` keeps some of its clients.
void FaultInjector::DeposeUnnoticed(SimulatedNode& node) {
  std::vector<std::pair<SimulatedNode*, SimulatedNode*>> paths;
  for (SimulatedNode* other : deployment_.GetNodes()) {
    if (!AreInSameGroup(node.GetId(), other->GetId()) && random_.IsOneIn(2)) continue;
    paths.emplace_back(other, &node);
    simulation_.GetNetwork().BreakLinksBetween(other->GetHost(), node.GetHost());
  }
  BlockPaths(paths);
}

void FaultInjector::FailFlushes(SimulatedNode& node) {
  node.GetDisk().SetFlushesFailing(true);
  ScheduleUndo([&node] { node.GetDisk().SetFlushesFailing(false); });
}

void FaultInjector::HangFlushes(SimulatedNode& node) {
  node.GetDisk().HangFlushes(GenerateDuration());
}

void FaultInjector::HangStore(SimulatedNode& node) { node.HangStore(GenerateDuration()); }

void FaultInjector::PromoteLaggingMembers(SimulatedNode& node) {
  const Duration duration = GenerateDuration();
  for (SimulatedNode* other : deployment_.GetNodes()) {
    const NodeId member = other->GetId();
    if (member.role != NodeRole::kData || member.index != node.GetId().index ||
        deployment_.GetState(member) != MemberState::kStandby) {
      continue;
    }
    DelayWriteBack(*other, duration, random_);
    simulation_.Schedule(duration, [this, member] {
      if (is_running_) RequestPromotion(deployment_, member);
    });
  }
}

void FaultInjector::DelayFlushes(SimulatedNode& node) {
  node.GetDisk().SetExtraFlushDelay(GenerateDuration() / 8);
  ScheduleUndo([&node] { node.GetDisk().SetExtraFlushDelay({}); });
}

void FaultInjector::FillDisk(SimulatedNode& node) {
  node.GetDisk().SetFull(true);
  ScheduleUndo([&node] { node.GetDisk().SetFull(false); });
}

void FaultInjector::EraseDisk(SimulatedNode& node) {
  if (!BeginDataLoss(node)) return;
  Kill(node);
  node.GetDisk().Erase();
}

void FaultInjector::RevertDisk(SimulatedNode& node) {
  const SimulatedDisk::Image image = old_images_[node.GetId()];
  if (image == nullptr || !BeginDataLoss(node)) return;
  Kill(node);
  node.GetDisk().RestoreImage(image);
}

void FaultInjector::DamageFile(SimulatedNode& node) {
  SimulatedDisk& disk = node.GetDisk();
  const std::vector<Path> paths = disk.ListFiles();
  if (paths.empty() || !BeginDataLoss(node)) return;
  Kill(node);
  const Path& path = random_.Choose(paths);
  const size_t size = disk.ReadFile(path).size();
  if (size == 0 || random_.IsOneIn(5)) return disk.RemoveFile(path);
  disk.DamageFile(path, random_.GenerateBelow(size));
}

void FaultInjector::DamageUnreadBlock(SimulatedNode& node) {
  if (node.IsRunning() && BeginDataLoss(node))
    std::ignore = AddLatentDamage(node.GetEnvironment().file_system);
}

void FaultInjector::ReplaceMachine(SimulatedNode& node) {
  if (!BeginDataLoss(node)) return;
  if (!random_.IsOneIn(3)) random_.IsOneIn(2) ? Pause(node) : Isolate(node);
  deployment_.ReplaceMember(node.GetId());
  restarted_nodes_.insert(node.GetId());
}

bool FaultInjector::BeginDataLoss(SimulatedNode& node) {
  const NodeId node_id = node.GetId();
  const bool is_other_member_missing_data = std::ranges::any_of(
      members_missing_data_,
      [&](NodeId other) { return other != node_id && AreInSameGroup(other, node_id); });
  if (node_id.role == NodeRole::kCoordinator || is_other_member_missing_data) return false;
  members_missing_data_.insert(node_id);
  // Only the configuration, which an agent confirms, can tell an old disk of that replacement.
  if (deployment_.HasReplacedVoterOfTwo(node_id)) deployment_.UpdateConfiguration(node_id);
  return true;
}

}  // namespace snapshard::simulation
