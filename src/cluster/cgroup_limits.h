#pragma once

#include <cstdint>

#include "files/file_system.h"

namespace snapshard::cluster {

struct CgroupLimits {
  uint64_t core_count = UINT64_MAX;   // The CPU quota, rounded up.
  uint64_t memory_size = UINT64_MAX;  // In bytes.
};

// Returns the lowest limits of a process's cgroups and their visible ancestors, in version 1 and 2.
// A file that is missing or malformed sets no limit.
CgroupLimits ReadCgroupLimits(const Path& process_directory = "/proc/self");

}  // namespace snapshard::cluster
