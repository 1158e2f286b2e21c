#pragma once

#include <cstdint>

#include "files/file_system.h"

namespace snapshard {

// Returns 53100 if the volume of `directory` has less than `required_size` free bytes.
inline Status CheckAvailableSize(FileSystem& file_system, const Path& directory,
                                 uint64_t required_size) {
  ASSIGN_OR_RETURN(const uint64_t available_size, file_system.GetAvailableSize(directory));
  if (available_size >= required_size) return {};
  return MakeError(sql_state::kDiskFull, "the volume of {} has {} free bytes; expected at least {}",
                   directory.string(), available_size, required_size);
}

}  // namespace snapshard
