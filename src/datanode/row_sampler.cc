#include "datanode/row_sampler.h"

#include <algorithm>
#include <cmath>

#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxRowCount = 4096;
constexpr size_t kMaxReplySize = size_t{1} << 20;
constexpr size_t kMaxRowSize = size_t{32} << 10;  // Other rows represent a larger one.
// Finding a block costs far more than reading its rows, but they can be similar. The minimum still
// finds a distribution value that has a twentieth of its group's rows.
constexpr size_t kBlockRowCount = 16;
constexpr size_t kMinBlockCount = 64;

// Returns the latest version in `overlay`, committed or not.
std::optional<RowVersion> FindLatestVersion(const VersionOverlay& overlay, std::string_view key) {
  const std::vector<RowVersion> undecided_versions = overlay.ListUndecided(key);
  if (!undecided_versions.empty()) return undecided_versions[0];
  return overlay.FindNewest(key, Snapshot()).version;
}

}  // namespace

RowSampler::RowSampler(const SampleRows& command, const VersionOverlay& overlay)
    : max_row_count_(std::clamp<size_t>(command.row_count, 1, kMaxRowCount)),
      max_size_bytes_(std::max(kMaxReplySize / kMaxRowCount * max_row_count_, kMaxRowSize)) {
  for (const StorageId storage_id : command.storage_ids) {
    const KeyRange range = GetStorageRange(storage_id);
    storages_.emplace_back(range, overlay.SampleVersions(range));
  }
}

Status RowSampler::ReadStore(const RowStore& store) {
  std::vector<double> stored_counts;
  double total_count = 0;
  std::string buffer;
  for (const auto& [range, changes] : storages_) {
    ASSIGN_OR_RETURN(const uint64_t count, store.EstimateRowCount(range, {}));
    total_count += stored_counts.emplace_back(static_cast<double>(count));
    for (const std::string_view key : changes.ListKeys()) {
      ASSIGN_OR_RETURN(const RowVersion stored,
                       store.ReadNewest(key, ReadMode::kSequential, buffer));
      if (!stored.value)
        blocks_.push_back({changes.GetScale(), {{std::string(key), std::nullopt}}});
    }
  }
  for (size_t index = 0; index < storages_.size(); ++index) {
    if (stored_counts[index] == 0) continue;
    const double row_quota =
        std::ceil(static_cast<double>(max_row_count_) * stored_counts[index] / total_count);
    RETURN_IF_ERROR(ReadStoredRows(store, storages_[index].first, stored_counts[index],
                                   static_cast<size_t>(row_quota)));
  }
  return {};
}

Status RowSampler::ReadStoredRows(const RowStore& store, const KeyRange& range, double stored_count,
                                  size_t row_quota) {
  // A small range is read whole, and each sampled row is then a block of its own.
  const bool reads_all_rows = stored_count <= 2 * kMaxRowCount;
  const size_t stride =
      static_cast<size_t>(std::ceil(stored_count / static_cast<double>(row_quota)));
  std::vector<std::string> bounds;
  if (!reads_all_rows) {
    const size_t range_count =
        std::max(row_quota / kBlockRowCount, std::min(row_quota, kMinBlockCount));
    ASSIGN_OR_RETURN(bounds, store.SampleKeys(range, range_count));
  }
  const size_t block_count = bounds.size() + 1;
  // Returns the number of added rows.
  const auto add_blocks = [&](const KeyRange& part) -> Result<size_t> {
    size_t visited_count = 0;
    size_t added_count = 0;
    size_t size_bytes = 0;
    const auto add_row = [&](std::string_view key, std::string_view value) {
      // Multiples of the golden ratio are spread evenly, and unlike a stride they match no period.
      const uint64_t rank = visited_count++ * 0x9e3779b97f4a7c15;
      if (reads_all_rows && rank > UINT64_MAX / stride) return true;
      if (reads_all_rows || visited_count == 1) blocks_.push_back({.row_weight = 1});
      blocks_.back().rows.emplace_back(key, value.substr(0, kMaxRowSize + 1));
      ++added_count;
      size_bytes += key.size() + value.size();
      return size_bytes < kMaxReplySize / block_count;
    };
    const size_t key_count = reads_all_rows ? 4 * kMaxRowCount : (row_quota - 1) / block_count + 1;
    if (!IsEmpty(part)) RETURN_IF_ERROR(store.ScanStoredRows(part, key_count, add_row));
    return added_count;
  };
  // The oldest and the newest rows extend the histograms. They are often unlike the others, so they
  // represent only themselves.
  if (!bounds.empty()) {
    RETURN_IF_ERROR(add_blocks({range.begin, bounds.front()}).GetStatus());
    RETURN_IF_ERROR(add_blocks({bounds.back(), range.end, /*is_reverse=*/true}).GetStatus());
  }
  const size_t first_block_index = blocks_.size();
  size_t sampled_count = 0;
  for (size_t index = 0; index < bounds.size(); ++index) {
    ASSIGN_OR_RETURN(
        const size_t count,
        add_blocks({bounds[index], index + 1 < bounds.size() ? bounds[index + 1] : range.end}));
    sampled_count += count;
  }
  if (sampled_count == 0) {
    ASSIGN_OR_RETURN(sampled_count, add_blocks(range));
  }
  for (Block& block : std::span(blocks_).subspan(first_block_index))
    block.row_weight = stored_count / static_cast<double>(sampled_count);
  return {};
}

SampleRows::Reply RowSampler::BuildReply(const VersionOverlay& overlay) const {
  SampleRows::Reply blocks;
  double total_weight = 0;
  size_t row_count = 0;
  size_t size_bytes = 0;
  for (const Block& block : blocks_) {
    SampledBlock& result = blocks.emplace_back(block.row_weight);
    for (const auto& [key, stored_value] : block.rows) {
      const std::optional<RowVersion> version = FindLatestVersion(overlay, key);
      const std::optional<std::string_view> value = version ? version->value : stored_value;
      if (!value) continue;
      total_weight += block.row_weight;
      if (value->size() > kMaxRowSize) continue;
      ++row_count;
      size_bytes += result.rows.emplace_back(*value).size();
    }
  }
  // Keeps evenly spaced blocks within the limits, and gives them the weight of all rows.
  const double kept_share =
      std::min({static_cast<double>(2 * max_row_count_) / static_cast<double>(row_count + 1),
                static_cast<double>(max_size_bytes_) / static_cast<double>(size_bytes + 1), 1.0});
  double kept_weight = 0;
  double credit = 1;
  std::erase_if(blocks, [&](const SampledBlock& block) {
    if (block.rows.empty()) return true;
    credit += kept_share;
    if (credit < 1) return true;
    credit -= 1;
    kept_weight += block.row_weight * static_cast<double>(block.rows.size());
    return false;
  });
  for (SampledBlock& block : blocks) block.row_weight *= total_weight / kept_weight;
  return blocks;
}

}  // namespace snapshard::datanode
