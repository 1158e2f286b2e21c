#include "bench/write_timeline.h"

namespace snapshard::bench {
namespace {

constexpr uint32_t kSlotsPerSecond = 64;
constexpr double kSlotDurationS = 1.0 / kSlotsPerSecond;

}  // namespace

void WriteTimeline::Record(double time_s) {
  const auto slot = static_cast<uint64_t>(time_s * kSlotsPerSecond);
  slots_by_second_[slot / kSlotsPerSecond] |= uint64_t{1} << (slot % kSlotsPerSecond);
}

void WriteTimeline::Merge(const WriteTimeline& other) {
  for (const auto& [second, slots] : other.slots_by_second_) slots_by_second_[second] |= slots;
}

std::vector<WriteTimeline::Gap> WriteTimeline::ListGaps(uint32_t first_second,
                                                        uint32_t end_second) const {
  std::vector<Gap> gaps;
  bool is_in_gap = false;
  for (uint32_t second = first_second; second < end_second; ++second) {
    const auto entry = slots_by_second_.find(second);
    const uint64_t slots = entry == slots_by_second_.end() ? 0 : entry->second;
    for (uint32_t slot = 0; slot < kSlotsPerSecond; ++slot) {
      const bool is_empty = (slots >> slot & 1) == 0;
      if (is_empty && !is_in_gap) gaps.push_back({.start_s = second + slot * kSlotDurationS});
      if (is_empty) gaps.back().duration_s += kSlotDurationS;
      is_in_gap = is_empty;
    }
  }
  return gaps;
}

}  // namespace snapshard::bench
