#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "rpc/event_loop.h"

namespace snapshard::datanode {

// A Worker that knows for how long its oldest unfinished job has been running.
class MonitoredWorker final : public Worker {
 public:
  MonitoredWorker(EventLoop& loop, const WorkerOptions& options);

  void Submit(Function<void()> job, Function<void()> completion) override;
  // Zero if the worker is idle. It counts timer intervals, so a pause of the process adds only one.
  Duration GetStallTime() const { return stall_time_; }

 private:
  void FinishJob(uint64_t job_number);
  void HandleInterval();

  // Jobs start in submission order, so the first element belongs to one that is running.
  std::deque<bool> finished_flags_;
  uint64_t first_job_number_ = 0;
  Duration stall_time_{};
  bool is_timer_started_ = false;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace snapshard::datanode
