#pragma once

#include <cstddef>
#include <string>

namespace snapshard {

// Empties a reused buffer. It frees a large one, so that an idle connection holds little memory.
inline void ClearBuffer(std::string& buffer) {
  constexpr size_t kMaxRetainedCapacity = size_t{512} << 10;
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedCapacity) buffer.shrink_to_fit();
}

// Removes the first `consumed_size` bytes of a queue if they are most of it, so that each byte
// moves about once. Returns the number of bytes removed.
inline size_t DiscardConsumedPrefix(std::string& buffer, size_t consumed_size) {
  if (consumed_size <= buffer.size() / 2) return 0;
  buffer.erase(0, consumed_size);
  if (buffer.empty()) ClearBuffer(buffer);
  return consumed_size;
}

}  // namespace snapshard
