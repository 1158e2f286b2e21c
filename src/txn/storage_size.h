#pragma once

#include <cstdint>

#include "common/fields.h"

namespace snapshard {

// An estimate of the newest versions of the rows or index entries in a key range.
struct StorageSize {
  StorageSize& operator+=(const StorageSize& other) {
    entry_count += other.entry_count;
    byte_count += other.byte_count;
    return *this;
  }

  uint64_t entry_count = 0;
  // Compressed for what is in table files, and uncompressed for what is only in memory.
  uint64_t byte_count = 0;

  SNAPSHARD_FIELDS(entry_count, byte_count)
};

}  // namespace snapshard
