// The aggregates whose state has a fixed size.

#include <cmath>

#include "sql/functions/casts.h"
#include "sql/functions/function_set.h"
#include "sql/functions/numeric_math.h"
#include "sql/functions/numeric_variance.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

// Adapts a State that has Add(const Value&), GetFields(), Merge(const State&) and GetResult().
template <typename State>
class FixedAccumulator final : public Accumulator {
 public:
  Status Add(RowView arguments) override {
    if (arguments[0].IsNull()) return {};
    return state_.Add(arguments[0]);
  }
  Status AddRows(const ArgumentRows& rows) override { return AddEachRow(*this, rows); }
  Value GetPartialState() const override { return Value::FromString(Encode(state_)); }
  Status Merge(const Value& partial_state) override {
    ASSIGN_OR_RETURN(const State other, Decode<State>(partial_state.AsString()));
    return state_.Merge(other);
  }
  Result<Value> GetResult() const override { return ToValue(state_.GetResult()); }
  size_t GetMemorySize() const override { return sizeof(*this); }

 private:
  State state_;
};

class CountAccumulator final : public Accumulator {
 public:
  Status Add(RowView arguments) override {
    count_ += arguments.empty() || !arguments[0].IsNull() ? 1 : 0;
    return {};
  }
  Status AddRows(const ArgumentRows& rows) override { return AddEachRow(*this, rows); }
  Value GetPartialState() const override { return Value::FromInteger(count_); }
  Status Merge(const Value& partial_state) override {
    count_ += partial_state.AsInteger();
    return {};
  }
  Result<Value> GetResult() const override { return GetPartialState(); }
  size_t GetMemorySize() const override { return sizeof(*this); }

 private:
  int64_t count_ = 0;
};

// An aggregate whose state is its result, which `kCombine` updates with a non-null value.
template <Status (*kCombine)(Value& state, const Value& value)>
class ReducingAccumulator final : public Accumulator {
 public:
  Status Add(RowView arguments) override { return Merge(arguments[0]); }
  Status AddRows(const ArgumentRows& rows) override { return AddEachRow(*this, rows); }
  Value GetPartialState() const override { return state_; }
  Status Merge(const Value& value) override {
    if (value.IsNull()) return {};
    if (!state_.IsNull()) return kCombine(state_, value);
    state_ = value;
    return {};
  }
  Result<Value> GetResult() const override { return state_; }
  size_t GetMemorySize() const override { return sizeof(*this) + state_.GetMemorySize(); }

 private:
  Value state_;
};

// Of equal values, such as 1.0 and 1.00, PostgreSQL returns the last.
template <int kSign>
Status KeepExtreme(Value& state, const Value& value) {
  const int order = CompareValues(value, state);
  if (order * kSign > 0 || (order == 0 && value.GetKind() != ValueKind::kPaddedString)) {
    state = value;
  }
  return {};
}

template <typename Operation>
Status CombineBits(Value& state, const Value& value) {
  state = Value::FromInteger(Operation()(state.AsInteger(), value.AsInteger()));
  return {};
}

template <typename Float>
Status AddFloat(Value& state, const Value& value) {
  const bool has_infinity = std::isinf(state.AsFloat()) || std::isinf(value.AsFloat());
  ASSIGN_OR_RETURN(
      const double sum,
      CheckFloatRange(static_cast<Float>(state.AsFloat() + value.AsFloat()), has_infinity, true));
  state = Value::FromFloat(sum);
  return {};
}

// An exact sum of integers or numerics. Values of one scale are added as plain 128-bit integers.
class ExactSum {
 public:
  int64_t GetCount() const { return count_; }

  [[gnu::always_inline]] Status Add(const Value& value) {
    ++count_;
    // Fewer than 2^63 integers cannot overflow, and their sum stays small in any real input.
    if (value.GetKind() == ValueKind::kInteger) {
      pending_ += value.AsInteger();
      return {};
    }
    return AddNumeric(value);
  }

  Status Merge(const ExactSum& other) {
    count_ += other.count_;
    RETURN_IF_ERROR(AddSlowly(other.total_));
    return AddSlowly(Numeric(other.pending_, other.pending_scale_));
  }

  Result<Numeric> GetTotal() const { return total_.Add(Numeric(pending_, pending_scale_)); }

