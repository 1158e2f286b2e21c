#include "sql/executor/row_buffer.h"

#include <algorithm>

#include "sql/executor/row_limits.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

// Of decoded rows. Small, because a hash look-up decodes a whole block for one row.
constexpr size_t kBlockSizeBytes = 16 << 10;
// A window function reads at several distant indexes in turn.
constexpr size_t kCachedBlockCount = 61;
constexpr size_t kMaxCachedBlockSizeBytes = 256 << 10;

}  // namespace

RowBuffer::RowBuffer(size_t column_count, size_t memory_budget_bytes)
    : memory_budget_bytes_(memory_budget_bytes) {
  memory_rows_.Reset(column_count);
}

void RowBuffer::Clear() {
  memory_rows_.Resize(0);
  memory_size_bytes_ = 0;
  row_count_ = 0;
  overflow_.reset();
}

Status RowBuffer::AddRow(RowView row) {
  ++row_count_;
  if (memory_size_bytes_ <= memory_budget_bytes_) {
    memory_size_bytes_ += GetMemorySize(row);
    memory_rows_.CopyRow(row);
    return {};
  }
  if (!overflow_) {
    overflow_ = std::make_unique<Overflow>();
    overflow_->last_rows.Reset(row.size());
    overflow_->cache.resize(kCachedBlockCount);
  }
  overflow_->last_rows.CopyRow(row);
  overflow_->last_rows_size_bytes += GetMemorySize(row);
  return overflow_->last_rows_size_bytes < kBlockSizeBytes ? Status() : WriteBlock();
}

Status RowBuffer::WriteBlock() {
  RowBatch& rows = overflow_->last_rows;
  overflow_->bytes.clear();
  for (size_t index = 0; index < rows.GetRowCount(); ++index) {
    RETURN_IF_ERROR(AdmitRowEncoding(rows.GetRow(index)));
    AppendRow(rows.GetRow(index), overflow_->bytes);
  }
  ASSIGN_OR_RETURN(const SpillFile::Extent extent, overflow_->file.Append(overflow_->bytes));
  overflow_->blocks.push_back({row_count_ - rows.GetRowCount(), extent});
  rows.Resize(0);
  overflow_->last_rows_size_bytes = 0;
  return {};
}

Result<RowView> RowBuffer::GetSpilledRow(size_t index) {
  CHECK_LT(index, row_count_);
  const size_t first_last_row = row_count_ - overflow_->last_rows.GetRowCount();
  if (index >= first_last_row) return RowView(overflow_->last_rows.GetRow(index - first_last_row));

  const std::vector<Block>& blocks = overflow_->blocks;
  const size_t block_index =
      std::ranges::upper_bound(blocks, index, {}, &Block::first_row_index) - blocks.begin() - 1;
  DecodedBlock& decoded = overflow_->cache[block_index % kCachedBlockCount];
  if (decoded.block_index != block_index) {
    // Wide rows are not cached beside each other.
    if (blocks[block_index].extent.size > kMaxCachedBlockSizeBytes) {
      for (DecodedBlock& block : overflow_->cache) block = {};
    }
    RETURN_IF_ERROR(overflow_->file.Read(blocks[block_index].extent, overflow_->bytes));
    decoded.rows.Reset(memory_rows_.GetColumnCount());
    for (std::string_view input = overflow_->bytes; !input.empty();) {
      RETURN_IF_ERROR(ReadRow(input, decoded.rows.AddRow()));
    }
    decoded.block_index = block_index;
  }
  return RowView(decoded.rows.GetRow(index - blocks[block_index].first_row_index));
}

}  // namespace snapshard::sql
