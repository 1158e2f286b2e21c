#pragma once

#include <algorithm>
#include <string>

#include "coordinator/session/query/front_end_work.h"
#include "coordinator/session/state/session_state.h"
#include "sql/executor/row_limits.h"

namespace snapshard {

// Whether formatting `row` could hold the loop for more than a few milliseconds.
inline bool IsWideRow(sql::RowView row) {
  constexpr size_t kMaxSize = size_t{512} << 10;
  constexpr size_t kMaxNumericSize = size_t{4} << 10;  // Its formatting is worse than linear.
  const size_t size = sql::GetMemorySize(row);
  if (size <= kMaxNumericSize) [[likely]]
    return false;
  return size > kMaxSize || std::ranges::any_of(row, [](const sql::Value& value) {
           if (value.GetKind() == sql::ValueKind::kArray)
             return IsWideRow(value.AsArray().elements);
           if (value.GetKind() == sql::ValueKind::kRecord)
             return IsWideRow(value.AsRecord().fields);
           return value.GetKind() == sql::ValueKind::kNumeric &&
                  value.GetMemorySize() > kMaxNumericSize;
         });
}

// Runs write(row, output), which returns a Status and owns what it uses, on another thread,
// and appends its output to the session's.
template <typename Write>
Task<Status> WriteWideRow(SessionState& session, sql::RowView row, Write write) {
  CO_RETURN_IF_ERROR(sql::AdmitRowEncoding(row));
  auto job = [write = std::move(write),
              row = sql::Row(row.begin(), row.end())]() -> Result<std::string> {
    std::string output;
    RETURN_IF_ERROR(write(row, output));
    return output;
  };
  CO_ASSIGN_OR_RETURN(std::string output,
                      co_await RunOnWorker(session, OffLoopWork::kFunctionCall, std::move(job)));
  session.connection.Flush();
  session.connection.GetOutput() = std::move(output);
  co_return {};
}

}  // namespace snapshard