  void EncodeTo(Encoder& encoder) const {
    encoder.Write(std::tuple(count_, Value::FromNumeric(total_),
                             Value::FromNumeric(Numeric(pending_, pending_scale_))));
  }

  void DecodeFrom(Decoder& decoder) {
    const auto [count, total, pending] = decoder.Read<std::tuple<int64_t, Value, Value>>();
    count_ = count;
    total_ = total.AsNumeric();
    pending_ = Numeric::GetSmallCoefficient(pending);
    pending_scale_ = Numeric::GetScale(pending);
  }

 private:
  Status AddNumeric(const Value& value) {
    if (Numeric::IsSmall(value) && Numeric::GetScale(value) == pending_scale_) {
      const Int128 sum = pending_ + Numeric::GetSmallCoefficient(value);
      if (Numeric::IsSmallCoefficient(sum)) {
        pending_ = sum;
        return {};
      }
    }
    return AddSlowly(value.AsNumeric());
  }

  // Adopts the scale of `number` for the values that follow.
  Status AddSlowly(const Numeric& number) {
    ASSIGN_OR_RETURN(total_, GetTotal());
    ASSIGN_OR_RETURN(total_, total_.Add(number));
    pending_ = 0;
    pending_scale_ = number.GetScale();
    return {};
  }

  Int128 pending_ = 0;
  int pending_scale_ = 0;
  int64_t count_ = 0;
  Numeric total_;
};

struct NumericSum : ExactSum {
  Result<Value> GetResult() const { return GetCount() == 0 ? Value() : ToValue(GetTotal()); }
};

struct BigintSum : ExactSum {
  Result<Value> GetResult() const {
    if (GetCount() == 0) return Value();
    return ToValue(CheckIntegerRange<kInt8>(GetTotal()->GetSmallCoefficient()));
  }
};

struct NumericAverage : ExactSum {
  Result<Value> GetResult() const {
    if (GetCount() == 0) return Value();
    ASSIGN_OR_RETURN(const Numeric total, GetTotal());
    return ToValue(total.Divide(Numeric(GetCount())));
  }
};

template <bool kIsAverage>
struct IntervalSum {
  Status Add(const Value& value) { return Merge({1, value.AsInterval()}); }

  Status Merge(const IntervalSum& other) {
    count += other.count;
    ASSIGN_OR_RETURN(sum, CombineIntervals(sum, other.sum, 1));
    return {};
  }

  Result<Value> GetResult() const {
    if (count == 0) return Value();
    return kIsAverage ? ToValue(ScaleInterval(sum, 1, static_cast<double>(count))) : ToValue(sum);
  }

  int64_t count = 0;
  Interval sum;

  SNAPSHARD_FIELDS(count, sum.microseconds, sum.days, sum.months)
};

// The count, the sum and the sum of squared deviations, by the Youngs-Cramer recurrence.
struct FloatMoments {
  Status Add(const Value& value) {
    const double number = value.AsFloat();
    const double previous_sum = sum;
    count += 1;
    sum += number;
    if (!std::isfinite(number)) {
      squared_deviation = NAN;
    } else if (count > 1) {
      const double deviation = number * count - sum;
      squared_deviation += deviation * deviation / (count * (count - 1));
    }
    return CheckRange(std::isinf(previous_sum) || std::isinf(number));
  }

  Status Merge(const FloatMoments& other) {
    const bool has_infinity = std::isinf(sum) || std::isinf(other.sum);
    if (count > 0 && other.count > 0) {
      const double difference = sum / count - other.sum / other.count;
      squared_deviation += count * other.count * difference * difference / (count + other.count);
    }
    count += other.count;
    sum += other.sum;
    squared_deviation += other.squared_deviation;
    return CheckRange(has_infinity);
  }

  Status CheckRange(bool has_infinity) {
    if (!std::isinf(sum) && !std::isinf(squared_deviation)) return {};
    squared_deviation = NAN;
    return CheckFloatRange(INFINITY, has_infinity, true).GetStatus();
  }

  double count = 0;
  double sum = 0;
  double squared_deviation = 0;

  SNAPSHARD_FIELDS(count, sum, squared_deviation)
};

struct FloatAverage : FloatMoments {
  Value GetResult() const { return count == 0 ? Value() : Value::FromFloat(sum / count); }
};

