#include "coordinator/session/statement/utility_statements.h"

#include <absl/cleanup/cleanup.h>

#include "common/scoped_value.h"
#include "coordinator/session/copy/copy_statement.h"
#include "coordinator/session/query/plan_variants.h"
#include "coordinator/session/state/audit_records.h"
#include "coordinator/session/state/latest_privileges.h"
#include "coordinator/session/state/lock_releases.h"
#include "coordinator/session/state/memory_limit.h"
#include "coordinator/session/state/snapshot_sharing.h"
#include "coordinator/session/state/variable_access.h"
#include "coordinator/session/statement/batch_job.h"
#include "coordinator/session/statement/database_statements.h"
#include "coordinator/session/statement/full_vacuum.h"
#include "coordinator/session/statement/lock_statements.h"
#include "coordinator/session/statement/maintenance_options.h"
#include "runtime/loop_computation.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/deferred_constraints.h"
#include "sql/expression/evaluator.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;
using BlockState = TransactionBlock::State;

std::shared_ptr<const ResultDescription> DescribeTextColumns(
    std::initializer_list<std::string_view> names) {
  std::vector<sql::ResultColumn> columns;
  for (const std::string_view name : names)
    columns.push_back({std::string(name), sql::TypeId::kText});
  return ResultDescription::Create(columns);
}

Task<Status> FormatPlan(sql::Execution& execution, sql::RowBatch& rows) {
  rows.Reset(1);
  for (const std::string& line : execution.Explain())
    rows.AddRow()[0] = sql::Value::FromString(line);
  co_return Status();
}

// Returns whether ANALYZE is on.
Result<bool> ParseExplainOptions(const std::vector<ast::Option>& options) {
  bool is_analyzed = false;
  for (const ast::Option& option : options) {
    const std::string value = option.value.value_or("true");
    if (option.name == "format") {
      if (ToLowerCase(value) == "text") continue;
      return MakeError(sql_state::kFeatureNotSupported, "EXPLAIN format {} is not supported",
                       value);
    }
    constexpr std::array<std::string_view, 8> kNames = {"analyze", "buffers", "costs",   "settings",
                                                        "summary", "timing",  "verbose", "wal"};
    if (std::ranges::find(kNames, option.name) == kNames.end()) {
      return MakeError(sql_state::kSyntaxError, R"(unrecognized EXPLAIN option "{}")", option.name);
    }
    ASSIGN_OR_RETURN(const bool is_enabled, ParseBooleanOption(option.name, value));
    if (option.name == "analyze") is_analyzed = is_enabled;
  }
  return is_analyzed;
}

Status CheckRoutineSettings(const ast::Ddl& statement, bool is_strict) {
  std::span<const ast::SetVariable> settings;
  if (const auto* node = std::get_if<ast::CreateRoutine>(&statement.node))
    settings = node->options.settings;
  if (const auto* node = std::get_if<ast::AlterRoutine>(&statement.node))
    settings = node->options.settings;
  for (const ast::SetVariable& setting : settings)
    RETURN_IF_ERROR(CheckStoredSetting(setting, is_strict));
  return {};
}

Task<Status> RunWithTimeout(EventLoop& loop, Task<Status> task, Duration timeout, Error error) {
  Interrupter interrupter(loop);
  const auto timer = loop.CreateTimer([&] { interrupter.Interrupt(error); });
  timer->Start(timeout);
  co_return co_await interrupter.RunInterruptibly(std::move(task));
}

// Has one Run() for each kind of statement.
class UtilityRunner {
 public:
  UtilityRunner(SessionState& session, Portal& portal, StatementPosition position)
      : session_(session), block_(session.block), portal_(portal), position_(position) {}

