#include "coordinator/session/query/query_execution.h"

#include <algorithm>

#include "coordinator/session/query/front_end_work.h"
#include "coordinator/session/query/repeatable_execution.h"
#include "sql/catalog/user_types.h"
#include "sql/types/enum_type.h"
#include "txn/catalog_image.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;

std::string_view GetCommandName(sql::CommandKind command) {
  constexpr std::array<std::string_view, 4> kNames = {"SELECT", "INSERT", "UPDATE", "DELETE"};
  return kNames[static_cast<size_t>(command)];
}

bool HasCurrentRowCounts(SessionState& session, const PlannedStatement& plan) {
  return !plan.follows_row_counts ||
         plan.HasRowCounts(session.host.GetTableStatistics()->planner_counts);
}

bool HasSameResult(const PlannedStatement& old_plan, const PlannedStatement& new_plan) {
  return old_plan.result == nullptr || old_plan.result->HasSameNamesAndTypes(*new_plan.result);
}

// A query's parameters are parsed before it waits for DDL. If that DDL has changed their inferred
// types or the result's, the transaction's retry must parse the query again.
bool MayHaveOutdatedTypes(SessionState& session, const PreparedStatement& prepared) {
  const auto& inference = prepared.inference;
  return inference &&
         !inference->plan->IsValidFor(session.block.GetCatalog(), session.GetAccessContext()) &&
         inference->transaction_timestamp == session.GetSettings().transaction_timestamp;
}

Task<Status> CheckInferredTypes(SessionState& session, PreparedStatement& prepared) {
  const auto inference = *std::exchange(prepared.inference, std::nullopt);
  const auto plan = co_await GetPlan(session, prepared.statement, inference.declared_types);
  CO_RETURN_IF_ERROR(session.interrupter.GetReason());
  if (plan.IsOk() && HasSameResult(*inference.plan, **plan) &&
      std::ranges::equal(prepared.parameter_types, (*plan)->parameter_types, {}, &sql::Type::GetOid,
                         &sql::Type::GetOid)) {
    co_return Status();
  }
  co_return MakeConcurrentSchemaChangeError();
}

// A label may have been renamed since the parameters were parsed.
void UpdateEnumParameters(SessionState& session, std::span<const sql::Type> types,
                          std::span<sql::Value> parameters) {
  for (size_t index = 0; index < std::min(types.size(), parameters.size()); ++index) {
    if (types[index].id != sql::TypeId::kEnum) [[likely]]
      continue;
    parameters[index] = sql::UpdateEnumLabels(
        sql::GetCurrentType(session.GetCatalog(), types[index]), parameters[index]);
  }
}

Result<std::unique_ptr<sql::Execution>> StartRun(SessionState& session, PreparedStatement& prepared,
                                                 const ExecutionOptions& options) {
  const PlannedStatement& plan = *prepared.plan;
  if (plan.acquires_locks && session.IsReadOnly() && !options.is_explained_only) {
    return MakeReadOnlyError(options.row_source != nullptr ? "COPY FROM"
                             : plan.command == sql::CommandKind::kSelect
                                 ? "SELECT FOR UPDATE"
                                 : GetCommandName(plan.command));
  }
  if (plan.acquires_locks) session.block.GetStageClock().RecordLockingStatement();
  if (sql::IsReport(*plan.plan)) session.admission.Release();
  const VariableValues& variables = session.variables.GetValues();
  Transaction& transaction = session.block.GetTransaction();
  session.ConfigureLockWaits();
  session.block.RecordQuery(!sql::GetTableAccesses(*plan.plan).GetAccesses().empty());
  // Such a statement may be undone, so it cannot prepare, and its cursor may outlast it.
  const bool has_statement_snapshot = session.block.HasStatementSnapshot();
  return sql::Execution::Start(
      plan.plan, {.transaction = transaction,
                  .virtual_tables = session,
                  .context = session.GetEvaluationContext(options.parameters),
                  .row_source = options.row_source,
                  .is_last_statement = options.is_last_statement && !has_statement_snapshot,
                  .collects_statistics = options.collects_statistics,
                  .memory_budget_bytes = variables.work_memory_bytes,
                  .only_group = options.only_group,
                  .global_key_cache = &session.host.GetGlobalKeyCache(),
                  .pending_checks = &session.block.GetPendingChecks(),
                  .retained_snapshot = has_statement_snapshot && !plan.acquires_locks
                                           ? transaction.RetainSnapshot()
                                           : nullptr});
}

