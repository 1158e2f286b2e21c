#include "sql/types/numeric.h"

#include <absl/strings/match.h>

#include <charconv>
#include <cmath>

#include "common/computation.h"
#include "common/query_memory.h"
#include "sql/types/big_integer.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

constexpr int kMinQuotientDigits = 16;

Int128 GetAbsoluteValue(Int128 value) { return value < 0 ? -value : value; }

// The most significant base-10000 digit.
int GetLeadingDigitGroup(const Numeric& number) {
  std::string digits = number.GetDigits();
  digits.resize((number.GetExponent() & 3) + 1, '0');
  int group = 0;
  for (const char digit : digits) group = group * 10 + (digit - '0');
  return group;
}

// Gives a quotient at least 16 significant digits, and no fewer decimals than either operand.
int SelectQuotientScale(const Numeric& dividend, const Numeric& divisor) {
  int weight = dividend.GetWeight() - divisor.GetWeight();
  if (GetLeadingDigitGroup(dividend) <= GetLeadingDigitGroup(divisor)) --weight;
  return std::min(
      std::max({kMinQuotientDigits - weight * 4, dividend.GetScale(), divisor.GetScale()}),
      Numeric::kMaxResultScale);
}

// Orders -infinity, finite numbers, infinity and NaN.
int GetClassRank(const Numeric& number) {
  if (number.IsFinite()) return 0;
  return number.IsNaN() ? 2 : number.GetSign();
}

std::optional<Numeric> ParseSpecial(std::string_view text) {
  if (absl::EqualsIgnoreCase({text.data(), text.size()}, "nan")) return Numeric::MakeNaN();
  const int sign = ConsumeSign(text) ? -1 : 1;
  for (const char* name : {"infinity", "inf"}) {
    if (absl::EqualsIgnoreCase({text.data(), text.size()}, name)) {
      return Numeric::MakeInfinity(sign);
    }
  }
  return std::nullopt;
}

}  // namespace

Error MakeDivisionByZeroError() {
  return MakeError(sql_state::kDivisionByZero, "division by zero");
}

Error MakeNumericOverflowError() {
  return MakeError(sql_state::kNumericValueOutOfRange, "value overflows numeric format");
}

ArbitraryInteger GetBigPowerOfTen(int64_t exponent) {
  if (exponent <= Numeric::kMaxSmallDigits) return GetPowerOfTen(exponent);
  return pow(ArbitraryInteger(10), static_cast<unsigned>(exponent));
}

ArbitraryInteger ScaleCoefficient(const Numeric& number, int64_t scale) {
  const int64_t shift = scale - number.GetScale();
  return shift >= 0 ? number.GetCoefficient().value * GetBigPowerOfTen(shift)
                    : number.GetCoefficient().value / GetBigPowerOfTen(-shift);
}

Value Value::FromNumeric(Numeric value) { return std::move(value.value_); }

Numeric Value::AsNumeric() const { return Numeric(*this); }

void Numeric::DestroyShared(void* coefficient) {
  static_cast<BigInteger*>(coefficient)->~BigInteger();
}

Result<Numeric> Numeric::FromBig(BigInteger coefficient, int64_t scale) {
  if (scale < 0 && coefficient.value != 0) {
    if (scale < -kMaxIntegerDigits) return MakeNumericOverflowError();
    coefficient.value *= GetBigPowerOfTen(-scale);
  }
  scale = std::max<int64_t>(scale, 0);
  if (scale > kMaxScale) return MakeNumericOverflowError();
  const ArbitraryInteger magnitude = abs(coefficient.value);
  if (magnitude < kSmallLimit) return Numeric(coefficient.value.convert_to<Int128>(), scale);
  // A decimal digit takes more than 3 bits, so most values skip the exact comparison.
  if (msb(magnitude) > 3 * kMaxIntegerDigits &&
      magnitude >= GetBigPowerOfTen(kMaxIntegerDigits + scale)) {
    return MakeNumericOverflowError();
  }
  Numeric number(0, scale);
  const size_t memory_size = sizeof(BigInteger) + msb(magnitude) / 8;
  new (number.value_.AllocateShared(sizeof(BigInteger))) BigInteger(std::move(coefficient));
  number.value_.GetHeader()->size = memory_size;
  ChargeQueryMemory(static_cast<int64_t>(memory_size - sizeof(BigInteger)));
  AddWork(memory_size);
  return number;
}

