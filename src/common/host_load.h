#pragma once

#include <cstdint>

#include "common/codec.h"

namespace snapshard {

// Shares of the recent time of the CPUs on which a node may run.
struct HostLoad {
  uint8_t stolen_percent = 0;   // The hypervisor ran something else.
  uint8_t busy_percent = 0;     // Stolen, or used by threads without a lowered priority.
  uint8_t process_percent = 0;  // Used by the calling process.
  uint8_t used_percent = 0;     // Stolen, or used by any thread.
  // The share of the elapsed time in which the calling thread waited for a CPU.
  uint8_t cpu_wait_percent = 0;
  // Equal for the nodes that have the same CPUs of one kernel, whatever their addresses. 0 if it is
  // unknown.
  uint64_t cpu_set_id = 0;
  uint16_t cpu_count = 0;
  uint32_t process_millicores = 0;  // As process_percent, in thousandths of one CPU.

  SNAPSHARD_FIELDS(stolen_percent, busy_percent, process_percent)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(used_percent), AddedIn<5>(cpu_wait_percent),
                         AddedIn<6>(cpu_set_id), AddedIn<6>(cpu_count),
                         AddedIn<6>(process_millicores))
};

}  // namespace snapshard
