#include "sql/executor/calling_statement.h"

#include "sql/catalog/routine_calls.h"
#include "sql/executor/executable_plan.h"
#include "sql/plan/visit_fields.h"

namespace snapshard::sql {
namespace {

size_t CountCalls(const PhysicalNode& node) {
  size_t count = 0;
  VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
    count += ListCalledRoutines(expression).size();
  });
  for (const PhysicalNode& child : node.children) count += CountCalls(child);
  return count;
}

// Whether `node` evaluates each of its calls for one row, and makes no other use of the session.
bool CallsOnlyOnce(const PhysicalNode& node) {
  bool is_eligible =
      std::visit(Overloaded{[](const physical::Values& values) { return values.rows.size() == 1; },
                            [](const physical::Project&) { return true; },
                            [](const physical::FunctionScan&) { return true; },
                            [](const auto&) { return false; }},
                 node.operation);
  bool has_call = false;
  VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
    is_eligible &= expression == nullptr || UsesSessionOnlyForRoutines(*expression);
    has_call |= !ListCalledRoutines(expression).empty();
  });
  for (const PhysicalNode* input = &node; has_call && !input->children.empty();) {
    input = input->children.data();
    is_eligible &= !std::holds_alternative<physical::FunctionScan>(input->operation);
  }
  return is_eligible && std::ranges::all_of(node.children, CallsOnlyOnce);
}

}  // namespace

bool IsStatementError(SqlState code) {
  constexpr std::string_view kClasses[] = {"08", "28", "40", "53", "57", "58", "72", "XX"};
  return std::ranges::count(kClasses, code.GetText().substr(0, 2)) == 0;
}

RoutineUse GetRoutineUse(const ExecutablePlan& plan) {
  if (!plan.triggers.calls.empty()) return RoutineUse::kOther;
  size_t count = CountCalls(plan.root);
  for (const InitialStep& step : plan.initial_steps) count += CountCalls(step.node);
  for (const InsertionStep& step : plan.insertion_steps) count += CountCalls(step.node);
  for (const DeferredStep& step : plan.deferred_steps) count += CountCalls(step.node);
  for (const BufferPlan& buffer : plan.buffers)
    count += buffer.producer ? CountCalls(*buffer.producer) : 0;
  if (count == 0) return RoutineUse::kNone;
  const bool is_sole_call = count == 1 && plan.initial_steps.empty() && plan.buffers.empty() &&
                            plan.table_accesses.GetAccesses().empty() && CallsOnlyOnce(plan.root);
  return is_sole_call ? RoutineUse::kSoleCall : RoutineUse::kOther;
}

}  // namespace snapshard::sql
