#include "migrate/tables.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

namespace snapshard::migrate {
namespace {

// For each table with a usable key: its OID, whether the replica identity has that key, and one of
// the key's columns.
constexpr const char* kKeyQuery = R"(
    WITH keys AS (
        SELECT DISTINCT ON (indrelid) indrelid, (indkey::int2[])[0:indnkeyatts - 1] AS numbers,
               indisreplident OR (indisprimary AND relreplident = 'd') AS is_identity
        FROM pg_index JOIN pg_class ON oid = indrelid
        WHERE indisunique AND indisvalid AND indimmediate AND indpred IS NULL AND indexprs IS NULL
          AND NOT EXISTS (
              SELECT FROM pg_attribute
              WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
                AND (NOT attnotnull OR attgenerated <> ''))
        ORDER BY indrelid, is_identity DESC, indisprimary DESC, indexrelid)
    SELECT indrelid, is_identity, attname
    FROM keys JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (numbers) ORDER BY attnum)";

std::set<std::string> ListColumnNames(const Table& table) {
  std::set<std::string> names(table.generated_column_names.begin(),
                              table.generated_column_names.end());
  for (const Column& column : table.columns) names.insert(column.name);
  return names;
}

}  // namespace

std::string Table::FormatColumnNames(bool includes_generated) const {
  std::vector<std::string> names;
  names.reserve(columns.size());
  for (const Column& column : columns) names.push_back(QuoteName(column.name));
  if (includes_generated)
    std::ranges::transform(generated_column_names, std::back_inserter(names), QuoteName);
  return fmt::to_string(fmt::join(names, ", "));
}

Result<std::vector<Table>> ListTables(Connection& connection) {
  ASSIGN_OR_RETURN(
      const Rows rows,
      connection.ReadRows(fmt::format(
          "SELECT c.oid, {}, c.relkind, a.attname, format_type(a.atttypid, a.atttypmod), "
          "a.attgenerated, a.attidentity FROM pg_namespace n, pg_class c LEFT JOIN pg_attribute a "
          "ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped "
          "WHERE c.relkind IN ('r', 'p') AND {} ORDER BY c.oid, a.attnum",
          kRelationName, kIsUserRelation)));
  std::vector<Table> tables;
  for (const auto& row : rows) {
    if (tables.empty() || tables.back().name != row[1]) {
      tables.push_back({.id = static_cast<uint32_t>(ParseInteger(row[0])),
                        .name = row[1],
                        .is_partitioned = row[2] == "p"});
    }
    if (row[3].empty()) continue;
    if (row[5].empty()) {
      tables.back().columns.push_back({row[3], row[4]});
    } else {
      tables.back().generated_column_names.push_back(row[3]);
    }
    if (row[6] == "a") tables.back().always_identity_names.push_back(row[3]);
  }
  std::ranges::sort(tables, {}, &Table::name);
  return tables;
}

Result<std::vector<Table>> ListSourceTables(Connection& source) {
  ASSIGN_OR_RETURN(std::vector<Table> tables, ListTables(source));
  std::map<int64_t, Table*> tables_by_id;
  for (Table& table : tables) {
    tables_by_id[table.id] = &table;
    table.needs_full_identity = !table.is_partitioned;
  }
  ASSIGN_OR_RETURN(const Rows keys, source.ReadRows(kKeyQuery));
  for (const auto& row : keys) {
    Table* table = tables_by_id[ParseInteger(row[0])];
    if (table == nullptr) continue;
    const auto column = std::ranges::find(table->columns, row[2], &Column::name);
    if (column == table->columns.end())
      return MakeError(sql_state::kSerializationFailure, "table {} has changed", table->name);
    table->key_indexes.push_back(column - table->columns.begin());
    if (row[1] == "t") table->needs_full_identity = false;
  }
  ASSIGN_OR_RETURN(const Rows full_ids,
                   source.ReadRows("SELECT oid FROM pg_class WHERE relreplident = 'f'"));
  for (const auto& row : full_ids) {
    if (Table* table = tables_by_id[ParseInteger(row[0])]) table->needs_full_identity = false;
  }
  return tables;
}

Status MatchTables(std::vector<Table>& source_tables, const std::vector<Table>& target_tables) {
  for (const Table& table : target_tables) {
    if (!std::ranges::binary_search(source_tables, table.name, {}, &Table::name))
      return MakeError(sql_state::kUndefinedTable, "the source lacks the table {}", table.name);
  }
  for (Table& table : source_tables) {
    const auto other = std::ranges::lower_bound(target_tables, table.name, {}, &Table::name);
    if (other == target_tables.end() || other->name != table.name)
      return MakeError(sql_state::kUndefinedTable, "the target lacks the table {}", table.name);
    const Error difference =
        MakeError(sql_state::kUndefinedColumn,
                  "table {} has the columns {} on the source, but {} on the target", table.name,
                  table.FormatColumnNames(true), other->FormatColumnNames(true));
    if (ListColumnNames(table) != ListColumnNames(*other) ||
        table.columns.size() != other->columns.size())
      return difference;
    for (Column& column : table.columns) {
      const auto match = std::ranges::find(other->columns, column.name, &Column::name);
      if (match == other->columns.end()) return difference;
      column.type = match->type;
    }
  }
  return {};
}

std::string FormatPublishedTables(const std::vector<Table>& tables) {
  std::string text;
  for (const Table& table : tables) {
    if (!table.is_partitioned) text += ", " + table.name;
  }
  return text;
}

}  // namespace snapshard::migrate
