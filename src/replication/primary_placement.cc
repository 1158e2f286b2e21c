#include "replication/primary_placement.h"

#include <algorithm>
#include <utility>

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

// An idle group is probed about once per window.
constexpr Duration kProbeInterval = 250ms;
constexpr Duration kFrequentProbeInterval = 50ms;
// Of MemberHealth::kWindowCount. Between the two, a member neither loses nor gets the role.
constexpr size_t kDegradedWindowCount = 7;
constexpr size_t kUnhealthyWindowCount = 3;
// Beyond these, a primary's latency comes from its load, which a successor would inherit.
constexpr double kBusyCpuShare = 0.7;
constexpr double kBusyBytesPerSecond = 8 << 20;

// A return has failed if member 0 loses the role again within this time.
constexpr Duration kStableTermDuration = 5min;
// The successor of a degraded primary keeps the role at least this long, and each further one in
// a series four times as long.
constexpr Duration kMinSuccessorTermDuration = 15s;
// A primary that is not degraded for this long shows that the cause has not followed the role.
constexpr Duration kSeriesEndDuration = 25s;
constexpr int kMaxDoublingCount = 6;

Duration ComputeBackoff(Duration initial_delay, int doubling_count) {
  return initial_delay * (1 << std::min(doubling_count, kMaxDoublingCount));
}

}  // namespace

void PrimaryPlacement::RecordPrimary(Duration now, MemberIndex primary_index) {
  const std::optional<MemberIndex> previous_index = std::exchange(primary_index_, primary_index);
  if (!previous_index || previous_index == primary_index) return;
  if (primary_index == 0) return_time_ = now;
  if (previous_index != 0) return;
  const bool has_failed = return_time_ && now - *return_time_ < kStableTermDuration;
  failed_return_count_ = has_failed ? failed_return_count_ + 1 : 0;
}

void PrimaryPlacement::StartTerm(Duration now, HandoverState state, Duration cpu_time,
                                 uint64_t random_number) {
  RecordPrimary(now, member_index_);
  state_ = state;
  term_start_time_ = degraded_time_ = first_member_healthy_time_ = now;
  window_ = {.start_time = now, .start_cpu_time = cpu_time};
  health_ = {};
  needs_frequent_probes_ = false;
  first_member_lags_ = {};
  return_jitter_ = Duration(random_number % kMaxReturnJitter.count());
}

void PrimaryPlacement::RecordOwnFlush(Duration duration, size_t size) {
  health_.RecordMemberSample(Signal::kFlushTime, member_index_, duration / 1us);
  window_.written_size += size;
}

Duration PrimaryPlacement::GetProbeInterval() const {
  return needs_frequent_probes_ ? kFrequentProbeInterval : kProbeInterval;
}

bool PrimaryPlacement::IsDegraded(MemberIndex member_index) const {
  return options_.leaves_degraded_member &&
         health_.CountSlowWindows(member_index) >= kDegradedWindowCount;
}

bool PrimaryPlacement::IsReturnPending() const {
  return options_.returns_to_first_member && member_index_ != 0 && !state_.is_pinned;
}

bool PrimaryPlacement::IsBusy(Duration now, const Observation& observation) const {
  const std::chrono::duration<double> duration = now - window_.start_time;
  return window_.written_size >= kBusyBytesPerSecond * duration.count() ||
         observation.cpu_time - window_.start_cpu_time >= kBusyCpuShare * duration;
}

std::optional<PrimaryPlacement::Handover> PrimaryPlacement::EndWindow(
    Duration now, const Observation& observation) {
  health_.EndWindow(IsBusy(now, observation) ? std::optional(member_index_) : std::nullopt);
  needs_frequent_probes_ = window_.written_size > 0 || health_.CountSlowWindows(member_index_) > 0;
  window_ = {.start_time = now, .start_cpu_time = observation.cpu_time};

  std::optional<Handover> handover = CheckDegradation(now);
  if (!handover && IsReturnPending()) handover = CheckReturn(now, observation);
  const int count = state_.degraded_predecessor_count;
  const bool must_stay =
      count > 0 &&
      now - term_start_time_ < ComputeBackoff(kMinSuccessorTermDuration, 2 * (count - 1));
  return must_stay ? std::nullopt : handover;
}

std::optional<PrimaryPlacement::Handover> PrimaryPlacement::CheckDegradation(Duration now) {
  if (!IsDegraded(member_index_)) {
    if (now - degraded_time_ >= kSeriesEndDuration) state_.degraded_predecessor_count = 0;
    return std::nullopt;
  }
  degraded_time_ = now;
  const int count = std::min(state_.degraded_predecessor_count + 1, kMaxDoublingCount);
  return Handover{.state = {.degraded_predecessor_count = static_cast<uint8_t>(count)},
                  .reason = health_.GetReason(member_index_)};
}

std::optional<PrimaryPlacement::Handover> PrimaryPlacement::CheckReturn(
    Duration now, const Observation& observation) {
  (first_member_lags_ <<= 1).set(0, !observation.is_first_member_current);
  if (std::max(first_member_lags_.count(), health_.CountSlowWindows(0)) >= kUnhealthyWindowCount ||
      !observation.is_first_member_recovered) {
    first_member_healthy_time_ = now;
  }
  const Duration delay = ComputeBackoff(kMinReturnDelay, failed_return_count_) + return_jitter_;
  if (!observation.is_first_member_current || now - first_member_healthy_time_ < delay)
    return std::nullopt;
  return Handover{.target = 0, .state = state_, .reason = "member 0 is healthy again"};
}

}  // namespace snapshard::replication
