#include "replication/primary_placement.h"

#include <algorithm>
#include <utility>

#include "common/cluster_version.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindowDuration = 1s;
constexpr Duration kProbeInterval = 400ms;
constexpr Duration kFrequentProbeInterval = 50ms;
// A latency is much slower than another if it exceeds twice that one by this much.
constexpr Duration kMinExcessLatency = 5ms;
// On a host with contended CPUs, the primary's role alone raises a mean round trip to near this.
constexpr Duration kMinSlowRoundTrip = 10ms;
// A single round trip is a stall if it is this many times as long as a much slower mean.
constexpr int kStallFactor = 3;
// A window alone cannot overrule one with over this multiple of its probes.
constexpr int64_t kSparseWindowFactor = 4;
// Of the windows in a WindowHistory.
constexpr size_t kDegradedWindowCount = 4;
constexpr size_t kUnhealthyWindowCount = 2;
// Beyond these, a primary's latency comes from its load, which a successor would inherit.
constexpr int kBusyCpuPercent = 70;
constexpr size_t kBusyWrittenSize = size_t{8} << 20;
// With this share of a busy host, a process and its packets and flushes are what keeps that busy.
constexpr int kDominantProcessPercent = 25;
// CPU steal from which a host's round trips rise measurably, and from which they double.
constexpr int kMinStolenPercent = 25;
constexpr int kStarvedStolenPercent = 33;
// One window with such a round trip on both links suffices if only the primary's host is saturated.
constexpr Duration kStarvedRoundTrip = 250ms;
constexpr int kSaturatedPercent = 85;
constexpr int kMinExcessBusyPercent = 15;
// What each percent of the time that a primary's loop waits for a CPU adds to its mean round trip
// (journal/primary-placement.md).
constexpr Duration kDelayPerCpuWaitPercent = 500us;
// Linux's TCP_RTO_MIN. A round trip this long suggests a lost packet, not a wait for a CPU.
constexpr Duration kMinRetransmissionTimeout = 200ms;
// Beyond this, results, loads or checkpoints can fill the queue of its host's network link.
constexpr uint64_t kBusyLargeMessageSize = uint64_t{4} << 20;
// Pauses are measured at this resolution, for this long after a slow window or a late probe.
constexpr Duration kActivityInterval = 4ms;
constexpr Duration kPauseMeasurementDuration = 7s;
constexpr Duration kMinSuspectProbeDelay = 15ms;
// Shorter pauses come in bursts on any virtual machine, so they count only after many windows.
constexpr int kSeverePausePercent = 60;
constexpr Duration kMinSeverePausedTime = 400ms;  // In one window.
// A longer time without a pause ends a series, and does not lower its percentage.
constexpr Duration kMaxTimeBetweenPauses = 100ms;
constexpr size_t kLastingPauseWindowCount = 20;

// A member that has been the primary for this long ends a series of handovers.
constexpr Duration kStableTermDuration = 5min;
// The successor of a degraded primary keeps the role at least this long, and each further one in
// a series four times as long.
constexpr Duration kMinSuccessorTermDuration = 15s;
constexpr int kMaxDoublingCount = 6;

Duration ComputeBackoff(Duration initial_delay, int doubling_count) {
  return initial_delay * (1 << std::min(doubling_count, kMaxDoublingCount));
}

bool IsMuchSlower(Duration latency, Duration baseline) {
  return latency >= 2 * baseline + kMinExcessLatency;
}

bool HasMuchMoreSteal(int percent, int baseline_percent) {
  return percent >= kMinStolenPercent && percent >= 2 * baseline_percent + 5;
}

bool IsSaturatedByProcess(const HostLoad& load) {
  return load.busy_percent >= kBusyCpuPercent && load.process_percent >= kDominantProcessPercent &&
         load.stolen_percent < kStarvedStolenPercent;
}

bool ArePausesSevere(Duration paused_time, Duration time_between_pauses) {
  return paused_time * 100 > (paused_time + time_between_pauses) * kSeverePausePercent;
}

// Returns the number of windows in which the condition held.
size_t RecordWindow(auto& history, bool condition) {
  return (history <<= 1).set(0, condition).count();
}

}  // namespace

void PrimaryPlacement::Samples::Add(Duration sum, int64_t sample_count) {
  total += sum;
  count += sample_count;
  if (sample_count > 0) max = std::max(max, sum / sample_count);
}

bool PrimaryPlacement::Samples::IsMuchSlowerThan(const Samples& other) const {
  return count > 0 && other.count > 0 && IsMuchSlower(total / count, other.total / other.count);
}

