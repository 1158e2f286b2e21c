#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "txn/storage_size.h"

namespace snapshard {

// A sample of a sequence of writes that a lower level of storage lacks. Whether a
// write adds an entry takes a read of that level, so only these are read.
class ChangeSample {
 public:
  static constexpr size_t kMaxSampledCount = 256;

  // Counts a write. If it returns true, DescribeWrite() follows, unless the write has no effect.
  bool CountWrite();
  // `value` is nothing for a deletion.
  void DescribeWrite(std::string_view key, std::optional<std::string_view> value);

  // Returns `size`, that of the lower level, after all counted writes. The count of entries is as
  // exact as in `size` for up to kMaxSampledCount writes, or if all have the same effect.
  Result<StorageSize> ApplyTo(StorageSize size,
                              absl::FunctionRef<Result<bool>(std::string_view key)> has_key) const;

 private:
  struct Write {
    uint64_t rank = 0;
    std::string key;    // Empty if the write has no effect.
    uint64_t size = 0;  // 0 for a deletion.
  };

  std::vector<Write> writes_;  // Those whose rank does not exceed `max_rank_`.
  uint64_t max_rank_ = UINT64_MAX;
  uint64_t write_count_ = 0;
};

}  // namespace snapshard
