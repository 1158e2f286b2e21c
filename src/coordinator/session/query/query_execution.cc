#include "coordinator/session/query/query_execution.h"

#include <algorithm>
#include <ranges>

#include "common/stoppable_job.h"
#include "coordinator/session/query/plan_variants.h"
#include "coordinator/session/query/restartable_execution.h"
#include "coordinator/session/query/value_formats.h"
#include "coordinator/session/state/audit_records.h"
#include "coordinator/session/state/latest_privileges.h"
#include "coordinator/session/state/memory_limit.h"
#include "runtime/computation_scheduler.h"
#include "sql/catalog/change_conflicts.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/user_types.h"
#include "sql/executor/executable_plan.h"
#include "sql/routine/type_changes.h"
#include "sql/types/enum_type.h"
#include "txn/catalog_image.h"
#include "txn/standby_marker.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;

std::string_view GetCommandName(sql::CommandKind command) {
  constexpr std::array<std::string_view, 7> kNames = {"SELECT", "INSERT", "UPDATE", "DELETE",
                                                      "MERGE",  "CALL",   "DO"};
  return kNames[static_cast<size_t>(command)];
}

const std::shared_ptr<const sql::Catalog>& GetPlanningCatalog(SessionState& session,
                                                              const PreparedStatement& prepared) {
  return prepared.pinned_catalog != nullptr ? prepared.pinned_catalog : session.block.GetCatalog();
}

Task<Result<std::shared_ptr<const PlannedStatement>>> PlanInBackground(
    SessionState& session, std::shared_ptr<const ParsedStatement> statement,
    const PlanningInputs& inputs) {
  const RowCountCache& cache = session.host.GetRowCountCache();
  auto job = [statement = std::move(statement), catalog = inputs.catalog, access = inputs.access,
              types = std::vector(inputs.declared_types.begin(), inputs.declared_types.end()),
              time_zone = inputs.time_zone, allows_parameters = inputs.allows_parameters,
              row_counts = cache.GetCounts(), options = GetPlannerOptions(session)] {
    return statement->CreatePlan({catalog, access, types, time_zone, allows_parameters}, row_counts,
                                 options);
  };
  co_return co_await session.interrupter.RunInterruptibly(
      session.host.GetBackgroundThread().Run(std::move(job)));
}

Task<Result<std::shared_ptr<const PlannedStatement>>> CreateAndStorePlan(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    const PlanningInputs& inputs) {
  const RowCountCache& cache = session.host.GetRowCountCache();
  Result<std::shared_ptr<const PlannedStatement>> plan = nullptr;
  if (statement->GetNode().text_size >= BackgroundThread::kMinTextSize ||
      !TryWithBoundedCost(kMaxOnLoopPlanningCost, [&] {
        plan = statement->CreatePlan(inputs, cache.GetCounts(), GetPlannerOptions(session));
      })) {
    if (session.is_starting_early) {
      co_return MakeError(sql_state::kStatementTooComplex,
                          "statement is too complex to start early");
    }
    plan = co_await PlanInBackground(session, statement, inputs);
  }
  if (plan.IsOk()) statement->StorePlan(*plan);
  co_return plan;
}

// Neither an early statement nor the query of a system view can wait for a measurement.
bool CanFollowRowCounts(const SessionState& session, const PlannedStatement& plan) {
  return !plan.row_counts.empty() && !session.is_starting_early &&
         Computation::GetCurrent() == nullptr;
}

bool HasCurrentRowCounts(SessionState& session, const PlannedStatement& plan) {
  return !CanFollowRowCounts(session, plan) ||
         (session.host.GetRowCountCache().CheckCounts(plan.row_counts) &&
          plan.min_parallel_row_count == session.variables.GetValues().min_parallel_row_count);
}

bool HasSameResult(const ParsedStatement& statement, const PlannedStatement& old_plan,
                   const PlannedStatement& new_plan) {
  // These do not return the rows of their query.
  if (statement.GetNode().GetIf<ast::Explain>() != nullptr ||
      statement.GetNode().GetIf<ast::DeclareCursor>() != nullptr) {
    return true;
  }
  return old_plan.result == nullptr || old_plan.result->HasSameNamesAndTypes(*new_plan.result);
}

