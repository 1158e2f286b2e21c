#include "coordinator/session/views/storage_statistics.h"

#include <fmt/ranges.h>

#include "common/cluster_version.h"
#include "coordinator/session/state/latest_privileges.h"
#include "runtime/concurrent_tasks.h"
#include "sql/catalog/reservable_columns.h"
#include "sql/dump/schema_dump.h"
#include "sql/executor/stored_table.h"
#include "sql/functions/registry.h"
#include "sql/types/key_encoding.h"

namespace snapshard {
namespace {

using sql::TypeId;
using sql::Value;

constexpr Duration kFailoverTimeout = std::chrono::seconds(10);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

// Repeats `command` during a failover.
template <typename Command>
Task<Status> ReceiveReply(SessionHost& host, GroupId group, Command command, TimePoint deadline,
                          typename Command::Reply& reply) {
  for (;; co_await Sleep(host.GetLoop(), kRetryInterval)) {
    auto result = co_await host.GetTransactionService().RunGroupCommand(group, command);
    if (!result.IsOk() && host.GetLoop().GetTime() < deadline) continue;
    CO_ASSIGN_OR_RETURN(reply, std::move(result));
    co_return Status();
  }
}

// Sends `command` to the first replies.size() groups.
template <typename Command>
Task<Status> CollectReplies(SessionState& session, Command command,
                            std::vector<typename Command::Reply>& replies) {
  EventLoop& loop = session.host.GetLoop();
  const TimePoint deadline = loop.GetTime() + kFailoverTimeout;
  const auto ask_group = [&](size_t group) {
    return ReceiveReply(session.host, group, command, deadline, replies[group]);
  };
  co_return co_await session.interrupter.RunInterruptibly(
      RunConcurrently(loop, replies.size(), ask_group));
}

enum class SizeScope : uint8_t { kRelation, kIndexes, kTotal };

// Requires: `relation` is a table or an index.
Task<Result<uint64_t>> EstimateSize(SessionState& session, sql::Relation relation,
                                    SizeScope scope) {
  std::vector<StorageId> storage_ids;
  if (relation.IsTable() && scope != SizeScope::kIndexes)
    storage_ids.push_back(relation.table->storage_id);
  for (const sql::IndexDefinition& index : relation.table->indexes) {
    const bool is_included = relation.IsTable()
                                 ? scope != SizeScope::kRelation
                                 : scope != SizeScope::kIndexes && &index == relation.index;
    if (is_included && !index.is_clustered) storage_ids.push_back(index.storage_id);
  }
  std::vector<uint64_t> sizes(relation.table->IsReplicated()
                                  ? 1
                                  : session.host.GetTransactionService().GetCachedGroupCount());
  uint64_t total_size = 0;
  for (const StorageId id : storage_ids) {
    CO_RETURN_IF_ERROR(co_await CollectReplies(session, EstimateStorageSize{id}, sizes));
    for (const uint64_t size : sizes) total_size += size;
  }
  co_return total_size;
}

template <SizeScope kScope>
Task<Result<Value>> EstimateRelationSize(const sql::FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  const sql::Relation relation = session.GetCatalog().FindRelation(call[0].AsInteger());
  if (!relation.Exists()) co_return Value();
  const std::string_view fork = call.arguments.size() == 2 ? call[1].AsString() : "main";
  if (fork != "main" && fork != "fsm" && fork != "vm" && fork != "init")
    co_return MakeError(sql_state::kInvalidParameterValue, R"(invalid fork name "{}")", fork);
  if (relation.table == nullptr || fork != "main") co_return Value::FromInteger(0);
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await EstimateSize(session, relation, kScope));
  co_return Value::FromInteger(static_cast<int64_t>(size));
}

Task<Result<Value>> EstimateDatabaseSize(const sql::FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  const sql::Catalog& own_catalog = session.GetCatalog();
  const sql::DatabaseDefinition* database = nullptr;
  if (call.argument_types[0].Is(TypeId::kName)) {
    CO_ASSIGN_OR_RETURN(database, sql::ResolveDatabase(own_catalog, call[0].AsString(),
                                                       session.host.GetOptions().database_name));
  } else {
    for (const sql::DatabaseDefinition* candidate : sql::ListDatabases(own_catalog)) {
      if (candidate->id == call[0].AsInteger()) database = candidate;
    }
    if (database == nullptr) co_return Value();
  }
  CO_ASSIGN_OR_RETURN(const auto catalog, own_catalog.DecodeDatabase(database->id));
  uint64_t total_size = 0;
  for (const auto* table : catalog->List<sql::TableDefinition>()) {
    CO_ASSIGN_OR_RETURN(const uint64_t size,
                        co_await EstimateSize(session, {.table = table}, SizeScope::kTotal));
    total_size += size;
  }
  co_return Value::FromInteger(static_cast<int64_t>(total_size));
}

// From the first column that cannot be decoded on, it shows the bytes of the key.
std::string FormatRowKey(const sql::TableDefinition& table, std::string_view key,
                         const sql::SessionSettings& settings) {
  std::vector<std::string> texts;
  const sql::IndexDefinition* index = table.FindClusteredIndex();
  for (size_t position = 0; index != nullptr && position < index->keys.size() && !key.empty();
       ++position) {
    const sql::Type type = index->keys[position].expression->type;
    const std::optional<Value> value = sql::DecodeFirstKeyValue(key, {});
    if (!value || type.id == TypeId::kEnum) break;
    std::string encoding;
    sql::AppendKey(*value, encoding);
    if (encoding.size() > key.size()) break;  // The data node has truncated it.
    key.remove_prefix(encoding.size());
    texts.push_back(sql::FormatValue(type, *value, settings));
  }
  if (!key.empty()) texts.push_back(sql::FormatValue(TypeId::kBytea, Value::FromString(key)));
  return fmt::format("({})", fmt::join(texts, ", "));
}

// Returns the names of the columns that differ among `values`, and could be declared reservable.
Value ListReservableCandidates(const sql::TableDefinition& table,
                               const std::vector<std::string>& values) {
  sql::Row names;
  for (sql::ColumnPosition position = 0; position < table.columns.size(); ++position) {
    const sql::ColumnDefinition& column = table.columns[position];
    if (table.IsReplicated() || column.is_dropped || column.is_reservable ||
        !sql::CheckColumnCanBeReservable(table, position).IsOk())
      continue;
    const auto reader = sql::ColumnReader::ForTable(table, {&position, 1});
    const auto decode_column = [&](const std::string& row) {
      Value value;
      return reader.Decode(row, {&value, 1}).IsOk() ? value : Value();
    };
    if (std::ranges::adjacent_find(values, std::not_equal_to(), decode_column) != values.end())
      names.push_back(Value::FromString(column.name));
  }
  return Value::FromArray(std::move(names));
}

Task<Result<std::vector<sql::Row>>> ReadHotKeys(SessionState& session) {
  std::vector<SampleHotKeys::Reply> samples(
      session.host.GetTransactionService().GetCachedGroupCount());
  CO_RETURN_IF_ERROR(co_await CollectReplies(session, SampleHotKeys(), samples));
  CO_ASSIGN_OR_RETURN(const LatestPrivileges latest, co_await LoadLatestPrivileges(session));
  const sql::Catalog& catalog = latest.newest != nullptr ? *latest.newest : *latest.catalog;
  const sql::AccessContext& access = session.GetAccessContext();
  std::map<std::string, const sql::TableDefinition*> tables;  // By the prefix of their keys.
  for (std::string prefix; const auto* table : catalog.List<sql::TableDefinition>()) {
    sql::StartKey(table->storage_id, prefix);
    if (table->forces_row_security ? sql::IsSuperuser(catalog, access)
                                   : sql::HasRole(catalog, access, table->owner))
      tables[prefix] = table;
  }
  std::vector<sql::Row> rows;
  for (size_t group = 0; group < samples.size(); ++group) {
    for (const HotKey& hot_key : samples[group]) {
      const sql::TableDefinition* table = tables[hot_key.key.substr(0, sizeof(StorageId))];
      if (table == nullptr) continue;
      rows.push_back({Value::FromString(FormatQualifiedName(catalog, *table)),
                      Value::FromString(FormatRowKey(*table, hot_key.key.substr(sizeof(StorageId)),
                                                     session.GetSettings())),
                      Value::FromInteger(group),
                      Value::FromInteger(std::llround(hot_key.writes_per_second)),
                      Value::FromInteger(std::llround(hot_key.locks_per_second)),
                      ListReservableCandidates(*table, hot_key.values)});
    }
  }
  co_return rows;
}

Task<Result<std::vector<sql::Row>>> ReadBucketLoad(SessionState& session) {
  if (GetActiveClusterVersion() < 6)
    co_return MakeError(sql_state::kFeatureNotSupported,
                        "snapshard_bucket_load needs cluster version 6");
  // A bucket's load reveals when the rows of a known key are used.
  CO_RETURN_IF_ERROR(co_await CheckSuperuser(session, "must be a superuser to sample the buckets"));
  std::vector<SampleBucketLoad::Reply> samples(
      session.host.GetTransactionService().GetCachedGroupCount());
  CO_RETURN_IF_ERROR(co_await CollectReplies(session, SampleBucketLoad(), samples));
  std::vector<sql::Row> rows;
  for (size_t group = 0; group < samples.size(); ++group) {
    for (const BucketLoad& load : samples[group]) {
      rows.push_back({Value::FromInteger(group),
                      load.bucket ? Value::FromInteger(*load.bucket) : Value(),
                      Value::FromInteger(std::llround(load.reads_per_second)),
                      Value::FromInteger(std::llround(load.writes_per_second))});
    }
  }
  co_return rows;
}

}  // namespace

