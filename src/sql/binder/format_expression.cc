#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "common/computation.h"
#include "sql/binder/query_formatter.h"
#include "sql/binder/query_resolution.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/user_types.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

constexpr size_t kNodeCost = 256;  // For AddWork().

const char* FormatNot(bool is_negated) { return is_negated ? "NOT " : ""; }

// Returns the parameter for the argument at `index` of a resolved call.
const RoutineParameter& GetParameter(const RoutineDefinition& routine,
                                     const ast::FunctionCall& call, size_t index) {
  const size_t positional_count = call.arguments.size() - call.argument_names.size();
  size_t input_index = 0;
  return *std::ranges::find_if(routine.parameters, [&](const RoutineParameter& parameter) {
    if (!parameter.IsInput()) return false;
    if (index >= positional_count)
      return parameter.name == call.argument_names[index - positional_count];
    return input_index++ == index || parameter.mode == ast::ParameterMode::kVariadic;
  });
}

}  // namespace

std::string QueryFormatter::Format(const ast::ExpressionPointer& expression) {
  if (expression == nullptr) return "";
  std::string text =
      std::visit([&](const auto& node) { return FormatNode(node); }, expression->node);
  AddWork(kNodeCost + text.size());
  return text;
}

std::string QueryFormatter::FormatList(const ast::ExpressionList& list) {
  return JoinItems(list, [&](const auto& element) { return Format(element); });
}

std::string QueryFormatter::FormatField(const ast::ExpressionPointer& expression) {
  const auto* column = expression->GetIf<ast::RangeColumn>();
  const bool is_whole_row = column != nullptr && column->index == ast::RangeColumn::kWholeRow;
  return is_whole_row ? "(" + Format(expression) + ")::record" : Format(expression);
}

std::string QueryFormatter::FormatFields(const ast::ExpressionList& list) {
  return JoinItems(list, [&](const auto& element) { return FormatField(element); });
}

std::string QueryFormatter::FormatSortItems(const std::vector<ast::SortItem>& items) {
  return JoinItems(items, [&](const ast::SortItem& item) {
    const char* nulls = item.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    return Format(item.expression) + (item.is_descending ? " DESC" : "") +
           (item.is_nulls_first == item.is_descending ? "" : nulls);
  });
}

std::string QueryFormatter::FormatWindow(const ast::WindowDefinition& window) {
  static constexpr const char* kUnits[] = {"RANGE", "ROWS", "GROUPS"};
  static constexpr const char* kBounds[] = {"UNBOUNDED PRECEDING", " PRECEDING", "CURRENT ROW",
                                            " FOLLOWING", "UNBOUNDED FOLLOWING"};
  static constexpr const char* kExclusions[] = {"", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP",
                                                " EXCLUDE TIES"};
  const auto format_bound = [&](const ast::FrameBound& bound) {
    return Format(bound.offset) + kBounds[static_cast<size_t>(bound.kind)];
  };
  std::vector<std::string> parts;
  // Here, even an unreserved keyword such as RANGE needs quotes.
  if (!window.base_name.empty()) parts.push_back(QuoteText(window.base_name, '"'));
  if (!window.partition_by.empty())
    parts.push_back("PARTITION BY " + FormatList(window.partition_by));
  if (!window.order_by.empty()) parts.push_back("ORDER BY " + FormatSortItems(window.order_by));
  if (window.has_frame) {
    parts.push_back(fmt::format("{} BETWEEN {} AND {}{}", kUnits[static_cast<size_t>(window.unit)],
                                format_bound(window.start), format_bound(window.end),
                                kExclusions[static_cast<size_t>(window.exclusion)]));
  }
  return fmt::format("({})", fmt::join(parts, " "));
}

std::string QueryFormatter::FormatType(const ast::TypeName& type) const {
  if (auto name = FormatUserTypeOid(catalog_, access_, type.oid)) return *std::move(name);
  const Result<Type> resolved = ResolveTypeOid(catalog_, type.oid, type.type_modifier);
  if (resolved.IsOk()) return resolved->ToSql();
  return FormatName(type.name) +
         (type.modifiers.empty() ? "" : fmt::format("({})", fmt::join(type.modifiers, ","))) +
         (type.is_array ? "[]" : "");
}

std::string QueryFormatter::FormatName(const ast::QualifiedName& name) {
  return (name.schema.empty() ? "" : QuoteIdentifier(name.schema) + ".") +
         QuoteIdentifier(name.name);
}

