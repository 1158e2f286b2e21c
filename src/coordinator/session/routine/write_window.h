#pragma once

#include <list>

#include "coordinator/session/state/portal.h"
#include "sql/executor/calling_statement.h"

namespace snapshard {

// The deferred writes of one call, or of all AFTER triggers of one statement.
class WriteWindow final : public sql::DeferredWrites {
 public:
  // Counts a write that could be deferred, and returns whether it should be.
  bool AdmitWrite() { return ++write_count_ > kAwaitedWriteCount; }
  // Takes over the execution of `portal`, and waits while the window is full. Fails as
  // AwaitOutcomes() does. Requires: its refill has started, and sends no further request.
  Task<Status> AddWrite(const Portal& portal, std::string_view routine_name, size_t line_number);
  bool IsEmpty() const { return writes_.empty(); }
  Task<Status> AwaitOutcomes() override { return AwaitOldestWrites(0); }

 private:
  // So a short transaction takes its locks in the order of its statements.
  static constexpr uint64_t kAwaitedWriteCount = 4;
  static constexpr size_t kMaxWriteCount = 64;
  static constexpr size_t kMaxParameterSize = size_t{1} << 20;  // Of all writes, in bytes.

  struct Write {
    std::shared_ptr<PortalRows> rows;
    std::string routine_name;
    size_t line_number = 0;
    size_t parameter_size = 0;
  };

  Task<Status> AwaitOldestWrites(size_t max_remaining_count);

  std::list<Write> writes_;  // Oldest first.
  size_t parameter_size_ = 0;
  uint64_t write_count_ = 0;
  Status failure_;
};

}  // namespace snapshard
