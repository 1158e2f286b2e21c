#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "common/query_memory.h"
#include "common/status.h"
#include "sql/executor/temporary_file.h"

namespace snapshard::sql {

// Blocks of bytes in a temporary file. A computation that uses it never makes its event loop wait
// for the disk.
class SpillFile {
 public:
  struct Extent {
    uint64_t offset = 0;
    size_t size = 0;
  };

  // Sets the directory of this process's files, and a limit on their total size. Without this
  // call, as in a unit test, they are in $TMPDIR. Requires: no other thread uses a SpillFile yet.
  static void Configure(std::filesystem::path directory, uint64_t max_total_size) {
    TemporaryFile::Configure(std::move(directory), max_total_size);
  }

  // Fails as TemporaryFile::Append() does.
  Result<Extent> Append(std::string_view bytes);
  // Replaces `bytes`.
  Status Read(Extent extent, std::string& bytes) const;

 private:
  // Shared with an access off the loop, which a cancellation does not wait for.
  std::shared_ptr<TemporaryFile> file_ = std::make_shared<TemporaryFile>();
  uint64_t written_size_ = 0;
  std::string unwritten_bytes_;  // Whole blocks.
  MemoryCharge memory_charge_;
};

}  // namespace snapshard::sql
