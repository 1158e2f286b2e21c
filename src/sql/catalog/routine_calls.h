#pragma once

#include "sql/catalog/routines.h"

// The call of a routine in an expression. It is a call of kVolatileRoutineFunctionName or
// kStableRoutineFunctionName, whose arguments are the routine's ID, DataType::MakeNullRow() of the
// result that the caller expects, and the routine's inputs. A set is returned as an array.

namespace snapshard::sql {

// The ID of a DO block, whose only input is its body.
inline constexpr ObjectId kInlineRoutineId = 0;

// What these calls need from their session; see FunctionHost.
class RoutineHost {
 public:
  virtual Task<Result<Value>> CallRoutine(const FunctionCall& call) = 0;
  virtual int64_t GetTriggerDepth() const = 0;
  // Runs `task`, which evaluates code of `owner`, with that role as the current one. If
  // `is_restricted`, the task cannot change the session: its settings end with it. Requires: no
  // other statement of the session starts meanwhile, except through `task`.
  virtual Task<Status> RunAsOwner(std::string owner, bool is_restricted, Task<Status> task) = 0;

 protected:
  ~RoutineHost() = default;
};

// Requires: `inputs` have the types of the routine's input parameters.
ExpressionPtr MakeRoutineCall(const RoutineDefinition& routine, const DataType& result,
                              std::vector<ExpressionPtr> inputs);
ExpressionPtr MakeInlinedCall(const RoutineDefinition& routine, const ExpressionPtr& body,
                              std::vector<ExpressionPtr> inputs);
// Replaces each body by NULL, which leaves what the text of `expression` shows.
ExpressionPtr RemoveInlinedBodies(const ExpressionPtr& expression);
// Returns a set-returning function that takes the value of such a call, and yields each result.
BoundFunction MakeResultScan(const RoutineDefinition& routine, Type result_type);
// The same for any array.
BoundFunction MakeSetScan(Type element_type);
// Whether `function` is one of these two, which use no session.
bool IsResultScan(const FunctionDefinition& function);

// `expression` may be null.
std::vector<ObjectId> ListCalledRoutines(const ExpressionPtr& expression);
bool CallsVolatileRoutine(const ExpressionPtr& expression);

// Whether nothing but a routine can read or change the session in `expression`.
bool UsesSessionOnlyForRoutines(const Expression& expression);

// The stored default with the current labels of its enums.
ExpressionPtr GetCurrentDefault(const Catalog& catalog, const RoutineParameter& parameter);

// For RegisterCatalogFunctions().
void RegisterRoutineCalls();

}  // namespace snapshard::sql
