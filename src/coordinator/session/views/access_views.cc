#include "coordinator/session/views/access_views.h"

#include "common/cluster_version.h"
#include "coordinator/session/state/latest_privileges.h"
#include "coordinator/session/views/statement_views.h"
#include "runtime/concurrent_tasks.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/row_policies.h"

namespace snapshard {
namespace {

using sql::TypeId;
using sql::Value;
using Counts = sql::StorageAccessCounts;

// PostgreSQL has these, and here they are NULL.
const std::vector<sql::NamedColumn>& ListUntrackedColumns() {
  static const std::vector<sql::NamedColumn> kColumns = {{"n_dead_tup", TypeId::kInt8},
                                                         {"n_mod_since_analyze", TypeId::kInt8},
                                                         {"n_ins_since_vacuum", TypeId::kInt8},
                                                         {"last_vacuum", TypeId::kTimestampTz},
                                                         {"last_autovacuum", TypeId::kTimestampTz},
                                                         {"last_analyze", TypeId::kTimestampTz},
                                                         {"last_autoanalyze", TypeId::kTimestampTz},
                                                         {"vacuum_count", TypeId::kInt8},
                                                         {"autovacuum_count", TypeId::kInt8},
                                                         {"analyze_count", TypeId::kInt8},
                                                         {"autoanalyze_count", TypeId::kInt8}};
  return kColumns;
}

Task<Result<SessionReply>> QueryAccessCounts(SessionState& session, SessionRequest::Kind kind,
                                             std::string_view consequence) {
  if (GetActiveClusterVersion() < 6)
    co_return MakeError(sql_state::kFeatureNotSupported, "access counts need cluster version 6");
  co_return co_await QueryAllCoordinators(session, kind, consequence);
}

// The counts of all coordinators, as one role may see them.
class AccessReport {
 public:
  static Task<Result<AccessReport>> Load(SessionState& session) {
    CO_ASSIGN_OR_RETURN(SessionReply reply,
                        co_await QueryAccessCounts(session, SessionRequest::Kind::kListAccesses,
                                                   "its accesses are missing"));
    CO_ASSIGN_OR_RETURN(const LatestPrivileges latest, co_await LoadLatestPrivileges(session));
    co_return AccessReport(std::move(reply.accesses), latest.catalog, session.GetAccessContext());
  }

  const sql::Catalog& GetCatalog() const { return *catalog_; }

  // The rows that a scan reads would reveal whether a hidden row matches its condition.
  bool IsVisible(const sql::TableDefinition& table) const {
    return (sql::HasPrivilege(*catalog_, access_, table, sql::kSelectPrivilege) ||
            sql::HasRole(*catalog_, access_, sql::kStatisticsRoleName)) &&
           !sql::IsSubjectToRowSecurity(*catalog_, access_, table);
  }

  // Sums the storages of `table` with `storage_ids`.
  Value SumCounts(const sql::TableDefinition& table, std::span<const StorageId> storage_ids,
                  Counts::Kind kind) const {
    uint64_t total = 0;
    for (const StorageId id : storage_ids) {
      const auto entry = std::ranges::lower_bound(counts_, id, {}, &Counts::storage_id);
      if (entry != counts_.end() && entry->storage_id == id) total += entry->counts[kind];
    }
    return IsVisible(table) ? Value::FromInteger(static_cast<int64_t>(total)) : Value();
  }

  Value GetSchemaName(const sql::TableDefinition& table) const {
    return Value::FromString(catalog_->Find<sql::SchemaDefinition>(table.schema_id)->name);
  }

 private:
  AccessReport(std::vector<Counts> counts, std::shared_ptr<const sql::Catalog> catalog,
               sql::AccessContext access)
      : counts_(std::move(counts)), catalog_(std::move(catalog)), access_(std::move(access)) {}