uint32_t PrimaryPlacement::Samples::GetMeanMicroseconds() const {
  return count == 0 ? 0 : static_cast<uint32_t>(total / count / 1us);
}

bool PrimaryPlacement::Samples::HasSlowMean() const {
  return count > 0 && total >= count * kMinSlowRoundTrip;
}

PrimaryPlacement::Samples PrimaryPlacement::Samples::SubtractFromMean(Duration delay) const {
  return {std::max(total - count * delay, Duration::zero()), count, max};
}

void PrimaryPlacement::RecordPrimary(Duration now, MemberIndex primary_index) {
  const std::optional<MemberIndex> previous_index = std::exchange(primary_index_, primary_index);
  if (!previous_index || previous_index == primary_index) return;
  role_loss_times_[*previous_index] = now;
  if (primary_index == options_.preferred_member) return_time_ = now;
  if (previous_index != options_.preferred_member) return;
  const bool has_failed = return_time_ && now - *return_time_ < kStableTermDuration;
  failed_return_count_ = has_failed ? failed_return_count_ + 1 : 0;
}

void PrimaryPlacement::SetLargeMessageSize(uint64_t size) {
  window_.large_message_size += size - std::exchange(large_message_size_, size);
}

void PrimaryPlacement::StartTerm(Duration now, HandoverState state, Duration cpu_time,
                                 uint64_t random_number) {
  RecordPrimary(now, member_index_);
  state_ = state;
  term_start_time_ = preferred_member_healthy_time_ = now;
  window_ = {.start_time = now, .start_cpu_time = cpu_time};
  needs_frequent_probes_ = false;
  slow_flushes_ = slow_network_ = slow_preferred_member_ = starved_preferred_member_ = {};
  slow_links_ = slow_standbys_ = standbys_with_less_steal_ = {};
  standby_round_trips_.clear();
  mild_pauses_ = {};
  pause_measurement_end_time_ = {};
  report_.reset();
  return_jitter_ = Duration(random_number % kMaxReturnJitter.count());
}

size_t PrimaryPlacement::GetPreferredStandby() const {
  return options_.preferred_member == GetMemberIndex(0) ? 0 : 1;
}

MemberIndex PrimaryPlacement::GetMemberIndex(size_t standby) const {
  return static_cast<MemberIndex>(standby < member_index_ ? standby : standby + 1);
}

bool PrimaryPlacement::IsPlacedByManager() const {
  return options_.is_placed_by_manager && GetActiveClusterVersion() >= 6;
}

void PrimaryPlacement::RecordActivity(Duration now) {
  const Duration gap = now - std::exchange(activity_time_, now);
  if (!window_.paused_time) return;
  if (gap >= 2 * kActivityInterval) {
    *window_.paused_time += gap - kActivityInterval / 2;
    window_.time_between_pauses += kActivityInterval / 2;
    pause_end_time_ = now;
  } else if (now - pause_end_time_ <= kMaxTimeBetweenPauses) {
    window_.time_between_pauses += gap;
  }
}

Duration PrimaryPlacement::GetActivityDeadline() const {
  return window_.paused_time ? activity_time_ + kActivityInterval : Duration::max();
}

void PrimaryPlacement::RecordOwnFlush(Duration duration, size_t size) {
  window_.own_flushes.Add(duration);
  window_.written_size += size;
}

void PrimaryPlacement::RecordAppendReply(size_t standby, Duration round_trip_time,
                                         Duration flush_time) {
  StandbySamples& samples = window_.standbys[standby];
  samples.max_round_trip = std::max(samples.max_round_trip, round_trip_time);
  if (flush_time > Duration::zero()) samples.flushes.Add(flush_time);
}

void PrimaryPlacement::RecordProbeReply(size_t standby, Duration round_trip_time,
                                        const ProbeReply& reply) {
  StandbySamples& samples = window_.standbys[standby];
  samples.round_trips.Add(round_trip_time);
  samples.host_load = reply.host_load;
  samples.max_round_trip = std::max(samples.max_round_trip, round_trip_time);
  window_.standby_round_trips.Add(reply.standby_round_trip_sum_us * 1us,
                                  reply.standby_round_trip_count);
}

Duration PrimaryPlacement::GetProbeInterval() const {
  return needs_frequent_probes_ ? kFrequentProbeInterval : kProbeInterval;
}