// A query's parameters are parsed before it waits for DDL. Fails with 40001 if that DDL has changed
// their inferred types or the result's, so that the transaction's retry parses the query again.
Task<Status> CheckInferredTypes(SessionState& session, PreparedStatement& prepared) {
  auto inference = std::exchange(prepared.inference, std::nullopt);
  if (!inference || prepared.pinned_catalog != nullptr) co_return Status();
  for (sql::Type& type : inference->declared_types)
    type = sql::GetCurrentType(session.GetCatalog(), type);
  const PlanningInputs inputs{session.block.GetCatalog(), session.GetAccessContext(),
                              inference->declared_types, session.variables.GetValues().time_zone};
  if (inference->plan->IsValidFor(inputs.catalog, inputs.access) ||
      inference->transaction_timestamp != session.GetSettings().transaction_timestamp) {
    co_return Status();
  }
  const auto plan = co_await GetPlan(session, prepared.statement, inputs);
  CO_RETURN_IF_ERROR(session.interrupter.GetReason());
  if (plan.IsOk() && HasSameResult(*prepared.statement, *inference->plan, **plan) &&
      std::ranges::equal(prepared.parameter_types, (*plan)->parameter_types, {}, &sql::Type::GetOid,
                         &sql::Type::GetOid)) {
    co_return Status();
  }
  co_return MakeConcurrentSchemaChangeError();
}

// Makes the commit fail if one of the roles from which the session has its privileges has changed.
void RecordEffectiveRoles(SessionState& session) {
  const sql::AccessContext& access = session.GetAccessContext();
  if (access.is_administrator) return;
  const sql::Catalog& catalog = session.GetCatalog();
  for (const std::string_view name : sql::ListEffectiveRoles(catalog, access.role)) {
    if (const sql::RoleDefinition* role = catalog.FindRole(name);
        role != nullptr && !sql::IsPredefinedRole(*role))
      session.block.GetTransaction().RecordTableAccess({role->id, TableAccess::kRole});
  }
}

// A statement keeps the time zone in which its literals were first converted.
sql::TimeZone GetLiteralTimeZone(const SessionState& session, const PreparedStatement& prepared) {
  const sql::TimeZone& session_zone = session.variables.GetValues().time_zone;
  return prepared.plan != nullptr ? prepared.plan->time_zone.value_or(session_zone) : session_zone;
}

// The same for the date order of those literals.
sql::AccessContext GetPlanningAccess(SessionState& session, const PreparedStatement& prepared) {
  sql::AccessContext access = session.GetAccessContext();
  if (prepared.plan != nullptr) access.date_order = prepared.plan->access.date_order;
  return access;
}

Task<Status> ReplacePlan(SessionState& session, PreparedStatement& prepared) {
  const std::shared_ptr<const sql::Catalog>& catalog = GetPlanningCatalog(session, prepared);
  const sql::AccessContext access = GetPlanningAccess(session, prepared);
  for (sql::Type& type : prepared.parameter_types) type = sql::GetCurrentType(*catalog, type);
  const PlanningInputs inputs{catalog, access, prepared.parameter_types,
                              GetLiteralTimeZone(session, prepared)};
  CO_ASSIGN_OR_RETURN(auto plan, co_await GetPlan(session, prepared.statement, inputs));
  if (prepared.plan != nullptr && !prepared.accepts_other_result &&
      !HasSameResult(*prepared.statement, *prepared.plan, *plan)) {
    co_return MakeError(sql_state::kFeatureNotSupported, "{}", pgwire::kChangedResultTypeMessage);
  }
  prepared.plan = std::move(plan);
  co_return Status();
}

Task<Result<std::shared_ptr<const PlannedStatement>>> GetPlanInCatalog(
    SessionState& session, const PreparedStatement& prepared,
    const std::shared_ptr<const sql::Catalog>& catalog) {
  const sql::AccessContext access = GetPlanningAccess(session, prepared);
  const PlanningInputs inputs{catalog, access, prepared.parameter_types,
                              GetLiteralTimeZone(session, prepared)};
  co_return co_await GetPlan(session, prepared.statement, inputs);
}

