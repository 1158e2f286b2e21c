#pragma once

#include <string>

#include "coordinator/session/host/session_host.h"
#include "coordinator/session/state/session_state.h"
#include "sql/executor/row_limits.h"
#include "sql/types/container_text.h"

namespace snapshard {

// Whether formatting `row` could hold the loop for more than a few milliseconds.
inline bool IsWideRow(sql::RowView row) {
  size_t text_size = 0;
  for (const sql::Value& value : row) {
    const bool is_container =
        value.GetKind() == sql::ValueKind::kArray || value.GetKind() == sql::ValueKind::kRecord;
    // Each further level of nesting can double the quotes.
    text_size += value.GetMemorySize() << (is_container ? sql::GetContainerDepth(value) - 1 : 0);
  }
  return text_size > (size_t{512} << 10);
}

// Runs write(row, output), which returns a Status and owns what it uses, on the background thread,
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
                      co_await session.interrupter.RunInterruptibly(
                          session.host.GetFormattingThread().Run(std::move(job))));
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  session.connection.Flush();
  session.connection.GetOutput() = std::move(output);
  co_return {};
}

}  // namespace snapshard
