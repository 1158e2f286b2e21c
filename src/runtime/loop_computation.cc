#include "runtime/loop_computation.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>

#include "common/query_memory.h"
#include "common/scoped_value.h"
#include "runtime/computation_scheduler.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxShortRunTime = 2ms;
// The clock of a simulation stands still within a turn, so this alone ends a slice there.
constexpr Duration kMinCheckpointDuration = 2us;

bool IsOutOfMemory(const LimitedComputation& computation) {
  return computation.is_out_of_memory ||
         (computation.memory_limit > 0 && computation.memory_size > computation.memory_limit);
}

Error MakeMemoryError(const LimitedComputation& computation) {
  if (computation.is_out_of_memory) return MakeQueryMemoryError();
  Error error = MakeError(sql_state::kOutOfMemory, "out of memory");
  error.detail = fmt::format("The statement needs more than snapshard.max_query_memory ({} kB).",
                             computation.memory_limit >> 10);
  return error;
}

}  // namespace

// The part of a computation that runs on another thread, and may outlive it.
class LoopComputation::OffLoopJob final : public LimitedComputation {
 public:
  void Run(Function<void()>& job) {
    const ScopedValue state(GetThreadState(), {this, kCostPerCheckpoint});
    try {
      RunCheckpoint();
      job();
    } catch (const ComputationUnwind&) {
      return;
    }
  }

  std::atomic<bool> is_abandoned = false;
  bool is_finished = false;  // Only for the loop.
  Status memory_error;       // Set if a checkpoint has ended the job for its memory.

 private:
  void RunCheckpoint() override {
    if (IsOutOfMemory(*this)) memory_error = MakeMemoryError(*this);
    if (is_abandoned || !memory_error.IsOk()) throw ComputationUnwind();
  }
  void RunOffLoop(OffLoopWork /*kind*/, Function<void()> job) override { job(); }
  void Sleep(Duration duration) override { std::this_thread::sleep_for(duration); }
};

LoopComputation::LoopComputation(ComputationContext& context) : context_(context) {
  memory_size = std::exchange(context_.memory_size_, 0);
  memory_limit = context_.memory_limit_;
  retained_size = context_.retained_size_;
}

LoopComputation::~LoopComputation() {
  StopInnermostCoroutine();
  context_.memory_size_ += memory_size;
  if (memory_limit == 0) return;
  context_.memory_limit_ = memory_limit;
  context_.retained_size_ = std::move(retained_size);
}

void LoopComputation::StopInnermostCoroutine() {
  ScheduledCall::unlink();
  PreemptionHook::unlink();
  const ScopedValue is_unwinding(is_unwinding_, true);
  if (suspended_fiber_ != nullptr) EnterFiber(nullptr);
}

std::coroutine_handle<> LoopComputation::EnterFiber(std::coroutine_handle<> handle) {
  ComputationScheduler& scheduler = context_.loop_.GetComputationScheduler();
  const ScopedValue state(GetThreadState(), {this, is_out_of_memory ? 0 : kCostPerCheckpoint});
  std::coroutine_handle<> next_handle = std::noop_coroutine();
  next_handle_ = &next_handle;
  checkpoint_time_.reset();
  std::unique_ptr<Fiber> fiber =
      suspended_fiber_ != nullptr ? std::move(suspended_fiber_) : scheduler.AcquireFiber();
  if (fiber == nullptr) [[unlikely]] {
    failure_ = MakeError(sql_state::kOutOfMemory, "could not allocate a stack for the statement");
    return root_;
  }
  running_fiber_ = fiber.get();
  worker_time = {};
  fiber->IsSuspended() ? fiber->Resume() : fiber->Start(handle);
  // Unless the fiber is suspended, a worker may be using this object by now.
  if (fiber->IsSuspended()) {
    suspended_fiber_ = std::move(fiber);
  } else {
    scheduler.ReleaseFiber(std::move(fiber));
  }
  return next_handle;
}

void LoopComputation::Resume(std::coroutine_handle<> handle) {
  if (context_.run_time_ < kMaxShortRunTime || !context_.interrupt_.IsOk()) [[likely]]
    return EnterFiber(handle).resume();
  pending_handle_ = handle;
  context_.preempted_computations_.push_back(*this);
  Enqueue();
}

