#include "coordinator/session/views/operator_views.h"

#include <map>

#include "coordinator/session/query/query_execution.h"
#include "coordinator/session/state/latest_privileges.h"
#include "coordinator/session/views/storage_statistics.h"
#include "runtime/concurrent_tasks.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/dump/schema_dump.h"

namespace snapshard {
namespace {

using sql::TypeId;
using sql::Value;
using Rows = std::vector<sql::Row>;

Value MakeTransactionId(TransactionId id) { return Value::FromInteger(static_cast<int64_t>(id)); }

Task<Result<Rows>> ReadNodes(SessionState& session) {
  Rows rows;
  const auto& describe_nodes = session.host.GetOptions().describe_nodes;
  if (!describe_nodes) co_return rows;
  const std::vector<NodeDescription> nodes = co_await describe_nodes();
  CO_ASSIGN_OR_RETURN(const bool shows_addresses,
                      co_await HasCurrentRole(session, sql::kStatisticsRoleName));
  for (const NodeDescription& node : nodes) {
    const bool has_group = node.node_id.role == NodeRole::kData;
    rows.push_back({Value::FromString(node.node_id.GetName()), Value::FromString(node.role),
                    has_group ? Value::FromInteger(node.node_id.group) : Value(),
                    Value::FromString(node.state),
                    shows_addresses ? Value::FromString(node.address) : Value()});
  }
  co_return rows;
}

Task<Status> AddGroupActivity(TransactionService& service, GroupId group,
                              std::map<GroupId, GroupActivity>& activities) {
  Result<GroupActivity> activity = co_await service.GetGroupActivity(group);
  if (activity.IsOk()) activities[group] = *std::move(activity);
  co_return Status();
}

// An operator needs these views most during an outage, so an unreachable group is only a warning.
Task<Result<std::map<GroupId, GroupActivity>>> CollectGroupActivity(SessionState& session) {
  std::map<GroupId, GroupActivity> activities;
  const GroupId group_count = session.block.GetTransaction().GetGroupCount();
  const auto add_group = [&](size_t group) {
    return AddGroupActivity(session.host.GetTransactionService(), group, activities);
  };
  CO_RETURN_IF_ERROR(co_await session.interrupter.RunInterruptibly(
      RunConcurrently(session.host.GetLoop(), group_count, add_group)));
  for (GroupId group = 0; group < group_count; ++group) {
    if (activities.contains(group)) continue;
    session.SendNotice(
        pgwire::Severity::kWarning,
        MakeError(sql_state::kWarning, "group {} is unreachable: its rows are missing", group));
  }
  co_return activities;
}

// Returns the process ID of each transaction whose session the role may inspect.
Task<Result<std::map<TransactionId, Value>>> CollectProcessIds(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const SessionReply reply,
                      co_await session.QuerySessions(SessionRequest::Kind::kList));
  std::map<TransactionId, Value> process_ids;
  for (const SessionActivity& activity : reply.sessions) {
    if (!activity.transaction_id) continue;
    process_ids[*activity.transaction_id] = Value::FromInteger(activity.process_id);
  }
  co_return process_ids;
}

Value FindTableName(const sql::Catalog& catalog, StorageId storage_id) {
  for (const sql::TableDefinition* table : catalog.List<sql::TableDefinition>()) {
    if (table->storage_id == storage_id ||
        std::ranges::count(table->indexes, storage_id, &sql::IndexDefinition::storage_id) > 0) {
      return Value::FromString(FormatQualifiedName(catalog, *table));
    }
  }
  return {};
}

Task<Result<Rows>> ReadLockWaits(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const auto activities, co_await CollectGroupActivity(session));
  CO_ASSIGN_OR_RETURN(auto process_ids, co_await CollectProcessIds(session));
  Rows rows;
  for (const auto& [group, activity] : activities) {
    for (const GroupActivity::LockWait& wait : activity.lock_waits) {
      rows.push_back({Value::FromInteger(group),
                      FindTableName(session.GetCatalog(), wait.storage_id),
                      MakeTransactionId(wait.waiter_id), process_ids[wait.waiter_id],
                      MakeTransactionId(wait.holder_id), process_ids[wait.holder_id]});
    }
  }
  co_return rows;
}

