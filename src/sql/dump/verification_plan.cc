#include "sql/dump/verification_plan.h"

#include "sql/catalog/format.h"
#include "sql/catalog/partition_defects.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/dump/schema_dump.h"
#include "sql/dump/violation_queries.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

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

// Earlier releases have stored such definitions, and have marked checks valid without a scan.
void AddDefinitionChecks(const Catalog& catalog, const TableDefinition& table,
                         VerificationPlan::Table& plan) {
  const auto* parent = catalog.Find<TableDefinition>(table.parent_id);
  if (parent != nullptr && parent->partitions[0].id == table.id)
    AddDefinitionChecks(catalog, *parent, plan);
  const std::string name = FormatQualifiedName(catalog, table);
  for (const std::string& description : DescribeStoredDefects(catalog, table))
    plan.definition_defects.push_back(fmt::format("definition of table {}: {}", name, description));
  for (const CheckDefinition& check : table.checks) {
    if (table.parent_id == 0 || check.state != BuildState::kValid) continue;
    // The query runs as a superuser, so it must not call a role's function.
    const ExpressionPtr condition = ExpandInlinedCalls(check.condition);
    if (condition->Has(Expression::kUsesSettings | Expression::kVolatile) ||
        !ListCalledRoutines(condition).empty())
      continue;
    plan.checks.push_back(
        {fmt::format("check {} of table {}", QuoteIdentifier(check.name), name),
         fmt::format("SELECT count(*), min(ROW({0}.*)::text) FROM {1} WHERE NOT ({2})",
                     QuoteIdentifier(table.name), name,
                     FormatStoredExpression(catalog, {.search_path = {}}, table, condition))});
  }
}

}  // namespace

VerificationPlan PlanVerification(const Catalog& catalog, const Snapshot& snapshot) {
  VerificationPlan plan{.snapshot = snapshot};
  for (const TableDefinition* table : catalog.List<TableDefinition>()) {
    const std::string name = FormatQualifiedName(catalog, *table);
    for (const IndexDefinition& index : table->indexes) {
      if ((index.is_deferrable || SpansPartitions(*table, index)) &&
          index.state == BuildState::kValid) {
        plan.deferrable_keys.push_back(
            {fmt::format("unique constraint {} of table {}", QuoteIdentifier(index.name), name),
             FormatViolationQuery(catalog, *table, index, KeySelection::kAll)});
      }
    }
    if (table->IsPartitioned()) continue;
    for (const ColumnDefinition& column : table->columns) {
      if (column.is_dropped || column.type.id != TypeId::kEnum || !table->is_populated) continue;
      plan.enum_columns.push_back(
          {fmt::format("column {} of table {}", QuoteIdentifier(column.name), name),
           FormatLabelQuery(catalog, *table, column)});
    }
    for (const IndexDefinition& index : table->indexes) {
      if (!index.NeedsRebuild()) continue;
      plan.stale_indexes.push_back(
          fmt::format("index {} of table {}", QuoteIdentifier(index.name), name));
    }
    TableDefinition definition = *table;
    std::erase_if(definition.indexes,
                  [](const IndexDefinition& index) { return index.state != BuildState::kValid; });
    plan.tables.push_back({name, StoredTable(std::move(definition))});
    AddDefinitionChecks(catalog, *table, plan.tables.back());
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      if (key.state != BuildState::kValid) continue;
      plan.foreign_keys.push_back(
          {fmt::format("foreign key {} of table {}", QuoteIdentifier(key.name), name),
           FormatViolationQuery(catalog, *table, key, KeySelection::kAll)});
    }
  }
  return plan;
}

}  // namespace snapshard::sql
