#pragma once

#include <cstddef>

namespace snapshard {

// Starts loading `size` bytes into the processor's cache. `address` need not be valid.
//
// A loop's connections do not fit in the cache, and a miss takes 200 ns or more on a virtual
// machine. Misses that start together, or before a system call, overlap
// (journal/coordinator-cpu.md).
inline void Prefetch(const void* address, size_t size = 1) {
  constexpr size_t kCacheLineSize = 64;
  const auto* bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < size; offset += kCacheLineSize)
    __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + size - 1);
}

}  // namespace snapshard
