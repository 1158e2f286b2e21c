#include "replication/catch_up_pacer.h"

#include <algorithm>
#include <utility>

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBytesPerCommittedByte = 4;
// A group without a commit for this long is idle.
constexpr Duration kIdleTime = 200ms;
// A wait can end early, since commits shorten it.
constexpr Duration kMaxTimerDelay = 20ms;

}  // namespace

CatchUpPacer::CatchUpPacer(EventLoop& loop, size_t bytes_per_second)
    : loop_(loop),
      bytes_per_second_(bytes_per_second),
      timer_(loop.CreateTimer([this] { RunDueReads(); })) {}

void CatchUpPacer::RecordCommit(TimePoint now, size_t size) {
  commit_time_ = now;
  // Unused credit does not add up, but that of one large entry pays for several reads.
  const Duration credit = ComputeTransferTime(kBytesPerCommittedByte * size);
  const Duration used_credit = std::clamp(next_read_time_ - now, Duration::zero(), credit);
  next_read_time_ -= used_credit;
  unused_credit_ = std::max(unused_credit_, credit - used_credit);
}

void CatchUpPacer::ScheduleRead(Function<void()> read) {
  reads_.push_back(std::move(read));
  if (reads_.size() == 1) RunDueReads();
}

void CatchUpPacer::RecordRead(size_t size) {
  const Duration time = ComputeTransferTime(size);
  const Duration used_credit = std::min(unused_credit_, time);
  unused_credit_ -= used_credit;
  next_read_time_ = std::max(next_read_time_, loop_.GetTime()) + time - used_credit;
}

Duration CatchUpPacer::ComputeTransferTime(size_t size) const {
  if (bytes_per_second_ == 0) return Duration::zero();
  return Duration(1s) * size / bytes_per_second_;
}

void CatchUpPacer::RunDueReads() {
  while (!reads_.empty()) {
    const TimePoint now = loop_.GetTime();
    if (is_suspended_ || now - commit_time_ >= kIdleTime) next_read_time_ = now;
    if (now < next_read_time_)
      return timer_->Start(std::min(next_read_time_ - now, kMaxTimerDelay));
    Function<void()> read = std::move(reads_.front());
    reads_.pop_front();
    read();
  }
}

}  // namespace snapshard::replication
