#pragma once

// RocksDB's access to the files of one store.

#include <rocksdb/env.h>

#include <functional>
#include <memory>

#include "storage/rocksdb_store.h"

namespace snapshard {

// Any thread may call these.
struct TableFileHooks {
  FileReadFunction read_file;
  // The disk has failed a blocking read.
  std::function<void()> handle_read_failure = [] {};
  // A sync of written data, or a read of a compaction, has completed.
  std::function<void()> count_background_io = [] {};
};

// Returns an environment whose table files honor PageCacheOnlyScope and IoCountingScope, and which
// maintains the size files of rocksdb_manifest.h.
std::unique_ptr<rocksdb::Env> CreateRocksDbEnvironment(TableFileHooks hooks);

// While it exists with `is_enabled`, this thread's reads of table files fail with Status::Busy()
// rather than wait for the disk.
//
// RocksDB can restrict a read to its block cache, but not to the kernel's page cache. A block in
// the page cache is read in a few microseconds, while handing the read to a worker costs two
// wake-ups.
class PageCacheOnlyScope {
 public:
  explicit PageCacheOnlyScope(bool is_enabled);
  PageCacheOnlyScope(const PageCacheOnlyScope&) = delete;
  ~PageCacheOnlyScope();
};

// While it exists with `is_enabled`, this thread's reads of table files make the kernel fetch as
// many bytes further ahead. RocksDB's own readahead is synchronous, and starts again with each
// iterator.
class ReadaheadScope {
 public:
  explicit ReadaheadScope(bool is_enabled);
  ReadaheadScope(const ReadaheadScope&) = delete;
  ~ReadaheadScope();
};

}  // namespace snapshard