  Task<Status> Run(const ast::TransactionControl& control) {
    using Kind = ast::TransactionControl::Kind;
    if (control.kind == Kind::kBegin || control.kind == Kind::kStart) co_return RunBegin(control);
    if (control.kind != Kind::kCommit && control.kind != Kind::kRollback) {
      CO_RETURN_IF_ERROR(RunSavepointStatement(control));
      co_return co_await WaitForLockReleases();
    }
    const bool commits = control.kind == Kind::kCommit && block_.GetState() != BlockState::kFailed;
    portal_.command_tag = commits ? "COMMIT" : "ROLLBACK";
    if (control.is_chained) CO_RETURN_IF_ERROR(RequireBlock(portal_.command_tag + " AND CHAIN"));
    if (!block_.IsInBlock()) {
      SendWarning(sql_state::kNoActiveSqlTransaction, "there is no transaction in progress");
    }
    const TransactionBlock::Modes modes =
        commits ? block_.GetModes() : block_.GetModesBeforeSavepoints();
    if (commits) {
      CO_RETURN_IF_ERROR(co_await block_.Commit());
    } else {
      block_.RollBack();
      CO_RETURN_IF_ERROR(co_await WaitForLockReleases());
    }
    if (control.is_chained) {
      // The checkpoint precedes the transaction that has just ended, which must not run again.
      session_.connection.RemoveCheckpoint();
      block_.StartChained(session_.host.GetTimestamp(), modes);
    }
    co_return Status();
  }

  Task<Status> Run(const ast::SetTransaction& statement) {
    portal_.command_tag = "SET";
    if (statement.is_session_default) co_return SetDefaultModes(statement.modes);
    WarnOutsideBlock("SET TRANSACTION");
    if (statement.snapshot_identifier)
      co_return co_await ImportSnapshot(session_, *statement.snapshot_identifier);
    co_return block_.SetModes(statement.modes);
  }

  Task<Status> Run(const ast::SetVariable& statement) {
    using Kind = ast::SetVariable::Kind;
    portal_.command_tag = statement.kind >= Kind::kReset ? "RESET" : "SET";
    if (statement.kind == Kind::kResetAll) {
      session_.variables.ResetAll();
      co_return Status();
    }
    if (statement.is_local) WarnOutsideBlock("SET LOCAL");
    std::optional<std::string> text;
    if (statement.kind == Kind::kSet) {
      CO_ASSIGN_OR_RETURN(text, sql::JoinVariableItems(statement.name, statement.values));
    }
    co_return co_await SetVariable(session_, statement.name, text, statement.is_local);
  }

  Task<Status> Run(const ast::ShowVariable& statement) {
    portal_.command_tag = "SHOW";
    sql::RowBatch rows;
    rows.Reset(portal_.result->types.size());
    if (statement.name == "all") {
      for (const auto& [name, text] : ListVariables(session_)) {
        const std::span<sql::Value> row = rows.AddRow();
        row[0] = sql::Value::FromString(name);
        row[1] = sql::Value::FromString(text);
      }
    } else {
      CO_ASSIGN_OR_RETURN(const std::string_view text, GetVariable(session_, statement.name));
      rows.AddRow()[0] = sql::Value::FromString(text);
    }
    portal_.rows = std::make_shared<PortalRows>(std::move(rows));
    co_return Status();
  }

  Task<Status> Run(const ast::Discard& statement) {
    using Kind = ast::Discard::Kind;
    constexpr std::array<std::string_view, 4> kNames = {"ALL", "PLANS", "SEQUENCES", "TEMP"};
    portal_.command_tag = fmt::format("DISCARD {}", kNames[static_cast<size_t>(statement.kind)]);
    if (statement.kind == Kind::kAll) {
      CO_RETURN_IF_ERROR(RefuseBlock("DISCARD ALL"));
      CO_RETURN_IF_ERROR(session_.variables.Set("role", std::nullopt, /*is_local=*/false));
      session_.variables.ResetAll();
      CO_RETURN_IF_ERROR(co_await UnlockAllAdvisoryLocks(session_));
      CO_RETURN_IF_ERROR(block_.GetChannelCommands().Add({ast::ChannelCommand::Kind::kUnlisten}));
      session_.portals.CloseNamedPortals();
      session_.prepared_statements.RemoveNamedStatements();
    }
    if (statement.kind == Kind::kAll || statement.kind == Kind::kSequences) {
      CO_RETURN_IF_ERROR(co_await session_.PreventRetry());
      session_.GetSequenceState().Discard();
    }
    if (statement.kind == Kind::kAll || statement.kind == Kind::kTemporary)
      CO_RETURN_IF_ERROR(co_await DiscardTemporaryObjects());
    if (statement.kind != Kind::kAll) co_return Status();
    // No rollback may restore the previous role and variables.
    if (!position_.has_other_statements) co_return co_await block_.Commit();
    session_.variables.EndTransaction(/*is_committed=*/true);
    co_return Status();
  }

