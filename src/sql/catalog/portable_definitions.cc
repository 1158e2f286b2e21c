#include "sql/catalog/portable_definitions.h"

#include <algorithm>

#include "sql/catalog/routine_calls.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/pattern_translator.h"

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

bool IsRefusedPatternCall(const Expression& node) {
  if (node.function.definition == nullptr || node.arguments.size() < 2) return false;
  const Expression& pattern = *node.arguments[1];
  if (pattern.kind != ExpressionKind::kConstant || pattern.value.GetKind() != ValueKind::kString)
    return false;
  static constexpr std::string_view kPredicates[] = {"~", "~*", "!~", "!~*", "regexp_like"};
  const std::string& name = node.function.definition->name;
  const bool is_predicate = std::ranges::count(kPredicates, name) > 0;
  if (!is_predicate && !name.starts_with("regexp_") &&
      (name != "substring" || node.arguments.size() != 2))
    return false;
  const Result<TranslatedPattern> translated = TranslatePattern(pattern.value.AsString(), {});
  return !translated.IsOk() || (!is_predicate && translated->has_ambiguous_extent);
}

bool HasRefusedPattern(const Expression& expression) {
  bool is_found = false;
  VisitExpression(expression,
                  [&](const Expression& node) { is_found |= IsRefusedPatternCall(node); });
  return is_found;
}

bool IsRefusedCheck(const CheckDefinition& check) {
  return check.state == BuildState::kValid && HasRefusedPattern(*check.condition);
}

void DeferRefusedChecks(std::vector<CheckDefinition>& checks) {
  for (CheckDefinition& check : checks) {
    if (IsRefusedCheck(check)) check.state = BuildState::kNotValid;
  }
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
  VisitExpression(*RemoveInlinedBodies(RemoveDomainChecks(expression)),
                  [&](const Expression& node) { is_stable |= IsStableNode(node); });
  return is_stable;
}

bool IsDumpedAsPlainColumn(const ColumnDefinition& column) {
  if (!column.is_generated || column.is_dropped) return false;
  const ExpressionPtr generation = column.GetWrittenDefault();
  return IsStableInPostgresql(generation) || HasRefusedPattern(*RemoveDomainChecks(generation));
}

Result<Catalog> MakeDumpCatalog(const Catalog& catalog) {
  CatalogChange change;
  ObjectId next_id = kFirstGenerationCheckId;
  for (const auto* original : catalog.List<UserTypeDefinition>()) {
    if (std::ranges::none_of(original->checks, IsRefusedCheck)) continue;
    UserTypeDefinition domain = *original;
    DeferRefusedChecks(domain.checks);
    change.definitions[domain.id] = Encode(CatalogObject(domain));
  }
  for (const auto* original : catalog.List<TableDefinition>()) {
    if (std::ranges::none_of(original->columns, IsDumpedAsPlainColumn) &&
        std::ranges::none_of(original->checks, IsRefusedCheck))
      continue;
    TableDefinition table = *original;
    DeferRefusedChecks(table.checks);
    for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
      ColumnDefinition& column = table.columns[position];
      if (!IsDumpedAsPlainColumn(column)) continue;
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
