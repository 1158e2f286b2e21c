#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "storage/io_progress.h"

namespace snapshard {

// A handover can abort open transactions, and one sync of a busy disk can take seconds.
inline constexpr Duration kStoreStallTimeout = std::chrono::seconds(4);
// Shorter than the primary's timeout, so that a stall of all members causes no handover.
inline constexpr Duration kStandbyStallTime = std::chrono::seconds(1);

// A Worker that knows for how long its oldest unfinished job has made no progress. Progress is a
// file operation that the job completes, or a change in the result of `get_awaited_io_count`.
class MonitoredWorker final : public Worker {
 public:
  MonitoredWorker(
      EventLoop& loop, const WorkerOptions& options,
      Function<uint64_t()> get_awaited_io_count = [] { return uint64_t{0}; });

  void Submit(Function<void()> job, Function<void()> completion) override;
  // Calls `callback` once the jobs that have been submitted so far have finished: at once if there
  // are none. It must not destroy this object.
  void CallAfterSubmittedJobs(Function<void()> callback);
  // Zero if the worker is idle. It counts timer intervals, so a pause of the process adds only one.
  Duration GetStallTime() const { return stall_time_; }
  // The longest time that one unfinished job has spent in slow file reads. An interval counts only
  // if a single read spans it, so neither a computation nor any number of fast reads adds to it.
  Duration GetSlowReadTime() const;

 private:
  struct JobState {
    IoCounter io_count = 0;
    std::atomic<bool> is_reading = false;
    std::optional<uint64_t> sampled_read_index;  // Of the read in progress at the last interval.
    Duration slow_read_time{};
    bool is_finished = false;
    std::vector<Function<void()>> callbacks;  // Of CallAfterSubmittedJobs().
  };

  void FinishJob(uint64_t job_number);
  void HandleInterval();
  static void SampleRead(JobState& job);

  Function<uint64_t()> get_awaited_io_count_;
  // Jobs start in submission order, so the first element belongs to one that is running.
  std::deque<JobState> jobs_;
  uint64_t first_job_number_ = 0;
  uint64_t last_io_count_ = 0;
  Duration stall_time_{};
  bool is_timer_started_ = false;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace snapshard