Task<Status> PrepareNextRun(SessionState& session, PreparedStatement& prepared) {
  CO_RETURN_IF_ERROR(co_await WaitBeforeFirstQuery(session, prepared));
  co_return co_await RefreshPlan(session, prepared);
}

}  // namespace

Error MakeReadOnlyError(std::string_view command) {
  return MakeError(sql_state::kReadOnlySqlTransaction,
                   "cannot execute {} in a read-only transaction", command);
}

Status CheckTransactionIsUsable(const SessionState& session, const ParsedStatement& statement) {
  if (session.block.GetState() != TransactionBlock::State::kFailed) [[likely]]
    return {};
  using Kind = ast::TransactionControl::Kind;
  const auto* control = statement.GetNode().GetIf<ast::TransactionControl>();
  if (control != nullptr && (control->kind == Kind::kCommit || control->kind == Kind::kRollback ||
                             control->kind == Kind::kRollbackTo)) {
    return {};
  }
  return MakeError(
      sql_state::kInFailedSqlTransaction,
      "current transaction is aborted, commands ignored until end of transaction block");
}

Task<Result<std::shared_ptr<const PlannedStatement>>> GetPlan(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    std::span<const sql::Type> declared_types, bool allows_parameters) {
  const auto statistics = session.host.GetTableStatistics();
  const PlanningInputs inputs{session.block.GetCatalog(), session.GetAccessContext(),
                              declared_types, statistics->planner_counts, allows_parameters};
  if (auto plan = statement->FindPlan(inputs)) co_return plan;
  auto create_plan = [statement, statistics, catalog = inputs.catalog, access = inputs.access,
                      types = std::vector(declared_types.begin(), declared_types.end()),
                      allows_parameters] {
    return statement->CreatePlan(
        {catalog, access, types, statistics->planner_counts, allows_parameters});
  };
  CO_ASSIGN_OR_RETURN(auto plan, co_await RunFrontEndStep(session, std::move(create_plan)));
  if (auto other_plan = statement->FindPlan(inputs)) co_return other_plan;
  statement->AddPlan(plan);
  co_return plan;
}

Task<Result<std::shared_ptr<PreparedStatement>>> PrepareStatement(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    std::vector<sql::Type> declared_types, bool allows_parameters) {
  CO_RETURN_IF_ERROR(CheckTransactionIsUsable(session, *statement));
  if (const auto* rejected = statement->GetNode().GetIf<ast::Rejected>()) co_return rejected->error;
  auto prepared = std::make_shared<PreparedStatement>(
      PreparedStatement{std::move(statement), std::move(declared_types)});
  if (prepared->statement->FindQuery() == nullptr) co_return prepared;

  if (!session.block.HasSnapshot()) {
    CO_RETURN_IF_ERROR(co_await session.block.TakeSnapshot(/*allows_provisional=*/true));
  } else if (session.block.IsReadCommitted() && !session.block.IsWhole()) {
    CO_RETURN_IF_ERROR(co_await session.block.EnsureSnapshot());
  }
  // This lookup saves the frame of a coroutine.
  prepared->plan = prepared->statement->FindPlan(
      {session.block.GetCatalog(), session.GetAccessContext(), prepared->parameter_types,
       session.host.GetTableStatistics()->planner_counts, allows_parameters});
  if (prepared->plan == nullptr) {
    CO_ASSIGN_OR_RETURN(prepared->plan,
                        co_await GetPlan(session, prepared->statement, prepared->parameter_types,
                                         allows_parameters));
  }
  prepared->inference = {std::exchange(prepared->parameter_types, prepared->plan->parameter_types),
                         prepared->plan, session.GetSettings().transaction_timestamp};
  co_return prepared;
}

bool HasCurrentPlan(SessionState& session, const PreparedStatement& prepared) {
  return prepared.plan != nullptr &&
         prepared.plan->IsValidFor(session.block.GetCatalog(), session.GetAccessContext());
}

Task<Status> RefreshPlan(SessionState& session, PreparedStatement& prepared) {
  if (HasCurrentPlan(session, prepared) && HasCurrentRowCounts(session, *prepared.plan))
    co_return Status();
  CO_ASSIGN_OR_RETURN(auto plan,
                      co_await GetPlan(session, prepared.statement, prepared.parameter_types));
  if (prepared.plan != nullptr && !HasSameResult(*prepared.plan, *plan)) {
    co_return MakeError(sql_state::kFeatureNotSupported, "{}", pgwire::kChangedResultTypeMessage);
  }
  prepared.plan = std::move(plan);
  co_return Status();
}

