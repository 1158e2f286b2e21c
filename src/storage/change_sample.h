#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace snapshard {

// A sample of a sequence of writes that a lower level of storage lacks. Whether a write adds an
// entry takes a read of that level, so only the sampled keys are read.
class ChangeSample {
 public:
  // Counts a write. If it returns true, DescribeWrite() follows, unless the write has no effect.
  bool CountWrite();
  void DescribeWrite(std::string_view key, bool is_deletion);

  // Returns the lower level's `entry_count` after all counted writes.
  Result<uint64_t> AdjustCount(uint64_t entry_count,
                               absl::FunctionRef<Result<bool>(std::string_view key)> has_key) const;

 private:
  static constexpr size_t kMaxSampledCount = 256;

  struct Write {
    uint64_t rank = 0;
    std::string key;  // Empty if the write has no effect.
    bool is_deletion = false;
  };

  std::vector<Write> writes_;  // Those whose rank does not exceed `max_rank_`.
  uint64_t max_rank_ = UINT64_MAX;
  uint64_t write_count_ = 0;
};

}  // namespace snapshard
