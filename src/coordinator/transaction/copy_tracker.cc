#include "coordinator/transaction/copy_tracker.h"

#include "common/metrics.h"

namespace snapshard::coordinator {
namespace {

// A primary that is silent for this long beyond its own wait has probably failed.
constexpr Duration kNoticeTimeout = std::chrono::milliseconds(200);

Histogram wait_histogram("coordinator_copy_wait_seconds",
                         "Waits of a decided commit for its third copy on a group.");

}  // namespace

void CopyTracker::RecordDisconnection() {
  EndWaits(vote_index_);
  link_offset_ = synchronous_index_;
}

void CopyTracker::EndWaits(uint64_t vote_index) {
  synchronous_index_ = std::max(synchronous_index_, vote_index);
  changed_.NotifyAll();
}

Task<> CopyTracker::WaitForCopies(uint64_t vote_index) {
  const TimePoint start_time = loop_.GetTime();
  const auto timer = loop_.CreateTimer([&] { EndWaits(vote_index); });
  timer->Start(standby_wait_ + kNoticeTimeout);
  while (!HasCopies(vote_index)) co_await changed_.Wait();
  wait_histogram.Record(loop_.GetTime() - start_time);
}

}  // namespace snapshard::coordinator
