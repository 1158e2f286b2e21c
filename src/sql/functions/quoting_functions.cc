// quote_ident, quote_literal, quote_nullable and format.

#include <algorithm>
#include <charconv>

#include "sql/functions/casts.h"
#include "sql/functions/function_set.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

// Expands %[position$][-][width]type, where width is a number or *[position$].
class StringFormatter {
 public:
  explicit StringFormatter(const FunctionCall& call) : call_(call), rest_(call[0].AsString()) {}

  Result<std::string> Format() {
    while (true) {
      output_ += ConsumeWhile(rest_, [](char byte) { return byte != '%'; });
      if (!ConsumeByte(rest_, '%')) return std::move(output_);
      if (ConsumeByte(rest_, '%')) {
        output_.push_back('%');
      } else {
        RETURN_IF_ERROR(AppendSpecifier());
      }
    }
  }

 private:
  static Error MakeFormatError(std::string_view message) {
    return MakeError(sql_state::kInvalidParameterValue, "{}", message);
  }

  // Saturates, and returns 0 if there are no digits.
  int64_t ConsumeNumber() {
    const std::string_view digits = ConsumeWhile(rest_, IsDigit);
    int32_t number = digits.empty() ? 0 : INT32_MAX;
    std::from_chars(digits.begin(), digits.end(), number);
    return number;
  }

  std::optional<size_t> ConsumePosition() {
    const std::string_view start = rest_;
    const int64_t position = ConsumeNumber();
    if (ConsumeByte(rest_, '$')) return position;
    rest_ = start;
    return std::nullopt;
  }

  Result<std::optional<std::string>> TakeArgument(std::optional<size_t> position) {
    last_index_ = position.value_or(last_index_ + 1);
    if (last_index_ == 0 || last_index_ >= call_.arguments.size()) {
      return MakeFormatError("too few arguments for format()");
    }
    if (call_[last_index_].IsNull()) return std::nullopt;
    return FormatValue(call_.argument_types[last_index_], call_[last_index_], call_.GetSettings());
  }

  Result<int64_t> ConsumeWidth() {
    if (!ConsumeByte(rest_, '*')) return ConsumeNumber();
    ASSIGN_OR_RETURN(const auto text, TakeArgument(ConsumePosition()));
    ASSIGN_OR_RETURN(const Value width, ParseText(kInt4, text.value_or("0"), {}));
    return width.AsInteger();
  }

  Status AppendSpecifier() {
    const std::optional<size_t> position = ConsumePosition();
    const bool has_minus = !ConsumeWhile(rest_, [](char byte) { return byte == '-'; }).empty();
    ASSIGN_OR_RETURN(const int64_t width, ConsumeWidth());
    const char type = rest_.empty() ? '\0' : rest_[0];
    if (type != 's' && type != 'I' && type != 'L') {
      return MakeFormatError("unrecognized format() type specifier");
    }
    rest_.remove_prefix(1);
    ASSIGN_OR_RETURN(const auto argument, TakeArgument(position));
    if (type == 'I' && !argument) {
      return MakeError(sql_state::kNullValueNotAllowed,
                       "null values cannot be formatted as an SQL identifier");
    }
    std::string text = argument.value_or("");
    if (type == 'I') text = QuoteIdentifier(text);
    if (type == 'L') text = argument ? QuoteLiteral(text) : "NULL";
    const size_t padding_size = std::max<int64_t>(std::abs(width) - CountCharacters(text), 0);
    if (output_.size() + padding_size > Value::kMaxStringSize) return MakeStringSizeError();
    output_ += text.insert(has_minus || width < 0 ? text.size() : 0, padding_size, ' ');
    return {};
  }

  const FunctionCall& call_;
  std::string_view rest_;
  size_t last_index_ = 0;
  std::string output_;
};

Result<Value> FormatString(const FunctionCall& call) {
  return call[0].IsNull() ? Value() : ToValue(StringFormatter(call).Format());
}

std::string QuoteValue(const FunctionCall& call) {
  if (call[0].IsNull()) return "NULL";
  return QuoteLiteral(ConvertToText(call.argument_types[0], call[0], call.GetSettings()));
}

}  // namespace

std::string QuoteLiteral(std::string_view text) {
  std::string quoted = QuoteText(text, '\'');
  if (text.find('\\') == std::string_view::npos) return quoted;
  std::string escaped = "E";
  for (const char byte : quoted) escaped.append(byte == '\\' ? 2 : 1, byte);
  return escaped;
}

void AddQuotingFunctions(FunctionSet& set) {
  set.Add<QuoteIdentifier>("quote_ident", {kText}, kText);
  set.Add<QuoteValue>("quote_literal", {kAny}, kText).MarkStable();
  set.Add<QuoteValue>("quote_nullable", {kAny}, kText).MarkStable().AcceptNulls();
  set.Add<FormatString>("format", {kText}, kText);
  set.Add<FormatString>("format", {kText, kAny}, kText).MarkVariadic().AcceptNulls().MarkStable();
}

}  // namespace snapshard::sql
