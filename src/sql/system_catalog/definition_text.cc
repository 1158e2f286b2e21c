#include "sql/system_catalog/definition_text.h"

#include <fmt/ranges.h>

#include "sql/catalog/format.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

std::string FormatColumnNames(const TableDefinition& table,
                              const std::vector<ColumnPosition>& positions) {
  std::vector<std::string> names;
  names.reserve(positions.size());
  for (const ColumnPosition position : positions)
    names.push_back(QuoteIdentifier(table.columns[position].name));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string FormatAction(std::string_view event, ReferentialAction action) {
  static constexpr std::string_view kNames[] = {"", "RESTRICT", "CASCADE", "SET NULL",
                                                "SET DEFAULT"};
  if (action == ReferentialAction::kNoAction) return "";
  return fmt::format(" ON {} {}", event, kNames[static_cast<size_t>(action)]);
}

std::string_view FormatState(BuildState state) {
  return state == BuildState::kValid ? "" : " NOT VALID";
}

std::string_view FormatNullTreatment(const IndexDefinition& index) {
  return index.is_nulls_not_distinct ? " NULLS NOT DISTINCT" : "";
}

std::string_view FormatTiming(const auto& constraint) {
  return constraint.is_initially_deferred ? " DEFERRABLE INITIALLY DEFERRED"
         : constraint.is_deferrable       ? " DEFERRABLE"
                                          : "";
}

}  // namespace

std::string DefinitionFormatter::FormatCondition(const ExpressionPtr& condition) const {
  const std::string text = FormatStoredExpression(catalog_, access_, table_, condition, settings_);
  return std::string(is_pretty_ ? RemoveOuterParentheses(text) : text);
}

std::string DefinitionFormatter::FormatIndexColumn(const IndexDefinition& index,
                                                   size_t column_index) const {
  if (column_index >= index.keys.size() + index.included_columns.size()) return "";
  if (column_index >= index.keys.size()) {
    return QuoteIdentifier(
        table_.columns[index.included_columns[column_index - index.keys.size()]].name);
  }
  const IndexKey& key = index.keys[column_index];
  std::string text = FormatCondition(key.expression);
  // The grammar accepts a column or a function call without parentheses.
  const bool is_call = key.expression->kind == ExpressionKind::kCall &&
                       text.starts_with(key.expression->function.definition->name + "(");
  return key.GetColumn() || is_call || IsInlinedCall(*key.expression) ? text
                                                                      : fmt::format("({})", text);
}

std::string DefinitionFormatter::FormatIndexColumns(const IndexDefinition& index) const {
  std::vector<std::string> keys;
  for (const IndexKey& key : index.keys) {
    std::string text = FormatIndexColumn(index, keys.size());
    if (const auto collation = index.collations.find(keys.size());
        collation != index.collations.end())
      text += fmt::format(R"( COLLATE "{}")", collation->second);
    if (index.IsInverted() && !index.operator_classes[keys.size()].empty())
      text += " " + index.operator_classes[keys.size()];
    if (key.order.is_descending) text += " DESC";
    if (key.order.is_nulls_first != key.order.is_descending)
      text += key.order.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    keys.push_back(std::move(text));
  }
  return fmt::format("({}){}", fmt::join(keys, ", "),
                     index.included_columns.empty()
                         ? ""
                         : " INCLUDE " + FormatColumnNames(table_, index.included_columns));
}

std::string DefinitionFormatter::FormatIndex(const IndexDefinition& index) const {
  return fmt::format(
      "CREATE {}INDEX {} ON {}{} USING {} {}{}{}{}",
      index.is_unique || index.is_deferrable ? "UNIQUE " : "", QuoteIdentifier(index.name),
      table_.IsPartitioned() ? "ONLY " : "",
      FormatRelationName(catalog_, is_pretty_ ? access_ : AccessContext{.search_path = {}},
                         {.table = &table_}),
      index.method, FormatIndexColumns(index), FormatNullTreatment(index),
      index.is_declared_global ? fmt::format(" WITH (fillfactor='{}')", kGlobalIndexFillFactor)
                               : "",
      index.predicate == nullptr ? "" : " WHERE " + FormatCondition(index.predicate));
}

std::string DefinitionFormatter::FormatConstraint(const IndexDefinition& index) const {
  return fmt::format("{}{} {}{}",
                     index.constraint == IndexConstraint::kPrimaryKey ? "PRIMARY KEY" : "UNIQUE",
                     FormatNullTreatment(index), FormatIndexColumns(index), FormatTiming(index));
}

std::string DefinitionFormatter::FormatConstraint(const CheckDefinition& check) const {
  return fmt::format("CHECK ({}){}{}", FormatCondition(check.condition),
                     check.is_no_inherit ? " NO INHERIT" : "", FormatState(check.state));
}

std::string DefinitionFormatter::FormatConstraint(const ForeignKeyDefinition& key) const {
  const Relation referenced = catalog_.FindRelation(key.referenced_table_id);
  return fmt::format(
      "FOREIGN KEY {} REFERENCES {}{}{}{}{}{}{}", FormatColumnNames(table_, key.columns),
      FormatRelationName(catalog_, access_, referenced),
      FormatColumnNames(*referenced.table, key.referenced_columns),
      key.is_match_full ? " MATCH FULL" : "", FormatAction("UPDATE", key.on_update),
      FormatAction("DELETE", key.on_delete), FormatTiming(key), FormatState(key.state));
}

}  // namespace snapshard::sql
