// to_char of numbers, and to_number, in the C locale.

#include <absl/strings/ascii.h>

#include "sql/functions/function_set.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

enum class Symbol : uint8_t {
  kLiteral,
  kDigit,
  kPoint,
  kGroupSeparator,
  kCurrency,
  kAnchoredSign,  // S: adjacent to the digits.
  kBrackets,      // PR
  kMinus,         // MI
  kPlus,          // PL
  kSign,          // SG
  kFillMode,
  kUnsupported,
};

constexpr std::pair<const char*, Symbol> kSymbols[] = {
    {"9", Symbol::kDigit},        {"0", Symbol::kDigit},          {".", Symbol::kPoint},
    {"D", Symbol::kPoint},        {",", Symbol::kGroupSeparator}, {"G", Symbol::kGroupSeparator},
    {"L", Symbol::kCurrency},     {"SG", Symbol::kSign},          {"S", Symbol::kAnchoredSign},
    {"PR", Symbol::kBrackets},    {"MI", Symbol::kMinus},         {"PL", Symbol::kPlus},
    {"FM", Symbol::kFillMode},    {"EEEE", Symbol::kUnsupported}, {"RN", Symbol::kUnsupported},
    {"TH", Symbol::kUnsupported}, {"V", Symbol::kUnsupported},    {"B", Symbol::kUnsupported},
    {"C", Symbol::kUnsupported}};

struct NumberTemplate {
  struct Item {
    Symbol symbol;
    std::string_view text;
  };

  bool Has(Symbol symbol) const { return (symbol_mask >> static_cast<int>(symbol) & 1) != 0; }
  bool HasPositionedSign() const {
    return Has(Symbol::kMinus) || Has(Symbol::kPlus) || Has(Symbol::kSign);
  }

  std::vector<Item> items;
  uint32_t symbol_mask = 0;
  std::string integer_digits;  // '9' or '0' for each position.
  std::string fraction_digits;
  bool is_sign_trailing = false;
};

NumberTemplate::Item ConsumeItem(std::string_view& text, bool is_quoted) {
  NumberTemplate::Item item{Symbol::kLiteral, TakeCharacters(text, 1)};
  for (const auto& [name, symbol] : kSymbols) {
    if (is_quoted || absl::ascii_toupper(text[0]) != name[0]) continue;
    if (!text.starts_with(name) && !text.starts_with(absl::AsciiStrToLower(name))) continue;
    item = {symbol, name};
    break;
  }
  text.remove_prefix(item.text.size());
  return item;
}

// Whether `symbol` may follow the symbols of `format`.
bool CanFollow(const NumberTemplate& format, Symbol symbol) {
  const bool has_anchored_sign = format.Has(Symbol::kAnchoredSign);
  switch (symbol) {
    case Symbol::kDigit:
      return !format.Has(Symbol::kBrackets);
    case Symbol::kPoint:
      return !format.Has(Symbol::kPoint);
    case Symbol::kAnchoredSign:
      return !has_anchored_sign && !format.HasPositionedSign() && !format.Has(Symbol::kBrackets);
    case Symbol::kBrackets:
      return !has_anchored_sign && !format.HasPositionedSign();
    case Symbol::kMinus:
    case Symbol::kPlus:
    case Symbol::kSign:
      return !has_anchored_sign;
    default:
      return true;
  }
}

