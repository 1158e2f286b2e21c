#include "sql/routine/lookahead.h"

#include <absl/container/inlined_vector.h>

#include "sql/expression/clock_use.h"

namespace snapshard::sql::program {
namespace {

// It bounds the work for each statement of a long body whose statements cannot start early.
constexpr size_t kMaxLookaheadCount = 16;

class Lookahead {
 public:
  Lookahead(const Program& program, const Variables& variables, ProgramHost& host)
      : program_(program), variables_(variables), host_(host) {}

  std::vector<QueryRequest> ListRequests(std::span<const Statement> statements, bool ends_call) {
    size_t index = 0;
    while (index < std::min(statements.size(), kMaxLookaheadCount) &&
           (TryAddRequest(statements[index]) || TrySkipAssignment(statements[index]) ||
            IsGuard(statements[index])))
      ++index;
    const auto* exit =
        index < statements.size() ? std::get_if<Return>(&statements[index].node) : nullptr;
    requests_.back().is_last = exit != nullptr ? !exit->is_next && IsPure(exit->value)
                                               : index == statements.size() && ends_call;
    return std::move(requests_);
  }

 private:
  bool TryAddRequest(const Statement& statement) {
    const auto* execution = std::get_if<Execution>(&statement.node);
    if (execution == nullptr || execution->command.is_dynamic) return false;
    const Query& query = program_.queries[execution->command.query];
    const auto is_assigned = [&](const Reference& reference) {
      return std::ranges::count(assigned_variables_, reference.target.variable) > 0;
    };
    if (!requests_.empty() &&
        (!query.node->GetIf<ast::Query>() || std::ranges::any_of(query.references, is_assigned)))
      return false;
    requests_.push_back(MakeRequest(program_, variables_, *execution));
    for (const Target& target : execution->targets) assigned_variables_.push_back(target.variable);
    return true;
  }

  bool TrySkipAssignment(const Statement& statement) {
    if (const auto* diagnostics = std::get_if<Diagnostics>(&statement.node)) {
      for (const auto& [target, name] : diagnostics->items)
        assigned_variables_.push_back(target.variable);
      return true;
    }
    const auto* assignment = std::get_if<Assignment>(&statement.node);
    if (assignment == nullptr || !IsPure(assignment->value) ||
        !IsPure(assignment->target.subscript))
      return false;
    assigned_variables_.push_back(assignment->target.variable);
    return true;
  }

  // Whether the expression uses no session and no clock. An assignment can change the types of a
  // record's fields, and with them the choice of a function.
  bool IsPure(std::optional<QueryIndex> index) const {
    if (!index) return true;
    const Query& query = program_.queries[*index];
    for (const Reference& reference : query.references) {
      const DataType& type = variables_.GetType(reference.target.variable);
      if (type.type.Is(TypeId::kRecord) && type.fields.empty() &&
          std::ranges::count(assigned_variables_, reference.target.variable) > 0)
        return false;
    }
    const ExpressionPtr expression = host_.FindExpression(*index, variables_.GetInputs(query));
    return expression != nullptr && !expression->Has(Expression::kAsync) &&
           !ReadsClock(*expression);
  }

  // A test of returned values can fail often, and after the last request would abort the successors
  // in a chain.
  bool IsRareFailure(std::optional<QueryIndex> condition) const {
    const auto is_returned = [&](const Reference& reference) {
      const VariableIndex variable = reference.target.variable;
      return variable != program_.found_variable &&
             std::ranges::count(assigned_variables_, variable) > 0;
    };
    return !condition ||
           ((host_.IsRaiseUnlikely() ||
             std::ranges::none_of(program_.queries[*condition].references, is_returned)) &&
            IsPure(condition));
  }

  // Whether `statement` either has no effect or fails, and runs no query.
  bool IsGuard(const Statement& statement) const {
    if (const auto* raise = std::get_if<Raise>(&statement.node)) {
      return raise->level == "exception" &&
             std::ranges::all_of(raise->arguments,
                                 [&](QueryIndex index) { return IsPure(index); }) &&
             std::ranges::all_of(raise->options,
                                 [&](const auto& option) { return IsPure(option.second); });
    }
    if (const auto* assertion = std::get_if<Assertion>(&statement.node))
      return IsRareFailure(assertion->condition) && IsPure(assertion->message);
    const auto* conditional = std::get_if<Conditional>(&statement.node);
    return conditional != nullptr && !conditional->operand &&
           std::ranges::all_of(conditional->branches, [&](const auto& branch) {
             return std::ranges::all_of(branch.body,
                                        [&](const Statement& inner) { return IsGuard(inner); }) &&
                    IsRareFailure(branch.condition);
           });
  }

  const Program& program_;
  const Variables& variables_;
  ProgramHost& host_;
  absl::InlinedVector<VariableIndex, 8> assigned_variables_ = {program_.found_variable};
  std::vector<QueryRequest> requests_;
};

}  // namespace

QueryRequest MakeRequest(const Program& program, const Variables& variables,
                         const Execution& statement) {
  const Query& query = program.queries[statement.command.query];
  QueryRequest request{.index = statement.command.query,
                       .inputs = variables.GetInputs(query),
                       .keeps_rows = !statement.is_perform};
  if (!statement.targets.empty()) request.max_row_count = statement.is_strict ? 2 : 1;
  return request;
}

std::vector<QueryRequest> ListCertainRequests(const Program& program, const Variables& variables,
                                              std::span<const Statement> statements, bool ends_call,
                                              ProgramHost& host) {
  return Lookahead(program, variables, host).ListRequests(statements, ends_call);
}

}  // namespace snapshard::sql::program
