#pragma once

#include <cstdint>
#include <optional>

#include "runtime/event_loop.h"
#include "txn/data_protocol.h"

namespace snapshard::coordinator {

struct SendWindowOptions {
  // The size of an idle link's window. Without one, the groups share a fixed number of requests.
  std::optional<uint32_t> min_size;
  Duration target_queue_delay = std::chrono::milliseconds(20);
};

// Limits the requests of one link that its primary may not have started yet, so that they wait
// there for about target_queue_delay. A primary starts requests in the order of their IDs, so a
// reply acknowledges all earlier ones, also those that wait for a lock or scan a table. The window
// is its minimum size plus the requests that were acknowledged in the last two round trips and
// target_queue_delay, so it at least doubles per round trip while there is no queue.
class SendWindow {
 public:
  SendWindow(const SendWindowOptions& options, GroupId group_count);

  // A new link has opened, after `round_trip_time`. No request on it is outstanding.
  void Reset(Duration round_trip_time);
  // Requires: `request_id` follows the previous one.
  void RecordRequest(TimePoint now, data_protocol::RequestId request_id);
  // Returns the time from a request to its acknowledgement, for one request per round trip.
  std::optional<Duration> RecordReply(TimePoint now, data_protocol::RequestId request_id);
  bool IsFull(TimePoint now) const;

 private:
  double GetRecentCount(TimePoint now) const;

  const uint32_t min_size_;
  const Duration target_queue_delay_;
  Duration min_round_trip_time_{};
  data_protocol::RequestId sent_id_ = 0;
  data_protocol::RequestId acknowledged_id_ = 0;
  double recent_count_ = 0;  // Of acknowledged requests. It decays exponentially.
  TimePoint acknowledgement_time_;
  data_protocol::RequestId timed_id_ = 0;
  TimePoint timed_send_time_;
};

}  // namespace snapshard::coordinator
