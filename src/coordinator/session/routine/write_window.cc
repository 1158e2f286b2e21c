#include "coordinator/session/routine/write_window.h"

#include "sql/routine/interpreter.h"

namespace snapshard {

Task<Status> WriteWindow::AddWrite(const Portal& portal, std::string_view routine_name,
                                   size_t line_number) {
  size_t parameter_size = 0;
  for (const sql::Value& value : portal.parameters) parameter_size += value.GetMemorySize();
  writes_.push_back({portal.rows, std::string(routine_name), line_number, parameter_size});
  parameter_size_ += parameter_size;
  return AwaitOldestWrites(kMaxWriteCount);
}

Task<Status> WriteWindow::AwaitOldestWrites(size_t max_remaining_count) {
  while (failure_.IsOk() &&
         (writes_.size() > max_remaining_count || parameter_size_ > kMaxParameterSize)) {
    const Write& write = writes_.front();
    if (!write.rows->CanRefill()) {
      parameter_size_ -= write.parameter_size;
      writes_.pop_front();
    } else if (const Status status = co_await write.rows->Refill(); !status.IsOk()) {
      failure_ = AddErrorContext(
          status, sql::program::FormatLocation(write.routine_name, write.line_number));
      writes_.clear();  // Cancels their requests.
    }
  }
  co_return failure_;
}

}  // namespace snapshard
