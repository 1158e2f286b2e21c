#include "coordinator/session/statement/full_vacuum.h"

#include "runtime/concurrent_tasks.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;
using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kNoticeInterval = 5s;
// Other DDL or a failover can abort a rewrite. The session cannot retry a statement that commits.
constexpr int kMaxRewriteAttemptCount = 10;

// Waits until no data member has a file with a value that was deleted before the start.
class ClusterErasure {
 public:
  explicit ClusterErasure(SessionState& session) : session_(session) {}

  Task<Status> EraseAllGroups() {
    // A resize can copy a deleted value to a group that has already finished.
    do {
      CO_ASSIGN_OR_RETURN(auto transaction, co_await service_.Begin());
      command_ = {transaction->GetSnapshot().GetVersion(), transaction->GetId()};
      transaction.reset();
      layout_revision_ = service_.GetCachedLayoutRevision();
      if (!layout_revision_) co_await ReportAndSleep("a resize is running");
      CO_RETURN_IF_ERROR(
          co_await RunConcurrently(loop_, service_.GetCachedGroupCount(),
                                   [this](size_t group) { return EraseGroup(group); }));
      CO_RETURN_IF_ERROR((co_await service_.Begin()).GetStatus());  // Fetches the current layout.
    } while (!IsLayoutStable());
    co_return Status();
  }

 private:
  bool IsLayoutStable() const {
    return layout_revision_ && layout_revision_ == service_.GetCachedLayoutRevision();
  }

  Task<Status> EraseGroup(GroupId group) {
    while (IsLayoutStable()) {
      const auto obstacle = co_await service_.RunGroupCommand(group, command_);
      if (obstacle.IsOk() && !obstacle->has_value()) break;
      co_await ReportAndSleep(obstacle.IsOk() ? **obstacle
                                              : obstacle.GetStatus().GetError().message);
    }
    co_return Status();
  }

  Task<> ReportAndSleep(const std::string& obstacle) {
    if (loop_.GetTime() >= next_notice_time_ && reported_obstacles_.insert(obstacle).second) {
      next_notice_time_ = loop_.GetTime() + kNoticeInterval;
      session_.SendNotice(
          pgwire::Severity::kNotice,
          MakeError(sql_state::kSuccessfulCompletion, "VACUUM FULL is waiting: {}", obstacle));
      session_.connection.Flush();
    }
    return Sleep(loop_, kPollInterval);
  }

  SessionState& session_;
  EventLoop& loop_ = session_.host.GetLoop();
  TransactionService& service_ = session_.host.GetTransactionService();
  EraseDeletedValues command_;
  std::optional<SnapshotVersion> layout_revision_;
  TimePoint next_notice_time_ = loop_.GetTime() + kNoticeInterval;
  std::set<std::string> reported_obstacles_;
};

// Returns the tables and partitions of `statement` that the role owns, and warns of the others.
Result<std::set<ObjectId>> SelectTables(SessionState& session, const ast::Maintenance& statement) {
  const sql::Catalog& catalog = session.GetCatalog();
  std::vector<const sql::TableDefinition*> tables;
  if (statement.tables.empty()) tables = catalog.List<sql::TableDefinition>();
  const auto send_warning = [&](std::string_view name, std::string_view reason) {
    session.SendNotice(pgwire::Severity::kWarning,
                       MakeError(sql_state::kWarning, R"(skipping "{}" --- {})", name, reason));
  };
  for (const ast::QualifiedName& name : statement.tables) {
    ASSIGN_OR_RETURN(const sql::Relation relation,
                     sql::ResolveRelation(catalog, session.GetAccessContext(), name));
    relation.IsTable() ? tables.push_back(relation.table)
                       : send_warning(name.name, "it is not a stored table");
  }
  std::set<ObjectId> table_ids;
  for (const sql::TableDefinition* table : tables) {
    if (!sql::HasRole(catalog, session.GetAccessContext(), table->owner)) {
      send_warning(table->name, "only its owner can vacuum it");
      continue;
    }
    table_ids.insert(table->id);
    for (const sql::TableDefinition& partition : table->partitions) table_ids.insert(partition.id);
  }
  return table_ids;
}

Task<Status> StartNextTransaction(SessionState& session) {
  CO_RETURN_IF_ERROR(co_await session.block.Commit());
  session.block.StartImplicit(session.host.GetTimestamp());
  co_return Status();
}

// Commits the removal of the table's dropped columns from its rows, if it has any.
Task<Status> RewriteTable(SessionState& session, ObjectId id,
                          Function<Task<Status>(const ast::Ddl&)>& run_ddl) {
  if (!session.block.HasSnapshot()) CO_RETURN_IF_ERROR(co_await session.block.TakeSnapshot());
  const auto* table = session.GetCatalog().Find<sql::TableDefinition>(id);
  if (table == nullptr || table->IsPartitioned() ||
      table->erased_column_count == table->CountDroppedColumns())
    co_return Status();
  ast::AlterTable alteration{
      .name = {.schema = session.GetCatalog().Find<sql::SchemaDefinition>(table->schema_id)->name,
               .name = table->name}};
  alteration.actions.push_back({.kind = ast::AlterTableAction::Kind::kEraseDroppedColumns});
  CO_RETURN_IF_ERROR(co_await run_ddl({std::move(alteration)}));
  co_return co_await StartNextTransaction(session);
}

}  // namespace

Task<Status> RunFullVacuum(SessionState& session, const ast::Maintenance& statement,
                           Function<Task<Status>(const ast::Ddl&)> run_ddl) {
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  CO_ASSIGN_OR_RETURN(const std::set<ObjectId> table_ids, SelectTables(session, statement));
  if (table_ids.empty() && !sql::IsSuperuser(session.GetCatalog(), session.GetAccessContext()))
    co_return Status();
  if (statement.tables.empty() && sql::ListDatabases(session.GetCatalog()).size() > 1) {
    session.SendNotice(pgwire::Severity::kNotice,
                       MakeError(sql_state::kSuccessfulCompletion,
                                 R"(VACUUM FULL erases dropped columns only in database "{}")",
                                 session.identity.database));
  }
  for (const ObjectId id : table_ids) {
    Status status = co_await RewriteTable(session, id, run_ddl);
    for (int attempt_count = 1; status.HasCode(sql_state::kSerializationFailure) &&
                                attempt_count < kMaxRewriteAttemptCount;
         ++attempt_count) {
      session.block.RollBack();
      session.block.StartImplicit(session.host.GetTimestamp());
      status = co_await RewriteTable(session, id, run_ddl);
    }
    CO_RETURN_IF_ERROR(status);
  }
  CO_RETURN_IF_ERROR(co_await StartNextTransaction(session));  // Releases the snapshot.
  session.admission.Release();
  ClusterErasure erasure(session);
  co_return co_await session.interrupter.RunInterruptibly(erasure.EraseAllGroups());
}

}  // namespace snapshard
