#include "sql/executor/exchange_buffer.h"

#include "common/codec.h"
#include "common/computation.h"
#include "common/preemptible_copy.h"

namespace snapshard::sql {

Result<PartitionSegment> ReadSegment(std::string_view& block) {
  Decoder decoder(block);
  const auto segment = decoder.Read<PartitionSegment>();
  if (decoder.HasFailed() || segment.partition >= kPartitionCount)
    return MakeError(sql_state::kDataCorrupted, "malformed block of an exchange");
  block = decoder.GetRemainingBytes();
  return segment;
}

Status ExchangeBuffer::AddBlock(std::string_view block) {
  constexpr size_t kSegmentCost = 64;
  while (!block.empty()) {
    ASSIGN_OR_RETURN(const PartitionSegment segment, ReadSegment(block));
    Partition& partition = partitions_[segment.partition];
    if (partition.pieces.empty() || partition.pieces.back().size() >= piece_size_bytes_)
      partition.pieces.emplace_back();
    AppendPreemptibly(segment.rows, partition.pieces.back());
    partition.size_bytes += segment.rows.size();
    total_size_bytes_ += segment.rows.size();
    piece_charge_.AddSize(std::ssize(segment.rows));
    AddWork(kSegmentCost);
  }
  return std::cmp_greater(piece_charge_.GetSize(), memory_budget_bytes_) ? SpillPieces() : Status();
}

Status ExchangeBuffer::SpillPieces() {
  for (Partition& partition : partitions_) {
    for (const std::string& piece : std::exchange(partition.pieces, {})) {
      ASSIGN_OR_RETURN(partition.spilled_pieces.emplace_back(), file_.Append(piece));
      extent_charge_.AddSize(sizeof(SpillFile::Extent));
    }
  }
  piece_charge_.SetSize(0);
  return {};
}

Status ExchangeBuffer::AppendPiece(size_t partition, size_t piece_index, std::string& output) {
  const std::vector<SpillFile::Extent>& spilled_pieces = partitions_[partition].spilled_pieces;
  if (piece_index < spilled_pieces.size()) {
    RETURN_IF_ERROR(file_.Read(spilled_pieces[piece_index], read_buffer_));
    AppendPreemptibly(read_buffer_, output);
  } else {
    AppendPreemptibly(partitions_[partition].pieces[piece_index - spilled_pieces.size()], output);
  }
  return {};
}

}  // namespace snapshard::sql