Result<Numeric> Numeric::FromDigits(bool is_negative, std::string_view digits, int64_t scale) {
  ConsumeWhile(digits, [](char digit) { return digit == '0'; });
  if (digits.size() <= kMaxSmallDigits && scale >= 0 && scale <= kMaxScale) {
    Int128 coefficient = 0;
    for (const char digit : digits) coefficient = coefficient * 10 + (digit - '0');
    return Numeric(is_negative ? -coefficient : coefficient, scale);
  }
  if (digits.size() > kMaxIntegerDigits + kMaxScale) return MakeNumericOverflowError();
  // Without leading zeros, the digits are read as decimal.
  const ArbitraryInteger magnitude(digits.empty() ? "0" : std::string(digits));
  return FromBig({is_negative ? -magnitude : magnitude}, scale);
}

Result<Numeric> Numeric::Parse(std::string_view text) {
  std::string_view rest = TrimWhitespace(text);
  const bool is_negative = ConsumeSign(rest);
  std::string digits(ConsumeWhile(rest, IsDigit));
  const std::string_view fraction = ConsumeByte(rest, '.') ? ConsumeWhile(rest, IsDigit) : "";
  digits += fraction;
  if (digits.empty()) {
    if (auto special = ParseSpecial(TrimWhitespace(text))) return *std::move(special);
    return MakeSyntaxError("numeric", text);
  }
  int64_t scale = std::ssize(fraction);
  if (ConsumeByte(rest, 'e') || ConsumeByte(rest, 'E')) {
    const bool is_exponent_negative = ConsumeSign(rest);
    const std::string_view exponent_digits = ConsumeWhile(rest, IsDigit);
    if (exponent_digits.empty()) return MakeSyntaxError("numeric", text);
    int32_t exponent = 0;
    if (std::from_chars(exponent_digits.begin(), exponent_digits.end(), exponent).ec !=
        std::errc()) {
      return MakeNumericOverflowError();
    }
    scale += is_exponent_negative ? exponent : -exponent;
  }
  if (!rest.empty()) return MakeSyntaxError("numeric", text);
  return FromDigits(is_negative, digits, scale);
}

Numeric Numeric::FromDouble(double value, int significant_digit_count) {
  if (std::isnan(value)) return MakeNaN();
  return *Parse(fmt::format("{:.{}g}", value, significant_digit_count));
}

int Numeric::GetSign() const {
  if (value_.IsShared()) return value_.GetShared<BigInteger>().value.sign();
  return (GetSmallCoefficient() > 0) - (GetSmallCoefficient() < 0);
}

BigInteger Numeric::GetCoefficient() const {
  return value_.IsShared() ? value_.GetShared<BigInteger>() : BigInteger{GetSmallCoefficient()};
}

std::string Numeric::GetDigits() const {
  if (value_.IsShared()) {
    AddWork(value_.GetMemorySize());
    return abs(GetCoefficient().value).str();
  }
  const Int128 magnitude = GetAbsoluteValue(GetSmallCoefficient());
  if (magnitude <= UINT64_MAX) return fmt::format_int(static_cast<uint64_t>(magnitude)).str();
  return fmt::format("{}", magnitude);
}

int Numeric::GetExponent() const {
  if (value_.IsShared()) return static_cast<int>(GetDigits().size()) - 1 - GetScale();
  const Int128 magnitude = GetAbsoluteValue(GetSmallCoefficient());
  if (magnitude == 0) return 0;
  int digit_count = 1;
  while (magnitude >= GetPowerOfTen(digit_count)) ++digit_count;
  return digit_count - 1 - GetScale();
}

