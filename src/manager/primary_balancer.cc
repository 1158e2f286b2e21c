#include "manager/primary_balancer.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace snapshard::manager {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundInterval = 1s;
constexpr Duration kReportLifetime = 5s;
// A new manager primary needs this many rounds to have a report of each group.
constexpr int64_t kInitialRoundCount = 3;
// To a slow primary, a healthy standby often appears to lag.
constexpr Duration kEligibilityDuration = 3s;

// The unit of work is a request per second.
constexpr double kIdlePrimaryWork = 100;
constexpr double kStandbyWorkPerLockingRequest = 1.0 / 3;
constexpr double kSmoothingFactor = 0.25;
constexpr double kMinAvailableShare = 0.05;
// Bursts of steal last up to 200 s, so a host's mean share covers about 5 minutes.
constexpr double kMeanShareSmoothingFactor = 1.0 / 300;
// A share is exceptional if it differs from the host's mean by this multiple of the median steal,
// or by this fraction of the mean.
constexpr double kStealBurstFactor = 2.5;
constexpr double kMaxDeviationFraction = 2.0 / 3;
// Shares count as equal if they differ by less than this plus half of the median steal.
constexpr double kMinShareNoise = 0.1;
// Steal raises a primary's mean round trip and flush time by less than these for each percent.
constexpr double kMaxRoundTripMsPerStolenPercent = 1.5;
constexpr double kMaxFlushMsPerStolenPercent = 0.5;
// Waits for a CPU do not explain a longer mean round trip.
constexpr double kMaxContendedRoundTripMs = 100;

// A host is contended if a member's loop waits for a CPU for more of its time than this.
constexpr int kContendedPercent = 20;
// Each round adds the excess over kContendedPercent to a group's score. A move therefore takes
// 8 s from 70% on, 20 s at 40%, and 40 s at 30%.
constexpr int kMaxScoreIncrement = 50;
constexpr int kScoreDecrement = 100;
constexpr int kMoveScore = 400;
// The source's delay must exceed the target's delay after the move by this factor.
constexpr double kMinDelayRatio = 1.15;
// A return needs a lower ratio for the reverse move, so that noise causes no cycle.
constexpr double kMaxReturnDelayRatio = 1.05;
// A host is slow, and not just busy, if another has this multiple of its available share.
constexpr double kSlowHostShareRatio = 2;

// The reports need this long to show the effect of a move.
constexpr Duration kSettlingTime = 2s;
constexpr Duration kMinArrivalInterval = 500ms;
// A host that a primary has left gets no other for this long, unless that one is degraded.
constexpr Duration kQuarantineDuration = 5min;

double ComputeMedian(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

bool SharesHost(const PlacementReport& report, uint16_t member_index) {
  const auto get_cpu_set_id = [](const PlacementReport::Member& member) {
    return member.host_load.cpu_set_id;
  };
  return std::ranges::count(report.members, get_cpu_set_id(report.members[member_index]),
                            get_cpu_set_id) > 1;
}

bool IsWithin(TimePoint now, TimePoint start_time, Duration duration) {
  return start_time > now - duration;
}

}  // namespace

// Another process takes a CPU for whole time slices, so it costs more than its share.
double PrimaryBalancer::Host::EstimateDelay(double extra_work) const {
  return (work + extra_work) / (cpu_count * available_share * available_share);
}

// An even share is a third of its members. With half of them, two hosts can relieve a third one.
bool PrimaryBalancer::Host::CanAcceptPrimary() const {
  return primary_count < std::max((member_count + 1) / 2, 2);
}

