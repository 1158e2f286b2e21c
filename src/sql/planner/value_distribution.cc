#include "sql/planner/value_distribution.h"

#include <algorithm>
#include <cmath>

#include "common/planning_work.h"
#include "sql/types/comparison.h"
#include "sql/types/numeric.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxCommonValueCount = 256;
constexpr size_t kMinCommonBlockCount = 3;  // Fewer occurrences can be chance.
constexpr size_t kMaxBucketCount = 128;
constexpr size_t kMaxRetainedValueSize = 1024;
// If a sample has only common values, another value is assumed to have at most this many rows.
constexpr double kMaxUnseenValueRowCount = 100;

// The occurrences of one value.
struct ValueRun {
  Value value;
  double weight = 0;
  size_t row_count = 0;
  size_t block_count = 0;
};

// Returns the runs in ascending order.
std::vector<ValueRun> CountOccurrences(std::vector<SampledValue> values) {
  std::ranges::sort(values, [](const SampledValue& left, const SampledValue& right) {
    const int order = CompareValues(left.value, right.value);
    return order != 0 ? order < 0 : left.block_index < right.block_index;
  });
  std::vector<ValueRun> runs;
  uint32_t block_index = 0;
  for (SampledValue& entry : values) {
    if (runs.empty() || CompareValues(runs.back().value, entry.value) != 0)
      runs.push_back({.value = std::move(entry.value)});
    ValueRun& run = runs.back();
    if (run.row_count++ == 0 || entry.block_index != block_index) ++run.block_count;
    block_index = entry.block_index;
    run.weight += entry.weight;
  }
  return runs;
}

// The estimator of Haas and Stokes, with one observation for each block that has a value.
double EstimateDistinctCount(const std::vector<ValueRun>& runs, double total_weight) {
  double row_count = 0;
  double observation_count = 0;
  double singleton_count = 0;
  for (const ValueRun& run : runs) {
    row_count += static_cast<double>(run.row_count);
    observation_count += static_cast<double>(run.block_count);
    singleton_count += run.block_count == 1 ? 1 : 0;
  }
  const double sampled_fraction = std::min(row_count / total_weight, 1.0);
  return observation_count * static_cast<double>(runs.size()) /
         (observation_count - singleton_count + singleton_count * sampled_fraction);
}

// Returns a number that ascends with the values that share the first `prefix_size` bytes.
std::optional<double> ConvertToScalar(const Value& value, size_t prefix_size) {
  switch (value.GetKind()) {
    case ValueKind::kInteger:
      return static_cast<double>(value.AsInteger());
    case ValueKind::kFloat:
      return value.AsFloat();
    case ValueKind::kNumeric:
      return value.AsNumeric().ToDouble();
    case ValueKind::kString:
    case ValueKind::kPaddedString: {
      constexpr size_t kSignificantByteCount = 6;
      const std::string_view text = value.AsString();
      double scalar = 0;
      for (size_t index = prefix_size; index < prefix_size + kSignificantByteCount; ++index)
        scalar = 256 * scalar + (index < text.size() ? static_cast<uint8_t>(text[index]) : 0);
      return scalar;
    }
    default:
      return std::nullopt;
  }
}

size_t CountCommonBytes(const Value& left, const Value& right) {
  const auto get_text = [](const Value& value) {
    const bool is_string =
        value.GetKind() == ValueKind::kString || value.GetKind() == ValueKind::kPaddedString;
    return is_string ? value.AsString() : std::string_view();
  };
  const std::string_view text = get_text(left);
  return std::ranges::mismatch(text, get_text(right)).in1 - text.begin();
}

// Returns 0 for `low` and 1 for `high`, or nothing if the values have no distance.
std::optional<double> Interpolate(const Value& low, const Value& high, const Value& value) {
  const size_t prefix_size = std::min(CountCommonBytes(low, high), CountCommonBytes(low, value));
  const std::optional<double> begin = ConvertToScalar(low, prefix_size);
  const std::optional<double> end = ConvertToScalar(high, prefix_size);
  const std::optional<double> point = ConvertToScalar(value, prefix_size);
  if (!begin || !end || !point) return std::nullopt;
  const double position = (*point - *begin) / (*end - *begin);
  return std::isfinite(position) ? std::optional(position) : std::nullopt;
}

}  // namespace

