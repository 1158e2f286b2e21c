#pragma once

// Counts of completed file operations, which tell a slow disk from a hung one.

#include <atomic>
#include <cstdint>

namespace snapshard {

using IoCounter = std::atomic<uint64_t>;

// While it exists, `counter` counts the operations that this thread completes on a store's files.
// Unless it is null, `is_reading` tells whether this thread is in a FileReadScope.
class IoCountingScope {
 public:
  explicit IoCountingScope(IoCounter& counter, std::atomic<bool>* is_reading = nullptr);
  IoCountingScope(const IoCountingScope&) = delete;
  ~IoCountingScope();
};

// Encloses one read of a file, and counts it at its end. Has no effect outside an IoCountingScope.
class FileReadScope {
 public:
  FileReadScope();
  FileReadScope(const FileReadScope&) = delete;
  ~FileReadScope();
};

}  // namespace snapshard