Task<Result<Rows>> ReadPreparedTransactions(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const auto activities, co_await CollectGroupActivity(session));
  Rows rows;
  for (const auto& [group, activity] : activities) {
    for (const GroupActivity::PreparedTransaction& prepared : activity.prepared_transactions) {
      rows.push_back({Value::FromInteger(group), MakeTransactionId(prepared.id),
                      Value::FromInteger(static_cast<int64_t>(prepared.age_ms))});
    }
  }
  co_return rows;
}

// Every snapshot retains row versions, and the one with the lowest xmin retains the most.
Task<Result<Rows>> ReadSnapshots(SessionState& session) {
  CO_ASSIGN_OR_RETURN(SessionReply reply,
                      co_await session.QuerySessions(SessionRequest::Kind::kList));
  std::erase_if(reply.sessions, [](const SessionActivity& activity) { return !activity.xmin; });
  std::ranges::sort(reply.sessions, {}, &SessionActivity::transaction_id);
  Rows rows;
  for (const SessionActivity& activity : reply.sessions) {
    const int64_t now = session.host.GetTimestamp();
    rows.push_back({Value::FromInteger(activity.process_id), Value::FromString(activity.user),
                    MakeTransactionId(*activity.xmin),
                    activity.transaction_start
                        ? Value::FromInteger((now - *activity.transaction_start) / 1000)
                        : Value(),
                    MakeNullableText(activity.state), Value::FromString(activity.query)});
  }
  co_return rows;
}

Task<Result<Value>> CountRows(SessionState& session, const std::string& table_name, GroupId group) {
  CO_ASSIGN_OR_RETURN(const auto parsed,
                      session.host.GetStatementCache().Parse("SELECT count(*) FROM " + table_name));
  CO_ASSIGN_OR_RETURN(const auto prepared,
                      co_await PrepareStatement(session, parsed->statements.front(), {}, false));
  CO_ASSIGN_OR_RETURN(const auto execution,
                      co_await StartExecution(session, *prepared, {.only_group = group}));
  sql::RowBatch batch;
  CO_RETURN_IF_ERROR(co_await execution->ReadBatch(batch));
  co_return batch.GetRow(0)[0];
}

Task<Result<Rows>> ReadShardRows(SessionState& session) {
  Rows rows;
  const sql::Catalog& catalog = session.GetCatalog();
  for (const sql::TableDefinition* table : catalog.List<sql::TableDefinition>()) {
    if (table->IsPartitioned() || !table->is_populated) continue;
    const std::string name = FormatQualifiedName(catalog, *table);
    for (GroupId group = 0; group < session.block.GetTransaction().GetGroupCount(); ++group) {
      Result<Value> count = co_await CountRows(session, name, group);
      if (count.GetStatus().HasCode(sql_state::kInsufficientPrivilege)) break;
      CO_RETURN_IF_ERROR(count.GetStatus());
      rows.push_back({Value::FromString(name), Value::FromInteger(group), *std::move(count)});
    }
  }
  co_return rows;
}

Task<Result<Rows>> ReadIndexBuilds(SessionState& session) {
  const sql::Catalog& catalog = session.GetCatalog();
  Rows rows;
  for (const sql::TableDefinition* table : catalog.ListTablesWithBuilds()) {
    for (const sql::IndexDefinition& index : table->indexes) {
      if (index.state != sql::BuildState::kBuilding || index.parent_id != 0) continue;
      const std::optional<sql::BuildProgress>& progress = index.build_progress;
      const auto format_name = [&](ObjectId id) {
        return Value::FromString(
            sql::FormatRelationName(catalog, session.GetAccessContext(), catalog.FindRelation(id)));
      };
      rows.push_back(
          {format_name(table->id), format_name(index.id),
           progress ? Value::FromInteger(progress->range_count) : Value(),
           Value::FromInteger(
               progress ? progress->range_count - std::ssize(progress->pending_ranges) : 0),
           Value::FromBool(progress && progress->is_resumed)});
    }
  }
  co_return rows;
}

