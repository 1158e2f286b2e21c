#pragma once

#include <algorithm>
#include <iterator>
#include <memory>

#include "common/background_destruction.h"
#include "common/computation.h"
#include "common/query_memory.h"
#include "sql/types/value.h"

namespace snapshard::sql {

// Grows the capacity of `values` geometrically to at least `min_count`, and sets `charge` to match.
// Unlike std::vector::reserve(), it can be preempted while it moves millions of values.
inline void ReserveValues(Row& values, size_t min_count, MemoryCharge& charge) {
  if (min_count <= values.capacity()) return;
  Row new_values;
  new_values.reserve(std::max(min_count, values.capacity() + values.capacity() / 2));
  charge.SetSize(static_cast<int64_t>(new_values.capacity() * sizeof(Value)));
  for (Value& value : values) {
    new_values.push_back(std::move(value));
    AddWork(4);
  }
  values.swap(new_values);
}

// For a destructor: leaves the work to another thread if `values` has very many elements.
inline void ReleaseValuesIfMany(Row& values) {
  constexpr size_t kMinCount = size_t{1} << 17;
  if (values.size() < kMinCount) [[likely]]
    return;
  // The charge is extrapolated, because reading every value is most of the cost of freeing them.
  constexpr size_t kStride = 61;
  size_t sampled_size = 0;
  for (size_t index = 0; index < values.size(); index += kStride)
    sampled_size += values[index].GetMemorySize() - sizeof(Value);
  DestroyInBackground(std::make_shared<const Row>(std::exchange(values, {})),
                      static_cast<int64_t>(kStride * sampled_size));
}

// Appends a NULL and returns it. It is a checkpoint, so a loop ends once the memory is exhausted.
inline Value& AppendValue(Row& values, MemoryCharge& charge) {
  ReserveValues(values, values.size() + 1, charge);
  AddWork(16);
  return values.emplace_back();
}

}  // namespace snapshard::sql
