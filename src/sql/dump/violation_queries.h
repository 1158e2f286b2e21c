#pragma once

// Queries that return one row: the number of violations of a definition, and an example key.

#include <string>

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

enum class KeySelection : uint8_t {
  kAll,
  kPartition,  // The keys whose hash, modulo the parameter $1, is the parameter $2.
};

std::string FormatViolationQuery(const Catalog& catalog, const TableDefinition& child,
                                 const ForeignKeyDefinition& key, KeySelection selection);
// The query computes the keys from the rows, and fails if that does. It does not read `index`.
std::string FormatViolationQuery(const Catalog& catalog, const TableDefinition& table,
                                 const IndexDefinition& index, KeySelection selection);

}  // namespace snapshard::sql
