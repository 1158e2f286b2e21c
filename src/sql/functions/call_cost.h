#pragma once

// A function's code has no checkpoints of its own, unless its time can grow faster than its
// arguments. So a call that could hold an event loop for a millisecond runs off the loop.

#include <cstddef>
#include <vector>

#include "common/computation.h"
#include "common/query_memory.h"
#include "sql/functions/function.h"

namespace snapshard::sql {

namespace call_cost_internal {

// The slowest functions take about 20 ns per byte.
inline constexpr size_t kMaxOnLoopCost = size_t{64} << 10;
inline constexpr size_t kMinLongCallCost = size_t{1} << 27;
inline constexpr size_t kBaseCost = 32;
// Arithmetic is far cheaper, but a logarithm takes microseconds.
inline constexpr size_t kNumericCost = 256;

size_t EstimateSizeCost(const FunctionDefinition& definition, RowView arguments);

template <typename T>
[[gnu::noinline]] T CallOffLoop(size_t cost, T (*function)(const FunctionCall&),
                                const FunctionCall& call, std::shared_ptr<const Row> arguments) {
  // Few functions charge their temporary memory, so it is estimated.
  MemoryCharge memory_charge;
  if (!arguments) {
    memory_charge.SetSize(2 * std::min(GetMemorySize(call.arguments), Value::kMaxStringSize));
    arguments = std::make_shared<Row>(call.arguments.begin(), call.arguments.end());
  }
  return RunOffLoop(
      cost < kMinLongCallCost ? OffLoopWork::kFunctionCall : OffLoopWork::kLongFunctionCall,
      [function, arguments = std::move(arguments),
       types = std::vector(call.argument_types.begin(), call.argument_types.end()),
       result_type = call.result_type, settings = call.GetSettings()] {
        return function({*arguments, types, result_type, {.settings = settings}});
      });
}

}  // namespace call_cost_internal

// About the number of bytes that the call reads and writes.
inline size_t EstimateCallCost(const FunctionDefinition& definition, RowView arguments) {
  using namespace call_cost_internal;
  const TypeId result_type = definition.result_type.id;
  const size_t base_cost = result_type == TypeId::kNumeric ? kNumericCost : kBaseCost;
  // A large result of small arguments takes a count or a format.
  const bool may_expand = result_type == TypeId::kText && arguments.size() > 1 &&
                          (definition.is_variadic || arguments[1].GetKind() == ValueKind::kInteger);
  if (!may_expand && GetMemorySize(arguments) == arguments.size_bytes()) return base_cost;
  return base_cost + EstimateSizeCost(definition, arguments);
}

// Whether the call may compile a pattern, which EstimateCallCost() does not include.
bool UsesRegularExpression(const FunctionDefinition& definition, RowView arguments);

// Whether the call can take seconds whatever the size of its arguments. It then leaves the loop by
// itself, and EstimateCallCost() does not include that time.
bool HashesPassword(const FunctionDefinition& definition);

// Returns function(call), which must use nothing of its context but the settings.
// `shared_arguments` may be the owner of call.arguments, which saves a copy.
template <typename T>
T CallWithCost(size_t cost, T (*function)(const FunctionCall&), const FunctionCall& call,
               const std::shared_ptr<const Row>& shared_arguments = nullptr) {
  AddWork(cost);
  if (cost > call_cost_internal::kMaxOnLoopCost) [[unlikely]]
    return call_cost_internal::CallOffLoop(cost, function, call, shared_arguments);
  return function(call);
}

}  // namespace snapshard::sql
