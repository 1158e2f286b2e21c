#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/fields.h"

namespace snapshard::bench {

// The times at which writes were acknowledged, to 1/64 s. Merging is exact.
class WriteTimeline {
 public:
  // A time without a write, from the start of the warm-up.
  struct Gap {
    double start_s = 0;
    double duration_s = 0;

    bool operator==(const Gap&) const = default;
  };

  // Requires: time_s >= 0.
  void Record(double time_s);
  void Merge(const WriteTimeline& other);
  // Returns the gaps within the seconds from `first_second` up to `end_second`, in the order of
  // time. Each is up to 2/64 s shorter than the exact one.
  std::vector<Gap> ListGaps(uint32_t first_second, uint32_t end_second) const;

  SNAPSHARD_FIELDS(slots_by_second_)

 private:
  std::map<uint32_t, uint64_t> slots_by_second_;  // One bit for each 1/64 s with a write.
};

}  // namespace snapshard::bench
