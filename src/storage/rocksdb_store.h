#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <functional>

#include "files/file_system.h"
#include "storage/key_value_store.h"

namespace rocksdb {
struct Options;
}

namespace snapshard {

using FileReadFunction = std::function<ssize_t(int descriptor, const iovec* buffers, int count,
                                               off_t offset, int flags)>;

struct RocksDbOptions {
  size_t cache_size = size_t{256} << 20;  // In bytes, for each store. Allocated as it is used.
  // For tests, which fail reads of table files and make those files small.
  FileReadFunction read_file = preadv2;
  std::function<void(rocksdb::Options&)> adjust_options;
};

// Returns a factory of RocksDB stores. `file_system` must be the operating system's.
KeyValueStoreFactory CreateRocksDbFactory(FileSystem& file_system, RocksDbOptions options = {});

// Removes the damaged and the unverified copy that the store in `directory` may have retained.
// Requires: the store and the replicated log together hold every committed entry.
Status RemoveRetainedStores(FileSystem& file_system, const Path& directory);

}  // namespace snapshard
