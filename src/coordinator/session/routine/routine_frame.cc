#include "coordinator/session/routine/routine_frame.h"

#include <absl/cleanup/cleanup.h>

#include "common/query_memory.h"
#include "coordinator/session/cache/program_hosting.h"
#include "coordinator/session/state/audit_records.h"
#include "coordinator/session/statement/early_statements.h"
#include "coordinator/session/statement/statement_runner.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/unfinished_builds.h"
#include "sql/executor/executable_plan.h"
#include "sql/expression/clock_use.h"
#include "sql/parser/tokens.h"
#include "sql/routine/interpreter.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;

// A loop could otherwise make the IDs wrap around.
constexpr CommandId kMaxCommandId = std::numeric_limits<CommandId>::max() / 2;

// An attempt that only collects locks has inconsistent values, with which a loop may never end.
constexpr uint64_t kMaxOutdatedQueryCount = 16;
// Of a call with the portal, the execution and the coroutines of its running query.
constexpr int64_t kEstimatedFrameSize = int64_t{12} << 10;

// Whether the execution ends after `request.max_row_count` rows.
bool HasRowLimit(const Portal& portal, const sql::program::QueryRequest& request) {
  const PlannedStatement* plan = portal.prepared->plan.get();
  return request.max_row_count != sql::program::QueryRequest::kAllRows && plan != nullptr &&
         plan->command == sql::CommandKind::kSelect &&
         (!plan->acquires_locks || sql::HasOnDemandVariant(*plan->plan));
}

bool LocksAllRows(const PlannedStatement& plan) {
  return plan.acquires_locks && plan.locks_all_reads;
}

// Whether a statement that has not run yet could have another outcome if it were bound again.
bool MayDependOnBinding(const Status& status) {
  if (status.IsOk()) return true;
  const std::string_view code = status.GetError().code.GetText();
  return code.starts_with("42") || code.starts_with("22") || code.starts_with("0A") ||
         status.HasCode(sql_state::kSerializationFailure);
}

}  // namespace

RoutineFrame::RoutineFrame(SessionState& session, CompiledRoutine& routine,
                           sql::CallingStatement* caller, const LatestPrivileges& latest,
                           CallTrace* trace)
    : session_(session),
      block_(session.block),
      routine_(routine),
      caller_(caller),
      latest_(latest),
      trace_(trace),
      parent_(std::exchange(session.routine_frame, this)),
      deferred_writes_(caller != nullptr && caller->HasFinishedRequests() &&
                               routine.GetDefinition().IsTrigger()
                           ? caller->GetTriggerWrites()
                           : own_writes_) {
  if (parent_ != nullptr) {
    outermost_ = parent_->outermost_;
    depth_ = parent_->depth_ + 1;
    trace_ = parent_->trace_;
    if (!CanNestInDelegatedCall(routine.GetDefinition(), parent_->routine_.GetDefinition()))
      PreventDelegation();
    enclosing_accesses_ = parent_->enclosing_accesses_;
    is_within_ddl_ = parent_->is_within_ddl_;
    has_queued_insertions_ = parent_->has_queued_insertions_;
    is_within_locking_statement_ = parent_->is_within_locking_statement_;
    parent_->scope_->Separate();
  }
  is_within_ddl_ |= caller != nullptr && caller->IsPartOfDdl();
  if (caller != nullptr && !caller->HasFinishedRequests()) {
    for (const TableAccess& access : sql::GetTableAccesses(caller->GetPlan()).GetAccesses())
      enclosing_accesses_.Add(access);
    has_queued_insertions_ |= !caller->GetPlan().insertion_steps.empty();
    own_read_view_ = caller->GetReadView();
  }
  const bool joins_caller = caller != nullptr && block_.IsReadCommitted() &&
                            (is_within_ddl_ || sql::AcquiresLocks(caller->GetPlan()));
  is_within_locking_statement_ |= joins_caller;
  const bool is_volatile = routine.GetDefinition().volatility == sql::Volatility::kVolatile;
  scope_.emplace(block_, joins_caller, /*may_separate=*/is_volatile && !is_within_ddl_);
  if (caller != nullptr) {
    caller_catalog_ = caller->GetReadView().catalog;
  } else if (parent_ != nullptr) {
    caller_catalog_ = parent_->expression_catalog_;
  }
  if (caller_catalog_ == nullptr ||
      caller_catalog_->Find<sql::RoutineDefinition>(routine.GetDefinition().id) == nullptr)
    caller_catalog_ = block_.GetCatalog();
  if (is_volatile) return;
  const bool shares_view =
      caller == nullptr && parent_ != nullptr && parent_->read_view_ != nullptr;
  read_view_ = shares_view ? parent_->read_view_ : &own_read_view_;
}

