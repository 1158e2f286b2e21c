#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard::sql {

// An unnamed temporary file, which is created by the first Append() and disappears with this object
// or with the process.
class SpillFile {
 public:
  struct Extent {
    uint64_t offset = 0;
    size_t size = 0;
  };

  // Sets the directory of this process's files, and a limit on their total size. Without this
  // call, as in a unit test, they are in $TMPDIR. Requires: no other thread uses a SpillFile yet.
  static void Configure(std::filesystem::path directory, uint64_t max_total_size);

  SpillFile() = default;
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  // Returns 53400 past the limit on the total size or on the number of files, and 53100 if the
  // files would take more of their volume than they leave free.
  Result<Extent> Append(std::string_view bytes);
  // Replaces `bytes`.
  Status Read(Extent extent, std::string& bytes) const;

 private:
  Status Create();
  Status Reserve(size_t size);

  int descriptor_ = -1;
  uint64_t size_ = 0;
};

}  // namespace snapshard::sql
