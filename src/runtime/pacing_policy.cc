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

// A report that repeats without a pause sends fewer requests in a client window.
constexpr int64_t kMinLatencyBoundRequestCount = 8;
// Slow transactions veto the grid if they are at least this many, and one in kSlowDivisor.
constexpr int64_t kMinSlowTransactionCount = 3;
constexpr int64_t kSlowDivisor = 64;

TimePoint GetNextGridTime(TimePoint time, Duration period) {
  return time + period - time.time_since_epoch() % period;
}

void ExtendDeadline(TimePoint& deadline, TimePoint requested_deadline, TimePoint max_deadline) {
  deadline = std::max(deadline, std::min(requested_deadline, max_deadline));
}

void ExtendDeadlines(GridDeadlines& deadlines, const GridDeadlines& requested_deadlines,
                     TimePoint max_deadline) {
  ExtendDeadline(deadlines.request, requested_deadlines.request, max_deadline);
  ExtendDeadline(deadlines.veto, requested_deadlines.veto, max_deadline);
}

}  // namespace

void PacingPolicy::RecordSocketEvent(SocketState& socket) {
  if (std::exchange(socket.window_number, window_number_) != window_number_) ++active_socket_count_;
}

void PacingPolicy::RecordClientRequest(SocketState& socket, TimePoint now) {
  // Input that follows other input without a reply between them has no think time.
  const Duration think_time = now - std::exchange(socket.reply_time, std::nullopt).value_or(now);
  if (think_time >= kMinPauseDuration) {
    ++client_counts_.pause_count;
    socket.unpaused_request_count = 0;
    if (socket.transaction_start_time) *socket.transaction_start_time += think_time;
  }
  if (!socket.transaction_start_time) socket.transaction_start_time = now;
  ++client_counts_.request_count;
  if (++socket.unpaused_request_count > kMaxUnpausedRequestCount)
    ++client_counts_.latency_bound_request_count;
}

void PacingPolicy::RecordTransactionEnd(SocketState& socket, TimePoint now) {
  const TimePoint start_time =
      std::exchange(socket.transaction_start_time, std::nullopt).value_or(now);
  ++client_counts_.transaction_count;
  if (now - start_time > kMaxTransactionLatency) ++client_counts_.slow_transaction_count;
}

void PacingPolicy::RecordPeerHints(const PacingHints& hints, TimePoint now) {
  RequestPolling(hints.polling_deadline, now);
  peer_turn_interval_ = std::clamp(hints.turn_interval, peer_turn_interval_, kMaxTurnInterval);
  ExtendDeadlines(hints_.local_grid, hints.local_grid, now + kGridDuration);
  ExtendDeadlines(hints_.remote_grid, hints.remote_grid, now + kGridDuration);
}

void PacingPolicy::RequestPolling(TimePoint deadline, TimePoint now) {
  ExtendDeadline(hints_.polling_deadline, deadline, now + kMaxPollingDuration);
}

TimePoint PacingPolicy::EndTurn(TimePoint start_time, TimePoint end_time) {
  busy_time_ += end_time - start_time;
  if (end_time - window_start_time_ >= kWindowDuration) EndWindow(end_time);
  if (end_time - client_window_start_time_ >= kClientWindowDuration) EndClientWindow(end_time);
  for (TimePoint* deadline :
       {&hints_.polling_deadline, &hints_.local_grid.request, &hints_.local_grid.veto,
        &hints_.remote_grid.request, &hints_.remote_grid.veto}) {
    if (*deadline <= end_time) *deadline = {};
  }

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
  const ClientCounts counts = std::exchange(client_counts_, {});
  const Duration duration = end_time - std::exchange(client_window_start_time_, end_time);
  const bool is_latency_critical =
      counts.latency_bound_request_count >= kMinLatencyBoundRequestCount ||
      counts.slow_transaction_count >=
          std::max(kMinSlowTransactionCount, counts.transaction_count / kSlowDivisor);
  // With less than one request per period, the grid would hardly merge any turns. Clients that
  // reconnect for each transaction never become latency-bound, so there must also be pauses.
  are_turns_on_grid_ = !is_latency_critical && counts.request_count * kTurnGridPeriod >= duration &&
                       counts.pause_count * kMaxUnpausedRequestCount >= counts.request_count;
  if (is_latency_critical) hints_.local_grid.veto = end_time + kGridDuration;
  if (are_turns_on_grid_) hints_.local_grid.request = end_time + kGridDuration;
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
  if (now >= std::max(hints_.local_grid.request, hints_.remote_grid.request) ||
      now < std::max(hints_.local_grid.veto, hints_.remote_grid.veto)) {
    return {};
  }
  // A batch that starts slightly early counts for the grid time that follows it.
  return GetNextGridTime(now + kTurnGridPeriod, kBatchGridPeriod) - now;
}

}  // namespace snapshard
