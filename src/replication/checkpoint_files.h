#pragma once

// The files of a checkpoint at both ends of a transfer. All functions block.
//
// A download's directory describes itself: a file has its own name once it is complete and
// verified, and until then a name with its fingerprint. So any later checkpoint, from any member,
// can reuse the files that it shares with the directory.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/fields.h"
#include "files/file_system.h"

namespace snapshard::replication {

struct CheckpointFile {
  std::string name;
  uint64_t size = 0;
  // Equal only for equal contents. It is unknown before cluster version 6.
  std::optional<uint64_t> fingerprint;

  SNAPSHARD_FIELDS(name, size)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(fingerprint))
};

// For each file, the offset from which it must be fetched, or nothing if it is complete.
using DownloadOffsets = std::vector<std::optional<uint64_t>>;

// As ReplicatedStateMachine::VerifyCheckpointFile(), which receives the name and the path.
using FileVerifier = absl::FunctionRef<Status(const std::string& name, const Path& path)>;

Result<std::vector<CheckpointFile>> ListCheckpointFiles(FileSystem& file_system,
                                                        const Path& directory,
                                                        bool includes_fingerprints);

// Creates `directory`, and removes from it all but the complete and partial copies of `files`.
Result<DownloadOffsets> PrepareDownload(FileSystem& file_system, const Path& directory,
                                        const std::vector<CheckpointFile>& files);

// Appends `bytes` durably to the partial copy of `file`, which ends at `offset`. After the last
// ones, it completes the copy, or removes it and returns XX001.
Status StoreChunk(FileSystem& file_system, const Path& directory, const CheckpointFile& file,
                  uint64_t offset, std::string_view bytes, FileVerifier verify_file);

}  // namespace snapshard::replication
