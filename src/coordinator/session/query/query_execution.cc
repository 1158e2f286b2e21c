#include "coordinator/session/query/query_execution.h"

#include "rpc/computation_scheduler.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;

std::string_view GetCommandName(sql::CommandKind command) {
  constexpr std::array<std::string_view, 4> kNames = {"SELECT", "INSERT", "UPDATE", "DELETE"};
  return kNames[static_cast<size_t>(command)];
}

Task<Result<std::shared_ptr<const PlannedStatement>>> PlanInBackground(
    SessionState& session, std::shared_ptr<const ParsedStatement> statement,
    const PlanningInputs& inputs) {
  auto job = [statement = std::move(statement), catalog = inputs.catalog, access = inputs.access,
              types = std::vector(inputs.declared_types.begin(), inputs.declared_types.end()),
              allows_parameters = inputs.allows_parameters] {
    return statement->CreatePlan({catalog, access, types, allows_parameters});
  };
  co_return co_await session.interrupter.RunInterruptibly(
      session.host.GetBackgroundThread().Run(std::move(job)));
}

}  // namespace

bool IsLargeStatement(const ParsedStatement& statement) {
  return statement.GetNode().text_size >= BackgroundThread::kMinTextSize;
}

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
    // One snapshot resumes many sessions together.
    if (prepared->statement->GetNode().text_size >= kMinPacedTextSize) {
      co_await session.host.GetLoop().GetComputationScheduler().Yield();
    }
  }
  const PlanningInputs inputs{session.block.GetCatalog(), session.GetAccessContext(),
                              prepared->parameter_types, allows_parameters};
  if (IsLargeStatement(*prepared->statement)) {
    CO_ASSIGN_OR_RETURN(prepared->plan,
                        co_await PlanInBackground(session, prepared->statement, inputs));
  } else {
    CO_ASSIGN_OR_RETURN(prepared->plan, prepared->statement->GetPlan(inputs));
  }
  prepared->parameter_types = prepared->plan->parameter_types;
  co_return prepared;
}

Status RefreshPlan(SessionState& session, PreparedStatement& prepared) {
  const std::shared_ptr<const sql::Catalog>& catalog = session.block.GetCatalog();
  const sql::AccessContext& access = session.GetAccessContext();
  if (prepared.plan != nullptr && prepared.plan->IsValidFor(catalog, access)) [[likely]]
    return {};
  ASSIGN_OR_RETURN(auto plan,
                   prepared.statement->GetPlan({catalog, access, prepared.parameter_types}));
  const ResultDescription* old_result = prepared.plan ? prepared.plan->result.get() : nullptr;
  if (old_result != nullptr && !old_result->HasSameNamesAndTypes(*plan->result)) {
    return MakeError(sql_state::kFeatureNotSupported, "{}", pgwire::kChangedResultTypeMessage);
  }
  prepared.plan = std::move(plan);
  return {};
}

bool NeedsConfirmedSnapshot(SessionState& session, PreparedStatement& prepared) {
  return session.block.HasUnconfirmedSnapshot() &&
         (!RefreshPlan(session, prepared).IsOk() || !prepared.plan->locks_all_reads);
}

Result<std::unique_ptr<sql::Execution>> StartExecution(SessionState& session,
                                                       PreparedStatement& prepared,
                                                       const ExecutionOptions& options) {
  RETURN_IF_ERROR(RefreshPlan(session, prepared));
  const PlannedStatement& plan = *prepared.plan;
  if (plan.acquires_locks && session.IsReadOnly() && !options.is_explained_only) {
    return MakeReadOnlyError(options.row_source != nullptr ? "COPY FROM"
                             : plan.command == sql::CommandKind::kSelect
                                 ? "SELECT FOR UPDATE"
                                 : GetCommandName(plan.command));
  }
  if (plan.acquires_locks) session.block.GetStageClock().RecordLockingStatement();
  const VariableValues& variables = session.variables.GetValues();
  Transaction& transaction = session.block.GetTransaction();
  transaction.SetLockTimeout(variables.lock_timeout);
  session.block.RecordQuery(!sql::GetTableAccesses(*plan.plan).GetAccesses().empty());
  return sql::Execution::Start(plan.plan,
                               {.transaction = transaction,
                                .virtual_tables = session,
                                .context = session.GetEvaluationContext(options.parameters),
                                .row_source = options.row_source,
                                .is_last_statement = options.is_last_statement,
                                .collects_statistics = options.collects_statistics,
                                .memory_budget_bytes = variables.work_memory_bytes,
                                .only_group = options.only_group,
                                .pending_checks = &session.block.GetPendingChecks()});
}

Task<Status> WaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared) {
  Transaction& transaction = session.block.GetTransaction();
  transaction.SetLockTimeout(session.variables.GetValues().lock_timeout);
  while (MustWaitBeforeFirstQuery(session, prepared)) {
    const Status status =
        co_await transaction.WaitForTables(sql::GetTableAccesses(*prepared.plan->plan));
    // A 40001 says that the snapshot is outdated, or is fatal and then fails the refresh too.
    if (!status.HasCode(sql_state::kSerializationFailure)) CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(co_await session.block.RefreshUnusedSnapshot());
  }
  co_return Status();
}

bool MustWaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared) {
  return session.block.IsSnapshotUnused() && RefreshPlan(session, prepared).IsOk() &&
         !session.block.GetTransaction().CanAccessTables(
             sql::GetTableAccesses(*prepared.plan->plan));
}

Status StartQuery(SessionState& session, Portal& portal, PreparedStatement& prepared,
                  const ExecutionOptions& options) {
  ASSIGN_OR_RETURN(auto execution, StartExecution(session, prepared, options));
  portal.rows = std::make_shared<PortalRows>(std::move(execution));
  const sql::CommandKind command = prepared.plan->command;
  portal.command_tag = command == sql::CommandKind::kInsert ? "INSERT 0" : GetCommandName(command);
  portal.tag_count = command == sql::CommandKind::kSelect ? Portal::TagCount::kSentRows
                                                          : Portal::TagCount::kAffectedRows;
  return {};
}

}  // namespace snapshard
