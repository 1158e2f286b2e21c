#pragma once

// Counts of completed file operations, which tell a slow disk from a hung one.

#include <atomic>
#include <cstdint>

namespace snapshard {

using IoCounter = std::atomic<uint64_t>;

// While it exists, `counter` counts the operations that this thread completes on a store's files.
class IoCountingScope {
 public:
  explicit IoCountingScope(IoCounter& counter);
  IoCountingScope(const IoCountingScope&) = delete;
  ~IoCountingScope();
};

// Has no effect outside an IoCountingScope.
void CountIoOfThread();

}  // namespace snapshard
