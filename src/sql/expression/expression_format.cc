#include <fmt/ranges.h>

#include <algorithm>

#include "common/computation.h"
#include "sql/expression/expression.h"
#include "sql/functions/registry.h"
#include "sql/functions/user_type_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

constexpr size_t kNodeCost = 256;  // For AddWork().

std::string FormatConstant(const Value& value, Type type, const SessionSettings& settings) {
  if (value.IsNull()) return fmt::format("NULL::{}", type.ToSql());
  if (type.Is(TypeId::kBool)) return value.AsBool() ? "true" : "false";
  std::string text = FormatValue(type, value, settings);
  const bool is_literal_of_type =
      type.Is(TypeId::kInt4) || (type.Is(TypeId::kNumeric) && text.find('.') != std::string::npos);
  if (is_literal_of_type && IsDigit(text[0])) return text;
  if (type.Is(TypeId::kUnknown)) return QuoteText(text, '\'');
  return fmt::format("{}::{}", QuoteText(text, '\''), type.ToSql());
}

std::string FormatList(std::string_view name, const std::vector<std::string>& arguments) {
  return fmt::format("{}({})", name, fmt::join(arguments, ", "));
}

std::string FormatCall(const Expression& call, const std::vector<std::string>& arguments) {
  const std::string& name = call.function.definition->name;
  if (name == kSubscriptFunctionName || name == kSliceFunctionName) {
    const bool is_column = call.arguments[0]->kind == kColumn;
    return fmt::format("{}[{}]", is_column ? arguments[0] : FormatList("", {arguments[0]}),
                       fmt::join(std::span(arguments).subspan(1), ":"));
  }
  if (name == kDomainCastFunctionName && call.arguments[1]->kind == kConstant)
    return fmt::format("({})::{}", arguments[0],
                       FormatValue(TypeId::kRegtype, call.arguments[1]->value));
  if (IsRoutineCall(call) || IsInlinedCall(call))
    return FormatList(call.arguments[0]->value.AsString(),
                      {arguments.begin() + 2, arguments.end()});
  if (const Expression* row = call.arguments.empty() ? nullptr : call.arguments[0].get();
      name == kRecordFieldFunction && IsRoutineCall(*row) && !row->arguments[1]->value.IsNull()) {
    const auto& names = row->arguments[1]->value.AsRecord().names;
    if (const auto index = static_cast<size_t>(call.arguments[1]->value.AsInteger());
        index < names.size())
      return fmt::format("({}).{}", arguments[0], QuoteIdentifier(names[index]));
  }
  // Only AddCollateClauses() makes such a call.
  if (name.starts_with("COLLATE ")) return fmt::format("({} {})", arguments[0], name);
  // PostgreSQL has these only as keywords.
  if (name == "greatest") return FormatList("GREATEST", arguments);
  if (name == "least") return FormatList("LEAST", arguments);
  // A keyword such as extract or current_user has a syntax of its own unless it is quoted.
  if (IsLetter(name[0]) || name[0] == '_') return FormatList(QuoteIdentifier(name), arguments);
  if (arguments.size() == 1) return fmt::format("({} {})", name, arguments[0]);
  return fmt::format("({} {} {})", arguments[0], name, arguments[1]);
}

std::string FormatCase(std::string text, const std::vector<std::string>& arguments) {
  for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
    text += fmt::format(" WHEN {} THEN {}", arguments[index], arguments[index + 1]);
  }
  return fmt::format("{} ELSE {} END", text, arguments.back());
}

std::string FormatRowComparison(std::string_view name, const std::vector<std::string>& arguments) {
  std::vector<std::string> rows[2];
  for (size_t index = 0; index < arguments.size(); ++index) {
    rows[index % 2].push_back(arguments[index]);
  }
  return fmt::format("(ROW({}) {} ROW({}))", fmt::join(rows[0], ", "), name,
                     fmt::join(rows[1], ", "));
}

