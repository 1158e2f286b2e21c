#include "manager/in_flight_list.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace snapshard::manager {
namespace {

constexpr uint64_t kBlockSize = 64;

using OwnedId = std::pair<TransactionId, InFlightList::SessionId>;

uint64_t GetBit(TransactionId transaction_id) { return uint64_t{1} << transaction_id % kBlockSize; }

}  // namespace

bool InFlightList::IdSet::Contains(TransactionId transaction_id) const {
  const auto block = blocks_.find(transaction_id / kBlockSize);
  return block != blocks_.end() && (block->second & GetBit(transaction_id)) != 0;
}

std::optional<TransactionId> InFlightList::IdSet::FindMinId() const {
  if (blocks_.empty()) return std::nullopt;
  const auto [block_index, bits] = *std::min_element(blocks_.begin(), blocks_.end());
  return block_index * kBlockSize + std::countr_zero(bits);
}

std::vector<TransactionId> InFlightList::IdSet::ListIds() const {
  std::vector<std::pair<uint64_t, uint64_t>> blocks(blocks_.begin(), blocks_.end());
  std::ranges::sort(blocks);
  std::vector<TransactionId> ids;
  for (auto [block_index, bits] : blocks) {
    for (; bits != 0; bits &= bits - 1) {
      ids.push_back(block_index * kBlockSize + std::countr_zero(bits));
    }
  }
  return ids;
}

void InFlightList::IdSet::Add(TransactionId first_id, uint64_t count) {
  while (count > 0) {
    const uint64_t offset = first_id % kBlockSize;
    const uint64_t bit_count = std::min(count, kBlockSize - offset);
    blocks_[first_id / kBlockSize] |= (UINT64_MAX >> (kBlockSize - bit_count)) << offset;
    first_id += bit_count;
    count -= bit_count;
  }
}

bool InFlightList::IdSet::Remove(TransactionId transaction_id) {
  const auto block = blocks_.find(transaction_id / kBlockSize);
  if (block == blocks_.end() || (block->second & GetBit(transaction_id)) == 0) return false;
  block->second ^= GetBit(transaction_id);
  if (block->second == 0) blocks_.erase(block);
  return true;
}

std::vector<TransactionId> InFlightList::ListOwnedIds(SessionId owner) const {
  const auto owned = owned_ids_.find(owner);
  return owned == owned_ids_.end() ? std::vector<TransactionId>() : owned->second.ListIds();
}

void InFlightList::Add(TransactionId first_id, uint64_t count, SessionId owner) {
  if (count == 0) return;
  ids_.Add(first_id, count);
  owned_ids_[owner].Add(first_id, count);
  size_ += count;
}

bool InFlightList::Remove(TransactionId transaction_id, SessionId owner) {
  const auto owned = owned_ids_.find(owner);
  if (owned == owned_ids_.end() || !owned->second.Remove(transaction_id)) return false;
  if (owned->second.IsEmpty()) owned_ids_.erase(owned);
  ids_.Remove(transaction_id);
  --size_;
  return true;
}

void InFlightList::EncodeTo(Encoder& encoder) const {
  encoder.WriteVarint(size_);
  for (const auto& [owner, ids] : owned_ids_) {
    for (const TransactionId id : ids.ListIds()) encoder.Write(OwnedId(id, owner));
  }
}

void InFlightList::DecodeFrom(Decoder& decoder) {
  for (const auto& [id, owner] : decoder.Read<std::vector<OwnedId>>()) {
    if (Contains(id)) return decoder.Fail();
    Add(id, 1, owner);
  }
}

}  // namespace snapshard::manager
