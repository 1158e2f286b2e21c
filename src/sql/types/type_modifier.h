#pragma once

// The encoding of Type::modifier, which clients decode from RowDescription and pg_attribute.

#include <cstdint>
#include <span>
#include <string>

#include "sql/types/type.h"

namespace snapshard::sql {

// The bits of the field mask of an interval, as the grammar produces them.
enum class IntervalField : int32_t {
  kMonth = 1 << 1,
  kYear = 1 << 2,
  kDay = 1 << 3,
  kHour = 1 << 10,
  kMinute = 1 << 11,
  kSecond = 1 << 12,
};

Result<int32_t> EncodeModifier(TypeId id, std::span<const int32_t> arguments);
// "(18,2)", " day to second(3)". Requires: modifier != Type::kNoModifier.
std::string FormatModifier(TypeId id, int32_t modifier);

// Of numeric(precision, scale). Requires: modifier != Type::kNoModifier.
int GetNumericScale(int32_t modifier);

// The least significant field of an interval type; kSecond for Type::kNoModifier.
IntervalField GetLastIntervalField(int32_t modifier);
bool IsMinuteToSecond(int32_t modifier);

}  // namespace snapshard::sql
