#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>

#include "common/node_id.h"
#include "common/placement_report.h"
#include "runtime/event_loop.h"

namespace snapshard::manager {

// Decides every planned move of a data primary, from the reports of all groups. A state machine
// without I/O. It affects only speed, is not replicated, and starts afresh in each term.
// README.md has its rules.
class PrimaryBalancer {
 public:
  // Requires: member `primary_index` is the registered primary of `group`, and has sent `report`.
  void HandleReport(TimePoint now, GroupId group, uint16_t primary_index,
                    const PlacementReport& report);
  // Called at least a few times a second.
  void HandleTime(TimePoint now);
  // Returns the move that is due for the primary of `group`, once. If that fails, later reports
  // cause another.
  std::optional<HandoverRequest> TakeMove(GroupId group, uint16_t primary_index);

 private:
  // The members with one HostLoad::cpu_set_id.
  struct Host {
    // The time in which it would do `extra_work` and its own, in an arbitrary unit.
    double EstimateDelay(double extra_work = 0) const;
    // Whether one more primary would keep it within its limit.
    bool CanAcceptPrimary() const;

    // Of the current round.
    int cpu_count = 0;
    int member_count = 0;
    int primary_count = 0;
    double stolen_share = 0;
    double current_share = 0;    // What steal and other processes leave to the data nodes.
    double available_share = 0;  // Its mean share, unless current_share is exceptional.
    int lost_percent = 0;        // Of the time of the member that waits most for a CPU.
    double work = 0;

    double mean_share_offset = 0;  // From the hosts' median share, in the last minutes.
    TimePoint last_move_time = TimePoint::min();  // From or to it.
    TimePoint last_arrival_time = TimePoint::min();
    TimePoint last_contention_time = TimePoint::min();  // When a primary left for kCpuContention.
    TimePoint last_degradation_time = TimePoint::min();
  };

  struct Group {
    // What the primary's role adds to the work of a member's host.
    double GetRoleWork() const { return primary_work - standby_work; }

    uint16_t reporting_index = 0;
    uint16_t primary_index = 0;  // The same, or the target of a move since that report.
    PlacementReport report;
    TimePoint report_time;
    // When each member last had `can_succeed`.
    std::array<std::optional<TimePoint>, kMemberCount> eligible_times;
    double primary_work = 0;
    double standby_work = 0;
    // Of the reporting member, in the last seconds.
    double round_trip_ms = 0;
    double flush_time_ms = 0;
    double stolen_percent = 0;
    int contention_score = 0;
    std::optional<HandoverRequest> move;
  };

  // Returns null if the member has not reported its CPUs.
  Host* FindHost(const Group& group, uint16_t member_index);
  void UpdateHosts(TimePoint now);
  void UpdateAvailableShares();
  // Returns the standby that would be least delayed as the primary, among those whose host and
  // report `accept` approves.
  std::optional<uint16_t> FindBestStandby(const Group& group, const auto& accept);
  // Returns the source's delay over the target's delay after the move.
  double ComputeDelayRatio(const Group& group, const Host& source, const Host& target) const;
  std::optional<uint16_t> FindLessContendedStandby(TimePoint now, const Group& group);
  bool CanReturn(TimePoint now, const Group& group, uint16_t target_index);
  static bool IsExplainedBySteal(const Group& group, HandoverCause cause);
  void HandleProposal(TimePoint now, Group& group, HandoverRequest proposal);
  void RelieveContendedHosts(TimePoint now);
  void StartMove(TimePoint now, Group& group, HandoverRequest move);

  std::map<GroupId, Group> groups_;
  std::map<uint64_t, Host> hosts_;
  TimePoint next_round_time_ = TimePoint::min();
  int64_t round_count_ = 0;
  double median_stolen_share_ = 0;  // Of all hosts, in the last seconds.
};

}  // namespace snapshard::manager
