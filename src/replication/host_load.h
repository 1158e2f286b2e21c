#pragma once

#include <cstdint>

#include "common/codec.h"

namespace snapshard {

// Shares of the recent time of all CPUs of a host.
struct HostLoad {
  uint8_t stolen_percent = 0;   // The hypervisor ran something else.
  uint8_t busy_percent = 0;     // Stolen, or used by threads without a lowered priority.
  uint8_t process_percent = 0;  // Used by the calling process.
  uint8_t used_percent = 0;     // Stolen, or used by any thread.
  // The share of the elapsed time in which the calling thread waited for a CPU.
  uint8_t cpu_wait_percent = 0;

  SNAPSHARD_FIELDS(stolen_percent, busy_percent, process_percent)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(used_percent), AddedIn<5>(cpu_wait_percent))
};

}  // namespace snapshard
