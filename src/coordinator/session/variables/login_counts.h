#pragma once

#include <cstdint>
#include <memory>

#include "common/fields.h"

namespace snapshard {

// The sessions of one role, for its connection limit.
struct LoginCounts {
  uint32_t admitted_count = 0;
  uint32_t pending_count = 0;  // They are being checked against the limit.

  SNAPSHARD_FIELDS(admitted_count, pending_count)
};

// Adds 1 to a count, which outlives it, for as long as it exists.
using CountedLogin = std::unique_ptr<uint32_t, void (*)(uint32_t*)>;

inline CountedLogin CountLogin(uint32_t& count) {
  return {&++count, [](uint32_t* incremented_count) { --*incremented_count; }};
}

}  // namespace snapshard
