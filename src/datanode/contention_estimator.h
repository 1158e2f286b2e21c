#pragma once

#include <array>
#include <string_view>

#include "runtime/event_loop.h"
#include "txn/data_protocol.h"

namespace snapshard::datanode {

// Estimates how many requests per second compete for each row, in constant space. A wrong estimate
// costs only time.
class ContentionEstimator {
 public:
  using Level = data_protocol::ContentionLevel;

  // From 32 requests per second, a row counts as contended even while it is unlocked.
  static constexpr Level kMinHotLevel = 6;

  explicit ContentionEstimator(EventLoop& loop) : loop_(loop) {}

  // Counts a request, and returns the row's level, which is at least 1.
  Level RecordRequest(std::string_view key);
  bool IsHot(std::string_view key) const;

 private:
  struct Entry {
    uint64_t key_hash = 0;
    double rate = 0;  // It decays with a time constant of one second.
    TimePoint update_time;
  };

  double GetCurrentRate(const Entry& entry) const;

  EventLoop& loop_;
  std::array<Entry, 2048> entries_;
};

}  // namespace snapshard::datanode
