#pragma once

#include <boost/endian/conversion.hpp>

#include <array>
#include <string>
#include <string_view>

#include "txn/identifiers.h"
#include "txn/shard_access.h"

namespace snapshard {

// The first bytes of a key, padded with zeros, as an integer. Keys with different prefixes compare
// as their prefixes do, which saves a cache miss on the key itself.
using KeyPrefix = unsigned __int128;

inline KeyPrefix GetKeyPrefix(std::string_view key) {
  std::array<unsigned char, sizeof(KeyPrefix)> bytes{};
  key.copy(reinterpret_cast<char*>(bytes.data()), bytes.size());
  return KeyPrefix{boost::endian::load_big_u64(bytes.data())} << 64 |
         boost::endian::load_big_u64(bytes.data() + 8);
}

inline bool IsEmpty(const KeyRange& range) { return range.begin >= range.end; }

inline bool Contains(const KeyRange& range, std::string_view key) {
  return key >= range.begin && key < range.end;
}

// Removes the keys that follow `key` in scan order. Requires: Contains(range, key).
void TruncateAfter(KeyRange& range, std::string_view key);

// Removes `prefix`, which starts where `range` starts in scan order.
void RemovePrefix(KeyRange& range, const KeyRange& prefix);

// Returns the keys of `storage_id`. Requires: it is not the highest StorageId.
KeyRange GetStorageRange(StorageId storage_id);

// Returns the keys of every storage.
KeyRange GetFullRange();

}  // namespace snapshard
