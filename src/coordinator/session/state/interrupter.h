#pragma once

#include <coroutine>
#include <type_traits>
#include <utility>

#include "common/status.h"
#include "common/task.h"
#include "runtime/event_loop.h"
#include "runtime/loop_computation.h"

namespace snapshard {

// Ends the waits of one session's statement when it is canceled or times out.
class Interrupter {
 public:
  // Yields the task's Status or Result (OK for Task<>), or the reason of an interrupt.
  template <typename T>
  class Awaiter final : public ScheduledCall {
   public:
    Awaiter(Interrupter& interrupter, Task<T> task)
        : interrupter_(interrupter), task_(std::move(task)) {}

    bool await_ready() {
      reason_ = interrupter_.reason_;
      return !reason_.IsOk();
    }
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
      caller_ = caller;
      // Only a LoopComputation runs coroutines.
      computation_ = static_cast<LoopComputation*>(Computation::GetCurrent());
      interrupter_.waiters_.push_back(*this);
      return task_.await_suspend(caller);
    }
    std::conditional_t<std::is_void_v<T>, Status, T> await_resume() {
      unlink();
      if constexpr (!std::is_void_v<T>) {
        if (reason_.IsOk()) return task_.await_resume();
      }
      return reason_;
    }

    void Run() override {
      reason_ = interrupter_.reason_;
      if (computation_ != nullptr) computation_->StopInnermostCoroutine();
      task_ = {};
      computation_ == nullptr ? caller_.resume() : computation_->Resume(caller_);
    }

   private:
    Interrupter& interrupter_;
    Task<T> task_;
    std::coroutine_handle<> caller_;
    LoopComputation* computation_ = nullptr;  // Of `caller_`, or null.
    Status reason_;
  };

  explicit Interrupter(EventLoop& loop) : loop_(loop) {}

  // An interrupt destroys `task`, which must therefore be safe to destroy while it is suspended,
  // also at a checkpoint. The caller continues within its computation, if it has one.
  template <typename T>
  Awaiter<T> RunInterruptibly(Task<T> task) {
    return {*this, std::move(task)};
  }

  // Fails the current and all later waits with `reason`, until Clear().
  void Interrupt(Status reason) {
    reason_ = std::move(reason);
    while (!waiters_.empty()) {
      ScheduledCall& waiter = waiters_.front();
      waiters_.pop_front();
      loop_.Schedule(TurnPhase::kResume, waiter);
    }
  }
  // Requires: no wait is in progress.
  void Clear() { reason_ = {}; }
  const Status& GetReason() const { return reason_; }

 private:
  EventLoop& loop_;
  Status reason_;
  ScheduledCall::Queue waiters_;
};

}  // namespace snapshard
