#pragma once

// RocksDB can restrict a read to its block cache, but not to the kernel's page cache. A block in
// the page cache is read in a few microseconds, while handing the read to a worker costs two
// wake-ups.

#include <rocksdb/env.h>

namespace snapshard {

// Returns an environment whose table files honor PageCacheOnlyScope.
rocksdb::Env* GetPageCacheAwareEnvironment();

// While it exists with `is_enabled`, this thread's reads of table files fail with Status::Busy()
// rather than wait for the disk.
class PageCacheOnlyScope {
 public:
  explicit PageCacheOnlyScope(bool is_enabled);
  PageCacheOnlyScope(const PageCacheOnlyScope&) = delete;
  ~PageCacheOnlyScope();
};

}  // namespace snapshard
