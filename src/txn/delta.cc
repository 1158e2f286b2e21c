#include "txn/delta.h"

#include "common/check.h"
#include "common/codec.h"

namespace snapshard {

void EncodeDecreasingIds(std::span<const TransactionId> ids, TransactionId xmax,
                         std::string& output) {
  Encoder encoder(output);
  TransactionId previous_id = xmax;
  for (const TransactionId id : ids) {
    CHECK_LT(id, previous_id);
    encoder.WriteVarint(previous_id - id);
    previous_id = id;
  }
}

bool DecodeDecreasingIds(std::string_view bytes, TransactionId xmax,
                         std::vector<TransactionId>& ids) {
  ids.clear();
  Decoder decoder(bytes);
  for (TransactionId id = xmax; !decoder.IsAtEnd();) {
    const uint64_t distance = decoder.ReadVarint();
    if (distance == 0 || distance >= id) return false;
    id -= distance;
    ids.push_back(id);
  }
  return true;
}

std::string EncodeDelta(const Delta& delta, TransactionId previous_xmax) {
  CHECK_LE(delta.begin_count, kMaxDeltaBeginCount);
  std::string bytes = Encode(delta.begin_count);
  EncodeDecreasingIds(delta.finished_ids, previous_xmax + delta.begin_count, bytes);
  return bytes;
}

bool DecodeDelta(std::string_view bytes, TransactionId previous_xmax, Delta& delta) {
  Decoder decoder(bytes);
  delta.begin_count = decoder.ReadVarint();
  const TransactionId xmax = previous_xmax + delta.begin_count;
  return !decoder.HasFailed() && delta.begin_count <= kMaxDeltaBeginCount &&
         xmax >= previous_xmax &&
         DecodeDecreasingIds(decoder.GetRemainingBytes(), xmax, delta.finished_ids);
}

void DeltaLog::Reset(SnapshotVersion version) {
  bytes_.clear();
  base_version_ = version;
  end_positions_ = {0};
}

void DeltaLog::Append(std::string_view encoded_delta) {
  const uint64_t begin_position = end_positions_.front();
  Encoder(bytes_).Write(encoded_delta);
  end_positions_.push_back(begin_position + bytes_.size());
  if (bytes_.size() <= 2 * retained_size_) return;

  while (end_positions_.size() > 1 && end_positions_.back() - end_positions_[1] >= retained_size_) {
    end_positions_.pop_front();
    ++base_version_;
  }
  bytes_.erase(0, end_positions_.front() - begin_position);
}

std::optional<DeltaRange> DeltaLog::GetRange(SnapshotVersion after_version,
                                             SnapshotVersion last_version) const {
  if (after_version < base_version_ || after_version > last_version) return std::nullopt;
  CHECK_LT(last_version - base_version_, end_positions_.size());
  const uint64_t begin = end_positions_[after_version - base_version_];
  const uint64_t end = end_positions_[last_version - base_version_];
  return DeltaRange{
      .first_version = after_version + 1,
      .bytes = std::string_view(bytes_).substr(begin - end_positions_.front(), end - begin)};
}

}  // namespace snapshard