// Whether `node` is `comparison` with a kLetValue on the left, apart from its implicit casts.
bool IsLetComparison(const Expression& node, Comparison comparison) {
  if (node.kind != kComparison || node.comparison != comparison) return false;
  const Expression* left = node.arguments[0].get();
  while (left->kind == kCast) left = left->arguments[0].get();
  return left->kind == kLetValue;
}

// Whether `cast` is the conversion that a comparison implies, which a written cast does not equal.
bool IsComparedDate(const Expression& cast) {
  const FunctionDefinition* function = cast.function.definition;
  return function != nullptr && (function->name == kDateAsTimestampFunctionName ||
                                 function->name == kDateAsTimestampTzFunctionName);
}

bool IsCondition(const Expression& case_node, size_t index) {
  return index % 2 == 0 && index + 1 < case_node.arguments.size();
}

// The body of `CASE x WHEN` or NULLIF.
bool IsSimpleCase(const Expression& body) {
  if (body.kind != kCase) return false;
  for (size_t index = 0; IsCondition(body, index); index += 2) {
    if (!IsLetComparison(*body.arguments[index], Comparison::kEqual)) return false;
  }
  return true;
}

// The body of [NOT] IN with a list that cannot be an array.
bool IsInList(const Expression& body) {
  if (body.kind != kOr && body.kind != kAnd) return false;
  return std::ranges::all_of(body.arguments, [&](const ExpressionPtr& test) {
    return IsLetComparison(*test, body.kind == kOr ? Comparison::kEqual : Comparison::kNotEqual);
  });
}

// The body of [NOT] BETWEEN.
bool IsRangeTest(const Expression& body) {
  using enum Comparison;
  if ((body.kind != kOr && body.kind != kAnd) || body.arguments.size() != 2) return false;
  return IsLetComparison(*body.arguments[0], body.kind == kOr ? kLess : kGreaterOrEqual) &&
         IsLetComparison(*body.arguments[1], body.kind == kOr ? kGreater : kLessOrEqual);
}

// The body of [NOT] BETWEEN SYMMETRIC.
bool IsSymmetricRangeTest(const Expression& body) {
  return (body.kind == kOr || body.kind == kAnd) && body.arguments.size() == 2 &&
         IsRangeTest(*body.arguments[0]) && IsRangeTest(*body.arguments[1]);
}

class Formatter {
 public:
  Formatter(absl::FunctionRef<std::string(uint32_t)> format_column, const SessionSettings& settings,
            absl::FunctionRef<bool(const Expression&)> needs_collate)
      : format_column_(format_column), settings_(settings), needs_collate_(needs_collate) {}

  std::string Format(const Expression& node) const {
    if (node.kind == kLet) return FormatLet(node);
    std::vector<std::string> arguments;
    arguments.reserve(node.arguments.size());
    for (const ExpressionPtr& argument : node.arguments) {
      arguments.push_back(Format(*argument));
      AddWork(arguments.back().size());
    }
    AddWork(kNodeCost);
    std::string text = FormatNode(node, arguments);
    if (needs_collate_(node)) text.insert(0, "(").append(" COLLATE \"C\")");
    return text;
  }

 private:
  // Prints the construct that was bound as `node`, with its operand once: a repeated operand would
  // be evaluated repeatedly, and nested ones would grow the text exponentially.
  [[gnu::noinline]] std::string FormatLet(const Expression& node) const {
    const std::string operand = Format(*node.arguments[0]);
    const Expression& body = *node.arguments[1];
    if (IsSimpleCase(body)) return FormatSimpleCase(operand, body);
    if (IsInList(body)) {
      std::vector<std::string> items;
      items.reserve(body.arguments.size());
      for (const ExpressionPtr& test : body.arguments) items.push_back(FormatRightOperand(*test));
      return fmt::format("({} {})", operand,
                         FormatList(body.kind == kOr ? "IN " : "NOT IN ", items));
    }
    const bool is_symmetric = IsSymmetricRangeTest(body);
    if (is_symmetric || IsRangeTest(body)) {
      const Expression& range = is_symmetric ? *body.arguments[0] : body;
      return fmt::format("({} {}BETWEEN {}{} AND {})", operand, range.kind == kOr ? "NOT " : "",
                         is_symmetric ? "SYMMETRIC " : "", FormatRightOperand(*range.arguments[0]),
                         FormatRightOperand(*range.arguments[1]));
    }
    // Only the planner produces another body, so this form appears in EXPLAIN alone.
    return fmt::format("(LET VALUE = {} IN {})", operand, Format(body));
  }

