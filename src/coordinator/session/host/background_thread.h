#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "common/task.h"
#include "runtime/event_loop.h"

namespace snapshard {

// Parses and plans large statements. On the loop that could take seconds, which would stall
// its other sessions and let its manager session expire.
class BackgroundThread {
 public:
  // A text of this size takes about 20 ms.
  static constexpr size_t kMinTextSize = size_t{256} << 10;

  explicit BackgroundThread(EventLoop& loop) : loop_(loop) {}

  // `job` owns everything that it uses: it runs on even if the task is destroyed.
  template <typename Job>
  Task<std::invoke_result_t<Job>> Run(Job job) {
    struct Outcome {
      explicit Outcome(EventLoop& loop) : has_result(loop) {}
      Condition has_result;
      std::optional<std::invoke_result_t<Job>> result;
    };
    const auto outcome = std::make_shared<Outcome>(loop_);
    if (worker_ == nullptr) worker_ = loop_.CreateWorker({.name = "planner"});
    worker_->Submit([outcome, job = std::move(job)] { outcome->result.emplace(job()); },
                    [outcome] { outcome->has_result.NotifyAll(); });
    co_await outcome->has_result.Wait();
    co_return *std::move(outcome->result);
  }

 private:
  EventLoop& loop_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace snapshard
