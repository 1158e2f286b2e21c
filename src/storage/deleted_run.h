#pragma once

#include "storage/key_value_store.h"

namespace snapshard {

// The error of a non-blocking scan that gives up in a long run of deleted entries. IsWouldBlock()
// accepts it. Does not allocate.
inline Status GetDeletedRunStatus() {
  static const Status kStatus =
      MakeError(sql_state::kObjectInUse, "the scan needs to skip many deleted entries");
  return kStatus;
}

inline bool IsDeletedRun(const Status& status) {
  return IsWouldBlock(status) &&
         status.GetError().message == GetDeletedRunStatus().GetError().message;
}

}  // namespace snapshard
