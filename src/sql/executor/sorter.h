#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/physical_plan.h"
#include "sql/executor/spill_file.h"

namespace snapshard::sql {

// A stable external merge sort on encoded keys.
class Sorter {
 public:
  // The rows after the first `max_row_count` may be omitted.
  Sorter(std::vector<OrderedPosition> keys, size_t memory_budget_bytes,
         uint64_t max_row_count = UINT64_MAX);

  Status AddRow(RowView row);
  // Ends the input.
  Status Sort();

  // These require Sort().
  bool IsAtEnd() const { return runs_.empty() ? next_entry_ == entries_.size() : heap_.empty(); }
  // Removes the first row. Requires: !IsAtEnd(), and `row` has the width of the added rows.
  Status ReadRow(std::span<Value> row);

 private:
  // A record is an encoded key and an encoded row, after their sizes.
  struct Record {
    std::string_view key;
    std::string_view row;
    std::string_view bytes;  // Everything.
  };
  struct Entry {
    // The first 15 bytes of the key, and then whether it is longer.
    std::pair<uint64_t, uint64_t> key_prefix;
    size_t offset = 0;
  };
  struct Run {
    std::vector<SpillFile::Extent> blocks;
    size_t next_block = 0;
    std::string bytes;  // The current block.
    Record head;
  };

  static Record ParseRecord(const char* start);
  Record GetRecord(const Entry& entry) const { return ParseRecord(records_.data() + entry.offset); }
  // Also prefetches a later record, as sorted entries point all over `records_`.
  Record GetSortedRecord(size_t index) const;
  void SortEntries();
  void DiscardExcessRows();
  Status WriteRun();
  // Returns false at the end of the run.
  Result<bool> AdvanceRun(Run& run);
  bool IsRunAfter(size_t left, size_t right) const;

  std::vector<OrderedPosition> keys_;
  size_t memory_budget_bytes_;
  uint64_t max_row_count_;
  std::optional<std::string> cutoff_key_;  // `max_row_count_` rows are at or below it.
  std::string records_;
  std::vector<Entry> entries_;
  size_t next_entry_ = 0;
  std::unique_ptr<SpillFile> file_;
  std::vector<Run> runs_;
  std::vector<size_t> heap_;  // The indexes of the runs that have a head.
};

}  // namespace snapshard::sql
