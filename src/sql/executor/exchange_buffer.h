#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/spill_file.h"

namespace snapshard::sql {

inline constexpr size_t kPartitionCount = 1024;

// A block, the unit of an Exchange's result, is a sequence of these.
struct PartitionSegment {
  uint32_t partition = 0;
  std::string_view rows;  // The sent columns of whole rows. A row without any is one NULL.

  SNAPSHARD_FIELDS(partition, rows)
};

// Removes the first segment from `block`, which is not empty. Fails with XX001.
Result<PartitionSegment> ReadSegment(std::string_view& block);

// The result of a stage on the coordinator, by partition and not decoded. It continues on disk past
// a memory budget.
class ExchangeBuffer {
 public:
  // The rows of a partition are kept in pieces that end once they have `piece_size_bytes`.
  ExchangeBuffer(size_t memory_budget_bytes, size_t piece_size_bytes)
      : memory_budget_bytes_(memory_budget_bytes), piece_size_bytes_(piece_size_bytes) {}

  Status AddBlock(std::string_view block);

  uint64_t GetTotalSize() const { return total_size_bytes_; }
  uint64_t GetPartitionSize(size_t partition) const { return partitions_[partition].size_bytes; }
  size_t GetPieceCount(size_t partition) const {
    return partitions_[partition].spilled_pieces.size() + partitions_[partition].pieces.size();
  }
  Status AppendPiece(size_t partition, size_t piece_index, std::string& output);

 private:
  struct Partition {
    std::vector<SpillFile::Extent> spilled_pieces;
    std::vector<std::string> pieces;
    uint64_t size_bytes = 0;
  };

  Status SpillPieces();

  size_t memory_budget_bytes_;
  size_t piece_size_bytes_;
  std::vector<Partition> partitions_{kPartitionCount};
  uint64_t total_size_bytes_ = 0;
  MemoryCharge piece_charge_;
  MemoryCharge extent_charge_;
  SpillFile file_;
  std::string read_buffer_;
};

}  // namespace snapshard::sql
