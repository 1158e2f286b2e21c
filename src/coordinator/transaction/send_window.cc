#include "coordinator/transaction/send_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace snapshard::coordinator {
namespace {

// A small cluster thus tolerates delays that no queue has caused, such as waits for a CPU.
constexpr uint32_t kMinSizeOfAllGroups = 256;
constexpr uint32_t kMinSize = 4;

}  // namespace

SendWindow::SendWindow(const SendWindowOptions& options, GroupId group_count)
    : min_size_(options.min_size.value_or(std::max(kMinSize, kMinSizeOfAllGroups / group_count))),
      target_queue_delay_(options.target_queue_delay) {}

void SendWindow::Reset(Duration round_trip_time) {
  min_round_trip_time_ = round_trip_time;
  acknowledged_id_ = sent_id_;
  recent_count_ = 0;
}

void SendWindow::RecordRequest(TimePoint now, data_protocol::RequestId request_id) {
  sent_id_ = request_id;
  if (timed_id_ > acknowledged_id_) return;
  timed_id_ = request_id;
  timed_send_time_ = now;
}

std::optional<Duration> SendWindow::RecordReply(TimePoint now,
                                                data_protocol::RequestId request_id) {
  if (request_id <= acknowledged_id_ || request_id > sent_id_) return std::nullopt;
  const data_protocol::RequestId previous_id = std::exchange(acknowledged_id_, request_id);
  recent_count_ = GetRecentCount(now) + static_cast<double>(request_id - previous_id);
  acknowledgement_time_ = now;
  if (timed_id_ <= previous_id || timed_id_ > request_id) return std::nullopt;
  min_round_trip_time_ = std::min(min_round_trip_time_, now - timed_send_time_);
  return now - timed_send_time_;
}

bool SendWindow::IsFull(TimePoint now) const {
  const uint64_t outstanding_count = sent_id_ - acknowledged_id_;
  return outstanding_count >= min_size_ &&
         static_cast<double>(outstanding_count - min_size_ + 1) > GetRecentCount(now);
}

double SendWindow::GetRecentCount(TimePoint now) const {
  const std::chrono::duration<double> period = 2 * min_round_trip_time_ + target_queue_delay_;
  return recent_count_ * std::exp((acknowledgement_time_ - now) / period);
}

}  // namespace snapshard::coordinator
