#pragma once

// Synchronous jobs that a checkpoint can unwind, but never suspends.

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>

namespace snapshard {

// Returns false if `job` was unwound, because it has reported more than `max_cost` to AddWork(),
// or was about to start an OffLoopWork::kLongFunctionCall.
bool TryWithBoundedCost(int64_t max_cost, absl::FunctionRef<void()> job);

// Returns false if `job` was unwound, because `is_abandoned` is set or the job has exceeded its
// share of the query memory.
bool TryUntilAbandoned(const std::atomic<bool>& is_abandoned, absl::FunctionRef<void()> job);

}  // namespace snapshard
