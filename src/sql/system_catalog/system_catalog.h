#pragma once

// pg_catalog and information_schema, computed from the catalog of the running statement.

#include <string_view>
#include <vector>

#include "sql/catalog/catalog_functions.h"

namespace snapshard::sql {

class SystemCatalogHost : public CatalogHost {
 public:
  // The superuser from the cluster's configuration, who is not in the catalog.
  virtual std::string_view GetAdministratorName() = 0;

 protected:
  ~SystemCatalogHost() = default;
};

// Registers the tables, the views, and the functions that describe objects. Idempotent and
// thread-safe.
void RegisterSystemCatalog();

// Fails with XX000 unless RegisterSystemCatalog() has registered a table of this name.
Result<std::vector<Row>> ReadSystemTable(SystemCatalogHost& host, const SessionSettings& settings,
                                         std::string_view name);

}  // namespace snapshard::sql
