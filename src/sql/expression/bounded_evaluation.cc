#include "sql/expression/bounded_evaluation.h"

#include "common/computation.h"
#include "common/scoped_value.h"
#include "sql/expression/evaluator.h"

namespace snapshard::sql {
namespace {

class BoundedComputation final : public Computation {
 private:
  static constexpr int64_t kMaxCost = int64_t{4} << 20;

  void RunCheckpoint() override {
    cost_ += kCostPerCheckpoint - GetThreadState().remaining_cost;
    if (cost_ > kMaxCost) throw ComputationUnwind();
  }
  void Sleep(std::chrono::nanoseconds /*duration*/) override { throw ComputationUnwind(); }
  void RunOffLoop(OffLoopWork /*kind*/, Function<void()> job) override { job(); }

  int64_t cost_ = 0;
};

}  // namespace

Result<Value> EvaluateWithBoundedCost(const Expression& expression, RowView row,
                                      const EvaluationContext& context) {
  BoundedComputation computation;
  const ScopedValue state(Computation::GetThreadState(),
                          {&computation, Computation::kCostPerCheckpoint});
  try {
    return Evaluate(expression, row, context);
  } catch (const ComputationUnwind&) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "expression is too expensive to evaluate in this context");
  }
}

}  // namespace snapshard::sql
