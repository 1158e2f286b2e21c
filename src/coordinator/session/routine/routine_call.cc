#include "coordinator/session/routine/routine_call.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/session/cache/program_hosting.h"
#include "coordinator/session/query/query_execution.h"
#include "coordinator/session/routine/call_delegation.h"
#include "coordinator/session/routine/routine_frame.h"
#include "coordinator/session/state/latest_privileges.h"
#include "coordinator/session/state/variable_access.h"
#include "sql/catalog/printed_collations.h"
#include "sql/catalog/triggers.h"
#include "sql/functions/ascii_variants.h"

namespace snapshard {
namespace {

Result<std::shared_ptr<CompiledRoutine>> CompileRoutine(SessionState& session,
                                                        const sql::FunctionCall& call) {
  const auto id = static_cast<ObjectId>(call[0].AsInteger());
  if (id == sql::kInlineRoutineId) {
    auto block = std::make_shared<sql::RoutineDefinition>();
    block->name = "inline_code_block";
    block->result_type_id = sql::Type(sql::TypeId::kVoid).GetOid();
    block->body = call[2].AsString();
    return CompiledRoutine::Create(std::move(block));
  }
  // A cursor or an enclosing statement can be older than the catalog.
  const auto* routine = session.GetCatalog().Find<sql::RoutineDefinition>(id);
  if (routine == nullptr)
    return MakeError(sql_state::kUndefinedFunction, "function {} does not exist",
                     call[0].AsString());
  return session.host.GetRoutineCache().Compile(session.GetCatalog(), *routine);
}

// The caller needs the privilege even within a view, and in the latest catalog too. The result has
// that catalog only if the call must not use older definitions.
Task<Result<LatestPrivileges>> CheckExecutePrivilege(SessionState& session,
                                                     const sql::RoutineDefinition& routine) {
  const auto check = [&](const sql::Catalog& catalog) {
    return sql::CheckPrivilege(catalog, session.GetAccessContext(),
                               *catalog.Find<sql::RoutineDefinition>(routine.id),
                               sql::kExecutePrivilege, routine.GetKindName());
  };
  CO_RETURN_IF_ERROR(check(session.GetCatalog()));
  TableAccessSet accesses;
  accesses.Add({routine.id, TableAccess::kRead});
  CO_ASSIGN_OR_RETURN(const LatestPrivileges latest,
                      co_await LoadLatestPrivileges(session, session.block.GetCatalog(), accesses));
  session.block.RecordPrivilegeCheck(accesses);
  if (latest.newest == nullptr) co_return latest;
  CO_RETURN_IF_ERROR(check(*latest.catalog));
  if (session.block.IsReadCommitted()) co_return LatestPrivileges();
  if ((sql::IsRoutineReplaced(routine, *latest.newest) ||
       sql::HasOtherOverloads(routine, session.GetCatalog(), *latest.newest)) &&
      (routine.is_security_definer || IsWithinAccessControl(session, latest)))
    co_return MakeConcurrentSchemaChangeError();
  co_return latest;
}

// After an error, the rollback restores the variables.
Task<Result<sql::Value>> RunWithSettings(SessionState& session,
                                         const sql::RoutineDefinition& routine,
                                         Task<Result<sql::Value>> body) {
  SessionVariables& variables = session.variables;
  const SessionVariables::State outer_state = variables.GetState();
  for (const sql::StoredSetting& setting : routine.settings)
    CO_RETURN_IF_ERROR(
        co_await SetVariable(session, setting.name, setting.text, /*is_local=*/true));
  const auto initial_values = variables.GetState().current;
  CO_ASSIGN_OR_RETURN(sql::Value result, co_await std::move(body));
  if (variables.GetState().current == initial_values) {
    variables.RestoreState(outer_state);
    co_return result;
  }
  for (const sql::StoredSetting& setting : routine.settings) {
    const auto get_text = [&](const VariableValues& values) {
      const Result<std::string_view> text = values.GetText(setting.name);
      return std::string(text.IsOk() ? *text : "");
    };
    // A SET without LOCAL outlasts the call.
    const std::string lasting_text = get_text(*variables.GetState().after_commit);
    const std::string text = lasting_text == get_text(*outer_state.after_commit)
                                 ? get_text(*outer_state.current)
                                 : lasting_text;
    CO_RETURN_IF_ERROR(variables.Set(setting.name, text, /*is_local=*/true));
  }
  co_return result;
}

// Sets DataType::is_ascii_only in `row_type`, the type of NEW and OLD in a trigger's call.
void AddColumnCollations(const sql::Catalog& catalog, sql::RowView inputs,
                         sql::DataType& row_type) {
  const auto& parameters = sql::GetTriggerParameters();
  static const size_t kTableIndex =
      std::ranges::find(parameters, "tg_relid", &sql::RoutineParameter::name) - parameters.begin();
  const auto* table = catalog.Find<sql::TableDefinition>(inputs[kTableIndex].AsInteger());
  if (table == nullptr) return;
  for (const sql::ColumnDefinition& column : table->columns) {
    if (column.is_dropped || !sql::IsAsciiCollation(column.collation)) continue;
    for (sql::DataType& field : row_type.fields) field.is_ascii_only |= field.name == column.name;
  }
}

// On a data node if it can, and otherwise in a frame of the session.
Task<Result<sql::Value>> RunBody(SessionState& session, CompiledRoutine& routine,
                                 const sql::FunctionCall& call, const LatestPrivileges& latest,
                                 sql::DataType result_type) {
  const std::shared_ptr<CallProfile> profile = FindCallProfile(session, routine, call);
  if (profile != nullptr) {
    CO_ASSIGN_OR_RETURN(
        std::optional<sql::Value> result,
        co_await TryDelegateCall(session, routine.GetDefinition().id, *profile, call));
    if (result) co_return *std::move(result);
  }
  CallTrace trace;
  RoutineFrame frame(session, routine, call.context.statement, latest,
                     profile != nullptr ? &trace : nullptr);
  const sql::RowView inputs = call.arguments.subspan(2);
  Result<sql::Value> result =
      co_await frame.Run(inputs, std::move(result_type), sql::IsAsciiCall(call.argument_types));
  if (profile != nullptr)
    RecordCoordinatorCall(session, *profile, trace, inputs, result.GetStatus());
  co_return result;
}

Task<Result<sql::Value>> RunCall(SessionState& session, const sql::FunctionCall& call) {
  CO_ASSIGN_OR_RETURN(const auto compiled, CompileRoutine(session, call));
  const sql::RoutineDefinition& routine = compiled->GetDefinition();
  LatestPrivileges latest;
  if (routine.id != sql::kInlineRoutineId && !routine.IsTrigger() && !routine.IsEventTrigger() &&
      (!session.GetAccessContext().is_administrator || !session.IsOuterRoleAdministrator())) {
    CO_ASSIGN_OR_RETURN(latest, co_await CheckExecutePrivilege(session, routine));
  }
  session.block.RecordDefinitionUse(routine.id);
  session.running_routine_ids.push_back(routine.id);
  const absl::Cleanup end_call = [&session] { session.running_routine_ids.pop_back(); };
  const ScopedValue definer(session.definer_role,
                            routine.is_security_definer ? &routine.owner : session.definer_role);
  if (latest.newest != nullptr && HasNewBuiltInOverload(session, latest) &&
      IsWithinAccessControl(session, latest))
    co_return MakeConcurrentSchemaChangeError();
  const ScopedValue legacy_routine(session.is_in_legacy_routine, routine.id == sql::kInlineRoutineId
                                                                     ? session.is_in_legacy_routine
                                                                     : !routine.has_strict_body);
  const ScopedValue trigger_depth(session.trigger_depth,
                                  session.trigger_depth + (routine.IsTrigger() ? 1 : 0));
  const ScopedValue ddl_commands(session.ddl_commands, routine.IsEventTrigger()
                                                           ? &call.arguments.back()
                                                           : session.ddl_commands);
  sql::DataType result_type = GetExpectedResultType(session.GetCatalog(), routine, call[1]);
  if (routine.IsTrigger())
    AddColumnCollations(session.GetCatalog(), call.arguments.subspan(2), result_type);
  Task<Result<sql::Value>> body = RunBody(session, *compiled, call, latest, std::move(result_type));
  if (routine.settings.empty()) co_return co_await std::move(body);
  Result<sql::Value> result = co_await RunWithSettings(session, routine, std::move(body));
  // The routine's queries have given the transaction their lock_timeout.
  if (result.IsOk()) ConfigureLockWaits(session);
  co_return result;
}

// A call that fails leaves no effect, or else its error fails the calling statement.
Task<Result<sql::Value>> RunCallWithSavepoint(SessionState& session,
                                              const sql::FunctionCall& call) {
  sql::CallingStatement& caller = *call.context.statement;
  TransactionBlock& block = session.block;
  CO_RETURN_IF_ERROR(block.AddSavepoint(""));
  const absl::Cleanup release = [&block] { block.RemoveLastSavepoint(); };
  Result<sql::Value> result = co_await RunCall(session, call);
  if (result.IsOk() || !sql::IsStatementError(result.GetStatus().GetError().code)) co_return result;
  if (const Status status = co_await caller.AwaitWrites(); !status.IsOk()) {
    caller.PreventErrorDrop();
    co_return status;
  }
  if (block.UndoToLastSavepoint().IsOk()) {
    ConfigureLockWaits(session);
  } else {
    caller.PreventErrorDrop();
  }
  co_return result;
}

}  // namespace

Task<Result<sql::Value>> CallRoutine(SessionState& session, const sql::FunctionCall& call) {
  const sql::CallingStatement* caller = call.context.statement;
  return caller != nullptr && caller->MayDropError() ? RunCallWithSavepoint(session, call)
                                                     : RunCall(session, call);
}

}  // namespace snapshard
