#pragma once

#include <boost/intrusive/list.hpp>

#include <array>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <memory>
#include <string>

#include "common/functional.h"
#include "common/task.h"

namespace snapshard {

class ComputationScheduler;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;

// A one-shot timer. Destroying it cancels it, also from within its callback.
class Timer {
 public:
  virtual ~Timer() = default;
  // Replaces any earlier deadline.
  virtual void Start(Duration delay) = 0;
  virtual void Cancel() = 0;
};

struct WorkerOptions {
  std::string name;
  int thread_count = 1;  // With one thread, jobs run and complete in submission order.
  bool is_low_priority = false;
};

// Runs blocking work off the event loop. The destructor waits for the jobs that are running,
// drops the others, and calls no further completion.
class Worker {
 public:
  virtual ~Worker() = default;
  // Runs `job` on a worker thread, and then `completion` on the event loop.
  virtual void Submit(Function<void()> job, Function<void()> completion) = 0;
};

// After the I/O handlers and timers of a turn, the loop runs its scheduled calls, always from the
// earliest phase that has one. Whatever a turn produces therefore leaves in one batch.
enum class TurnPhase : uint8_t {
  kResume,       // Coroutines continue.
  kBatch,        // Queued work becomes a manager batch or a log entry.
  kOutput,       // Sockets are written.
  kComputation,  // Preempted computations get their share of the turn.
};

// An entry in one of the loop's queues. Destroying it removes it from the queue.
class ScheduledCall : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  using Queue = boost::intrusive::list<ScheduledCall, boost::intrusive::constant_time_size<false>>;
  virtual void Run() = 0;

 protected:
  ~ScheduledCall() = default;
};

// One thread's source of time, randomness and scheduling. Production code uses no other, so that
// the simulator can replace it. Only GetTime() and Post() are thread-safe.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  // Monotonic time, for timeouts only. No safety argument may depend on it.
  virtual TimePoint GetTime() const = 0;
  virtual std::chrono::system_clock::time_point GetWallTime() const = 0;
  // Not for secrets.
  virtual uint64_t GenerateRandom() = 0;
  virtual std::unique_ptr<Timer> CreateTimer(Function<void()> callback) = 0;
  virtual std::unique_ptr<Worker> CreateWorker(const WorkerOptions& options) = 0;
  // Runs `callback` on the loop's thread in a later turn.
  virtual void Post(Function<void()> callback) = 0;
  virtual ComputationScheduler& GetComputationScheduler() = 0;
  // Asks the loops of this host that get messages from this one, directly or through each other, to
  // busy-poll until `deadline`. Only latency depends on it.
  virtual void RequestPeerPolling(TimePoint /*deadline*/) {}

  // Has no effect if `call` is already scheduled.
  void Schedule(TurnPhase phase, ScheduledCall& call);

 protected:
  // Asks the implementation to call RunScheduledCalls() at the end of the current turn.
  virtual void RequestEndOfTurn() = 0;
  void RunScheduledCalls();

 private:
  std::array<ScheduledCall::Queue, 4> queues_;
  bool is_end_of_turn_requested_ = false;
};

// A callback that runs once at the end of the turn, however often it was scheduled.
class DeferredCall final : private ScheduledCall {
 public:
  DeferredCall(EventLoop& loop, TurnPhase phase, Function<void()> callback)
      : loop_(loop), phase_(phase), callback_(std::move(callback)) {}

  void Schedule() { loop_.Schedule(phase_, *this); }

 private:
  void Run() override { callback_(); }

  EventLoop& loop_;
  TurnPhase phase_;
  Function<void()> callback_;
};

// A suspended coroutine, with the computation that it belongs to, if any.
class Continuation {
 public:
  Continuation() = default;
  // Requires: `handle` is being suspended.
  explicit Continuation(std::coroutine_handle<> handle)
      : handle_(handle), computation_(Computation::GetCurrent()) {}

  // On the loop's thread. A long computation first waits for its next slice.
  void Resume() const { computation_ == nullptr ? handle_.resume() : ResumeComputation(); }
  void ResumeOnWorker() const;

 private:
  void ResumeComputation() const;

  std::coroutine_handle<> handle_;
  Computation* computation_ = nullptr;
};

// A condition variable for the coroutines of one loop:
//   while (!is_ready) co_await condition.Wait();
// Waiters resume in TurnPhase::kResume, never inside NotifyAll().
class Condition {
 public:
  class Awaiter final : public ScheduledCall, public std::suspend_always {
   public:
    explicit Awaiter(Condition& condition) : condition_(condition) {}
    void await_suspend(std::coroutine_handle<> handle) {
      continuation_ = Continuation(handle);
      condition_.waiters_.push_back(*this);
    }
    void Run() override { continuation_.Resume(); }

   private:
    Condition& condition_;
    Continuation continuation_;
  };

  explicit Condition(EventLoop& loop) : loop_(loop) {}

  Awaiter Wait() { return Awaiter(*this); }
  void NotifyAll();

 private:
  EventLoop& loop_;
  ScheduledCall::Queue waiters_;
};

// With a zero `duration`, yields to the next turn.
Task<> Sleep(EventLoop& loop, Duration duration);

}  // namespace snapshard
