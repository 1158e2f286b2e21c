#pragma once

// Preemption of synchronous code. A computation is a task whose cost depends on a client's input:
// a statement or a plan fragment. Its code reports work with AddWork(), which may suspend it in the
// middle of a call while its event loop serves others. Outside a computation nothing is suspended.

#include <chrono>
#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <type_traits>

#include "common/functional.h"

namespace snapshard {

// Each kind has its own threads, so that one cannot delay another. A kLongFunctionCall can take
// seconds without a checkpoint, also after its cancellation.
enum class OffLoopWork : uint8_t { kFunctionCall, kFileAccess, kLongFunctionCall };

// Thrown by a checkpoint to unwind the synchronous calls of a computation that was cancelled or has
// failed. The innermost Task absorbs it, or else the computation itself.
struct ComputationUnwind {};

class Computation {
 public:
  // What the running thread executes.
  struct ThreadState {
    Computation* computation = nullptr;
    int64_t remaining_cost = 0;  // Until the next checkpoint.
  };
  static constexpr int64_t kCostPerCheckpoint = 8192;

  static ThreadState& GetThreadState() {
    constinit thread_local ThreadState state;
    return state;
  }
  static Computation* GetCurrent() { return GetThreadState().computation; }

  // These may suspend the caller, or throw ComputationUnwind.
  virtual void RunCheckpoint() = 0;
  virtual void RunOffLoop(OffLoopWork kind, Function<void()> job) = 0;
  // Counts as being preempted, unlike a coroutine that waits.
  virtual void Sleep(std::chrono::nanoseconds duration) = 0;

  int64_t memory_size = 0;  // The query memory that it has allocated and not freed.
  bool is_out_of_memory = false;
  std::chrono::nanoseconds worker_time{};  // For which it has occupied its current worker thread.

 protected:
  ~Computation() = default;
};

void RunCheckpoint();

// Reports work of about `cost` nanoseconds. The estimate only decides how often the clock is read.
// The caller must tolerate that other code runs on its loop meanwhile, and an exception. So it
// must not hold a mutex or be initializing a static variable.
inline void AddWork(size_t cost) {
  int64_t& remaining_cost = Computation::GetThreadState().remaining_cost;
  remaining_cost -= static_cast<int64_t>(cost);
  if (remaining_cost < 0) [[unlikely]]
    RunCheckpoint();
}

// A worker thread is not preempted, so code that runs there returns it voluntarily.
inline bool HasOccupiedWorkerFor(std::chrono::nanoseconds duration) {
  const Computation* computation = Computation::GetCurrent();
  return computation != nullptr && computation->worker_time >= duration;
}

// Returns job(), which runs on another thread if the caller is a computation on an event loop. The
// caller is treated as by AddWork(). `job` owns everything that it uses, because a cancellation
// does not wait for it.
template <typename Job, typename T = std::invoke_result_t<Job&>>
T RunOffLoop(OffLoopWork kind, Job job) {
  Computation* computation = Computation::GetCurrent();
  if (computation == nullptr) return job();
  const auto result = std::make_shared<std::optional<T>>();
  computation->RunOffLoop(kind,
                          [result, job = std::move(job)]() mutable { result->emplace(job()); });
  return std::move(**result);
}

}  // namespace snapshard
