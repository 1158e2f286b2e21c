#pragma once

#include <string_view>

#include "common/status.h"
#include "runtime/event_loop.h"

namespace snapshard::archive {

// Counts the failures of a repeated activity, and logs at most one per minute.
class FailureReporter {
 public:
  explicit FailureReporter(std::string_view activity) : activity_(activity) {}

  void RecordResult(const Status& status, TimePoint now);

 private:
  std::string_view activity_;
  TimePoint next_log_time_ = TimePoint::min();
};

// Counts and logs `defect`, after which a restore needs a new base backup.
void ReportGap(const Error& defect);

}  // namespace snapshard::archive
