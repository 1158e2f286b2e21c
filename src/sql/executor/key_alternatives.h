#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/query_memory.h"
#include "sql/types/comparison.h"

namespace snapshard::sql {

// The encoded key prefixes that a scan reads for lists of values on consecutive key columns. In
// every array, a NULL element matches no key, and an array that is NULL has no element.
class KeyAlternatives {
 public:
  KeyAlternatives(const Value& array, SortOrder order);

  // Appends `infix` and an element of `array` to each key: if `is_parallel`, the one at the index
  // of the key's first value, and else each one. Returns false, and changes nothing, if the keys
  // would be far larger than the arrays.
  bool Extend(std::string_view infix, const Value& array, SortOrder order, bool is_parallel);

  // Returns the distinct keys in ascending order, and gives `charge` their size.
  std::vector<std::string> TakeSortedKeys(MemoryCharge& charge);

 private:
  // An empty string stands for NULL.
  std::vector<std::string> EncodeElements(const Value& array, SortOrder order);

  // Those of one element of the first array are adjacent, and each element has equally many. An
  // empty one matches nothing.
  std::vector<std::string> keys_;
  size_t first_element_count_ = 0;
  size_t input_size_ = 0;  // In bytes, of all encoded elements.
  MemoryCharge charge_;
};

}  // namespace snapshard::sql
