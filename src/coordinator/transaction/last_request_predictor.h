#pragma once

#include <array>
#include <cstdint>

namespace snapshard::coordinator {

// Predicts whether a locking request is its transaction's last request to its group before the
// commit, from what followed the same request in the latest transactions. A wrong prediction costs
// only time, so requests that collide in the table need no distinction.
class LastRequestPredictor {
 public:
  using Slot = uint16_t;

  // The counts are those of the transaction's locking requests, in total and to this group.
  static Slot ComputeSlot(uint64_t fragment_id, uint32_t request_count,
                          uint32_t group_request_count) {
    return (fragment_id * 131 + request_count * 17 + group_request_count) % kSlotCount;
  }

  bool IsLikelyLast(Slot slot) const {
    return consecutive_counts_[slot] == kRequiredConsecutiveCount;
  }
  void RecordLast(Slot slot) { consecutive_counts_[slot] += IsLikelyLast(slot) ? 0 : 1; }
  void RecordNotLast(Slot slot) { consecutive_counts_[slot] = 0; }

 private:
  static constexpr Slot kSlotCount = 4093;
  static constexpr uint8_t kRequiredConsecutiveCount = 3;

  std::array<uint8_t, kSlotCount> consecutive_counts_{};
};

}  // namespace snapshard::coordinator