Result<NumberTemplate> ParseTemplate(std::string_view text) {
  NumberTemplate result;
  for (bool is_quoted = false; !text.empty();) {
    if (ConsumeByte(text, '"')) {
      is_quoted = !is_quoted;
      continue;
    }
    if (text.size() > 1 && (is_quoted || text[1] == '"')) ConsumeByte(text, '\\');
    const NumberTemplate::Item item = ConsumeItem(text, is_quoted);
    if (item.symbol == Symbol::kUnsupported) {
      return MakeError(sql_state::kFeatureNotSupported, "number format \"{}\" is not supported",
                       item.text);
    }
    if (!CanFollow(result, item.symbol)) {
      return MakeError(sql_state::kSyntaxError,
                       "number format \"{}\" conflicts with an earlier pattern", item.text);
    }
    if (item.symbol == Symbol::kDigit) {
      (result.Has(Symbol::kPoint) ? result.fraction_digits : result.integer_digits) += item.text;
      result.is_sign_trailing &= result.Has(Symbol::kPoint);
    }
    result.is_sign_trailing |= item.symbol == Symbol::kAnchoredSign;
    result.symbol_mask |= 1 << static_cast<int>(item.symbol);
    result.items.push_back(item);
  }
  return result;
}

// Fills the positions of a template, which are its digits and its point, from left to right.
class NumberFormatter {
 public:
  // `number` has as many fractional digits as `format`, or is a word such as NaN.
  NumberFormatter(const NumberTemplate& format, std::string_view number)
      : format_(format),
        is_negative_(ConsumeByte(number, '-')),
        space_(format.Has(Symbol::kFillMode) ? "" : " "),
        characters_(number) {
    const size_t integer_size = format.integer_digits.size();
    const size_t digit_count = std::min(number.find('.'), number.size());
    if (digit_count > integer_size) {
      characters_ =
          std::string(integer_size, '#') + '.' + std::string(format.fraction_digits.size(), '#');
    } else {
      padding_size_ = integer_size - digit_count;
      characters_.insert(0, padding_size_, '0');
    }
    const size_t first_zero = format.integer_digits.find('0');
    begin_ = std::min(padding_size_, first_zero);
    end_ = characters_.size();
    while (space_.empty() && end_ > integer_size + 1 && characters_[end_ - 1] == '0' &&
           format.fraction_digits[end_ - integer_size - 2] != '0') {
      --end_;
    }
    // A zero before the point is omitted if a fraction follows.
    if (number[0] == '0' && integer_size > 0 && first_zero == std::string::npos &&
        end_ > integer_size + 1) {
      begin_ = integer_size;
    }
  }

  std::string Format() {
    for (const auto& [symbol, text] : format_.items) {
      switch (symbol) {
        case Symbol::kDigit:
        case Symbol::kPoint:
          if (EndsOutput(text)) return std::move(output_);
          AppendPosition();
          break;
        case Symbol::kGroupSeparator:
          output_ += is_after_digit_ ? "," : space_;
          break;
        case Symbol::kCurrency:
          output_ += ' ';
          break;
        case Symbol::kMinus:
          output_ += is_negative_ ? "-" : space_;
          break;
        case Symbol::kPlus:
          output_ += is_negative_ ? space_ : "+";
          break;
        case Symbol::kSign:
          output_ += is_negative_ ? "-" : "+";
          break;
        case Symbol::kLiteral:
          output_ += text;
          break;
        default:
          break;
      }
    }
    return std::move(output_);
  }

 private:
  // The text that directly precedes or follows the digits.
  std::string_view GetSign(bool is_trailing) const {
    if (format_.Has(Symbol::kAnchoredSign)) {
      return is_trailing != format_.is_sign_trailing ? "" : is_negative_ ? "-" : "+";
    }
    if (!is_trailing && (format_.Has(Symbol::kMinus) || format_.Has(Symbol::kSign))) return "";
    if (format_.Has(Symbol::kBrackets)) {
      if (is_negative_) return is_trailing ? ">" : "<";
      return format_.HasPositionedSign() ? " " : space_;
    }
    if (is_trailing) return "";
    return is_negative_ ? "-" : space_;
  }

  // As in PostgreSQL, the output ends at the first position for which the number has no character,
  // unless FM would omit a zero there.
  bool EndsOutput(std::string_view pattern) const {
    if (position_ < characters_.size()) return false;
    return !space_.empty() || pattern == "0" || characters_.find('.') == std::string::npos;
  }

