#include "sql/catalog/function_versions.h"

#include <re2/re2.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "sql/functions/pattern_translator.h"

namespace snapshard::sql {
namespace {

// False only if `argument` is a constant that does not match `pattern`.
bool MayMatch(const Expression& argument, const RE2& pattern) {
  return argument.kind != ExpressionKind::kConstant ||
         argument.value.GetKind() != ValueKind::kString ||
         RE2::PartialMatch(argument.value.AsString(), pattern);
}

bool HasChangedInVersion1(const Expression& node) {
  static const LazyRE2 kZoneAbbreviation = {R"((?i)^(?:[^u/]|u[^t/]|ut[^c/])[^/]*$)"};  // Not UTC.
  const auto& arguments = node.arguments;
  if (node.kind != ExpressionKind::kCast && node.function.definition == nullptr) return false;
  if (std::ranges::any_of(arguments,
                          [](const auto& argument) { return argument->type.id == TypeId::kChar; }))
    return true;
  if (node.kind == ExpressionKind::kCast)
    return node.type.id == TypeId::kInterval || node.type.id == TypeId::kChar;
  const std::string& name = node.function.definition->name;
  const auto is_named = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, name) > 0;
  };
  if (name == "substring") return GetValueKind(arguments[1]->type) != ValueKind::kInteger;
  if (name == "timezone") return MayMatch(*arguments[0], *kZoneAbbreviation);
  if (name == "date_trunc")
    return arguments.size() == 3 && MayMatch(*arguments[2], *kZoneAbbreviation);
  if (name == "array_position") return arguments.size() == 3;
  if (name == "to_char") return !arguments[0]->type.Is(TypeId::kTimestamp);
  if (name == "to_timestamp") return arguments.size() == 2;
  return name.starts_with("regexp_") ||
         is_named({"~", "~*", "!~", "!~*", "^", "date_bin", "make_timestamptz", "pow", "power",
                   "to_date", "to_number"});
}

bool HasChangedInVersion2(const Expression& node) {
  static const LazyRE2 kAmbiguousGroups = {R"((?s)\(.*\||\|.*\(|\)[*+?{])"};
  static constexpr std::string_view kNames[] = {"regexp_match", "regexp_replace", "regexp_substr",
                                                "substring"};
  static const LazyRE2 kQuarter = {"[Qq]"};
  static const LazyRE2 kFractionalOffset = {R"(^[-+\d].*[.eE])"};
  if (node.function.definition == nullptr) return false;
  if (node.function.definition->name == "timezone")
    return !node.arguments[0]->type.Is(TypeId::kInterval) &&
           MayMatch(*node.arguments[0], *kFractionalOffset);
  if (node.function.definition->name == "to_char")
    return node.arguments[0]->type.Is(TypeId::kInterval) && MayMatch(*node.arguments[1], *kQuarter);
  return std::ranges::count(kNames, node.function.definition->name) > 0 &&
         GetValueKind(node.arguments[1]->type) != ValueKind::kInteger &&
         MayMatch(*node.arguments[1], *kAmbiguousGroups);
}

bool HasChangedInVersion3(const Expression& node) {
  // An option to ignore case, a count with a leading zero, or a non-greedy quantifier.
  static const LazyRE2 kChangedSyntax = {R"(\(\?i|[{,]0\d|[*+?}]\?)"};
  static const LazyRE2 kIgnoreCaseFlag = {"i"};
  if (node.function.definition == nullptr) return false;
  const std::string& name = node.function.definition->name;
  const auto& arguments = node.arguments;
  if (name == "~*" || name == "!~*") return true;
  if (name != "~" && name != "!~" && !name.starts_with("regexp_") &&
      (name != "substring" || GetValueKind(arguments[1]->type) == ValueKind::kInteger))
    return false;
  const size_t flags_index = name == "regexp_replace" ? 3 : 2;
  if (arguments.size() > flags_index &&
      (name == "substring" || MayMatch(*arguments[flags_index], *kIgnoreCaseFlag)))
    return true;
  return MayMatch(*arguments[1], *kChangedSyntax) ||
         !TranslatePattern(arguments[1]->value.AsString(), {}).IsOk();
}

}  // namespace

bool UsesChangedFunction(const IndexDefinition& index) {
  if (index.function_version >= kFunctionVersion) return false;
  bool is_found = false;
  const auto visit_node = [&](const Expression& node) {
    is_found |= (index.function_version < 1 && HasChangedInVersion1(node)) ||
                (index.function_version < 2 && HasChangedInVersion2(node)) ||
                HasChangedInVersion3(node);
  };
  for (const IndexKey& key : index.keys) VisitExpression(*key.expression, visit_node);
  if (index.predicate != nullptr) VisitExpression(*index.predicate, visit_node);
  return is_found;
}

bool CanStoreTerms(const IndexDefinition& index) {
  return index.IsInverted() && GetActiveClusterVersion() >= 6;
}

}  // namespace snapshard::sql