  Task<Status> Run(const ast::Prepare& statement) {
    portal_.command_tag = "PREPARE";
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    std::vector<sql::Type> types;
    for (const ast::TypeName& name : statement.parameter_types) {
      CO_ASSIGN_OR_RETURN(
          const sql::Type type,
          sql::ResolveTypeName(session_.GetCatalog(), session_.GetAccessContext(), name));
      types.push_back(type.WithoutModifier());
    }
    auto inner = portal_.prepared->statement->CreateInnerStatement(statement.statement);
    CO_ASSIGN_OR_RETURN(auto prepared,
                        co_await PrepareStatement(session_, std::move(inner), std::move(types),
                                                  /*allows_parameters=*/true));
    co_return session_.prepared_statements.Add(statement.name, std::move(prepared));
  }

  Task<Status> Run(const ast::Execute& statement) {
    CO_ASSIGN_OR_RETURN(const auto prepared, co_await BindExecute(statement, /*runs_query=*/true));
    // The statement may have been replaced since this portal was described.
    const auto& result = prepared->plan->result;
    if ((result == nullptr) != (portal_.result == nullptr) ||
        (result != nullptr && !result->HasSameNamesAndTypes(*portal_.result))) {
      co_return MakeError(sql_state::kFeatureNotSupported, "{}", pgwire::kChangedResultTypeMessage);
    }
    co_return co_await StartQuery(
        session_, portal_, *prepared,
        {.parameters = portal_.parameters, .is_last_statement = position_.is_last});
  }

  Task<Status> Run(const ast::Deallocate& statement) {
    portal_.command_tag = statement.name ? "DEALLOCATE" : "DEALLOCATE ALL";
    if (statement.name) {
      CO_RETURN_IF_ERROR(session_.prepared_statements.Get(*statement.name).GetStatus());
      session_.prepared_statements.Remove(*statement.name);
    } else {
      session_.prepared_statements.RemoveNamedStatements();
    }
    co_return Status();
  }

  Task<Status> Run(const ast::DeclareCursor& statement) {
    portal_.command_tag = "DECLARE CURSOR";
    if (statement.is_scroll) {
      co_return MakeError(sql_state::kFeatureNotSupported, "SCROLL cursors are not supported");
    }
    if (!statement.is_with_hold && !position_.has_other_statements) {
      CO_RETURN_IF_ERROR(RequireBlock("DECLARE CURSOR"));
    }
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    CO_RETURN_IF_ERROR(co_await WaitBeforeFirstQuery(session_, *portal_.prepared));
    auto cursor = std::make_shared<Portal>(Portal{.prepared = portal_.prepared,
                                                  .parameters = portal_.parameters,
                                                  .enum_inputs = portal_.enum_inputs,
                                                  .bind_message_size = portal_.bind_message_size,
                                                  .is_started = true,
                                                  .is_with_hold = statement.is_with_hold});
    if (statement.is_binary) cursor->result_formats = {pgwire::Format::kBinary};
    CO_RETURN_IF_ERROR(co_await StartQuery(session_, *cursor, *portal_.prepared,
                                           {.parameters = cursor->parameters}));
    cursor->result = portal_.prepared->plan->result;  // StartQuery() may have replaced the plan.
    // The commit would run the routine after its deferred checks.
    if (statement.is_with_hold && portal_.prepared->plan->routine_use != sql::RoutineUse::kNone) {
      co_return MakeError(sql_state::kFeatureNotSupported,
                          "DECLARE CURSOR WITH HOLD with a user-defined function is not supported");
    }
    if (portal_.prepared->plan->acquires_locks) {
      if (statement.is_with_hold) {
        co_return MakeError(sql_state::kFeatureNotSupported,
                            "DECLARE CURSOR WITH HOLD ... FOR UPDATE is not supported");
      }
      // The cursor accesses its tables from now on. At READ COMMITTED, this also locks its rows.
      CO_RETURN_IF_ERROR(co_await cursor->rows->Refill(/*needed_row_count=*/0));
    }
    co_return session_.portals.Add(statement.name, std::move(cursor));
  }