RoutineFrame::~RoutineFrame() {
  // The innermost call ends first, since destroying all of them recursively could overflow the
  // stack.
  for (RoutineFrame* frame = session_.routine_frame; frame != parent_; frame = frame->parent_)
    frame->task_ = {};
  portals_.clear();
  scope_.reset();
  session_.routine_frame = parent_;
}

Task<Result<sql::Value>> RoutineFrame::Run(sql::RowView inputs, sql::DataType result_type,
                                           bool is_ascii_call) {
  is_ascii_call_ = is_ascii_call;
  if (depth_ > kMaxDepth)
    co_return MakeError(sql_state::kStatementTooComplex,
                        "stack depth limit exceeded: more than {} nested function calls",
                        kMaxDepth);
  MemoryCharge frame_charge;
  frame_charge.SetSize(kEstimatedFrameSize);
  if (ExceedsQueryMemoryShare(static_cast<int64_t>(depth_) * kEstimatedFrameSize))
    co_return MakeQueryMemoryError();
  RestoreRowTypeId(*caller_catalog_, routine_.GetDefinition(), result_type);
  task_ = sql::program::RunProgram(routine_.GetProgram(), routine_.GetDefinition(), inputs,
                                   result_type, *this);
  Result<sql::Value> result = co_await task_;
  if (own_writes_ != nullptr) CO_RETURN_IF_ERROR(co_await own_writes_->AwaitOutcomes());
  if (result.IsOk()) {
    routine_.RecordSuccess();
  } else if (result.GetStatus().HasCode(sql_state::kAssertFailure)) {
    routine_.RecordRaise();
  }
  co_return result;
}

const std::shared_ptr<const sql::Catalog>* RoutineFrame::FindPinnedCatalog() const {
  if (read_view_ == nullptr || read_view_->catalog == nullptr) return nullptr;
  // The transaction's own snapshot can have moved since the caller has started.
  const bool has_same_snapshot =
      read_view_->snapshot != nullptr ||
      read_view_->catalog->GetVersion() == block_.GetCatalog()->GetVersion();
  return has_same_snapshot ? &read_view_->catalog : nullptr;
}

const std::shared_ptr<const sql::Catalog>& RoutineFrame::GetCatalog() {
  const auto* pinned_catalog = FindPinnedCatalog();
  return pinned_catalog != nullptr ? *pinned_catalog : block_.GetCatalog();
}

Status RoutineFrame::CheckDomainIsCurrent(ObjectId domain_id) {
  if (latest_.newest == nullptr) return {};
  const auto* domain = GetCatalog()->Find<sql::UserTypeDefinition>(domain_id);
  if (domain != nullptr && sql::IsDomainTightened(*domain, *latest_.newest) &&
      IsWithinAccessControl(session_, latest_))
    return MakeConcurrentSchemaChangeError();
  return {};
}

Status RoutineFrame::RecordDomainUse(ObjectId domain_id) {
  block_.RecordDefinitionUse(domain_id);
  RETURN_IF_ERROR(CheckDomainIsCurrent(domain_id));
  const sql::AccessContext& access = session_.GetAccessContext();
  const sql::Catalog& privileges = latest_.catalog != nullptr ? *latest_.catalog : *GetCatalog();
  std::vector<ObjectId> grant_ids;
  RETURN_IF_ERROR(CheckDomainPrivileges(*GetCatalog(), privileges, access, domain_id, grant_ids));
  for (const ObjectId id : grant_ids) block_.RecordDefinitionUse(id);
  return {};
}

