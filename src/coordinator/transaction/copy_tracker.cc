#include "coordinator/transaction/copy_tracker.h"

#include "common/metrics.h"

namespace snapshard::coordinator {
namespace {

// A primary that is silent for this long beyond its own wait has probably failed.
constexpr Duration kNoticeTimeout = std::chrono::milliseconds(200);

Histogram wait_histogram("coordinator_copy_wait_seconds",
                         "Waits of a decided commit for its third copy on a group.");

}  // namespace

void CopyTracker::RecordCopies(const data_protocol::CopyNotice& notice) {
  commit_index_ = std::max(commit_index_, notice.commit_index);
  synchronous_index_ = std::max(synchronous_index_, notice.synchronous_index);
  NotifySubscribers();
}

void CopyTracker::Close() {
  is_closed_ = true;
  NotifySubscribers();
}

void CopyTracker::NotifySubscribers() {
  for (Subscription& subscription : subscriptions_) subscription.condition_.NotifyAll();
}

Task<> CopyTracker::WaitForCopies(uint64_t vote_index) {
  const TimePoint start_time = loop_.GetTime();
  const auto timer = loop_.CreateTimer([&] { RecordCopies({.synchronous_index = vote_index}); });
  timer->Start(standby_wait_ + kNoticeTimeout);
  Condition changed(loop_);
  Subscription subscription(*this, changed);
  while (!HasCopies(vote_index)) co_await changed.Wait();
  wait_histogram.Record(loop_.GetTime() - start_time);
}

}  // namespace snapshard::coordinator
