#include "migrate/change_batch.h"

#include <algorithm>

namespace snapshard::migrate {
namespace {

// Replaces each unchanged field of `row` that `earlier_row` has.
void FillUnchangedFields(Tuple& row, const Tuple& earlier_row) {
  for (size_t index = 0; index < earlier_row.size(); ++index) {
    if (row[index].is_unchanged && earlier_row[index].text) row[index] = earlier_row[index];
  }
}

}  // namespace

std::string TableChanges::EncodeKey(const Tuple& row) const {
  std::string key;
  // Text has no zero byte, so that can end each field.
  const auto append = [&](const Field& field) {
    if (field.text) key.append(1, '=').append(*field.text);
    key.push_back('\0');
  };
  if (table_->key_indexes.empty()) std::ranges::for_each(row, append);
  for (const size_t index : table_->key_indexes) append(row[index]);
  return key;
}

size_t TableChanges::TakeRow(const Tuple& row) {
  const std::string key = EncodeKey(row);
  const auto entry = indexes_by_key_.find(key);
  if (entry == indexes_by_key_.end()) {
    rows_.push_back({.old_row = row, .key_hash = StringHash()(key)});
    key_hashes_.insert(rows_.back().key_hash);
    return rows_.size() - 1;
  }
  const size_t index = entry->second;
  if (const auto next = equal_indexes_.find(index); next != equal_indexes_.end()) {
    entry->second = next->second;
    equal_indexes_.erase(next);
  } else {
    indexes_by_key_.erase(entry);
  }
  return index;
}

void TableChanges::PutRow(size_t index) {
  std::string key = EncodeKey(rows_[index].new_row);
  rows_[index].key_hash = StringHash()(key);
  key_hashes_.insert(rows_[index].key_hash);
  const auto [entry, is_new] = indexes_by_key_.try_emplace(std::move(key), index);
  if (!is_new) equal_indexes_[index] = std::exchange(entry->second, index);
}

void TableChanges::Insert(Tuple new_row) {
  rows_.push_back({.new_row = std::move(new_row)});
  PutRow(rows_.size() - 1);
}

void TableChanges::Update(const Tuple& old_row, Tuple new_row) {
  FillUnchangedFields(new_row, old_row);
  if (table_->key_indexes.empty()) {
    Delete(old_row);
    return Insert(std::move(new_row));
  }
  if (!old_row.empty() && EncodeKey(old_row) != EncodeKey(new_row)) changes_keys_ = true;
  const size_t index = TakeRow(old_row.empty() ? new_row : old_row);
  FillUnchangedFields(new_row, rows_[index].new_row);
  rows_[index].new_row = std::move(new_row);
  PutRow(index);
}

void TableChanges::Delete(const Tuple& old_row) {
  const size_t index = TakeRow(old_row);
  rows_[index].new_row.clear();
}

void TableChanges::Truncate(Truncation truncation) {
  *this = TableChanges(*table_);
  truncation_ = truncation;
}

bool ChangeBatch::HasTruncation() const {
  return std::ranges::any_of(tables, [](const auto& entry) {
    return entry.second.GetTruncation() != TableChanges::Truncation::kNone;
  });
}

}  // namespace snapshard::migrate
