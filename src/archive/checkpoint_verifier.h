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
    uint64_t index = 0;  // Unique within the checkpoint.
    uint64_t offset = 0;
    size_t size = 0;
    uint64_t checksum = 0;
  };
  using ReadFunction =
      absl::FunctionRef<Result<std::string>(const std::string& file_name, const Chunk& chunk)>;

  static uint64_t ComputeChecksum(std::string_view bytes);

  // Only an empty file needs it.
  void AddFile(const std::string& file_name) { files_.try_emplace(file_name); }
  void AddChunk(const std::string& file_name, const Chunk& chunk) {
    files_[file_name][chunk.offset + chunk.size] = chunk;
  }
  // Returns XX001 if the added bytes are no intact checkpoint, or if `read_chunk` returns other
  // ones. Blocks.
  Status VerifyFiles(ReadFunction read_chunk) const;

 private:
  std::map<std::string, std::map<uint64_t, Chunk>> files_;  // By name, and then by end offset.
};

}  // namespace snapshard::archive
