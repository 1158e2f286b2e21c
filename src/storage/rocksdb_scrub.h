#pragma once

#include <cstdint>

#include "files/file_system.h"
#include "storage/shared_database.h"

namespace snapshard {

// Implements KeyValueStore::ScrubFiles() for the MANIFEST and the table files that are live at the
// call. It prevents the deletion of no file, so a long pass retains no disk space.
Status ScrubDatabase(FileSystem& file_system, const Path& directory, SharedDatabase& database,
                     uint64_t max_bytes_per_second);

}  // namespace snapshard