// Returns the second highest mean and the second highest maximum among the windows of the link
// between the standbys, or no samples if that link is unsteady. The maximum is at least this
// window's.
PrimaryPlacement::Samples PrimaryPlacement::UpdateRoundTripBaseline() {
  if (window_.standby_round_trips.count == 0) return {};
  if (standby_round_trips_.size() == WindowHistory().size()) standby_round_trips_.pop_front();
  standby_round_trips_.push_back(window_.standby_round_trips);
  std::deque<Samples> windows = standby_round_trips_;
  std::ranges::sort(windows, std::greater(),
                    [](const Samples& samples) { return samples.total / samples.count; });
  const size_t rank = std::min<size_t>(1, windows.size() - 1);
  Samples baseline = windows[rank];
  // A term's first window has so few probes that it can miss the jitter that all links share.
  if (windows.size() == 2 && baseline.count * kSparseWindowFactor < windows[0].count) return {};
  if (baseline.IsMuchSlowerThan(windows.back())) return {};
  std::ranges::sort(windows, std::greater(), &Samples::max);
  baseline.max = std::max(windows[rank].max, window_.standby_round_trips.max);
  return baseline;
}

// Under loss, a link has short stalls in every window, but in only about half of them the
// retransmission timeout that raises its mean.
bool PrimaryPlacement::UpdateSlowLinks(Duration scheduling_delay) {
  const Samples baseline = UpdateRoundTripBaseline();
  bool is_any_slow = false;
  bool are_all_affected = true;
  for (size_t standby = 0; standby < slow_links_.size(); ++standby) {
    const StandbySamples& samples = window_.standbys[standby];
    const Samples round_trips = samples.max_round_trip >= kMinRetransmissionTimeout
                                    ? samples.round_trips
                                    : samples.round_trips.SubtractFromMean(scheduling_delay);
    // A late packet delays those behind it, so the same jitter on all links raises the mean of the
    // primary's busy ones far above that of the standbys' idle one. Their maximums stay alike.
    const bool is_slow = round_trips.IsMuchSlowerThan(baseline) && round_trips.HasSlowMean() &&
                         IsMuchSlower(samples.max_round_trip, baseline.max);
    RecordWindow(slow_links_[standby], is_slow);
    is_any_slow |= is_slow;
    are_all_affected &=
        is_slow || Samples{samples.max_round_trip / kStallFactor, 1}.IsMuchSlowerThan(baseline);
  }
  return is_any_slow && are_all_affected;
}

// A standby whose link has been slow alone is degraded itself, and no evidence against the primary.
bool PrimaryPlacement::UpdateDegradedStandbys() {
  bool is_any_degraded = false;
  for (size_t standby = 0; standby < slow_standbys_.size(); ++standby) {
    const bool is_slow_alone = window_.standbys[standby].round_trips.HasSlowMean() &&
                               window_.standbys[1 - standby].max_round_trip < kMinSlowRoundTrip;
    is_any_degraded |= RecordWindow(slow_standbys_[standby], is_slow_alone) >= kDegradedWindowCount;
  }
  return is_any_degraded;
}

Duration PrimaryPlacement::GetWindowEnd() const { return window_.start_time + kWindowDuration; }

bool PrimaryPlacement::IsReturnPending() const {
  return options_.returns_to_preferred_member && member_index_ != options_.preferred_member &&
         !state_.is_pinned;
}

std::optional<HandoverRequest> PrimaryPlacement::EndWindow(Duration now,
                                                           const Observation& observation) {
  std::optional<HandoverRequest> handover;
  needs_frequent_probes_ = false;
  if (options_.leaves_degraded_member) {
    handover = CheckDegradation(now, observation);
    if (const auto targeted_handover = CheckCpuSteal(observation)) handover = targeted_handover;
    // Appends are sent when a link works, so their mean would hide its stalls. They only raise a
    // suspicion.
    needs_frequent_probes_ =
        (slow_links_[0].any() && slow_links_[1].any()) ||
        std::ranges::all_of(window_.standbys, [](const StandbySamples& samples) {
          return samples.max_round_trip >= kMinExcessLatency;
        });
  }
  if (!handover && IsReturnPending()) {
    handover = CheckReturn(now, observation);
    needs_frequent_probes_ |= observation.is_preferred_member_recovered;
  }
  const int count = state_.degraded_predecessor_count;
  const bool must_stay =
      count > 0 &&
      now - term_start_time_ < ComputeBackoff(kMinSuccessorTermDuration, 2 * (count - 1));
  if (must_stay) handover.reset();
  if (IsPlacedByManager()) {
    report_ = BuildReport(now, observation);
    report_->proposal = handover;
  }
  window_ = {.start_time = now, .start_cpu_time = observation.cpu_time};
  if (now < pause_measurement_end_time_) window_.paused_time.emplace();
  return handover;
}

