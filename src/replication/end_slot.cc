#include "replication/end_slot.h"

#include <algorithm>
#include <array>

#include "common/check.h"

namespace snapshard::replication {
namespace {

// Neither zeros, ones, ASCII text, an inverted byte nor two flipped bits turn one into the other.
constexpr std::array<uint8_t, 2> kTags = {0xb0, 0xc0};

std::array<size_t, 2> CountTags(std::string_view slot) {
  std::array<size_t, 2> counts{};
  for (const char byte : slot) {
    for (const size_t index : {0, 1}) counts[index] += (byte & 0xf0) == kTags[index] ? 1 : 0;
  }
  return counts;
}

}  // namespace

std::string EncodeEndSlot(std::string_view record, uint64_t frame_number) {
  CHECK_LE(2 * record.size(), kEndSlotSize);
  const uint8_t tag = kTags[frame_number / 2 % 2];
  std::string slot(kEndSlotSize, static_cast<char>(tag));
  char* output = slot.data();
  for (const uint8_t byte : record) {
    *output++ = static_cast<char>(tag | (byte >> 4));
    *output++ = static_cast<char>(tag | (byte & 0x0f));
  }
  return slot;
}

std::string DecodeEndSlot(std::string_view slot) {
  std::string record;
  if (std::ranges::max(CountTags(slot)) != kEndSlotSize) return record;
  for (size_t offset = 0; offset < kEndSlotSize; offset += 2)
    record.push_back(static_cast<char>(((slot[offset] & 0x0f) << 4) | (slot[offset + 1] & 0x0f)));
  return record;
}

bool IsEndSlotTorn(std::string_view slot) {
  const auto [first_count, second_count] = CountTags(slot);
  return first_count > 0 && second_count > 0 && first_count + second_count == kEndSlotSize;
}

}  // namespace snapshard::replication