  void AppendPosition() {
    if (position_ == begin_) output_ += GetSign(/*is_trailing=*/false);
    const bool is_shown = position_ >= begin_ && position_ < end_;
    if (position_ < begin_) output_ += space_;
    if (is_shown) output_ += characters_[position_];
    is_after_digit_ = is_shown && characters_[position_] != '.';
    const size_t position_count = format_.integer_digits.size() + format_.fraction_digits.size() +
                                  (format_.Has(Symbol::kPoint) ? 1 : 0);
    ++position_;
    if (position_ == position_count && position_ <= characters_.size())
      output_ += GetSign(/*is_trailing=*/true);
  }

  const NumberTemplate& format_;
  bool is_negative_;
  std::string_view space_;
  std::string characters_;  // One for each position. Those in [begin_, end_) are shown.
  size_t padding_size_ = 0;
  bool is_after_digit_ = false;
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t position_ = 0;
  std::string output_;
};

Result<std::string> FormatNumber(const Numeric& number, std::string_view template_text) {
  ASSIGN_OR_RETURN(const NumberTemplate format, ParseTemplate(template_text));
  if (format.fraction_digits.size() > Numeric::kMaxScale) return MakeNumericOverflowError();
  ASSIGN_OR_RETURN(const Numeric rounded, number.Round(format.fraction_digits.size()));
  return NumberFormatter(format, rounded.ToString()).Format();
}

// Rounds the binary value, and limits the fraction to the significant digits of the type.
template <int kDigitCount>
Result<std::string> FormatFloat(double value, std::string_view template_text) {
  ASSIGN_OR_RETURN(NumberTemplate format, ParseTemplate(template_text));
  const auto print = [](double number, size_t scale) {
    return std::isfinite(number) ? fmt::format("{:.{}f}", number, scale)
                                 : Numeric::FromDouble(number, 1).ToString();
  };
  const int integer_size = static_cast<int>(print(std::abs(value), 0).size());
  const size_t max_scale = std::max(kDigitCount - integer_size, 0);
  if (max_scale > 0 && format.fraction_digits.find('0', max_scale) != std::string::npos) {
    format.fraction_digits[max_scale - 1] = '0';  // FM keeps the zeros before the omitted 0.
  }
  format.fraction_digits.resize(std::min(format.fraction_digits.size(), max_scale));
  return NumberFormatter(format, print(value, format.fraction_digits.size())).Format();
}

// Each position of the template consumes one character, which counts if it is a digit or a sign.
class NumberScanner {
 public:
  NumberScanner(const NumberTemplate& format, std::string_view text)
      : format_(format), rest_(text) {}

  Result<Value> Scan() {
    for (const NumberTemplate::Item& item : format_.items) {
      if (!rest_.empty()) ScanItem(item.symbol);
    }
    ASSIGN_OR_RETURN(Value value, ParseText(kNumeric, sign_ + digits_, {}));
    const Numeric number = value.AsNumeric();
    if (number.GetSign() == 0 || number.GetExponent() < std::ssize(format_.integer_digits))
      return value;
    return MakeError(sql_state::kNumericValueOutOfRange, "numeric field overflow");
  }

 private:
  void ScanItem(Symbol symbol) {
    if (symbol == Symbol::kDigit || symbol == Symbol::kPoint) {
      ScanPosition(symbol);
    } else if (symbol == Symbol::kLiteral) {
      ConsumeCharacter(rest_);
    } else if (symbol == Symbol::kGroupSeparator) {
      if (!format_.Has(Symbol::kFillMode)) ConsumeByte(rest_, ',');
    } else if (symbol == Symbol::kCurrency) {
      SkipText();
    } else if (symbol == Symbol::kMinus || symbol == Symbol::kPlus || symbol == Symbol::kSign) {
      if (!ScanSign(symbol == Symbol::kMinus ? "-" : symbol == Symbol::kPlus ? "+" : "+-"))
        SkipText();
    }
  }

  // Skips a character that cannot be a part of a number.
  void SkipText() {
    if (rest_.substr(0, 1).find_first_of("0123456789.,+-") != 0) ConsumeCharacter(rest_);
  }

