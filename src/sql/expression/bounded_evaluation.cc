#include "sql/expression/bounded_evaluation.h"

#include "common/computation.h"
#include "common/stoppable_job.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/call_cost.h"

namespace snapshard::sql {

Result<Value> EvaluateWithBoundedCost(const Expression& expression, RowView row,
                                      const EvaluationContext& context) {
  constexpr int64_t kMaxCost = int64_t{4} << 20;
  bool hashes_password = false;
  VisitExpression(expression, [&](const Expression& node) {
    hashes_password |=
        node.function.definition != nullptr && HashesPassword(*node.function.definition);
  });
  if (hashes_password && Computation::GetCurrent() != nullptr)
    return Evaluate(expression, row, context);
  Result<Value> value = Value();
  if (TryWithBoundedCost(kMaxCost, [&] { value = Evaluate(expression, row, context); }))
    return value;
  return MakeError(sql_state::kProgramLimitExceeded,
                   "expression is too expensive to evaluate in this context");
}

}  // namespace snapshard::sql
