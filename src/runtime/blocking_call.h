#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "runtime/event_loop.h"

namespace snapshard {

// Runs `job` on `worker`, and passes its result to `done` on the event loop.
template <typename Job, typename Done>
void RunBlockingCall(Worker& worker, Job job, Done done) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Job&>>>();
  worker.Submit([result, job = std::move(job)]() mutable { result->emplace(job()); },
                [result, done = std::move(done)]() mutable { done(std::move(**result)); });
}

}  // namespace snapshard