bool RoutineFrame::HasLatestGrants(std::span<const ObjectId> grant_ids) {
  TableAccessSet accesses;
  for (const ObjectId id : grant_ids) accesses.Add({id, TableAccess::kRead});
  return !block_.NeedsLatestPrivileges(accesses) &&
         session_.host.GetTransactionService().GetCachedCatalog()->version ==
             GetCatalog()->GetVersion();
}

sql::ExpressionPtr RoutineFrame::FindExpression(sql::program::QueryIndex index,
                                                const sql::program::QueryInputs& inputs) {
  expression_catalog_ = GetCatalog();
  const CompiledRoutine::BoundExpression& bound =
      routine_.FindExpression(index, inputs, expression_catalog_, session_.GetAccessContext());
  // As a query, it reports the error, or checks its privileges in the latest catalog.
  for (const ObjectId id : bound.domain_ids) {
    block_.RecordDefinitionUse(id);
    if (!CheckDomainIsCurrent(id).IsOk()) return nullptr;
  }
  if (!bound.function_grant_ids.empty() && !session_.GetAccessContext().is_administrator) {
    if (!HasLatestGrants(bound.function_grant_ids)) return nullptr;
    for (const ObjectId id : bound.function_grant_ids) block_.RecordDefinitionUse(id);
  }
  sql::ExpressionPtr expression = bound.expression;
  // As a query, it takes a new snapshot, whose catalog has the current definitions.
  if (expression != nullptr && read_view_ == nullptr && !is_within_ddl_ &&
      (outermost_->needs_new_snapshot_ || block_.HasOutdatedCatalog()) &&
      (!bound.domain_ids.empty() || !sql::ListCalledRoutines(expression).empty()))
    return nullptr;
  // As a query, it awaits those writes.
  if (expression != nullptr && sql::ReadsClock(*expression) && HasDeferredWrites()) return nullptr;
  return expression;
}

Task<Status> RoutineFrame::SuspendEnclosingStatements(bool allows_outdated_read) {
  if (block_.GetTransaction().StartCommand() > kMaxCommandId)
    co_return MakeError(sql_state::kConfigurationLimitExceeded,
                        "a transaction can have at most {} commands", kMaxCommandId);
  // TransactionBlock::Commit() has frozen the snapshot for the deferred triggers.
  const bool is_outdated_commit = block_.IsCommitRequested() && block_.IsCollectingLocks();
  if (enclosing_accesses_.GetAccesses().empty() && !is_outdated_commit) co_return Status();
  for (const RoutineFrame* frame = this; frame != nullptr; frame = frame->parent_) {
    if (frame->caller_ != nullptr) CO_RETURN_IF_ERROR(co_await frame->caller_->AwaitWrites());
  }
  if (allows_outdated_read && block_.IsCollectingLocks()) co_return Status();
  // Their reads may be outstanding, so the snapshot must not move.
  co_return co_await block_.FreezeSnapshot();
}

