#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstddef>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "common/query_memory.h"
#include "common/stoppable_job.h"
#include "common/task.h"
#include "runtime/event_loop.h"

namespace snapshard {

// Parses and plans large statements, and formats wide rows. On the loop that could take seconds,
// which would stall its other sessions and let its manager session expire.
class BackgroundThread {
 public:
  // A text of this size takes about 20 ms.
  static constexpr size_t kMinTextSize = size_t{256} << 10;

  // `name` has static storage duration.
  BackgroundThread(EventLoop& loop, const char* name, int thread_count)
      : loop_(loop), name_(name), thread_count_(thread_count) {}

  // `job` returns a Result, and owns everything that it uses: if the task is destroyed, it runs on
  // until its next checkpoint. Fails with 53200 if it exceeds its share of the query memory.
  template <typename Job>
  Task<std::invoke_result_t<Job>> Run(Job job) {
    struct Outcome {
      explicit Outcome(EventLoop& loop) : is_finished(loop) {}
      Condition is_finished;
      std::atomic<bool> is_abandoned = false;
      std::optional<std::invoke_result_t<Job>> result;
    };
    const auto outcome = std::make_shared<Outcome>(loop_);
    const absl::Cleanup abandon_job = [&] { outcome->is_abandoned = true; };
    if (worker_ == nullptr) worker_ = loop_.CreateWorker({name_, thread_count_});
    worker_->Submit(
        [outcome, job = std::move(job)] {
          TryUntilAbandoned(outcome->is_abandoned, [&] { outcome->result.emplace(job()); });
        },
        [outcome] { outcome->is_finished.NotifyAll(); });
    co_await outcome->is_finished.Wait();
    if (!outcome->result) co_return MakeQueryMemoryError();
    co_return *std::move(outcome->result);
  }

 private:
  EventLoop& loop_;
  const char* name_;
  int thread_count_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace snapshard