void PrimaryBalancer::HandleReport(TimePoint now, GroupId group_id, uint16_t primary_index,
                                   const PlacementReport& report) {
  const auto [entry, is_new] = groups_.try_emplace(group_id);
  Group& group = entry->second;
  if (group.move && group.reporting_index == primary_index) return;
  group.move.reset();
  group.primary_index = primary_index;
  const bool is_new_primary =
      std::exchange(group.reporting_index, primary_index) != primary_index || is_new;
  if (is_new_primary) group.contention_score = 0;
  const auto smooth = [&](double& mean, double sample) {
    mean += (is_new_primary ? 1 : kSmoothingFactor) * (sample - mean);
  };
  smooth(group.round_trip_ms, report.round_trip_us / 1000.0);
  smooth(group.flush_time_ms, report.flush_time_us / 1000.0);
  smooth(group.stolen_percent, report.members[primary_index].host_load.stolen_percent);
  group.report = report;
  group.report_time = now;
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    if (report.members[index].can_succeed) group.eligible_times[index] = now;
  }
  const double factor = is_new ? 1 : kSmoothingFactor;
  group.primary_work +=
      factor * (kIdlePrimaryWork + report.requests_per_second - group.primary_work);
  group.standby_work +=
      factor *
      (kStandbyWorkPerLockingRequest * report.locking_requests_per_second - group.standby_work);
  if (report.proposal) HandleProposal(now, group, *report.proposal);
}

void PrimaryBalancer::HandleTime(TimePoint now) {
  if (now < next_round_time_) return;
  next_round_time_ = now + kRoundInterval;
  ++round_count_;
  std::erase_if(groups_, [&](const auto& entry) {
    return !IsWithin(now, entry.second.report_time, kReportLifetime);
  });
  UpdateHosts(now);
  RelieveContendedHosts(now);
}

std::optional<HandoverRequest> PrimaryBalancer::TakeMove(GroupId group_id, uint16_t primary_index) {
  const auto entry = groups_.find(group_id);
  if (entry == groups_.end() || entry->second.reporting_index != primary_index) return std::nullopt;
  return std::exchange(entry->second.move, std::nullopt);
}

PrimaryBalancer::Host* PrimaryBalancer::FindHost(const Group& group, uint16_t member_index) {
  const auto entry = hosts_.find(group.report.members[member_index].host_load.cpu_set_id);
  return entry == hosts_.end() || entry->second.cpu_count == 0 ? nullptr : &entry->second;
}

void PrimaryBalancer::UpdateHosts(TimePoint now) {
  struct Totals {
    double stolen_percent = 0;
    double used_percent = 0;
    double busy_percent = 0;
    double process_millicores = 0;
  };
  for (auto& [cpu_set_id, host] : hosts_)
    host.work = host.cpu_count = host.member_count = host.primary_count = host.lost_percent = 0;
  std::map<uint64_t, Totals> host_totals;
  for (const auto& [group_id, group] : groups_) {
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      const HostLoad& load = group.report.members[index].host_load;
      if (load.cpu_set_id == 0 || load.cpu_count == 0) continue;
      Host& host = hosts_[load.cpu_set_id];
      host.cpu_count = load.cpu_count;
      host.lost_percent = std::max(host.lost_percent, load.cpu_wait_percent + load.stolen_percent);
      host.work += index == group.primary_index ? group.primary_work : group.standby_work;
      ++host.member_count;
      host.primary_count += index == group.primary_index ? 1 : 0;
      Totals& totals = host_totals[load.cpu_set_id];
      totals.stolen_percent += load.stolen_percent;
      totals.used_percent += load.used_percent;
      totals.busy_percent += load.busy_percent;
      totals.process_millicores += load.process_millicores;
    }
  }
  for (const auto& [cpu_set_id, totals] : host_totals) {
    Host& host = hosts_[cpu_set_id];
    const double own_percent = totals.process_millicores / 10 / host.cpu_count;
    // Other processes' threads with a lowered priority take little from the data nodes.
    const double foreign_percent = std::min(totals.used_percent / host.member_count - own_percent,
                                            totals.busy_percent / host.member_count);
    host.current_share = std::clamp(1 - foreign_percent / 100, kMinAvailableShare, 1.0);
    host.stolen_share = totals.stolen_percent / host.member_count / 100;
  }
  std::erase_if(hosts_, [&](const auto& entry) {
    return entry.second.cpu_count == 0 &&
           !IsWithin(now, entry.second.last_move_time, kQuarantineDuration);
  });
  UpdateAvailableShares();
}