// Fails if `prepared` would lack a privilege, or get fewer rows, under `latest`.
Task<Status> CheckPlanPrivileges(SessionState& session, const PreparedStatement& prepared,
                                 const LatestPrivileges& latest) {
  const std::shared_ptr<const sql::Catalog> catalog = GetPlanningCatalog(session, prepared);
  Result<std::shared_ptr<const PlannedStatement>> latest_plan = prepared.plan;
  if (latest.catalog != catalog)
    latest_plan = co_await GetPlanInCatalog(session, prepared, latest.catalog);
  // After a swap of two tables, a retry reads the one that the role may read.
  if (latest_plan.GetStatus().HasCode(sql_state::kInsufficientPrivilege) &&
      (co_await GetPlanInCatalog(session, prepared, latest.newest)).IsOk())
    co_return MakeConcurrentSchemaChangeError();
  for (const ObjectId id : prepared.plan->expanded_routine_ids) {
    const sql::RoutineDefinition& routine = *latest.catalog->Find<sql::RoutineDefinition>(id);
    CO_RETURN_IF_ERROR(sql::CheckPrivilege(*latest.catalog, session.GetAccessContext(), routine,
                                           sql::kExecutePrivilege, routine.GetKindName()));
    if (!session.block.IsReadCommitted() && !session.running_routine_ids.empty() &&
        (sql::IsRoutineReplaced(routine, *latest.newest) ||
         sql::HasOtherOverloads(routine, *catalog, *latest.newest)) &&
        IsWithinAccessControl(session, latest))
      co_return MakeConcurrentSchemaChangeError();
  }
  // At READ COMMITTED, the statement precedes any DDL that its snapshot lacks.
  if (!latest_plan.IsOk() || session.block.IsReadCommitted()) co_return latest_plan.GetStatus();
  const auto is_replaced = [&](const sql::RelationUse& use) {
    const auto* view = catalog->Find<sql::ViewDefinition>(use.relation_id);
    return (view != nullptr && sql::IsViewReplaced(*view, *latest.newest)) ||
           IsRelationNameRebound(session, latest, use.relation_id);
  };
  if (!session.running_routine_ids.empty() &&
      std::ranges::any_of(prepared.plan->relation_uses, is_replaced) &&
      IsWithinAccessControl(session, latest))
    co_return MakeConcurrentSchemaChangeError();
  // Without USAGE on a schema, a name can denote a relation in another one.
  const auto is_unrestricted = [&](const sql::RelationUse& use,
                                   const sql::RelationUse& latest_use) {
    return use.relation_id == latest_use.relation_id &&
           !sql::IsRowAccessRestricted(use, *catalog, latest_use, *latest.catalog, *latest.newest);
  };
  // A view that a definer's code reads also restricts the role that has called that code.
  const auto is_unrestricted_for_outer_role = [&](ObjectId view_id) {
    const sql::RelationUse use{view_id, std::string(session.GetOuterRole()),
                               session.IsOuterRoleAdministrator()};
    return is_unrestricted(use, use);
  };
  if (std::ranges::equal(prepared.plan->relation_uses, (*latest_plan)->relation_uses,
                         is_unrestricted) &&
      std::ranges::all_of(prepared.plan->view_ids, is_unrestricted_for_outer_role))
    co_return Status();
  co_return MakeConcurrentSchemaChangeError();
}

// Fails if DDL since the transaction's snapshot has revoked a privilege that `prepared` needs, or
// has tightened one of its policies.
Task<Status> CheckLatestPrivileges(SessionState& session, const PreparedStatement& prepared) {
  TableAccessSet accesses = sql::GetTableAccesses(*prepared.plan->plan);
  for (const ObjectId id : prepared.plan->view_ids) accesses.Add({id, TableAccess::kRead});
  for (const ObjectId id : prepared.plan->expanded_routine_ids)
    accesses.Add({id, TableAccess::kRead});
  const bool reads_rows =
      prepared.plan->result != nullptr ||
      std::ranges::any_of(accesses.GetAccesses(), [](const TableAccess& access) {
        return (access.kinds & (TableAccess::kRead | TableAccess::kConflictSearch)) != 0;
      });
  for (const ObjectId id : prepared.plan->function_grant_ids) {
    accesses.Add({id, TableAccess::kRead});
    session.block.RecordDefinitionUse(id);
  }
  // The commit validates a write that reads nothing, so it does not ask the manager.
  if (!reads_rows) accesses = {};
  CO_ASSIGN_OR_RETURN(
      const LatestPrivileges latest,
      co_await LoadLatestPrivileges(session, GetPlanningCatalog(session, prepared), accesses));
  session.block.RecordPrivilegeCheck(accesses);
  if (prepared.plan->routine_use != sql::RoutineUse::kNone && !session.block.IsReadCommitted()) {
    session.block.GetRelationUses().insert(prepared.plan->relation_uses.begin(),
                                           prepared.plan->relation_uses.end());
  }
  if (latest.newest == nullptr) co_return Status();
  const Status status = co_await CheckPlanPrivileges(session, prepared, latest);
  if (reads_rows || session.block.IsReadCommitted() ||
      !status.HasCode(sql_state::kInsufficientPrivilege))
    co_return status;
  co_return MakeConcurrentSchemaChangeError();
}

