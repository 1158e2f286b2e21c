#include "sql/catalog/unfinished_builds.h"

#include <algorithm>

namespace snapshard::sql {
namespace {

bool EvaluatesExpression(const IndexDefinition& index) {
  return index.predicate != nullptr ||
         std::ranges::any_of(index.keys, [](const IndexKey& key) { return !key.GetColumn(); });
}
bool EvaluatesExpression(const CheckDefinition& /*check*/) { return true; }
bool EvaluatesExpression(const ForeignKeyDefinition& /*key*/) { return false; }

}  // namespace

bool MayStemFromUnfinishedBuild(const Catalog& catalog, const Error& error,
                                const TableAccessSet& accesses) {
  const std::vector<const TableDefinition*> tables = catalog.ListTablesWithBuilds();
  if (error.code == sql_state::kDuplicateObject || error.code == sql_state::kDuplicateTable)
    return !tables.empty();
  return std::ranges::any_of(tables, [&](const TableDefinition* table) {
    const auto may_be_cause = [&](const auto& member) {
      if (member.builder_id == kInvalidTransactionId) return false;
      if (!error.constraint_name.empty()) return member.name == error.constraint_name;
      // The error of an expression, like that of NOT NULL, names no member.
      return accesses.HasWrite(table->id) && EvaluatesExpression(member);
    };
    return std::ranges::any_of(table->indexes, may_be_cause) ||
           std::ranges::any_of(table->checks, may_be_cause) ||
           std::ranges::any_of(table->foreign_keys, may_be_cause);
  });
}

}  // namespace snapshard::sql
