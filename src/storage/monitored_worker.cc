#include "storage/monitored_worker.h"

#include <algorithm>
#include <utility>

namespace snapshard {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(250);

}  // namespace

MonitoredWorker::MonitoredWorker(EventLoop& loop, const WorkerOptions& options,
                                 Function<uint64_t()> get_awaited_io_count)
    : get_awaited_io_count_(std::move(get_awaited_io_count)),
      timer_(loop.CreateTimer([this] { HandleInterval(); })),
      worker_(loop.CreateWorker(options)) {}

void MonitoredWorker::Submit(Function<void()> job, Function<void()> completion) {
  if (!std::exchange(is_timer_started_, true)) timer_->Start(kInterval);
  const uint64_t job_number = first_job_number_ + jobs_.size();
  auto counted_job = [&state = jobs_.emplace_back(), job = std::move(job)]() mutable {
    const IoCountingScope scope(state.io_count, &state.is_reading);
    job();
  };
  worker_->Submit(std::move(counted_job),
                  [this, job_number, completion = std::move(completion)]() mutable {
                    FinishJob(job_number);
                    completion();
                  });
}

void MonitoredWorker::CallAfterSubmittedJobs(Function<void()> callback) {
  if (jobs_.empty()) return callback();
  jobs_.back().callbacks.push_back(std::move(callback));
}

Duration MonitoredWorker::GetSlowReadTime() const {
  Duration max_time{};
  for (const JobState& job : jobs_) {
    if (!job.is_finished) max_time = std::max(max_time, job.slow_read_time);
  }
  return max_time;
}

void MonitoredWorker::FinishJob(uint64_t job_number) {
  jobs_[job_number - first_job_number_].is_finished = true;
  while (!jobs_.empty() && jobs_.front().is_finished) {
    std::vector<Function<void()>> callbacks = std::move(jobs_.front().callbacks);
    jobs_.pop_front();
    ++first_job_number_;
    stall_time_ = {};
    for (Function<void()>& callback : callbacks) callback();
  }
}

void MonitoredWorker::HandleInterval() {
  is_timer_started_ = !jobs_.empty();
  if (!is_timer_started_) return;
  const uint64_t io_count = jobs_.front().io_count + get_awaited_io_count_();
  const bool has_progressed = std::exchange(last_io_count_, io_count) != io_count;
  stall_time_ = has_progressed ? Duration() : stall_time_ + kInterval;
  for (JobState& job : jobs_) SampleRead(job);
  timer_->Start(kInterval);
}

void MonitoredWorker::SampleRead(JobState& job) {
  std::optional<uint64_t> read_index = job.io_count.load();
  if (!job.is_reading) read_index.reset();
  if (read_index && read_index == job.sampled_read_index) job.slow_read_time += kInterval;
  job.sampled_read_index = read_index;
}

}  // namespace snapshard
