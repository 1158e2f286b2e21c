#include "sql/dump/verification_plan.h"

#include <fmt/ranges.h>

#include "sql/catalog/user_types.h"
#include "sql/dump/schema_dump.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

std::string FormatViolationQuery(const Catalog& catalog, const TableDefinition& child,
                                 const ForeignKeyDefinition& key) {
  const auto& parent = *catalog.Find<TableDefinition>(key.referenced_table_id);
  std::vector<std::string> texts;
  std::vector<std::string> null_tests;
  std::vector<std::string> equalities;
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const std::string column = "child." + QuoteIdentifier(child.columns[key.columns[index]].name);
    texts.push_back(fmt::format("coalesce({}::text, 'null')", column));
    null_tests.push_back(column + " IS NOT NULL");
    equalities.push_back(
        fmt::format("parent.{} = {}",
                    QuoteIdentifier(parent.columns[key.referenced_columns[index]].name), column));
  }
  return fmt::format(
      "SELECT count(*), min({}) FROM {} child WHERE ({}) AND NOT EXISTS (SELECT 1 FROM {} parent "
      "WHERE {})",
      fmt::join(texts, " || ', ' || "), FormatQualifiedName(catalog, child),
      fmt::join(null_tests, key.is_match_full ? " OR " : " AND "),
      FormatQualifiedName(catalog, parent), fmt::join(equalities, " AND "));
}

std::string FormatDuplicateQuery(const Catalog& catalog, const TableDefinition& table,
                                 const IndexDefinition& index) {
  std::vector<std::string> names;
  names.reserve(index.keys.size());
  for (const IndexKey& key : index.keys)
    names.push_back("t." + QuoteIdentifier(table.columns[*key.GetColumn()].name));
  return fmt::format(
      "SELECT count(*), min(key) FROM (SELECT concat_ws(', ', {0}) AS key FROM {1} t "
      "WHERE ROW({0}) IS NOT NULL GROUP BY {0} HAVING count(*) > 1) duplicates",
      fmt::join(names, ", "), FormatQualifiedName(catalog, table));
}

// A stored value has a copy of its label, which is what a backup holds.
std::string FormatLabelQuery(const Catalog& catalog, const TableDefinition& table,
                             const ColumnDefinition& column) {
  const std::string name = QuoteIdentifier(column.name);
  return fmt::format(
      "SELECT count(*), min({}::text) FROM {} "
      "WHERE NOT array_remove({}::text[], NULL) <@ enum_range(NULL::{})::text[]",
      name, FormatQualifiedName(catalog, table),
      column.type.is_array ? name : "ARRAY[" + name + "]",
      QualifyType(catalog, {.search_path = {}}, column.type.GetElementType()).ToSql());
}

}  // namespace

VerificationPlan PlanVerification(const Catalog& catalog, const Snapshot& snapshot) {
  VerificationPlan plan{.snapshot = snapshot};
  for (const TableDefinition* table : catalog.List<TableDefinition>()) {
    const std::string name = FormatQualifiedName(catalog, *table);
    for (const ColumnDefinition& column : table->columns) {
      if (column.is_dropped || column.type.id != TypeId::kEnum) continue;
      plan.enum_columns.push_back(
          {fmt::format("column {} of table {}", QuoteIdentifier(column.name), name),
           FormatLabelQuery(catalog, *table, column)});
    }
    for (const IndexDefinition& index : table->indexes) {
      if (index.is_deferrable && index.state == BuildState::kValid) {
        plan.deferrable_keys.push_back(
            {fmt::format("unique constraint {} of table {}", QuoteIdentifier(index.name), name),
             FormatDuplicateQuery(catalog, *table, index)});
      }
      if (!index.NeedsRebuild()) continue;
      plan.stale_indexes.push_back(
          fmt::format("index {} of table {}", QuoteIdentifier(index.name), name));
    }
    TableDefinition definition = *table;
    std::erase_if(definition.indexes,
                  [](const IndexDefinition& index) { return index.state != BuildState::kValid; });
    plan.tables.push_back({name, StoredTable(std::move(definition))});
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      if (key.state != BuildState::kValid) continue;
      plan.foreign_keys.push_back(
          {fmt::format("foreign key {} of table {}", QuoteIdentifier(key.name), name),
           FormatViolationQuery(catalog, *table, key)});
    }
  }
  return plan;
}

}  // namespace snapshard::sql