std::string QueryFormatter::FormatConstantText(const ast::Constant& node) const {
  // The dependencies of the query keep the type in the catalog.
  const ExpressionPtr constant = *DecodeConstant(catalog_, access_, node);
  return QuoteText(FormatValue(constant->type, constant->value), '\'');
}

std::string QueryFormatter::FormatNode(const ast::Literal& node) {
  if (node.kind == ast::Literal::Kind::kNull) return "NULL";
  if (node.kind == ast::Literal::Kind::kString) return QuoteText(node.text, '\'');
  return node.text.starts_with('-') ? "(" + node.text + ")" : node.text;
}

std::string QueryFormatter::FormatNode(const ast::Constant& node) const {
  return FormatConstantText(node) + "::" + FormatType({.oid = node.type_oid});
}

std::string QueryFormatter::FormatNode(const ast::ColumnReference& node) {
  if (node.names.empty()) return "*";
  return JoinItems(node.names, QuoteIdentifier, ".") + (node.is_star ? ".*" : "");
}

std::string QueryFormatter::FormatNode(const ast::RangeColumn& node) {
  return GetColumn(node).text;
}

std::string QueryFormatter::FormatNode(const ast::Parameter& node) {
  return fmt::format("${}", node.number);
}

std::string QueryFormatter::FormatNode(const ast::Operator& node) {
  return "(" + (node.left ? Format(node.left) + " " : "") + node.name + " " + Format(node.right) +
         ")";
}

std::string QueryFormatter::FormatNode(const ast::Logical& node) {
  using enum ast::Logical::Kind;
  const auto format_operand = [&](const auto& operand) { return Format(operand); };
  return fmt::format(
      "({}{})", FormatNot(node.kind == kNot),
      JoinItems(node.operands, format_operand, node.kind == kAnd ? " AND " : " OR "));
}

std::string QueryFormatter::FormatNode(const ast::IsTest& node) {
  static constexpr const char* kNames[] = {"NULL", "TRUE", "FALSE", "UNKNOWN"};
  return fmt::format("({} IS {}{})", Format(node.operand), FormatNot(node.is_negated),
                     kNames[static_cast<size_t>(node.kind)]);
}

std::string QueryFormatter::FormatNode(const ast::IsDistinct& node) {
  return fmt::format("({} IS {}DISTINCT FROM {})", Format(node.left), FormatNot(node.is_negated),
                     Format(node.right));
}

std::string QueryFormatter::FormatNode(const ast::Between& node) {
  return fmt::format("({} {}BETWEEN {}{} AND {})", Format(node.operand), FormatNot(node.is_negated),
                     node.is_symmetric ? "SYMMETRIC " : "", Format(node.lower), Format(node.upper));
}

std::string QueryFormatter::FormatNode(const ast::InList& node) {
  return fmt::format("({} {}IN ({}))", Format(node.operand), FormatNot(node.is_negated),
                     FormatList(node.elements));
}

std::string QueryFormatter::FormatNode(const ast::ArrayComparison& node) {
  return fmt::format("({} {} {} ({}))", Format(node.operand), node.operator_name,
                     node.is_all ? "ALL" : "ANY", Format(node.array));
}

std::string QueryFormatter::FormatNode(const ast::Cast& node) {
  const auto* constant = node.operand->GetIf<ast::Constant>();
  const std::optional<Type> base_type = FindValueType(catalog_, node.type.oid);
  // The cast gives the literal its type again.
  if (constant != nullptr &&
      constant->type_oid == (base_type ? base_type->GetOid() : node.type.oid))
    return FormatConstantText(*constant) + "::" + FormatType(node.type);
  return "(" + Format(node.operand) + ")::" + FormatType(node.type);
}

std::string QueryFormatter::FormatNode(const ast::Collate& node) {
  return fmt::format("({} COLLATE {})", Format(node.operand), QuoteIdentifier(node.collation));
}

