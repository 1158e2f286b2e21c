#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/db.h>

#include <mutex>

namespace snapshard {

// Gives other threads brief access to a database that its store may close at any time.
class SharedDatabase {
 public:
  // `database` is null while the store is closed.
  void SetDatabase(rocksdb::DB* database) {
    const std::lock_guard lock(mutex_);
    database_ = database;
  }

  // Has no effect while the store is closed. `visit` must not wait for the disk.
  void VisitDatabase(absl::FunctionRef<void(rocksdb::DB&)> visit) {
    const std::lock_guard lock(mutex_);
    if (database_ != nullptr) visit(*database_);
  }

 private:
  std::mutex mutex_;
  rocksdb::DB* database_ = nullptr;
};

}  // namespace snapshard
