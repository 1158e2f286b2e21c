#pragma once

#include <cstdint>
#include <memory>

#include "runtime/event_loop.h"

namespace snapshard {

// Makes a loop busy-poll while its only active client sends statements back to back, as a script or
// a batch job does. That spares the client most wake-ups of the loop. It stops with a second such
// client in the process, and when other work needs the core (journal/coordinator-cpu.md). The loop
// also asks the members of its host to poll (journal/waiting-policy.md).
class SerialClientDetector {
 public:
  SerialClientDetector(EventLoop& loop, bool is_enabled);

  // Is called when a session starts to wait for its client, and when that wait ends.
  void RecordActivity(int32_t process_id);

 private:
  void ContinuePolling();

  EventLoop& loop_;
  std::unique_ptr<Timer> timer_;  // The loop does not sleep while it is due.
  TimePoint last_activity_time_;
  TimePoint pause_end_time_;
  uint64_t consecutive_count_ = 0;
  int32_t last_process_id_ = 0;
  bool is_enabled_;
};

}  // namespace snapshard