ValueDistribution::ValueDistribution(std::vector<SampledValue> values) {
  AddPlanningWork(values.size() * kNodeVisitCost);
  for (const SampledValue& entry : values) total_weight_ += entry.weight;
  if (total_weight_ <= 0) return;
  const double row_fraction = 1 / static_cast<double>(values.size());
  std::vector<ValueRun> runs = CountOccurrences(std::move(values));
  if (runs.back().value.IsNull()) {
    null_fraction_ = runs.back().weight / total_weight_;
    runs.pop_back();
  }

  const auto is_retained = [](const ValueRun& run) {
    return run.value.GetMemorySize() <= kMaxRetainedValueSize;
  };
  std::vector<double> weights;
  for (const ValueRun& run : runs) {
    if (run.block_count >= kMinCommonBlockCount) weights.push_back(run.weight);
  }
  std::ranges::sort(weights, std::greater());
  const double max_rare_weight =
      weights.size() > kMaxCommonValueCount ? weights[kMaxCommonValueCount] : 0;
  std::vector<ValueRun> rare_runs;
  double rare_weight = 0;
  for (ValueRun& run : runs) {
    if (run.block_count >= kMinCommonBlockCount && run.weight > max_rare_weight &&
        is_retained(run)) {
      common_values_.push_back({std::move(run.value), run.weight / total_weight_});
    } else {
      rare_weight += run.weight;
      rare_runs.push_back(std::move(run));
    }
  }
  if (rare_weight <= 0) {
    rare_value_fraction_ = std::min(row_fraction / 4, kMaxUnseenValueRowCount / total_weight_);
    return;
  }
  rare_fraction_ = rare_weight / total_weight_;
  rare_distinct_count_ = EstimateDistinctCount(rare_runs, rare_weight);
  rare_value_fraction_ = rare_fraction_ / rare_distinct_count_;

  const double bucket_weight =
      rare_weight / static_cast<double>(std::min(rare_runs.size(), kMaxBucketCount));
  double weight = 0;
  for (const ValueRun& run : rare_runs) {
    weight += run.weight;
    if (is_retained(run) && (weight >= bucket_weight * static_cast<double>(histogram_.size()) ||
                             &run == &rare_runs.back()))
      histogram_.push_back(run.value);
  }
}

double ValueDistribution::GetDistinctCount() const {
  return std::max(static_cast<double>(common_values_.size()) + rare_distinct_count_, 1.0);
}

double ValueDistribution::EstimateEqualFraction(const Value& value) const {
  if (value.IsNull()) return 0;
  const auto entry =
      std::ranges::lower_bound(common_values_, value, ValueLess(), &CommonValue::value);
  const bool is_common = entry != common_values_.end() && CompareValues(entry->value, value) == 0;
  return is_common ? entry->fraction : rare_value_fraction_;
}

double ValueDistribution::EstimateRangeFraction(const std::optional<ValueBound>& lower,
                                                const std::optional<ValueBound>& upper) const {
  if ((lower && lower->value.IsNull()) || (upper && upper->value.IsNull())) return 0;
  // Returns the first common value that is above `value`, or equal to it if `accepts_equal`.
  const auto find_value = [&](const Value& value, bool accepts_equal) {
    return std::ranges::partition_point(common_values_, [&](const CommonValue& entry) {
      return CompareValues(entry.value, value) < (accepts_equal ? 0 : 1);
    });
  };
  const auto end = upper ? find_value(upper->value, !upper->is_inclusive) : common_values_.end();
  double fraction = 0;
  for (auto entry = lower ? find_value(lower->value, lower->is_inclusive) : common_values_.begin();
       entry < end; ++entry)
    fraction += entry->fraction;
  const double rare_share =
      (upper ? LocateInHistogram(upper->value) : 1) - (lower ? LocateInHistogram(lower->value) : 0);
  return std::min(
      fraction + std::max(std::min(rare_share, 1.0) * rare_fraction_, rare_value_fraction_), 1.0);
}

double ValueDistribution::LocateInHistogram(const Value& value) const {
  if (histogram_.size() < 2) return 0.5;
  const size_t rank = std::ranges::upper_bound(histogram_, value, ValueLess()) - histogram_.begin();
  const size_t bucket_count = histogram_.size() - 1;
  const size_t bucket = std::clamp<size_t>(rank, 1, bucket_count) - 1;
  // Outside the histogram, the nearest bucket is extended by its own width.
  const double min_position = rank == 0 ? -1 : rank == histogram_.size() ? 1 : 0;
  const double position = std::clamp(
      Interpolate(histogram_[bucket], histogram_[bucket + 1], value).value_or(min_position + 0.5),
      min_position, min_position + 1);
  return (static_cast<double>(bucket) + position) / static_cast<double>(bucket_count);
}

}  // namespace snapshard::sql