Task<Result<sql::program::QueryResult>> RoutineFrame::RunQuery(
    std::span<QueryRequest> requests, absl::FunctionRef<bool()> update_inputs) {
  expression_catalog_ = nullptr;
  QueryRequest& request = requests[0];
  // A loop can make calls in its expressions, without any query of its own.
  RoutineFrame* call = this;
  while (call->caller_ == nullptr && call->parent_ != nullptr) call = call->parent_;
  const bool allows_outdated_read = ++call->query_count_ <= kMaxOutdatedQueryCount;
  if (portals_.empty())
    CO_RETURN_IF_ERROR(co_await SuspendEnclosingStatements(allows_outdated_read));
  const bool may_wait =
      block_.IsReadCommitted() && read_view_ == nullptr &&
      (request.dynamic_text || routine_.FindExpression(request.index, request.inputs, GetCatalog(),
                                                       session_.GetAccessContext())
                                       .expression == nullptr);
  if (read_view_ == nullptr) outermost_->needs_new_snapshot_ = false;
  Result<QueryResult> result = QueryResult();
  if (request.dynamic_text) {
    PreventDelegation();
    CO_ASSIGN_OR_RETURN(const auto parsed,
                        session_.host.GetStatementCache().Parse(*request.dynamic_text));
    request.is_last &= parsed->statements.size() == 1;
    for (size_t index = 0; index < parsed->statements.size() && result.IsOk(); ++index)
      result = co_await RunStatement(parsed->statements[index], requests, update_inputs);
  } else {
    result = co_await RunStatement(nullptr, requests, update_inputs);
  }
  outermost_->needs_new_snapshot_ |= may_wait && block_.UsesStatementSnapshots();
  // The functions of a READ COMMITTED statement could not send theirs.
  if (result.IsOk() && block_.UsesStatementSnapshots() && session_.connection.IsOutputFull())
    CO_RETURN_IF_ERROR(co_await DrainNotices());
  if (result.IsOk()) co_return result;
  for (const Portal& portal : std::exchange(portals_, {})) {
    if (portal.prepared == nullptr || portal.prepared->plan == nullptr ||
        portal.prepared->plan->plan == nullptr)
      continue;
    for (const TableAccess& access :
         sql::GetTableAccesses(*portal.prepared->plan->plan).GetAccesses())
      outermost_->failed_accesses_.Add(access);
  }
  co_return result;
}

Task<Result<sql::program::QueryResult>> RoutineFrame::RunStatement(
    std::shared_ptr<ParsedStatement> dynamic_statement, std::span<QueryRequest> requests,
    absl::FunctionRef<bool()> update_inputs) {
  constexpr size_t kStatementCost = 2000;
  AddWork(kStatementCost);
  // Each level of a recursion can hold another one, which the cache no longer counts.
  const auto statement_charge =
      dynamic_statement != nullptr ? dynamic_statement->AcquireMemoryCharge() : nullptr;
  const bool starts_round = portals_.empty() && !HasDeferredWrites();
  CO_ASSIGN_OR_RETURN(const bool may_defer,
                      co_await (portals_.empty() ? StartStatement(std::move(dynamic_statement),
                                                                  requests, update_inputs)
                                                 : AwaitEarlierWrites(requests[0])));
  Portal& portal = portals_.front();
  if (trace_ != nullptr) trace_->RecordQuery(portal.prepared->plan, starts_round);
  while (!session_.sending_statement.expired() && co_await WaitForLastRequest(session_, portal))
    StartEarlyQueries(requests);
  // The start may have replaced the plan.
  const bool defers = may_defer && CanDeferWrite(portal, requests[0]);
  CO_ASSIGN_OR_RETURN(QueryResult result, co_await (defers ? DeferWrite(portal, requests[0])
                                                           : ReadResult(portal, requests[0])));
  portals_.pop_front();
  co_return result;
}