  std::vector<Counts> counts_;
  std::shared_ptr<const sql::Catalog> catalog_;
  sql::AccessContext access_;
};

Task<Status> AddRowCount(TransactionService& service, GroupId group, StorageId storage_id,
                         uint64_t& total) {
  CO_ASSIGN_OR_RETURN(const uint64_t count, co_await service.EstimateRowCount(group, storage_id));
  total += count;
  co_return Status();
}

// Returns NULL while a group has no primary.
Task<Result<Value>> EstimateLiveRows(SessionState& session, const sql::TableDefinition& table) {
  TransactionService& service = session.host.GetTransactionService();
  uint64_t total = 0;
  const auto add_group = [&](size_t group) {
    return AddRowCount(service, group, table.storage_id, total);
  };
  const Status status = co_await session.interrupter.RunInterruptibly(RunConcurrently(
      session.host.GetLoop(), table.IsReplicated() ? 1 : service.GetCachedGroupCount(), add_group));
  CO_RETURN_IF_ERROR(session.interrupter.GetReason());
  co_return status.IsOk() ? Value::FromInteger(static_cast<int64_t>(total)) : Value();
}

Task<Result<std::vector<sql::Row>>> ReadTableAccesses(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const AccessReport report, co_await AccessReport::Load(session));
  std::vector<sql::Row> rows;
  for (const auto* table : report.GetCatalog().List<sql::TableDefinition>()) {
    std::vector<StorageId> storage_ids = {table->storage_id};
    for (const sql::IndexDefinition& index : table->indexes) {
      if (!index.is_clustered) storage_ids.push_back(index.storage_id);
    }
    sql::Row row = {Value::FromInteger(table->id), report.GetSchemaName(*table),
                    Value::FromString(table->name)};
    for (uint8_t kind = 0; kind < Counts::kKindCount; ++kind)
      row.push_back(report.SumCounts(*table, storage_ids, static_cast<Counts::Kind>(kind)));
    row.emplace_back();  // n_tup_hot_upd
    CO_ASSIGN_OR_RETURN(row.emplace_back(), co_await EstimateLiveRows(session, *table));
    row.resize(row.size() + ListUntrackedColumns().size());
    rows.push_back(std::move(row));
  }
  co_return rows;
}

Task<Result<std::vector<sql::Row>>> ReadIndexAccesses(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const AccessReport report, co_await AccessReport::Load(session));
  const sql::Catalog& catalog = report.GetCatalog();
  std::vector<sql::Row> rows;
  for (const auto* table : catalog.List<sql::TableDefinition>()) {
    for (const sql::IndexDefinition& index : table->indexes) {
      // A scan of the partitioned table counts for its index, but needs that of each partition.
      std::vector<StorageId> storage_ids = {index.storage_id};
      if (const auto* parent = catalog.Find<sql::TableDefinition>(table->parent_id)) {
        if (const sql::IndexDefinition* parent_index = parent->FindIndex(index.parent_id))
          storage_ids.push_back(parent_index->storage_id);
      }
      const Value row_count = report.SumCounts(*table, storage_ids, Counts::kIndexScanRows);
      rows.push_back({Value::FromInteger(table->id), Value::FromInteger(index.id),
                      report.GetSchemaName(*table), Value::FromString(table->name),
                      Value::FromString(index.name),
                      report.SumCounts(*table, storage_ids, Counts::kIndexScans), row_count,
                      row_count});
    }
  }
  co_return rows;
}

}  // namespace

SystemView DefineTableAccessView() {
  std::vector<sql::NamedColumn> columns = {
      {"relid", TypeId::kOid}, {"schemaname", TypeId::kName}, {"relname", TypeId::kName}};
  // They start in the order of StorageAccessCounts::Kind.
  for (const char* name : {"seq_scan", "seq_tup_read", "idx_scan", "idx_tup_fetch", "n_tup_ins",
                           "n_tup_upd", "n_tup_del", "n_tup_hot_upd", "n_live_tup"})
    columns.push_back({name, TypeId::kInt8});
  std::ranges::copy(ListUntrackedColumns(), std::back_inserter(columns));
  return {12270, "pg_stat_user_tables", std::move(columns), ReadTableAccesses};
}

SystemView DefineIndexAccessView() {
  return {12271,
          "pg_stat_user_indexes",
          {{"relid", TypeId::kOid},
           {"indexrelid", TypeId::kOid},
           {"schemaname", TypeId::kName},
           {"relname", TypeId::kName},
           {"indexrelname", TypeId::kName},
           {"idx_scan", TypeId::kInt8},
           {"idx_tup_read", TypeId::kInt8},
           {"idx_tup_fetch", TypeId::kInt8}},
          ReadIndexAccesses};
}

Task<Result<Value>> ResetAccessCounts(const sql::FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  CO_RETURN_IF_ERROR(
      co_await CheckSuperuser(session, "permission denied for function pg_stat_reset"));
  CO_RETURN_IF_ERROR((co_await QueryAccessCounts(session, SessionRequest::Kind::kResetAccesses,
                                                 "its counts may not have been reset"))
                         .GetStatus());
  co_return Value::FromString("");
}

}  // namespace snapshard
