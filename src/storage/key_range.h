#pragma once

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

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

// Returns -1, 0 or 1. Unlike std::string_view::compare(), it makes no call for keys of 8 bytes or
// more.
inline int CompareKeys(std::string_view left, std::string_view right) {
  constexpr size_t kWordSize = sizeof(uint64_t);
  const size_t size = std::min(left.size(), right.size());
  if (size < kWordSize) return std::clamp(left.compare(right), -1, 1);
  const auto load_word = [](const char* bytes) {
    return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes));
  };
  // The last word overlaps the one before it.
  for (size_t offset = 0;; offset = std::min(offset + kWordSize, size - kWordSize)) {
    const uint64_t left_word = load_word(left.data() + offset);
    const uint64_t right_word = load_word(right.data() + offset);
    if (left_word != right_word) return left_word < right_word ? -1 : 1;
    if (offset + kWordSize == size) return (left.size() > size) - (right.size() > size);
  }
}

inline bool IsEmpty(const KeyRange& range) { return range.begin >= range.end; }

inline bool Contains(const KeyRange& range, std::string_view key) {
  return CompareKeys(key, range.begin) >= 0 && CompareKeys(key, range.end) < 0;
}

// Removes the keys that follow `key` in scan order. Requires: Contains(range, key).
void TruncateAfter(KeyRange& range, std::string_view key);

// Removes `prefix`, which starts where `range` starts in scan order.
void RemovePrefix(KeyRange& range, const KeyRange& prefix);

inline constexpr size_t kMaxShortBoundSize = 4096;

// Returns a superset of `range` whose bounds have at most kMaxShortBoundSize bytes.
KeyRange ShortenBounds(const KeyRange& range);

// Returns the keys of `storage_id`. Requires: it is not the highest StorageId.
KeyRange GetStorageRange(StorageId storage_id);

// Returns the keys of every storage.
KeyRange GetFullRange();

// A union of key ranges, with lookups in logarithmic time.
class KeyRangeSet {
 public:
  // `ranges` may be unordered, empty and overlapping.
  explicit KeyRangeSet(std::vector<KeyRange> ranges);

  bool ContainsKey(std::string_view key) const;

 private:
  std::vector<KeyRange> ranges_;  // Neither their begins nor their ends decrease.
};

}  // namespace snapshard
