#pragma once

// The IDs of temporary objects and their storage, which are in no CatalogImage. A session owns such
// an ID for as long as it holds the ID's lock at the manager.

#include <string_view>

#include "txn/identifiers.h"

namespace snapshard {

// The IDs of permanent objects are below it.
inline constexpr ObjectId kTemporarySchemaId = 0x6000'0000;
// The IDs in [kFirstLockedTemporaryId, kFirstProvisionalTemporaryId) are used cyclically.
inline constexpr ObjectId kFirstLockedTemporaryId = kTemporarySchemaId + 1;
inline constexpr ObjectId kFirstProvisionalTemporaryId = 0x7f00'0000;
// The counter that gives the position in that cycle.
inline constexpr ObjectId kTemporaryIdCounter = 1;

constexpr bool IsTemporaryId(ObjectId id) { return id >= kTemporarySchemaId && id < 0x8000'0000; }

// Whether the StorageId at the start of a row's `key` is temporary.
constexpr bool IsTemporaryKey(std::string_view key) {
  return !key.empty() && IsTemporaryId(ObjectId{static_cast<uint8_t>(key[0])} << 24);
}

}  // namespace snapshard
