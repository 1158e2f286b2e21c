#pragma once

#include <memory>

#include "runtime/event_loop.h"

namespace snapshard::coordinator {

// Spreads pipelined requests evenly over their round trip. Without it, a window is used up in
// consecutive turns, and later callers wait for a whole round trip although the packets were spent.
class RequestPacer {
 public:
  // `handle_ready` is called when a request that Admit() has refused is due.
  RequestPacer(EventLoop& loop, int request_count_per_round_trip, Duration min_interval,
               Function<void()> handle_ready);

  // Returns whether a request may be sent now, and if so records that it is.
  bool Admit(bool has_outstanding_request);
  void RecordReply(TimePoint send_time);
  // The moving average of the time from a request to its reply.
  Duration GetLatency() const { return latency_; }

 private:
  EventLoop& loop_;
  const int request_count_per_round_trip_;
  const Duration min_interval_;
  std::unique_ptr<Timer> timer_;
  Duration latency_{};
  TimePoint last_send_time_;
};

}  // namespace snapshard::coordinator
