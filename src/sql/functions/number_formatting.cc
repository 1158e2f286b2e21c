// to_char of numbers, and to_number, in the C locale.

#include <absl/strings/match.h>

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

  std::vector<Item> items;
  uint32_t symbol_mask = 0;
  std::string integer_digits;  // '9' or '0' for each position.
  std::string fraction_digits;
  bool is_sign_trailing = false;
};

NumberTemplate::Item ConsumeItem(std::string_view& text, bool is_quoted) {
  NumberTemplate::Item item{Symbol::kLiteral, TakeCharacters(text, 1)};
  for (const auto& [name, symbol] : kSymbols) {
    if (is_quoted || !absl::StartsWithIgnoreCase({text.data(), text.size()}, name)) continue;
    item = {symbol, name};
    break;
  }
  text.remove_prefix(item.text.size());
  return item;
}

Result<NumberTemplate> ParseTemplate(std::string_view text) {
  NumberTemplate result;
  for (bool is_quoted = false; !text.empty();) {
    if (ConsumeByte(text, '"')) {
      is_quoted = !is_quoted;
      continue;
    }
    const NumberTemplate::Item item = ConsumeItem(text, is_quoted);
    if (item.symbol == Symbol::kUnsupported) {
      return MakeError(sql_state::kFeatureNotSupported, "number format \"{}\" is not supported",
                       item.text);
    }
    if ((item.symbol == Symbol::kPoint || item.symbol == Symbol::kAnchoredSign) &&
        result.Has(item.symbol)) {
      return MakeError(sql_state::kSyntaxError, "cannot use \"{}\" twice", item.text);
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
  NumberFormatter(const NumberTemplate& format, const Numeric& rounded)
      : format_(format),
        is_negative_(rounded.GetSign() < 0),
        space_(format.Has(Symbol::kFillMode) ? "" : " ") {
    const size_t integer_size = format.integer_digits.size();
    std::string text = rounded.GetAbsolute().ToString();
    if (format.Has(Symbol::kPoint) && format.fraction_digits.empty()) text.push_back('.');
    const size_t digit_count = std::min(text.find('.'), text.size());
    const size_t first_zero = format.integer_digits.find('0');
    if (digit_count > integer_size || !rounded.IsFinite()) {
      characters_ = std::string(integer_size, '#') + (format.Has(Symbol::kPoint) ? "." : "") +
                    std::string(format.fraction_digits.size(), '#');
    } else {
      characters_ = std::string(integer_size - digit_count, '0') + text;
      begin_ = std::min(integer_size - digit_count, first_zero);
    }
    end_ = characters_.size();
    while (space_.empty() && end_ > integer_size + 1 && characters_[end_ - 1] == '0' &&
           format.fraction_digits[end_ - integer_size - 2] != '0') {
      --end_;
    }
    // A zero before the point is omitted if a fraction follows.
    if (text[0] == '0' && integer_size > 0 && first_zero == std::string::npos &&
        end_ > integer_size + 1) {
      begin_ = integer_size;
    }
  }

  std::string Format() {
    for (const auto& [symbol, text] : format_.items) {
      switch (symbol) {
        case Symbol::kDigit:
        case Symbol::kPoint:
          AppendPosition();
          break;
        case Symbol::kGroupSeparator:
          output_ += position_ > begin_ ? "," : space_;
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
    if (format_.Has(Symbol::kBrackets)) return !is_negative_ ? space_ : is_trailing ? ">" : "<";
    if (is_trailing || format_.Has(Symbol::kMinus) || format_.Has(Symbol::kSign)) return "";
    return is_negative_ ? "-" : space_;
  }

  void AppendPosition() {
    if (position_ == begin_) output_ += GetSign(/*is_trailing=*/false);
    if (position_ < begin_) {
      output_ += space_;
    } else if (position_ < end_) {
      output_ += characters_[position_];
    }
    if (++position_ == end_) output_ += GetSign(/*is_trailing=*/true);
  }

  const NumberTemplate& format_;
  bool is_negative_;
  std::string_view space_;
  std::string characters_;  // One for each position. Those in [begin_, end_) are shown.
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t position_ = 0;
  std::string output_;
};

Result<std::string> FormatNumber(const Numeric& number, std::string_view template_text) {
  ASSIGN_OR_RETURN(const NumberTemplate format, ParseTemplate(template_text));
  if (format.fraction_digits.size() > Numeric::kMaxScale) return MakeNumericOverflowError();
  ASSIGN_OR_RETURN(const Numeric rounded, number.Round(format.fraction_digits.size()));
  return NumberFormatter(format, rounded).Format();
}

// Rounds the binary value, and limits the fraction to the significant digits of the type.
template <int kDigitCount>
Result<std::string> FormatFloat(double value, std::string_view template_text) {
  ASSIGN_OR_RETURN(NumberTemplate format, ParseTemplate(template_text));
  const int integer_size = static_cast<int>(fmt::format("{:.0f}", std::abs(value)).size());
  const size_t max_scale = std::max(kDigitCount - integer_size, 0);
  format.fraction_digits.resize(std::min(format.fraction_digits.size(), max_scale));
  ASSIGN_OR_RETURN(const Numeric rounded,
                   Numeric::Parse(fmt::format("{:.{}f}", value, format.fraction_digits.size())));
  return NumberFormatter(format, rounded).Format();
}

// Each position of the template consumes one character, which counts if it is a digit or a sign.
Result<Value> ScanNumber(std::string_view text, std::string_view template_text) {
  if (template_text.empty()) return Value();
  ASSIGN_OR_RETURN(const NumberTemplate format, ParseTemplate(template_text));
  std::string digits;
  const bool is_negative =
      text.find_first_of(format.Has(Symbol::kBrackets) ? "-<" : "-") != std::string_view::npos;
  for (const auto& [symbol, item_text] : format.items) {
    if (symbol == Symbol::kDigit || symbol == Symbol::kPoint) {
      ConsumeByte(text, ' ');
      if (digits.empty() && !ConsumeByte(text, '<')) ConsumeSign(text);
      if (text.empty()) break;
      const size_t point = digits.find('.');
      const bool has_room =
          point == std::string::npos || digits.size() - point <= format.fraction_digits.size();
      if (IsDigit(text[0])
              ? has_room
              : text[0] == '.' && point == std::string::npos && format.Has(Symbol::kPoint)) {
        digits.push_back(text[0]);
      }
      ConsumeCharacter(text);
    } else if (symbol == Symbol::kGroupSeparator) {
      ConsumeByte(text, ',');
    } else if ((symbol == Symbol::kLiteral || symbol == Symbol::kCurrency) && !text.empty() &&
               std::string_view("0123456789.,+-").find(text[0]) == std::string_view::npos) {
      ConsumeCharacter(text);
    }
  }
  return ParseText(kNumeric, (is_negative ? "-" : "") + digits, {});
}

}  // namespace

void AddNumberFormatting(FunctionSet& set) {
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
