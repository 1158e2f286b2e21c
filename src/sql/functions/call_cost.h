#pragma once

// A function's code has no checkpoints of its own, unless its time can grow faster than its
// arguments. So a call that could hold an event loop for a millisecond runs off the loop.

#include <cstddef>
#include <vector>

#include "common/computation.h"
#include "common/query_memory.h"
#include "sql/functions/function.h"

namespace snapshard::sql {

// About the number of bytes that the call reads and writes.
size_t EstimateCallCost(const FunctionDefinition& definition, RowView arguments);

namespace call_cost_internal {

// The slowest functions take about 20 ns per byte.
inline constexpr size_t kMaxOnLoopCost = size_t{64} << 10;

template <typename T>
[[gnu::noinline]] T CallOffLoop(T (*function)(const FunctionCall&), const FunctionCall& call,
                                std::shared_ptr<const Row> arguments) {
  // Few functions charge their temporary memory, so it is estimated.
  MemoryCharge memory_charge;
  if (!arguments) {
    memory_charge.SetSize(2 * std::min(GetMemorySize(call.arguments), Value::kMaxStringSize));
    arguments = std::make_shared<Row>(call.arguments.begin(), call.arguments.end());
  }
  return RunOffLoop(OffLoopWork::kFunctionCall,
                    [function, arguments = std::move(arguments),
                     types = std::vector(call.argument_types.begin(), call.argument_types.end()),
                     result_type = call.result_type, settings = call.GetSettings()] {
                      return function({*arguments, types, result_type, {.settings = settings}});
                    });
}

}  // namespace call_cost_internal

// Returns function(call), which must use nothing of its context but the settings.
// `shared_arguments` may be the owner of call.arguments, which saves a copy.
template <typename T>
T CallWithCost(size_t cost, T (*function)(const FunctionCall&), const FunctionCall& call,
               const std::shared_ptr<const Row>& shared_arguments = nullptr) {
  AddWork(cost);
  if (cost > call_cost_internal::kMaxOnLoopCost) [[unlikely]]
    return call_cost_internal::CallOffLoop(function, call, shared_arguments);
  return function(call);
}

}  // namespace snapshard::sql
