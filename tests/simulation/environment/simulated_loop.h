#pragma once

#include <boost/intrusive/list.hpp>

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/computation_scheduler.h"
#include "runtime/event_loop.h"
#include "simulation/environment/scheduler.h"
#include "simulation/environment/simulated_disk.h"

namespace snapshard::simulation {

// The event loop of one process. A worker's job runs as one event after a random delay, and
// completes after another one plus the time of its flushes.
class SimulatedLoop final : public EventLoop {
 public:
  SimulatedLoop(Scheduler& scheduler, std::shared_ptr<Process> process, SimulatedDisk& disk,
                DelayDistribution worker_delay);

  TimePoint GetTime() const override { return TimePoint(scheduler_.GetTime() + clock_offset_); }
  std::chrono::system_clock::time_point GetWallTime() const override;
  uint64_t GenerateRandom() override { return scheduler_.GetRandom().Generate(); }
  std::unique_ptr<Timer> CreateTimer(Function<void()> callback) override;
  std::unique_ptr<Worker> CreateWorker(const WorkerOptions& options) override;
  void Post(Function<void()> callback) override;
  ComputationScheduler& GetComputationScheduler() override { return computation_scheduler_; }

  // Advances the monotonic clock, so that timers expire early.
  void JumpClock(Duration step);
  // `step` may be negative.
  void JumpWallClock(Duration step) { wall_clock_offset_ += step; }
  // Lengthens the shortest delay of a timer, and with it each slice of long work on the loop.
  void SetExtraSliceTime(Duration time) { extra_slice_time_ = time; }
  // A job that is due on a worker of this name within `duration` from now does not run before then.
  void HangWorker(std::string_view name, Duration duration) {
    hang_end_times_[std::string(name)] = scheduler_.GetTime() + duration;
  }

 private:
  class LoopTimer;
  class LoopWorker;
  using TimerHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  void RequestEndOfTurn() override;
  void ScheduleEvent(Duration delay, Function<void()> event);

  Scheduler& scheduler_;
  std::shared_ptr<Process> process_;
  SimulatedDisk& disk_;
  DelayDistribution worker_delay_;
  Duration clock_offset_;
  Duration wall_clock_offset_;
  Duration extra_slice_time_{};
  std::map<std::string, Duration> hang_end_times_;
  boost::intrusive::list<TimerHook, boost::intrusive::constant_time_size<false>> timers_;
  ComputationScheduler computation_scheduler_{*this};
};

}  // namespace snapshard::simulation