// kCorrection is 1 for a sample and 0 for a population.
template <int kCorrection, bool kIsDeviation>
struct FloatVariance : FloatMoments {
  Value GetResult() const {
    if (count <= kCorrection) return {};
    const double variance = squared_deviation / (count - kCorrection);
    return Value::FromFloat(kIsDeviation ? std::sqrt(variance) : variance);
  }
};

template <int kCorrection, bool kIsDeviation>
struct NumericVariance : ExactMoments {
  Result<Value> GetResult() const {
    if (GetCount() <= kCorrection) return Value();
    ASSIGN_OR_RETURN(const Numeric variance, GetVariance(kCorrection));
    if (!kIsDeviation || !variance.IsFinite()) return ToValue(variance);
    return ToValue(ComputeSquareRootToScale(variance, variance.GetScale()));
  }
};

template <int kCorrection, bool kIsDeviation>
void AddVariance(FunctionSet& set, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric}) {
      set.AddAggregate<FixedAccumulator<NumericVariance<kCorrection, kIsDeviation>>>(name, {type},
                                                                                     kNumeric);
    }
    for (const TypeId type : {kFloat4, kFloat8}) {
      set.AddAggregate<FixedAccumulator<FloatVariance<kCorrection, kIsDeviation>>>(name, {type},
                                                                                   kFloat8);
    }
  }
}

void AddSumsAndAverages(FunctionSet& set) {
  for (const TypeId type : {kInt2, kInt4}) {
    set.AddAggregate<FixedAccumulator<BigintSum>>("sum", {type}, kInt8);
  }
  for (const TypeId type : {kInt8, kNumeric}) {
    set.AddAggregate<FixedAccumulator<NumericSum>>("sum", {type}, kNumeric);
  }
  set.AddAggregate<ReducingAccumulator<AddFloat<float>>>("sum", {kFloat4}, kFloat4);
  set.AddAggregate<ReducingAccumulator<AddFloat<double>>>("sum", {kFloat8}, kFloat8);
  set.AddAggregate<FixedAccumulator<IntervalSum<false>>>("sum", {kInterval}, kInterval);
  for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric}) {
    set.AddAggregate<FixedAccumulator<NumericAverage>>("avg", {type}, kNumeric);
  }
  for (const TypeId type : {kFloat4, kFloat8}) {
    set.AddAggregate<FixedAccumulator<FloatAverage>>("avg", {type}, kFloat8);
  }
  set.AddAggregate<FixedAccumulator<IntervalSum<true>>>("avg", {kInterval}, kInterval);
}

}  // namespace

void AddAggregates(FunctionSet& set) {
  using Minimum = ReducingAccumulator<KeepExtreme<-1>>;
  using Maximum = ReducingAccumulator<KeepExtreme<1>>;
  set.AddAggregate<CountAccumulator>("count", {}, kInt8);
  set.AddAggregate<CountAccumulator>("count", {kAny}, kInt8);
  AddSumsAndAverages(set);
  for (const Type& type :
       std::initializer_list<Type>{kInt2, kInt4, kInt8, kFloat4, kFloat8, kNumeric, kText, kBpchar,
                                   kCitext, kOid, kXid8, kDate, kTime, kTimestamp, kTimestampTz,
                                   kInterval, kAnyEnum, Type::ArrayOf(kAnyElement)}) {
    set.AddAggregate<Minimum>("min", {type}, type);
    set.AddAggregate<Maximum>("max", {type}, type);
  }
  set.AddAggregate<Minimum>("bool_and", {kBool}, kBool);
  set.AddAggregate<Minimum>("every", {kBool}, kBool);
  set.AddAggregate<Maximum>("bool_or", {kBool}, kBool);
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    set.AddAggregate<ReducingAccumulator<CombineBits<std::bit_and<>>>>("bit_and", {type}, type);
    set.AddAggregate<ReducingAccumulator<CombineBits<std::bit_or<>>>>("bit_or", {type}, type);
    set.AddAggregate<ReducingAccumulator<CombineBits<std::bit_xor<>>>>("bit_xor", {type}, type);
  }
  AddVariance<0, false>(set, {"var_pop"});
  AddVariance<1, false>(set, {"var_samp", "variance"});
  AddVariance<0, true>(set, {"stddev_pop"});
  AddVariance<1, true>(set, {"stddev_samp", "stddev"});
}

}  // namespace snapshard::sql