// Where most hosts have steal, each has bursts of it, and a primary that followed them would move
// for ever. Without steal, the current shares count.
void PrimaryBalancer::UpdateAvailableShares() {
  std::vector<double> current_shares;
  std::vector<double> stolen_shares;
  for (const auto& [cpu_set_id, host] : hosts_) {
    if (host.cpu_count == 0) continue;
    current_shares.push_back(host.current_share);
    stolen_shares.push_back(host.stolen_share);
  }
  if (current_shares.empty()) return;
  // It rises at once, because a load that starts raises the steal of all hosts.
  median_stolen_share_ = std::max(ComputeMedian(std::move(stolen_shares)),
                                  median_stolen_share_ * (1 - kMeanShareSmoothingFactor));
  const double median_share = ComputeMedian(std::move(current_shares));
  for (auto& [cpu_set_id, host] : hosts_) {
    if (host.cpu_count == 0) continue;
    host.mean_share_offset +=
        kMeanShareSmoothingFactor * (host.current_share - median_share - host.mean_share_offset);
    const double mean_share =
        std::clamp(median_share + host.mean_share_offset, kMinAvailableShare, 1.0);
    const double max_deviation =
        std::min(kStealBurstFactor * median_stolen_share_, kMaxDeviationFraction * mean_share);
    host.available_share =
        std::abs(host.current_share - mean_share) > max_deviation ? host.current_share : mean_share;
  }
}

std::optional<uint16_t> PrimaryBalancer::FindBestStandby(const Group& group, const auto& accept) {
  std::optional<uint16_t> best_index;
  std::pair<bool, double> best_cost;
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    const Host* host = FindHost(group, index);
    if (index == group.primary_index || host == nullptr ||
        group.eligible_times[index] <= group.report_time - kEligibilityDuration ||
        !accept(*host, group.report.members[index]))
      continue;
    const std::pair cost(!host->CanAcceptPrimary(), host->EstimateDelay(group.GetRoleWork()));
    if (best_index && cost >= best_cost) continue;
    best_index = index;
    best_cost = cost;
  }
  return best_index;
}

double PrimaryBalancer::ComputeDelayRatio(const Group& group, const Host& source,
                                          const Host& target) const {
  Host compared_source = source;
  if (std::abs(source.available_share - target.available_share) <=
      kMinShareNoise + median_stolen_share_ / 2)
    compared_source.available_share = target.available_share;
  return compared_source.EstimateDelay() / target.EstimateDelay(group.GetRoleWork());
}

std::optional<uint16_t> PrimaryBalancer::FindLessContendedStandby(TimePoint now,
                                                                  const Group& group) {
  const Host* source = FindHost(group, group.primary_index);
  if (source == nullptr || source->lost_percent <= kContendedPercent) return std::nullopt;
  const bool is_chosen =
      group.report.is_pinned || group.report.primary_zone_member == group.primary_index;
  return FindBestStandby(group, [&](const Host& target, const PlacementReport::Member& member) {
    return &target != source && !member.was_recent_primary && target.CanAcceptPrimary() &&
           ComputeDelayRatio(group, *source, target) > kMinDelayRatio &&
           (!is_chosen ||
            target.available_share >= kSlowHostShareRatio * source->available_share) &&
           !IsWithin(now, std::max(target.last_contention_time, target.last_degradation_time),
                     kQuarantineDuration);
  });
}

bool PrimaryBalancer::CanReturn(TimePoint now, const Group& group, uint16_t target_index) {
  if (round_count_ < kInitialRoundCount) return false;
  const Host* source = FindHost(group, group.primary_index);
  const Host* target = FindHost(group, target_index);
  if (source == nullptr || target == nullptr || source == target) return true;
  if ((group.report.was_moved && group.report.members[target_index].was_recent_primary) ||
      IsWithin(now, target->last_contention_time, kQuarantineDuration) ||
      source->available_share >= kSlowHostShareRatio * target->available_share)
    return false;
  if (group.report.primary_zone_member == target_index) return true;
  if (!target->CanAcceptPrimary()) return false;
  if (std::max(target->lost_percent, source->lost_percent) <= kContendedPercent) return true;
  Host relieved_source = *source;
  Host loaded_target = *target;
  relieved_source.work -= group.GetRoleWork();
  loaded_target.work += group.GetRoleWork();
  return ComputeDelayRatio(group, loaded_target, relieved_source) <= kMaxReturnDelayRatio;
}

