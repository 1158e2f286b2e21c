#include "coordinator/session/host/serial_client_detector.h"

#include <atomic>
#include <thread>
#include <utility>

namespace snapshard {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxActivityInterval = 10ms;
// Under any load, a statement that does not wait starts and ends without another in between.
constexpr uint64_t kIgnoredCount = 2;
constexpr uint64_t kMinConsecutiveCount = 32;
// Covers a commit on one machine.
constexpr Duration kPollDuration = 2ms;
// A thread that has yielded waits for the other's time slice, where a sleeping one would preempt
// it.
constexpr Duration kMaxYieldDuration = 1ms;
constexpr Duration kPauseDuration = 1s;

// Shared by all loops. A loop with several active clients seldom gets as far as writing it.
std::atomic<int32_t> last_serial_process_id;

}  // namespace

SerialClientDetector::SerialClientDetector(EventLoop& loop, bool is_enabled)
    : loop_(loop),
      timer_(loop.CreateTimer([this] { ContinuePolling(); })),
      is_enabled_(is_enabled) {}

void SerialClientDetector::RecordActivity(int32_t process_id) {
  if (!is_enabled_ || std::exchange(last_process_id_, process_id) != process_id) {
    consecutive_count_ = 0;
    return;
  }
  if (++consecutive_count_ <= kIgnoredCount) return;
  const TimePoint now = loop_.GetTime();
  const bool is_late = now - std::exchange(last_activity_time_, now) > kMaxActivityInterval;
  if (last_serial_process_id.exchange(process_id, std::memory_order_relaxed) != process_id ||
      is_late) {
    consecutive_count_ = kIgnoredCount;
  }
  if (consecutive_count_ < kMinConsecutiveCount || now < pause_end_time_) return;
  timer_->Start({});
  loop_.RequestPeerPolling(now + kPollDuration);
}

void SerialClientDetector::ContinuePolling() {
  const TimePoint start_time = loop_.GetTime();
  if (consecutive_count_ < kMinConsecutiveCount || start_time - last_activity_time_ > kPollDuration)
    return;
  // The kernel may have queued a thread that this one woke on this core.
  std::this_thread::yield();
  const TimePoint now = loop_.GetTime();
  if (now - start_time > kMaxYieldDuration) {
    pause_end_time_ = now + kPauseDuration;
  } else {
    timer_->Start({});
  }
}

}  // namespace snapshard
