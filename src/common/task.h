#pragma once

#include <coroutine>
#include <optional>
#include <utility>

#include "common/check.h"
#include "common/computation.h"
#include "common/scoped_value.h"

namespace snapshard {
namespace task_internal {

template <typename T>
struct ResultSlot {
  template <typename U = T>
  void return_value(U&& value) {
    result.emplace(std::forward<U>(value));
  }
  T TakeResult() { return *std::move(result); }

  std::optional<T> result;
};

template <>
struct ResultSlot<void> {
  void return_void() {}
  void TakeResult() {}
};

// Requires: an exception is being handled.
void TerminateUnlessUnwinding() noexcept;

}  // namespace task_internal

// A coroutine that starts when it is awaited, or when Start() is called.
//
// The Task owns the frame. Destroying a suspended Task cancels it, along with every Task that it
// awaits, so each awaitable must deregister itself in its destructor. Reference parameters must
// outlive the Task.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ResultSlot<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    // The callers stay suspended, and are destroyed with their computation.
    void unhandled_exception() noexcept {
      task_internal::TerminateUnlessUnwinding();
      continuation = std::noop_coroutine();
    }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    Task previous(std::exchange(handle_, std::exchange(other.handle_, {})));
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Runs a root coroutine until it first suspends or finishes. It is no part of the caller's
  // computation.
  void Start() {
    const ScopedValue computation(Computation::GetThreadState().computation, nullptr);
    handle_.resume();
  }
  bool IsDone() const { return handle_.done(); }

  // Requires: IsDone().
  T TakeResult() {
    CHECK(IsDone());
    return handle_.promise().TakeResult();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) noexcept {
    handle_.promise().continuation = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeResult(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Returns the result of a task that never suspends.
template <typename T>
T RunSynchronously(Task<T> task) {
  task.Start();
  return task.TakeResult();
}

}  // namespace snapshard
