#pragma once

#include <cstddef>
#include <deque>
#include <memory>

#include "common/functional.h"
#include "runtime/event_loop.h"

namespace snapshard::replication {

// Limits what a primary reads from its disk for standbys that are far behind, so that their
// catch-up leaves the network and the CPU to the transactions. There is no limit while the group
// commits nothing, which is also so when it needs that standby for a majority.
class CatchUpPacer {
 public:
  // The limit is `bytes_per_second`, plus a multiple of the committed bytes, so that a standby
  // gains on any load. 0 means no limit.
  CatchUpPacer(EventLoop& loop, size_t bytes_per_second);

  void RecordCommit(TimePoint now, size_t size);
  void SetSuspended(bool is_suspended) { is_suspended_ = is_suspended; }

  // Calls `read` at once, or after the bytes of the earlier reads have had their time. No other
  // callback runs inside this call.
  void ScheduleRead(Function<void()> read);
  void RecordRead(size_t size);

 private:
  Duration ComputeTransferTime(size_t size) const;
  void RunDueReads();

  EventLoop& loop_;
  const size_t bytes_per_second_;
  bool is_suspended_ = false;
  TimePoint commit_time_;
  TimePoint next_read_time_;
  Duration unused_credit_{};
  std::deque<Function<void()>> reads_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace snapshard::replication
