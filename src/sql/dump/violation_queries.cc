#include "sql/dump/violation_queries.h"

#include <fmt/ranges.h>

#include "sql/catalog/format.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/dump/schema_dump.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

std::string FormatSelectionTest(const std::vector<std::string>& keys, KeySelection selection) {
  if (selection == KeySelection::kAll) return "true";
  return fmt::format("snapshard_hash({}) % $1 = $2", fmt::join(keys, ", "));
}

}  // namespace

std::string FormatViolationQuery(const Catalog& catalog, const TableDefinition& child,
                                 const ForeignKeyDefinition& key, KeySelection selection) {
  const auto& parent = *catalog.Find<TableDefinition>(key.referenced_table_id);
  std::vector<std::string> child_keys;
  std::vector<std::string> parent_keys;
  std::vector<std::string> texts;
  std::vector<std::string> null_tests;
  std::vector<std::string> equalities;
  for (size_t index = 0; index < key.columns.size(); ++index) {
    child_keys.push_back("child." + QuoteIdentifier(child.columns[key.columns[index]].name));
    parent_keys.push_back("parent." +
                          QuoteIdentifier(parent.columns[key.referenced_columns[index]].name));
    texts.push_back(fmt::format("coalesce({}::text, 'null')", child_keys.back()));
    null_tests.push_back(child_keys.back() + " IS NOT NULL");
    equalities.push_back(fmt::format("{} = {}", parent_keys.back(), child_keys.back()));
  }
  return fmt::format(
      "SELECT count(*), min({}) FROM {} child WHERE ({}) AND {} AND NOT EXISTS "
      "(SELECT 1 FROM {} parent WHERE {} AND {})",
      fmt::join(texts, " || ', ' || "), FormatQualifiedName(catalog, child),
      fmt::join(null_tests, key.is_match_full ? " OR " : " AND "),
      FormatSelectionTest(child_keys, selection), FormatQualifiedName(catalog, parent),
      fmt::join(equalities, " AND "), FormatSelectionTest(parent_keys, selection));
}

std::string FormatViolationQuery(const Catalog& catalog, const TableDefinition& table,
                                 const IndexDefinition& index, KeySelection selection) {
  // The query runs as a superuser, so it must not call a role's function.
  const auto format_expression = [&](const ExpressionPtr& expression) {
    return FormatStoredExpression(catalog, {.search_path = {}}, table,
                                  RemoveDomainCasts(ExpandInlinedCalls(expression)));
  };
  std::vector<std::string> keys;
  std::vector<std::string> aliases;
  for (const IndexKey& key : index.keys) {
    keys.push_back(format_expression(key.expression));
    aliases.push_back(fmt::format("k{}", keys.size()));
  }
  // Within CASE, the predicate selects no index, and no key of an excluded row is computed.
  const std::string source =
      fmt::format("{} WHERE CASE WHEN {} THEN {} END", FormatQualifiedName(catalog, table),
                  index.predicate ? format_expression(index.predicate) : "true",
                  FormatSelectionTest(keys, selection));
  if (!index.is_unique && !index.is_deferrable) return "SELECT 0, count(*) FROM " + source;
  return fmt::format(
      "SELECT count(*), min(key) FROM (SELECT concat_ws(', ', {0}) AS key "
      "FROM (SELECT {1} FROM {2}) keys ({0}) "
      "GROUP BY {0} HAVING CASE WHEN count(*) > 1 THEN {3} OR num_nulls({0}) = 0 END) duplicates",
      fmt::join(aliases, ", "), fmt::join(keys, ", "), source, index.is_nulls_not_distinct);
}

}  // namespace snapshard::sql
