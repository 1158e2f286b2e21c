#include "sql/dump/verification_plan.h"

#include <fmt/ranges.h>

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

}  // namespace

VerificationPlan PlanVerification(const Catalog& catalog, const Snapshot& snapshot) {
  VerificationPlan plan{.snapshot = snapshot};
  for (const TableDefinition* table : catalog.List<TableDefinition>()) {
    const std::string name = FormatQualifiedName(catalog, *table);
    for (const IndexDefinition& index : table->indexes) {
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
