#include "datanode/monitored_worker.h"

#include <utility>

namespace snapshard::datanode {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(250);

}  // namespace

MonitoredWorker::MonitoredWorker(EventLoop& loop, const WorkerOptions& options)
    : timer_(loop.CreateTimer([this] { HandleInterval(); })), worker_(loop.CreateWorker(options)) {}

void MonitoredWorker::Submit(Function<void()> job, Function<void()> completion) {
  if (!std::exchange(is_timer_started_, true)) timer_->Start(kInterval);
  const uint64_t job_number = first_job_number_ + finished_flags_.size();
  finished_flags_.push_back(false);
  worker_->Submit(std::move(job), [this, job_number, completion = std::move(completion)]() mutable {
    FinishJob(job_number);
    completion();
  });
}

void MonitoredWorker::FinishJob(uint64_t job_number) {
  finished_flags_[job_number - first_job_number_] = true;
  for (; !finished_flags_.empty() && finished_flags_.front(); finished_flags_.pop_front()) {
    ++first_job_number_;
    stall_time_ = {};
  }
}

void MonitoredWorker::HandleInterval() {
  is_timer_started_ = !finished_flags_.empty();
  if (!is_timer_started_) return;
  stall_time_ += kInterval;
  timer_->Start(kInterval);
}

}  // namespace snapshard::datanode
