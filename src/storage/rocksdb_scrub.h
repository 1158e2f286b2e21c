#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <string>

#include "files/file_system.h"

namespace snapshard {

class SharedDatabase;  // Its header needs those of RocksDB, which only this library has.

// Implements KeyValueStore::ScrubFiles() for the MANIFEST and the table files that are live at the
// call. It prevents the deletion of no file, so a long pass retains no disk space.
Status ScrubDatabase(FileSystem& file_system, const Path& directory, SharedDatabase& database,
                     uint64_t max_bytes_per_second);

// Returns at most `size` bytes of a file.
using CheckpointReadFunction =
    absl::FunctionRef<Result<std::string>(const std::string& name, uint64_t offset, size_t size)>;

// The same for a checkpoint whose files need not be on a disk. Returns XX001, or the error of
// `read_file`. `file_sizes` is by name.
Status VerifyCheckpointFiles(const std::map<std::string, uint64_t>& file_sizes,
                             CheckpointReadFunction read_file);

// Implements KeyValueStore::VerifyCheckpointFile(), which needs no open store.
Status VerifyStoredCheckpointFile(FileSystem& file_system, const std::string& name,
                                  const Path& path);

}  // namespace snapshard
