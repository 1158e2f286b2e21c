#include "sql/expression/inlined_index_expression.h"

#include <algorithm>
#include <string_view>

#include "sql/expression/resolver.h"
#include "sql/functions/casts.h"
#include "sql/functions/datetime_template.h"
#include "sql/functions/registry.h"

namespace snapshard::sql {
namespace {

// Whether `node` is to_char() of a date, which it takes as a timestamptz, and prints no zone.
bool IsDateFormatting(const Expression& node) {
  if (node.kind != ExpressionKind::kCall || node.function.definition->name != "to_char")
    return false;
  const Expression& value = *node.arguments[0];
  const Expression& format = *node.arguments[1];
  if (value.kind != ExpressionKind::kCast || !value.type.Is(TypeId::kTimestampTz) ||
      !value.arguments[0]->type.Is(TypeId::kDate) || format.kind != ExpressionKind::kConstant ||
      format.value.IsNull())
    return false;
  return std::ranges::none_of(ParseDatetimeTemplate(format.value.AsString()),
                              [](const TemplateItem& item) {
                                using enum TemplateField;
                                return item.field == kZoneName || item.field == kZoneHour ||
                                       item.field == kZoneMinute || item.field == kZoneOffset;
                              });
}

// Makes each cast of a column's text to a date, time or timestamp refuse ambiguous input.
ExpressionPtr RestrictDateInput(const ExpressionPtr& expression) {
  return RewriteExpression(expression, [](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->kind != ExpressionKind::kCast ||
        node->type.GetCategory() != TypeCategory::kDateTime ||
        node->arguments[0]->type.GetCategory() != TypeCategory::kString ||
        !node->arguments[0]->Has(Expression::kUsesColumns))
      return nullptr;
    Expression cast = *node;
    cast.function.definition = FindOverloads(kUnambiguousCastFunctionName).front();
    cast.arguments[0] = RestrictDateInput(cast.arguments[0]);
    return MakeExpression(std::move(cast));
  });
}

bool HasFixedText(Type type) {
  const auto cast = FindCast(type.GetElementType(), TypeId::kText);
  return cast &&
         (cast->function == nullptr || cast->function->volatility == Volatility::kImmutable);
}

// Ignores the arguments of `node`.
bool DependsOnSession(const Expression& node) {
  // These are stable only because they accept any type.
  static constexpr std::string_view kFormattingNames[] = {"array_to_json",
                                                          "array_to_string",
                                                          "concat",
                                                          "concat_ws",
                                                          "format",
                                                          "json_build_array",
                                                          "json_build_object",
                                                          "jsonb_build_array",
                                                          "jsonb_build_object",
                                                          "quote_literal",
                                                          "quote_nullable",
                                                          "to_json",
                                                          "to_jsonb"};
  const FunctionDefinition* function = node.function.definition;
  if (function == nullptr) return false;
  if (function->converts_arguments_to_text ||
      std::ranges::count(kFormattingNames, function->name) > 0)
    return !std::ranges::all_of(node.function.argument_types, HasFixedText);
  // RENAME VALUE rewrites the tables that store the enum, with their indexes.
  if (node.kind == ExpressionKind::kCast && node.arguments[0]->kind == ExpressionKind::kColumn &&
      node.arguments[0]->type.Is(TypeId::kEnum) && node.type.GetCategory() == TypeCategory::kString)
    return false;
  return function->volatility != Volatility::kImmutable;
}

}  // namespace

ExpressionPtr FormatDatesWithoutZone(const ExpressionPtr& expression) {
  return RewriteExpression(expression, [](const ExpressionPtr& node) -> ExpressionPtr {
    if (!IsDateFormatting(*node)) return nullptr;
    ExpressionResolver resolver;
    const auto timestamp = resolver.Coerce(FormatDatesWithoutZone(node->arguments[0]->arguments[0]),
                                           TypeId::kTimestamp, CoercionContext::kExplicit);
    if (!timestamp.IsOk()) return nullptr;
    const auto call = resolver.ResolveScalarCall("to_char", {*timestamp, node->arguments[1]});
    return call.IsOk() ? *call : nullptr;
  });
}

Result<ExpressionPtr> MakeSessionIndependent(const ExpressionPtr& expression) {
  if (!expression->Has(Expression::kUsesSettings)) return expression;
  ExpressionPtr result = RestrictDateInput(FormatDatesWithoutZone(expression));
  const Expression* dependent = nullptr;
  VisitExpression(*result, [&](const Expression& node) {
    if (DependsOnSession(node)) dependent = &node;
  });
  if (dependent == nullptr) return result;
  return MakeError(
      sql_state::kFeatureNotSupported,
      "{} in a function of an index is not supported, because its result can depend on settings or "
      "the time",
      dependent->kind == ExpressionKind::kCast
          ? fmt::format("a cast from {} to {}", dependent->arguments[0]->type.ToString(),
                        dependent->type.ToString())
          : fmt::format(R"(this use of "{}")", dependent->function.definition->name));
}

}  // namespace snapshard::sql
