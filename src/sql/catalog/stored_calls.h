#pragma once

// The call of a routine in a stored expression has a copy of the routine's name and volatility.

#include <optional>

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

// Returns `table` with the names and volatilities in `catalog`, or nothing if it has them already.
std::optional<TableDefinition> UpdateStoredCalls(const Catalog& catalog,
                                                 const TableDefinition& table);

}  // namespace snapshard::sql
