#include "runtime/pacing_policy.h"

#include <algorithm>
#include <utility>

namespace snapshard {
namespace {

// The turn interval rises linearly from zero to its maximum between these shares of time in turns.
constexpr double kMinUtilization = 0.5;
constexpr double kMaxUtilization = 0.75;
// A shorter sleep costs as much as the wake-up that it can save.
constexpr Duration kMinSleepDuration = std::chrono::microseconds(50);

// The mean think time spans several transactions, and one long pause does not dominate it.
constexpr int kThinkTimeWeightDivisor = 32;
constexpr Duration kMaxThinkTimeSample = std::chrono::milliseconds(250);
// The grid is off if more than one in this many requests is from a latency-bound client.
constexpr int kLatencyBoundDivisor = 8;

TimePoint GetNextGridTime(TimePoint time, Duration period) {
  return time + period - time.time_since_epoch() % period;
}

void ExtendDeadline(TimePoint& deadline, TimePoint requested_deadline, TimePoint max_deadline) {
  deadline = std::max(deadline, std::min(requested_deadline, max_deadline));
}

void ResetIfPassed(TimePoint& deadline, TimePoint now) {
  if (deadline <= now) deadline = {};
}

}  // namespace

void PacingPolicy::RecordSocketEvent(SocketState& socket) {
  if (std::exchange(socket.window_number, window_number_) != window_number_) ++active_socket_count_;
}

void PacingPolicy::RecordClientRequest(SocketState& socket, Duration think_time) {
  think_time = std::clamp(think_time, Duration::zero(), kMaxThinkTimeSample);
  socket.mean_think_time += (think_time - socket.mean_think_time) / kThinkTimeWeightDivisor;
  ++request_count_;
  if (socket.mean_think_time < kMinThinkTime) ++latency_bound_request_count_;
}

void PacingPolicy::RecordPeerHints(const PacingHints& hints, TimePoint now) {
  RequestPolling(hints.polling_deadline, now);
  peer_turn_interval_ = std::clamp(hints.turn_interval, peer_turn_interval_, kMaxTurnInterval);
  ExtendDeadline(hints_.local_grid_deadline, hints.local_grid_deadline, now + kGridDuration);
  ExtendDeadline(hints_.remote_grid_deadline, hints.remote_grid_deadline, now + kGridDuration);
}

void PacingPolicy::RequestPolling(TimePoint deadline, TimePoint now) {
  ExtendDeadline(hints_.polling_deadline, deadline, now + kMaxPollingDuration);
}

TimePoint PacingPolicy::EndTurn(TimePoint start_time, TimePoint end_time) {
  busy_time_ += end_time - start_time;
  if (end_time - window_start_time_ >= kWindowDuration) EndWindow(end_time);
  if (end_time - client_window_start_time_ >= kClientWindowDuration) EndClientWindow(end_time);
  ResetIfPassed(hints_.polling_deadline, end_time);
  ResetIfPassed(hints_.local_grid_deadline, end_time);
  ResetIfPassed(hints_.remote_grid_deadline, end_time);

  // At half of a peer's interval, most replies still arrive before the peer's next turn.
  TimePoint next_start_time =
      start_time + std::max(hints_.turn_interval, std::exchange(peer_turn_interval_, {}) / 2);
  if (are_turns_on_grid_ && hints_.polling_deadline <= end_time)
    next_start_time = GetNextGridTime(start_time, kTurnGridPeriod);
  return next_start_time - end_time < kMinSleepDuration ? end_time : next_start_time;
}

void PacingPolicy::EndWindow(TimePoint end_time) {
  const double utilization = 1.0 * busy_time_ / (end_time - window_start_time_);
  const double fraction = (utilization - kMinUtilization) / (kMaxUtilization - kMinUtilization);
  hints_.turn_interval =
      active_socket_count_ < kMinActiveSocketCount
          ? Duration::zero()
          : std::chrono::round<Duration>(std::clamp(fraction, 0.0, 1.0) * kMaxTurnInterval);
  ++window_number_;
  window_start_time_ = end_time;
  busy_time_ = {};
  active_socket_count_ = 0;
}

void PacingPolicy::EndClientWindow(TimePoint end_time) {
  // With less than one request per period, the grid would hardly merge any turns.
  are_turns_on_grid_ = request_count_ * kTurnGridPeriod >= end_time - client_window_start_time_ &&
                       latency_bound_request_count_ * kLatencyBoundDivisor <= request_count_;
  if (are_turns_on_grid_) hints_.local_grid_deadline = end_time + kGridDuration;
  client_window_start_time_ = end_time;
  request_count_ = latency_bound_request_count_ = 0;
}

bool PacingPolicy::ShouldPoll(TimePoint now) {
  if (now >= hints_.polling_deadline) return false;
  if (polling_core_count_ > 0 && now >= next_load_check_time_) {
    next_load_check_time_ = now + kLoadCheckInterval;
    // The count includes the other loops that poll.
    has_spare_cores_ = count_runnable_threads_() <= polling_core_count_ * 3 / 4;
  }
  return has_spare_cores_;
}

Duration PacingPolicy::GetBatchDelay(TimePoint now) const {
  if (now >= std::max(hints_.local_grid_deadline, hints_.remote_grid_deadline)) return {};
  // A batch that starts slightly early counts for the grid time that follows it.
  return GetNextGridTime(now + kTurnGridPeriod, kBatchGridPeriod) - now;
}

}  // namespace snapshard
