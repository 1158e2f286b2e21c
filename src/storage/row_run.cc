#include "storage/row_run.h"

#include <algorithm>
#include <span>

#include "storage/key_range.h"

namespace snapshard {

void RowRun::Append(std::string_view key, std::optional<std::string_view> value) {
  AppendRow(key, value.value_or(""));
  if (!value) entries_.back().value_size = kDeletionSize;
}

void RowRun::Grow(size_t min_size) {
  constexpr size_t kInitialSize = 512;
  bytes_.resize(std::max({min_size, 2 * bytes_.size(), kInitialSize}));
  entries_.reserve(kInitialSize / 32);
}

void RowRun::MergeInto(const KeyRange& range, std::vector<KeyValue>& rows,
                       std::vector<KeyValue>& spare_rows) const {
  const auto end = std::ranges::partition_point(
      entries_, [&](const Entry& entry) { return Contains(range, GetKey(entry)); });
  if (end == entries_.begin()) return;

  spare_rows.resize(rows.size() + (end - entries_.begin()));
  auto output = spare_rows.begin();
  auto next_row = rows.begin();
  const int direction = range.is_reverse ? -1 : 1;
  for (const Entry& entry : std::span(entries_.begin(), end)) {
    const std::string_view key = GetKey(entry);
    if (next_row != rows.end()) {
      const auto position = std::partition_point(next_row, rows.end(), [&](const KeyValue& row) {
        return CompareKeys(row.key, key) * direction < 0;
      });
      output = std::copy(next_row, position, output);
      next_row = position != rows.end() && position->key == key ? position + 1 : position;
    }
    if (entry.value_size != kDeletionSize) {
      output->key = key;
      output->value = {key.data() + key.size(), entry.value_size};
      ++output;
    }
  }
  spare_rows.erase(std::copy(next_row, rows.end(), output), spare_rows.end());
  rows.swap(spare_rows);
}

}  // namespace snapshard
