#include "storage/row_run.h"

#include <algorithm>

#include "storage/key_range.h"

namespace snapshard {
namespace {

// As std::partition_point(), in time that is logarithmic in the distance of the result from
// `first`.
template <typename Iterator, typename Predicate>
Iterator FindPartitionPoint(Iterator first, Iterator last, Predicate predicate) {
  ptrdiff_t step = 1;
  for (; step <= last - first && predicate(first[step - 1]); step *= 2) first += step;
  return std::partition_point(first, first + std::min(step - 1, last - first), predicate);
}

}  // namespace

void RowRun::Append(std::string_view key, std::optional<std::string_view> value) {
  const size_t end = size_ + key.size() + (value ? value->size() : 0);
  if (end > bytes_.size()) Grow(end);
  key.copy(bytes_.data() + size_, key.size());
  if (value) value->copy(bytes_.data() + size_ + key.size(), value->size());
  entries_.emplace_back(size_, key.size(), value ? value->size() : kDeletionSize);
  size_ = end;
}

void RowRun::Grow(size_t min_size) {
  constexpr size_t kInitialSize = 512;
  bytes_.resize(std::max({min_size, 2 * bytes_.size(), kInitialSize}));
  entries_.reserve(kInitialSize / 32);
}

void RowRun::MergeInto(const KeyRange& range, std::vector<KeyValue>& rows,
                       std::vector<KeyValue>& spare_rows) {
  const int direction = range.is_reverse ? -1 : 1;
  // Rows are replaced in place. Only an insertion or a deletion makes it copy them.
  spare_rows.clear();
  auto first_uncopied_row = rows.begin();
  auto next_row = rows.begin();
  for (; merged_count_ < entries_.size(); ++merged_count_) {
    const Entry& entry = entries_[merged_count_];
    const std::string_view key = GetKey(entry);
    if (!Contains(range, key)) break;
    next_row = FindPartitionPoint(next_row, rows.end(), [&](const KeyValue& row) {
      return CompareKeys(row.key, key) * direction < 0;
    });
    const bool has_row = next_row != rows.end() && next_row->key == key;
    const bool is_deletion = entry.value_size == kDeletionSize;
    const KeyValue row{key, {key.data() + key.size(), is_deletion ? 0 : entry.value_size}};
    if (has_row == is_deletion) {
      spare_rows.insert(spare_rows.end(), first_uncopied_row, next_row);
      if (!is_deletion) spare_rows.push_back(row);
      first_uncopied_row = has_row ? ++next_row : next_row;
    } else if (has_row) {
      *next_row++ = row;
    }
  }
  if (spare_rows.empty() && first_uncopied_row == rows.begin()) return;
  spare_rows.insert(spare_rows.end(), first_uncopied_row, rows.end());
  rows.swap(spare_rows);
}

}  // namespace snapshard
