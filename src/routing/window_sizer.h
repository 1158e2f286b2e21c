#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>

#include "routing/sliding_window.h"
#include "runtime/event_loop.h"

namespace snapshard::routing {

// Chooses the size of a channel's window, so that it waits only briefly in a slow network's queues.
class WindowSizer {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(100);

  // These two time one segment after another, from its sending to its acknowledgement.
  void RecordOutput(const SlidingWindow& window, const EventLoop& loop) {
    if (sample_ || window.GetSentSize() == window.GetAcknowledgedSize()) return;
    sample_ = {window.GetSentSize(), loop.GetTime()};
  }
  void RecordInput(const SlidingWindow& window, const EventLoop& loop) {
    if (!sample_ || window.GetAcknowledgedSize() < sample_->sent_size) return;
    min_round_trips_[0] = std::min(min_round_trips_[0], loop.GetTime() - sample_->send_time);
    sample_.reset();
    // A window can grow only if the history covers two round trips.
    history_index_ = std::min<size_t>(1 + 2 * std::ranges::min(min_round_trips_) / kTickInterval,
                                      sent_sizes_.size() - 1);
  }

  void Tick(const SlidingWindow& window) {
    if (++tick_count_ % kTicksPerSecond == 0)
      min_round_trips_ = {Duration::max(), min_round_trips_[0]};
    std::shift_right(sent_sizes_.begin(), sent_sizes_.end(), 1);
    sent_sizes_.front() = window.GetSentSize();
    const bool is_congested =
        window.HasUnsentBytes() && window.GetAcknowledgedSize() < sent_sizes_[history_index_];
    remaining_congested_tick_count_ =
        is_congested ? kCongestedTickCount : std::max(remaining_congested_tick_count_ - 1, 0);
  }

  // Only the bytes that were both sent and acknowledged within the history add to the base size. A
  // late acknowledgement of a whole window is no evidence of a high rate.
  uint64_t GetSize(const SlidingWindow& window) const {
    const uint64_t base_size =
        remaining_congested_tick_count_ > 0 ? kCongestedBaseSize : SlidingWindow::kMinWindowSize;
    const uint64_t acknowledged_size = window.GetAcknowledgedSize();
    return base_size + acknowledged_size - std::min(acknowledged_size, sent_sizes_[history_index_]);
  }

 private:
  struct Sample {
    uint64_t sent_size;
    TimePoint send_time;
  };

  static constexpr int kTicksPerSecond = std::chrono::seconds(1) / kTickInterval;
  // The normal base sizes of many channels together can overflow a queue.
  static constexpr size_t kCongestedBaseSize = size_t{1} << 10;
  static constexpr int kCongestedTickCount = 10 * kTicksPerSecond;

  std::array<uint64_t, 24> sent_sizes_{};  // At the last ticks, the latest first.
  std::optional<Sample> sample_;
  // Of the current and the previous second.
  std::array<Duration, 2> min_round_trips_{Duration::max(), Duration::max()};
  uint64_t tick_count_ = 0;
  size_t history_index_ = 1;
  int remaining_congested_tick_count_ = 0;
};

}  // namespace snapshard::routing
