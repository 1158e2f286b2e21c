#include "sql/executor/sorter.h"

#include <algorithm>

#include "common/preemptible_copy.h"
#include "sql/executor/row_limits.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

constexpr size_t kRunSizeBytes = 512 << 10;
constexpr size_t kBlockSizeBytes = 64 << 10;
// Saves a small budget many passes over narrow rows.
constexpr size_t kMinMergeBudgetBytes = 16 << 20;
constexpr size_t kRecordCost = 64;  // Of sorting or merging one record, for AddWork().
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
  RETURN_IF_ERROR(AdmitRowEncoding(row));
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
  memory_charge_.SetSize(memory_runs_size_bytes_ + records_.capacity() +
                         entries_.capacity() * sizeof(Entry));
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
  AddWork(entries_.size() * kRecordCost);
}

std::string Sorter::CopyRecords() {
  std::string records;
  records.reserve(records_.size());
  for (Entry& entry : entries_) {
    const std::string_view bytes = GetRecord(entry).bytes;
    entry.offset = records.size();
    AppendPreemptibly(bytes, records);
  }
  return records;
}

Status Sorter::FinishRun() {
  SortEntries();
  memory_runs_.push_back({.bytes = CopyRecords()});
  memory_runs_size_bytes_ += records_.size();
  entries_.clear();
  records_.clear();
  if (memory_runs_size_bytes_ <= memory_budget_bytes_) return {};

  if (!file_) file_ = std::make_unique<SpillFile>();
  memory_runs_size_bytes_ = 0;
  ASSIGN_OR_RETURN(disk_runs_.emplace_back(), MergeRuns(std::exchange(memory_runs_, {}), *file_));
  return {};
}

Result<SortedRun> Sorter::MergeRuns(std::vector<SortedRun> runs, SpillFile& output_file) {
  RunMerger merger;
  RETURN_IF_ERROR(merger.Start(std::move(runs), file_.get()));
  SortedRun result;
  std::string block;
  for (uint64_t row_count = 0; row_count < max_row_count_ && !merger.IsAtEnd();) {
    const SortRecord record = merger.GetFirstRecord();
    AppendPreemptibly(record.bytes, block);
    if (++row_count == max_row_count_) cutoff_key_ = record.key;
    AddWork(kRecordCost + record.bytes.size() / 4);
    RETURN_IF_ERROR(merger.Advance());
    if (block.size() < kBlockSizeBytes && row_count < max_row_count_ && !merger.IsAtEnd()) continue;
    ASSIGN_OR_RETURN(result.blocks.emplace_back(), output_file.Append(block));
    result.max_block_size = std::max(result.max_block_size, block.size());
    block.clear();
  }
  return result;
}

Status Sorter::ReduceDiskRuns() {
  const size_t budget_bytes = std::max(memory_budget_bytes_, kMinMergeBudgetBytes);
  while (true) {
    std::vector<std::vector<SortedRun>> groups(1);
    size_t group_size_bytes = 0;
    size_t max_group_size_bytes = 0;
    for (SortedRun& run : std::exchange(disk_runs_, {})) {
      if (groups.back().size() >= 2 && group_size_bytes + run.max_block_size > budget_bytes) {
        groups.emplace_back();
        group_size_bytes = 0;
      }
      group_size_bytes += run.max_block_size;
      max_group_size_bytes = std::max(max_group_size_bytes, group_size_bytes);
      groups.back().push_back(std::move(run));
    }
    memory_charge_.SetSize(memory_runs_size_bytes_ + records_.capacity() + max_group_size_bytes);
    if (groups.size() == 1) {
      disk_runs_ = std::move(groups.front());
      return {};
    }
    auto output_file = std::make_unique<SpillFile>();
    for (std::vector<SortedRun>& group : groups) {
      ASSIGN_OR_RETURN(disk_runs_.emplace_back(), MergeRuns(std::move(group), *output_file));
    }
    file_ = std::move(output_file);
  }
}

Status Sorter::Sort() {
  SortEntries();
  if (disk_runs_.empty() && memory_runs_.empty()) return {};
  RETURN_IF_ERROR(ReduceDiskRuns());
  std::vector<SortedRun> runs = std::move(disk_runs_);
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
