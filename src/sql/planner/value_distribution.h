#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/types/value.h"

namespace snapshard::sql {

struct SampledValue {
  Value value;
  double weight = 1;  // The number of rows that it represents.
  // Adjacent rows are sampled together, and their equal values count as one observation.
  uint32_t block_index = 0;
};

struct ValueBound {
  Value value;
  bool is_inclusive = true;
};

// The NULLs, most common values, distinct values and histogram of a column or an index key. Each
// fraction is one of all rows. Immutable.
class ValueDistribution {
 public:
  explicit ValueDistribution(std::vector<SampledValue> values);

  double GetTotalWeight() const { return total_weight_; }
  double GetNullFraction() const { return null_fraction_; }
  double GetDistinctCount() const;  // At least 1.
  double EstimateEqualFraction(const Value& value) const;
  double EstimateRangeFraction(const std::optional<ValueBound>& lower,
                               const std::optional<ValueBound>& upper) const;

 private:
  struct CommonValue {
    Value value;
    double fraction = 0;
  };

  // Returns the share of the rare values that lies below `value`. It can be slightly outside
  // [0, 1], because a column such as a timestamp grows beyond its sample.
  double LocateInHistogram(const Value& value) const;

  double total_weight_ = 0;
  double null_fraction_ = 0;
  std::vector<CommonValue> common_values_;  // Ascending.
  // These describe all other values.
  double rare_fraction_ = 0;
  double rare_distinct_count_ = 0;
  double rare_value_fraction_ = 0;  // Of one of them.
  std::vector<Value> histogram_;    // Ascending, with equally many rows between neighbors.
};

}  // namespace snapshard::sql