  Task<Status> Run(const ast::Fetch& statement) {
    CO_ASSIGN_OR_RETURN(const auto cursor, session_.portals.Get(statement.cursor_name, "cursor"));
    if (!cursor->HasReadableResult() || (!statement.is_move && cursor->result != portal_.result)) {
      co_return MakeError(sql_state::kObjectNotInPrerequisiteState, R"(portal "{}" cannot be run)",
                          statement.cursor_name);
    }
    // A retry could not restore the position.
    if (cursor->is_held) CO_RETURN_IF_ERROR(co_await session_.PreventRetry());
    portal_.tag_count = Portal::TagCount::kSentRows;
    portal_.command_tag = statement.is_move ? "MOVE" : "FETCH";

    using Direction = ast::Fetch::Direction;
    int64_t distance = statement.row_count;
    if (statement.direction == Direction::kAbsolute && distance > 0) {
      distance -= static_cast<int64_t>(cursor->rows->GetTakenRowCount());
    }
    if (statement.direction == Direction::kBackward || distance <= 0) {
      const auto* declaration = cursor->prepared->statement->GetNode().GetIf<ast::DeclareCursor>();
      if (declaration != nullptr && !declaration->is_no_scroll) {
        co_return MakeError(sql_state::kFeatureNotSupported,
                            "moving a cursor backward or to its current row is not supported");
      }
      co_return MakeError(sql_state::kObjectNotInPrerequisiteState, "cursor can only scan forward");
    }
    portal_.rows = cursor->rows;
    const bool is_range = statement.direction == Direction::kForward;
    portal_.remaining_row_limit = is_range ? distance : 1;
    co_return is_range ? Status() : co_await cursor->rows->SkipRows(distance - 1);
  }

  Task<Status> Run(const ast::CloseCursor& statement) {
    portal_.command_tag = statement.name ? "CLOSE CURSOR" : "CLOSE CURSOR ALL";
    if (statement.name) {
      CO_ASSIGN_OR_RETURN(const auto cursor, session_.portals.Get(*statement.name, "cursor"));
      if (cursor->is_held) CO_RETURN_IF_ERROR(co_await session_.PreventRetry());
      session_.portals.Close(*statement.name);
    } else if (session_.portals.HasNamedPortals()) {
      CO_RETURN_IF_ERROR(co_await session_.PreventRetry());
      session_.portals.CloseNamedPortals();
    }
    co_return Status();
  }

  Task<Status> Run(const ast::Explain& statement) {
    portal_.command_tag = "EXPLAIN";
    CO_ASSIGN_OR_RETURN(const bool is_analyzed, ParseExplainOptions(statement.options));
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    std::shared_ptr<PreparedStatement> prepared = portal_.prepared;
    if (const auto* execute = statement.statement->GetIf<ast::Execute>()) {
      CO_ASSIGN_OR_RETURN(prepared, co_await BindExecute(*execute, is_analyzed));
    } else if (is_analyzed) {
      CO_RETURN_IF_ERROR(co_await WaitBeforeFirstQuery(session_, *prepared));
    }
    CO_RETURN_IF_ERROR(co_await FinishParameters(session_, portal_, *prepared));
    CO_ASSIGN_OR_RETURN(const auto execution,
                        co_await StartExecution(session_, *prepared,
                                                {.parameters = portal_.parameters,
                                                 .is_explained_only = !is_analyzed,
                                                 .collects_statistics = is_analyzed}));
    sql::RowBatch rows;
    while (is_analyzed && !execution->IsFinished()) {
      CO_RETURN_IF_ERROR(co_await execution->ReadBatch(rows));
    }
    CO_RETURN_IF_ERROR(co_await RunComputation(FormatPlan(*execution, rows)));
    portal_.rows = std::make_shared<PortalRows>(std::move(rows));
    co_return Status();
  }

