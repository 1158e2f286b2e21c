#pragma once

// The process-wide set of system tables and views. Thread-safe; definitions live until the process
// ends.

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"

namespace snapshard::sql {

// A last column of this name is a system column, which `*` does not include.
inline constexpr std::string_view kTableOidColumn = "tableoid";

// `id` is below kFirstUserObjectId, and `schema_id` is kSystemSchemaId or kInformationSchemaId.
// `grants` decides who besides a superuser may read it.
struct VirtualTable : OwnedObject {
  std::vector<NamedColumn> columns;
  // If it is empty, a query reads VirtualTableSource::ReadVirtualTable(name). Otherwise the
  // relation is a view with this query, whose names resolve in pg_catalog, and `columns` may be
  // empty.
  std::string query_text;
};

// Registering an ID again has no effect.
void RegisterVirtualTables(std::vector<VirtualTable> tables);

// These return null if there is none.
const VirtualTable* FindVirtualTable(ObjectId id);
const VirtualTable* FindVirtualTable(ObjectId schema_id, std::string_view name);
std::vector<const VirtualTable*> ListVirtualTables();

}  // namespace snapshard::sql
