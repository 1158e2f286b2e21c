#include "coordinator/session/views/size_functions.h"

#include "coordinator/session/state/session_state.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard {
namespace {

using sql::FunctionCall;
using sql::TypeId;
using sql::Value;

enum class Extent : uint8_t { kRelation, kIndexes, kRelationAndIndexes };

// The entries of a clustered index are the table's rows, so it has no size of its own.
Task<Result<int64_t>> MeasureRelation(SessionState& session, sql::Relation relation,
                                      Extent extent) {
  if (relation.table == nullptr) co_return 0;
  std::vector<StorageId> storage_ids;
  if (relation.IsTable() && extent != Extent::kIndexes)
    storage_ids.push_back(relation.table->storage_id);
  for (const sql::IndexDefinition& index : relation.table->indexes) {
    const bool is_included = relation.IsTable()
                                 ? extent != Extent::kRelation
                                 : extent != Extent::kIndexes && index.id == relation.index->id;
    if (is_included && !index.is_clustered) storage_ids.push_back(index.storage_id);
  }
  int64_t byte_count = 0;
  for (const StorageId storage_id : storage_ids) {
    CO_ASSIGN_OR_RETURN(const StorageSize size,
                        co_await session.interrupter.RunInterruptibly(
                            session.host.MeasureStorage(*relation.table, storage_id)));
    byte_count += static_cast<int64_t>(size.byte_count);
  }
  co_return byte_count;
}

template <Extent kExtent>
Task<Result<Value>> GetRelationSize(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  const sql::Relation relation = session.GetCatalog().FindRelation(call[0].AsInteger());
  if (!relation.Exists()) co_return Value();
  CO_ASSIGN_OR_RETURN(const int64_t size, co_await MeasureRelation(session, relation, kExtent));
  co_return Value::FromInteger(size);
}

// Any name denotes the only database, as it does in a connection.
Task<Result<Value>> GetDatabaseSize(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  if (call[0].GetKind() != sql::ValueKind::kString && call[0].AsInteger() != sql::kDatabaseId)
    co_return Value();
  int64_t total_size = 0;
  for (const sql::TableDefinition* table : session.GetCatalog().List<sql::TableDefinition>()) {
    CO_ASSIGN_OR_RETURN(const int64_t size, co_await MeasureRelation(session, {.table = table},
                                                                     Extent::kRelationAndIndexes));
    total_size += size;
  }
  co_return Value::FromInteger(total_size);
}

}  // namespace

std::vector<sql::FunctionDefinition> DefineSizeFunctions() {
  const auto define = [](const char* name, TypeId argument_type, auto* implementation) {
    return sql::FunctionDefinition{
        name, {argument_type}, TypeId::kInt8, implementation, sql::Volatility::kVolatile};
  };
  return {
      define("pg_relation_size", TypeId::kRegclass, GetRelationSize<Extent::kRelation>),
      define("pg_table_size", TypeId::kRegclass, GetRelationSize<Extent::kRelation>),
      define("pg_indexes_size", TypeId::kRegclass, GetRelationSize<Extent::kIndexes>),
      define("pg_total_relation_size", TypeId::kRegclass,
             GetRelationSize<Extent::kRelationAndIndexes>),
      define("pg_database_size", TypeId::kName, GetDatabaseSize),
      define("pg_database_size", TypeId::kOid, GetDatabaseSize),
  };
}

}  // namespace snapshard
