#pragma once

#include <optional>

#include "cluster/host_protocol.h"
#include "cluster/replacement_planner.h"
#include "manager/manager.h"

namespace snapshard::cli {

// Keeps the membership in the managers' log, and answers the hosts' agents.
class MembershipServer {
 public:
  // Only the settings of `config` count, not its nodes.
  MembershipServer(NodeEnvironment& environment, Manager& manager, cluster::Config config)
      : environment_(environment), manager_(manager), config_(std::move(config)) {}

  cluster::HostReply HandleReport(const cluster::HostReport& report);
  // Requires: this member is the primary.
  cluster::HostStateReply HandleStateRequest(const cluster::HostStateRequest& request);

 private:
  void ReadAppliedState();
  bool HasMembership() const { return !logged_.membership.nodes.empty(); }
  // Each change is based on the applied one, so one is outstanding at most.
  bool CanPropose() const { return manager_.GetLog().GetBounds().applied_index >= proposed_index_; }
  void Propose(const cluster::LoggedMembership& next);
  void RegisterHost(const cluster::HostReport& report);
  void ReplaceMember();
  bool HasGroupFormed(NodeId member) const;
  std::vector<std::string> ListPendingWork(const std::string& host);

  NodeEnvironment& environment_;
  Manager& manager_;
  cluster::Config config_;  // With the nodes of `logged_`.
  cluster::LoggedMembership logged_;
  uint64_t revision_ = 0;

  // Of one term.
  Term term_ = 0;
  TimePoint term_start_time_;
  TimePoint next_planning_time_;
  LogIndex proposed_index_ = 0;
  std::optional<cluster::ReplacementPlanner> planner_;
  std::string last_rejection_;
};

}  // namespace snapshard::cli
