#include "sql/executor/row_limits.h"

#include "common/query_memory.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

// Holds the largest array or aggregate state, and the largest string beside it.
constexpr size_t kMaxRowSize = size_t{1280} << 20;

}  // namespace

Error TruncateError(const Error& error) {
  constexpr size_t kMaxTextSize = size_t{64} << 10;
  Error result = error;
  for (std::string* text :
       {&result.message, &result.detail, &result.row_detail, &result.hint, &result.context}) {
    text->resize(TruncateUtf8(*text, kMaxTextSize).size());
    text->shrink_to_fit();
  }
  return result;
}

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
