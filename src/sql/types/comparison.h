#pragma once

// Ordering and hashing of values. The operands have the same type, or belong to one family: the
// integer types; real and double precision; text, varchar and name.

#include <cstdint>

#include "sql/types/value.h"
#include "txn/identifiers.h"

namespace snapshard::sql {

struct SortOrder {
  bool is_descending = false;
  bool is_nulls_first = false;  // PostgreSQL's default is is_descending.

  bool operator==(const SortOrder&) const = default;
  SNAPSHARD_FIELDS(is_descending, is_nulls_first)
};

namespace comparison_internal {
int CompareGeneral(const Value& left, const Value& right);
}

// Returns a negative, zero or positive result. NULL equals NULL and follows every other value.
inline int CompareValues(const Value& left, const Value& right) {
  if (left.GetKind() == ValueKind::kInteger && right.GetKind() == ValueKind::kInteger) {
    return (left.AsInteger() > right.AsInteger()) - (left.AsInteger() < right.AsInteger());
  }
  return comparison_internal::CompareGeneral(left, right);
}

inline int CompareValues(const Value& left, const Value& right, SortOrder order) {
  if (left.IsNull() != right.IsNull()) return left.IsNull() == order.is_nulls_first ? -1 : 1;
  return order.is_descending ? CompareValues(right, left) : CompareValues(left, right);
}

struct ValueLess {
  bool operator()(const Value& left, const Value& right) const {
    return CompareValues(left, right) < 0;
  }
};

// Values that compare equal have the same hash, as do an integer, a numeric and a float of the same
// integral value. Part of the stored format.
uint64_t HashValue(const Value& value, uint64_t seed = 0);

// The bucket of a distribution key.
inline BucketId GetBucket(const Value& value) { return HashValue(value) % kBucketCount; }

// Whether values of `type` that compare equal are identical. They are not for numeric (scale),
// floats (negative zero), char(n), interval, jsonb, arrays and records.
bool AreEqualValuesIdentical(Type type);

}  // namespace snapshard::sql
