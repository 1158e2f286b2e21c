#include "sql/types/comparison.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "common/computation.h"
#include "sql/types/datetime.h"
#include "sql/types/jsonb.h"
#include "sql/types/key_encoding.h"
#include "sql/types/letter_case.h"
#include "sql/types/numeric.h"
#include "sql/types/record_types.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

template <typename T>
int CompareScalars(T left, T right) {
  return (left > right) - (left < right);
}

// NaN equals NaN and follows every number.
int CompareFloats(double left, double right) {
  if (std::isnan(left) || std::isnan(right)) return std::isnan(left) - std::isnan(right);
  return CompareScalars(left, right);
}

int CompareRows(RowView left, RowView right) {
  for (size_t index = 0; index < std::min(left.size(), right.size()); ++index) {
    if (const int order = CompareValues(left[index], right[index]); order != 0) return order;
  }
  return CompareScalars(left.size(), right.size());
}

std::string GetKey(const Value& value) {
  std::string key;
  AppendKey(value, key);
  return key;
}

// The key defines the order. Most pairs are decided without building it.
int CompareJsonb(const Value& left, const Value& right) {
  if (left.AsString() == right.AsString()) return 0;
  const JsonbView left_json(left.AsString());
  const JsonbView right_json(right.AsString());
  if (left_json.GetKind() == right_json.GetKind() && left_json.GetSize() != right_json.GetSize()) {
    return CompareScalars(left_json.GetSize(), right_json.GetSize());
  }
  return GetKey(left).compare(GetKey(right));
}

ValueKind GetComparisonKind(const Value& value) {
  return value.GetKind() == ValueKind::kNamedOid ? ValueKind::kInteger : value.GetKind();
}

uint64_t HashBytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t HashInteger(int64_t value, uint64_t seed) {
  return XXH3_64bits_withSeed(&value, sizeof(value), seed);
}

uint64_t HashNumeric(const Value& value, uint64_t seed) {
  const Numeric number = value.AsNumeric().TrimScale();
  const Int128 coefficient = number.GetSmallCoefficient();
  if (!number.IsSmall() || coefficient != static_cast<int64_t>(coefficient)) {
    return HashBytes(GetKey(value), seed);
  }
  return HashInteger(static_cast<int64_t>(coefficient), seed + number.GetScale());
}

uint64_t HashFloat(double value, uint64_t seed) {
  if (std::isnan(value)) return HashBytes("NaN", seed);
  const bool is_integer = value >= -0x1p63 && value < 0x1p63 && value == std::trunc(value);
  return HashInteger(is_integer ? static_cast<int64_t>(value) : std::bit_cast<int64_t>(value),
                     seed);
}

}  // namespace

int comparison_internal::CompareGeneral(const Value& left, const Value& right) {
  AddWork(left.GetMemorySize() / 4);
  const ValueKind kind = GetComparisonKind(left);
  if (kind != GetComparisonKind(right)) {
    if (left.IsNull() || right.IsNull()) return left.IsNull() ? 1 : -1;
    // Only the fields of records can differ in kind.
    return CompareScalars(kind, GetComparisonKind(right));
  }
  switch (kind) {
    case ValueKind::kNull:
      return 0;
    case ValueKind::kBool:
    case ValueKind::kInteger:
    case ValueKind::kNamedOid:
      return CompareScalars(left.AsInteger(), right.AsInteger());
    case ValueKind::kFloat:
      return CompareFloats(left.AsFloat(), right.AsFloat());
    case ValueKind::kNumeric:
      if (Numeric::IsSmall(left) && Numeric::IsSmall(right) &&
          Numeric::GetScale(left) == Numeric::GetScale(right)) {
        return CompareScalars(Numeric::GetSmallCoefficient(left),
                              Numeric::GetSmallCoefficient(right));
      }
      return left.AsNumeric().Compare(right.AsNumeric());
    case ValueKind::kString:
      return left.AsString().compare(right.AsString());
    case ValueKind::kPaddedString:
      return TrimPadding(left.AsString()).compare(TrimPadding(right.AsString()));
    case ValueKind::kCaselessString:
      return CompareLowercase(left.AsString(), right.AsString());
    case ValueKind::kInterval:
      return CompareScalars(GetIntervalSpan(left.AsInterval()),
                            GetIntervalSpan(right.AsInterval()));
    case ValueKind::kJsonb:
      return CompareJsonb(left, right);
    case ValueKind::kArray: {
      const int order = CompareRows(left.AsArray().elements, right.AsArray().elements);
      return order != 0 ? order
                        : CompareScalars(left.AsArray().lower_bound, right.AsArray().lower_bound);
    }
    case ValueKind::kRecord: {
      const int order = CompareRows(left.AsRecord().fields, right.AsRecord().fields);
      return order != 0 ? order : CompareFieldTypes(left.AsRecord(), right.AsRecord());
    }
  }
  Panic("invalid ValueKind");
}

uint64_t HashValue(const Value& value, uint64_t seed) {
  switch (value.GetKind()) {
    case ValueKind::kBool:
    case ValueKind::kInteger:
    case ValueKind::kNamedOid:
      return HashInteger(value.AsInteger(), seed);
    case ValueKind::kFloat:
      return HashFloat(value.AsFloat(), seed);
    case ValueKind::kNumeric:
      return HashNumeric(value, seed);
    case ValueKind::kString:
      return HashBytes(value.AsString(), seed);
    case ValueKind::kPaddedString:
      return HashBytes(TrimPadding(value.AsString()), seed);
    case ValueKind::kCaselessString:
      return HashBytes(ConvertToLowercase(value.AsString()), seed);
    default:
      return HashBytes(GetKey(value), seed);
  }
}

bool AreEqualValuesIdentical(Type type) {
  const ValueKind kind = GetValueKind(type);
  return kind == ValueKind::kBool || kind == ValueKind::kInteger || kind == ValueKind::kString;
}

}  // namespace snapshard::sql