bool IsReadyToStart(SessionState& session, const PreparedStatement& prepared) {
  return HasCurrentPlan(session, prepared) && !MayHaveOutdatedTypes(session, prepared) &&
         HasCurrentRowCounts(session, *prepared.plan);
}

Task<Status> PrepareToStart(SessionState& session, PreparedStatement& prepared) {
  if (MayHaveOutdatedTypes(session, prepared))
    CO_RETURN_IF_ERROR(co_await CheckInferredTypes(session, prepared));
  co_return co_await RefreshPlan(session, prepared);
}

bool CanLockFirst(SessionState& session, const PlannedStatement& plan) {
  const auto is_stable = [&](ObjectId table_id) {
    return session.block.GetTransaction().IsTableStable(table_id);
  };
  // A transaction that starts with a read may only read, and then needs a snapshot in any case.
  return plan.MayLockFirst() && (plan.acquires_locks || !session.block.IsSnapshotUnused()) &&
         std::ranges::all_of(plan.properties.unlocked_table_ids, is_stable);
}

bool NeedsConfirmedSnapshot(SessionState& session, const PreparedStatement& prepared) {
  return session.block.HasUnconfirmedSnapshot() &&
         (!HasCurrentPlan(session, prepared) || !CanLockFirst(session, *prepared.plan));
}

bool NeedsStatementSnapshot(SessionState& session, PreparedStatement& prepared) {
  return session.block.IsReadCommitted() &&
         (!session.block.IsWhole() || !HasCurrentPlan(session, prepared) ||
          !CanLockFirst(session, *prepared.plan));
}

Result<std::unique_ptr<sql::Execution>> StartExecution(SessionState& session,
                                                       PreparedStatement& prepared,
                                                       const ExecutionOptions& options) {
  if (!HasCurrentPlan(session, prepared)) return MakeConcurrentSchemaChangeError();
  if (!session.block.HasStatementSnapshot()) return StartRun(session, prepared, options);
  if (!prepared.plan->acquires_locks) return StartRun(session, prepared, options);
  // The caller may refer to the first plan's result description until the execution ends.
  return StartRepeatableExecution(
      session,
      [&session, &prepared, options, first_plan = prepared.plan] {
        return StartRun(session, prepared, options);
      },
      [&session, &prepared] { return PrepareNextRun(session, prepared); });
}

Task<Status> WaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared) {
  Transaction& transaction = session.block.GetTransaction();
  session.ConfigureLockWaits();
  while (session.block.IsSnapshotUnused()) {
    std::ignore = co_await RefreshPlan(session, prepared);  // The start reports an error.
    if (!MustWaitBeforeFirstQuery(session, prepared)) break;
    const Status status =
        co_await transaction.WaitForTables(sql::GetTableAccesses(*prepared.plan->plan));
    // A 40001 says that the snapshot is outdated, or is fatal and then fails the refresh too.
    if (!status.HasCode(sql_state::kSerializationFailure)) CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(co_await session.block.RefreshUnusedSnapshot());
  }
  co_return Status();
}

bool MustWaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared) {
  return session.block.IsSnapshotUnused() && HasCurrentPlan(session, prepared) &&
         !session.block.GetTransaction().CanAccessTables(
             sql::GetTableAccesses(*prepared.plan->plan));
}

Status StartQuery(SessionState& session, Portal& portal, PreparedStatement& prepared,
                  const ExecutionOptions& options) {
  prepared.inference.reset();
  UpdateEnumParameters(session, prepared.parameter_types, portal.parameters);
  ASSIGN_OR_RETURN(auto execution, StartExecution(session, prepared, options));
  portal.rows = std::make_shared<PortalRows>(std::move(execution));
  const sql::CommandKind command = prepared.plan->command;
  portal.command_tag = command == sql::CommandKind::kInsert ? "INSERT 0" : GetCommandName(command);
  portal.tag_count = command == sql::CommandKind::kSelect ? Portal::TagCount::kSentRows
                                                          : Portal::TagCount::kAffectedRows;
  return {};
}

}  // namespace snapshard
