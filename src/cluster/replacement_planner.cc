#include "cluster/replacement_planner.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

namespace snapshard::cluster {
namespace {

std::vector<NodeId> ListPeers(NodeId member) {
  std::vector<NodeId> peers = GetGroupMembers(member);
  std::erase(peers, member);
  return peers;
}

bool IsMember(NodeId node_id) { return node_id.role != NodeRole::kCoordinator; }

bool AreInSameGroup(NodeId first, NodeId second) {
  return first.role == second.role && first.group == second.group;
}

Error MakeObstacle(std::string_view description) {
  return MakeError(sql_state::kObjectNotInPrerequisiteState, "{}", description);
}

}  // namespace

void ReplacementPlanner::RecordReport(HostReport report) {
  report.membership.reset();
  const auto [entry, is_first_report] = hosts_.try_emplace(report.host);
  // An earlier manager primary has assigned it.
  if (is_first_report && report.prefetch &&
      std::ranges::none_of(prefetched_members_ | std::views::values, [&](NodeId other) {
        return AreInSameGroup(other, report.prefetch->member);
      }))
    prefetched_members_[report.host] = report.prefetch->member;
  entry->second = {std::move(report), now_};
}

bool ReplacementPlanner::NeedsPrefetch(NodeId member) const {
  const MemberReport* primary = FindPrimaryReport(member);
  return GetHostState(config_.nodes.at(member).host) == HostState::kDraining &&
         primary != nullptr && (*primary->standbys)[member.index] != StandbyHealth::kAbsent;
}

bool ReplacementPlanner::IsPrefetchObsolete(const std::string& host, NodeId member) const {
  return !config_.nodes.contains(member) ||
         GetHostState(config_.nodes.at(member).host) == HostState::kActive ||
         FindHostReport(host) == nullptr || !CanHostTake(*FindHostReport(host), member);
}

bool ReplacementPlanner::IsPrefetching(const std::string& host, NodeId member) const {
  const auto entry = prefetched_members_.find(host);
  return entry != prefetched_members_.end() && entry->second == member;
}

std::optional<Prefetch> ReplacementPlanner::FindPrefetch(const std::string& host) const {
  const auto entry = prefetched_members_.find(host);
  if (entry == prefetched_members_.end() || IsPrefetchObsolete(host, entry->second))
    return std::nullopt;
  const MemberReport* primary = FindPrimaryReport(entry->second);
  return Prefetch{entry->second, (primary != nullptr ? primary->node_id : entry->second).index};
}

HostState ReplacementPlanner::GetHostState(const std::string& host) const {
  const auto entry = host_states_.find(host);
  return entry == host_states_.end() ? HostState::kActive : entry->second;
}

const HostReport* ReplacementPlanner::FindHostReport(const std::string& host) const {
  const auto entry = hosts_.find(host);
  const bool is_recent = entry != hosts_.end() && now_ - entry->second.time < kHostReportTimeout;
  return is_recent ? &entry->second.report : nullptr;
}

const MemberReport* ReplacementPlanner::FindMemberReport(NodeId member) const {
  const NodeConfig& node = config_.nodes.at(member);
  const HostReport* host = FindHostReport(node.host);
  if (host == nullptr) return nullptr;
  const auto report = std::ranges::find(host->members, member, &MemberReport::node_id);
  return report != host->members.end() && report->generation == node.generation ? &*report
                                                                                : nullptr;
}

// Of two members that have reported the role, one is outdated.
const MemberReport* ReplacementPlanner::FindPrimaryReport(NodeId member) const {
  const MemberReport* primary = nullptr;
  Duration report_time{};
  for (const NodeId candidate : GetGroupMembers(member)) {
    const MemberReport* report = FindMemberReport(candidate);
    if (report == nullptr || !report->standbys) continue;
    const Duration time = hosts_.at(config_.nodes.at(candidate).host).time;
    if (primary == nullptr || time > report_time)
      std::tie(primary, report_time) = std::pair(report, time);
  }
  return primary;
}

// The primary's view can still be that of an earlier generation, so the member's agent must agree.
bool ReplacementPlanner::IsHealthy(NodeId member) const {
  const MemberReport* primary = FindPrimaryReport(member);
  if (primary == nullptr) return false;
  if (primary->node_id != member && (*primary->standbys)[member.index] != StandbyHealth::kCurrent)
    return false;
  const MemberReport* report = FindMemberReport(member);
  return report != nullptr ? report->is_ready
                           : !host_states_.contains(config_.nodes.at(member).host);
}

// On the member's own host, that directory keeps it from starting.
bool ReplacementPlanner::IsDirectoryObsolete(NodeId member, const std::string& host) const {
  const bool is_own_host = config_.nodes.at(member).host == host;
  return std::ranges::all_of(is_own_host ? ListPeers(member) : GetGroupMembers(member),
                             [this](NodeId other) { return IsHealthy(other); });
}

// An election, during which no primary reports, does not end an absence.
void ReplacementPlanner::UpdateAbsence(NodeId member) {
  const MemberReport* primary = FindPrimaryReport(member);
  if (primary == nullptr) return;
  if ((*primary->standbys)[member.index] != StandbyHealth::kAbsent) {
    absences_.erase(member);
    return;
  }
  const Absence new_absence{config_.nodes.at(member).generation, now_};
  Absence& absence = absences_.try_emplace(member, new_absence).first->second;
  if (absence.generation != new_absence.generation) absence = new_absence;
}

bool ReplacementPlanner::IsOverdue(NodeId member) const {
  const auto absence = absences_.find(member);
  return config_.replacement_delay_s > 0 && absence != absences_.end() &&
         absence->second.generation == config_.nodes.at(member).generation &&
         now_ - absence->second.start_time >= std::chrono::seconds(config_.replacement_delay_s);
}

// It includes a member that has just been assigned to its host, and has not started yet.
bool ReplacementPlanner::IsSeeding(NodeId member) const {
  const std::string& host = config_.nodes.at(member).host;
  return IsMember(member) && FindHostReport(host) != nullptr &&
         GetHostState(host) == HostState::kActive && HasPrimary(member) && !IsHealthy(member) &&
         !IsOverdue(member);
}

bool ReplacementPlanner::IsBlockingGroup(NodeId member) const {
  const auto is_running = [this](NodeId other) {
    const MemberReport* report = FindMemberReport(other);
    return report != nullptr && report->is_running;
  };
  return GetHostState(config_.nodes.at(member).host) == HostState::kLost && !HasPrimary(member) &&
         !is_running(member) && std::ranges::all_of(ListPeers(member), is_running);
}

Status ReplacementPlanner::CheckCanMove(NodeId member) const {
  if (IsBlockingGroup(member)) {
    for (const NodeId peer : ListPeers(member)) {
      if (FindMemberReport(peer)->non_voter_index.value_or(member.index) == member.index) continue;
      return MakeObstacle(
          "it is one of only two voters: bring it back, or run `snapshard cluster recover-group`, "
          "or destroy its data and run `snapshard cluster replace-member --old-data-destroyed`");
    }
    return {};
  }
  const MemberReport* primary = FindPrimaryReport(member);
  if (primary == nullptr) return MakeObstacle("no agent reports a primary of its group");
  if (primary->node_id == member) return MakeObstacle("it is still the primary");
  for (const NodeId peer : ListPeers(member)) {
    if (!IsHealthy(peer)) return MakeObstacle(peer.GetName() + " is not current");
  }
  // Until every agent has reported, the running copies are unknown.
  if (now_ < kHostReportTimeout) return MakeObstacle("the manager primary has just changed");
  auto seeding_count = std::ranges::count_if(config_.nodes, [&](const auto& entry) {
    return entry.first != member && IsSeeding(entry.first);
  });
  // A group that lacks a copy does not wait for a drain.
  for (const auto& [host, other] : prefetched_members_) {
    if (other == member || !NeedsPrefetch(member)) continue;
    if (AreInSameGroup(other, member)) return MakeObstacle(other.GetName() + " moves first");
    ++seeding_count;
  }
  if (seeding_count < kMaxSeedingMemberCount) return {};
  return MakeObstacle(fmt::format("{} other members are catching up", seeding_count));
}

bool ReplacementPlanner::CanHostTake(const HostReport& report, NodeId member) const {
  if (GetHostState(report.host) != HostState::kActive || !host_states_.contains(report.host) ||
      std::ranges::count(report.members, member, &MemberReport::node_id) > 0) {
    return false;
  }
  const auto zone = config_.host_zones.find(report.host);
  if (zone == config_.host_zones.end() && !config_.host_zones.empty()) return false;
  // Only an operator can tell a zone's outage from its loss.
  const bool changes_zone = !config_.host_zones.empty() && zone->second != config_.GetZone(member);
  if (changes_zone && GetHostState(config_.nodes.at(member).host) == HostState::kActive)
    return false;
  uint64_t store_size = 0;
  for (const NodeId other : GetGroupMembers(member)) {
    if (config_.nodes.at(other).host == report.host ||
        (changes_zone && zone->second == config_.GetZone(other)))
      return false;
    if (const MemberReport* other_report = FindMemberReport(other))
      store_size = std::max(store_size, other_report->store_size);
  }
  const std::vector<NodeId> nodes = config_.GetNodesOfHost(report.host);
  return std::ranges::count_if(nodes, IsMember) < report.max_member_count &&
         report.available_size >=
             kMinAvailableSize + (IsPrefetching(report.host, member) ? 0 : 2 * store_size);
}

Result<std::string> ReplacementPlanner::ChooseHost(NodeId member) const {
  RETURN_IF_ERROR(CheckCanMove(member));
  // Whether it lacks a download of that store, whether it is in another zone, whether it is
  // receiving another copy, its node count, and its name.
  std::optional<std::tuple<bool, bool, bool, size_t, std::string>> best;
  for (const auto& [host, reported] : hosts_) {
    if (FindHostReport(host) == nullptr || !CanHostTake(reported.report, member)) continue;
    const std::vector<NodeId> nodes = config_.GetNodesOfHost(host);
    const bool has_other_prefetch =
        NeedsPrefetch(member) && prefetched_members_.contains(host) && !IsPrefetching(host, member);
    const std::tuple candidate(
        !IsPrefetching(host, member),
        !config_.host_zones.empty() && config_.host_zones.at(host) != config_.GetZone(member),
        has_other_prefetch ||
            std::ranges::any_of(nodes, [this](NodeId other) { return IsSeeding(other); }),
        nodes.size(), host);
    if (!best || candidate < *best) best = candidate;
  }
  if (!best)
    return MakeObstacle(
        "no host of a permitted zone has room: see --max-members of its agent, and its free space");
  const auto& [lacks_download, changes_zone, is_receiving, node_count, host] = *best;
  if (is_receiving && !IsBlockingGroup(member))
    return MakeObstacle(host + " is receiving another member");
  return host;
}

std::optional<Replacement> ReplacementPlanner::ChooseReplacement() {
  std::erase_if(prefetched_members_, [this](const auto& entry) {
    return IsPrefetchObsolete(entry.first, entry.second);
  });
  // Groups that lack a copy precede those of a drained host.
  std::vector<NodeId> members;
  for (const auto& [node_id, node] : config_.nodes) {
    if (!IsMember(node_id)) continue;
    UpdateAbsence(node_id);
    if (IsOverdue(node_id) || GetHostState(node.host) != HostState::kActive)
      members.push_back(node_id);
  }
  std::ranges::partition(members, [this](NodeId member) { return !IsHealthy(member); });
  // A zone's outage makes many members overdue, and each attempt examines all nodes.
  constexpr size_t kMaxAttemptCount = 8;
  for (size_t count = std::min(members.size(), kMaxAttemptCount); count > 0; --count) {
    const NodeId member = members[failed_attempt_count_++ % members.size()];
    Result<std::string> host = ChooseHost(member);
    if (!host.IsOk()) continue;
    if (NeedsPrefetch(member)) {
      prefetched_members_[*host] = member;
      const std::optional<Prefetch>& progress = FindHostReport(*host)->prefetch;
      if (!progress || progress->member != member || !progress->is_complete) continue;
    }
    failed_attempt_count_ = 0;
    return Replacement{member, *std::move(host)};
  }
  if (members.size() <= kMaxAttemptCount) failed_attempt_count_ = 0;
  return std::nullopt;
}

}  // namespace snapshard::cluster