std::string QueryFormatter::FormatArgument(const ast::FunctionCall& node,
                                           const RoutineDefinition* routine, size_t index) {
  const ast::ExpressionPointer& argument = node.arguments[index];
  // The resolution has added the casts between types that are not domains.
  if (routine == nullptr || !NeedsArgumentCast(catalog_, *routine, /*has_parameter_type=*/true))
    return Format(argument);
  const RoutineParameter& parameter = GetParameter(*routine, node, index);
  const ObjectId type_id =
      parameter.mode == ast::ParameterMode::kVariadic
          ? GetDataType(catalog_, parameter.type_id).type.GetElementType().GetOid()
          : parameter.type_id;
  const auto* cast = argument->GetIf<ast::Cast>();
  const auto* constant = argument->GetIf<ast::Constant>();
  if ((cast != nullptr && cast->type.oid == type_id) ||
      (constant != nullptr && constant->type_oid == type_id))
    return Format(argument);
  return "(" + Format(argument) + ")::" + FormatType({.oid = type_id});
}

std::string QueryFormatter::FormatNode(const ast::FunctionCall& node) {
  const auto* routine = catalog_.Find<RoutineDefinition>(node.routine_id);
  std::string text =
      routine != nullptr
          ? FormatRoutineName(catalog_, access_, *routine)
          : FormatName(node.function_id != 0 ? QualifyBuiltInFunction(catalog_, node.name)
                                             : node.name);
  text += (node.is_distinct ? "(DISTINCT " : node.is_star ? "(*" : "(");
  const size_t positional_count = node.arguments.size() - node.argument_names.size();
  for (size_t index = 0; index < node.arguments.size(); ++index) {
    if (index > 0) text += ", ";
    if (index >= positional_count)
      text += QuoteIdentifier(node.argument_names[index - positional_count]) + " => ";
    text += FormatArgument(node, routine, index);
  }
  if (!node.order_by.empty()) {
    text += node.is_within_group ? ") WITHIN GROUP (ORDER BY " : " ORDER BY ";
    text += FormatSortItems(node.order_by);
  }
  text += ')';
  if (node.filter != nullptr) text += " FILTER (WHERE " + Format(node.filter) + ")";
  if (node.window == nullptr) return text;
  return text + " OVER " +
         (node.window->name.empty() ? FormatWindow(*node.window)
                                    : QuoteIdentifier(node.window->name));
}

std::string QueryFormatter::FormatNode(const ast::ValueFunction& node) {
  return absl::AsciiStrToUpper(node.name) +
         (node.precision ? fmt::format("({})", *node.precision) : "");
}

std::string QueryFormatter::FormatNode(const ast::Conditional& node) {
  static constexpr const char* kNames[] = {"COALESCE(", "NULLIF(", "GREATEST(", "LEAST("};
  return kNames[static_cast<size_t>(node.kind)] + FormatList(node.operands) + ")";
}

std::string QueryFormatter::FormatNode(const ast::Case& node) {
  std::string text = node.operand ? "CASE " + Format(node.operand) : "CASE";
  for (const ast::Case::Branch& branch : node.branches)
    text += " WHEN " + Format(branch.condition) + " THEN " + Format(branch.result);
  if (node.else_result != nullptr) text += " ELSE " + Format(node.else_result);
  return text + " END";
}

std::string QueryFormatter::FormatNode(const ast::ArrayConstructor& node) {
  return "ARRAY[" + FormatList(node.elements) + "]";
}

std::string QueryFormatter::FormatNode(const ast::RowConstructor& node) {
  return "ROW(" + FormatFields(node.fields) + ")";
}

std::string QueryFormatter::FormatNode(const ast::Subscript& node) {
  return fmt::format("({})[{}{}{}]", Format(node.operand), Format(node.lower),
                     node.is_slice ? ":" : "", Format(node.upper));
}

std::string QueryFormatter::FormatNode(const ast::FieldSelection& node) {
  return "(" + Format(node.operand) + ")." + QuoteIdentifier(GetFieldName(catalog_, node));
}

std::string QueryFormatter::FormatNode(const ast::Subquery& node) {
  static constexpr const char* kPrefixes[] = {"", "EXISTS ", "ANY ", "ALL ", "ARRAY"};
  std::string text = kPrefixes[static_cast<size_t>(node.kind)] + FormatSubquery(*node.query);
  if (node.operand == nullptr) return text;
  return fmt::format("({} {} {})", Format(node.operand), node.operator_name, text);
}

std::string QueryFormatter::FormatNode(const ast::GroupingMask& node) {
  return "GROUPING(" + FormatList(node.keys) + ")";
}

std::string QueryFormatter::FormatNode(const ast::DefaultValue& /*node*/) { return "DEFAULT"; }

}  // namespace snapshard::sql
