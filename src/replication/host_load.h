#pragma once

#include <cstdint>

#include "common/codec.h"

namespace snapshard {

// Shares of the recent time of all CPUs of a host.
struct HostLoad {
  uint8_t stolen_percent = 0;   // The hypervisor ran something else.
  uint8_t busy_percent = 0;     // Stolen, or used by threads without a lowered priority.
  uint8_t process_percent = 0;  // Used by the calling process.

  SNAPSHARD_FIELDS(stolen_percent, busy_percent, process_percent)
};

}  // namespace snapshard