std::optional<int64_t> Numeric::ToInteger() const {
  const Result<Numeric> rounded = Round(0);
  if (!rounded.IsOk() || !rounded->IsSmall()) return std::nullopt;
  const Int128 value = rounded->GetSmallCoefficient();
  if (value < INT64_MIN || value > INT64_MAX) return std::nullopt;
  return static_cast<int64_t>(value);
}

double Numeric::ToDouble() const {
  // The quotient of two exactly represented numbers is correctly rounded.
  if (IsSmall() && GetScale() <= 18 && GetAbsoluteValue(GetSmallCoefficient()) < Int128{1} << 53) {
    return static_cast<double>(static_cast<int64_t>(GetSmallCoefficient())) /
           static_cast<double>(static_cast<int64_t>(GetPowerOfTen(GetScale())));
  }
  return std::strtod(ToString().c_str(), nullptr);
}

void Numeric::AppendText(std::string& output) const {
  if (GetSign() < 0) output.push_back('-');
  if (!IsFinite()) {
    output += IsNaN() ? "NaN" : "Infinity";
    return;
  }
  const std::string digits = GetDigits();
  const size_t scale = GetScale();
  if (digits.size() <= scale) {
    output.append("0.").append(scale - digits.size(), '0').append(digits);
    return;
  }
  output.append(digits, 0, digits.size() - scale);
  if (scale > 0) output.append(1, '.').append(digits, digits.size() - scale);
}

std::string Numeric::ToString() const {
  std::string text;
  AppendText(text);
  return text;
}

std::optional<Int128> Numeric::ScaleSmallCoefficient(int scale) const {
  const int shift = scale - GetScale();
  if (!IsSmall() || shift > kMaxSmallDigits) return std::nullopt;
  if (shift == 0) return GetSmallCoefficient();
  if (GetAbsoluteValue(GetSmallCoefficient()) >= GetPowerOfTen(kMaxSmallDigits - shift)) {
    return std::nullopt;
  }
  return GetSmallCoefficient() * GetPowerOfTen(shift);
}

int Numeric::Compare(const Numeric& other) const {
  const int scale = std::max(GetScale(), other.GetScale());
  const auto left = ScaleSmallCoefficient(scale);
  const auto right = other.ScaleSmallCoefficient(scale);
  if (left && right) return (*left > *right) - (*left < *right);
  if (!IsFinite() || !other.IsFinite()) return GetClassRank(*this) - GetClassRank(other);
  return ScaleCoefficient(*this, scale).compare(ScaleCoefficient(other, scale));
}

Numeric Numeric::Negate() const {
  if (IsSmall()) return Numeric(-GetSmallCoefficient(), GetScale());
  if (IsFinite()) return *FromBig({-GetCoefficient().value}, GetScale());
  return IsNaN() ? *this : MakeInfinity(-GetSign());
}

Numeric Numeric::TrimScale() const {
  if (GetScale() == 0) return *this;
  if (IsSmall()) {
    Int128 coefficient = GetSmallCoefficient();
    int scale = coefficient == 0 ? 0 : GetScale();
    for (; scale > 0 && coefficient % 10 == 0; --scale) coefficient /= 10;
    return Numeric(coefficient, scale);
  }
  const std::string digits = GetDigits();
  const int zero_count = static_cast<int>(digits.size() - 1 - digits.find_last_not_of('0'));
  return *Round(std::max(0, GetScale() - zero_count));
}

Result<Numeric> Numeric::Round(int64_t scale, Rounding rounding) const {
  if (!IsFinite() || scale == GetScale()) return *this;
  scale = std::clamp<int64_t>(scale, -kMaxIntegerDigits - 1, kMaxScale);
  const int64_t removed_count = GetScale() - scale;
  if (removed_count <= 0) {
    if (const auto coefficient = ScaleSmallCoefficient(scale)) return Numeric(*coefficient, scale);
    return FromBig({ScaleCoefficient(*this, scale)}, scale);
  }
  if (IsSmall() && scale >= 0 && removed_count <= kMaxSmallDigits) {
    return Numeric(DivideRounding(GetSmallCoefficient(), GetPowerOfTen(removed_count), rounding),
                   scale);
  }
  return FromBig(
      {DivideRounding(GetCoefficient().value, GetBigPowerOfTen(removed_count), rounding)}, scale);
}

