#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "txn/identifiers.h"

namespace snapshard {

// The most IDs that one delta assigns.
inline constexpr uint64_t kMaxDeltaBeginCount = uint64_t{1} << 22;

// The difference between the snapshots of two consecutive versions.
struct Delta {
  uint64_t begin_count = 0;                 // The increase of xmax.
  std::vector<TransactionId> finished_ids;  // Strictly decreasing, and below the new xmax.
};

// Appends the distance of each ID from the one before it (from `xmax` for the first) as a varint.
// Requires: `ids` is strictly decreasing and below `xmax`.
void EncodeDecreasingIds(std::span<const TransactionId> ids, TransactionId xmax,
                         std::string& output);
[[nodiscard]] bool DecodeDecreasingIds(std::string_view bytes, TransactionId xmax,
                                       std::vector<TransactionId>& ids);

// The encoding is begin_count as a varint, then the finished IDs as above.
std::string EncodeDelta(const Delta& delta, TransactionId previous_xmax);
[[nodiscard]] bool DecodeDelta(std::string_view bytes, TransactionId previous_xmax, Delta& delta);

// Consecutive encoded deltas, each preceded by its length.
struct DeltaRange {
  SnapshotVersion first_version = 0;
  std::string_view bytes;

  SNAPSHARD_FIELDS(first_version, bytes)
};

// The most recent encoded deltas in one buffer, so that forwarding any range is one copy.
class DeltaLog {
 public:
  // Keeps at least the last `retained_size` bytes, and at most twice that.
  explicit DeltaLog(size_t retained_size) : retained_size_(retained_size) {}

  // Discards all deltas. The next one has version `version` + 1.
  void Reset(SnapshotVersion version);
  void Append(std::string_view encoded_delta);

  // Returns the deltas in (after_version, last_version], or nothing if some are not retained.
  // The next change invalidates the result. Requires: last_version has been appended.
  std::optional<DeltaRange> GetRange(SnapshotVersion after_version,
                                     SnapshotVersion last_version) const;

 private:
  size_t retained_size_;
  std::string bytes_;
  SnapshotVersion base_version_ = 0;
  // Element i is the position, in the stream of all deltas, of the end of base_version_ + i.
  std::deque<uint64_t> end_positions_{0};
};

}  // namespace snapshard
