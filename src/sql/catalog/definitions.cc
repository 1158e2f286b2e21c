#include "sql/catalog/definitions.h"

#include <algorithm>

namespace snapshard::sql {
namespace {

template <typename Predicate>
const IndexDefinition* FindIndexIf(const TableDefinition& table, Predicate predicate) {
  const auto index = std::ranges::find_if(table.indexes, predicate);
  return index == table.indexes.end() ? nullptr : &*index;
}

}  // namespace

ExpressionPtr ColumnDefinition::GetWrittenDefault() const {
  const bool is_converted = default_value != nullptr &&
                            default_value->kind == ExpressionKind::kCast &&
                            !default_value->is_explicit;
  return is_converted ? default_value->arguments[0] : default_value;
}

std::optional<ColumnPosition> TableDefinition::FindColumn(std::string_view column_name) const {
  for (ColumnPosition position = 0; position < columns.size(); ++position) {
    if (!columns[position].is_dropped && columns[position].name == column_name) return position;
  }
  return std::nullopt;
}

const IndexDefinition* TableDefinition::FindIndex(ObjectId index_id) const {
  for (const IndexDefinition& index : indexes) {
    if (index.id == index_id || (index.parent_id == index_id && index_id != 0)) return &index;
  }
  return nullptr;
}

const IndexDefinition* TableDefinition::FindPrimaryKey() const {
  return FindIndexIf(*this, [](const IndexDefinition& index) {
    return index.constraint == IndexConstraint::kPrimaryKey;
  });
}

const IndexDefinition* TableDefinition::FindClusteredIndex() const {
  return FindIndexIf(*this, &IndexDefinition::is_clustered);
}

TableDefinition UserTypeDefinition::MakeValueTable() const {
  TableDefinition table{{.schema_id = schema_id, .name = name}};
  table.columns = {{.name = "value", .type = type, .default_value = default_value}};
  table.checks = checks;
  return table;
}

ViewDefinition TableDefinition::MakeView() const {
  ViewDefinition view{OwnedObject(*this), {}, query};
  for (const ColumnDefinition& column : columns)
    view.columns.push_back({column.name, column.type, column.domain_id, column.collation});
  return view;
}

}  // namespace snapshard::sql
