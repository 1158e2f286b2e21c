#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace snapshard::sql {

// Requires: 0 <= exponent <= 38.
inline Int128 GetPowerOfTen(int exponent) {
  static constexpr auto kPowers = [] {
    std::array<Int128, 39> powers{1};
    for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
    return powers;
  }();
  return kPowers[exponent];
}

struct BigInteger;

enum class Rounding : uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

// An exact decimal number, coefficient * 10^-scale, or NaN or an infinity. The scale is the number
// of fractional digits that are displayed, and each operation derives it as PostgreSQL does.
// Operations fail with 22003 past the limits below.
class Numeric {
 public:
  static constexpr int kMaxIntegerDigits = 131072;
  static constexpr int kMaxScale = 16383;
  // The limit on the scale that an inexact operation chooses.
  static constexpr int kMaxResultScale = 1000;
  // A coefficient of at most this many digits is always small: an Int128, with no allocation.
  static constexpr int kMaxSmallDigits = 37;

  Numeric() : Numeric(0) {}
  // Requires: `coefficient` is small, and 0 <= scale <= kMaxScale.
  explicit Numeric(Int128 coefficient, int scale = 0)
      : value_(ValueKind::kNumeric, coefficient, scale) {}

  static Numeric MakeNaN() { return Numeric(0, kNaNFlag); }
  static Numeric MakeInfinity(int sign) { return Numeric(sign, kInfinityFlag); }
  // `scale` may be negative.
  static Result<Numeric> FromBig(BigInteger coefficient, int64_t scale);
  static Result<Numeric> FromDigits(bool is_negative, std::string_view digits, int64_t scale);
  static Result<Numeric> Parse(std::string_view text);
  static Numeric FromDouble(double value, int significant_digit_count);

  bool IsNaN() const { return (value_.data_[2] & kNaNFlag) != 0; }
  bool IsFinite() const { return (value_.data_[2] & (kNaNFlag | kInfinityFlag)) == 0; }
  // Whether it is finite and has a small coefficient.
  bool IsSmall() const { return IsSmall(value_); }
  int GetScale() const { return GetScale(value_); }
  Int128 GetSmallCoefficient() const { return GetSmallCoefficient(value_); }
  int GetSign() const;  // 0 for NaN.

  // The same for a value of ValueKind::kNumeric, without copying it.
  static bool IsSmall(const Value& value) {
    return (value.data_[2] & (kNaNFlag | kInfinityFlag | Value::kSharedFlag)) == 0;
  }
  static int GetScale(const Value& value) { return static_cast<uint16_t>(value.data_[2]); }
  static Int128 GetSmallCoefficient(const Value& value) { return value.Load<Int128>(); }
  static bool IsSmallCoefficient(Int128 coefficient) {
    return coefficient < kSmallLimit && coefficient > -kSmallLimit;
  }

  // These require IsFinite().
  BigInteger GetCoefficient() const;
  std::string GetDigits() const;  // Of the absolute coefficient.
  int GetExponent() const;        // floor(log10(|x|)), or 0 for zero.
  // floor(log10000(|x|)), or 0 for zero. PostgreSQL stores base-10000 digits, and its choice of a
  // result's scale depends on that.
  int GetWeight() const { return GetExponent() >> 2; }

  bool IsIntegral() const { return IsFinite() && TrimScale().GetScale() == 0; }
  // Rounds. Returns nothing if the result is not finite or does not fit.
  std::optional<int64_t> ToInteger() const;
  // The nearest double, which may be an infinity or zero.
  double ToDouble() const;
  void AppendText(std::string& output) const;
  std::string ToString() const;

  // NaN equals NaN and follows infinity.
  int Compare(const Numeric& other) const;
  Numeric Negate() const;
  Numeric GetAbsolute() const { return GetSign() < 0 ? Negate() : *this; }
  // Removes trailing fractional zeros.
  Numeric TrimScale() const;
  // A negative `scale` rounds to a power of ten.
  Result<Numeric> Round(int64_t scale, Rounding rounding = Rounding::kHalfAwayFromZero) const;

  Result<Numeric> Add(const Numeric& other) const;
  Result<Numeric> Subtract(const Numeric& other) const { return Add(other.Negate()); }
  Result<Numeric> Multiply(const Numeric& other) const;
  // These fail with 22012 for a zero divisor.
  Result<Numeric> Divide(const Numeric& divisor) const;
  Result<Numeric> DivideToScale(const Numeric& divisor, int scale, Rounding rounding) const;
  Result<Numeric> GetRemainder(const Numeric& divisor) const;

 private:
  friend class Value;

  static constexpr int kNaNFlag = 1 << 16;
  static constexpr int kInfinityFlag = 1 << 17;
  static constexpr Int128 kSmallLimit =
      Int128{1'000'000'000'000'000'000} * 1'000'000'000'000'000'000 * 10;

  explicit Numeric(Value value) : value_(std::move(value)) {}

  static void DestroyShared(void* coefficient);
  // The coefficient at `scale`, if it is small. Requires: scale >= GetScale().
  std::optional<Int128> ScaleSmallCoefficient(int scale) const;

  Value value_;
};

Error MakeDivisionByZeroError();
Error MakeNumericOverflowError();

}  // namespace snapshard::sql
