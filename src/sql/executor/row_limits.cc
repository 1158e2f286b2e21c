#include "sql/executor/row_limits.h"

#include "common/query_memory.h"

namespace snapshard::sql {
namespace {

// Holds the largest array or aggregate state, and the largest string beside it.
constexpr size_t kMaxRowSize = size_t{1280} << 20;

}  // namespace

Status CheckLargeRowSize(size_t size_bytes) {
  if (size_bytes > kMaxRowSize) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "intermediate row of {} bytes exceeds the limit of {} bytes", size_bytes,
                     kMaxRowSize);
  }
  if (ExceedsQueryMemoryShare(static_cast<int64_t>(size_bytes))) return MakeQueryMemoryError();
  return {};
}

}  // namespace snapshard::sql
