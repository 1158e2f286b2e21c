#include "coordinator/transaction/request_pacer.h"

#include <algorithm>

namespace snapshard::coordinator {
namespace {

// A reply that has waited for a failover says nothing about the round trip.
constexpr Duration kMaxLatencySample = std::chrono::milliseconds(60);
constexpr int kAveragedSampleCount = 8;

}  // namespace

RequestPacer::RequestPacer(EventLoop& loop, int request_count_per_round_trip, Duration min_interval,
                           Function<void()> handle_ready)
    : loop_(loop),
      request_count_per_round_trip_(request_count_per_round_trip),
      min_interval_(min_interval),
      timer_(loop.CreateTimer(std::move(handle_ready))) {}

bool RequestPacer::Admit(bool has_outstanding_request) {
  const TimePoint now = loop_.GetTime();
  const TimePoint due_time =
      last_send_time_ + std::max(latency_ / request_count_per_round_trip_, min_interval_);
  if (has_outstanding_request && now < due_time) {
    timer_->Start(due_time - now);
    return false;
  }
  timer_->Cancel();
  last_send_time_ = now;
  return true;
}

void RequestPacer::RecordReply(TimePoint send_time) {
  const Duration sample = std::min(loop_.GetTime() - send_time, kMaxLatencySample);
  latency_ += (sample - latency_) / kAveragedSampleCount;
}

}  // namespace snapshard::coordinator