// The comparison of the hosts' shares covers steal, over a longer time than a primary's own rules.
bool PrimaryBalancer::IsExplainedBySteal(const Group& group, HandoverCause cause) {
  if (SharesHost(group.report, group.primary_index)) return false;
  return cause == HandoverCause::kSlowDisk
             ? group.flush_time_ms < kMaxFlushMsPerStolenPercent * group.stolen_percent
             : group.round_trip_ms < kMaxRoundTripMsPerStolenPercent * group.stolen_percent;
}

void PrimaryBalancer::HandleProposal(TimePoint now, Group& group, HandoverRequest proposal) {
  if (proposal.cause == HandoverCause::kPreferredMember) {
    if (!proposal.target || *proposal.target >= kMemberCount ||
        !CanReturn(now, group, *proposal.target))
      return;
  } else {
    if (IsExplainedBySteal(group, proposal.cause)) return;
    // A contended host's round trips can be slow by the role alone, wherever that goes.
    const Host* source = FindHost(group, group.primary_index);
    const bool may_follow_role = proposal.cause != HandoverCause::kSlowDisk && source != nullptr &&
                                 source->lost_percent > kContendedPercent &&
                                 group.round_trip_ms < kMaxContendedRoundTripMs &&
                                 !SharesHost(group.report, group.primary_index);
    proposal.target =
        FindBestStandby(group, [&](const Host& host, const PlacementReport::Member& member) {
          return !(may_follow_role && member.was_recent_primary) &&
                 !IsWithin(now, host.last_degradation_time, kQuarantineDuration);
        });
    if (may_follow_role && !proposal.target &&
        std::ranges::any_of(group.report.members, &PlacementReport::Member::was_recent_primary))
      return;
  }
  Host* source = FindHost(group, group.primary_index);
  const Host* target = proposal.target ? FindHost(group, *proposal.target) : nullptr;
  if (target != nullptr && target != source &&
      IsWithin(now, target->last_arrival_time, kMinArrivalInterval))
    return;
  if (source != nullptr && proposal.cause != HandoverCause::kPreferredMember)
    source->last_degradation_time = now;
  StartMove(now, group, proposal);
}

void PrimaryBalancer::RelieveContendedHosts(TimePoint now) {
  struct Candidate {
    double target_delay = 0;
    Group* group = nullptr;
    uint16_t target_index = 0;
  };
  std::vector<Candidate> candidates;
  for (auto& [group_id, group] : groups_) {
    if (group.move || group.primary_index != group.reporting_index) continue;
    const std::optional<uint16_t> target_index = FindLessContendedStandby(now, group);
    if (!target_index) {
      group.contention_score = std::max(group.contention_score - kScoreDecrement, 0);
      continue;
    }
    const int excess_percent =
        FindHost(group, group.primary_index)->lost_percent - kContendedPercent;
    group.contention_score =
        std::min(group.contention_score + std::min(excess_percent, kMaxScoreIncrement), kMoveScore);
    if (group.contention_score < kMoveScore) continue;
    candidates.push_back({FindHost(group, *target_index)->EstimateDelay(), &group, *target_index});
  }
  std::ranges::sort(candidates, {}, &Candidate::target_delay);
  for (const auto& [target_delay, group, target_index] : candidates) {
    Host& source = *FindHost(*group, group->primary_index);
    if (IsWithin(now, source.last_move_time, kSettlingTime) ||
        IsWithin(now, FindHost(*group, target_index)->last_move_time, kSettlingTime))
      continue;
    source.last_contention_time = now;
    StartMove(now, *group, {HandoverCause::kCpuContention, target_index});
  }
}

void PrimaryBalancer::StartMove(TimePoint now, Group& group, HandoverRequest move) {
  group.move = move;
  Host* source = FindHost(group, group.primary_index);
  if (source != nullptr) source->last_move_time = now;
  if (!move.target) return;
  group.primary_index = *move.target;
  if (source != nullptr) {
    source->work -= group.GetRoleWork();
    --source->primary_count;
  }
  if (Host* target = FindHost(group, *move.target)) {
    target->work += group.GetRoleWork();
    ++target->primary_count;
    target->last_move_time = target->last_arrival_time = now;
  }
}

}  // namespace snapshard::manager
