#include "storage/row_run.h"

#include <algorithm>
#include <span>

#include "storage/key_range.h"

namespace snapshard {

void RowRun::Append(std::string_view key, std::optional<std::string_view> value) {
  constexpr size_t kInitialCapacity = 512;
  const std::string_view value_bytes = value.value_or("");
  const size_t end = size_ + key.size() + value_bytes.size();
  if (end > bytes_.size()) bytes_.resize(std::max({end, 2 * bytes_.size(), kInitialCapacity}));
  std::ranges::copy(value_bytes, std::ranges::copy(key, bytes_.data() + size_).out);
  entries_.push_back({static_cast<uint32_t>(size_), static_cast<uint32_t>(key.size()),
                      value ? static_cast<uint32_t>(value->size()) : kDeletionSize});
  size_ = end;
}

void RowRun::MergeInto(const KeyRange& range, std::vector<KeyValue>& rows) const {
  const auto end = std::ranges::partition_point(
      entries_, [&](const Entry& entry) { return Contains(range, GetKey(entry)); });
  if (end == entries_.begin()) return;

  std::vector<KeyValue> merged_rows;
  merged_rows.reserve(rows.size() + (end - entries_.begin()));
  auto next_row = rows.begin();
  for (const Entry& entry : std::span(entries_.begin(), end)) {
    const std::string_view key = GetKey(entry);
    if (next_row != rows.end()) {
      const auto position = std::partition_point(next_row, rows.end(), [&](const KeyValue& row) {
        return range.is_reverse ? row.key > key : row.key < key;
      });
      merged_rows.insert(merged_rows.end(), next_row, position);
      next_row = position != rows.end() && position->key == key ? position + 1 : position;
    }
    if (entry.value_size != kDeletionSize) {
      merged_rows.push_back({key, {key.data() + key.size(), entry.value_size}});
    }
  }
  merged_rows.insert(merged_rows.end(), next_row, rows.end());
  rows = std::move(merged_rows);
}

}  // namespace snapshard
