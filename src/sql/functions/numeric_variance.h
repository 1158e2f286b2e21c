#pragma once

#include "sql/types/big_integer.h"

namespace snapshard::sql {

// The count, the sum and the sum of squares of integers or numerics. The sums are exact, and may
// exceed the range and the scale of a Numeric.
class ExactMoments {
 public:
  Status Add(const Value& value);
  Status Merge(const ExactMoments& other);

  int64_t GetCount() const { return count_; }
  // `correction` is 1 for a sample and 0 for a population. Requires: GetCount() > correction.
  Result<Numeric> GetVariance(int correction) const;

  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);

 private:
  void RaiseScale(int scale);

  int64_t count_ = 0;
  bool is_finite_ = true;
  int scale_ = 0;  // Of `sum_`. That of `square_sum_` is twice this.
  ArbitraryInteger sum_;
  ArbitraryInteger square_sum_;
  ArbitraryInteger term_;  // Keeps its allocation between calls of Add().
};

}  // namespace snapshard::sql
