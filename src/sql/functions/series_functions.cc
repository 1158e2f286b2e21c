// generate_series.

#include "sql/functions/calendar.h"
#include "sql/functions/function_set.h"
#include "sql/types/comparison.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using Generator = Result<std::unique_ptr<RowGenerator>>;

// `Advance` maps a value to a Result<Value> with the next one, or with NULL past the type's range.
template <typename Advance>
class SeriesGenerator final : public RowGenerator {
 public:
  SeriesGenerator(Value start, Value stop, int direction, Advance advance)
      : next_(std::move(start)),
        stop_(std::move(stop)),
        direction_(direction),
        advance_(std::move(advance)) {}

  Result<bool> GenerateRow(std::span<Value> row) override {
    if (next_.IsNull() || CompareValues(next_, stop_) * direction_ > 0) return false;
    row[0] = next_;
    ASSIGN_OR_RETURN(next_, advance_(next_));
    return true;
  }

 private:
  Value next_;
  Value stop_;
  int direction_;
  Advance advance_;
};

template <typename Step, typename Advance>
Generator MakeSeries(const Value& start, const Value& stop, Step step, Advance advance) {
  if (step == 0) return MakeError(sql_state::kInvalidParameterValue, "step size cannot equal zero");
  return std::make_unique<SeriesGenerator<Advance>>(start, stop, step > 0 ? 1 : -1,
                                                    std::move(advance));
}

Generator GenerateIntegers(const Value& start, const Value& stop,
                           std::optional<int64_t> step_argument) {
  const int64_t step = step_argument.value_or(1);
  return MakeSeries(start, stop, step, [step](const Value& value) -> Result<Value> {
    int64_t next = 0;
    return __builtin_add_overflow(value.AsInteger(), step, &next) ? Value()
                                                                  : Value::FromInteger(next);
  });
}

Generator GenerateNumerics(const Value& start, const Value& stop,
                           const std::optional<Numeric>& step_argument) {
  const Numeric step = step_argument.value_or(Numeric(1));
  if (!start.AsNumeric().IsFinite() || !stop.AsNumeric().IsFinite() || !step.IsFinite()) {
    return MakeError(sql_state::kInvalidParameterValue, "start, stop and step must be finite");
  }
  return MakeSeries(start, stop, step.GetSign(), [step](const Value& value) {
    const Result<Numeric> next = value.AsNumeric().Add(step);
    return next.IsOk() ? ToValue(next) : Value();
  });
}

Generator GenerateTimestamps(const Value& start, const Value& stop, Interval step,
                             const FunctionCall& call) {
  const TimeZone zone = GetCalendarZone(call.result_type.id, call.GetSettings());
  return MakeSeries(start, stop, GetIntervalSpan(step), [step, zone](const Value& value) {
    return ToValue(AddInterval(value.AsInteger(), step, zone));
  });
}

}  // namespace

void AddSeriesFunctions(FunctionSet& set) {
  constexpr std::string_view kFunctionName = "generate_series";
  for (const TypeId type : {kInt4, kInt8})
    set.AddSetReturning<GenerateIntegers>(kFunctionName, {type, type, type}, type);
  set.AddSetReturning<GenerateNumerics>(kFunctionName, {kNumeric, kNumeric, kNumeric}, kNumeric);
  set.AddSetReturning<GenerateTimestamps>(kFunctionName, {kTimestamp, kTimestamp, kInterval},
                                          kTimestamp);
  set.AddSetReturning<GenerateTimestamps>(kFunctionName, {kTimestampTz, kTimestampTz, kInterval},
                                          kTimestampTz)
      .MarkStable();
}

}  // namespace snapshard::sql