PlacementReport PrimaryPlacement::BuildReport(Duration now, const Observation& observation) const {
  PlacementReport report{.is_pinned = state_.is_pinned,
                         .was_moved = state_.degraded_predecessor_count > 0};
  report.members[member_index_].host_load = observation.host_load;
  Samples round_trips;
  for (size_t standby = 0; standby < window_.standbys.size(); ++standby) {
    const Samples& samples = window_.standbys[standby].round_trips;
    round_trips.Add(samples.total, samples.count);
    const std::optional<Duration>& role_loss_time = role_loss_times_[GetMemberIndex(standby)];
    report.members[GetMemberIndex(standby)] = {
        window_.standbys[standby].host_load.value_or(HostLoad()),
        observation.can_standby_succeed[standby] &&
            slow_standbys_[standby].count() < kDegradedWindowCount,
        role_loss_time && now - *role_loss_time <= kMinMoveReversalDelay};
  }
  report.round_trip_us = round_trips.GetMeanMicroseconds();
  report.flush_time_us = window_.own_flushes.GetMeanMicroseconds();
  if (options_.is_preferred_member_in_primary_zone)
    report.primary_zone_member = options_.preferred_member;
  return report;
}

HandoverState PrimaryPlacement::GetSuccessorState(HandoverCause cause) const {
  if (cause == HandoverCause::kPreferredMember) return state_;
  // These causes do not follow the role, so their handovers form no series.
  if (cause == HandoverCause::kCpuSteal || cause == HandoverCause::kCpuContention)
    return {.degraded_predecessor_count = 1};
  return {.degraded_predecessor_count = static_cast<uint8_t>(
              std::min(state_.degraded_predecessor_count + 1, kMaxDoublingCount))};
}

// Returns the part of this member's round trips that a successor would inherit. On contended CPUs,
// a primary waits far longer than a standby, because it and its host's relay run more often.
Duration PrimaryPlacement::EstimateSchedulingDelay(const HostLoad& load) const {
  const bool is_contention_shared =
      std::ranges::all_of(window_.standbys, [&](const StandbySamples& samples) {
        return samples.host_load && samples.host_load->used_percent >= kBusyCpuPercent &&
               load.used_percent < samples.host_load->used_percent + kMinExcessBusyPercent;
      });
  return is_contention_shared ? load.cpu_wait_percent * kDelayPerCpuWaitPercent : Duration::zero();
}

bool PrimaryPlacement::IsStalledByOtherWork(const HostLoad& load) const {
  return load.busy_percent >= kSaturatedPercent &&
         std::ranges::all_of(window_.standbys, [&](const StandbySamples& samples) {
           return samples.max_round_trip >= kStarvedRoundTrip && samples.host_load &&
                  load.busy_percent >= samples.host_load->busy_percent + kMinExcessBusyPercent;
         });
}

bool PrimaryPlacement::IsSlowOnlyByMildPauses() const {
  const Samples& delays = window_.probe_delays;
  return window_.paused_time && delays.count > 0 &&
         !ArePausesSevere(*window_.paused_time, window_.time_between_pauses) &&
         std::ranges::none_of(window_.standbys, [&](const StandbySamples& samples) {
           return samples.round_trips.SubtractFromMean(delays.total / delays.count).HasSlowMean();
         });
}

