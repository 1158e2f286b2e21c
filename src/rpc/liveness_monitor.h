#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "runtime/event_loop.h"

namespace snapshard {

// Decides when one end of a link pings its peer, and when it gives up. An end that waits for its
// peer pings after one whole interval without input. The idle links of an event loop share a fixed
// rate of pings, so their cost does not grow with their number.
class LivenessMonitor {
 public:
  enum class Action : uint8_t { kNone, kPing, kClose };

  static constexpr Duration kInterval = std::chrono::milliseconds(500);
  // Whole intervals without input after which a waiting end closes the link.
  static constexpr int kSilentIntervalLimit = 4;

  explicit LivenessMonitor(bool is_connector = false) : is_connector_(is_connector) {}

  void RecordInput() {
    silent_interval_count_ = 0;
    intervals_since_ping_ = 0;
    has_unanswered_output_ = false;
  }
  void RecordMessageOutput() { has_unanswered_output_ = true; }
  bool HasUnansweredOutput() const { return has_unanswered_output_; }
  bool IsPingOutstanding() const { return intervals_since_ping_ > 0; }

  // `link_count` counts the links of the same network.
  Action EndInterval(bool is_waiting, size_t link_count) {
    ++silent_interval_count_;
    if (IsPingOutstanding()) {
      return ++intervals_since_ping_ < kSilentIntervalLimit ? Action::kNone : Action::kClose;
    }
    const size_t idle_limit =
        is_connector_ ? link_count / kIdlePingCountPerInterval : kAcceptorIdleIntervalLimit;
    if (silent_interval_count_ < std::max<size_t>(is_waiting ? 0 : idle_limit, 2))
      return Action::kNone;
    intervals_since_ping_ = 1;
    return Action::kPing;
  }

 private:
  static constexpr size_t kIdlePingCountPerInterval = 16;
  // Above the connector's limit at 4,096 groups, because only the connector can repair a route.
  static constexpr size_t kAcceptorIdleIntervalLimit = 600;

  bool is_connector_;
  bool has_unanswered_output_ = false;
  size_t silent_interval_count_ = 0;
  int intervals_since_ping_ = 0;  // Including the one in which it was sent.
};

}  // namespace snapshard
