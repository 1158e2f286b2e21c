#pragma once

// The encoding of a slot of the end file, in which a torn write differs from damage. Each byte has
// four bits of the record and one of two tags, which alternate between the writes of the slot. A
// torn write therefore leaves a mixture of the two tags, and nothing else.

#include <cstdint>
#include <string>
#include <string_view>

namespace snapshard::replication {

inline constexpr size_t kEndSlotSize = size_t{16} << 10;

// Even and odd frames have one slot each. Requires: `record` has at most kEndSlotSize / 2 bytes.
std::string EncodeEndSlot(std::string_view record, uint64_t frame_number);
// Returns the record, padded with zeros. It is empty unless all bytes have the same valid tag.
std::string DecodeEndSlot(std::string_view slot);
bool IsEndSlotTorn(std::string_view slot);

}  // namespace snapshard::replication
