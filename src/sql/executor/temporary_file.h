#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard::sql {

// An unnamed file, which is created by the first Append() and disappears with this object or with
// the process. Its calls may wait for the disk, except where they say otherwise.
class TemporaryFile {
 public:
  // See SpillFile::Configure().
  static void Configure(std::filesystem::path directory, uint64_t max_total_size);

  TemporaryFile() = default;
  TemporaryFile(const TemporaryFile&) = delete;
  // Does not wait: freeing a large file's pages takes seconds, so another thread closes it.
  ~TemporaryFile();

  // Returns 53400 past the limit on the total size or on the number of files, and 53100 if the
  // files would take more of their volume than they leave free.
  Status Append(std::string_view bytes);
  // These fill all of `bytes`. The second does not wait, and returns false if it would have to.
  Status Read(uint64_t offset, std::string& bytes) const;
  bool ReadFromPageCache(uint64_t offset, std::string& bytes) const;

 private:
  Status Create();
  Status Reserve(size_t size);

  int descriptor_ = -1;
  uint64_t size_ = 0;
};

}  // namespace snapshard::sql
