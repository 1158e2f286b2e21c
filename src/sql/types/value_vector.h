#pragma once

#include <algorithm>
#include <iterator>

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

// Appends a NULL and returns it. It is a checkpoint, so a loop ends once the memory is exhausted.
inline Value& AppendValue(Row& values, MemoryCharge& charge) {
  ReserveValues(values, values.size() + 1, charge);
  AddWork(16);
  return values.emplace_back();
}

}  // namespace snapshard::sql
