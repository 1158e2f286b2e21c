// The system tables and functions that describe partitions.

#include "sql/catalog/format.h"
#include "sql/catalog/partitions.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {
namespace {

const TableDefinition* FindTable(int64_t id, const FunctionCall& call) {
  return call.GetHost<SystemCatalogHost>().GetCatalog().Find<TableDefinition>(id);
}

std::optional<std::string> DescribePartitionKey(int64_t id, const FunctionCall& call) {
  const TableDefinition* table = FindTable(id, call);
  if (table == nullptr || !table->IsPartitioned()) return std::nullopt;
  return FormatPartitionKey(*table);
}

std::optional<std::string> DescribePartitionCondition(int64_t id, const FunctionCall& call) {
  auto& host = call.GetHost<SystemCatalogHost>();
  const TableDefinition* table = FindTable(id, call);
  if (table == nullptr || table->parent_id == 0) return std::nullopt;
  return FormatStoredExpression(host.GetCatalog(), host.GetAccessContext(), *table,
                                table->partition_condition, call.GetSettings());
}

Result<std::unique_ptr<RowGenerator>> ListAncestors(int64_t id, const FunctionCall& call) {
  auto& host = call.GetHost<SystemCatalogHost>();
  Row names;
  for (const TableDefinition* table = FindTable(id, call);
       table != nullptr && (table->parent_id != 0 || table->IsPartitioned());
       table = FindTable(table->parent_id, call))
    names.push_back(Value::FromNamedOid(
        table->id, FormatRelationName(host.GetCatalog(), host.GetAccessContext(), {table})));
  return MakeListGenerator(std::move(names));
}

}  // namespace

void WriteInheritance(RowWriter& writer) {
  const auto add_row = [&](const auto& child) {
    if (child.parent_id != 0)
      writer.AddRow({{"inhrelid", child.id}, {"inhparent", child.parent_id}, {"inhseqno", 1}});
  };
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    add_row(*table);
    std::ranges::for_each(table->indexes, add_row);
  }
}

void WritePartitionedTables(RowWriter& writer) {
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    if (!table->IsPartitioned()) continue;
    const bool has_default =
        !table->partitions.empty() && table->partitions.back().bound.is_default;
    writer.AddRow(
        {{"partrelid", table->id},
         {"partstrat", table->is_list_partitioned ? "l" : "r"},
         {"partnatts", 1},
         {"partdefid", has_default ? table->partitions.back().id : 0},
         {"partattrs", Value::FromArray({Value::FromInteger(*table->partition_column + 1)},
                                        /*lower_bound=*/0)}});
  }
}

void AddPartitionReaders(FunctionSet& set) {
  using enum TypeId;
  set.Add<DescribePartitionKey>("pg_get_partkeydef", {kOid}, kText);
  set.Add<DescribePartitionCondition>("pg_get_partition_constraintdef", {kOid}, kText);
  set.AddSetReturning<ListAncestors>("pg_partition_ancestors", {kRegclass}, kRegclass)
      .SetColumns({{"relid", kRegclass}});
}

}  // namespace snapshard::sql
