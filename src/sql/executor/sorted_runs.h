#pragma once

// The sorted runs of an external merge sort.

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/spill_file.h"

namespace snapshard::sql {

// A Header, an encoded key and an encoded row.
struct SortRecord {
  struct Header {
    uint32_t key_size = 0;
    uint32_t row_size = 0;
  };

  static SortRecord Parse(const char* start) {
    Header header;
    std::memcpy(&header, start, sizeof(header));
    const char* key = start + sizeof(header);
    return {.key = {key, header.key_size},
            .row = {key + header.key_size, header.row_size},
            .bytes = {start, sizeof(header) + header.key_size + header.row_size}};
  }

  std::string_view key;
  std::string_view row;
  std::string_view bytes;  // Everything.
};

// Records in order of key: those of `bytes` from `offset` on, then those of the unread `blocks`.
struct SortedRun {
  std::string bytes;
  size_t offset = 0;
  std::vector<SpillFile::Extent> blocks;
  size_t next_block = 0;
  size_t max_block_size = 0;
};

// Merges runs. Among equal keys, an earlier run comes first.
class RunMerger {
 public:
  // `file` holds the blocks, and outlives the merge.
  Status Start(std::vector<SortedRun> runs, const SpillFile* file);
  bool IsAtEnd() const { return heap_.empty(); }
  // These require !IsAtEnd().
  SortRecord GetFirstRecord() const { return GetHead(runs_[heap_[0].run_index]); }
  Status Advance();
  // Ends the merge, and returns what is left of its runs.
  std::vector<SortedRun> TakeRuns();

 private:
  struct Head {
    std::string_view key;
    size_t run_index = 0;
  };

  static SortRecord GetHead(const SortedRun& run) {
    return SortRecord::Parse(run.bytes.data() + run.offset);
  }
  // Reads a block if the run needs one. Returns false at its end.
  Result<bool> LoadHead(SortedRun& run) const;
  void SiftDown(size_t index);

  std::vector<SortedRun> runs_;
  const SpillFile* file_ = nullptr;
  std::vector<Head> heap_;
};

}  // namespace snapshard::sql
