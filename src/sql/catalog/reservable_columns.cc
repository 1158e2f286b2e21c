#include "sql/catalog/reservable_columns.h"

#include "sql/catalog/format.h"

namespace snapshard::sql {

bool IsReservableType(Type type) {
  using enum TypeId;
  return type.Is(kInt2) || type.Is(kInt4) || type.Is(kInt8) || type.Is(kNumeric);
}

Status CheckColumnCanBeReservable(const TableDefinition& table, ColumnPosition position) {
  const ColumnDefinition& column = table.columns[position];
  const auto make_error = [&](const std::string& restriction) {
    Error error = MakeError(sql_state::kFeatureNotSupported,
                            R"(reservable column "{}" of relation "{}" cannot {})", column.name,
                            table.name, restriction);
    error.hint = "ALTER COLUMN ... RESET (reservable) removes the declaration.";
    return error;
  };
  if (!IsReservableType(column.type)) return make_error("have type " + column.type.ToString());
  if (column.is_generated || column.identity != IdentityKind::kNone)
    return make_error("be a generated or an identity column");
  for (const IndexDefinition& index : table.indexes) {
    if (IsIndexedColumn(index, position))
      return make_error(fmt::format(R"(be used by index "{}")", index.name));
  }
  for (const ColumnDefinition& other : table.columns) {
    if (!other.is_dropped && UsesColumn(other.default_value, position))
      return make_error(fmt::format(R"(be used by generated column "{}")", other.name));
  }
  return {};
}

Status CheckReservableColumns(const TableDefinition& table) {
  for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (column.is_reservable && !column.is_dropped)
      RETURN_IF_ERROR(CheckColumnCanBeReservable(table, position));
  }
  return {};
}

}  // namespace snapshard::sql
