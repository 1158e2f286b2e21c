#pragma once

#include <algorithm>
#include <utility>

#include "storage/monitored_worker.h"

namespace snapshard::datanode {

// The threads on which requests read the store. They outlive each Primary, so that a demotion does
// not wait for a hung read.
struct ReadWorkers {
  static constexpr int kReadThreadCount = 4;

  ReadWorkers(EventLoop& loop, int scan_thread_count)
      : read_worker(loop, {"read", kReadThreadCount}),
        scan_worker(loop, {"scan", scan_thread_count, /*is_low_priority=*/true}),
        move_worker(loop, {"move"}) {}

  // These are as in MonitoredWorker, for all workers.
  Duration GetSlowReadTime() const {
    return std::max({read_worker.GetSlowReadTime(), scan_worker.GetSlowReadTime(),
                     move_worker.GetSlowReadTime()});
  }
  // As MonitoredWorker::GetStallTime(), for the scans of requests and of a resize.
  Duration GetScanStallTime() const {
    return std::max(scan_worker.GetStallTime(), move_worker.GetStallTime());
  }
  void CallAfterSubmittedJobs(Function<void()> callback) {
    read_worker.CallAfterSubmittedJobs([this, callback = std::move(callback)]() mutable {
      scan_worker.CallAfterSubmittedJobs([this, callback = std::move(callback)]() mutable {
        move_worker.CallAfterSubmittedJobs(std::move(callback));
      });
    });
  }

  MonitoredWorker read_worker;
  MonitoredWorker scan_worker;
  MonitoredWorker
      move_worker;  // For the scans of a resize, which have a rate limit instead of a low priority.
};

}  // namespace snapshard::datanode
