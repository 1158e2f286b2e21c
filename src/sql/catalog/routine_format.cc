#include "sql/catalog/routine_format.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "sql/catalog/format.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/registry.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

using enum ast::ParameterMode;

std::string_view FormatMode(const RoutineDefinition& routine, ast::ParameterMode mode) {
  if (mode == kOut) return "OUT ";
  if (mode == kInOut) return "INOUT ";
  if (mode == kVariadic) return "VARIADIC ";
  return routine.is_procedure ? "IN " : "";
}

std::string FormatParameters(const Catalog& catalog, const AccessContext& access,
                             const RoutineDefinition& routine, bool selects_table_columns,
                             bool includes_defaults) {
  std::vector<std::string> items;
  for (const RoutineParameter& parameter : routine.parameters) {
    if ((parameter.mode == kTable) != selects_table_columns) continue;
    std::string& text = items.emplace_back(FormatMode(routine, parameter.mode));
    if (!parameter.name.empty()) text += QuoteIdentifier(parameter.name) + " ";
    text += FormatTypeId(catalog, access, parameter.type_id).value_or("???");
    if (!includes_defaults || parameter.default_value == nullptr) continue;
    const ColumnDefinition column{.default_value = GetCurrentDefault(catalog, parameter)};
    std::string value = FormatStoredExpression(catalog, access, {}, column.GetWrittenDefault());
    // Every row type is a record here, but PostgreSQL does not convert that to a row type.
    if (value.starts_with("NULL::record")) value = "NULL";
    text += " DEFAULT " + value;
  }
  return fmt::to_string(fmt::join(items, ", "));
}

// Each has a leading space.
std::string FormatAttributes(const RoutineDefinition& routine) {
  std::string text;
  if (routine.volatility != Volatility::kVolatile)
    text.append(" ").append(kVolatilityNames[static_cast<size_t>(routine.volatility)]);
  if (!routine.parallel_mode.empty()) text += " parallel " + routine.parallel_mode;
  if (routine.is_strict) text += " strict";
  if (routine.is_security_definer) text += " security definer";
  if (routine.is_leakproof) text += " leakproof";
  if (!routine.cost.empty() && routine.cost != "100") text += " cost " + routine.cost;
  if (!routine.row_count.empty() && routine.row_count != "1000")
    text += " rows " + routine.row_count;
  return absl::AsciiStrToUpper(text);
}

}  // namespace

std::optional<std::string> FormatTypeId(const Catalog& catalog, const AccessContext& access,
                                        ObjectId type_id) {
  if (type_id == kEventTriggerTypeId) return "event_trigger";
  if (type_id == kTriggerTypeId) return "trigger";
  if (const std::optional<Type> type = Type::FromOid(type_id)) return type->ToString();
  if (const Relation relation = catalog.FindRelation(type_id);
      relation.IsTable() || relation.view != nullptr)
    return FormatRelationName(catalog, access, relation);
  return FormatUserTypeOid(catalog, access, type_id);
}

std::string FormatRoutineName(const Catalog& catalog, const AccessContext& access,
                              const RoutineDefinition& routine) {
  if (IsRoutineVisible(catalog, access, routine)) return QuoteIdentifier(routine.name);
  return QuoteIdentifier(catalog.Find<SchemaDefinition>(routine.schema_id)->name) + "." +
         QuoteIdentifier(routine.name);
}

bool NeedsArgumentCast(const Catalog& catalog, const RoutineDefinition& routine,
                       bool has_parameter_type) {
  const auto overloads = catalog.ListRoutines(routine.name);
  if (!has_parameter_type) return overloads.size() + FindOverloads(routine.name).size() > 1;
  const auto is_domain = [&](ObjectId id) { return GetDataType(catalog, id).domain_id != 0; };
  return overloads.size() > 1 &&
         std::ranges::any_of(overloads, [&](const RoutineDefinition* other) {
           return std::ranges::any_of(other->ListInputTypeIds(), is_domain);
         });
}

ExpressionPtr ExpandInlinedCalls(const ExpressionPtr& expression) {
  return RewriteExpression(expression, [](const ExpressionPtr& node) {
    return IsInlinedCall(*node) ? ExpandInlinedCalls(node->arguments[1]) : nullptr;
  });
}

std::string FormatInputTypes(const Catalog& catalog, const AccessContext& access,
                             const RoutineDefinition& routine) {
  std::vector<std::string> names;
  for (const ObjectId id : routine.ListInputTypeIds())
    names.push_back(FormatTypeId(catalog, access, id).value_or("???"));
  return fmt::to_string(fmt::join(names, ","));
}

std::string FormatRoutineSignature(const Catalog& catalog, const AccessContext& access,
                                   const RoutineDefinition& routine) {
  return fmt::format("{}({})", FormatRoutineName(catalog, access, routine),
                     FormatInputTypes(catalog, access, routine));
}

std::string FormatRoutineParameters(const Catalog& catalog, const AccessContext& access,
                                    const RoutineDefinition& routine) {
  return FormatParameters(catalog, access, routine, /*selects_table_columns=*/false,
                          /*includes_defaults=*/true);
}

std::string FormatIdentityParameters(const Catalog& catalog, const AccessContext& access,
                                     const RoutineDefinition& routine) {
  return FormatParameters(catalog, access, routine, /*selects_table_columns=*/false,
                          /*includes_defaults=*/false);
}

std::string FormatRoutineResult(const Catalog& catalog, const AccessContext& access,
                                const RoutineDefinition& routine) {
  const std::string columns = FormatParameters(
      catalog, access, routine, /*selects_table_columns=*/true, /*includes_defaults=*/false);
  if (!columns.empty()) return fmt::format("TABLE({})", columns);
  return (routine.returns_set ? "SETOF " : "") +
         FormatTypeId(catalog, access, routine.result_type_id).value_or("???");
}

std::string FormatRoutineDefinition(const Catalog& catalog, const AccessContext& access,
                                    const RoutineDefinition& routine) {
  std::string text =
      fmt::format("CREATE OR REPLACE {} {}({})\n", absl::AsciiStrToUpper(routine.GetKindName()),
                  FormatRoutineName(catalog, {.search_path = {}}, routine),
                  FormatRoutineParameters(catalog, access, routine));
  if (!routine.is_procedure)
    text += fmt::format(" RETURNS {}\n", FormatRoutineResult(catalog, access, routine));
  text += fmt::format(" LANGUAGE {}\n", routine.language);
  if (const std::string attributes = FormatAttributes(routine); !attributes.empty())
    text += attributes + "\n";
  for (const StoredSetting& setting : routine.settings) {
    std::vector<std::string> items;
    items.reserve(setting.items.size());
    for (const std::string& item : setting.items) items.push_back(QuoteLiteral(item));
    text += fmt::format(" SET {} TO {}\n", QuoteIdentifier(setting.name), fmt::join(items, ", "));
  }
  std::string tag = fmt::format("${}", routine.GetKindName());
  for (size_t count = 1; routine.body.find(tag) != std::string::npos; count *= 2)
    tag.append(count, 'x');
  return text + fmt::format("AS {0}${1}{0}$\n", tag, routine.body);
}

}  // namespace snapshard::sql