  Task<Status> Run(const ast::Copy& statement) {
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                        co_await RunCopy(session_, portal_.prepared->statement, statement));
    portal_.command_tag = fmt::format("COPY {}", row_count);
    co_return Status();
  }

  Task<Status> Run(const ast::Ddl& statement) {
    // An interrupt can destroy this task after a step of an online build has committed.
    Status status = MakeError(sql_state::kQueryCanceled, "the statement was interrupted");
    const absl::Cleanup audit = [&, parsed = portal_.prepared->statement] {
      AuditDdl(session_, *parsed, statement.command_tag, status);
    };
    status = co_await RunDdl(statement);
    co_return Status(status);  // `audit` reads it afterwards, so it must not be moved.
  }

  Task<Status> RunDdl(const ast::Ddl& statement) {
    if (session_.IsReadOnly()) co_return MakeReadOnlyError("DDL");
    const bool is_strict = session_.GetAccessContext().is_strict;
    if (const auto* setting = std::get_if<ast::AlterSetting>(&statement.node);
        setting != nullptr && !setting->connection_limit)
      CO_RETURN_IF_ERROR(CheckStoredSetting(setting->change, is_strict));
    CO_RETURN_IF_ERROR(CheckRoutineSettings(statement, is_strict));
    if (block_.NeedsSnapshotForDdlOrLock()) CO_RETURN_IF_ERROR(co_await block_.TakeSnapshot());
    if (portal_.prepared->plan != nullptr)
      CO_RETURN_IF_ERROR(co_await FinishParameters(session_, portal_, *portal_.prepared));
    CO_RETURN_IF_ERROR(co_await CheckDdlPrivileges(session_, statement));
    if (HasMemoryLimit(session_)) CO_RETURN_IF_ERROR(co_await ApplyMemoryLimit(session_));
    block_.RecordDdl();
    RecordBindVisibility(session_);
    CO_RETURN_IF_ERROR(co_await PrepareDatabaseChange(session_, statement, position_));
    block_.GetTransaction().SetLockTimeout(session_.variables.GetValues().lock_timeout);
    const sql::AccessContext access = session_.GetAccessContext();
    const sql::EvaluationContext evaluation = session_.GetEvaluationContext(portal_.parameters);
    const bool is_only_statement =
        position_.is_last && !position_.has_other_statements && !block_.IsInBlock();
    const std::shared_ptr<const sql::Catalog> old_catalog = block_.GetCatalog();
    const auto run_interruptibly = [this](Task<Status> task) {
      return RunInterruptibly(std::move(task));
    };
    CO_ASSIGN_OR_RETURN(
        sql::DdlResult result,
        co_await sql::ExecuteDdl(
            statement,
            {session_.host.GetTransactionService(),
             block_.GetTransaction(),
             block_.GetCatalog(),
             access,
             session_,
             evaluation,
             is_only_statement,
             run_interruptibly,
             session_.GetLockClientId(),
             session_.variables.GetValues().lock_timeout,
             [this] { return block_.RefreshUnusedSnapshot(); },
             std::bind_front(&TemporaryObjects::ReserveIds, &block_.GetTemporaryObjects()),
             session_.identity.user,
             session_.GetAdministratorName(),
             portal_.prepared->parameter_types,
             portal_.prepared->statement->GetVariableNames(),
             std::bind_front(RunWithTimeout, std::ref(session_.host.GetLoop())),
             session_.variables.GetValues().min_parallel_row_count,
             &session_.host.GetLoop(),
             std::bind_front(AuditTableAccesses, std::ref(session_),
                             std::cref(*portal_.prepared->statement))}));
    // An online build has its own transactions, which have ended.
    if (is_only_statement) CO_RETURN_IF_ERROR(co_await WaitForLockReleases());
    if (std::holds_alternative<ast::CreateTableAs>(statement.node) ||
        std::holds_alternative<ast::CreateMaterializedView>(statement.node) ||
        std::holds_alternative<ast::RefreshMaterializedView>(statement.node))
      block_.RecordQuery(/*accesses_tables=*/true);
    if (const auto& checks = block_.GetPendingChecks()) {
      CO_RETURN_IF_ERROR(
          sql::CheckDdlKeepsPendingKeys(*checks, *old_catalog, session_.GetCatalog()));
    }
    for (const Error& notice : result.notices)
      session_.SendNotice(pgwire::Severity::kNotice, notice);
    portal_.command_tag = std::move(result.command_tag);
    portal_.ddl_row_count = result.row_count;
    co_return Status();
  }

  Task<Status> Run(const ast::Maintenance& statement) {
    portal_.command_tag = statement.command_tag;
    const bool is_strict = session_.GetAccessContext().is_strict;
    if (is_strict) CO_RETURN_IF_ERROR(CheckMaintenanceOptions(statement));
    if (statement.command_tag == "VACUUM" && (block_.IsInBlock() || position_.has_other_statements))
      co_return MakeError(sql_state::kActiveSqlTransaction,
                          "VACUUM cannot run inside a transaction block");
    std::vector<StorageId> storage_ids;
    for (size_t index = 0; index < statement.tables.size(); ++index) {
      CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
      CO_ASSIGN_OR_RETURN(const sql::Relation relation,
                          sql::ResolveRelation(session_.GetCatalog(), session_.GetAccessContext(),
                                               statement.tables[index]));
      if (is_strict)
        CO_RETURN_IF_ERROR(CheckAnalyzedColumns(relation, statement.column_lists[index]));
      if (relation.table != nullptr) storage_ids.push_back(relation.table->storage_id);
    }
    if (statement.command_tag != "CHECKPOINT" && (statement.tables.empty() || !storage_ids.empty()))
      CO_RETURN_IF_ERROR(co_await DiscardStatistics(session_, std::move(storage_ids)));
    bool is_full = false;
    for (const ast::Option& option : statement.options) {
      if (option.name != "full" || statement.command_tag != "VACUUM") continue;
      CO_ASSIGN_OR_RETURN(is_full, ParseBooleanOption(option.name, option.value.value_or("true")));
    }
    if (!is_full) co_return Status();
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    CO_RETURN_IF_ERROR(co_await RunFullVacuum(session_, statement,
                                              [this](const ast::Ddl& ddl) { return Run(ddl); }));
    portal_.command_tag = statement.command_tag;
    co_return Status();
  }

  Task<Status> Run(const ast::RunJob& /*statement*/) {
    portal_.command_tag = "CALL";
    if (block_.IsInBlock() || position_.has_other_statements) {
      co_return MakeError(sql_state::kActiveSqlTransaction,
                          "snapshard_run_job() cannot run inside a transaction block");
    }
    if (session_.IsReadOnly()) co_return MakeReadOnlyError("snapshard_run_job()");
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    co_return co_await RunBatchJob(session_, portal_);
  }

  Task<Status> Run(const ast::LockTables& statement) {
    portal_.command_tag = "LOCK TABLE";
    if (!position_.has_other_statements) CO_RETURN_IF_ERROR(RequireBlock("LOCK TABLE"));
    if (block_.NeedsSnapshotForDdlOrLock()) CO_RETURN_IF_ERROR(co_await block_.TakeSnapshot());
    co_return co_await RunLockTables(session_, statement);
  }

  Task<Status> Run(const ast::SetConstraints& statement) {
    portal_.command_tag = "SET CONSTRAINTS";
    WarnOutsideBlock("SET CONSTRAINTS");
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    std::unique_ptr<sql::PendingChecks>& checks = block_.GetPendingChecks();
    if (checks == nullptr) checks = std::make_unique<sql::PendingChecks>();
    CO_RETURN_IF_ERROR(sql::SetConstraintModes(statement, session_.GetCatalog(),
                                               session_.GetAccessContext(), *checks));
    co_return co_await block_.RunPendingChecks(/*is_commit=*/false);
  }

  Task<Status> Run(const ast::ChannelCommand& statement) {
    constexpr std::array<const char*, 3> kTags = {"LISTEN", "UNLISTEN", "NOTIFY"};
    portal_.command_tag = kTags[static_cast<size_t>(statement.kind)];
    if (session_.is_in_restricted_operation &&
        statement.kind != ast::ChannelCommand::Kind::kNotify) {
      co_return MakeError(sql_state::kInsufficientPrivilege,
                          "cannot execute {} within security-restricted operation",
                          portal_.command_tag);
    }
    co_return block_.GetChannelCommands().Add(statement);
  }

  // PrepareStatement() refuses ast::Rejected, and StartPortal() runs ast::Query.
  template <typename Node>
    requires std::same_as<Node, ast::Rejected> || std::same_as<Node, ast::Query>
  Task<Status> Run(const Node& /*node*/) {
    Panic("not a utility statement");
  }

 private:
  // After the completion of a rollback, another session must find its locks free.
  Task<Status> WaitForLockReleases() { return ConfirmLockReleases(session_, Status()); }

  Task<Status> EnsureSnapshot() { return block_.EnsureStatementSnapshot(); }

  Task<Status> DiscardTemporaryObjects() {
    if (block_.HasSnapshot() ? !session_.GetCatalog().HasTemporaryObjects()
                             : block_.GetTemporaryObjects().IsEmpty())
      co_return Status();
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    RecordBindVisibility(session_);
    CO_ASSIGN_OR_RETURN(auto catalog, sql::DropTemporaryObjects(session_.GetCatalog()));
    if (const auto& checks = block_.GetPendingChecks())
      CO_RETURN_IF_ERROR(sql::CheckDdlKeepsPendingKeys(*checks, session_.GetCatalog(), *catalog));
    block_.GetCatalog() = std::move(catalog);
    co_return Status();
  }

  Task<Status> RunInterruptibly(Task<Status> task) {
    co_return co_await session_.interrupter.RunInterruptibly(std::move(task));
  }

  void SendWarning(SqlState code, std::string message) {
    session_.SendNotice(pgwire::Severity::kWarning, {.code = code, .message = std::move(message)});
  }

  Status RequireBlock(std::string_view command) const {
    if (block_.IsInBlock()) return {};
    return MakeError(sql_state::kNoActiveSqlTransaction,
                     "{} can only be used in transaction blocks", command);
  }

  Status RefuseBlock(std::string_view command) const {
    if (!block_.IsInBlock()) return {};
    return MakeError(sql_state::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                     command);
  }

  void WarnOutsideBlock(std::string_view command) {
    const Status status = position_.has_other_statements ? Status() : RequireBlock(command);
    if (!status.IsOk()) session_.SendNotice(pgwire::Severity::kWarning, status.GetError());
  }

  Status RunBegin(const ast::TransactionControl& control) {
    const bool is_begin = control.kind == ast::TransactionControl::Kind::kBegin;
    portal_.command_tag = is_begin ? "BEGIN" : "START TRANSACTION";
    if (block_.IsInBlock()) {
      SendWarning(sql_state::kActiveSqlTransaction, "there is already a transaction in progress");
    }
    // The block begins even if a mode is refused, so that the statements of a client that ignores
    // the error fail instead of committing one by one.
    block_.MakeExplicit();
    return block_.SetModes(control.modes);
  }

  Status RunSavepointStatement(const ast::TransactionControl& control) {
    using Kind = ast::TransactionControl::Kind;
    if (control.kind == Kind::kRelease) {
      portal_.command_tag = "RELEASE";
      RETURN_IF_ERROR(RequireBlock("RELEASE SAVEPOINT"));
      return block_.ReleaseSavepoint(control.savepoint_name);
    }
    if (control.kind == Kind::kRollbackTo) {
      portal_.command_tag = "ROLLBACK";
      RETURN_IF_ERROR(RequireBlock("ROLLBACK TO SAVEPOINT"));
      return block_.RollBackToSavepoint(control.savepoint_name);
    }
    portal_.command_tag = "SAVEPOINT";
    RETURN_IF_ERROR(RequireBlock("SAVEPOINT"));
    return block_.AddSavepoint(control.savepoint_name);
  }

  Status SetDefaultModes(const ast::TransactionModes& modes) {
    SessionVariables& variables = session_.variables;
    if (modes.isolation_level) {
      RETURN_IF_ERROR(variables.Set("default_transaction_isolation", *modes.isolation_level,
                                    /*is_local=*/false));
    }
    if (modes.is_deferrable) {
      RETURN_IF_ERROR(variables.Set("default_transaction_deferrable",
                                    *modes.is_deferrable ? "on" : "off", /*is_local=*/false));
    }
    if (!modes.is_read_only) return {};
    return variables.Set("default_transaction_read_only", *modes.is_read_only ? "on" : "off",
                         /*is_local=*/false);
  }

  // Replaces the portal's parameters by the arguments, and returns the statement.
  Task<Result<std::shared_ptr<PreparedStatement>>> BindExecute(const ast::Execute& statement,
                                                               bool runs_query) {
    CO_ASSIGN_OR_RETURN(auto prepared, session_.prepared_statements.Get(statement.name));
    if (prepared->statement == nullptr || !prepared->statement->GetNode().GetIf<ast::Query>()) {
      co_return MakeError(sql_state::kFeatureNotSupported,
                          "EXECUTE supports only SELECT, INSERT, UPDATE and DELETE");
    }
    CO_RETURN_IF_ERROR(co_await EnsureSnapshot());
    // The arguments are bound under the catalog that follows the wait.
    if (runs_query) CO_RETURN_IF_ERROR(co_await WaitBeforeFirstQuery(session_, *prepared));
    CO_RETURN_IF_ERROR(
        co_await RunComputation(EvaluateArguments(statement, prepared->parameter_types)));
    co_return prepared;
  }

  Task<Status> EvaluateArguments(const ast::Execute& statement, std::span<const sql::Type> types) {
    CO_ASSIGN_OR_RETURN(const std::vector<sql::ExpressionPtr> arguments,
                        sql::BindExecuteArguments(statement, types,
                                                  {.catalog = session_.GetCatalog(),
                                                   .access = session_.GetAccessContext(),
                                                   .allows_parameters = false}));
    block_.FixUsedSnapshot();
    const sql::EvaluationContext context = session_.GetEvaluationContext();
    portal_.parameters.clear();
    portal_.enum_inputs.clear();
    for (const sql::ExpressionPtr& argument : arguments) {
      CO_ASSIGN_OR_RETURN(sql::Value value, co_await sql::EvaluateAsync(*argument, {}, context));
      portal_.parameters.push_back(std::move(value));
    }
    co_return Status();
  }

  Task<Status> RunComputation(Task<Status> task) {
    ComputationContext computations(session_.host.GetLoop(),
                                    session_.variables.GetValues().max_query_memory_bytes);
    co_return co_await session_.interrupter.RunInterruptibly(computations.Run(std::move(task)));
  }

  SessionState& session_;
  TransactionBlock& block_;
  Portal& portal_;
  StatementPosition position_;
};

}  // namespace