bool WritesRows(const sql::ExecutablePlan& plan) {
  return std::ranges::any_of(plan.table_accesses.GetAccesses(), [](const TableAccess& access) {
    return (access.kinds & TableAccess::kWrite) != 0;
  });
}

bool LocksOnlyTemporaryTables(const sql::ExecutablePlan& plan) {
  auto locks =
      plan.table_accesses.GetAccesses() | std::views::filter(&TableAccess::DependsOnDefinition);
  return !locks.empty() && std::ranges::all_of(locks, IsTemporaryId, &TableAccess::table_id);
}

// A first statement under a provisional snapshot is instead started again by its caller.
bool IsRestartable(const TransactionBlock& block, const PlannedStatement& plan) {
  return plan.acquires_locks && block.UsesStatementSnapshots() && !block.HasUnconfirmedSnapshot();
}

std::unique_ptr<sql::Execution> StartPlan(SessionState& session, const PlannedStatement& plan,
                                          const std::shared_ptr<const sql::ExecutablePlan>& variant,
                                          const ExecutionOptions& options,
                                          bool has_current_snapshot) {
  Transaction& transaction = session.block.GetTransaction();
  // Such a statement may be undone, so it cannot prepare, and its cursor may outlast it.
  const bool uses_statement_snapshot = session.block.UsesStatementSnapshots();
  std::shared_ptr<const RetainedSnapshot> retained_snapshot = options.provisional_snapshot;
  if (options.read_view != nullptr) {
    // It also applies if a volatile routine has made the transaction one-shot again since.
    retained_snapshot = options.read_view->snapshot;
  } else if (uses_statement_snapshot && !plan.acquires_locks && retained_snapshot == nullptr) {
    retained_snapshot = transaction.RetainSnapshot();
  }
  return sql::Execution::Start(
      variant != nullptr ? variant : plan.plan,
      {.transaction = transaction,
       .virtual_tables = options.virtual_tables != nullptr ? *options.virtual_tables : session,
       .context = session.GetEvaluationContext(options.parameters),
       .row_source = options.row_source,
       .is_last_statement = options.is_last_statement && !uses_statement_snapshot,
       .collects_statistics = options.collects_statistics,
       .memory_budget_bytes = session.variables.GetValues().work_memory_bytes,
       .only_group = options.only_group,
       .has_current_snapshot = has_current_snapshot,
       .pending_checks = &session.block.GetPendingChecks(),
       .read_command_id = options.read_command_id,
       .retained_snapshot = std::move(retained_snapshot),
       .is_shared_write =
           plan.acquires_locks && transaction.IsInStatementScope() && !uses_statement_snapshot,
       .locks_in_order = plan.has_ordered_locks && IsRestartable(session.block, plan),
       .catalog = plan.catalog.lock(),
       .meter = options.meter != nullptr ? options.meter : session.statement_meter});
}

// DDL can rename the label of an enum between two executions.
sql::Row UpdateParameters(const sql::Catalog& catalog, const PlannedStatement& first_plan,
                          sql::RowView parameters) {
  sql::Row updated(parameters.begin(), parameters.end());
  std::vector<sql::Type> types = first_plan.parameter_types;
  for (size_t index = 0; index < std::min(updated.size(), types.size()); ++index)
    sql::program::UpdateEnums(catalog, types[index], updated[index]);
  return updated;
}

