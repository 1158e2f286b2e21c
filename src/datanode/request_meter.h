#pragma once

#include <cstdint>

#include "common/placement_report.h"
#include "runtime/event_loop.h"

namespace snapshard::datanode {

// Counts the fragments that a primary starts, for its metrics and for the manager's placement.
class RequestMeter {
 public:
  explicit RequestMeter(TimePoint now) : start_time_(now) {}

  void RecordRequest(bool acquires_locks);
  // Sets the rates of `report` to those since the previous call.
  void CompleteReport(TimePoint now, PlacementReport& report);

 private:
  TimePoint start_time_;
  uint64_t request_count_ = 0;
  uint64_t locking_request_count_ = 0;
};

}  // namespace snapshard::datanode
