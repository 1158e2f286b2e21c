#pragma once

#include <cstdint>
#include <memory>

#include "common/computation.h"

namespace snapshard {

// A computation that runs coroutines. Its checkpoints fail it with 53200 while `memory_size`
// exceeds `memory_limit`.
class LimitedComputation : public Computation {
 public:
  // Each sort and hash table spills at this fraction of the limit, since a plan can have several.
  static constexpr int64_t kSpillDivisor = 8;

  // Null outside a computation. Requires: the caller is a coroutine, or its direct callee.
  static LimitedComputation* GetCurrent() {
    return static_cast<LimitedComputation*>(Computation::GetCurrent());
  }
  static int64_t GetCurrentLimit() {
    const LimitedComputation* computation = GetCurrent();
    return computation != nullptr ? computation->memory_limit : 0;
  }

  // The later computations of its transaction or request inherit these.
  int64_t memory_limit = 0;  // In bytes, or 0 for none.
  // What the statements of a transaction with a limit hold between their computations, or null.
  std::shared_ptr<int64_t> retained_size;

 protected:
  ~LimitedComputation() = default;
};

}  // namespace snapshard