Task<Result<Rows>> ReadBackupSteps(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const auto permanent_catalog,
                      sql::DropTemporaryObjects(session.GetCatalog()));
  const sql::Catalog& catalog = *permanent_catalog;
  // The statements include the roles' password verifiers.
  CO_RETURN_IF_ERROR(co_await CheckSuperuser(session, "must be a superuser to dump the schema"));
  CO_ASSIGN_OR_RETURN(const sql::SequenceCounters counters,
                      co_await session.interrupter.RunInterruptibly(ReadSequenceCounters(
                          catalog, session.block.GetTransaction().GetSnapshot().GetVersion(),
                          session.host.GetTransactionService(), session.host.GetLoop())));
  // It can be preempted, so it must not be in a task that an interrupt destroys.
  const sql::SchemaDump dump =
      DumpSchema(catalog, counters, std::string(session.GetAdministratorName()));
  Rows rows;
  const auto make_text = [](const std::string& text) {
    return text.empty() ? Value() : Value::FromString(text);
  };
  const auto add_row = [&](std::string_view phase, const sql::DumpedStatement& statement,
                           Value shard_count, const std::string& backup_target = "") {
    rows.push_back({Value::FromInteger(static_cast<int64_t>(rows.size() + 1)),
                    Value::FromString(phase), Value::FromString(statement.sql),
                    std::move(shard_count), make_text(statement.error), make_text(backup_target),
                    make_text(statement.violation_query)});
  };
  for (const auto& statement : dump.statements_before_data) add_row("before", statement, {});
  for (const sql::TableDefinition* table : catalog.List<sql::TableDefinition>()) {
    if (table->IsPartitioned() || !table->is_populated) continue;
    const GroupId count =
        table->IsReplicated() ? 1 : session.block.GetTransaction().GetGroupCount();
    add_row("data",
            {FormatCopyTarget(catalog, *table, /*includes_generated=*/false),
             DescribeUnverifiedIndex(*table)},
            Value::FromInteger(count),
            FormatCopyTarget(catalog, *table, /*includes_generated=*/true));
  }
  for (const auto& statement : dump.statements_after_data) add_row("after", statement, {});
  co_return rows;
}

}  // namespace

std::vector<SystemView> DefineOperatorViews() {
  const sql::NamedColumn group = {"group_id", TypeId::kInt4};
  const sql::NamedColumn table = {"table_name", TypeId::kText};
  const sql::NamedColumn state = {"state", TypeId::kText};
  const sql::NamedColumn age = {"age_ms", TypeId::kInt8};
  return {
      {12210,
       "snapshard_nodes",
       {{"name", TypeId::kText}, {"role", TypeId::kText}, group, state, {"address", TypeId::kText}},
       ReadNodes},
      {12211,
       "snapshard_lock_waits",
       {group,
        table,
        {"waiter_xid", TypeId::kXid8},
        {"waiter_pid", TypeId::kInt4},
        {"holder_xid", TypeId::kXid8},
        {"holder_pid", TypeId::kInt4}},
       ReadLockWaits},
      {12212,
       "snapshard_prepared_transactions",
       {group, {"xid", TypeId::kXid8}, age},
       ReadPreparedTransactions},
      {12213,
       "snapshard_snapshots",
       {{"pid", TypeId::kInt4},
        {"usename", TypeId::kName},
        {"backend_xmin", TypeId::kXid8},
        age,
        state,
        {"query", TypeId::kText}},
       ReadSnapshots},
      {12214, "snapshard_shard_rows", {table, group, {"row_count", TypeId::kInt8}}, ReadShardRows},
      {12215,
       "snapshard_backup_steps",
       {{"step", TypeId::kInt4},
        {"phase", TypeId::kText},
        {"sql", TypeId::kText},
        {"shard_count", TypeId::kInt4},
        {"error", TypeId::kText},
        {"backup_target", TypeId::kText},
        {"violation_query", TypeId::kText}},
       ReadBackupSteps},
      {12230,
       "snapshard_index_builds",
       {table,
        {"index_name", TypeId::kText},
        {"range_count", TypeId::kInt4},
        {"finished_range_count", TypeId::kInt4},
        {"is_resumed", TypeId::kBool}},
       ReadIndexBuilds},
      DefineHotKeyView(),
      DefineBucketLoadView(),
  };
}

}  // namespace snapshard
