#include "datanode/escrow.h"

#include <algorithm>

namespace snapshard::datanode {
namespace {

// Keeps the sums far from an overflow.
constexpr size_t kMaxIncrementCount = size_t{1} << 16;
// These bound the work of an admission, which evaluates each counter condition at both ends of each
// range.
constexpr size_t kMaxConditionalIncrementCount = 1024;
constexpr size_t kMaxCounterCount = 6;

}  // namespace

void Escrow::SetCommittedVersion(const RowVersion& version) {
  if (!HasCommittedVersion()) first_writer_id_ = version.writer_id;
  committed_ = version;
  if (version.value) committed_.value = committed_value_.assign(*version.value);
}

void Escrow::AdjustRanges(Ranges& ranges, const RowIncrement& increment, int sign) {
  for (const auto [column, amount] : increment.GetFootprint().terms) {
    auto* range = std::ranges::find(ranges, column, &CounterRange::column);
    if (range == ranges.end()) range = &ranges.emplace_back(CounterRange{.column = column});
    (amount < 0 ? range->min_offset : range->max_offset) += sign * amount;
    if (range->min_offset == range->max_offset) ranges.erase(range);
  }
}

bool Escrow::Admits(const RowIncrement& increment) const {
  const RowIncrement::Footprint& footprint = increment.GetFootprint();
  if (layout_hash_.value_or(footprint.layout_hash) != footprint.layout_hash ||
      (footprint.read_columns & assigned_columns_) != 0 ||
      (footprint.assigned_columns & read_columns_) != 0 || increment_count_ >= kMaxIncrementCount ||
      conditional_increments_.size() >= kMaxConditionalIncrementCount) {
    return false;
  }
  Ranges ranges = ranges_;
  AdjustRanges(ranges, increment, 1);
  if (ranges.size() > kMaxCounterCount || !increment.SucceedsWithin(committed_value_, ranges_))
    return false;
  // That has covered every new value of the row, but not the conditions of those that may follow.
  return std::ranges::all_of(conditional_increments_, [&](const RowIncrement* other) {
    Ranges preceding_ranges = ranges;
    AdjustRanges(preceding_ranges, *other, -1);
    return other->MatchesWithin(committed_value_, preceding_ranges);
  });
}

void Escrow::AddIncrement(const RowIncrement& increment) {
  const RowIncrement::Footprint& footprint = increment.GetFootprint();
  AdjustRanges(ranges_, increment, 1);
  ++increment_count_;
  if (footprint.has_counter_condition) conditional_increments_.push_back(&increment);
  read_columns_ |= footprint.read_columns;
  assigned_columns_ |= footprint.assigned_columns;
  layout_hash_ = footprint.layout_hash;
}

void Escrow::RemoveIncrement(const RowIncrement& increment) {
  AdjustRanges(ranges_, increment, -1);
  --increment_count_;
  if (increment.GetFootprint().has_counter_condition)
    conditional_increments_.erase(std::ranges::find(conditional_increments_, &increment));
}

}  // namespace snapshard::datanode