// `prepared` keeps its plan, since the result of the next execution may have other columns.
Task<Result<std::shared_ptr<const PlannedStatement>>> PlanRestart(
    SessionState& session, const PreparedStatement& prepared) {
  PreparedStatement next{.statement = prepared.statement,
                         .parameter_types = prepared.parameter_types,
                         .plan = prepared.plan,
                         .pinned_catalog = prepared.pinned_catalog,
                         .accepts_other_result = true};
  CO_RETURN_IF_ERROR(co_await WaitBeforeFirstQuery(session, next));
  RecordEffectiveRoles(session);
  CO_RETURN_IF_ERROR(co_await RefreshPlan(session, next));
  co_return next.plan;
}

}  // namespace

sql::PlannerOptions GetPlannerOptions(SessionState& session) {
  return {.group_count = session.host.GetRowCountCache().GetGroupCount(),
          .min_parallel_row_count = session.variables.GetValues().min_parallel_row_count};
}

void RecordBindVisibility(SessionState& session) {
  session.portals.VisitUnstartedPortals([&](Portal& portal) {
    const PlannedStatement* plan = portal.prepared->plan.get();
    if (portal.bind_visibility || plan == nullptr || !plan->acquires_locks ||
        WritesRows(*plan->plan))
      return;
    portal.bind_visibility = {session.block.GetTransaction().StartCommand(),
                              session.block.GetCatalog()};
  });
}

Task<Status> PinBindCatalog(SessionState& session, Portal& portal) {
  TransactionBlock& block = session.block;
  std::shared_ptr<const sql::Catalog> catalog = portal.bind_visibility->catalog;
  if (catalog == block.GetCatalog() || !block.GetCatalog()->HasUncommittedChange())
    co_return Status();
  // The snapshot has moved since the Bind.
  if (catalog->GetVersion() != block.GetCatalog()->GetVersion()) {
    CO_ASSIGN_OR_RETURN(
        catalog, co_await session.interrupter.RunInterruptibly(
                     block.GetCatalogCache().LoadCatalog(block.GetTransaction().GetCatalog())));
    CO_ASSIGN_OR_RETURN(catalog,
                        sql::RebaseChange(*portal.bind_visibility->catalog, std::move(catalog)));
  }
  portal.prepared = std::make_shared<PreparedStatement>(
      PreparedStatement{.statement = portal.prepared->statement,
                        .parameter_types = portal.prepared->parameter_types,
                        .plan = portal.prepared->plan,
                        .pinned_catalog = std::move(catalog)});
  co_return Status();
}

void ConfigureLockWaits(SessionState& session) {
  Transaction& transaction = session.block.GetTransaction();
  transaction.SetLockTimeout(session.variables.GetValues().lock_timeout);
  if (!session.advisory_locks.empty()) transaction.RecordSessionLocks(session.GetLockClientId());
}

Task<Result<std::shared_ptr<const PlannedStatement>>> GetPlan(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    const PlanningInputs& inputs) {
  std::shared_ptr<const PlannedStatement> plan = statement->FindPlan(inputs);
  if (plan != nullptr && HasCurrentRowCounts(session, *plan)) [[likely]]
    co_return plan;
  if (plan == nullptr) {
    CO_ASSIGN_OR_RETURN(plan, co_await CreateAndStorePlan(session, statement, inputs));
  }
  if (!CanFollowRowCounts(session, *plan)) co_return plan;
  co_await session.host.GetRowCountCache().WaitForFirstCounts(plan->row_counts);
  if (HasCurrentRowCounts(session, *plan)) co_return plan;
  co_return co_await CreateAndStorePlan(session, statement, inputs);
}

bool IsRoutineComputation(const SessionState& session, const PlannedStatement& plan) {
  return plan.request_pattern.is_pure_computation && session.routine_frame != nullptr &&
         plan.view_ids.empty() && plan.domain_ids.empty() && plan.function_grant_ids.empty() &&
         plan.expanded_routine_ids.empty();
}

