#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <span>

#include "files/file_system.h"

namespace snapshard {

// Returns once no file of `database` has a key or a value that was obsolete before the call. It
// rewrites every table file. Other threads may use the database meanwhile. Fails with 53100
// instead of taking the free space that the volume's other writers need.
Status EraseObsoleteEntries(rocksdb::DB& database,
                            std::span<rocksdb::ColumnFamilyHandle* const> families,
                            FileSystem& file_system, std::atomic<bool>& is_canceled);

}  // namespace snapshard
