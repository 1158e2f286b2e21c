#pragma once

// Bounds the time for which a session holds its loop outside an execution: parsing, binding,
// planning and converting values. A text says little about that cost, because it may name a view or
// contain `1e131071`. So a step is first tried on the loop, and starts again elsewhere if it
// reports too much work.

#include <optional>
#include <type_traits>
#include <utility>

#include "coordinator/session/state/session_state.h"
#include "runtime/computation_scheduler.h"
#include "runtime/loop_computation.h"

namespace snapshard {

// For TryWithBoundedCost(). It admits a text of 8 KiB.
inline constexpr int64_t kMaxOnLoopStepCost = int64_t{512} << 10;

// Returns job(), which is a Status or a Result, as a computation that a cancellation ends.
template <typename Job, typename T = std::invoke_result_t<Job&>>
Task<T> RunPreemptibly(SessionState& session, Job job) {
  if (Computation::GetCurrent() != nullptr) co_return job();
  const auto run_job = [](Job& function) -> Task<T> { co_return function(); };
  ComputationContext context(session.host.GetLoop());
  co_return co_await session.interrupter.RunInterruptibly(context.Run(run_job(job)));
}

// The same on another thread. `job` is as for RunOffLoop().
template <typename Job, typename T = std::invoke_result_t<Job&>>
Task<T> RunOnWorker(SessionState& session, OffLoopWork kind, Job job) {
  session.admission.Release();
  return RunPreemptibly(
      session, [kind, job = std::move(job)]() mutable { return RunOffLoop(kind, std::move(job)); });
}

// Returns job() unless it exceeds kMaxOnLoopStepCost, and charges its time to the turn.
template <typename Job, typename T = std::invoke_result_t<Job&>>
std::optional<T> TryStepOnLoop(EventLoop& loop, Job&& job) {
  const TimePoint start_time = loop.GetTime();
  std::optional<T> result;
  TryWithBoundedCost(kMaxOnLoopStepCost, [&] { result.emplace(job()); });
  loop.GetComputationScheduler().ChargeStep(loop.GetTime() - start_time);
  return result;
}

inline Task<Status> WaitForStepTime(SessionState& session) {
  ComputationScheduler& scheduler = session.host.GetLoop().GetComputationScheduler();
  if (scheduler.HasTimeForStep() || Computation::GetCurrent() != nullptr) co_return Status();
  co_return co_await session.interrupter.RunInterruptibly(
      scheduler.Yield(ComputationScheduler::Class::kStep));
}

// Returns job(), from the loop if it is cheap, and otherwise from a planner thread. `job` is as for
// RunOffLoop(), and has no side effect.
template <typename Job, typename T = std::invoke_result_t<Job&>>
Task<T> RunFrontEndStep(SessionState& session, Job job) {
  CO_RETURN_IF_ERROR(co_await WaitForStepTime(session));
  if (std::optional<T> result = TryStepOnLoop(session.host.GetLoop(), job))
    co_return *std::move(result);
  co_return co_await RunOnWorker(session, OffLoopWork::kPlanning, std::move(job));
}

}  // namespace snapshard
