#include "archive/failure_reporter.h"

#include "common/logging.h"
#include "common/metrics.h"

namespace snapshard::archive {
namespace {

Counter failure_counter(
    "archive_failures_total",
    "Failed attempts to archive the log, to write a base backup or to remove expired objects.");
Counter gap_counter("archive_gaps_total",
                    "Ranges of entries and parts of base backups that the archive lacks.");

}  // namespace

void FailureReporter::RecordResult(const Status& status, TimePoint now) {
  if (status.IsOk()) return;
  failure_counter.Increment();
  if (now < next_log_time_) return;
  next_log_time_ = now + std::chrono::minutes(1);
  LogWarning("cannot {}: {}", activity_, status.ToString());
}

void ReportGap(const Error& defect) {
  gap_counter.Increment();
  LogError("{}; a new base backup follows", defect.message);
}

}  // namespace snapshard::archive
