#pragma once

// A lock marker records that a transaction locked a row without writing it. It is the deletion of a
// key that never has a row, so it is logged, replayed and indexed like any write, and is stored
// only while a pinned snapshot does not see it.

#include <string>
#include <string_view>

#include "txn/identifiers.h"

namespace snapshard {

// The exclusive holders of a row finish in the order of the log. Its shared holders do not.
enum class LockMarkerKind : char { kExclusive, kShared };

// StorageId 0, which no table or index has.
inline constexpr std::string_view kLockMarkerPrefix{"\0\0\0\0", sizeof(StorageId)};

inline void EncodeLockMarkerKey(std::string_view row_key, LockMarkerKind kind, std::string& key) {
  key.assign(kLockMarkerPrefix).append(row_key).push_back(static_cast<char>(kind));
}

inline bool IsLockMarker(std::string_view key) { return key.starts_with(kLockMarkerPrefix); }

// Requires: IsLockMarker(key).
inline std::string_view GetMarkedRowKey(std::string_view key) {
  return key.substr(kLockMarkerPrefix.size(), key.size() - kLockMarkerPrefix.size() - 1);
}

// Requires: IsLockMarker(key).
inline bool IsSharedLockMarker(std::string_view key) {
  return key.back() == static_cast<char>(LockMarkerKind::kShared);
}

}  // namespace snapshard
