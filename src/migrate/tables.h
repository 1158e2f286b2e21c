#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "migrate/connection.h"

namespace snapshard::migrate {

// A condition on pg_class `c` and pg_namespace `n` that holds for the application's relations.
inline constexpr std::string_view kIsUserRelation =
    "n.oid = c.relnamespace AND n.nspname NOT LIKE 'pg\\_%' AND "
    "n.nspname NOT IN ('information_schema', 'snapshard_migration') AND c.oid NOT IN "
    "(SELECT objid FROM pg_depend WHERE deptype = 'e' AND classid = 'pg_class'::regclass)";
// The quoted and qualified name of that relation.
inline constexpr std::string_view kRelationName = "format('%I.%I', n.nspname, c.relname)";

struct Column {
  std::string name;  // Not quoted.
  std::string type;
};

struct Table {
  uint32_t id = 0;              // The OID.
  std::string name;             // Quoted and qualified.
  bool is_partitioned = false;  // Its rows are those of other tables.
  std::vector<Column> columns;  // Without the generated ones, which the stream omits.
  std::vector<std::string> generated_column_names;
  std::vector<std::string> always_identity_names;  // GENERATED ALWAYS AS IDENTITY.
  // The indexes in `columns` of a unique key without NULL. If there is none, equal rows can exist.
  std::vector<size_t> key_indexes;
  // Whether the stream would lack that key, or else the old row, without REPLICA IDENTITY FULL.
  bool needs_full_identity = false;

  // Quoted, and separated by commas.
  std::string FormatColumnNames(bool includes_generated = false) const;
};

// Works on either side, and leaves the last two members unset. In order of name.
Result<std::vector<Table>> ListTables(Connection& connection);
Result<std::vector<Table>> ListSourceTables(Connection& source);

// Fails unless both lists have the same tables and columns. Gives `source_tables` the types of the
// target, which a replacement in the plan can have changed.
Status MatchTables(std::vector<Table>& source_tables, const std::vector<Table>& target_tables);

// The names of the tables that store rows, each after a comma.
std::string FormatPublishedTables(const std::vector<Table>& tables);

}  // namespace snapshard::migrate
