#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "runtime/event_loop.h"
#include "txn/data_protocol.h"

namespace snapshard::datanode {

// Estimates how many requests per second compete for each row, in constant space. A wrong estimate
// costs only time.
class ContentionEstimator {
 public:
  using Level = data_protocol::ContentionLevel;

  explicit ContentionEstimator(EventLoop& loop) : loop_(loop) {}

  // Counts a request, and returns the row's level, which is at least 1.
  Level RecordRequest(std::string_view key);
  // Whether the row counts as contended even while it is unlocked.
  bool IsHot(std::string_view key) const;

  // Records that a transaction has failed on the row although its trial succeeded.
  void RecordMisprediction(std::string_view key);
  bool HasRecentMisprediction(std::string_view key) const;

 private:
  struct Entry {
    uint64_t key_hash = 0;
    double rate = 0;  // It decays with a time constant of one second.
    TimePoint update_time;
    std::optional<TimePoint> misprediction_time;
  };

  double GetCurrentRate(const Entry& entry) const;

  EventLoop& loop_;
  std::array<Entry, 2048> entries_;
};

}  // namespace snapshard::datanode
