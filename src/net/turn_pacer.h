#pragma once

// Private to src/net.

#include <cstddef>
#include <cstdint>

#include "runtime/event_loop.h"

namespace snapshard {

// Chooses the minimum time between the starts of two turns of a loop. A busy loop with many active
// sockets needs less CPU time in fewer and larger turns, and nobody has to wake it between them.
// With few sockets, or spare time, the delay would only add latency (journal/waiting-policy.md).
class TurnPacer {
 public:
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(20);
  static constexpr size_t kMinActiveSocketCount = 48;
  static constexpr Duration kMaxInterval = std::chrono::microseconds(600);

  // `last_window_number` belongs to the socket, and is initially 0.
  void RecordSocketEvent(uint64_t& last_window_number);
  // The current turn has input from a loop whose GetOwnInterval() is `interval`. That loop would
  // not read an immediate reply. Accepts any value.
  void RecordPeerInterval(Duration interval);
  // Returns the earliest start of the next turn.
  TimePoint EndTurn(TimePoint start_time, TimePoint end_time);

  // The interval that the load of the last window calls for, without those of peers.
  Duration GetOwnInterval() const { return own_interval_; }

 private:
  void EndWindow(TimePoint end_time);

  Duration own_interval_{};
  Duration peer_interval_{};  // The highest of the current turn.
  uint64_t window_number_ = 1;
  TimePoint window_start_time_;
  Duration busy_time_{};
  size_t active_socket_count_ = 0;
};

}  // namespace snapshard