std::shared_ptr<const ResultDescription> DescribeUtilityResult(const SessionState& session,
                                                               const ast::Statement& statement) {
  if (statement.GetIf<ast::Explain>()) return DescribeTextColumns({"QUERY PLAN"});
  if (const auto* show = statement.GetIf<ast::ShowVariable>()) {
    if (show->name == "all") return DescribeTextColumns({"name", "setting", "description"});
    const VariableDefinition* definition = FindVariableDefinition(show->name);
    return DescribeTextColumns({definition ? definition->name : show->name});
  }
  if (const auto* fetch = statement.GetIf<ast::Fetch>(); fetch != nullptr && !fetch->is_move) {
    const auto cursor = session.portals.Get(fetch->cursor_name, "cursor");
    return cursor.IsOk() ? (*cursor)->result : nullptr;
  }
  if (const auto* execute = statement.GetIf<ast::Execute>()) {
    const auto* prepared = session.prepared_statements.Find(execute->name);
    return prepared != nullptr && (*prepared)->plan != nullptr ? (*prepared)->plan->result
                                                               : nullptr;
  }
  return nullptr;
}

Task<Status> RunUtilityStatement(SessionState& session, Portal& portal,
                                 StatementPosition position) {
  UtilityRunner runner(session, portal, position);
  co_return co_await std::visit([&](const auto& node) { return runner.Run(node); },
                                portal.prepared->statement->GetNode().node);
}

}  // namespace snapshard
