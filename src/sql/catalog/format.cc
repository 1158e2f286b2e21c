#include "sql/catalog/format.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/catalog/user_types.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"

namespace snapshard::sql {
namespace {

// Returns the OID for a dropped object or an unfinished index, whose name a restore would not find.
std::string FormatObjectName(const Catalog& catalog, const AccessContext& access, Type type,
                             ObjectId id) {
  if (type.Is(TypeId::kRegclass)) {
    const Relation relation = catalog.FindRelation(id);
    const bool is_unfinished =
        relation.index != nullptr && relation.index->state == BuildState::kBuilding;
    if (relation.Exists() && !is_unfinished) return FormatRelationName(catalog, access, relation);
  } else if (type.Is(TypeId::kRegtype)) {
    if (auto name = FormatUserTypeOid(catalog, access, id)) return *std::move(name);
  } else if (type.Is(TypeId::kRegnamespace)) {
    if (const auto* schema = catalog.Find<SchemaDefinition>(id))
      return QuoteIdentifier(schema->name);
  } else if (const auto* role = catalog.Find<RoleDefinition>(id)) {
    return QuoteIdentifier(role->name);
  }
  return std::to_string(id);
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

// True for every relation to which the view has a whole-row reference.
bool UsesAllColumns(const ViewReference& reference) {
  return std::ssize(reference.used_columns) + std::ranges::count(reference.column_names, "") ==
         std::ssize(reference.column_names);
}

}  // namespace

std::string FormatStoredExpression(const Catalog& catalog, const AccessContext& access,
                                   const TableDefinition& table, const ExpressionPtr& expression,
                                   const SessionSettings& settings) {
  const ExpressionPtr renamed = UpdateObjectNames(catalog, access, RemoveDomainChecks(expression));
  return FormatExpression(
      *ReplaceEnumTypes(renamed, [&](Type type) { return QualifyType(catalog, access, type); }),
      [&](uint32_t position) {
        // Only UserTypeDefinition::MakeValueTable() has no ID.
        return table.id == 0 ? "VALUE" : QuoteIdentifier(table.columns[position].name);
      },
      settings);
}

std::string FormatViewQuery(const Catalog& catalog, const AccessContext& access,
                            const ViewDefinition& view) {
  std::vector<RelationReplacement> replacements;
  replacements.reserve(view.references.size());
  for (const ViewReference& reference : view.references) {
    if (const auto type_name = FormatUserTypeOid(catalog, access, reference.relation_id)) {
      replacements.push_back(
          {.offset = reference.text_offset, .text = *type_name, .is_name = true});
      continue;
    }
    const Relation relation = catalog.FindRelation(reference.relation_id);
    std::string text = FormatRelationName(catalog, access, relation);
    const std::string columns = FormatOriginalColumns(relation, reference);
    if (!columns.empty() && UsesAllColumns(reference))
      text += " " + QuoteIdentifier(kWholeRowAlias);
    if (!columns.empty()) text = fmt::format("(SELECT {} FROM {})", columns, text);
    const bool needs_alias = !reference.implicit_alias.empty() &&
                             (!columns.empty() || reference.implicit_alias != relation.GetName());
    if (needs_alias) text += " " + QuoteIdentifier(reference.implicit_alias);
    replacements.push_back(
        {.offset = reference.text_offset,
         .text = std::move(text),
         .is_name = columns.empty() && !needs_alias,
         .implicit_alias = reference.implicit_alias,
         .schema_name = catalog.Find<SchemaDefinition>(relation.GetOwnedObject().schema_id)->name});
  }
  return ReplaceRelationNames(view.query_text, replacements);
}

bool NeedsDistributionClause(const TableDefinition& table) {
  if (table.is_distribution_explicit) return true;
  if (const auto* key = table.FindPrimaryKey(); key != nullptr && key->state == BuildState::kValid)
    return table.distribution_column != key->keys[0].GetColumn();
  const auto first = std::ranges::find_if(table.columns, [](const ColumnDefinition& column) {
    return !column.is_dropped && column.type.IsComparable();
  });
  return first != table.columns.end() && table.distribution_column != first - table.columns.begin();
}

bool IsIdentitySequence(const Catalog& catalog, const SequenceDefinition& sequence) {
  const auto* table = catalog.Find<TableDefinition>(sequence.owning_table_id);
  if (table == nullptr) return false;
  const ColumnDefinition& column = table->columns[sequence.owning_column];
  return column.identity != IdentityKind::kNone &&
         std::ranges::count(ListNamedRelations(column.default_value), sequence.id) > 0;
}

ExpressionPtr UpdateObjectNames(const Catalog& catalog, const AccessContext& access,
                                const ExpressionPtr& expression) {
  return RewriteExpression(expression, [&](const ExpressionPtr& node) {
    if (!IsObjectConstant(*node)) return ExpressionPtr();
    const auto id = static_cast<ObjectId>(node->value.AsInteger());
    return MakeConstant(Value::FromNamedOid(id, FormatObjectName(catalog, access, node->type, id)),
                        node->type);
  });
}

bool IsObjectConstant(const Expression& node) {
  if (node.kind != ExpressionKind::kConstant || node.value.IsNull()) return false;
  if (node.type.Is(TypeId::kRegtype)) return node.value.AsInteger() >= kFirstUserObjectId;
  return node.type.Is(TypeId::kRegclass) || node.type.Is(TypeId::kRegnamespace) ||
         node.type.Is(TypeId::kRegrole);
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
    if (IsObjectConstant(node) && node.type.Is(TypeId::kRegclass)) {
      ids.push_back(static_cast<ObjectId>(node.value.AsInteger()));
    }
  });
  return ids;
}

}  // namespace snapshard::sql
