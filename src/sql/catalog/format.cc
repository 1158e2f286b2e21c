#include "sql/catalog/format.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"

namespace snapshard::sql {
namespace {

bool IsRelationConstant(const Expression& node) {
  return node.kind == ExpressionKind::kConstant && node.type.Is(TypeId::kRegclass) &&
         !node.value.IsNull();
}

// Returns a select list that presents the relation's columns as the view knows them, or an empty
// string if they are unchanged.
std::string FormatOriginalColumns(const Relation& relation, const ViewReference& reference) {
  std::vector<std::string> current_names;
  if (relation.view != nullptr) {
    for (const NamedColumn& column : relation.view->columns) current_names.push_back(column.name);
  } else if (relation.table != nullptr) {
    for (const ColumnDefinition& column : relation.table->columns) {
      current_names.push_back(column.is_dropped ? "" : column.name);
    }
  } else {
    return "";
  }
  if (current_names == reference.column_names) return "";
  std::vector<std::string> items;
  for (size_t index = 0; index < reference.column_names.size(); ++index) {
    const std::string& original = reference.column_names[index];
    if (original.empty()) continue;
    std::string item =
        current_names[index].empty() ? "NULL" : QuoteIdentifier(current_names[index]);
    if (current_names[index] != original) item += " AS " + QuoteIdentifier(original);
    items.push_back(std::move(item));
  }
  return fmt::to_string(fmt::join(items, ", "));
}

}  // namespace

std::string FormatStoredExpression(const Catalog& catalog, const AccessContext& access,
                                   const TableDefinition& table, const ExpressionPtr& expression) {
  const ExpressionPtr renamed = RewriteExpression(expression, [&](const ExpressionPtr& node) {
    if (!IsRelationConstant(*node)) return ExpressionPtr();
    const auto id = static_cast<ObjectId>(node->value.AsInteger());
    const Relation relation = catalog.FindRelation(id);
    if (!relation.Exists()) return node;
    return MakeConstant(Value::FromNamedOid(id, FormatRelationName(catalog, access, relation)),
                        node->type);
  });
  return FormatExpression(*renamed, [&](ColumnPosition position) {
    return QuoteIdentifier(table.columns[position].name);
  });
}

std::string FormatViewQuery(const Catalog& catalog, const AccessContext& access,
                            const ViewDefinition& view) {
  std::vector<ViewReference> references = view.references;
  std::ranges::sort(references, std::greater(), &ViewReference::text_offset);
  std::string text = view.query_text;
  for (const ViewReference& reference : references) {
    const Relation relation = catalog.FindRelation(reference.relation_id);
    std::string replacement = FormatRelationName(catalog, access, relation);
    const std::string columns = FormatOriginalColumns(relation, reference);
    if (!columns.empty()) replacement = fmt::format("(SELECT {} FROM {})", columns, replacement);
    if (!reference.implicit_alias.empty() &&
        (!columns.empty() || reference.implicit_alias != relation.GetName())) {
      replacement += " " + QuoteIdentifier(reference.implicit_alias);
    }
    const size_t name_size =
        GetQualifiedNameSize(std::string_view(text).substr(reference.text_offset));
    text.replace(reference.text_offset, name_size, replacement);
  }
  return text;
}

bool UsesColumn(const ExpressionPtr& expression, ColumnPosition position) {
  if (expression == nullptr) return false;
  bool is_found = false;
  VisitExpression(*expression, [&](const Expression& node) {
    is_found |= node.kind == ExpressionKind::kColumn && node.index == position;
  });
  return is_found;
}

std::vector<ObjectId> ListNamedRelations(const ExpressionPtr& expression) {
  std::vector<ObjectId> ids;
  if (expression == nullptr) return ids;
  VisitExpression(*expression, [&](const Expression& node) {
    if (IsRelationConstant(node)) ids.push_back(static_cast<ObjectId>(node.value.AsInteger()));
  });
  return ids;
}

}  // namespace snapshard::sql
