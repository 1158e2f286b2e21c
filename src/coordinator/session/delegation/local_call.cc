#include "coordinator/session/delegation/local_call.h"

#include "common/scoped_value.h"
#include "common/stoppable_job.h"
#include "coordinator/session/cache/program_hosting.h"
#include "sql/catalog/routine_calls.h"
#include "sql/expression/clock_use.h"
#include "sql/functions/ascii_variants.h"
#include "sql/functions/user_type_functions.h"
#include "sql/routine/interpreter.h"

namespace snapshard::delegation {
namespace {

using sql::program::QueryIndex;
using sql::program::QueryInputs;
using sql::program::QueryRequest;
using sql::program::QueryResult;

// The primary's loop serves the whole group, so a call that exceeds one of these is declined.
constexpr size_t kMaxDepth = 8;
constexpr size_t kMaxStepCount = 10'000;  // Of the expressions, queries and rows of a call.
constexpr int64_t kMaxPlanningCost = int64_t{8} << 20;  // Of one query. About 10 ms.
// Afterwards the whole call is repeated.
constexpr int kMaxQueryRestartCount = 2;

// What the frames of one call share in place of a session.
class LocalSession final : public sql::FunctionHost,
                           public sql::RoutineHost,
                           public sql::VirtualTableSource {
 public:
  LocalSession(DecodedCatalog& catalog, const std::shared_ptr<const CallDefinition>& definition,
               const CallArguments& arguments, CallAccess& access)
      : catalog_(catalog),
        definition_(*definition),
        arguments_(arguments),
        transaction_(access, definition, catalog.fragments) {}

  // `values` are as in CallArguments.
  Task<Result<sql::Value>> RunRoutine(ObjectId id, sql::RowView values, bool is_ascii_call);
  Task<Result<QueryResult>> RunQuery(CompiledRoutine& routine, const QueryRequest& request);

  const std::shared_ptr<const sql::Catalog>& GetCatalog() const { return catalog_.catalog; }
  const sql::AccessContext& GetAccessContext() const { return definition_.access; }
  sql::EvaluationContext GetEvaluationContext(sql::RowView parameters = {}) {
    return {.parameters = parameters, .settings = arguments_.settings, .host = this};
  }
  const Status& GetFailure() const { return transaction_.GetFailure(); }
  // Returns false once the call has exceeded kMaxStepCount.
  bool CountSteps(size_t count) { return (step_count_ += count) <= kMaxStepCount; }

 private:
  bool SupportsFunction(const sql::FunctionDefinition& function) const override {
    return function.name == sql::kRecordFieldFunction;
  }
  Task<Result<sql::Value>> CallRoutine(const sql::FunctionCall& call) override {
    return RunRoutine(static_cast<ObjectId>(call[0].AsInteger()), call.arguments.subspan(1),
                      sql::IsAsciiCall(call.argument_types));
  }
  int64_t GetTriggerDepth() const override { return 0; }
  Task<Status> RunAsOwner(std::string, bool, Task<Status>) override {
    co_return MakeDeclinedCallError("it changes the role");
  }
  Task<Result<std::vector<sql::Row>>> ReadVirtualTable(std::string_view) override {
    co_return MakeDeclinedCallError("it reads a system table");
  }

  Result<std::shared_ptr<const PlannedStatement>> GetPlan(CompiledRoutine& routine,
                                                          const QueryRequest& request) const;
  Task<Status> ReadResult(const PlannedStatement& plan, const QueryRequest& request,
                          QueryResult& result);

  DecodedCatalog& catalog_;
  const CallDefinition& definition_;
  const CallArguments& arguments_;
  LocalTransaction transaction_;
  const sql::RoutineDefinition* running_routine_ = nullptr;
  size_t depth_ = 0;
  size_t step_count_ = 0;
};

class LocalFrame final : public sql::program::ProgramHost {
 public:
  LocalFrame(LocalSession& session, CompiledRoutine& routine, bool is_ascii_call)
      : session_(session), routine_(routine), is_ascii_call_(is_ascii_call) {}

