#include "datanode/write_buffer.h"

namespace snapshard::datanode {

void WriteBuffer::Add(const RowWrite& row, CommandId command_id) {
  Write write{row, command_id};
  write.row.key = CopyBytes(row.key);
  if (row.value) write.row.value = CopyBytes(*row.value);
  if (!row.change.old_row.empty()) write.row.change.old_row = CopyBytes(row.change.old_row);
  // The hint makes keys that arrive in order cost one comparison.
  const auto entry = last_indexes_.try_emplace(last_indexes_.end(), Key(write.row.key), kNoIndex);
  write.previous_index = std::exchange(entry->second, static_cast<uint32_t>(writes_.GetSize()));
  writes_.Append(write);
}

void WriteBuffer::Truncate(size_t write_count) {
  for (; writes_.GetSize() > write_count; writes_.RemoveLast()) {
    const Write& write = writes_[writes_.GetSize() - 1];
    if (write.previous_index == kNoIndex) {
      last_indexes_.erase(Key(write.row.key));
    } else {
      last_indexes_[Key(write.row.key)] = write.previous_index;
    }
  }
}

bool WriteBuffer::DiscardKeys(size_t key_count) {
  if (last_indexes_.size() <= key_count) return true;
  last_indexes_.erase(std::prev(last_indexes_.end(), key_count), last_indexes_.end());
  return false;
}

const WriteBuffer::Write* WriteBuffer::Find(std::string_view key, CommandId command_end) const {
  if (last_indexes_.empty()) return nullptr;
  const Key search_key(key);
  if (last_indexes_.rbegin()->first < search_key) return nullptr;
  const auto entry = last_indexes_.find(search_key);
  return entry == last_indexes_.end() ? nullptr : FindInChain(entry->second, command_end);
}

void WriteBuffer::Scan(KeyRange& range, CommandId command_end, SliceLimit limit,
                       RowRun& run) const {
  run.Clear();
  if (IsEmpty(range)) return;
  auto first = last_indexes_.lower_bound(Key(range.begin));
  auto last = last_indexes_.lower_bound(Key(range.end));
  while (first != last) {
    const auto [key, index] = *(range.is_reverse ? --last : first++);
    if (const Write* write = FindInChain(index, command_end))
      run.Append(key.bytes, write->row.value);
    if (!run.CountKey(limit)) return TruncateAfter(range, key.bytes);
  }
}

std::optional<std::string_view> WriteBuffer::EncodeSegment(std::string_view first_key,
                                                           size_t max_size,
                                                           std::string& segment) const {
  for (auto entry = last_indexes_.lower_bound(Key(first_key)); entry != last_indexes_.end();
       ++entry) {
    if (segment.size() >= max_size) return entry->first.bytes;
    Encoder(segment).Write(writes_[entry->second].row);
  }
  return std::nullopt;
}

std::string_view WriteBuffer::CopyBytes(std::string_view bytes) {
  size_ += bytes.size();
  auto* copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  bytes.copy(copy, bytes.size());
  return {copy, bytes.size()};
}

const WriteBuffer::Write* WriteBuffer::FindInChain(uint32_t index, CommandId command_end) const {
  while (index != kNoIndex && writes_[index].command_id >= command_end) {
    index = writes_[index].previous_index;
  }
  return index == kNoIndex ? nullptr : &writes_[index];
}

}  // namespace snapshard::datanode
