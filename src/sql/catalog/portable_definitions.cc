#include "sql/catalog/portable_definitions.h"

#include <algorithm>

#include "sql/catalog/user_types.h"

namespace snapshard::sql {
namespace {

bool HasStableOutput(Type type) {
  using enum TypeId;
  return type.is_array || type.id == kDate || type.id == kTimestamp || type.id == kInterval;
}

bool IsStableCast(Type source, Type target) {
  if (source.is_array && target.is_array)
    return IsStableCast(source.GetElementType(), target.GetElementType());
  if (source.GetCategory() == TypeCategory::kString)
    return target.is_array || target.id == TypeId::kInterval;
  return target.GetCategory() == TypeCategory::kString && HasStableOutput(source);
}

bool IsStableNode(const Expression& node) {
  static constexpr std::string_view kNames[] = {"convert_from",
                                                "convert_to",
                                                "format",
                                                "json_build_array",
                                                "json_build_object",
                                                "jsonb_build_array",
                                                "jsonb_build_object",
                                                "pg_typeof",
                                                "to_char",
                                                "to_date",
                                                "to_number"};
  if (node.kind == ExpressionKind::kCast) return IsStableCast(node.arguments[0]->type, node.type);
  const FunctionDefinition* function = node.function.definition;
  if (function == nullptr) return false;
  if (function->converts_arguments_to_text &&
      std::ranges::any_of(node.function.argument_types, HasStableOutput))
    return true;
  return std::ranges::count(kNames, function->name) > 0 ||
         (function->name == "date_trunc" && node.arguments.size() == 3);
}

// The result is only printed, so its casts need no functions.
ExpressionPtr MakeGenerationCondition(const ColumnDefinition& column, ColumnPosition position) {
  const auto make_cast = [](ExpressionPtr operand, Type type) {
    return MakeExpression(
        {.kind = ExpressionKind::kCast, .type = type, .arguments = {std::move(operand)}});
  };
  // Not every type has an equality operator.
  return MakeNot(
      MakeExpression({.kind = ExpressionKind::kIsDistinct,
                      .type = TypeId::kBool,
                      .arguments = {make_cast(MakeColumn(position, column.type), TypeId::kText),
                                    make_cast(make_cast(column.GetWrittenDefault(), column.type),
                                              TypeId::kText)}}));
}

}  // namespace

bool IsStableInPostgresql(const ExpressionPtr& expression) {
  if (expression == nullptr) return false;
  bool is_stable = false;
  VisitExpression(*RemoveDomainChecks(expression),
                  [&](const Expression& node) { is_stable |= IsStableNode(node); });
  return is_stable;
}

Result<Catalog> MakeDumpCatalog(const Catalog& catalog) {
  CatalogChange change;
  ObjectId next_id = kFirstGenerationCheckId;
  const auto needs_check = [](const ColumnDefinition& column) {
    return column.is_generated && !column.is_dropped &&
           IsStableInPostgresql(column.GetWrittenDefault());
  };
  for (const auto* original : catalog.List<TableDefinition>()) {
    if (std::ranges::none_of(original->columns, needs_check)) continue;
    TableDefinition table = *original;
    for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
      ColumnDefinition& column = table.columns[position];
      if (!needs_check(column)) continue;
      table.checks.push_back({.id = next_id++,
                              .name = fmt::format("{}{}", kGenerationCheckPrefix, position + 1),
                              .condition = MakeGenerationCondition(column, position),
                              .state = BuildState::kNotValid});
      column.is_generated = false;
      column.default_value = nullptr;
    }
    change.definitions[table.id] = Encode(CatalogObject(table));
  }
  Catalog result = catalog;
  RETURN_IF_ERROR(result.Apply(change));
  return result;
}

}  // namespace snapshard::sql
