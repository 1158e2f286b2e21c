#pragma once

#include <algorithm>
#include <functional>

#include "runtime/event_loop.h"

namespace snapshard::replication {

// Spaces the batches of a primary whose log is never idle. A batch costs three flushes and about 16
// wake-ups whatever its size, so back-to-back batches saturate a shared disk at any load.
//
// The interval grows additively while each commit finds entries waiting, and shrinks
// multiplicatively when one does not. Clients that wait for their commits thus shrink it before it
// limits them.
class BatchPacer {
 public:
  // The arguments are those of ReplicationOptions.
  BatchPacer(Duration max_interval, std::function<Duration()> get_delay)
      : max_interval_(max_interval), get_delay_(std::move(get_delay)) {}

  // The next batch has an entry for which many clients wait, so it starts without an interval.
  void ExpediteBatch() { is_next_batch_urgent_ = true; }
  void HandleBatchStart();
  // All batches are committed. Further calls have no effect until the next batch has started.
  void HandleCommit(bool has_waiting_entries);
  // The minimum time between the starts of two batches.
  Duration GetInterval() const {
    return is_next_batch_urgent_ ? Duration::zero() : std::max(interval_, delay_);
  }

 private:
  Duration max_interval_;
  std::function<Duration()> get_delay_;
  Duration interval_{};
  Duration delay_{};
  bool has_outstanding_batch_ = false;
  bool is_next_batch_urgent_ = false;
};

}  // namespace snapshard::replication
