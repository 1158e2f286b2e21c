#pragma once

#include "sql/catalog/definitions.h"

namespace snapshard::sql {

// The element of pg_attribute.attoptions, which is also the syntax of ALTER COLUMN ... SET.
inline constexpr std::string_view kReservableOption = "reservable=true";

// Whether it is an integer type or numeric, whose sums do not depend on the order of their terms.
bool IsReservableType(Type type);

// Returns 0A000 with the reason if `table` prevents concurrent increments of its column `position`.
Status CheckColumnCanBeReservable(const TableDefinition& table, ColumnPosition position);
// The same for each column that is declared reservable.
Status CheckReservableColumns(const TableDefinition& table);

}  // namespace snapshard::sql
