#include "common/stoppable_job.h"

#include "common/computation.h"
#include "common/planning_work.h"
#include "common/scoped_value.h"

namespace snapshard {
namespace {

class StoppableComputation final : public Computation {
 public:
  // Only a computation with `is_abandoned` is limited by the query memory.
  StoppableComputation(int64_t max_cost, const std::atomic<bool>* is_abandoned)
      : max_cost_(max_cost), is_abandoned_(is_abandoned) {}

  bool TryJob(absl::FunctionRef<void()> job) {
    const ScopedValue state(GetThreadState(), {this, kCostPerCheckpoint});
    try {
      job();
      return true;
    } catch (const ComputationUnwind&) {
      return false;
    }
  }
  // As of the last checkpoint.
  int64_t GetCost() const { return cost_; }

 private:
  void RunCheckpoint() override {
    cost_ += kCostPerCheckpoint - GetThreadState().remaining_cost;
    if (cost_ > max_cost_ || (is_abandoned_ != nullptr && (*is_abandoned_ || is_out_of_memory)))
      throw ComputationUnwind();
  }
  void Sleep(std::chrono::nanoseconds /*duration*/) override { throw ComputationUnwind(); }
  void RunOffLoop(OffLoopWork kind, Function<void()> job) override {
    if (kind == OffLoopWork::kLongFunctionCall && (is_abandoned_ == nullptr || *is_abandoned_))
      throw ComputationUnwind();
    job();
  }

  int64_t max_cost_;
  const std::atomic<bool>* is_abandoned_;
  int64_t cost_ = 0;
};

}  // namespace

bool TryWithBoundedCost(int64_t max_cost, absl::FunctionRef<void()> job) {
  StoppableComputation computation(max_cost, nullptr);
  const bool is_finished = computation.TryJob(job);
  AddPlanningWork(computation.GetCost());  // A plan can fold any number of constants.
  return is_finished;
}

bool TryUntilAbandoned(const std::atomic<bool>& is_abandoned, absl::FunctionRef<void()> job) {
  return !is_abandoned && StoppableComputation(INT64_MAX, &is_abandoned).TryJob(job);
}

}  // namespace snapshard
