#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard::sql {

// An unnamed temporary file in $TMPDIR, which is created by the first Append() and disappears with
// this object or with the process.
class SpillFile {
 public:
  struct Extent {
    uint64_t offset = 0;
    size_t size = 0;
  };

  SpillFile() = default;
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  Result<Extent> Append(std::string_view bytes);
  // Replaces `bytes`.
  Status Read(Extent extent, std::string& bytes) const;

 private:
  int descriptor_ = -1;
  uint64_t size_ = 0;
};

}  // namespace snapshard::sql
