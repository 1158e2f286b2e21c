#pragma once

#include <boost/intrusive/list.hpp>

#include <atomic>
#include <coroutine>
#include <memory>

#include "common/limited_computation.h"
#include "common/status.h"
#include "common/task.h"
#include "runtime/event_loop.h"

namespace snapshard {

class ComputationContext;
class Fiber;

using PreemptionHook =
    boost::intrusive::list_base_hook<boost::intrusive::tag<ComputationContext>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// One call of ComputationContext::Run(). Whenever its coroutines run on the loop, they do on a
// fiber.
class LoopComputation final : public LimitedComputation,
                              public ScheduledCall,
                              public PreemptionHook {
 public:
  explicit LoopComputation(ComputationContext& context);
  // Unwinds the synchronous calls in which it is suspended.
  ~LoopComputation();

  // These continue one of its coroutines, on the loop and on a worker's thread.
  void Resume(std::coroutine_handle<> handle);
  void ResumeOnWorker(std::coroutine_handle<> handle);
  // Stops its innermost coroutine for good, also at a checkpoint or in the wait for a slice. The
  // caller then destroys that coroutine, and calls Resume() for one that awaits it.
  // Requires: it is not running.
  void StopInnermostCoroutine();

 private:
  friend class ComputationContext;
  class OffLoopJob;

  void RunCheckpoint() override;
  void RunOffLoop(OffLoopWork kind, Function<void()> job) override;
  void Sleep(Duration duration) override;
  void Run() override;

  // Resumes `handle`, or the suspended fiber if there is one. Returns what to resume afterwards.
  std::coroutine_handle<> EnterFiber(std::coroutine_handle<> handle);
  void SuspendFiber();
  void Enqueue();
  [[noreturn]] void Fail(Status reason);

  ComputationContext& context_;
  std::coroutine_handle<> root_;                    // The coroutine of ComputationContext::Run().
  std::coroutine_handle<> pending_handle_;          // Of a Resume() that waits for a slice.
  std::coroutine_handle<>* next_handle_ = nullptr;  // Resumed when the current run has returned.
  Fiber* running_fiber_ = nullptr;                  // Null during a run on a worker.
  std::unique_ptr<Fiber> suspended_fiber_;
  std::optional<TimePoint> checkpoint_time_;  // Of the last one in the current run.
  Status failure_;
  bool is_unwinding_ = false;
};

// The computations of one transaction or request, which share their priority and their part of the
// query memory. It outlives them.
class ComputationContext {
 public:
  // See LimitedComputation for `memory_limit`.
  explicit ComputationContext(EventLoop& loop, int64_t memory_limit = 0)
      : loop_(loop), memory_limit_(memory_limit) {}

  // Runs `task`, whose result is a Status or a Result, as a computation. A checkpoint can end it
  // with 53200 or the reason of an interrupt. Requires: it starts and ends on the loop's thread,
  // and may be destroyed at any of its checkpoints.
  template <typename T>
  Task<T> Run(Task<T> task) {
    return Computation::GetCurrent() != nullptr ? std::move(task) : RunOutermost(std::move(task));
  }

  // Whether a computation waits for its next slice or for work off the loop.
  bool IsPreempted() const { return !preempted_computations_.empty(); }
  // Fails the current and later computations at their next checkpoints, until ClearInterrupt().
  void Interrupt(Status reason);
  void ClearInterrupt() { interrupt_ = {}; }
  // Fails them with `error` at a checkpoint once they have run on the loop for `limit` in total.
  void LimitRunTime(Duration limit, Status error) {
    max_run_time_ = limit;
    run_time_error_ = std::move(error);
  }
  // Stops a computation that runs on a worker. Its task never finishes.
  void Abandon() { is_abandoned_ = true; }

 private:
  friend class LoopComputation;

  // Suspends the caller, passes its handle to `suspend`, and resumes the handle that this returns.
  template <typename Suspend>
  struct Transfer : std::suspend_always {
    explicit Transfer(Suspend suspend) : suspend(suspend) {}
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
      return Suspend(suspend)(caller);
    }
    Suspend suspend;
  };

  template <typename T>
  Task<T> RunOutermost(Task<T> task) {
    LoopComputation computation(*this);
    co_await Transfer([&](std::coroutine_handle<> root) {
      computation.root_ = root;
      return computation.EnterFiber(task.await_suspend(root));
    });
    if (!computation.failure_.IsOk()) {
      task = {};  // Its coroutines refer to objects that the caller may destroy after the error.
      co_return computation.failure_;
    }
    if (Computation::GetCurrent() == &computation) {
      // Leaves the fiber.
      co_await Transfer([&](std::coroutine_handle<> root) {
        *computation.next_handle_ = root;
        return std::noop_coroutine();
      });
    }
    co_return task.TakeResult();
  }

  EventLoop& loop_;
  int64_t memory_limit_;
  std::shared_ptr<int64_t> retained_size_;
  Duration run_time_{};
  Duration max_run_time_ = Duration::max();
  Status run_time_error_;
  int64_t memory_size_ = 0;  // That finished computations have left allocated, as for a cursor.
  Status interrupt_;
  std::atomic<bool> is_abandoned_ = false;
  boost::intrusive::list<LoopComputation, boost::intrusive::base_hook<PreemptionHook>,
                         boost::intrusive::constant_time_size<false>>
      preempted_computations_;
};

}  // namespace snapshard