bool CanUseCachedSnapshot(SessionState& session, const PlannedStatement& plan) {
  // No table lock tells the loop that a view's result type is about to change.
  return (plan.locks_all_reads || plan.request_pattern.inserts_without_reads) &&
         !plan.has_ordered_locks && !plan.has_non_waiting_lock && plan.view_ids.empty() &&
         session.block.CanUseCachedSnapshot(sql::GetTableAccesses(*plan.plan)) &&
         plan.IsValidFor(session.block.GetCatalog(), session.GetAccessContext());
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
  return MakeFailedTransactionError();
}

Error MakeFailedTransactionError() {
  return MakeError(
      sql_state::kInFailedSqlTransaction,
      "current transaction is aborted, commands ignored until end of transaction block");
}

Task<Result<std::shared_ptr<PreparedStatement>>> PrepareStatement(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    std::vector<sql::Type> declared_types, bool allows_parameters,
    std::shared_ptr<const sql::Catalog> pinned_catalog) {
  CO_RETURN_IF_ERROR(CheckTransactionIsUsable(session, *statement));
  if (const auto* rejected = statement->GetNode().GetIf<ast::Rejected>()) co_return rejected->error;
  auto prepared = std::make_shared<PreparedStatement>(
      PreparedStatement{std::move(statement), std::move(declared_types)});
  if (prepared->statement->FindQuery() == nullptr) co_return prepared;
  prepared->pinned_catalog = std::move(pinned_catalog);

  const auto get_inputs = [&] {
    const auto& catalog = GetPlanningCatalog(session, *prepared);
    for (sql::Type& type : prepared->parameter_types) type = sql::GetCurrentType(*catalog, type);
    return PlanningInputs{catalog, session.GetAccessContext(), prepared->parameter_types,
                          session.variables.GetValues().time_zone, allows_parameters};
  };
  if (session.block.IsSnapshotExpired()) {
    auto plan = co_await GetPlan(session, prepared->statement, get_inputs());
    if (plan.IsOk() && CanUseCachedSnapshot(session, **plan)) prepared->plan = *std::move(plan);
  }
  if (prepared->plan == nullptr && session.block.NeedsSnapshot()) {
    CO_RETURN_IF_ERROR(co_await session.block.TakeSnapshot(/*allows_provisional=*/true));
    // One snapshot resumes many sessions together.
    if (prepared->statement->GetNode().text_size >= kMinPacedTextSize) {
      co_await session.host.GetLoop().GetComputationScheduler().Yield();
    }
  }
  while (prepared->plan == nullptr) {
    CO_ASSIGN_OR_RETURN(prepared->plan,
                        co_await GetPlan(session, prepared->statement, get_inputs()));
    // No retry would infer its types again after DDL, so it waits for that here.
    if (session.block.UsesStatementSnapshots() &&
        co_await MustWaitBeforeFirstQuery(session, *prepared)) {
      PreparedStatement waiting{prepared->statement, prepared->plan->parameter_types};
      waiting.plan = std::exchange(prepared->plan, nullptr);
      CO_RETURN_IF_ERROR(co_await WaitBeforeFirstQuery(session, waiting));
    }
  }
  prepared->inference = {std::exchange(prepared->parameter_types, prepared->plan->parameter_types),
                         prepared->plan, session.GetSettings().transaction_timestamp};
  co_return prepared;
}

Task<Status> RefreshPlan(SessionState& session, PreparedStatement& prepared) {
  if (prepared.plan != nullptr && prepared.plan->IsValidFor(GetPlanningCatalog(session, prepared),
                                                            session.GetAccessContext())) [[likely]]
    co_return Status();
  co_return co_await ReplacePlan(session, prepared);
}

Task<bool> NeedsConfirmedSnapshot(SessionState& session, PreparedStatement& prepared) {
  if (!session.block.HasUnconfirmedSnapshot()) co_return false;
  const Status status = co_await RefreshPlan(session, prepared);
  if (!status.IsOk()) co_return true;
  const PlannedStatement& plan = *prepared.plan;
  if (plan.locks_all_reads) co_return false;
  if (!session.block.IsOneShot()) co_return true;
  if (IsRoutineComputation(session, plan)) co_return false;
  // A retry leaves a gap in a sequence. That is the lesser cost once locks are held.
  co_return !plan.request_pattern.inserts_without_reads ||
      session.block.GetTransaction().ListParticipants().empty();
}