void LoopComputation::ResumeOnWorker(std::coroutine_handle<> handle) {
  if (context_.is_abandoned_) return;
  std::coroutine_handle<> next_handle = std::noop_coroutine();
  {
    const ScopedValue state(GetThreadState(), {this, 0});
    next_handle_ = &next_handle;
    running_fiber_ = nullptr;
    checkpoint_time_.reset();
    worker_time = {};
    handle.resume();
  }
  next_handle.resume();
}

void LoopComputation::Run() {
  PreemptionHook::unlink();
  EnterFiber(pending_handle_).resume();
}

void LoopComputation::Enqueue() {
  using enum ComputationScheduler::Class;
  context_.loop_.GetComputationScheduler().Enqueue(
      context_.run_time_ < kMaxShortRunTime ? kShort : kLong, *this);
}

void LoopComputation::Fail(Status reason) {
  failure_ = std::move(reason);
  *next_handle_ = root_;
  throw ComputationUnwind();
}

void LoopComputation::SuspendFiber() {
  context_.preempted_computations_.push_back(*this);
  running_fiber_->Suspend();
  if (is_unwinding_) throw ComputationUnwind();
  if (!context_.interrupt_.IsOk()) Fail(context_.interrupt_);
  checkpoint_time_ = context_.loop_.GetTime();
}

void LoopComputation::RunCheckpoint() {
  if (IsOutOfMemory(*this)) Fail(MakeMemoryError(*this));
  const TimePoint now = context_.loop_.GetTime();
  const Duration duration =
      std::max(now - std::exchange(checkpoint_time_, now).value_or(now), kMinCheckpointDuration);
  if (running_fiber_ == nullptr) {
    worker_time += duration;
    if (context_.is_abandoned_) throw ComputationUnwind();
    return;
  }
  if (!context_.interrupt_.IsOk()) Fail(context_.interrupt_);
  context_.run_time_ += duration;
  if (context_.run_time_ > context_.max_run_time_) Fail(context_.run_time_error_);
  if (context_.loop_.GetComputationScheduler().ChargeTime(duration, context_.run_time_)) return;
  Enqueue();
  SuspendFiber();
}

void LoopComputation::RunOffLoop(OffLoopWork kind, Function<void()> job) {
  RunCheckpoint();
  if (running_fiber_ == nullptr) return job();
  const auto off_loop_job = std::make_shared<OffLoopJob>();
  off_loop_job->memory_size = memory_size;
  off_loop_job->memory_limit = memory_limit;
  const absl::Cleanup abandon_job = [&] { off_loop_job->is_abandoned = true; };
  context_.loop_.GetComputationScheduler().GetWorker(kind).Submit(
      [off_loop_job, job = std::move(job)]() mutable { off_loop_job->Run(job); },
      [off_loop_job, this] {
        if (!off_loop_job->is_abandoned && !ScheduledCall::is_linked()) Enqueue();
        off_loop_job->is_finished = true;
      });
  while (!off_loop_job->is_finished) SuspendFiber();
  memory_size = off_loop_job->memory_size;
  if (off_loop_job->is_out_of_memory) Fail(MakeQueryMemoryError());
  if (!off_loop_job->memory_error.IsOk()) Fail(off_loop_job->memory_error);
}

void LoopComputation::Sleep(Duration duration) {
  RunCheckpoint();
  if (running_fiber_ == nullptr) return std::this_thread::sleep_for(duration);
  const std::unique_ptr<Timer> timer = context_.loop_.CreateTimer([this] {
    if (!ScheduledCall::is_linked()) Enqueue();
  });
  timer->Start(duration);
  SuspendFiber();
}

void ComputationContext::Interrupt(Status reason) {
  interrupt_ = std::move(reason);
  for (LoopComputation& computation : preempted_computations_) {
    computation.ScheduledCall::unlink();
    loop_.Schedule(TurnPhase::kResume, computation);
  }
}

// Only a LoopComputation runs coroutines.
void Continuation::ResumeComputation() const {
  static_cast<LoopComputation*>(computation_)->Resume(handle_);
}

void Continuation::ResumeOnWorker() const {
  if (computation_ == nullptr) return handle_.resume();
  static_cast<LoopComputation*>(computation_)->ResumeOnWorker(handle_);
}

}  // namespace snapshard
