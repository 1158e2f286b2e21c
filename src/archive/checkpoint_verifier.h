#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard::archive {

// A chunk's checksum covers only its time in the archive. This class checks the chunks of one part
// against the store's own checksums, and holds only a few of them in memory.
class CheckpointVerifier {
 public:
  struct Chunk {
    uint64_t index = 0;  // As in its key.
    uint64_t offset = 0;
    size_t size = 0;
    uint64_t checksum = 0;
  };
  using ReadFunction =
      absl::FunctionRef<Result<std::string>(const std::string& file_name, const Chunk& chunk)>;

  // Called for each chunk in order, and with empty `bytes` for an empty file.
  void AddChunk(const std::string& file_name, uint64_t offset, std::string_view bytes);
  // Returns XX001 if the added bytes are no intact checkpoint, or if `read_chunk` returns other
  // ones. Blocks.
  Status VerifyFiles(ReadFunction read_chunk) const;

 private:
  uint64_t chunk_count_ = 0;
  std::map<std::string, std::map<uint64_t, Chunk>> files_;  // By name, and then by end offset.
};

}  // namespace snapshard::archive
