#include "sql/executor/sorter.h"

#include <algorithm>
#include <cstring>

#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

constexpr size_t kBlockSizeBytes = 64 << 10;
constexpr size_t kMinExcessRowCount = 256;

struct RecordHeader {
  uint32_t key_size = 0;
  uint32_t row_size = 0;
};

std::pair<uint64_t, uint64_t> GetKeyPrefix(std::string_view key) {
  constexpr size_t kPrefixSize = 15;
  uint64_t words[2] = {};
  std::memcpy(words, key.data(), std::min(key.size(), kPrefixSize));
  return {__builtin_bswap64(words[0]),
          __builtin_bswap64(words[1]) | (key.size() > kPrefixSize ? 1 : 0)};
}

}  // namespace

Sorter::Sorter(std::vector<OrderedPosition> keys, size_t memory_budget_bytes,
               uint64_t max_row_count)
    : keys_(std::move(keys)),
      memory_budget_bytes_(memory_budget_bytes),
      max_row_count_(std::max<uint64_t>(max_row_count, 1)) {}

Sorter::Record Sorter::ParseRecord(const char* start) {
  RecordHeader header;
  std::memcpy(&header, start, sizeof(header));
  const char* key = start + sizeof(header);
  return {.key = {key, header.key_size},
          .row = {key + header.key_size, header.row_size},
          .bytes = {start, sizeof(header) + header.key_size + header.row_size}};
}

Status Sorter::AddRow(RowView row) {
  const size_t offset = records_.size();
  const size_t key_offset = offset + sizeof(RecordHeader);
  records_.resize(key_offset);
  for (const OrderedPosition& key : keys_) AppendKey(row[key.position], key.order, records_);
  const std::string_view key = std::string_view(records_).substr(key_offset);
  if (cutoff_key_ && key >= *cutoff_key_) {
    records_.resize(offset);
    return {};
  }
  entries_.push_back({GetKeyPrefix(key), offset});
  AppendRow(row, records_);
  if (records_.size() - key_offset > UINT32_MAX) {
    return MakeError(sql_state::kProgramLimitExceeded, "row of {} bytes is too large to sort",
                     records_.size() - key_offset);
  }
  const RecordHeader header{static_cast<uint32_t>(key.size()),
                            static_cast<uint32_t>(records_.size() - key_offset - key.size())};
  std::memcpy(records_.data() + offset, &header, sizeof(header));

  if (entries_.size() / 2 >= std::max<uint64_t>(max_row_count_, kMinExcessRowCount)) {
    DiscardExcessRows();
  }
  const size_t size_bytes = records_.size() + entries_.size() * sizeof(Entry);
  return size_bytes > memory_budget_bytes_ ? WriteRun() : Status();
}

Sorter::Record Sorter::GetSortedRecord(size_t index) const {
  constexpr size_t kPrefetchDistance = 16;
  if (index + kPrefetchDistance < entries_.size())
    __builtin_prefetch(records_.data() + entries_[index + kPrefetchDistance].offset);
  return GetRecord(entries_[index]);
}

void Sorter::SortEntries() {
  std::ranges::sort(entries_, [&](const Entry& left, const Entry& right) {
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    const bool is_truncated = (left.key_prefix.second & 1) != 0;
    const int order = is_truncated ? GetRecord(left).key.compare(GetRecord(right).key) : 0;
    return order != 0 ? order < 0 : left.offset < right.offset;
  });
}

void Sorter::DiscardExcessRows() {
  SortEntries();
  entries_.resize(max_row_count_);
  cutoff_key_ = GetRecord(entries_.back()).key;
  std::string records;
  for (Entry& entry : entries_) {
    const std::string_view bytes = GetRecord(entry).bytes;
    entry.offset = records.size();
    records += bytes;
  }
  records_ = std::move(records);
}

Status Sorter::WriteRun() {
  SortEntries();
  if (!file_) file_ = std::make_unique<SpillFile>();
  Run& run = runs_.emplace_back();
  std::string block;
  for (size_t index = 0; index < entries_.size(); ++index) {
    block += GetSortedRecord(index).bytes;
    if (block.size() < kBlockSizeBytes && index + 1 < entries_.size()) continue;
    ASSIGN_OR_RETURN(run.blocks.emplace_back(), file_->Append(block));
    block.clear();
  }
  entries_.clear();
  records_.clear();
  return {};
}

Result<bool> Sorter::AdvanceRun(Run& run) {
  const char* next = run.head.bytes.data() + run.head.bytes.size();
  if (run.next_block == 0 || next == run.bytes.data() + run.bytes.size()) {
    if (run.next_block == run.blocks.size()) return false;
    RETURN_IF_ERROR(file_->Read(run.blocks[run.next_block++], run.bytes));
    next = run.bytes.data();
  }
  run.head = ParseRecord(next);
  return true;
}

bool Sorter::IsRunAfter(size_t left, size_t right) const {
  const int order = runs_[left].head.key.compare(runs_[right].head.key);
  return order != 0 ? order > 0 : left > right;
}

Status Sorter::Sort() {
  if (runs_.empty()) {
    SortEntries();
    return {};
  }
  RETURN_IF_ERROR(WriteRun());
  records_.shrink_to_fit();
  entries_.shrink_to_fit();
  for (size_t index = 0; index < runs_.size(); ++index) {
    ASSIGN_OR_RETURN(const bool has_head, AdvanceRun(runs_[index]));
    if (has_head) heap_.push_back(index);
  }
  std::ranges::make_heap(heap_, std::bind_front(&Sorter::IsRunAfter, this));
  return {};
}

Status Sorter::ReadRow(std::span<Value> row) {
  if (runs_.empty()) {
    std::string_view bytes = GetSortedRecord(next_entry_++).row;
    return sql::ReadRow(bytes, row);
  }
  const auto is_after = [this](size_t left, size_t right) { return IsRunAfter(left, right); };
  std::ranges::pop_heap(heap_, is_after);
  Run& run = runs_[heap_.back()];
  RETURN_IF_ERROR(sql::ReadRow(run.head.row, row));
  ASSIGN_OR_RETURN(const bool has_head, AdvanceRun(run));
  if (has_head) {
    std::ranges::push_heap(heap_, is_after);
  } else {
    heap_.pop_back();
  }
  return {};
}

}  // namespace snapshard::sql