Task<Result<bool>> RoutineFrame::StartStatement(std::shared_ptr<ParsedStatement> dynamic_statement,
                                                std::span<QueryRequest> requests,
                                                absl::FunctionRef<bool()> update_inputs) {
  const QueryRequest& request = requests[0];
  const auto get_statement = [&] {
    return dynamic_statement != nullptr ? dynamic_statement
                                        : routine_.GetStatement(request.index, request.inputs);
  };
  if (dynamic_statement != nullptr)
    update_inputs();  // An earlier statement of its text may be DDL.
  auto catalog = GetCatalog();
  if (scope_->CanSeparate() && (!(co_await AddPortal(get_statement(), request)).IsOk() ||
                                !CanDeferWrite(portals_.front(), request))) {
    portals_.clear();
    scope_->Separate();
  }
  if (portals_.empty()) {
    // Its snapshot must show the holders for which they wait.
    if (block_.UsesStatementSnapshots()) CO_RETURN_IF_ERROR(co_await AwaitDeferredWrites());
    const bool needs_own_snapshot = read_view_ == nullptr || read_view_->command_id == 0;
    if (needs_own_snapshot && !block_.IsSnapshotShared()) block_.ExpireStatementSnapshot();
    if (enclosing_accesses_.GetAccesses().empty()) block_.ForgetQueryWithoutTables();
  }
  for (;; portals_.clear()) {
    const auto has_new_catalog = [&](const Status& status) {
      if (!block_.HasSnapshot() || GetCatalog() == catalog) return false;
      catalog = GetCatalog();
      return MayDependOnBinding(status);
    };
    Status status;
    if (portals_.empty()) status = co_await AddPortal(get_statement(), request);
    if (has_new_catalog(status) && update_inputs()) continue;
    CO_RETURN_IF_ERROR(status);
    if (const PlannedStatement* plan = portals_.front().prepared->plan.get();
        plan != nullptr && plan->request_pattern.can_start_early &&
        enclosing_accesses_.GetAccesses().empty() && CanUseCachedSnapshot(session_, *plan))
      block_.TryResumeOneShot();
    CO_ASSIGN_OR_RETURN(const bool may_defer, co_await AwaitEarlierWrites(request));
    const bool is_query =
        portals_.front().prepared->statement->GetNode().GetIf<ast::Query>() != nullptr;
    // Only a query that locks all its rows is of use to the next attempt. This fails any other.
    if (block_.IsCollectingLocks() && !(is_query && LocksAllRows(*portals_.front().prepared->plan)))
      CO_RETURN_IF_ERROR(co_await SuspendEnclosingStatements());
    // A query sends no request yet, but it may wait for DDL. Any other statement runs to its end.
    status = co_await StartFirstPortal(request);
    if (is_query && has_new_catalog(status) && (update_inputs() || !status.IsOk())) continue;
    CO_RETURN_IF_ERROR(status);
    Portal& portal = portals_.front();
    if (read_view_ == nullptr && requests.size() > 1 && !HasRowLimit(portal, request) &&
        StartRequests(session_, portal))
      StartEarlyQueries(requests);
    co_return may_defer;
  }
}

Task<Result<bool>> RoutineFrame::AwaitEarlierWrites(const QueryRequest& request) {
  const bool may_defer = CanDeferWrite(portals_.front(), request) && GetWriteWindow().AdmitWrite();
  // Only the writes of one window overlap.
  if (RoutineFrame* frame = may_defer ? parent_ : this)
    CO_RETURN_IF_ERROR(co_await frame->AwaitDeferredWrites());
  co_return may_defer;
}

Task<Status> RoutineFrame::AddPortal(std::shared_ptr<ParsedStatement> statement,
                                     const QueryRequest& request) {
  Portal& portal = portals_.emplace_back(Portal{.parameters = request.inputs.values});
  const bool is_query = statement->GetNode().GetIf<ast::Query>() != nullptr;
  const auto* pinned_catalog = FindPinnedCatalog();
  CO_ASSIGN_OR_RETURN(portal.prepared, co_await PrepareStatement(
                                           session_, std::move(statement), request.inputs.types,
                                           /*allows_parameters=*/true,
                                           pinned_catalog != nullptr ? *pinned_catalog : nullptr));
  const PreparedStatement& prepared = *portal.prepared;
  if (prepared.parameter_types.size() > portal.parameters.size())
    co_return MakeError(sql_state::kUndefinedParameter, "there is no parameter ${}",
                        prepared.parameter_types.size());
  if (!is_query) CO_RETURN_IF_ERROR(CheckUtilityStatement(*prepared.statement));
  portal.result = DescribeResult(session_, prepared);
  if (prepared.plan == nullptr) co_return Status();
  for (const ObjectId id : prepared.plan->domain_ids) CO_RETURN_IF_ERROR(CheckDomainIsCurrent(id));
  co_return CheckPlan(*prepared.plan);
}

