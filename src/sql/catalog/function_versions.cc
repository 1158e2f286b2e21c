#include "sql/catalog/function_versions.h"

#include <re2/re2.h>

#include <algorithm>

namespace snapshard::sql {
namespace {

// Whether `argument` depends on a column, or has a string constant that matches `pattern`.
bool MayMatch(const Expression& argument, const RE2& pattern) {
  bool may_match = false;
  VisitExpression(argument, [&](const Expression& node) {
    may_match |=
        node.kind == ExpressionKind::kColumn ||
        (node.kind == ExpressionKind::kConstant && node.value.GetKind() == ValueKind::kArray) ||
        (node.kind == ExpressionKind::kConstant && node.value.GetKind() == ValueKind::kString &&
         RE2::PartialMatch(node.value.AsString(), pattern));
  });
  return may_match;
}

bool HasChangedInVersion1(const Expression& node) {
  static const LazyRE2 kCharacterClass = {R"(\[:|\\[sSwWyY])"};
  static const LazyRE2 kZoneAbbreviation = {R"((?i)^(?:[^u/]|u[^t/]|ut[^c/])[^/]*$)"};  // Not UTC.
  if (node.kind == ExpressionKind::kCast) {
    return node.type.id == TypeId::kInterval || node.type.id == TypeId::kChar ||
           node.arguments[0]->type.id == TypeId::kChar;
  }
  if (node.function.definition == nullptr) return false;
  const auto is_named = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, node.function.definition->name) > 0;
  };
  const auto& arguments = node.arguments;
  if (is_named({"~", "~*", "!~", "!~*", "substring"}) ||
      node.function.definition->name.starts_with("regexp_")) {
    return GetValueKind(arguments[1]->type) != ValueKind::kInteger &&
           MayMatch(*arguments[1], *kCharacterClass);
  }
  if (is_named({"timezone"})) return MayMatch(*arguments[0], *kZoneAbbreviation);
  if (is_named({"to_char"})) return !arguments[0]->type.Is(TypeId::kTimestamp);
  if (is_named({"to_timestamp"})) return arguments.size() == 2;
  return is_named({"^", "make_timestamptz", "pow", "power", "to_date", "to_number"});
}

bool HasChangedInVersion2(const Expression& node) {
  static const LazyRE2 kAmbiguousGroups = {R"((?s)\(.*\||\|.*\(|\)[*+?{])"};
  static constexpr std::string_view kNames[] = {"regexp_match", "regexp_replace", "regexp_substr",
                                                "substring"};
  static const LazyRE2 kQuarter = {"[Qq]"};
  if (node.function.definition == nullptr) return false;
  if (node.function.definition->name == "to_char")
    return node.arguments[0]->type.Is(TypeId::kInterval) && MayMatch(*node.arguments[1], *kQuarter);
  return std::ranges::count(kNames, node.function.definition->name) > 0 &&
         GetValueKind(node.arguments[1]->type) != ValueKind::kInteger &&
         MayMatch(*node.arguments[1], *kAmbiguousGroups);
}

}  // namespace

bool UsesChangedFunction(const IndexDefinition& index) {
  if (index.function_version >= kFunctionVersion) return false;
  bool is_found = false;
  const auto visit_node = [&](const Expression& node) {
    is_found |=
        (index.function_version < 1 && HasChangedInVersion1(node)) || HasChangedInVersion2(node);
  };
  for (const IndexKey& key : index.keys) VisitExpression(*key.expression, visit_node);
  if (index.predicate != nullptr) VisitExpression(*index.predicate, visit_node);
  return is_found;
}

}  // namespace snapshard::sql
