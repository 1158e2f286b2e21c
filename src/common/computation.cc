#include "common/computation.h"

#include "common/scoped_value.h"

namespace snapshard {
namespace {

class BoundedComputation final : public Computation {
 public:
  explicit BoundedComputation(int64_t max_cost) : remaining_cost_(max_cost) {}

 private:
  void RunCheckpoint() override {
    remaining_cost_ -= kCostPerCheckpoint - GetThreadState().remaining_cost;
    if (remaining_cost_ < 0) throw ComputationUnwind();
  }
  void Sleep(std::chrono::nanoseconds /*duration*/) override { throw ComputationUnwind(); }
  void RunOffLoop(OffLoopWork /*kind*/, Function<void()> job) override { job(); }

  int64_t remaining_cost_;
};

}  // namespace

bool TryWithBoundedCost(int64_t max_cost, absl::FunctionRef<void()> job) {
  BoundedComputation computation(max_cost);
  const ScopedValue state(Computation::GetThreadState(),
                          {&computation, Computation::kCostPerCheckpoint});
  try {
    job();
    return true;
  } catch (const ComputationUnwind&) {
    return false;
  }
}

void RunCheckpoint() {
  Computation::ThreadState& state = Computation::GetThreadState();
  if (state.computation != nullptr) state.computation->RunCheckpoint();
  state.remaining_cost = Computation::kCostPerCheckpoint;
}

}  // namespace snapshard
