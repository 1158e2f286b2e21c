// The aggregates with WITHIN GROUP. Their input arrives sorted, so their state does not grow with
// it.

#include <cmath>
#include <map>

#include "sql/functions/function_set.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

// The WITHIN GROUP expression is the last argument. A group is always aggregated in one place.
class OrderedSetAccumulator : public Accumulator {
 public:
  Value GetPartialState() const final { return {}; }
  Status Merge(const Value& /*partial_state*/) final {
    return MakeError(sql_state::kInternalError, "an ordered-set aggregate has no partial state");
  }
};

// The first of the longest runs.
class ModeAccumulator final : public OrderedSetAccumulator {
 public:
  Status Add(RowView arguments) override {
    const Value& value = arguments.back();
    if (value.IsNull()) return {};
    if (run_length_ == 0 || CompareValues(run_value_, value) != 0) {
      run_value_ = value;
      run_length_ = 0;
    }
    if (++run_length_ > mode_count_) {
      mode_ = run_value_;
      mode_count_ = run_length_;
    }
    return {};
  }
  Result<Value> GetResult() const override { return mode_; }
  size_t GetMemorySize() const override { return sizeof(*this); }

 private:
  Value run_value_;
  uint64_t run_length_ = 0;
  Value mode_;
  uint64_t mode_count_ = 0;
};

Result<Value> Interpolate(const Value& low, const Value& high, double fraction) {
  if (low.GetKind() == ValueKind::kFloat) {
    return Value::FromFloat(low.AsFloat() + fraction * (high.AsFloat() - low.AsFloat()));
  }
  ASSIGN_OR_RETURN(Interval offset, CombineIntervals(high.AsInterval(), low.AsInterval(), -1));
  ASSIGN_OR_RETURN(offset, ScaleInterval(offset, fraction, 1));
  return ToValue(CombineIntervals(low.AsInterval(), offset, 1));
}

// Knows the number of values from PreviewRow(), and keeps only those at the requested ranks.
template <bool kIsContinuous>
class PercentileAccumulator final : public OrderedSetAccumulator {
 public:
  void PreviewRow(RowView arguments) override { value_count_ += arguments.back().IsNull() ? 0 : 1; }

  Status Add(RowView arguments) override {
    if (arguments.back().IsNull()) return {};
    if (next_rank_ == 0) RETURN_IF_ERROR(SelectRanks(arguments.front()));
    const auto entry = values_by_rank_.find(next_rank_++);
    if (entry != values_by_rank_.end()) entry->second = arguments.back();
    return {};
  }

  Result<Value> GetResult() const override {
    if (fractions_.GetKind() != ValueKind::kArray) return FindPercentile(fractions_);
    Array results = fractions_.AsArray();
    for (Value& element : results.elements) {
      ASSIGN_OR_RETURN(element, FindPercentile(element));
    }
    return Value::FromArray(std::move(results.elements), results.lower_bound);
  }

  size_t GetMemorySize() const override {
    return sizeof(*this) + values_by_rank_.size() * sizeof(Value);
  }

 private:
  // Ranks count from 0. A continuous percentile can lie between two.
  double GetRank(double fraction) const {
    const auto count = static_cast<double>(value_count_);
    return kIsContinuous ? fraction * (count - 1) : std::max(std::ceil(fraction * count), 1.0) - 1;
  }

  Status SelectRanks(const Value& fractions) {
    fractions_ = fractions;
    const bool is_array = fractions.GetKind() == ValueKind::kArray;
    for (const Value& element :
         is_array ? RowView(fractions.AsArray().elements) : RowView(&fractions, 1)) {
      if (element.IsNull()) continue;
      const double fraction = element.AsFloat();
      if (!(fraction >= 0 && fraction <= 1)) {
        return MakeError(sql_state::kNumericValueOutOfRange,
                         "percentile value {} is not between 0 and 1", fraction);
      }
      const double rank = GetRank(fraction);
      values_by_rank_.try_emplace(static_cast<uint64_t>(rank));
      values_by_rank_.try_emplace(static_cast<uint64_t>(std::ceil(rank)));
    }
    return {};
  }

  Result<Value> FindPercentile(const Value& fraction) const {
    if (fraction.IsNull()) return Value();
    const double rank = GetRank(fraction.AsFloat());
    const auto low_rank = static_cast<uint64_t>(rank);
    const Value& low = values_by_rank_.at(low_rank);
    if (rank == std::floor(rank)) return low;
    return Interpolate(low, values_by_rank_.at(low_rank + 1), rank - std::floor(rank));
  }

  uint64_t value_count_ = 0;
  uint64_t next_rank_ = 0;
  Value fractions_;  // NULL until the first value.
  std::map<uint64_t, Value> values_by_rank_;
};

template <bool kIsContinuous>
void AddPercentile(FunctionSet& set, std::string_view name, TypeId type) {
  using State = PercentileAccumulator<kIsContinuous>;
  set.AddAggregate<State>(name, {kFloat8, type}, type).MarkOrderedSet();
  set.AddAggregate<State>(name, {Type::ArrayOf(kFloat8), type}, Type::ArrayOf(type))
      .MarkOrderedSet();
}

}  // namespace

void AddOrderedSetAggregates(FunctionSet& set) {
  set.AddAggregate<ModeAccumulator>("mode", {kAnyElement}, kAnyElement).MarkOrderedSet();
  AddPercentile<false>(set, "percentile_disc", kAnyElement);
  AddPercentile<true>(set, "percentile_cont", kFloat8);
  AddPercentile<true>(set, "percentile_cont", kInterval);
}

}  // namespace snapshard::sql