  // Consumes one of `signs`, if it follows.
  bool ScanSign(std::string_view signs) {
    if (rest_.substr(0, 1).find_first_of(signs) != 0) return false;
    sign_ = ConsumeCharacter(rest_) == '+' ? "+" : "-";
    return true;
  }

  void ScanPosition(Symbol symbol) {
    ConsumeByte(rest_, ' ');
    if (sign_.empty() && digit_count_ == 0 && symbol == Symbol::kDigit)
      ScanSign(format_.Has(Symbol::kBrackets) ? "+-<" : "+-");
    if (rest_.empty()) return;
    const bool is_digit = IsDigit(rest_[0]);
    if (!is_digit && (rest_[0] != '.' || scale_ || !format_.Has(Symbol::kPoint))) {
      const bool expects_sign = sign_.empty() && digit_count_ > 0 && format_.HasPositionedSign();
      if (!expects_sign || !ScanSign("+-")) ConsumeCharacter(rest_);
      return;
    }
    const auto character = static_cast<char>(ConsumeCharacter(rest_));
    if (is_digit && scale_ == format_.fraction_digits.size()) return;
    digits_ += character;
    digit_count_ += is_digit ? 1 : 0;
    if (scale_ || !is_digit) scale_ = is_digit ? *scale_ + 1 : 0;
    if (sign_.empty() && digit_count_ > 0 && format_.Has(Symbol::kAnchoredSign)) ScanSign("+-");
  }

  const NumberTemplate& format_;
  std::string_view rest_;
  std::string sign_;
  std::string digits_;  // With the point.
  size_t digit_count_ = 0;
  std::optional<size_t> scale_;  // Set once the point has been read.
};

Result<Value> ScanNumber(std::string_view text, std::string_view template_text) {
  if (template_text.empty()) return Value();
  ASSIGN_OR_RETURN(const NumberTemplate format, ParseTemplate(template_text));
  return NumberScanner(format, text).Scan();
}

std::string FormatByteCount(int64_t count) {
  static constexpr std::string_view kUnits[] = {"bytes", "kB", "MB", "GB", "TB", "PB"};
  if (count > -10240 && count < 10240) return fmt::format("{} bytes", count);
  // `halves` keeps one more bit than the unit, for rounding.
  int64_t halves = count / 512;
  size_t unit = 1;
  for (; std::abs(halves) >= 20479 && unit + 1 < std::size(kUnits); ++unit) halves /= 1024;
  return fmt::format("{} {}", (halves + (halves < 0 ? -1 : 1)) / 2, kUnits[unit]);
}

}  // namespace

void AddNumberFormatting(FunctionSet& set) {
  set.Add<FormatByteCount>("pg_size_pretty", {kInt8}, kText);
  set.Add("pg_size_pretty", {kNumeric}, kText, [](const Numeric& count) -> Result<std::string> {
    if (count.GetAbsolute().Compare(Numeric(10240)) < 0) return count.ToString() + " bytes";
    ASSIGN_OR_RETURN(const Numeric integer, count.Round(0, Rounding::kTowardZero));
    if (const auto value = integer.ToInteger()) return FormatByteCount(*value);
    return MakeError(sql_state::kFeatureNotSupported,
                     "pg_size_pretty beyond the range of bigint is not supported");
  });
  set.Add<FormatNumber>("to_char", {kNumeric, kText}, kText);
  set.Add<FormatFloat<6>>("to_char", {kFloat4, kText}, kText);
  set.Add<FormatFloat<15>>("to_char", {kFloat8, kText}, kText);
  for (const TypeId type : {kInt4, kInt8}) {
    set.Add("to_char", {type, kText}, kText, [](int64_t value, std::string_view template_text) {
      return FormatNumber(Numeric(value), template_text);
    });
  }
  set.Add<ScanNumber>("to_number", {kText, kText}, kNumeric);
}

}  // namespace snapshard::sql
