#pragma once

#include <cstddef>

#include "common/computation.h"
#include "common/status.h"
#include "sql/types/value.h"

namespace snapshard::sql {

Status CheckLargeRowSize(size_t size_bytes);

// Returns `error` with each text, which may quote a value of any size, cut to 64 KiB.
Error TruncateError(const Error& error);

// Precedes each encoding of a row, and accounts for its work. Values share their contents, so a row
// can be far larger than the memory that it holds. Returns 54000 or 53200 if it is too large.
inline Status AdmitRowEncoding(RowView row) {
  constexpr size_t kMinLargeRowSize = size_t{1} << 20;
  const size_t size_bytes = GetMemorySize(row);
  AddWork(size_bytes / 4);
  return size_bytes < kMinLargeRowSize ? Status() : CheckLargeRowSize(size_bytes);
}

}  // namespace snapshard::sql
