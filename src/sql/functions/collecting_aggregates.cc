// The aggregates that keep all their input.

#include <cmath>

#include "sql/functions/function_set.h"
#include "sql/functions/json_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/container_text.h"
#include "sql/types/datetime.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

constexpr size_t kMaxStateSize = size_t{1} << 30;

// Calls `kFinish` with the arguments of all rows, concatenated. Without rows the result is NULL.
template <ScalarFunction kFinish>
class CollectingAccumulator final : public Accumulator {
 public:
  explicit CollectingAccumulator(const FunctionCall& call)
      : argument_types_(call.argument_types.begin(), call.argument_types.end()),
        result_type_(call.result_type),
        context_{.settings = call.GetSettings()} {}

  Status Add(RowView arguments) override {
    for (const Value& value : arguments) memory_size_ += value.GetMemorySize();
    if (memory_size_ > kMaxStateSize) {
      return MakeError(sql_state::kProgramLimitExceeded,
                       "aggregate state exceeds the limit of {} bytes", kMaxStateSize);
    }
    values_.insert(values_.end(), arguments.begin(), arguments.end());
    return {};
  }
  Value GetPartialState() const override { return Value::FromArray(values_); }
  Status Merge(const Value& partial_state) override {
    return Add(partial_state.AsArray().elements);
  }
  Result<Value> GetResult() const override {
    if (values_.empty()) return Value();
    return kFinish({values_, argument_types_, result_type_, context_});
  }
  size_t GetMemorySize() const override { return memory_size_; }

 private:
  std::vector<Type> argument_types_;
  Type result_type_;
  EvaluationContext context_;
  Row values_;
  size_t memory_size_ = sizeof(*this);
};

Result<Value> FinishArray(const FunctionCall& call) {
  return MakeArray({call.arguments.begin(), call.arguments.end()});
}

// Each value but the first is preceded by its own delimiter.
Result<Value> FinishString(const FunctionCall& call) {
  std::optional<std::string> text;
  for (size_t index = 0; index < call.arguments.size(); index += 2) {
    if (call[index].IsNull()) continue;
    if (!text) {
      text.emplace();
    } else if (!call[index + 1].IsNull()) {
      *text += call[index + 1].AsString();
    }
    *text += call[index].AsString();
  }
  return ToValue(std::move(text));
}

Result<Value> FinishJsonArray(const FunctionCall& call) {
  const bool is_structured =
      call.argument_types[0].is_array || call.argument_types[0].id == kRecord;
  return BuildJson(call, {"[", is_structured ? ", \n " : ", ", "]"});
}

Result<Value> FinishJsonObject(const FunctionCall& call) {
  return BuildJson(call, {"{ ", ", ", " }", /*is_object=*/true});
}

// The non-null values of the WITHIN GROUP expression.
Row GetOrderedValues(const FunctionCall& call) {
  Row values;
  const size_t width = call.argument_types.size();
  for (size_t index = width - 1; index < call.arguments.size(); index += width) {
    if (!call[index].IsNull()) values.push_back(call[index]);
  }
  return values;
}

// The first of the longest runs.
Result<Value> FinishMode(const FunctionCall& call) {
  const Row values = GetOrderedValues(call);
  Value mode;
  size_t mode_count = 0;
  for (size_t begin = 0, end = 0; begin < values.size(); begin = end) {
    while (end < values.size() && CompareValues(values[begin], values[end]) == 0) ++end;
    if (end - begin <= mode_count) continue;
    mode = values[begin];
    mode_count = end - begin;
  }
  return mode;
}

Result<Value> Interpolate(const Value& low, const Value& high, double fraction) {
  if (low.GetKind() == ValueKind::kFloat) {
    return Value::FromFloat(low.AsFloat() + fraction * (high.AsFloat() - low.AsFloat()));
  }
  ASSIGN_OR_RETURN(Interval offset, CombineIntervals(high.AsInterval(), low.AsInterval(), -1));
  ASSIGN_OR_RETURN(offset, ScaleInterval(offset, fraction, 1));
  return ToValue(CombineIntervals(low.AsInterval(), offset, 1));
}

Result<Value> FindPercentile(const Row& values, const Value& fraction_value, bool is_continuous) {
  if (fraction_value.IsNull()) return Value();
  const double fraction = fraction_value.AsFloat();
  if (!(fraction >= 0 && fraction <= 1)) {
    return MakeError(sql_state::kNumericValueOutOfRange,
                     "percentile value {} is not between 0 and 1", fraction);
  }
  const auto count = static_cast<double>(values.size());
  if (!is_continuous)
    return values[static_cast<size_t>(std::max(std::ceil(fraction * count), 1.0)) - 1];
  const double position = fraction * (count - 1);
  const auto index = static_cast<size_t>(position);
  if (position == std::floor(position)) return values[index];
  return Interpolate(values[index], values[index + 1], position - std::floor(position));
}

template <bool kIsContinuous>
Result<Value> FinishPercentile(const FunctionCall& call) {
  const Row values = GetOrderedValues(call);
  if (values.empty()) return Value();
  if (call[0].GetKind() != ValueKind::kArray) return FindPercentile(values, call[0], kIsContinuous);
  Array results = call[0].AsArray();
  for (Value& element : results.elements) {
    ASSIGN_OR_RETURN(element, FindPercentile(values, element, kIsContinuous));
  }
  return Value::FromArray(std::move(results.elements), results.lower_bound);
}

template <bool kIsContinuous>
void AddPercentile(FunctionSet& set, std::string_view name, TypeId type) {
  using State = CollectingAccumulator<FinishPercentile<kIsContinuous>>;
  set.AddAggregate<State>(name, {kFloat8, type}, type).MarkOrderedSet();
  set.AddAggregate<State>(name, {Type::ArrayOf(kFloat8), type}, Type::ArrayOf(type))
      .MarkOrderedSet();
}

}  // namespace

void AddCollectingAggregates(FunctionSet& set) {
  set.AddAggregate<CollectingAccumulator<FinishArray>>("array_agg", {kAnyElement},
                                                       Type::ArrayOf(kAnyElement));
  for (const TypeId type : {kText, kBytea}) {
    set.AddAggregate<CollectingAccumulator<FinishString>>("string_agg", {type, type}, type);
  }
  for (const TypeId type : {kJson, kJsonb}) {
    const std::string prefix = Type(type).ToString();
    set.AddAggregate<CollectingAccumulator<FinishJsonArray>>(prefix + "_agg", {kAnyElement}, type)
        .MarkStable();
    set.AddAggregate<CollectingAccumulator<FinishJsonObject>>(prefix + "_object_agg", {kAny, kAny},
                                                              type)
        .MarkStable();
  }
  set.AddAggregate<CollectingAccumulator<FinishMode>>("mode", {kAnyElement}, kAnyElement)
      .MarkOrderedSet();
  AddPercentile<false>(set, "percentile_disc", kAnyElement);
  AddPercentile<true>(set, "percentile_cont", kFloat8);
  AddPercentile<true>(set, "percentile_cont", kInterval);
}

}  // namespace snapshard::sql