Task<Status> FinishParameters(SessionState& session, Portal& portal, PreparedStatement& prepared) {
  CO_RETURN_IF_ERROR(co_await CheckInferredTypes(session, prepared));
  for (const auto& [index, bytes, format] : portal.enum_inputs) {
    const sql::Type type = sql::GetCurrentType(*GetPlanningCatalog(session, prepared),
                                               prepared.parameter_types[index]);
    Result<sql::Value> value = ParseFormattedValue(type, bytes, format, session.GetSettings());
    if (!value.IsOk() && portal.catalog_before_wait != nullptr) {
      // A label that no longer exists follows its renaming.
      const Result<sql::Value> old_value =
          ParseFormattedValue(sql::GetCurrentType(*portal.catalog_before_wait, type), bytes, format,
                              session.GetSettings());
      if (old_value.IsOk()) value = sql::UpdateEnumLabels(type, *old_value);
    }
    if (!value.IsOk()) co_return AddParameterContext(value.GetStatus(), index);
    portal.parameters[index] = *std::move(value);
  }
  co_return Status();
}

Task<Result<std::unique_ptr<sql::Execution>>> StartExecution(SessionState& session,
                                                             PreparedStatement& prepared,
                                                             const ExecutionOptions& options) {
  // A system view runs its queries within any later fetch of its cursor.
  const bool is_provisional = options.provisional_snapshot != nullptr;
  if (session.block.IsSnapshotExpired() && !prepared.plan->acquires_locks && !is_provisional)
    CO_RETURN_IF_ERROR(co_await session.block.TakeSnapshot());
  CO_RETURN_IF_ERROR(co_await RefreshPlan(session, prepared));
  const PlannedStatement& plan = *prepared.plan;
  if (plan.acquires_locks && !options.is_explained_only &&
      (session.IsReadOnly() || session.GetCatalog().IsCommitted(kStandbyMarkerId)) &&
      (session.block.HasImportedSnapshot() || !LocksOnlyTemporaryTables(*plan.plan))) {
    co_return MakeReadOnlyError(options.row_source != nullptr ? "COPY FROM"
                                : plan.command == sql::CommandKind::kSelect
                                    ? "SELECT FOR UPDATE"
                                    : GetCommandName(plan.command));
  }
  if (!session.GetAccessContext().is_administrator ||
      ((!plan.view_ids.empty() || !session.running_routine_ids.empty()) &&
       !session.IsOuterRoleAdministrator()))
    CO_RETURN_IF_ERROR(co_await CheckLatestPrivileges(session, prepared));
  std::shared_ptr<const sql::ExecutablePlan> variant;
  if (!plan.scanned_tables.empty() && (plan.plan->depends_on_statistics ||
                                       options.is_explained_only || options.collects_statistics)) {
    CO_ASSIGN_OR_RETURN(variant, co_await ChoosePlanVariant(session, prepared, options.parameters));
  }
  if (plan.may_have_audited_access && !options.is_explained_only) [[unlikely]] {
    AuditTableAccesses(session, *prepared.statement, *GetPlanningCatalog(session, prepared),
                       sql::GetTableAccesses(*plan.plan));
  }
  for (const ObjectId id : plan.view_ids) session.block.RecordDefinitionUse(id);
  for (const ObjectId id : plan.expanded_routine_ids) session.block.RecordDefinitionUse(id);
  for (const ObjectId id : plan.domain_ids) session.block.RecordDefinitionUse(id);
  if (plan.acquires_locks) {
    if (!options.is_explained_only) session.block.RecordLockingStatement();
    session.block.GetStageClock().RecordLockingStatement();
    RecordEffectiveRoles(session);
    if (WritesRows(*plan.plan)) RecordBindVisibility(session);
  }
  if (plan.has_non_waiting_lock) session.block.RecordNonWaitingLock();

  Transaction& transaction = session.block.GetTransaction();
  ConfigureLockWaits(session);
  if (HasMemoryLimit(session)) [[unlikely]]
    CO_RETURN_IF_ERROR(co_await ApplyMemoryLimit(session));
  // A view or a function such as to_regclass() reads the catalog without any table.
  if (!plan.acquires_locks && sql::GetTableAccesses(*plan.plan).GetAccesses().empty())
    transaction.RecordCatalogRead();
  const bool has_current_snapshot =
      session.block.UsesStatementSnapshots() || !session.block.HasRunQueryOrDdl();
  if (!is_provisional)
    session.block.RecordQuery(!sql::GetTableAccesses(*plan.plan).GetAccesses().empty());
  if (!IsRestartable(session.block, plan))
    co_return StartPlan(session, plan, variant, options, has_current_snapshot);
  co_return StartRestartableExecution(
      session, prepared.plan,
      [&session, options, variant, first_plan = &plan](const PlannedStatement& run_plan) {
        if (options.row_source != nullptr) options.row_source->Rewind();
        ExecutionOptions run_options = options;
        sql::Row parameters;
        if (&run_plan != first_plan) {
          parameters = UpdateParameters(session.GetCatalog(), *first_plan, options.parameters);
          run_options.parameters = parameters;
        }
        return StartPlan(session, run_plan, &run_plan == first_plan ? variant : nullptr,
                         run_options, /*has_current_snapshot=*/true);
      },
      [&session, &prepared] { return PlanRestart(session, prepared); });
}

