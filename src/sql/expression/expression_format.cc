#include <fmt/ranges.h>

#include "sql/expression/expression.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

std::string FormatConstant(const Value& value, Type type) {
  if (value.IsNull()) return fmt::format("NULL::{}", type.ToSql());
  if (type.Is(TypeId::kBool)) return value.AsBool() ? "true" : "false";
  std::string text = FormatValue(type, value);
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
  // A keyword such as extract or current_user has a syntax of its own unless it is quoted.
  if (IsLetter(name[0]) || name[0] == '_') return FormatList(QuoteIdentifier(name), arguments);
  if (arguments.size() == 1) return fmt::format("({} {})", name, arguments[0]);
  return fmt::format("({} {} {})", arguments[0], name, arguments[1]);
}

std::string FormatCase(const std::vector<std::string>& arguments) {
  std::string text = "CASE";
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

class Formatter {
 public:
  explicit Formatter(absl::FunctionRef<std::string(uint32_t)> format_column)
      : format_column_(format_column) {}

  std::string Format(const Expression& node, const std::string& let_value) const {
    if (node.kind == kLetValue) return let_value;
    if (node.kind == kLet) {
      // Repeating a long operand would let nested nodes grow the text exponentially.
      const std::string value = Format(*node.arguments[0], let_value);
      return Format(*node.arguments[1], value.size() <= kMaxRepeatedSize ? value : "...");
    }
    std::vector<std::string> arguments;
    arguments.reserve(node.arguments.size());
    for (const ExpressionPtr& argument : node.arguments) {
      arguments.push_back(Format(*argument, let_value));
    }
    return FormatNode(node, arguments);
  }

 private:
  static constexpr size_t kMaxRepeatedSize = 1000;

  [[gnu::noinline]] std::string FormatNode(const Expression& node,
                                           const std::vector<std::string>& arguments) const {
    const std::string name = node.function.definition != nullptr
                                 ? node.function.definition->name
                                 : std::string(GetOperatorName(node.comparison));
    switch (node.kind) {
      case kConstant:
        return FormatConstant(node.value, node.type);
      case kColumn:
        return format_column_(node.index);
      case kParameter:
        return fmt::format("${}", uint64_t{node.index} + 1);
      case kCast:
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
        return FormatCase(arguments);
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
};

}  // namespace

std::string FormatExpression(const Expression& expression,
                             absl::FunctionRef<std::string(uint32_t index)> format_column) {
  return Formatter(format_column).Format(expression, "");
}

}  // namespace snapshard::sql
