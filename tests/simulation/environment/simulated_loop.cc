#include "simulation/environment/simulated_loop.h"

#include <algorithm>
#include <list>
#include <optional>
#include <utility>

#include "runtime/lifetime.h"

namespace snapshard::simulation {
namespace {

using std::chrono::microseconds;

// Time passes between turns, so that a loop that keeps yielding cannot stop the simulation.
constexpr Duration kMinTurnDuration = microseconds(1);
constexpr Duration kMaxTurnDuration = microseconds(40);
// Work in slices takes long enough for messages to arrive between its slices.
constexpr Duration kMinTimerDelay = kMaxTurnDuration;
constexpr Duration kMaxTimerDelay = std::chrono::years(1);

}  // namespace

class SimulatedLoop::LoopTimer final : public Timer, public TimerHook {
 public:
  LoopTimer(SimulatedLoop& loop, Function<void()> callback)
      : loop_(loop), callback_(std::make_shared<Function<void()>>(std::move(callback))) {}

  void Start(Duration delay) override {
    deadline_ = loop_.GetTime() +
                std::clamp(delay, kMinTimerDelay + loop_.extra_slice_time_, kMaxTimerDelay);
    ScheduleExpiry();
  }

  void Cancel() override { deadline_.reset(); }

  // An event that is already scheduled before the deadline schedules the next one.
  void ScheduleExpiry() {
    if (!deadline_) return;
    const Duration delay = std::max(*deadline_ - loop_.GetTime(), Duration::zero());
    const Duration time = loop_.scheduler_.GetTime() + delay;
    if (event_time_ && *event_time_ <= time) return;
    event_time_ = time;
    loop_.ScheduleEvent(delay, lifetime_.Guard([this, time] {
      if (event_time_ == time) HandleEvent();
    }));
  }

 private:
  void HandleEvent() {
    event_time_.reset();
    if (!deadline_ || *deadline_ > loop_.GetTime()) return ScheduleExpiry();
    deadline_.reset();
    const std::shared_ptr<Function<void()>> callback = callback_;  // It may destroy this timer.
    (*callback)();
  }

  SimulatedLoop& loop_;
  std::shared_ptr<Function<void()>> callback_;
  std::optional<TimePoint> deadline_;
  std::optional<Duration> event_time_;
  Lifetime lifetime_;
};

class SimulatedLoop::LoopWorker final : public Worker {
 public:
  LoopWorker(SimulatedLoop& loop, const WorkerOptions& options)
      : loop_(loop),
        hang_end_time_(loop.hang_end_times_[options.name]),
        idle_thread_count_(options.thread_count) {}

  void Submit(Function<void()> job, Function<void()> completion) override {
    pending_items_.push_back({std::move(job), std::move(completion)});
    StartNextJob();
  }

 private:
  struct Item {
    Function<void()> job;
    Function<void()> completion;
  };
  using ItemIterator = std::list<Item>::iterator;

  void StartNextJob() {
    if (idle_thread_count_ == 0 || pending_items_.empty()) return;
    --idle_thread_count_;
    const auto item = pending_items_.begin();
    running_items_.splice(running_items_.end(), pending_items_, item);
    const Duration delay = std::max(GenerateDelay(), hang_end_time_ - loop_.scheduler_.GetTime());
    loop_.ScheduleEvent(delay, lifetime_.Guard([this, item] { RunJob(item); }));
  }

  // The next job can run before the completion of this one, as on a thread.
  void RunJob(ItemIterator item) {
    loop_.disk_.TakeFlushTime();
    item->job();
    const Duration flush_time = loop_.disk_.TakeFlushTime();
    loop_.ScheduleEvent(flush_time, lifetime_.Guard([this, item] {
      ++idle_thread_count_;
      StartNextJob();
      finished_items_.splice(finished_items_.end(), running_items_, item);
      loop_.ScheduleEvent(GenerateDelay(), lifetime_.Guard([this] { RunFirstCompletion(); }));
    }));
  }

  void RunFirstCompletion() {
    Function<void()> completion = std::move(finished_items_.front().completion);
    finished_items_.pop_front();
    completion();
  }

  Duration GenerateDelay() { return loop_.worker_delay_.Generate(loop_.scheduler_.GetRandom()); }

  SimulatedLoop& loop_;
  const Duration& hang_end_time_;
  int idle_thread_count_;
  std::list<Item> pending_items_;
  std::list<Item> running_items_;
  std::list<Item> finished_items_;
  Lifetime lifetime_;
};

SimulatedLoop::SimulatedLoop(Scheduler& scheduler, std::shared_ptr<Process> process,
                             SimulatedDisk& disk, DelayDistribution worker_delay)
    : scheduler_(scheduler),
      process_(std::move(process)),
      disk_(disk),
      worker_delay_(worker_delay),
      clock_offset_(
          scheduler.GetRandom().GenerateDuration(std::chrono::minutes(1), std::chrono::days(1))),
      wall_clock_offset_(std::chrono::years(55)) {}

std::chrono::system_clock::time_point SimulatedLoop::GetWallTime() const {
  return std::chrono::system_clock::time_point(scheduler_.GetTime() + wall_clock_offset_);
}

std::unique_ptr<Timer> SimulatedLoop::CreateTimer(Function<void()> callback) {
  auto timer = std::make_unique<LoopTimer>(*this, std::move(callback));
  timers_.push_back(*timer);
  return timer;
}

std::unique_ptr<Worker> SimulatedLoop::CreateWorker(const WorkerOptions& options) {
  return std::make_unique<LoopWorker>(*this, options);
}

void SimulatedLoop::Post(Function<void()> callback) {
  ScheduleEvent(kMaxTurnDuration, std::move(callback));
}

void SimulatedLoop::JumpClock(Duration step) {
  clock_offset_ += step;
  for (TimerHook& timer : timers_) static_cast<LoopTimer&>(timer).ScheduleExpiry();
}

void SimulatedLoop::RequestEndOfTurn() {
  ScheduleEvent(scheduler_.GetRandom().GenerateDuration(kMinTurnDuration, kMaxTurnDuration),
                [this] { RunScheduledCalls(); });
}

void SimulatedLoop::ScheduleEvent(Duration delay, Function<void()> event) {
  scheduler_.Schedule(delay, std::move(event), process_);
}

}  // namespace snapshard::simulation