Result<Numeric> Numeric::Add(const Numeric& other) const {
  const int scale = std::max(GetScale(), other.GetScale());
  const auto left = ScaleSmallCoefficient(scale);
  const auto right = other.ScaleSmallCoefficient(scale);
  if (left && right && IsSmallCoefficient(*left + *right)) return Numeric(*left + *right, scale);
  if (IsFinite() && other.IsFinite()) {
    return FromBig({ScaleCoefficient(*this, scale) + ScaleCoefficient(other, scale)}, scale);
  }
  if (IsFinite() || other.IsFinite()) return IsFinite() ? other : *this;
  return GetSign() == other.GetSign() ? *this : MakeNaN();
}

Result<Numeric> Numeric::Multiply(const Numeric& other) const {
  if (!IsFinite() || !other.IsFinite()) {
    const int sign = GetSign() * other.GetSign();
    return sign == 0 ? MakeNaN() : MakeInfinity(sign);
  }
  const int scale = GetScale() + other.GetScale();
  const auto is_narrow = [](const Numeric& factor) {
    return factor.IsSmall() && GetAbsoluteValue(factor.GetSmallCoefficient()) <= INT64_MAX;
  };
  if (is_narrow(*this) && is_narrow(other) && scale <= kMaxScale) {
    const Int128 product = GetSmallCoefficient() * other.GetSmallCoefficient();
    if (IsSmallCoefficient(product)) return Numeric(product, scale);
  }
  const ArbitraryInteger product = GetCoefficient().value * other.GetCoefficient().value;
  if (scale <= kMaxScale) return FromBig({product}, scale);
  return FromBig(
      {DivideRounding(product, GetBigPowerOfTen(scale - kMaxScale), Rounding::kHalfAwayFromZero)},
      kMaxScale);
}

Result<Numeric> Numeric::Divide(const Numeric& divisor) const {
  const int scale = IsFinite() && divisor.IsFinite() ? SelectQuotientScale(*this, divisor) : 0;
  return DivideToScale(divisor, scale, Rounding::kHalfAwayFromZero);
}

Result<Numeric> Numeric::DivideToScale(const Numeric& divisor, int scale, Rounding rounding) const {
  if (IsNaN() || divisor.IsNaN()) return MakeNaN();
  if (divisor.GetSign() == 0) return MakeDivisionByZeroError();
  if (!divisor.IsFinite()) return IsFinite() ? Numeric() : MakeNaN();
  if (!IsFinite()) return MakeInfinity(GetSign() * divisor.GetSign());
  // With these scales both operands are integers, and so is the quotient's coefficient.
  const int divisor_scale = std::max(divisor.GetScale(), GetScale() - scale);
  const auto left = ScaleSmallCoefficient(divisor_scale + scale);
  const auto right = divisor.ScaleSmallCoefficient(divisor_scale);
  if (left && right) return Numeric(DivideRounding(*left, *right, rounding), scale);
  return FromBig({DivideRounding(ScaleCoefficient(*this, divisor_scale + scale),
                                 ScaleCoefficient(divisor, divisor_scale), rounding)},
                 scale);
}

Result<Numeric> Numeric::GetRemainder(const Numeric& divisor) const {
  if (IsNaN() || divisor.IsNaN()) return MakeNaN();
  if (divisor.GetSign() == 0) return MakeDivisionByZeroError();
  if (!IsFinite()) return MakeNaN();
  if (!divisor.IsFinite()) return *this;
  const int scale = std::max(GetScale(), divisor.GetScale());
  const auto left = ScaleSmallCoefficient(scale);
  const auto right = divisor.ScaleSmallCoefficient(scale);
  if (left && right) return Numeric(*left % *right, scale);
  return FromBig({ScaleCoefficient(*this, scale) % ScaleCoefficient(divisor, scale)}, scale);
}

}  // namespace snapshard::sql