  std::string FormatSimpleCase(const std::string& operand, const Expression& body) const {
    if (body.arguments.back()->kind == kLetValue) {
      return FormatList("NULLIF", {operand, FormatRightOperand(*body.arguments[0])});
    }
    std::vector<std::string> arguments;
    arguments.reserve(body.arguments.size());
    for (size_t index = 0; index < body.arguments.size(); ++index) {
      const Expression& argument = *body.arguments[index];
      arguments.push_back(IsCondition(body, index) ? FormatRightOperand(argument)
                                                   : Format(argument));
    }
    return FormatCase("CASE " + operand, arguments);
  }

  std::string FormatRightOperand(const Expression& comparison) const {
    return Format(*comparison.arguments[1]);
  }

  [[gnu::noinline]] std::string FormatNode(const Expression& node,
                                           const std::vector<std::string>& arguments) const {
    const std::string name = node.function.definition != nullptr
                                 ? node.function.definition->name
                                 : std::string(GetOperatorName(node.comparison));
    switch (node.kind) {
      case kConstant:
        return FormatConstant(node.value, node.type, settings_);
      case kColumn:
        return format_column_(node.index);
      case kParameter:
        return fmt::format("${}", uint64_t{node.index} + 1);
      case kLetValue:
        return "VALUE";
      case kCast:
        if (IsComparedDate(node)) return arguments[0];
        return fmt::format("({})::{}", arguments[0], node.type.ToSql());
      case kRowComparison:
        return FormatRowComparison(name, arguments);
      case kIsDistinct:
        return fmt::format("({} IS DISTINCT FROM {})", arguments[0], arguments[1]);
      case kAnd:
      case kOr:
        return fmt::format("({})", fmt::join(arguments, node.kind == kAnd ? " AND " : " OR "));
      case kNot:
        return fmt::format("(NOT {})", arguments[0]);
      case kIsNull:
      case kIsNotNull:
        return fmt::format("({} IS {}NULL)", arguments[0], node.kind == kIsNull ? "" : "NOT ");
      case kCase:
        return FormatCase("CASE", arguments);
      case kCoalesce:
        return FormatList("COALESCE", arguments);
      case kAny:
      case kAll:
        return fmt::format("({} {} {} ({}))", arguments[0], name, node.kind == kAny ? "ANY" : "ALL",
                           arguments[1]);
      case kArray:
        return fmt::format("ARRAY[{}]{}", fmt::join(arguments, ", "),
                           arguments.empty() ? "::" + node.type.ToSql() : "");
      case kRow:
        return FormatList("ROW", arguments);
      case kCall:
        return FormatCall(node, arguments);
      default:
        return fmt::format("({} {} {})", arguments[0], name, arguments[1]);
    }
  }

  absl::FunctionRef<std::string(uint32_t)> format_column_;
  const SessionSettings& settings_;
  absl::FunctionRef<bool(const Expression&)> needs_collate_;
};

}  // namespace

std::string FormatExpression(const Expression& expression,
                             absl::FunctionRef<std::string(uint32_t index)> format_column,
                             const SessionSettings& settings,
                             absl::FunctionRef<bool(const Expression&)> needs_collate) {
  return Formatter(format_column, settings, needs_collate).Format(expression);
}

}  // namespace snapshard::sql