void RegisterSizeFunctions() {
  using enum SizeScope;
  using enum TypeId;
  std::vector<sql::FunctionDefinition> definitions = {
      {"pg_relation_size", {kRegclass}, kInt8, EstimateRelationSize<kRelation>},
      {"pg_relation_size", {kRegclass, kText}, kInt8, EstimateRelationSize<kRelation>},
      {"pg_table_size", {kRegclass}, kInt8, EstimateRelationSize<kRelation>},
      {"pg_indexes_size", {kRegclass}, kInt8, EstimateRelationSize<kIndexes>},
      {"pg_total_relation_size", {kRegclass}, kInt8, EstimateRelationSize<kTotal>},
      {"pg_database_size", {kName}, kInt8, EstimateDatabaseSize},
      {"pg_database_size", {kOid}, kInt8, EstimateDatabaseSize}};
  for (auto& definition : definitions) definition.volatility = sql::Volatility::kVolatile;
  sql::RegisterFunctions(std::move(definitions));
}

SystemView DefineHotKeyView() {
  return {12280,
          "snapshard_hot_keys",
          {{"table_name", TypeId::kText},
           {"key", TypeId::kText},
           {"group_id", TypeId::kInt4},
           {"writes_per_second", TypeId::kInt8},
           {"locks_per_second", TypeId::kInt8},
           {"reservable_candidates", sql::Type::ArrayOf(TypeId::kText)}},
          ReadHotKeys};
}

SystemView DefineBucketLoadView() {
  return {12281,
          "snapshard_bucket_load",
          {{"group_id", TypeId::kInt4},
           {"bucket", TypeId::kInt4},
           {"reads_per_second", TypeId::kInt8},
           {"writes_per_second", TypeId::kInt8}},
          ReadBucketLoad};
}

}  // namespace snapshard