Task<Status> WaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared) {
  Transaction& transaction = session.block.GetTransaction();
  ConfigureLockWaits(session);
  while (co_await MustWaitBeforeFirstQuery(session, prepared)) {
    // Only a confirmed snapshot can move to another catalog.
    if (session.block.HasUnconfirmedSnapshot())
      CO_RETURN_IF_ERROR(co_await session.block.ConfirmSnapshot());
    const Status status =
        co_await transaction.WaitForTables(sql::GetTableAccesses(*prepared.plan->plan));
    // A 40001 says that the snapshot is outdated, or is fatal and then fails the refresh too.
    if (!status.HasCode(sql_state::kSerializationFailure)) CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(co_await session.block.RefreshUnusedSnapshot());
  }
  co_return Status();
}

Task<bool> MustWaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared) {
  if (!session.block.IsSnapshotUnused()) co_return false;
  const Status status = co_await RefreshPlan(session, prepared);
  co_return status.IsOk() &&
      !session.block.GetTransaction().CanAccessTables(sql::GetTableAccesses(*prepared.plan->plan));
}

Task<Status> StartQuery(SessionState& session, Portal& portal, PreparedStatement& prepared,
                        ExecutionOptions options) {
  CO_RETURN_IF_ERROR(co_await FinishParameters(session, portal, prepared));
  CO_RETURN_IF_ERROR(co_await RefreshPlan(session, prepared));
  if (!HasCurrentRowCounts(session, *prepared.plan)) [[unlikely]]
    CO_RETURN_IF_ERROR(co_await ReplacePlan(session, prepared));
  // Each execution of a restartable statement reads the catalogs of its own snapshot.
  const bool is_restartable = IsRestartable(session.block, *prepared.plan);
  auto virtual_tables = prepared.plan->plan->reads_system_tables && !is_restartable
                            ? session.PinSystemCatalogs()
                            : nullptr;
  options.virtual_tables = virtual_tables.get();
  if (session.is_starting_early) {
    options.meter = portal.early_meter =
        std::make_shared<sql::StatementMeter>(session.host.GetDirectory().GetAccessTotals());
  }
  if (options.read_view != nullptr) options.read_command_id = options.read_view->command_id;
  if (portal.bind_visibility) options.read_command_id = portal.bind_visibility->command_id;
  // A routine can send requests after the statement's own last one.
  options.is_last_statement &=
      !options.read_command_id && prepared.plan->routine_use != sql::RoutineUse::kOther;
  CO_ASSIGN_OR_RETURN(auto execution, co_await StartExecution(session, prepared, options));
  portal.rows = std::make_shared<PortalRows>(std::move(execution), prepared.plan->acquires_locks,
                                             std::move(virtual_tables));
  const sql::CommandKind command = prepared.plan->command;
  portal.command_tag = command == sql::CommandKind::kInsert ? "INSERT 0" : GetCommandName(command);
  portal.tag_count = command == sql::CommandKind::kSelect ? Portal::TagCount::kSentRows
                     : command < sql::CommandKind::kCall  ? Portal::TagCount::kAffectedRows
                                                          : Portal::TagCount::kNone;
  co_return Status();
}

}  // namespace snapshard