std::optional<HandoverRequest> PrimaryPlacement::CheckDegradation(Duration now,
                                                                  const Observation& observation) {
  const bool is_busy = window_.written_size >= kBusyWrittenSize ||
                       IsSaturatedByProcess(observation.host_load) ||
                       (observation.cpu_time - window_.start_cpu_time) * 100 >=
                           (now - window_.start_time) * kBusyCpuPercent;
  const auto is_degraded = [&](WindowHistory& history, bool is_slow) {
    return RecordWindow(history, is_slow && !is_busy) >= kDegradedWindowCount;
  };
  const bool has_slow_disk = is_degraded(
      slow_flushes_, std::ranges::all_of(window_.standbys, [&](const StandbySamples& samples) {
        return window_.own_flushes.IsMuchSlowerThan(samples.flushes);
      }));
  const bool is_network_busy = window_.large_message_size >= kBusyLargeMessageSize;
  const bool has_degraded_standby = UpdateDegradedStandbys();
  const Duration scheduling_delay = EstimateSchedulingDelay(observation.host_load);
  // The few probes of a window can miss its pauses.
  const Samples& standby_link = window_.standby_round_trips;
  const bool is_paused_alone = window_.paused_time >= kMinSeverePausedTime &&
                               ArePausesSevere(*window_.paused_time, window_.time_between_pauses) &&
                               scheduling_delay == Duration::zero() && standby_link.count > 0 &&
                               standby_link.max < kMinExcessLatency;
  const bool is_window_slow = (UpdateSlowLinks(scheduling_delay) || is_paused_alone) &&
                              !is_network_busy && !has_degraded_standby && !is_busy;
  if ((is_window_slow || window_.probe_delays.max >= kMinSuspectProbeDelay) && IsPlacedByManager())
    pause_measurement_end_time_ = now + kPauseMeasurementDuration;
  const bool is_mild = is_window_slow && IsSlowOnlyByMildPauses();
  const bool has_lasting_pauses = RecordWindow(mild_pauses_, is_mild) >= kLastingPauseWindowCount;
  const bool has_slow_links = is_degraded(slow_network_, is_window_slow && !is_mild) &&
                              slow_links_[0].any() && slow_links_[1].any();
  // The manager compares the hosts' loads itself, over a longer time.
  const bool is_starved = !IsPlacedByManager() && !is_busy && !is_network_busy &&
                          IsStalledByOtherWork(observation.host_load);
  if (has_slow_disk) return HandoverRequest{HandoverCause::kSlowDisk};
  if (has_slow_links || is_starved) return HandoverRequest{HandoverCause::kSlowNetwork};
  if (has_lasting_pauses) return HandoverRequest{HandoverCause::kLastingPauses};
  if (now - term_start_time_ >= kStableTermDuration) state_.degraded_predecessor_count = 0;
  return std::nullopt;
}

std::optional<HandoverRequest> PrimaryPlacement::CheckCpuSteal(const Observation& observation) {
  if (!options_.leaves_stolen_cpu) return std::nullopt;
  std::optional<size_t> best_standby;
  for (size_t standby = 0; standby < window_.standbys.size(); ++standby) {
    const StandbySamples& samples = window_.standbys[standby];
    const int percent = samples.host_load ? samples.host_load->stolen_percent : 100;
    const bool is_better =
        HasMuchMoreSteal(observation.host_load.stolen_percent, percent) &&
        !samples.round_trips.IsMuchSlowerThan(window_.standbys[1 - standby].round_trips) &&
        !samples.flushes.IsMuchSlowerThan(window_.own_flushes);
    if (RecordWindow(standbys_with_less_steal_[standby], is_better) < kDegradedWindowCount ||
        !is_better)
      continue;
    if (!best_standby || percent < window_.standbys[*best_standby].host_load->stolen_percent)
      best_standby = standby;
  }
  if (!best_standby) return std::nullopt;
  return HandoverRequest{HandoverCause::kCpuSteal, GetMemberIndex(*best_standby)};
}

std::optional<HandoverRequest> PrimaryPlacement::CheckReturn(Duration now,
                                                             const Observation& observation) {
  const StandbySamples& preferred = window_.standbys[GetPreferredStandby()];
  const StandbySamples& other = window_.standbys[1 - GetPreferredStandby()];
  const bool is_slow = !observation.is_preferred_member_current ||
                       preferred.round_trips.IsMuchSlowerThan(other.round_trips) ||
                       preferred.flushes.IsMuchSlowerThan(window_.own_flushes);
  if (RecordWindow(slow_preferred_member_, is_slow) >= kUnhealthyWindowCount ||
      !observation.is_preferred_member_recovered) {
    preferred_member_healthy_time_ = std::max(preferred_member_healthy_time_, now);
  }
  // Steal recurs in bursts that are minutes apart, and hardly slows a standby's replies.
  const int stolen_percent = preferred.host_load.value_or(HostLoad()).stolen_percent;
  const bool is_starved = stolen_percent >= kStarvedStolenPercent &&
                          HasMuchMoreSteal(stolen_percent, observation.host_load.stolen_percent);
  if (RecordWindow(starved_preferred_member_, is_starved) >= kUnhealthyWindowCount)
    preferred_member_healthy_time_ = now + kStableTermDuration;
  const Duration delay = ComputeBackoff(kMinReturnDelay, failed_return_count_) + return_jitter_;
  if (is_slow || now - preferred_member_healthy_time_ < delay) return std::nullopt;
  return HandoverRequest{HandoverCause::kPreferredMember, options_.preferred_member};
}

}  // namespace snapshard::replication