  const std::shared_ptr<const sql::Catalog>& GetCatalog() override { return session_.GetCatalog(); }
  const std::shared_ptr<const sql::Catalog>& GetCallerCatalog() override { return GetCatalog(); }
  const sql::AccessContext& GetAccessContext() override { return session_.GetAccessContext(); }
  sql::EvaluationContext GetEvaluationContext() override { return session_.GetEvaluationContext(); }
  bool IsAsciiCall() const override { return is_ascii_call_; }

  Status RecordDomainUse(ObjectId domain_id) override {
    std::vector<ObjectId> grant_ids;
    return CheckDomainPrivileges(*GetCatalog(), *GetCatalog(), GetAccessContext(), domain_id,
                                 grant_ids);
  }
  // As a query, an expression that it omits declines the call.
  sql::ExpressionPtr FindExpression(QueryIndex index, const QueryInputs& inputs) override {
    sql::ExpressionPtr expression =
        routine_.FindExpression(index, inputs, GetCatalog(), GetAccessContext()).expression;
    return expression != nullptr && session_.CountSteps(1) && !sql::ReadsClock(*expression)
               ? expression
               : nullptr;
  }
  Task<Result<QueryResult>> RunQuery(std::span<QueryRequest> requests,
                                     absl::FunctionRef<bool()> /*update_inputs*/) override {
    return session_.RunQuery(routine_, requests[0]);
  }
  bool NeedsLookahead() const override { return false; }
  bool IsRaiseUnlikely() const override { return false; }
  void RecordRaise(SqlState /*code*/) override {}

  Task<Result<std::optional<Error>>> RunProtected(Task<Status>,
                                                  absl::FunctionRef<bool(SqlState)>) override {
    co_return MakeDeclinedCallError("it has an exception handler");
  }
  Task<Status> SendNotice(std::string_view, const Error&) override {
    co_return MakeDeclinedCallError("it raises a notice");
  }

