#include "sql/executor/sorter.h"

#include <algorithm>

#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

constexpr size_t kRunSizeBytes = 512 << 10;
constexpr size_t kBlockSizeBytes = 64 << 10;
constexpr size_t kMinExcessRowCount = 256;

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

Status Sorter::AddRow(RowView row) {
  const size_t offset = records_.size();
  const size_t key_offset = offset + sizeof(SortRecord::Header);
  records_.resize(key_offset);
  for (const OrderedPosition& key : keys_) AppendKey(row[key.position], key.order, records_);
  const size_t key_size = records_.size() - key_offset;
  const std::string_view key(records_.data() + key_offset, key_size);
  if (cutoff_key_ && key >= *cutoff_key_) {
    records_.resize(offset);
    return {};
  }
  entries_.push_back({GetKeyPrefix(key), offset});
  AppendRow(row, records_);
  const size_t size = records_.size() - key_offset;
  if (size > UINT32_MAX)
    return MakeError(sql_state::kProgramLimitExceeded, "row of {} bytes is too large to sort",
                     size);
  const SortRecord::Header header{static_cast<uint32_t>(key_size),
                                  static_cast<uint32_t>(size - key_size)};
  std::memcpy(records_.data() + offset, &header, sizeof(header));

  if (entries_.size() / 2 >= std::max<uint64_t>(max_row_count_, kMinExcessRowCount)) {
    SortEntries();
    entries_.resize(max_row_count_);
    cutoff_key_ = GetRecord(entries_.back()).key;
    records_ = CopyRecords();
  }
  return records_.size() >= std::min(kRunSizeBytes, memory_budget_bytes_ / 4) ? FinishRun()
                                                                              : Status();
}

void Sorter::SortEntries() {
  std::ranges::sort(entries_, [&](const Entry& left, const Entry& right) {
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    const bool is_truncated = (left.key_prefix.second & 1) != 0;
    const int order = is_truncated ? GetRecord(left).key.compare(GetRecord(right).key) : 0;
    return order != 0 ? order < 0 : left.offset < right.offset;
  });
}

std::string Sorter::CopyRecords() {
  std::string records;
  records.reserve(records_.size());
  for (Entry& entry : entries_) {
    const std::string_view bytes = GetRecord(entry).bytes;
    entry.offset = records.size();
    records += bytes;
  }
  return records;
}

Status Sorter::FinishRun() {
  SortEntries();
  memory_runs_.push_back({.bytes = CopyRecords()});
  const size_t size_bytes = records_.size();
  memory_runs_size_bytes_ += size_bytes;
  entries_.clear();
  records_.clear();
  if (memory_runs_size_bytes_ <= memory_budget_bytes_ / 2) return SpillRecords(2 * size_bytes);

  RETURN_IF_ERROR(SpillRecords(SIZE_MAX));
  if (!file_) file_ = std::make_unique<SpillFile>();
  disk_runs_.emplace_back();
  memory_runs_size_bytes_ = 0;
  return merger_.Start(std::exchange(memory_runs_, {}), nullptr);
}

Status Sorter::SpillRecords(size_t size_bytes) {
  std::string block;
  for (size_t written_size = 0; written_size < size_bytes && !merger_.IsAtEnd();
       written_size += block.size()) {
    block.clear();
    while (block.size() < kBlockSizeBytes && !merger_.IsAtEnd()) {
      block += merger_.GetFirstRecord().bytes;
      RETURN_IF_ERROR(merger_.Advance());
    }
    ASSIGN_OR_RETURN(disk_runs_.back().blocks.emplace_back(), file_->Append(block));
  }
  return {};
}

Status Sorter::Sort() {
  SortEntries();
  if (disk_runs_.empty() && memory_runs_.empty()) return {};
  std::vector<SortedRun> runs = std::move(disk_runs_);
  std::ranges::move(merger_.TakeRuns(), std::back_inserter(runs));
  std::ranges::move(memory_runs_, std::back_inserter(runs));
  runs.push_back({.bytes = CopyRecords()});
  entries_.clear();
  return merger_.Start(std::move(runs), file_.get());
}

Status Sorter::ReadRow(std::span<Value> row) {
  const bool is_merging = entries_.empty();
  std::string_view bytes =
      (is_merging ? merger_.GetFirstRecord() : GetRecord(entries_[next_entry_++])).row;
  RETURN_IF_ERROR(sql::ReadRow(bytes, row));
  return is_merging ? merger_.Advance() : Status();
}

}  // namespace snapshard::sql