Status RoutineFrame::CheckUtilityStatement(const ParsedStatement& statement) const {
  const ast::Statement& node = statement.GetNode();
  const bool needs_idle_tables =
      node.GetIf<ast::Ddl>() || node.GetIf<ast::SetConstraints>() || node.GetIf<ast::LockTables>();
  const auto* maintenance = node.GetIf<ast::Maintenance>();
  std::string_view context;
  if (!needs_idle_tables && !node.GetIf<ast::SetVariable>() && !node.GetIf<ast::ShowVariable>() &&
      !node.GetIf<ast::Explain>() && !node.GetIf<ast::ChannelCommand>() &&
      (maintenance == nullptr || maintenance->command_tag == "VACUUM")) {
    context = "a function";
  } else if (read_view_ != nullptr) {
    context = "a non-volatile function";
  } else if (needs_idle_tables &&
             (is_within_ddl_ || is_within_locking_statement_ || block_.IsCommitRequested() ||
              !enclosing_accesses_.GetAccesses().empty())) {
    context = "a function whose calling statement uses a table";
  }
  if (context.empty()) return {};
  return MakeError(
      sql_state::kFeatureNotSupported, "{} is not supported in {}",
      sql::GetStatementName(
          std::string_view(*statement.GetText()).substr(node.text_offset, node.text_size)),
      context);
}

Status RoutineFrame::CheckPlan(const PlannedStatement& plan) const {
  if (read_view_ != nullptr && (plan.acquires_locks || plan.command != sql::CommandKind::kSelect))
    return MakeError(sql_state::kFeatureNotSupported,
                     "only SELECT without a locking clause is allowed in a non-volatile function");
  const auto get_root_id = [&](ObjectId id) {
    const auto* table = session_.GetCatalog().Find<sql::TableDefinition>(id);
    return table != nullptr && table->parent_id != 0 ? table->parent_id : id;
  };
  for (const TableAccess& access : sql::GetTableAccesses(*plan.plan).GetAccesses()) {
    if (is_within_ddl_)
      return MakeError(sql_state::kFeatureNotSupported,
                       "a function that uses a table is not supported within DDL");
    const bool writes = (access.kinds & TableAccess::kWrite) != 0;
    if (!writes && (!has_queued_insertions_ || read_view_ != nullptr)) continue;
    for (const TableAccess& enclosing : enclosing_accesses_.GetAccesses()) {
      if (get_root_id(enclosing.table_id) != get_root_id(access.table_id) ||
          (enclosing.kinds & TableAccess::kWrite) == 0)
        continue;
      return MakeError(sql_state::kFeatureNotSupported,
                       R"(a function cannot {} table "{}" while its calling statement modifies {})",
                       writes ? "modify" : "read",
                       session_.GetCatalog().FindRelation(access.table_id).GetName(),
                       writes ? "it" : "its keys");
    }
  }
  return {};
}

Task<Status> RoutineFrame::StartFirstPortal(const QueryRequest& request) {
  Portal& portal = portals_.front();
  if (read_view_ != nullptr) return StartStableQuery(portal);
  const bool has_row_limit = HasRowLimit(portal, request);
  return StartPortal(session_, portal,
                     {.is_last = !has_row_limit && IsLastOfTransaction(request),
                      .has_other_statements = true,
                      .has_row_limit = has_row_limit});
}

Task<Status> RoutineFrame::StartStableQuery(Portal& portal) {
  sql::CallingStatement::ReadView& view = *read_view_;
  Transaction& transaction = block_.GetTransaction();
  if (block_.HasUnconfirmedSnapshot() && !block_.IsSnapshotShared())
    CO_RETURN_IF_ERROR(co_await block_.ConfirmSnapshot());
  if (view.command_id == 0) view.command_id = transaction.StartCommand();
  if (block_.IsReadCommitted() && !block_.IsSnapshotShared() && view.snapshot == nullptr) {
    CO_RETURN_IF_ERROR(co_await block_.EnsureStatementSnapshot());
    view = {view.command_id, transaction.RetainSnapshot(), block_.GetCatalog()};
  }
  if (view.snapshot != nullptr) {
    CO_RETURN_IF_ERROR(co_await RefreshPlan(session_, *portal.prepared));
    const TableAccessSet& accesses = sql::GetTableAccesses(*portal.prepared->plan->plan);
    ConfigureLockWaits(session_);
    if (!transaction.CanAccessTables(accesses))
      CO_RETURN_IF_ERROR(co_await transaction.WaitForTables(accesses));
  }
  co_return co_await StartQuery(session_, portal, *portal.prepared,
                                {.parameters = portal.parameters, .read_view = &view});
}

