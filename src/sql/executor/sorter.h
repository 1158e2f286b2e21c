#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/query_memory.h"
#include "sql/executor/physical_plan.h"
#include "sql/executor/sorted_runs.h"

namespace snapshard::sql {

// A stable external merge sort on encoded keys. Rows are sorted in runs that fit a core's cache.
// Those that fill the budget are merged into one run on disk. The final merge holds a block of each
// run, so runs of wide rows are first merged in further passes.
class Sorter {
 public:
  // The rows after the first `max_row_count` may be omitted.
  Sorter(std::vector<OrderedPosition> keys, size_t memory_budget_bytes,
         uint64_t max_row_count = UINT64_MAX);

  Status AddRow(RowView row);
  // Ends the input.
  Status Sort();

  // These require Sort().
  bool IsAtEnd() const { return next_entry_ == entries_.size() && merger_.IsAtEnd(); }
  // Removes the first row. Requires: !IsAtEnd(), and `row` has the width of the added rows.
  Status ReadRow(std::span<Value> row);

 private:
  struct Entry {
    // The first 15 bytes of the key, and then whether it is longer.
    std::pair<uint64_t, uint64_t> key_prefix;
    size_t offset = 0;
  };

  SortRecord GetRecord(const Entry& entry) const {
    return SortRecord::Parse(records_.data() + entry.offset);
  }
  void SortEntries();
  // Returns the records of the entries in their order, and updates their offsets to match.
  std::string CopyRecords();
  Status FinishRun();
  // Merges `runs`, whose blocks are in `file_`, into one run in `output_file`.
  Result<SortedRun> MergeRuns(std::vector<SortedRun> runs, SpillFile& output_file);
  // Merges adjacent disk runs until one block of each fits the budget.
  Status ReduceDiskRuns();

  std::vector<OrderedPosition> keys_;
  size_t memory_budget_bytes_;
  uint64_t max_row_count_;
  std::optional<std::string> cutoff_key_;  // `max_row_count_` rows are at or below it.

  // From the oldest rows to the newest.
  std::unique_ptr<SpillFile> file_;
  std::vector<SortedRun> disk_runs_;
  std::vector<SortedRun> memory_runs_;
  size_t memory_runs_size_bytes_ = 0;
  std::string records_;
  std::vector<Entry> entries_;
  size_t next_entry_ = 0;

  RunMerger merger_;  // After Sort(), it has all runs.
  MemoryCharge memory_charge_;
};

}  // namespace snapshard::sql
