#include "net/handshake_worker.h"

namespace snapshard {
namespace {

// Keeps the thread busy through a long turn of the loop.
constexpr int kMaxPendingJobCount = 16;

}  // namespace

void HandshakeWorker::Submit(Function<void()> job, Function<void()> completion) {
  ++pending_job_count_;
  worker_->Submit(std::move(job), [this, completion = std::move(completion)]() mutable {
    --pending_job_count_;
    completion();
    StartHandshakes();
  });
}

void HandshakeWorker::RequestHandshake(Waiter& waiter) {
  waiters_.push_front(waiter);
  StartHandshakes();
}

void HandshakeWorker::StartHandshakes() {
  while (!waiters_.empty() && pending_job_count_ < kMaxPendingJobCount) {
    Waiter& waiter = waiters_.front();
    waiters_.pop_front();
    waiter.StartHandshake();
  }
}

}  // namespace snapshard