void RoutineFrame::StartEarlyQueries(std::span<QueryRequest> requests) {
  const ScopedValue is_starting_early(session_.is_starting_early, true);
  while (portals_.size() < requests.size()) {
    const QueryRequest& request = requests[portals_.size()];
    const bool may_continue =
        RunSynchronously(AddPortal(routine_.GetStatement(request.index, request.inputs), request))
            .IsOk() &&
        !HasRowLimit(portals_.back(), request) &&
        StartEarly(session_, portals_.back(), IsLastOfTransaction(request));
    if (!portals_.back().IsStartedEarly()) portals_.pop_back();
    if (!may_continue) return;
  }
}

bool RoutineFrame::IsLastOfTransaction(const QueryRequest& request) const {
  return request.is_last && caller_ != nullptr && caller_->IsLastStatement() &&
         !block_.HasSavepoints();
}

bool RoutineFrame::CanDeferWrite(const Portal& portal, const QueryRequest& request) const {
  // A statement with its own snapshot may run again, before any later one.
  if (!request.deferrable_line_number || portal.result != nullptr || block_.HasSavepoints() ||
      block_.UsesStatementSnapshots() || !portal.prepared->statement->GetNode().GetIf<ast::Query>())
    return false;
  const PlannedStatement& plan = *portal.prepared->plan;
  return plan.request_pattern.can_start_early && plan.locks_all_reads;
}

WriteWindow& RoutineFrame::GetWriteWindow() {
  if (deferred_writes_ == nullptr) deferred_writes_ = std::make_unique<WriteWindow>();
  return static_cast<WriteWindow&>(*deferred_writes_);
}

Task<Result<sql::program::QueryResult>> RoutineFrame::DeferWrite(Portal& portal,
                                                                 const QueryRequest& request) {
  if (!portal.rows->HasStartedRefill()) portal.rows->StartRefill(session_.refill_progress);
  while (portal.rows->MaySendRequests()) co_await session_.refill_progress.Wait();
  CO_RETURN_IF_ERROR(co_await GetWriteWindow().AddWrite(portal, routine_.GetDefinition().name,
                                                        *request.deferrable_line_number));
  co_return QueryResult{.command = portal.prepared->plan->command};
}

bool RoutineFrame::HasDeferredWrites() const {
  for (const RoutineFrame* frame = this; frame != nullptr; frame = frame->parent_) {
    const auto* window = static_cast<const WriteWindow*>(frame->deferred_writes_.get());
    if (window != nullptr && !window->IsEmpty()) return true;
  }
  return false;
}

Task<Status> RoutineFrame::AwaitDeferredWrites() {
  for (const RoutineFrame* frame = this; frame != nullptr; frame = frame->parent_) {
    if (frame->deferred_writes_ != nullptr)
      CO_RETURN_IF_ERROR(co_await frame->deferred_writes_->AwaitOutcomes());
  }
  co_return Status();
}

