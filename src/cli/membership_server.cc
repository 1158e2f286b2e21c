#include "cli/membership_server.h"

#include <algorithm>

#include "cluster/administration.h"
#include "common/logging.h"
#include "replication/fencing.h"

namespace snapshard::cli {
namespace {

using cluster::HostState;
using cluster::LoggedMembership;

constexpr Duration kPlanningInterval = std::chrono::milliseconds(500);
constexpr size_t kMaxPendingWorkCount = 8;

}  // namespace

void MembershipServer::ReadAppliedState() {
  const TimePoint now = environment_.loop.GetTime();
  if (const Term term = manager_.GetLog().GetEpoch().term;
      std::exchange(term_, term) != term || !planner_) {
    term_start_time_ = next_planning_time_ = now;
    proposed_index_ = 0;
    planner_.emplace(config_, logged_.host_states);
  }
  planner_->SetTime(now - term_start_time_);
  const std::optional<manager::SetMembership>& applied = manager_.GetState().GetMembership();
  if (!applied || std::exchange(revision_, applied->revision) == applied->revision) return;
  logged_ = *Decode<LoggedMembership>(applied->bytes);
  // A restored or standby cluster has the log of another one.
  if (logged_.membership.cluster_id != config_.cluster_id) logged_ = {};
  config_ = ReplaceMembership(std::move(config_), logged_.membership);
}

void MembershipServer::Propose(const LoggedMembership& next) {
  if (next == logged_) return;
  proposed_index_ = manager_.GetLog().Propose(
      Encode(manager::Command(manager::SetMembership{revision_ + 1, Encode(next)})));
}

void MembershipServer::RegisterHost(const cluster::HostReport& report) {
  if (!report.membership && (!HasMembership() || logged_.host_states.contains(report.host))) return;
  LoggedMembership next = logged_;
  next.membership.cluster_id = config_.cluster_id;
  next.host_states.try_emplace(report.host, HostState::kActive);
  if (report.membership) next.membership = MergeMemberships(next.membership, *report.membership);
  if (next == logged_) return;
  const Status status = CheckMembership(config_, next.membership);
  if (status.IsOk()) return Propose(next);
  if (std::exchange(last_rejection_, status.ToString()) != status.ToString())
    LogWarning("ignoring the configuration of host {}: {}", report.host, last_rejection_);
}

void MembershipServer::ReplaceMember() {
  const TimePoint now = environment_.loop.GetTime();
  if (!HasMembership() || now < next_planning_time_) return;
  next_planning_time_ = now + kPlanningInterval;
  const std::optional<cluster::Replacement> replacement = planner_->ChooseReplacement();
  if (!replacement) return;
  const auto& [member, host] = *replacement;
  cluster::Config config = config_;
  Status status = cluster::ReplaceMember(config, member, host, config.GetFirstPort());
  // No agent confirms a manager's generations. This fences with the lowest new generation, which a
  // command would choose if the proposal were lost.
  if (status.IsOk() && member.role == NodeRole::kManager) {
    status = replication::FencePeer(manager_.GetLog(), member.index,
                                    config.nodes.at(member).generation, [] {});
  }
  if (!status.IsOk())
    return LogWarning("cannot move {} to host {}: {}", member.GetName(), host, status.ToString());
  constexpr uint32_t kStep = cluster::kAutomaticGenerationStep;
  config.nodes.at(member).generation = (config_.nodes.at(member).generation / kStep + 1) * kStep;
  LogWarning("moving {} from host {} to {}", member.GetName(), config_.nodes.at(member).host, host);
  Propose({ExtractMembership(config), logged_.host_states});
}

// A removed group keeps its route, which says nothing about a later group of that number. A
// founding member has the group's incarnation as its generation.
bool MembershipServer::HasGroupFormed(NodeId member) const {
  const manager::ManagerState& state = manager_.GetState();
  const auto& layout = state.GetLayout();
  const GroupId active_count = layout ? layout->GetActiveGroupCount() : environment_.group_count;
  const cluster::NodeConfig& node = config_.nodes.at(member);
  return planner_->HasPrimary(member) || node.generation > node.group_incarnation ||
         (member.group < active_count && state.FindRoute(member.group));
}

cluster::HostReply MembershipServer::HandleReport(const cluster::HostReport& report) {
  ReadAppliedState();
  cluster::HostReply reply{manager_.GetLog().GetState() == MemberState::kPrimary, revision_};
  if (HasMembership() && report.known_revision != revision_) reply.membership = logged_.membership;
  if (!reply.is_from_primary) return reply;
  planner_->RecordReport(report);
  if (CanPropose()) RegisterHost(report);
  if (CanPropose()) ReplaceMember();
  if (logged_.host_states.contains(report.host)) reply.state = logged_.host_states.at(report.host);
  for (const NodeId node_id : config_.GetNodesOfHost(report.host)) {
    if (node_id.role == NodeRole::kData && HasGroupFormed(node_id))
      reply.seedable_members.push_back(node_id);
  }
  reply.prefetch = planner_->FindPrefetch(report.host);
  for (const cluster::MemberReport& directory : report.members) {
    const auto node = config_.nodes.find(directory.node_id);
    if (node != config_.nodes.end() && node->first.role != NodeRole::kCoordinator &&
        directory.generation < node->second.generation &&
        planner_->IsDirectoryObsolete(directory.node_id, report.host)) {
      reply.obsolete_directories.push_back(directory.node_id);
    }
  }
  return reply;
}

// The log does not record where a member came from, so every unhealthy successor counts.
std::vector<std::string> MembershipServer::ListPendingWork(const std::string& host) {
  std::vector<std::string> pending_work;
  for (const auto& [node_id, node] : config_.nodes) {
    if (node_id.role == NodeRole::kCoordinator || pending_work.size() == kMaxPendingWorkCount)
      continue;
    if (node.host == host) {
      const Result<std::string> target = planner_->ChooseHost(node_id);
      pending_work.push_back(target.IsOk()
                                 ? fmt::format("{} is moving to {}", node_id.GetName(), *target)
                                 : fmt::format("{} waits, because {}", node_id.GetName(),
                                               target.GetStatus().GetError().message));
    } else if (node.generation >= cluster::kAutomaticGenerationStep &&
               !planner_->IsHealthy(node_id)) {
      pending_work.push_back(fmt::format("{} is not current on {}", node_id.GetName(), node.host));
    }
  }
  return pending_work;
}

cluster::HostStateReply MembershipServer::HandleStateRequest(
    const cluster::HostStateRequest& request) {
  ReadAppliedState();
  if (!HasMembership())
    return {MakeError(sql_state::kObjectNotInPrerequisiteState,
                      "no host runs `snapshard cluster agent`")};
  const auto entry = logged_.host_states.find(request.host);
  if (entry == logged_.host_states.end() && config_.GetNodesOfHost(request.host).empty())
    return {MakeError(sql_state::kUndefinedObject, "the cluster has no host {}", request.host)};
  const HostState state = entry == logged_.host_states.end() ? HostState::kActive : entry->second;
  if (state != request.state && !request.is_query && CanPropose()) {
    LoggedMembership next = logged_;
    next.host_states[request.host] = request.state;
    Propose(next);
  }
  if (state == HostState::kActive) return {.state = state};
  return {.state = state, .pending_work = ListPendingWork(request.host)};
}

}  // namespace snapshard::cli
