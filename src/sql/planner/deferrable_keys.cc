#include "sql/planner/deferrable_keys.h"

#include "sql/expression/resolver.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {

std::optional<ForeignKeyDefinition> FindCheckedKey(const TableDefinition& table, ObjectId id) {
  const auto key = std::ranges::find(table.foreign_keys, id, &ForeignKeyDefinition::id);
  if (key != table.foreign_keys.end()) return *key;
  const IndexDefinition* index = table.FindIndex(id);
  if (index == nullptr) return std::nullopt;
  std::vector<ColumnPosition> columns;
  columns.reserve(index->keys.size());
  for (const IndexKey& part : index->keys) columns.push_back(*part.GetColumn());
  return ForeignKeyDefinition{.id = id,
                              .name = index->name,
                              .table_id = table.id,
                              .columns = columns,
                              .referenced_table_id = table.id,
                              .referenced_columns = columns,
                              .referenced_index_id = id,
                              .is_deferrable = true,
                              .is_initially_deferred = index->is_initially_deferred};
}

PlanNode MakeDuplicateSearch(BoundStatement& statement, PlanNode rows,
                             std::span<const ColumnId> keys) {
  const ColumnId count = statement.AddColumn("count", TypeId::kInt8);
  Aggregate aggregate{
      .calls = {{count, ExpressionResolver().ResolveFunction("count", {})->function}}};
  for (const ColumnId key : keys) aggregate.keys.push_back({key, statement.MakeReference(key)});
  const Filter is_repeated{MakeComparison(Comparison::kGreater, statement.MakeReference(count),
                                          MakeConstant(Value::FromInteger(1), TypeId::kInt8))};
  return MakeNode(is_repeated, MakeNode(std::move(aggregate), std::move(rows)));
}

}  // namespace snapshard::sql
