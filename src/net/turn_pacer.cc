#include "net/turn_pacer.h"

#include <algorithm>
#include <utility>

namespace snapshard {
namespace {

// The interval rises linearly from zero to its maximum between these shares of time in turns.
constexpr double kMinUtilization = 0.5;
constexpr double kMaxUtilization = 0.75;
// A shorter sleep costs as much as the wake-up that it can save.
constexpr Duration kMinSleepDuration = std::chrono::microseconds(50);

}  // namespace

void TurnPacer::RecordSocketEvent(uint64_t& last_window_number) {
  if (std::exchange(last_window_number, window_number_) != window_number_) ++active_socket_count_;
}

void TurnPacer::RecordPeerInterval(Duration interval) {
  peer_interval_ = std::clamp(interval, peer_interval_, kMaxInterval);
}

TimePoint TurnPacer::EndTurn(TimePoint start_time, TimePoint end_time) {
  busy_time_ += end_time - start_time;
  if (end_time - window_start_time_ >= kWindowDuration) EndWindow(end_time);
  // At half of a peer's interval, most replies still arrive before the peer's next turn.
  const TimePoint next_start_time =
      start_time + std::max(own_interval_, std::exchange(peer_interval_, {}) / 2);
  return next_start_time - end_time < kMinSleepDuration ? end_time : next_start_time;
}

void TurnPacer::EndWindow(TimePoint end_time) {
  const double utilization = 1.0 * busy_time_ / (end_time - window_start_time_);
  const double fraction = (utilization - kMinUtilization) / (kMaxUtilization - kMinUtilization);
  own_interval_ = active_socket_count_ < kMinActiveSocketCount
                      ? Duration::zero()
                      : std::chrono::round<Duration>(std::clamp(fraction, 0.0, 1.0) * kMaxInterval);
  ++window_number_;
  window_start_time_ = end_time;
  busy_time_ = {};
  active_socket_count_ = 0;
}

}  // namespace snapshard
