#include "coordinator/session/statement/lock_statements.h"

#include <set>

#include "coordinator/session/query/query_execution.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/ddl.h"
#include "sql/functions/registry.h"

namespace snapshard {
namespace {

using sql::FunctionCall;
using sql::TypeId;
using sql::Value;
using enum GlobalLockMode;

// Any one of them suffices.
sql::PrivilegeMask GetRequiredPrivileges(GlobalLockMode mode) {
  if (mode == kAccessShare) return sql::kSelectPrivilege;
  return sql::kUpdatePrivilege | sql::kDeletePrivilege | sql::kTruncatePrivilege |
         (mode == kRowExclusive ? sql::kInsertPrivilege : 0);
}

// Adds `root` and, for a view, the relations that it reads with its owner's privileges.
Status CollectRelations(const sql::Catalog& catalog, const sql::AccessContext& access,
                        sql::Relation root, GlobalLockMode mode, std::set<GlobalLockKey>& keys) {
  for (std::vector<std::pair<sql::Relation, sql::AccessContext>> pending = {{root, access}};
       !pending.empty();) {
    const auto [relation, role_access] = std::move(pending.back());
    pending.pop_back();
    if (!relation.Exists()) continue;  // A type that a view names.
    if (relation.index != nullptr || relation.sequence != nullptr) {
      if (relation.GetId() != root.GetId()) continue;
      return MakeError(sql_state::kWrongObjectType, R"(cannot lock relation "{}")",
                       relation.GetName());
    }
    RETURN_IF_ERROR(sql::CheckPrivilege(catalog, role_access, relation.GetOwnedObject(),
                                        GetRequiredPrivileges(mode), relation.GetKindName()));
    if (relation.IsTable()) {
      for (const ObjectId id : sql::ListRelatedTableIds(*relation.table))
        keys.insert(GlobalLockKey::ForTable(id));
    }
    if (!keys.insert(GlobalLockKey::ForTable(relation.GetId())).second || !relation.view) continue;
    const sql::AccessContext owner_access{
        .role = relation.view->owner,
        .is_administrator = catalog.FindRole(relation.view->owner) == nullptr};
    for (const sql::QueryDependency& dependency : relation.view->query.dependencies) {
      pending.emplace_back(catalog.FindRelation(dependency.object_id), owner_access);
    }
  }
  return {};
}

Result<std::set<GlobalLockKey>> ResolveLockKeys(const sql::Catalog& catalog,
                                                const sql::AccessContext& access,
                                                const sql::ast::LockTables& statement) {
  std::set<GlobalLockKey> keys;
  for (const sql::ast::QualifiedName& name : statement.tables) {
    ASSIGN_OR_RETURN(const sql::Relation relation, sql::ResolveRelation(catalog, access, name));
    RETURN_IF_ERROR(CollectRelations(catalog, access, relation,
                                     static_cast<GlobalLockMode>(statement.mode_index), keys));
  }
  return keys;
}

GlobalLockKey GetAdvisoryKey(const FunctionCall& call) {
  ObjectId database_id = call.GetHost<SessionState>().block.GetDatabaseId();
  if (database_id == sql::kDatabaseId) database_id = 0;
  const auto first = static_cast<uint64_t>(call[0].AsInteger());
  if (call.arguments.size() == 1) return {GlobalLockKey::Kind::kAdvisory, first, database_id};
  return {GlobalLockKey::Kind::kAdvisoryPair,
          first << 32 | static_cast<uint32_t>(call[1].AsInteger()), database_id};
}

// Fails unless the manager session, and with it each lock of `session`, is still live.
Task<Status> ConfirmSessionLocks(SessionState& session) {
  co_return (co_await session.block.GetTransaction().AcquireSessionLock({}, nullptr)).GetStatus();
}

Task<Status> AcquireTransactionLock(SessionState& session, GlobalLockRequest request) {
  CO_RETURN_IF_ERROR(
      co_await session.block.GetTransaction().AcquireTransactionLock(std::move(request)));
  co_return co_await session.block.RefreshSnapshotWithinQuery();
}

// Restores the count from before the attempt. It has unlocked nothing, which prevents its retry.
void UndoAttemptLock(SessionState& session, const SessionLocks::key_type& name, uint64_t count) {
  session.statement_lock_counts.erase(name);
  const auto entry = session.advisory_locks.find(name);
  if (entry == session.advisory_locks.end()) return;
  entry->second.count = count;
  if (count > 0) return;
  auto node = session.advisory_locks.extract(entry);
  session.block.GetTransaction().UndoSessionLock(std::move(node.mapped().lock),
                                                 !session.advisory_locks.empty());
}

// The lock counts only once nothing can fail any more.
Task<Status> AcquireSessionLock(SessionState& session, GlobalLockRequest request) {
  if (!session.block.MustStayOneShot())
    CO_RETURN_IF_ERROR(co_await session.block.MakeInteractive());
  const std::pair name(request.keys[0], request.mode);
  std::unique_ptr<SessionLock> lock;
  if (session.advisory_locks.contains(name)) {
    CO_RETURN_IF_ERROR(co_await ConfirmSessionLocks(session));
  } else {
    // As in PostgreSQL, a client holds the lock for as long as it has its connection.
    auto terminate = [&session] {
      if (!session.connection.IsOpen()) return;
      session.Terminate(MakeError(sql_state::kConnectionFailure,
                                  "terminating connection because its advisory locks were released "
                                  "when the coordinator's manager session expired"));
    };
    CO_ASSIGN_OR_RETURN(lock, co_await session.block.GetTransaction().AcquireSessionLock(
                                  std::move(request), terminate));
  }
  CO_RETURN_IF_ERROR(co_await session.block.RefreshSnapshotWithinQuery());
  UndoLog& undo_log = session.block.GetUndoLog();
  undo_log.RecordIrreversibleEffect();  // Another execution would count it twice.
  CountedSessionLock& entry =
      session.advisory_locks.try_emplace(name, std::move(lock)).first->second;
  const TransactionId attempt_id = session.block.GetTransaction().GetId();
  if (std::exchange(entry.attempt_id, attempt_id) != attempt_id)
    undo_log.RecordChange(
        [&session, name, count = entry.count] { UndoAttemptLock(session, name, count); });
  ++entry.count;
  ++session.statement_lock_counts[name];
  co_return Status();
}

// A client repeats a statement after 40001, and has not learned which keys it has locked.
// Their release can fail the next holders, and automatic retries would keep failing each other.
void UndoStatementLocks(SessionState& session) {
  if (!session.statement_lock_counts.empty() && !session.block.IsOneShot())
    session.connection.RemoveCheckpoint();
  for (const auto& [name, count] : std::exchange(session.statement_lock_counts, {})) {
    CountedSessionLock& entry = session.advisory_locks.at(name);
    entry.count -= count;
    if (entry.count == 0) session.advisory_locks.erase(name);
  }
}

template <GlobalLockMode kMode, bool kIsTransactional, bool kIsNowait>
Task<Result<Value>> LockAdvisory(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  GlobalLockRequest request{{GetAdvisoryKey(call)},
                            kMode,
                            session.GetLockClientId(),
                            kIsNowait,
                            /*protects_all_reads=*/true};
  // As in PostgreSQL, a lock at READ COMMITTED protects only the reads of later statements.
  request.requires_current_snapshot =
      call.context.is_statement_reading_tables && !session.block.UsesStatementSnapshots();
  request.owner_command_id = call.context.command_id;
  const Status status =
      co_await (kIsTransactional ? AcquireTransactionLock(session, std::move(request))
                                 : AcquireSessionLock(session, std::move(request)));
  if (kIsNowait && status.HasCode(sql_state::kLockNotAvailable)) {
    // A client that polls for the lock must not fix its snapshot before the grant.
    CO_RETURN_IF_ERROR(co_await session.block.RefreshSnapshotWithinQuery());
    co_return Value::FromBool(false);
  }
  if (status.HasCode(sql_state::kSerializationFailure)) UndoStatementLocks(session);
  CO_RETURN_IF_ERROR(status);
  co_return kIsNowait ? Value::FromBool(true) : Value::FromString("");
}

template <GlobalLockMode kMode>
Task<Result<Value>> UnlockAdvisory(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  const auto entry = session.advisory_locks.find({GetAdvisoryKey(call), kMode});
  if (entry == session.advisory_locks.end()) {
    session.SendNotice(pgwire::Severity::kWarning,
                       MakeError(sql_state::kWarning, "you don't own a lock of type {}",
                                 kMode == kAccessShare ? "ShareLock" : "ExclusiveLock"));
    co_return Value::FromBool(false);
  }
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  if (entry->second.count > 1) CO_RETURN_IF_ERROR(co_await ConfirmSessionLocks(session));
  if (const auto added = session.statement_lock_counts.find(entry->first);
      added != session.statement_lock_counts.end() && --added->second == 0) {
    session.statement_lock_counts.erase(added);
  }
  if (--entry->second.count == 0) {
    const auto node = session.advisory_locks.extract(entry);
    CO_RETURN_IF_ERROR(
        co_await session.interrupter.RunInterruptibly(node.mapped().lock->Release()));
  }
  co_return Value::FromBool(true);
}

Task<Result<Value>> UnlockAll(const FunctionCall& call) {
  CO_RETURN_IF_ERROR(co_await UnlockAllAdvisoryLocks(call.GetHost<SessionState>()));
  co_return Value::FromString("");
}

template <GlobalLockMode kMode>
void AddAdvisoryFunctions(const std::string& suffix,
                          std::vector<sql::FunctionDefinition>& functions) {
  using enum TypeId;
  for (const std::vector<sql::Type>& key : {std::vector<sql::Type>{kInt8}, {kInt4, kInt4}}) {
    functions.insert(
        functions.end(),
        {{"pg_advisory_lock" + suffix, key, kVoid, LockAdvisory<kMode, false, false>},
         {"pg_try_advisory_lock" + suffix, key, kBool, LockAdvisory<kMode, false, true>},
         {"pg_advisory_xact_lock" + suffix, key, kVoid, LockAdvisory<kMode, true, false>},
         {"pg_try_advisory_xact_lock" + suffix, key, kBool, LockAdvisory<kMode, true, true>},
         {"pg_advisory_unlock" + suffix, key, kBool, UnlockAdvisory<kMode>}});
  }
}

}  // namespace

Task<Status> RunLockTables(SessionState& session, const sql::ast::LockTables& statement) {
  const auto mode = static_cast<GlobalLockMode>(statement.mode_index);
  Transaction& transaction = session.block.GetTransaction();
  ConfigureLockWaits(session);
  std::set<GlobalLockKey> keys;
  // A name may denote another table after the wait.
  for (std::shared_ptr<const sql::Catalog> catalog; catalog != session.block.GetCatalog();) {
    catalog = session.block.GetCatalog();
    CO_ASSIGN_OR_RETURN(keys, ResolveLockKeys(*catalog, session.GetAccessContext(), statement));
    GlobalLockRequest request{{keys.begin(), keys.end()},
                              mode,
                              session.GetLockClientId(),
                              statement.is_nowait,
                              /*protects_all_reads=*/true};
    CO_RETURN_IF_ERROR(co_await transaction.AcquireTransactionLock(std::move(request)));
    CO_RETURN_IF_ERROR(co_await session.block.RefreshUnusedSnapshot());
  }
  // A query keeps the rows of a replaced table, so ACCESS SHARE needs no lock on its successor.
  if (mode == kAccessShare) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto newest_catalog,
                      co_await sql::GetNewestCatalog(session.host.GetTransactionService(),
                                                     transaction, session.block.GetCatalog()));
  const auto newest_keys = ResolveLockKeys(*newest_catalog, session.GetAccessContext(), statement);
  if (!newest_keys.IsOk() || *newest_keys != keys) co_return MakeConcurrentSchemaChangeError();
  co_return Status();
}

Task<Status> UnlockAllAdvisoryLocks(SessionState& session) {
  if (session.advisory_locks.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  session.statement_lock_counts.clear();
  co_return co_await session.interrupter.RunInterruptibly(
      ReleaseSessionLocks(std::exchange(session.advisory_locks, {})));
}

void RegisterAdvisoryLockFunctions() {
  std::vector<sql::FunctionDefinition> functions = {
      {"pg_advisory_unlock_all", {}, TypeId::kVoid, UnlockAll}};
  AddAdvisoryFunctions<kAccessExclusive>("", functions);
  AddAdvisoryFunctions<kAccessShare>("_shared", functions);
  for (sql::FunctionDefinition& function : functions) {
    function.volatility = sql::Volatility::kVolatile;
    function.is_coordinator_only = true;
  }
  sql::RegisterFunctions(std::move(functions));
}

}  // namespace snapshard
