// The aggregates that keep all their input.

#include "sql/functions/call_cost.h"
#include "sql/functions/function_set.h"
#include "sql/functions/json_functions.h"
#include "sql/types/container_text.h"
#include "sql/types/value_vector.h"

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
    ReserveValues(*values_, values_->size() + arguments.size(), memory_charge_);
    values_->insert(values_->end(), arguments.begin(), arguments.end());
    return {};
  }
  Value GetPartialState() const override { return Value::FromArray(*values_); }
  Status Merge(const Value& partial_state) override {
    return Add(partial_state.AsArray().elements);
  }
  Result<Value> GetResult() const override {
    if (values_->empty()) return Value();
    return CallWithCost(memory_size_ / 4, kFinish,
                        {*values_, argument_types_, result_type_, context_}, values_);
  }
  size_t GetMemorySize() const override { return memory_size_; }

 private:
  std::vector<Type> argument_types_;
  Type result_type_;
  EvaluationContext context_;
  std::shared_ptr<Row> values_ = std::make_shared<Row>();  // Shared with a call off the loop.
  MemoryCharge memory_charge_;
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
}

}  // namespace snapshard::sql
