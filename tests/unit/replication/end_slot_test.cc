#include "replication/end_slot.h"

#include <gtest/gtest.h>

#include <bit>

namespace snapshard::replication {
namespace {

TEST(EndSlotTest, DecodesEveryByteValue) {
  std::string record;
  while (record.size() < kEndSlotSize / 2) record.push_back(static_cast<char>(record.size()));
  for (const uint64_t frame_number : {0, 2})
    EXPECT_EQ(DecodeEndSlot(EncodeEndSlot(record, frame_number)), record);
}

TEST(EndSlotTest, APartialWriteIsTornEvenIfTheRecordIsUnchanged) {
  for (uint64_t frame_number = 0; frame_number < 4; ++frame_number) {
    const std::string new_slot = EncodeEndSlot("record", frame_number + 2);
    for (const size_t size : {size_t{1}, size_t{512}, kEndSlotSize - 1}) {
      for (const size_t offset : {size_t{0}, kEndSlotSize - size}) {
        std::string slot = EncodeEndSlot("record", frame_number);
        slot.replace(offset, size, new_slot, offset, size);
        EXPECT_TRUE(IsEndSlotTorn(slot));
        EXPECT_EQ(DecodeEndSlot(slot), "");
      }
    }
  }
}

TEST(EndSlotTest, DamageIsNotTorn) {
  for (const uint64_t frame_number : {0, 2}) {
    const std::string slot = EncodeEndSlot("record", frame_number);
    for (unsigned mask = 0; mask <= 0xff; ++mask) {
      if (std::popcount(mask) > 2 && mask != 0xff) continue;
      std::string damaged = slot;
      damaged[100] = static_cast<char>(damaged[100] ^ mask);
      EXPECT_FALSE(IsEndSlotTorn(damaged)) << mask;
    }
    for (const char byte : {'\0', '\xff', 'a'})
      EXPECT_FALSE(IsEndSlotTorn(std::string(slot).replace(512, 512, 512, byte)));
  }
}

}  // namespace
}  // namespace snapshard::replication
