#include "sql/executor/access_counts.h"

#include <algorithm>
#include <bit>

#include "common/cluster_version.h"
#include "common/codec.h"

// The encoding has, for each storage: its ID, a mask of its nonzero counts, and those counts. For a
// look-up it fits the inline buffer of a string.

namespace snapshard::sql {
namespace {

constexpr size_t kMaxTotalCount = 65536;  // Dropped storages are not removed one by one.
constexpr size_t kMaskWidth = 64;

}  // namespace

void MergeAccessCounts(const std::vector<StorageAccessCounts>& addition,
                       std::vector<StorageAccessCounts>& totals) {
  if (addition.empty()) return;
  std::vector<StorageAccessCounts> entries = std::exchange(totals, {});
  entries.insert(entries.end(), addition.begin(), addition.end());
  std::ranges::sort(entries, {}, &StorageAccessCounts::storage_id);
  for (const StorageAccessCounts& entry : entries) {
    if (totals.empty() || totals.back().storage_id != entry.storage_id)
      totals.push_back({entry.storage_id});
    totals.back().Add(entry);
  }
}

void ChunkAccessCounter::Add(StorageId storage_id, StorageAccessCounts::Kind kind, uint64_t count) {
  auto entry = std::ranges::find(storages_, storage_id, &StorageAccessCounts::storage_id);
  if (entry == storages_.end()) entry = storages_.insert(entry, {storage_id});
  entry->counts[kind] += count;
}

std::string ChunkAccessCounter::TakeEncodedCounts() {
  std::string bytes;
  if (GetActiveClusterVersion() < 6) return bytes;
  Encoder encoder(bytes);
  for (const auto& [storage_id, counts] : storages_) {
    uint64_t mask = 0;
    for (size_t kind = 0; kind < counts.size(); ++kind) mask |= counts[kind] == 0 ? 0 : 1U << kind;
    encoder.WriteVarint(storage_id);
    encoder.WriteVarint(mask);
    for (const uint64_t count : counts) {
      if (count != 0) encoder.WriteVarint(count);
    }
  }
  storages_.clear();
  return bytes;
}

void StatementMeter::RecordRequest(GroupId group) {
  const size_t index = group / kMaskWidth;
  if (index >= group_masks_.size()) group_masks_.resize(index + 1);
  group_masks_[index] |= uint64_t{1} << group % kMaskWidth;
}

void StatementMeter::RecordChunk(std::string_view encoded_counts) {
  for (Decoder decoder(encoded_counts); !decoder.IsAtEnd();) {
    StorageAccessCounts entry{static_cast<StorageId>(decoder.ReadVarint())};
    const uint64_t mask = decoder.ReadVarint();
    for (size_t kind = 0; kind < entry.counts.size(); ++kind)
      entry.counts[kind] = (mask >> kind & 1) == 0 ? 0 : decoder.ReadVarint();
    if (decoder.HasFailed()) return;
    read_row_count_ += entry.counts[StorageAccessCounts::kTableScanRows] +
                       entry.counts[StorageAccessCounts::kIndexScanRows];
    if (totals_.size() > kMaxTotalCount) totals_.clear();
    totals_.try_emplace(entry.storage_id, StorageAccessCounts{entry.storage_id})
        .first->second.Add(entry);
  }
}

uint64_t StatementMeter::CountAskedGroups() const {
  uint64_t count = 0;
  for (const uint64_t mask : group_masks_) count += std::popcount(mask);
  return count;
}

}  // namespace snapshard::sql
