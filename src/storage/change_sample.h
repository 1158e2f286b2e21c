#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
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
  void DescribeWrite(std::string_view key, std::optional<std::string_view> value);

  // Returns the keys of the sampled writes that store a value.
  std::vector<std::string_view> ListKeys() const;
  // The number of writes that each sampled one represents.
  double GetScale() const;

  // Returns the lower level's `entry_count` after all counted writes.
  Result<uint64_t> AdjustCount(uint64_t entry_count,
                               absl::FunctionRef<Result<bool>(std::string_view key)> has_key) const;
  // The same for the bytes of its keys and values. `get_size` returns 0 for an absent key.
  Result<uint64_t> AdjustSize(
      uint64_t size, absl::FunctionRef<Result<size_t>(std::string_view key)> get_size) const;

 private:
  static constexpr size_t kMaxSampledCount = 256;

  struct Write {
    uint64_t rank = 0;
    std::string key;  // Empty if the write has no effect.
    size_t size = 0;  // Of the key and the value. 0 for a deletion.
  };

  // Adds `sampled_increase`, scaled from the sampled writes to all.
  uint64_t AddScaled(uint64_t total, int64_t sampled_increase) const;

  std::vector<Write> writes_;  // Those whose rank does not exceed `max_rank_`.
  uint64_t max_rank_ = UINT64_MAX;
  uint64_t write_count_ = 0;
};

}  // namespace snapshard
