#include "sql/catalog/system_view_ids.h"

#include "sql/catalog/format.h"
#include "sql/parser/tokens.h"

namespace snapshard::sql {
namespace {

// Returns an empty string unless format 1 gave `id` to one of those views.
std::string_view GetFormat1Name(ObjectId id) {
  constexpr ObjectId kFirstId = 13005;
  static constexpr std::string_view kNames[] = {"pg_user",
                                                "schemata",
                                                "tables",
                                                "views",
                                                "columns",
                                                "table_constraints",
                                                "check_constraints",
                                                "key_column_usage",
                                                "constraint_column_usage",
                                                "referential_constraints",
                                                "sequences"};
  return id >= kFirstId && id - kFirstId < std::size(kNames) ? kNames[id - kFirstId] : "";
}

ExpressionPtr UpgradeConstant(const ExpressionPtr& node) {
  if (!IsObjectConstant(*node) || !node->type.Is(TypeId::kRegclass)) return nullptr;
  const auto id = static_cast<ObjectId>(node->value.AsInteger());
  const std::string_view name = node->value.AsString();
  if (name.substr(name.rfind('.') + 1) != GetFormat1Name(id)) return nullptr;
  return MakeConstant(Value::FromNamedOid(id + 1, name), node->type);
}

}  // namespace

void UpgradeSystemViewIds(ViewDefinition& view) {
  std::vector<ObjectId*> ids;
  std::vector<uint32_t> offsets;
  for (ViewReference& reference : view.references) {
    if (GetFormat1Name(reference.relation_id).empty()) continue;
    ids.push_back(&reference.relation_id);
    offsets.push_back(reference.text_offset);
  }
  const std::vector<std::string> names = ReadRelationNames(view.query_text, offsets);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (names[index] == GetFormat1Name(*ids[index])) ++*ids[index];
  }
}

void UpgradeSystemViewIds(TableDefinition& table) {
  for (ColumnDefinition& column : table.columns) {
    if (column.default_value != nullptr)
      column.default_value = RewriteExpression(column.default_value, UpgradeConstant);
  }
}

}  // namespace snapshard::sql