 private:
  LocalSession& session_;
  CompiledRoutine& routine_;
  const bool is_ascii_call_;
};

Task<Result<sql::Value>> LocalSession::RunRoutine(ObjectId id, sql::RowView values,
                                                  bool is_ascii_call) {
  const sql::Catalog& catalog = *GetCatalog();
  const auto* routine = catalog.Find<sql::RoutineDefinition>(id);
  if (routine == nullptr || depth_ == kMaxDepth ||
      (running_routine_ != nullptr && !CanNestInDelegatedCall(*routine, *running_routine_)))
    co_return MakeDeclinedCallError("a nested call needs the session");
  // The coordinator has checked the outermost call, possibly for another role than its definer.
  if (running_routine_ != nullptr) {
    CO_RETURN_IF_ERROR(sql::CheckPrivilege(catalog, GetAccessContext(), *routine,
                                           sql::kExecutePrivilege, routine->GetKindName()));
  }
  CO_ASSIGN_OR_RETURN(const auto compiled, catalog_.routines.Compile(catalog, *routine));
  sql::DataType result_type = GetExpectedResultType(catalog, *routine, values[0]);
  RestoreRowTypeId(catalog, *routine, result_type);
  const ScopedValue running_routine(running_routine_, routine);
  const ScopedValue depth(depth_, depth_ + 1);
  LocalFrame frame(*this, *compiled, is_ascii_call);
  co_return co_await sql::program::RunProgram(compiled->GetProgram(), *routine, values.subspan(1),
                                              result_type, frame);
}

Result<std::shared_ptr<const PlannedStatement>> LocalSession::GetPlan(
    CompiledRoutine& routine, const QueryRequest& request) const {
  if (request.dynamic_text) return MakeDeclinedCallError("it has dynamic SQL");
  const auto statement = routine.GetStatement(request.index, request.inputs);
  if (statement->GetNode().GetIf<sql::ast::Query>() == nullptr)
    return MakeDeclinedCallError("it has a utility statement");
  const PlanningInputs inputs{GetCatalog(), GetAccessContext(), request.inputs.types,
                              arguments_.settings.time_zone};
  if (auto plan = statement->FindPlan(inputs)) return plan;
  const sql::RowCounts row_counts(definition_.row_counts.begin(), definition_.row_counts.end());
  Result<std::shared_ptr<const PlannedStatement>> plan = nullptr;
  if (!TryWithBoundedCost(kMaxPlanningCost, [&] {
        plan = statement->CreatePlan(inputs, row_counts,
                                     {.group_count = definition_.bucket_map.group_count});
      }))
    return MakeDeclinedCallError("a query is too complex");
  if (plan.IsOk()) statement->StorePlan(*plan);
  return plan;
}

Task<Result<QueryResult>> LocalSession::RunQuery(CompiledRoutine& routine,
                                                 const QueryRequest& request) {
  if (!CountSteps(1)) co_return MakeDeclinedCallError("it takes too many steps");
  CO_ASSIGN_OR_RETURN(const auto plan, GetPlan(routine, request));
  const bool is_volatile = routine.GetDefinition().volatility == sql::Volatility::kVolatile;
  if (!plan->is_delegable || plan->parameter_types.size() > request.inputs.values.size() ||
      (!is_volatile && (plan->acquires_locks || plan->command != sql::CommandKind::kSelect)))
    co_return MakeDeclinedCallError("a query needs the session");
  for (int restart_count = 0;; ++restart_count) {
    QueryResult result =
        CreateQueryResult(plan->result.get(), request, arguments_.memory_budget_bytes);
    transaction_.StartQuery(plan->acquires_locks);
    CO_RETURN_IF_ERROR(co_await ReadResult(*plan, request, result));
    // The queries of a stable routine share one snapshot.
    const bool may_restart = is_volatile && restart_count < kMaxQueryRestartCount;
    CO_ASSIGN_OR_RETURN(const bool is_valid, co_await transaction_.FinishQuery(may_restart));
    if (!is_valid) continue;
    DescribePlan(*GetCatalog(), *plan, request, result);
    co_return result;
  }
}

Task<Status> LocalSession::ReadResult(const PlannedStatement& plan, const QueryRequest& request,
                                      QueryResult& result) {
  const auto execution =
      sql::Execution::Start(plan.plan, {.transaction = transaction_,
                                        .virtual_tables = *this,
                                        .context = GetEvaluationContext(request.inputs.values),
                                        .memory_budget_bytes = arguments_.memory_budget_bytes,
                                        .catalog = GetCatalog()});
  const bool is_select = plan.command == sql::CommandKind::kSelect;
  const uint64_t max_row_count = is_select ? request.max_row_count : QueryRequest::kAllRows;
  // A plan that locks does all its work in the first read.
  const bool has_row_limit = !plan.acquires_locks && max_row_count != QueryRequest::kAllRows;
  for (sql::RowBatch batch; !execution->IsFinished() && result.row_count < max_row_count;) {
    CO_RETURN_IF_ERROR(co_await execution->ReadRows(
        batch, has_row_limit ? max_row_count - result.row_count : QueryRequest::kAllRows));
    if (!CountSteps(batch.GetRowCount())) co_return MakeDeclinedCallError("it has too many rows");
    for (size_t index = 0; index < batch.GetRowCount() && result.row_count < max_row_count;
         ++index, ++result.row_count) {
      if (result.returns_rows && request.keeps_rows)
        CO_RETURN_IF_ERROR(result.rows.AddRow(batch.GetRow(index)));
    }
  }
  if (!is_select && plan.command < sql::CommandKind::kCall)
    result.row_count = execution->GetAffectedRowCount();
  co_return Status();
}

}  // namespace

Task<Result<sql::Value>> RunLocalCall(DecodedCatalog& catalog,
                                      const std::shared_ptr<const CallDefinition>& definition,
                                      const CallArguments& arguments, CallAccess& access) {
  LocalSession session(catalog, definition, arguments, access);
  Result<sql::Value> result = co_await session.RunRoutine(definition->routine_id, arguments.values,
                                                          arguments.is_ascii_call);
  const Status& failure = session.GetFailure();
  if (result.IsOk() && failure.IsOk()) co_return result;
  if (failure.HasCode(kOutdatedCall)) co_return failure;
  // Unlike `failure`, the result has the routine's location.
  if (IsLockFailure(failure))
    co_return IsLockFailure(result.GetStatus()) ? result.GetStatus() : failure;
  // Any other error can stem from an undecided version, so the coordinator finds it again.
  co_return MakeDeclinedCallError(
      (failure.IsOk() ? result.GetStatus() : failure).GetError().message);
}

}  // namespace snapshard::delegation
