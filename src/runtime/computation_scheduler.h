#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/computation.h"
#include "runtime/event_loop.h"
#include "runtime/fiber.h"

namespace snapshard {

// Gives the computations of one loop a fixed share of each turn, however many they are. A turn
// first serves its input and writes its output. Then each class of preempted computations runs in
// round-robin order until it has used its budget.
class ComputationScheduler {
 public:
  // By the time that a computation has used so far. Separate queues keep a statement of a
  // millisecond from waiting behind hundreds of reports, and the reverse. Logins wait behind
  // neither. kNewLogin gets what kLogin leaves of its budget, and runs its newest call first, so
  // that a burst does not delay every login beyond its client's timeout.
  enum class Class : uint8_t { kShort, kLong, kLogin, kNewLogin };

  explicit ComputationScheduler(EventLoop& loop);

  // Runs `call` in the next slice of its class, which may be at the end of this turn.
  void Enqueue(Class queue_class, ScheduledCall& call);
  // Accounts for `duration` of a computation that has run for `total_duration`, and returns whether
  // it may go on without Enqueue().
  bool ChargeTime(Duration duration, Duration total_duration);
  // Lets the work of a coroutine that is no computation continue in a slice of `queue_class`.
  Task<> Yield(Class queue_class = Class::kLong);

  // May return null, as Fiber::Create() does.
  std::unique_ptr<Fiber> AcquireFiber();
  void ReleaseFiber(std::unique_ptr<Fiber> fiber);
  Worker& GetWorker(OffLoopWork kind);

 private:
  void RunSlices();
  // The classes share one budget, in this order.
  void RunSlice(std::initializer_list<Class> classes);

  EventLoop& loop_;
  std::array<ScheduledCall::Queue, 4> queues_;  // By Class.
  DeferredCall slice_call_;
  std::unique_ptr<Timer> next_turn_timer_;
  bool has_run_slices_ = false;  // In this turn.
  bool is_in_slice_ = false;
  Duration used_budget_{};  // Of the current slice, or else of the part of the turn before them.
  std::vector<std::unique_ptr<Fiber>> idle_fibers_;
  std::array<std::unique_ptr<Worker>, 3> workers_;  // By OffLoopWork. Created on demand.
};

}  // namespace snapshard
