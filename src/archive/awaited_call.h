#pragma once

#include <optional>

#include "runtime/blocking_call.h"
#include "runtime/lifetime.h"

namespace snapshard::archive {

// Passes a callback to `start`, and returns that callback's argument.
template <typename T, typename Start>
Task<T> AwaitCallback(EventLoop& loop, Start start) {
  std::optional<T> result;
  Condition finished(loop);
  const Lifetime lifetime;
  start(lifetime.Guard([&](T value) {
    result.emplace(std::move(value));
    finished.NotifyAll();
  }));
  while (!result) co_await finished.Wait();
  co_return *std::move(result);
}

// If `job` refers to the caller's frame, `worker` must be destroyed before that frame.
template <typename Job, typename T = std::invoke_result_t<Job&>>
Task<T> AwaitBlockingCall(EventLoop& loop, Worker& worker, Job job) {
  co_return co_await AwaitCallback<T>(
      loop, [&](auto done) { RunBlockingCall(worker, std::move(job), std::move(done)); });
}

}  // namespace snapshard::archive