Task<Result<sql::program::QueryResult>> RoutineFrame::ReadResult(Portal& portal,
                                                                 const QueryRequest& request) {
  QueryResult result = CreateQueryResult(portal.result.get(), request,
                                         session_.variables.GetValues().work_memory_bytes);
  const bool keeps_rows = result.returns_rows && request.keeps_rows;
  const uint64_t max_row_count =
      HasRowLimit(portal, request) ? request.max_row_count : QueryRequest::kAllRows;
  for (PortalRows* rows = portal.rows.get(); rows != nullptr && result.row_count < max_row_count;) {
    if (rows->HasBufferedRow()) {
      const sql::RowView row = rows->TakeRow();
      // A SELECT with a modifying WITH query runs to its end, but returns no further rows.
      if (portal.tag_count == Portal::TagCount::kSentRows &&
          result.row_count == request.max_row_count)
        continue;
      if (keeps_rows) CO_RETURN_IF_ERROR(result.rows.AddRow(row));
      ++result.row_count;
    } else if (rows->CanRefill()) {
      CO_RETURN_IF_ERROR(co_await rows->Refill(max_row_count - result.row_count));
    } else {
      break;
    }
  }
  if (portal.tag_count == Portal::TagCount::kAffectedRows) {
    result.row_count = portal.rows->GetAffectedRowCount();
  } else if (!result.returns_rows) {
    result.row_count = portal.ddl_row_count;
  }
  if (portal.prepared->statement->GetNode().GetIf<ast::Query>() != nullptr)
    DescribePlan(*GetCatalog(), *portal.prepared->plan, request, result);
  co_return result;
}

Task<Result<std::optional<Error>>> RoutineFrame::RunProtected(
    Task<Status> body, absl::FunctionRef<bool(SqlState)> has_handler) {
  PreventDelegation();
  // The errors of their writes are not the block's, and its rollback must not undo them.
  CO_RETURN_IF_ERROR(co_await AwaitDeferredWrites());
  CO_RETURN_IF_ERROR(co_await SuspendEnclosingStatements());
  CO_RETURN_IF_ERROR(block_.AddSavepoint(""));
  const absl::Cleanup release = [this] { block_.RemoveLastSavepoint(); };
  const Status status = co_await std::exchange(body, {});
  if (status.IsOk()) co_return std::nullopt;
  const SqlState code = status.GetError().code;
  if (!has_handler(code)) co_return status;
  if (std::exchange(outermost_->raised_code_, std::nullopt) != code && !sql::IsStatementError(code))
    co_return status;
  CO_RETURN_IF_ERROR(session_.interrupter.GetReason());
  if (sql::MayStemFromUnfinishedBuild(session_.GetCatalog(), status.GetError(),
                                      std::exchange(outermost_->failed_accesses_, {})))
    co_return MakeConcurrentSchemaChangeError();
  // The validation of the enclosing statement covers the error.
  if (!block_.IsSnapshotShared()) CO_RETURN_IF_ERROR(co_await block_.ConfirmError(status));
  AuditDenial(session_, status.GetError());
  CO_RETURN_IF_ERROR(block_.UndoToLastSavepoint());
  ConfigureLockWaits(session_);  // The rollback has restored lock_timeout.
  co_return std::optional(session_.RevealRowDetail(status.GetError()));
}

Task<Status> RoutineFrame::SendNotice(std::string_view level, const Error& notice) {
  using enum pgwire::Severity;
  PreventDelegation();
  CO_RETURN_IF_ERROR(co_await AwaitDeferredWrites());
  session_.SendNotice(level == "debug"    ? kDebug
                      : level == "log"    ? kLog
                      : level == "info"   ? kInfo
                      : level == "notice" ? kNotice
                                          : kWarning,
                      notice);
  co_return co_await DrainNotices();
}

Task<Status> RoutineFrame::DrainNotices() {
  constexpr int64_t kReserveFactor = 4;  // The buffer doubles, and the statement needs memory too.
  if (!session_.connection.IsOutputFull() ||
      (block_.MayRestartStatement() &&
       !ExceedsQueryMemoryShare(kReserveFactor * std::ssize(session_.connection.GetOutput()))))
    co_return Status();
  CO_RETURN_IF_ERROR(co_await SuspendEnclosingStatements());
  CO_RETURN_IF_ERROR(co_await session_.PreventRetry());
  co_return co_await session_.DrainOutput();
}

}  // namespace snapshard
